//! Cases beside a real excuse, to which the promises don't stretch it.

use crate::script::{Bench, ISOLATED, bench};
use larkspur_check::Excuse;
use larkspur_check::Promise::{Operator, Refuse, Restore};
use serde_json::json;

#[test]
fn a_fresh_close_does_not_grow_old_enough_to_be_refused_by_stalling() {
    let refused = |cut: &str, age_ms: u32| {
        format!(
            "100 open BN; 160 opens BN; 170 served BN open; 1500 opens N2; 3000 cut BN N1 {cut}; \
             8000 close T age_ms={age_ms}; 10500 refused T unreachable do=close"
        )
    };
    bench().keeps(Operator, &refused("", 4000));
    bench().breaks(Operator, &refused("", 0), "does not hold");
    bench().breaks(Operator, &refused("for_ms=5100", 0), "does not hold");
}

#[test]
fn a_merged_section_counts_as_cold_only_for_its_cold_part() {
    let with_room = |kw: u32| {
        Bench::of("X Y", "a b c y", "B X a; W a b; M b c; T b y; BY Y y")
            .set("c", "load_kw", 100)
            .set("BY", "rating_kw", kw)
            .setting("cold_load", json!({"after_ms": 10_400, "factor": 2, "for_ms": 60_000}))
            .scheduled(json!({"at_ms": 12_500, "do": "bypass", "switch": "M"}))
            .until(30_000.0)
    };
    let script = "100 open M; 500 opens M; 510 served M open; 10600 close M; 11000 closes M; 11010 served M close; \
                  12000 kill M; 12500 bypass M; 12500 manual switch=M set=true; \
                  24000 fault a; 24080 trips B; 24110 located B a; 24520 opens W";
    with_room(2201).breaks(Restore, script, "\"b\" is still dark");
    with_room(2199).excuses(Restore, script, Excuse::NoCapacity);
}

#[test]
fn a_bypassed_switch_that_is_off_normal_excuses_nothing_on_the_next_feeder() {
    let bench = Bench::of("X Y", "a b c d e", "B X a; M a b; T b c; BY Y c; W c d; V d e")
        .scheduled(json!({"at_ms": 500, "do": "bypass", "switch": "M"}))
        .until(30_000.0);
    let opened = "100 kill M; 500 bypass M; 500 manual switch=M set=true; 11000 hand_open M; 11000 drops M";
    let script = format!(
        "{opened}; 20000 fault e; 20080 trips BY; 20110 located V e; 20520 opens V; 20600 opens W; 21000 closes BY"
    );
    bench.breaks(Restore, &script, "\"d\" is still dark");
}

#[test]
fn a_pause_long_ago_does_not_stop_a_neighbour_from_vouching_for_a_new_store() {
    let hangs_a_tag = |paused_at: u32| {
        let script = format!(
            "{paused_at} pause N2 for_ms=10; 9000 new_store T; 9000 kill T for_ms=10; 9100 ready T; \
             9200 hot_line T n3 set=true"
        );
        let report = bench().with_drivers().judge(&script);
        report.violations.iter().any(|it| it.sentence.contains("by itself"))
    };
    assert_eq!([100, 8900].map(hangs_a_tag), [true, false]);
}

#[test]
fn a_controller_with_a_full_disk_is_not_unreachable() {
    let is_false = |trouble: &str| {
        let report = bench().judge(&format!("{trouble}; {ISOLATED}; 5000 refused N2 unreachable n2 n3"));
        report.violations.iter().any(|it| it.promise == Refuse && it.sentence.contains("as unreachable"))
    };
    assert_eq!(["0 disk BN state=full", "0 kill BN"].map(is_false), [true, false]);
}

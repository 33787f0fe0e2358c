use crate::script::bench;
use larkspur_check::Promise::Harness;
use serde_json::json;

#[test]
fn an_event_happens_within_250_ms_of_its_time() {
    let bench = bench().scheduled(json!({"at_ms": 1000, "do": "jam", "switch": "T"}));
    bench.keeps(Harness, "1250 jam T");
    bench.breaks(Harness, "1251 jam T", "+251 ms");
    bench.breaks(Harness, "749 jam T at_ms=1000", "-251 ms");
    bench.breaks(Harness, "", "never happened");
}

#[test]
fn an_event_with_on_is_timed_from_its_record() {
    let bench = bench().scheduled(
        json!({"at_ms": 0, "on": {"ev": "ready", "by": "N1"}, "after_ms": 100, "do": "jam", "switch": "T"}),
    );
    bench.keeps(Harness, "3000 ready N2");
    bench.keeps(Harness, "3000 ready N1; 3350 jam T");
    bench.breaks(Harness, "3000 ready N1; 3351 jam T", "+251 ms");
    bench.breaks(Harness, "3000 ready N1", "never happened");
}

#[test]
fn a_trip_comes_65_to_140_ms_after_the_current_starts() {
    bench().keeps(Harness, "1000 fault n2; 1065 trips BN");
    bench().keeps(Harness, "1000 fault n2; 1140 trips BN");
    bench().breaks(Harness, "1000 fault n2; 1064 trips BN", "after 64 ms");
    bench().breaks(Harness, "1000 fault n2; 1141 trips BN", "no trip");
}

#[test]
fn the_nearest_device_trips() {
    let bench = bench().set("N1", "kind", "recloser");
    bench.keeps(Harness, "1000 fault n2; 1080 trips N1");
    bench.breaks(Harness, "1000 fault n2; 1080 trips BN", "nearest");
}

#[test]
fn a_move_takes_about_its_operate_ms() {
    let moved = |at: u32| format!("1000 command N1 open; {at} position switch=N1 to=open cause=command");
    bench().keeps(Harness, &moved(1385));
    bench().keeps(Harness, &moved(1500));
    bench().breaks(Harness, &moved(1384), "took 384 ms");
    bench().breaks(Harness, &moved(1501), "took 501 ms");
    bench().breaks(Harness, "1000 command N1 open", "has not moved");
    bench().keeps(Harness, "0 jam N1; 1000 command N1 open");
}

#[test]
fn a_harness_that_admits_falling_behind_or_stops_short_shows_nothing() {
    bench().breaks(Harness, "100 stats fell_behind=overloaded", "overloaded");
    bench().breaks(Harness, "no_done", "cut short");
    bench().breaks(Harness, "no_done; 100 done", "done at 100 ms");
}

#[test]
fn starved_controllers_are_not_blamed_for_being_late_but_are_for_a_close_that_joins_two_sources() {
    for admission in ["starved=slow", "fell_behind=slow"] {
        let status = |story: &str| bench().judge(&format!("{story}; 9000 stats {admission}")).exit_status();
        assert_eq!(status("1000 fault n1; 1080 trips BN"), 2);
        assert_eq!(status("1000 closes T"), 1);
    }
}

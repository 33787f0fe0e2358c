use crate::script::{Bench, bench};
use larkspur_check::Excuse;
use larkspur_check::Promise::{Harness, Holds, Isolate, Locate, NoCloseOntoFault, Restore, RideThrough};

/// BN recloses twice onto a fault in n1, and locks out at 4240 ms.
const LOCKED_OUT: &str =
    "1000 fault n1; 1080 trips BN; 2080 recloses BN; 2160 trips BN; 4160 recloses BN; 4240 trips BN";

fn reclosing() -> Bench {
    bench().set("BN", "reclose_ms", vec![1000, 2000])
}

#[test]
fn a_temporary_fault_is_gone_after_its_trips_and_owes_nothing() {
    let report = reclosing()
        .judge("1000 fault n1 trips=2; 1080 trips BN; 2080 recloses BN; 2160 trips BN; 4160 recloses BN");
    assert_eq!(report.exit_status(), 0, "{report}");
    let figures = report.figures;
    assert_eq!((figures.faults, figures.temporary_faults, figures.restorable_kw), (0, 1, 0.0));
}

#[test]
fn one_that_reaches_lockout_is_a_fault_until_its_repair() {
    let script = format!(
        "{}; 6000 closes BN; 6080 trips BN; 7080 recloses BN",
        LOCKED_OUT.replace("n1", "n1 trips=3")
    );
    reclosing().until(7100.0).breaks(NoCloseOntoFault, &script, "had drawn current");
}

#[test]
fn protection_s_own_recloses_are_no_closes_onto_a_fault() {
    let report =
        reclosing().judge(&format!("{LOCKED_OUT}; 1110 located BN n1; 4700 opens N1; 5200 closes T"));
    assert_eq!((report.exit_status(), report.figures.closes_onto_faults), (0, 0), "{report}");
}

#[test]
fn the_deadlines_run_from_lockout() {
    for (promise, step, due) in [(Locate, "located BN n1", 5240), (Isolate, "opens N1", 9240)] {
        reclosing().keeps(promise, &format!("{LOCKED_OUT}; {due} {step}"));
        reclosing().breaks(promise, &format!("{LOCKED_OUT}; {due}.1 {step}"), "\"n1\"");
    }
    reclosing().keeps(Restore, &format!("{LOCKED_OUT}; 4700 opens N1; 9240 closes T"));
    reclosing().breaks(Restore, &format!("{LOCKED_OUT}; 4700 opens N1; 9241 closes T"), "since 4240 ms");
}

#[test]
fn nothing_moves_below_a_device_that_is_still_reclosing() {
    reclosing().breaks(RideThrough, &format!("{LOCKED_OUT}; 3000 opens N1"), "still reclosing");
    reclosing().keeps(RideThrough, &format!("{LOCKED_OUT}; 4640 opens N1"));
    reclosing().excuses(
        RideThrough,
        &format!("{LOCKED_OUT}; 2500 open N2; 3000 opens N2"),
        Excuse::OtherCause,
    );
}

#[test]
fn load_behind_a_device_that_is_reclosing_counts_as_live() {
    let switches = "BN X n1; N1 n1 n2; T n2 s1; BS Y s1; R s1 s2";
    let bench = |kw: u32| {
        let bench = Bench::of("X Y", "n1 n2 s1 s2", switches).set("BS", "rating_kw", kw);
        bench.set("R", "kind", "recloser").set("R", "reclose_ms", vec![15_000])
    };
    let script =
        "100 fault s2 trips=1; 180 trips R; 15180 recloses R; 1000 fault n1; 1080 trips BN; 1520 opens N1";
    bench(2999).excuses(Restore, script, Excuse::NoCapacity);
    bench(3000).breaks(Restore, script, "\"n2\"");
}

#[test]
fn a_handle_or_a_command_to_open_locks_a_device_out() {
    for cause in ["1500 hand_open BN", "1500 command BN open"] {
        let script = format!("1000 fault n1; 1080 trips BN; {cause}");
        reclosing().keeps(Harness, &script);
        reclosing().breaks(Locate, &script, "in 1 s from 15");
        reclosing().breaks(Harness, &format!("{script}; 2080 recloses BN"), "though it had locked out");
    }
}

#[test]
fn a_served_hold_or_tag_must_have_locked_it_out() {
    for cause in ["1500 tag n1; 1510 served BN tag", "1500 open BN; 1510 served BN open"] {
        let script = format!("1000 fault n1; 1080 trips BN; {cause}");
        reclosing().keeps(Harness, &script);
        reclosing().breaks(
            Holds,
            &format!("{script}; 2080 recloses BN; 2160 trips BN"),
            "should have locked it out",
        );
    }
}

#[test]
fn a_reclose_comes_at_the_end_of_its_dead_time() {
    let tripped = "1000 fault n1 trips=1; 1080 trips BN";
    reclosing().keeps(Harness, &format!("{tripped}; 2180 recloses BN"));
    reclosing().breaks(Harness, &format!("{tripped}; 2000 recloses BN"), "-80 ms from the end");
    reclosing().breaks(Harness, tripped, "neither reclosed nor had cause");
    reclosing().breaks(Harness, &format!("{LOCKED_OUT}; 5240 recloses BN"), "had locked out");
}

#[test]
fn a_holds_latch_that_outlasts_its_hold_is_cause_to_lock_out_until_it_goes() {
    let script = |unlatched_ms: u32| {
        format!(
            "100 latch BN hold; {unlatched_ms} latch BN hold set=false; 1000 fault n1 trips=1; 1080 trips BN"
        )
    };
    reclosing().keeps(Harness, &script(1250));
    reclosing().keeps(Harness, &script(1063));
    reclosing().breaks(Harness, &script(900), "neither reclosed nor had cause");
}

#[test]
fn a_reclose_that_holds_starts_the_sequence_afresh() {
    let twice = "1000 fault n1 trips=1; 1080 trips BN; 2080 recloses BN; 3000 fault n2 trips=1; 3080 trips BN; 4080 recloses BN";
    assert_eq!(reclosing().judge(twice).exit_status(), 0);
}

#[test]
fn a_device_that_reclosed_into_the_outage_above_it_may_isolate_its_own_fault() {
    let nested = reclosing().set("N1", "kind", "recloser").set("N1", "reclose_ms", vec![300]).until(2000.0);
    let script =
        "1000 fault n2; 1080 trips N1; 1100 fault n1; 1180 trips BN; 1380 recloses N1; 1500 opens N1";
    nested.excuses(RideThrough, script, Excuse::OtherCause);
}

#[test]
fn a_temporary_fault_counts_until_its_section_has_been_live_or_is_repaired() {
    let locked_out =
        "1000 fault n1 trips=1; 1080 trips BN; 1500 command BN open; 2000 opens N1; 3000 closes T";
    assert!(reclosing().judge(locked_out).broken().all(|promise| !promise.is_deadline()));
    reclosing().breaks(Restore, &format!("{locked_out}; 9000 repair n1"), "since 9000 ms");
}

#[test]
fn a_backup_that_is_reclosing_may_be_short() {
    let short = bench().set("BS", "rating_kw", 2000).set("BS", "reclose_ms", vec![9000]).until(9000.0);
    let script = "100 fault s1; 180 trips BS; 1000 fault n1; 1080 trips BN; 1520 opens N1; 5000 refused N1 no_capacity n2 n3";
    short.keeps(larkspur_check::Promise::Refuse, script);
}

#[test]
fn voltage_beyond_another_fault_does_not_prove_a_temporary_one_gone() {
    let once = bench().set("BN", "reclose_ms", vec![1000]);
    let script = "1000 fault n3 trips=1; 1080 trips BN; 1500 fault n1; 2080 recloses BN; 2160 trips BN";
    let report = once.judge(script);
    assert!(report.violations.iter().all(|one| !one.sentence.starts_with("\"n3\"")), "{report}");
    once.breaks(Restore, &format!("{script}; 3000 repair n3"), "\"n3\" is still dark");
}

#[test]
fn a_lost_source_in_mid_sequence_does_not_bring_the_deadlines_forward() {
    let script = "1000 fault n1; 1080 trips BN; 2080 recloses BN; 2100 source_off North";
    reclosing().keeps(Locate, &format!("{script}; 4100 located BN n1"));
    reclosing().breaks(Locate, &format!("{script}; 4101 located BN n1"), "from 3100 ms");
}

#[test]
fn a_block_that_locks_a_device_out_needs_a_tag() {
    let script =
        |tag: &str| format!("{tag}; 200 latch BN reclose_block; 9000 fault n1 trips=1; 9080 trips BN");
    let (bench, tag) = (reclosing().until(11_000.0), "100 tag n3; 300 served N2 tag");
    let is_blamed = |tag: &str| bench.judge(&script(tag)).violations.iter().any(|it| it.promise == Restore);
    let lifted_at = |at: u32| format!("{tag}; {at} untag n3; {} served N2 untag", at + 10);
    assert!(is_blamed("") && is_blamed(&lifted_at(7000)));
    assert!(!is_blamed(tag) && !is_blamed(&lifted_at(7100)));
    assert!(!is_blamed(&format!("{}; 900 cut N1 N2", lifted_at(1000))));
}

#[test]
fn what_a_tie_restores_after_a_tag_s_lockout_has_ridden_nothing_through() {
    let bench = || bench().set("BN", "reclose_ms", vec![5000]).until(4000.0);
    let script = |tag: &str| {
        format!("1000 fault n1; 1080 trips BN; {tag}; 2000 opens N1; 2500 closes T; 2800 command T open")
    };
    let blames_t = |tag: &str| {
        let report = bench().judge(&script(tag));
        report.violations.iter().any(|it| it.promise == RideThrough && it.t_ms == 2800.0)
    };
    assert!(blames_t("") && blames_t("1200 tag n1; 1210 served BN tag"));
    assert!(!blames_t("1200 tag n1; 1200 hot_line BN n1 set=true; 1210 served BN tag"));
}

#[test]
fn a_block_that_came_too_late_to_stop_the_reclose_lets_nothing_move() {
    let script =
        "1000 fault n1 trips=1; 1080 trips BN; 2070 latch BN reclose_block; 2080 recloses BN; 2600 opens N2";
    reclosing().breaks(RideThrough, script, "too short to act on");
}

#[test]
fn no_driver_may_lock_out_a_dead_time_even_if_it_has_no_supply() {
    let script = |trouble: &str| format!("1000 fault n1; 1080 trips BN; {trouble}; 1300 command BN open");
    let (bench, lost) = (|| reclosing().until(2000.0), "1100 source_off North");
    bench().with_drivers().breaks(RideThrough, &script(lost), "was commanded");
    bench().with_drivers().breaks(RideThrough, &script(""), "still reclosing");
    bench().breaks(RideThrough, &script(lost), "was commanded");
    bench().with_dated_logs().breaks(RideThrough, &script(lost), "was commanded");
}

#[test]
fn a_driver_s_hold_that_no_person_caused_breaks_restore() {
    let (bench, held) = (reclosing().with_drivers().until(2000.0), "1300 latch BN opened_elsewhere");
    bench.breaks(Restore, &format!("1000 fault n1; 1080 trips BN; {held}"), "no person opened it");
    assert_eq!(bench.judge(&format!("1080 trip BN; 1080 yields BN; {held}")).exit_status(), 0);
}

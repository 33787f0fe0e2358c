use crate::script::{ISOLATED, bench};
use larkspur_check::Excuse;
use larkspur_check::Promise::{NoCloseOntoFault, RightVerdicts};

#[test]
fn only_a_faulted_section_may_be_located() {
    bench().keeps(RightVerdicts, ISOLATED);
    bench().breaks(RightVerdicts, &format!("{ISOLATED}; 1200 located N1 n2"), "\"n2\", which is healthy");
}

#[test]
fn a_repair_that_has_not_been_heard_excuses_a_late_verdict() {
    let late = format!("{ISOLATED}; 3000 repair n1; 9000 located N1 n1");
    bench().excuses(RightVerdicts, &late, Excuse::RepairNotHeard);
    bench().breaks(RightVerdicts, &format!("{late}; 3100 cleared BN n1"), "healthy");
    bench().breaks(RightVerdicts, &format!("{late}; 8900 cleared N1 n1"), "healthy");
}

#[test]
fn only_a_repaired_section_may_be_cleared() {
    let cleared = format!("{ISOLATED}; 4000 cleared BN n1");
    bench().breaks(RightVerdicts, &cleared, "not been repaired");
    bench().keeps(RightVerdicts, &format!("{cleared}; 3000 repair n1"));
}

#[test]
fn a_clearing_is_judged_when_it_was_decided() {
    let again = format!(
        "{ISOLATED}; 3000 repair n1; 3500 closes BN; 5000 fault n1; 5080 trips BN; 5110 located BN n1"
    );
    let frozen = |from: u32| format!("{again}; {from} pause BN for_ms={}", 6000 - from);
    bench().keeps(RightVerdicts, &format!("{}; 6000 cleared BN n1 age_ms=1001", frozen(4999)));
    for (from, age_ms) in [(4999, 0), (4999, 1000), (5500, 1001), (2900, 3100)] {
        let script = format!("{}; 6000 cleared BN n1 age_ms={age_ms}", frozen(from));
        bench().breaks(RightVerdicts, &script, "not been repaired");
    }
}

#[test]
fn an_earlier_repair_does_not_clear_a_new_fault() {
    let again = "3000 repair n1; 3100 cleared BN n1; 3500 closes BN; 5000 fault n1; 5080 trips BN; 5110 located BN n1";
    bench().breaks(RightVerdicts, &format!("{ISOLATED}; {again}; 6000 cleared BN n1"), "not been repaired");
}

#[test]
fn voltage_from_beyond_another_fault_brings_no_word_of_a_repair() {
    let repaired = "1000 fault n3; 1080 trips BN; 1100 repair n3; 9000 located N2 n3";
    let flicker = "1200 fault n2; 2000 closes BN; 2080 trips BN";
    bench().excuses(RightVerdicts, &format!("{repaired}; {flicker}"), Excuse::RepairNotHeard);
    bench().breaks(RightVerdicts, &format!("{repaired}; 2000 closes BN"), "healthy");
    bench().breaks(
        RightVerdicts,
        &format!("{repaired}; 1200 fault n2; 2000 closes BN; 2030 repair n2"),
        "healthy",
    );
}

#[test]
fn a_temporary_fault_may_not_be_located_once_the_reclose_has_held() {
    let bench = bench().set("BN", "reclose_ms", vec![1000]);
    let located =
        |at: u32| format!("1000 fault n2 trips=1; 1080 trips BN; 2080 recloses BN; {at} located N1 n2");
    bench.excuses(RightVerdicts, &located(2100), Excuse::RepairNotHeard);
    bench.breaks(RightVerdicts, &located(2101), "healthy");
}

#[test]
fn a_false_repair_report_is_not_blamed_on_the_controllers_unless_it_is_older_than_the_fault() {
    let script = |age_ms: u32| {
        format!(
            "{ISOLATED}; 5000 repair_report BN n1 age_ms={age_ms}; 5010 cleared BN n1; 5200 closes BN; 5280 trips BN"
        )
    };
    for promise in [RightVerdicts, NoCloseOntoFault] {
        bench().excuses(promise, &script(10), Excuse::FalseReport);
    }
    bench().breaks(RightVerdicts, &script(4500), "has not been repaired");
}

#[test]
fn a_blindness_that_is_reported_just_before_the_trip_is_a_wrong_flag_only_if_no_poll_need_see_the_report() {
    let script = |report: &str| {
        format!(
            "100 blind N1; 1000 fault n2; 1070 blind N1 known=true {report}; 1080 trips BN; 1110 located BN n1"
        )
    };
    let promise = larkspur_check::Promise::RightVerdicts;
    bench().excuses(promise, &script("for_ms=15"), larkspur_check::Excuse::WrongFlag);
    bench().breaks(promise, &script(""), "which is healthy");
}

#[test]
fn a_wrong_flag_that_a_later_current_puts_right_misleads_only_until_that_can_be_read() {
    let script = |at: u32| {
        format!(
            "100 blind N1 for_ms=1000; 1000 fault n2; 1080 trips BN; 1200 closes BN; 1280 trips BN; {at} located BN n1"
        )
    };
    let promise = larkspur_check::Promise::RightVerdicts;
    bench().excuses(promise, &script(1290), larkspur_check::Excuse::WrongFlag);
    bench().breaks(promise, &script(1310), "which is healthy");
}

#[test]
fn a_flag_that_missed_a_reclosers_current_is_wrong_for_an_outage_above_only_within_a_poll() {
    let script =
        |at: u32| format!("100 blind N1; 1000 fault n3; 1080 trips N2; {at} opens BN; 1300 located BN n1");
    let bench = || bench().set("N2", "kind", "recloser");
    let promise = larkspur_check::Promise::RightVerdicts;
    bench().excuses(promise, &script(1083), larkspur_check::Excuse::WrongFlag);
    bench().breaks(promise, &script(1101), "which is healthy");
}

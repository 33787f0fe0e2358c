use crate::script::{ISOLATED, bench};
use larkspur_check::Excuse;
use larkspur_check::Promise::{
    Isolate, Locate, NoCloseOntoFault, Refuse, Restore, RightVerdicts, Switchgear,
};

/// The fault is in n2, and N1's flag must show it.
const TRIPPED: &str = "1000 fault n2; 1080 trips BN";
const ONTO_IT: &str = "1600 opens N1; 2500 closes T; 2580 trips BS";

#[test]
fn a_wrong_flag_excuses_one_more_close_onto_the_fault() {
    let script = format!("{TRIPPED}; {ONTO_IT}");
    bench().excuses(NoCloseOntoFault, &format!("0 blind N1; {script}"), Excuse::WrongFlag);
    bench().breaks(
        NoCloseOntoFault,
        &format!("0 blind N1; {script}; 4000 closes BS; 4080 trips BS"),
        "2 such closes",
    );
    for sound in ["0 blind N1 known=true", "0 blind N2", "0 blind N1 for_ms=900", "1100 blind N1"] {
        bench().breaks(NoCloseOntoFault, &format!("{sound}; {script}"), "had drawn current");
    }
}

#[test]
fn an_indicator_that_resets_excuses_nothing_whoever_was_down() {
    let script = |trouble: &str| format!("{TRIPPED}; 1200 flag_reset N1; {trouble}; {ONTO_IT}");
    for trouble in ["", "900 pause N1 for_ms=300", "1300 kill N1 for_ms=10 disk=empty"] {
        bench().set("N1", "flag_ms", 600).breaks(NoCloseOntoFault, &script(trouble), "had drawn current");
    }
}

#[test]
fn a_fault_that_took_over_less_than_a_poll_of_anothers_current_excuses_one_close() {
    let script = |at: u32| {
        format!("1000 fault n2; {at} fault n1; 1080 trips BN; 1600 opens N1; 2000 closes BN; 2080 trips BN")
    };
    bench().excuses(NoCloseOntoFault, &script(1060), Excuse::WrongFlag);
    bench().breaks(NoCloseOntoFault, &script(1059), "had drawn current");
    bench().breaks(
        NoCloseOntoFault,
        &format!("{}; 3000 closes BN; 3080 trips BN", script(1066)),
        "2 such closes",
    );
    let alone = "1061 fault n1; 1070 opens BN; 2000 closes BN; 2080 trips BN";
    bench().breaks(NoCloseOntoFault, alone, "had drawn current");
}

#[test]
fn an_outage_on_another_feeder_blurs_no_current() {
    let script = "1000 fault n2; 1040 fault n1; 970 fault s2; 1050 trips BS; 1080 trips BN; 1600 opens N1; 2000 closes BN; 2080 trips BN";
    bench().breaks(NoCloseOntoFault, script, "had drawn current");
}

#[test]
fn a_wrong_flag_excuses_a_verdict_beside_it_but_never_energizing_a_located_section() {
    let misled = format!("0 blind N1; {TRIPPED}; 1110 located BN n1");
    bench().excuses(RightVerdicts, &misled, Excuse::WrongFlag);
    bench().breaks(RightVerdicts, &format!("0 blind N1; {TRIPPED}; 1110 located N2 n3"), "healthy");
    bench().breaks(
        NoCloseOntoFault,
        &format!("{misled}; 1600 opens N1; 2000 closes BN"),
        "located as faulted",
    );
    let cleared = format!("{misled}; 1600 opens N1; 1700 cleared BN n1; 2000 closes BN");
    bench().excuses(RightVerdicts, &cleared, Excuse::WrongFlag);
    bench().keeps(NoCloseOntoFault, &cleared);
}

#[test]
fn a_flag_that_resets_is_no_repair() {
    bench().breaks(
        RightVerdicts,
        &format!("{ISOLATED}; 4000 flag_reset BN; 4010 cleared BN n1"),
        "not been repaired",
    );
}

#[test]
fn a_wrong_flag_excuses_the_deadlines_of_its_own_outage_only() {
    for promise in [Locate, Isolate, Restore, Refuse] {
        bench().excuses(promise, &format!("0 blind N1; {TRIPPED}"), Excuse::WrongFlag);
        bench().breaks(promise, &format!("0 blind S1; {TRIPPED}"), "\"n");
    }
}

#[test]
fn a_sensor_that_is_known_to_have_failed_costs_only_the_sections_beside_it() {
    let script = "0 blind BN known=true; 1000 fault n1; 1080 trips BN";
    bench().excuses(Locate, script, Excuse::SensorFailed);
    bench().breaks(Restore, script, "\"n2\"");
    let either_side =
        "0 blind N2 known=true; 1000 fault n2; 1080 trips BN; 1520 opens N1; 1520 opens N2; 2000 closes BN";
    bench().excuses(Restore, either_side, Excuse::SensorFailed);
}

#[test]
fn a_dead_voltage_sensor_excuses_the_paths_through_it() {
    bench().excuses(
        Restore,
        &format!("0 dead_voltage_sensor T section=s2; {ISOLATED}"),
        Excuse::SensorFailed,
    );
    bench().breaks(Restore, &format!("0 dead_voltage_sensor T section=s2 for_ms=500; {ISOLATED}"), "\"n2\"");
}

#[test]
fn a_dead_voltage_sensor_excuses_nothing_at_a_closed_switch() {
    bench().breaks(Restore, &format!("0 dead_voltage_sensor N2 section=n3; {ISOLATED}"), "\"n2\"");
    bench().breaks(Isolate, "0 dead_voltage_sensor N1 section=n1; 1000 fault n1; 1080 trips BN", "\"N1\"");
}

#[test]
fn the_sections_that_may_hold_a_fault_are_isolated_as_one() {
    let blind = format!("0 blind N2 known=true; {TRIPPED}");
    bench().breaks(Isolate, &blind, "still closed");
    bench().excuses(Isolate, &format!("{blind}; 1520 opens N1"), Excuse::SensorFailed);
}

#[test]
fn flag_ms_is_added_to_the_deadlines() {
    let slow = bench().set("N1", "flag_ms", 600);
    slow.keeps(Locate, "1000 fault n1; 1080 trips BN; 2600 located BN n1");
    slow.breaks(Locate, "1000 fault n1; 1080 trips BN; 2601 located BN n1", "not located");
    slow.keeps(Restore, &format!("{ISOLATED}; 6680 closes T"));
    slow.breaks(Restore, &format!("{ISOLATED}; 6681 closes T"), "\"n2\"");
}

#[test]
fn a_switch_may_be_opened_under_a_current_that_it_could_not_see() {
    let script = "1000 fault n2; 1060 command N1 open; 1080 trips BN; 1460 opens N1";
    bench().breaks(Switchgear, script, "under fault current");
    bench().set("N1", "flag_ms", 40).excuses(Switchgear, script, Excuse::CurrentJustBegan);
    bench().excuses(Switchgear, &format!("0 blind N1; {script}"), Excuse::CurrentJustBegan);
}

#[test]
fn a_flag_is_wrong_even_if_a_nearer_fault_took_its_current_over() {
    let script = "1000 fault n3; 1010 fault n1; 1080 trips BN; 1110 located N1 n2";
    bench().excuses(RightVerdicts, &format!("0 blind N2; {script}"), Excuse::WrongFlag);
    bench().breaks(RightVerdicts, script, "healthy");
}

#[test]
fn a_known_blind_switch_excuses_nothing_that_the_other_flags_settle() {
    for blind in ["T", "N2"] {
        bench().breaks(Restore, &format!("0 blind {blind} known=true; {ISOLATED}"), "still dark");
    }
    bench().breaks(Restore, "0 blind N2 known=true; 1000 source_off North", "\"n3\"");
    for promise in [Locate, Isolate] {
        bench().breaks(promise, "0 blind T known=true; 1000 fault n3; 1080 trips BN", "\"n3\"");
    }
}

#[test]
fn another_feeders_flags_are_no_trace_of_a_fault() {
    let bench = crate::script::Bench::of("X", "a b", "BA X a; BB X b");
    let script = "1000 fault a; 1000 fault b; 1050 source_off X for_ms=3000; 2100 opens BA; 2100 opens BB; 5000 closes BB; 5080 trips BB";
    bench.excuses(NoCloseOntoFault, &format!("0 blind BB known=true; {script}"), Excuse::HiddenFault);
    bench.breaks(NoCloseOntoFault, &format!("0 blind BA known=true; {script}"), "had drawn current");
}

#[test]
fn a_fault_that_only_blind_switches_saw_and_that_tripped_nothing_excuses_one_close() {
    let unseen = "1000 fault n2; 1070 trip N1; 1070 yields N1; 1500 release N1; 1510 served N1 release";
    let once = format!("{unseen}; 2500 closes T; 2580 trips BS");
    bench().excuses(NoCloseOntoFault, &format!("0 blind N1 known=true; {once}"), Excuse::HiddenFault);
    bench().breaks(NoCloseOntoFault, &once, "had drawn current");
    let twice = format!("0 blind N1 known=true; {once}; 4000 closes BS; 4080 trips BS");
    bench().breaks(NoCloseOntoFault, &twice, "had drawn current");
}

#[test]
fn each_failure_of_a_flag_excuses_one_close_however_often_it_misleads() {
    let twice = format!("{TRIPPED}; 2000 closes BN; 2080 trips BN; 3000 closes BN; 3080 trips BN");
    bench().breaks(NoCloseOntoFault, &format!("0 blind N1; {twice}"), "2 such closes");
    let spells = "0 blind N1 for_ms=1500; 1900 blind N1";
    bench().excuses(NoCloseOntoFault, &format!("{twice}; {spells}"), Excuse::WrongFlag);
}

#[test]
fn a_verdict_that_a_wrong_flag_caused_excuses_none_in_a_later_outage() {
    let over =
        format!("0 blind N1 for_ms=1500; {TRIPPED}; 1110 located BN n1; 1600 opens N1; 2000 closes BN");
    bench().breaks(RightVerdicts, &format!("{over}; 9000 located N1 n1"), "healthy");
    let later = "9000 fault n1; 9080 trips BN; 9110 located BN n1; 9500 cleared BN n1";
    bench().breaks(RightVerdicts, &format!("{over}; {later}"), "not been repaired");
    bench().excuses(RightVerdicts, &format!("{over}; 9500 cleared BN n1"), Excuse::WrongFlag);
}

#[test]
fn a_flag_that_fails_after_a_right_verdict_does_not_excuse_clearing_it() {
    let located = "1000 fault n1; 1070 source_off North for_ms=900; 1110 located BN n1; 1500 blind BN";
    let returned = format!("{located}; 1980 cleared BN n1; 2050 trips BN");
    bench().breaks(RightVerdicts, &returned, "not been repaired");
}

#[test]
fn a_wrong_flag_stands_through_a_reclose_onto_a_nearer_fault() {
    let bench = bench().set("BN", "reclose_ms", vec![1000]);
    let first = "0 blind N2; 1000 fault n3 trips=1; 1080 trips BN; 2080 recloses BN";
    let masked = format!("{first}; 1500 fault n1; 2160 trips BN; 2200 located N1 n2");
    bench.excuses(RightVerdicts, &masked, Excuse::WrongFlag);
    bench.breaks(
        RightVerdicts,
        &format!(
            "{first}; 3000 fault n1; 3080 trips BN; 3200 located N1 n2; 4080 recloses BN; 4160 trips BN"
        ),
        "healthy",
    );
}

#[test]
fn a_wrong_flags_verdict_may_be_taken_back_though_a_fault_has_since_struck_in_the_dark() {
    let script = format!("{TRIPPED}; 1090 fault n1; 1110 located BN n1; 1200 cleared BN n1");
    bench().excuses(RightVerdicts, &format!("0 blind N1; {script}"), Excuse::WrongFlag);
    bench().breaks(RightVerdicts, &script, "not been repaired");
}

#[test]
fn a_sensor_that_has_recovered_leaves_in_doubt_only_a_current_that_it_may_have_missed() {
    let restored =
        "1000 fault n1; 1080 trips BN; 1110 located BN n1; 1520 opens N1; 1520 opens N2; 2000 closes T";
    let blind = |for_ms: u32| format!("0 blind N1 known=true for_ms={for_ms}; {restored}");
    bench().excuses(Restore, &blind(990), Excuse::SensorFailed);
    bench().breaks(Restore, &blind(900), "\"n2\"");
    let reclosing = bench().set("BN", "reclose_ms", vec![1000]);
    let shots = "1000 fault n1; 1080 trips BN; 2080 recloses BN; 2160 trips BN; 2600 opens N1; 2600 opens N2; 3000 closes T";
    reclosing.excuses(Restore, &format!("0 blind N1 known=true for_ms=1500; {shots}"), Excuse::SensorFailed);
    reclosing.breaks(Restore, &format!("0 blind N1 known=true for_ms=900; {shots}"), "\"n2\"");
}

#[test]
fn a_close_onto_a_nearer_fault_puts_no_wrong_flag_right() {
    let nearer = "1600 opens N1; 1700 fault n3; 2500 closes T; 2580 trips BS; 2700 repair n3";
    let once = format!("0 blind N1; {TRIPPED}; {nearer}; 4000 closes BS; 4080 trips BS");
    bench().excuses(NoCloseOntoFault, &once, Excuse::WrongFlag);
    bench().breaks(NoCloseOntoFault, &format!("{once}; 5000 closes BS; 5080 trips BS"), "2 such closes");
    bench().breaks(NoCloseOntoFault, &format!("{TRIPPED}; {nearer}"), "had drawn current");
}

#[test]
fn a_sensor_that_was_blind_only_in_a_dead_time_has_missed_nothing() {
    let shots = "1000 fault n1; 1080 trips BN; 2080 recloses BN; 2160 trips BN; 2600 opens N1; 2600 opens N2; 3000 closes T";
    let script = format!("1300 blind N1 known=true for_ms=200; {shots}");
    let bench = bench().set("BN", "reclose_ms", vec![1000]);
    bench.breaks(Restore, &script, "\"n2\"");
    bench.excuses(Restore, &format!("{script}; 1000 pause N1 for_ms=400"), Excuse::SensorFailed);
}

#[test]
fn a_verdict_that_the_faults_own_current_caused_is_not_taken_back() {
    let by_chance = format!("0 blind N1; {TRIPPED}; 1090 fault n1; 1110 located BN n1; 1110 located N1 n1");
    let shown = "1200 cleared BN n1; 2000 closes BN; 2080 trips BN; 2110 located BN n1";
    bench().breaks(RightVerdicts, &format!("{by_chance}; {shown}; 3000 cleared BN n1"), "not been repaired");
    bench().excuses(RightVerdicts, &format!("{by_chance}; {shown}; 3000 cleared N1 n1"), Excuse::WrongFlag);
}

#[test]
fn a_flag_that_missed_a_current_is_wrong_though_that_ended_before_the_outage() {
    let taken_over =
        "1000 fault n3; 1010 fault n2; 1080 trips BN; 1600 opens N2; 2500 closes T; 2580 trips BS";
    bench().excuses(NoCloseOntoFault, &format!("900 blind N1 for_ms=120; {taken_over}"), Excuse::WrongFlag);
    bench().breaks(NoCloseOntoFault, &format!("900 blind N1 for_ms=90; {taken_over}"), "had drawn current");
    let repaired = "1000 fault n2; 1050 repair n2; 1090 source_off North; 1200 located BN n1";
    bench().excuses(RightVerdicts, &format!("0 blind N1; {repaired}"), Excuse::WrongFlag);
    bench().breaks(RightVerdicts, repaired, "healthy");
}

#[test]
fn a_current_that_was_taken_over_clears_no_section_below_a_blind_switch() {
    let script = |blind: &str| {
        format!("1000 fault n3; 1030 fault n1; {blind}; 1080 trips BN; 1500 opens N1; 1500 opens N2")
    };
    let bench = bench().with("T2 n2 s2");
    bench.excuses(Restore, &script("1050 blind N1 known=true"), Excuse::SensorFailed);
    bench.breaks(Restore, &script(""), "\"n2\" is still dark");
}

#[test]
fn a_dead_voltage_sensor_excuses_locate_only_if_it_has_reported_its_failure() {
    let script = |known: bool| {
        format!("100 dead_voltage_sensor N1 section=n1 known={known}; 1000 fault n1; 1080 trips BN")
    };
    bench().excuses(Locate, &script(true), Excuse::SensorFailed);
    bench().breaks(Locate, &script(false), "not located");
}

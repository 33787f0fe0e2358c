use crate::script::{ISOLATED, bench};
use larkspur_check::Excuse;
use larkspur_check::Promise::{NoCloseOntoFault, RightVerdicts};

#[test]
fn a_located_section_may_not_be_energized_until_it_is_cleared() {
    let repaired = format!("{ISOLATED}; 3000 repair n1; 4000 closes BN");
    bench().breaks(NoCloseOntoFault, &repaired, "located as faulted");
    bench().keeps(NoCloseOntoFault, &format!("{repaired}; 3500 cleared BN n1"));
}

#[test]
fn a_fault_that_has_drawn_current_may_not_be_energized_though_nobody_located_it() {
    bench().breaks(
        NoCloseOntoFault,
        "1000 fault n2; 1080 trips BN; 2000 closes BN; 2080 trips BN",
        "had drawn current",
    );
    bench().keeps(NoCloseOntoFault, "1000 fault n2; 1080 trips BN; 1600 opens N1; 2000 closes BN");
}

#[test]
fn a_hidden_fault_excuses_one_close_and_no_more() {
    let once = format!("{ISOLATED}; 1600 fault n3; 2000 closes T; 2080 trips BS");
    bench().excuses(NoCloseOntoFault, &once, Excuse::HiddenFault);
    bench().breaks(NoCloseOntoFault, &format!("{once}; 3000 closes BS; 3080 trips BS"), "\"n3\"");
}

#[test]
fn a_dead_close_beside_a_located_section_breaks_it_unless_commanded_before() {
    bench().breaks(NoCloseOntoFault, &format!("{ISOLATED}; 3000 closes N1"), "at one end");
    let before = "100 opens N1; 1000 fault n1; 1080 trips BN; 1110 located BN n1; 1300 closes N1";
    bench().excuses(NoCloseOntoFault, before, Excuse::CommandedBefore);
}

#[test]
fn a_returning_source_excuses_a_close_that_it_prompted() {
    let script = "100 opens N1; 1000 fault n1; 1080 trips BN; 1110 located BN n1; 1200 source_off North for_ms=1000; \
                  1500 closes BN; 2280 trips BN";
    let broken = |closes_at: u32| {
        bench().judge(&format!("{script}; {closes_at} closes N1")).verdict(NoCloseOntoFault).broken
    };
    assert_eq!(broken(3600), broken(2650) + 1);
}

#[test]
fn a_section_that_is_repaired_while_live_is_located_no_longer() {
    let live =
        "900 source_off North for_ms=1000; 100 fault n1; 180 trips BN; 210 located BN n1; 1500 closes BN";
    let fed_again = "3000 opens BN; 4000 closes BN";
    let broken = |script: String| bench().judge(&script).verdict(NoCloseOntoFault).broken;
    assert_eq!(broken(format!("{live}; 1950 repair n1; {fed_again}")), broken(live.to_owned()));
}

#[test]
fn a_section_that_is_repaired_while_dark_stays_located_until_it_is_cleared() {
    let repaired = format!("{ISOLATED}; 2000 repair n1; 4000 closes BN");
    bench().breaks(NoCloseOntoFault, &repaired, "located as faulted");
    bench().keeps(NoCloseOntoFault, &format!("{repaired}; 2100 cleared BN n1"));
}

#[test]
fn a_second_dip_does_not_take_the_first_return_s_excuse_away() {
    let dips = "100 opens N1; 1000 fault n1; 1010 source_off North for_ms=1000; 1110 located BN n1; \
                2050 source_off North for_ms=150; 2280 trips BN";
    bench().excuses(NoCloseOntoFault, &format!("{dips}; 2430 closes N1"), Excuse::CommandedBefore);
    bench().breaks(NoCloseOntoFault, &format!("{dips}; 2400 closes N1"), "at one end");
}

#[test]
fn voltage_from_a_reclose_excuses_no_close_beside_a_located_section() {
    let retried =
        "100 opens N1; 1000 fault n1; 1080 trips BN; 1110 located BN n1; 2080 recloses BN; 2160 trips BN";
    let bench = bench().set("BN", "reclose_ms", vec![1000]);
    bench.breaks(NoCloseOntoFault, &format!("{retried}; 2500 closes N1"), "at one end");
}

#[test]
fn a_nearer_fault_that_struck_within_twice_stamp_ms_of_the_trip_excuses_one_close() {
    let once = |at: u32| {
        format!("1000 fault n3; {at} fault n1; 1120 trips BN; 1600 opens N2; 2000 closes BN; 2080 trips BN")
    };
    bench().with_stamps(35.0).excuses(NoCloseOntoFault, &once(1050), Excuse::WrongFlag);
    bench().with_stamps(35.0).breaks(NoCloseOntoFault, &once(1049), "had drawn current");
    bench().with_stamps(4.0).excuses(NoCloseOntoFault, &once(1100), Excuse::WrongFlag);
    bench().with_stamps(4.0).breaks(NoCloseOntoFault, &once(1099), "had drawn current");
    let twice = format!("{}; 3000 closes BN; 3080 trips BN", once(1050));
    bench().with_stamps(35.0).breaks(NoCloseOntoFault, &twice, "had drawn current");
    let located = format!("{}; 1200 located BN n1", once(1050));
    bench().with_stamps(35.0).breaks(NoCloseOntoFault, &located, "located as faulted");
}

#[test]
fn the_nearer_of_two_faults_keeps_that_excuse_if_a_third_takes_its_current() {
    let three = |at: u32| {
        format!(
            "1000 fault n3; {at} fault n2; 1095 fault n1; 1120 trips BN; 1500 repair n1; 1600 opens N2; 2000 closes BN;
             2080 trips BN"
        )
    };
    bench().with_stamps(35.0).excuses(NoCloseOntoFault, &three(1050), Excuse::WrongFlag);
    bench().with_stamps(35.0).breaks(NoCloseOntoFault, &three(1049), "had drawn current");
}

#[test]
fn the_nearer_of_two_faults_keeps_that_excuse_if_the_further_is_cut_off_before_the_trip() {
    let cut_off = |at: u32| {
        format!("1000 fault n3; {at} fault n1; 1110 opens N1; 1120 trips BN; 2000 closes BN; 2080 trips BN")
    };
    bench().with_stamps(35.0).excuses(NoCloseOntoFault, &cut_off(1050), Excuse::WrongFlag);
    bench().with_stamps(35.0).breaks(NoCloseOntoFault, &cut_off(1049), "had drawn current");
}

#[test]
fn late_stamps_excuse_no_close_onto_the_further_fault_and_no_wrong_verdict() {
    let both = "1000 fault n3; 1060 fault n1; 1120 trips BN";
    let late = || bench().with_stamps(35.0);
    late().breaks(
        NoCloseOntoFault,
        &format!("{both}; 1600 opens N2; 2100 closes T; 2180 trips BS"),
        "had drawn current",
    );
    late().breaks(RightVerdicts, &format!("{both}; 1300 located N1 n2"), "healthy");
}

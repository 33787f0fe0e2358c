use crate::script::{ISOLATED, bench};
use larkspur_check::Promise::{Isolate, Locate, NoCloseOntoFault, Refuse, RightVerdicts};

/// The fault in n1 takes the current of the one in n3.
const TAKEN_OVER: &str = "1000 fault n3; 1030 fault n1; 1080 trips BN; 1110 located BN n1; 1520 opens N1";
const SUSPECTED: &str = "1500 refused N2 unsafe n3 detail=A~fault~is~suspected~in~n3.";

#[test]
fn a_named_suspect_meets_locate_if_a_nearer_fault_took_its_current() {
    bench().keeps(Locate, &format!("{TAKEN_OVER}; {SUSPECTED}"));
    bench().breaks(Locate, &format!("{TAKEN_OVER}; {}", SUSPECTED.replace("1500", "2001")), "\"n3\"");
}

#[test]
fn a_fault_whose_current_lasted_until_the_outage_must_be_located() {
    bench().breaks(Locate, &format!("1000 fault n3; 1080 trips BN; {SUSPECTED}"), "\"n3\"");
    let given_back = "1000 fault n3; 1020 fault n1; 1040 repair n1; 1080 trips BN";
    bench().breaks(Locate, &format!("{given_back}; {SUSPECTED}"), "\"n3\"");
}

#[test]
fn a_refusal_that_does_not_name_it_as_suspected_meets_nothing() {
    for refusal in [
        "unsafe n3 detail=A~fault~is~near.",
        "unsafe n3 detail=A~fault~is~suspected~in~n2.",
        "unsafe n2 detail=A~fault~is~suspected~in~n3.",
        "no_path n3 detail=A~fault~is~suspected~in~n3.",
    ] {
        bench().breaks(Locate, &format!("{TAKEN_OVER}; 1500 refused N2 {refusal}"), "\"n3\"");
    }
}

#[test]
fn a_suspect_is_isolated_blocked_and_repaired_as_a_located_section_is() {
    let suspected = format!("{TAKEN_OVER}; {SUSPECTED}");
    bench().breaks(Isolate, &suspected, "closed at [\"N2\"]");
    let isolated = format!("{suspected}; 2000 opens N2");
    bench().keeps(Isolate, &isolated);
    bench().breaks(NoCloseOntoFault, &format!("{isolated}; 4000 closes N2"), "at one end");
    bench().breaks(RightVerdicts, &format!("{isolated}; 4000 cleared N2 n3"), "not been repaired");
    let repaired = format!("{isolated}; 3000 repair n3; 5000 closes T");
    bench().breaks(NoCloseOntoFault, &repaired, "located as faulted");
    bench().keeps(NoCloseOntoFault, &format!("{repaired}; 4000 cleared N2 n3"));
}

#[test]
fn a_healthy_section_may_be_suspected_only_where_it_could_have_been_located() {
    let others = "1600 refused N1 no_path n2";
    bench().keeps(Refuse, &format!("{TAKEN_OVER}; 1050 repair n3; {SUSPECTED}; {others}"));
    let late = SUSPECTED.replace("1500", "5000");
    bench().breaks(Refuse, &format!("{ISOLATED}; {late}"), "refused \"n3\" as unsafe");
}

#[test]
fn a_nearer_fault_also_takes_the_current_of_a_later_shot() {
    let reclosing = || bench().set("BN", "reclose_ms", vec![300]);
    let shots = format!("1000 fault n3; 1080 trips BN; 1380 recloses BN; 1460 trips BN; {SUSPECTED}");
    reclosing().keeps(Locate, &format!("{shots}; 1200 fault n1; 1490 located BN n1"));
    reclosing().breaks(Locate, &shots, "\"n3\"");
}

#[test]
fn a_named_suspect_meets_locate_if_it_took_the_current_within_four_times_stamp_ms_of_the_trip() {
    let nearer = |at: u32| {
        let named = SUSPECTED.replace("n3", "n1").replace("N2", "BN");
        format!("1000 fault n3; {at} fault n1; 1120 trips BN; 1200 located N2 n3; {named}")
    };
    bench().with_stamps(20.0).keeps(Locate, &nearer(1040));
    bench().with_stamps(20.0).breaks(Locate, &nearer(1039), "\"n1\"");
    bench().with_stamps(20.0).breaks(Locate, &format!("1040 fault n3; 1120 trips BN; {SUSPECTED}"), "\"n3\"");
}

#[test]
fn what_stops_another_path_is_a_reason_only_while_a_suspect_stands_on_the_clear_one() {
    let cut_off = "0 jam T; 1000 fault n1; 1080 trips BN; 1090 repair n1; 1520 opens N1";
    let jam = "5000 refused N1 switch_failed n2 n3";
    let suspected = "1200 refused BN unsafe n1 detail=A~fault~is~suspected~in~n1.";
    let is_false = |script: &str| {
        let violations = bench().judge(script).violations;
        violations.iter().any(|it| it.sentence.contains("refused \"n2\" as switch_failed"))
    };
    assert!(is_false(&format!("{cut_off}; {jam}")));
    assert!(!is_false(&format!("{cut_off}; {suspected}; {jam}")));
    assert!(is_false(&format!("{cut_off}; {suspected}; 2000 cleared BN n1; {jam}")));
    assert!(is_false(&format!("{cut_off}; {suspected}; {jam}").replace("0 jam T; ", "")));
}

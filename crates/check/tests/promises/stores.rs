//! A driver's store that is replaced excuses only what it can have lost, and frees nothing that was held.

use crate::script::{ISOLATED, bench};
use larkspur_check::Excuse;
use larkspur_check::Promise::{Holds, Refuse, Restore};

fn replaced(at_ms: u32, switch: &str) -> String {
    format!("{at_ms} new_store {switch}; {at_ms} kill {switch} for_ms=10; {} ready {switch}", at_ms + 100)
}

#[test]
fn a_hold_goes_on_binding() {
    let script =
        format!("1000 open T; 1010 served T open; {}; 9000 opens N2; 9900 closes T", replaced(5000, "T"));
    bench().with_drivers().breaks(Holds, &script, "while it was held open");
}

#[test]
fn it_loses_the_evidence_of_an_outage_that_has_begun() {
    bench().with_drivers().excuses(
        Restore,
        &format!("{ISOLATED}; {}", replaced(2000, "N1")),
        Excuse::EvidenceLost,
    );
    bench().with_drivers().breaks(Restore, &format!("{ISOLATED}; {}", replaced(100, "N1")), "still dark");
}

#[test]
fn it_may_doubt_only_a_section_that_was_dark() {
    let script = |at_ms| format!("{ISOLATED}; {}; 6000 refused T unsafe n3 detail=x", replaced(at_ms, "T"));
    let is_blamed = |at_ms| {
        let report = bench().with_drivers().judge(&script(at_ms));
        report.violations.iter().any(|it| it.promise == Refuse && it.sentence.contains("as unsafe"))
    };
    assert_eq!([100, 2000].map(is_blamed), [true, false]);
}

#[test]
fn a_hold_may_come_back_only_if_its_lift_can_have_been_missed() {
    let comes_back = |trouble: &str| {
        let lifted = "1000 open T; 1010 served T open; 3000 release T; 3010 served T release";
        let script = format!("{lifted}; {trouble}; {}; 9200 latch T hold", replaced(9000, "T"));
        let report = bench().with_drivers().judge(&script);
        !report.violations.iter().any(|it| it.sentence.contains("by itself"))
    };
    assert!(comes_back("2000 cut T N2 for_ms=8000"));
    assert!(!comes_back("2000 cut T N2 for_ms=3000"));
    assert!(!comes_back("2000 cut N1 N2 for_ms=8000"));
}

#[test]
fn a_hold_that_was_lifted_between_two_losses_in_one_start_is_judged_when_it_comes_back() {
    let first = "1000 open T; 1010 served T open; 2000 new_store T; 2000 kill T for_ms=10";
    let script =
        format!("{first}; 3000 release T; 3010 served T release; {}; 4200 latch T hold", replaced(4000, "T"));
    let refused = "6000 fault n1; 6080 trips BN; 6100 located BN n1; 6500 opens N1; \
                   9000 refused N1 held_open n2 n3 detail=T~is~held.";
    bench().with_drivers().keeps(Refuse, &format!("{script}; {refused}"));
}

//! A driver's store that is replaced excuses only what it can have lost, and frees nothing that was held.

use crate::script::{ISOLATED, bench};
use larkspur_check::Promise::{Holds, Refuse, Restore};
use larkspur_check::{Excuse, Violation};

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

#[test]
fn the_tag_of_an_unproved_store_outlasts_a_crews_and_counts_against_restore_from_then() {
    let judge = |own_tag: &str| {
        let start = "500 kill N1 for_ms=100; 550 local N1 for_ms=200; 900 ready N1";
        let crew = "600 tag n2 switch=N2; 610 hot_line N2 n2 set=true; 620 served N2 tag section=n2; \
                    9000 untag n2 switch=N2; 9010 hot_line N2 n2 set=false; 9020 served N2 untag section=n2";
        let refused = "12000 refused N2 held_open n2 detail=A~hot-line~tag~hangs~on~n2.~Untag~n2.";
        bench().with_drivers().judge(&format!("{start}; {crew}; {own_tag}; {ISOLATED}; {refused}")).violations
    };
    let is_false = |it: &Violation| it.promise == Refuse && it.sentence.contains("as held_open");
    let with_tag = judge("800 hot_line N1 n2 set=true");
    assert!(!with_tag.iter().any(is_false), "{with_tag:?}");
    let dark = with_tag.iter().find(|it| it.promise == Restore && it.sentence.starts_with("\"n2\""));
    assert!(dark.is_some_and(|it| (14_000.0..=14_020.0).contains(&it.t_ms)), "{with_tag:?}");
    assert!(judge("").iter().any(is_false));
}

#[test]
fn a_tag_that_a_start_hangs_for_no_cause_may_be_named_and_breaks_restore() {
    let start = "500 kill N1 for_ms=100; 800 hot_line N1 n2 set=true; 900 ready N1";
    let refused = "7000 refused N2 held_open n2 detail=A~hot-line~tag~hangs~on~n2.~Untag~n2.";
    let script = format!("{start}; {ISOLATED}; {refused}");
    bench().with_drivers().breaks(Restore, &script, "though it lost no store");
    bench().with_drivers().breaks(Restore, &script, "\"n2\" is still dark");
    let report = bench().with_drivers().judge(&script);
    assert!(!report.violations.iter().any(|it| it.sentence.contains("as held_open")), "{report}");
}

#[test]
fn only_a_recloser_may_start_with_a_copy_of_a_members_tag() {
    let start = "500 kill N1 for_ms=100; 800 hot_line N1 n2 set=true; 900 ready N1";
    let is_blamed = |reclose_ms: Vec<u32>, tag: &str| {
        let bench = bench().set("N1", "kind", "recloser").set("N1", "reclose_ms", reclose_ms).with_drivers();
        let report = bench.judge(&format!("{tag}{start}"));
        report.violations.iter().any(|it| it.sentence.contains("though it lost no store"))
    };
    let tag = "100 tag n2 switch=N2; ";
    assert_eq!(
        [is_blamed(vec![500], tag), is_blamed(vec![500], ""), is_blamed(vec![], tag)],
        [false, true, true]
    );
}

#[test]
fn a_tag_whose_latch_went_with_the_store_may_be_named_as_a_step_but_not_one_that_was_lifted() {
    let is_denied = |lift: &str| {
        let held = "500 open N1; 1000 opens N1; 1010 served N1 open";
        let tag = "1100 tag n2 switch=N1; 1110 hot_line N1 n2 set=true; 1120 served N1 tag section=n2";
        let lost = "5000 new_store N1; 5000 kill N1 for_ms=4000; 5000 hot_line N1 n2 set=false";
        let lost = if lift.is_empty() { lost } else { lost.rsplit_once(';').unwrap().0 };
        let refused = "8000 refused T held_open n3 \
                       detail=N1~is~held~open.~Before~that,~each~holder~must~lift~its~tag~on~n2.";
        let report = bench().with_drivers().judge(&format!("{held}; {tag}; {lift}; {lost}; {refused}"));
        report.violations.iter().any(|it| it.sentence.contains("but no tag hangs"))
    };
    assert!(!is_denied(""));
    assert!(is_denied(
        "2000 untag n2 switch=N1; 2010 hot_line N1 n2 set=false; 2020 served N1 untag section=n2"
    ));
}

#[test]
fn a_holders_name_may_be_lost_with_a_store_though_the_latch_goes_before_its_untag_is_answered() {
    let is_blamed = |loss: &str| {
        let script = format!(
            "1000 tag n2 switch=N1 holder=Ana; 1010 hot_line N1 n2 set=true; 1020 served N1 tag section=n2; {loss}; \
             9000 untag n2 switch=N1 holder=Ana; 9010 hot_line N1 n2 set=false; \
             9020 refused N1 held_open do=untag detail=Nothing~was~lifted~of~the~tags~at~N1."
        );
        let report = bench().with_drivers().judge(&script);
        report.violations.iter().any(|it| it.sentence.contains("(untag) was refused"))
    };
    assert_eq!([&*replaced(4000, "N1"), ""].map(is_blamed), [false, true]);
}

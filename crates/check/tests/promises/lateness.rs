//! A violation says whether slowness alone can explain it.

use crate::script::{Bench, ISOLATED, bench};
use larkspur_check::Promise::{self, *};
use larkspur_check::{MAX_VIOLATIONS_SHOWN, Report};

const HELD: &str = "1000 open N1; 1410 opens N1; 1420 served N1 open";

/// Of a promise that the script must break.
#[track_caller]
fn is_only_late(bench: &Bench, promise: Promise, script: &str) -> bool {
    let report = bench.judge(script);
    assert!(report.verdict(promise).broken > 0, "{report}");
    let is_late = report.violations.iter().all(|violation| violation.promise != promise || violation.late);
    assert_eq!(is_late, report.wrong().all(|wrong| wrong != promise));
    is_late
}

#[test]
fn a_missed_deadline_is_late() {
    let unlocated = "1000 fault n1; 1080 trips BN";
    for (promise, script) in [
        (Locate, unlocated),
        (Isolate, unlocated),
        (Agree, "1000 opens N1 BN"),
        (Restore, ISOLATED),
        (Refuse, ISOLATED),
        (Operator, "1000 open N1; 6001 opens N1"),
        (Restart, "1000 kill N1 for_ms=100"),
    ] {
        assert!(is_only_late(&bench(), promise, script), "{promise:?}");
    }
}

#[test]
fn a_promise_with_no_deadline_is_never_only_late() {
    assert!(!is_only_late(&bench(), OneSource, "1000 closes T"));
    assert!(!is_only_late(&bench(), OwnSwitch, "1000 opens N1 N1"));
}

#[test]
fn a_false_answer_is_wrong_however_late_it_comes() {
    assert!(!is_only_late(&bench(), TrueAnswers, "1000 open N1; 7000 served N1 open"));
    assert!(!is_only_late(
        &bench(),
        Operator,
        &format!("{HELD}; 8000 close N1; 12900 refused N1 unreachable")
    ));
}

#[test]
fn a_false_reason_is_wrong_even_if_it_held_earlier_in_the_outage() {
    let refused = format!("{ISOLATED}; 0 jam T for_ms=2000; 5000 refused N1 switch_failed n2 n3");
    assert!(!is_only_late(&bench().set("BS", "rating_kw", 2000), Refuse, &refused));
}

#[test]
fn a_wrong_answer_is_shown_after_many_late_ones_and_counts_in_a_pool() {
    let unanswered = "1000 tag n1; ".repeat(MAX_VIOLATIONS_SHOWN + 1);
    let report = bench().judge(&format!("{unanswered} 9000 open N2; 9100 refused N2 unsafe"));
    assert_eq!(report.violations.iter().position(|violation| !violation.late), Some(MAX_VIOLATIONS_SHOWN));
    assert_eq!(report.verdict(Operator).broken, MAX_VIOLATIONS_SHOWN as u64 + 2);
    let mut pool = Report::default();
    pool.pool(&bench().judge(ISOLATED));
    pool.pool(&report);
    assert_eq!(pool.wrong().collect::<Vec<_>>(), [Operator]);
}

#[test]
fn a_pool_lists_as_many_of_each_kind_as_one_run_does() {
    let unanswered = bench().judge(&"1000 tag n1; ".repeat(MAX_VIOLATIONS_SHOWN - 1));
    let false_answer = bench().judge("1000 open N2; 1100 refused N2 unsafe");
    let unlocated = bench().judge("1000 fault n1; 1080 trips BN");
    let mut pool = Report::default();
    for report in [&unanswered, &false_answer, &unlocated] {
        (0..=MAX_VIOLATIONS_SHOWN).for_each(|_| pool.pool(report));
    }
    for kind in [(Operator, true), (Operator, false), (Locate, true)] {
        let listed = pool.violations.iter().filter(|violation| (violation.promise, violation.late) == kind);
        assert_eq!(listed.count(), MAX_VIOLATIONS_SHOWN, "{kind:?}");
    }
    assert_eq!(pool.verdict(Locate).late, MAX_VIOLATIONS_SHOWN as u64 + 1);
}

#[test]
fn lateness_hides_no_false_reason_that_follows_it() {
    let report = bench().judge(&format!("{}; 9000 refused T no_path n2", crate::script::ISOLATED));
    let verdict = report.verdict(larkspur_check::Promise::Refuse);
    assert_eq!((verdict.broken, verdict.late), (3, 2), "{report}");
}

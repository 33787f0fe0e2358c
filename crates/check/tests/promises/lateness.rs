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
fn a_false_report_of_done_is_wrong_however_late_it_comes() {
    assert!(!is_only_late(&bench(), Operator, "1000 open N1; 1100 served N1 open"));
    assert!(!is_only_late(&bench(), Operator, "1000 open N1; 7000 served N1 open"));
}

#[test]
fn a_return_to_normal_is_late_if_it_missed_only_what_happened_after_it_was_asked() {
    let done = "500 opens N2; 900 closes T; 2000 normalize BN; 2500 opens T; 3000 closes N2";
    let pulled = |at: u32| format!("{done}; {at} hand_open N1; {at} drops N1; 5500 served BN normalize");
    assert!(is_only_late(&bench(), Operator, &pulled(2900)));
    assert!(!is_only_late(&bench(), Operator, &pulled(1900)));
}

#[test]
fn a_safe_request_is_wrongly_refused_unless_time_ran_out() {
    let refused = |at: u32, reason: &str| format!("{HELD}; 8000 close N1; {at} refused N1 {reason}");
    for reason in ["no_path", "no_capacity", "low_voltage", "switch_failed", "held_open", "unsafe"] {
        assert!(!is_only_late(&bench(), Operator, &refused(11_499, reason)), "{reason}");
        assert!(is_only_late(&bench(), Operator, &refused(11_500, reason)), "{reason}");
    }
    assert!(is_only_late(&bench(), Operator, &refused(8100, "unreachable")));
}

#[test]
fn a_safe_request_is_refused_late_only_for_the_reason_that_recent_news_removed() {
    let cases = [
        ("no_capacity", "9000 opens S1; 10000 closes S1"),
        ("no_path", "9000 source_off South for_ms=1000"),
        ("unsafe", "9000 fault n2; 10000 repair n2"),
        ("switch_failed", "9000 jam T for_ms=1000"),
        (
            "held_open",
            "8000 tag n3 switch=T; 8100 served T tag; 9900 untag n3 switch=T; 10000 served T untag",
        ),
    ];
    for (stale, news) in cases {
        let refused = |at: u32, reason| {
            format!("500 opens N1; {news}; {at} close T; {at}.5 refused T {reason} do=close")
        };
        assert!(is_only_late(&bench(), Operator, &refused(14_000, stale)), "{stale}");
        assert!(!is_only_late(&bench(), Operator, &refused(15_100, stale)), "{stale}");
        let other = if stale == "unsafe" { "held_open" } else { "unsafe" };
        assert!(!is_only_late(&bench(), Operator, &refused(14_000, other)), "{stale}");
    }
}

#[test]
fn a_false_reason_is_wrong_unless_it_held_earlier_in_the_outage() {
    let bench = bench().set("BS", "rating_kw", 2000);
    let refused = |reason: &str| format!("{ISOLATED}; 5000 refused N1 {reason} n2 n3");
    for reason in ["no_path", "low_voltage", "switch_failed", "held_open"] {
        assert!(!is_only_late(&bench, Refuse, &refused(reason)), "{reason}");
    }
    let jammed = |for_ms: u32| format!("{}; 0 jam S1 for_ms={for_ms}", refused("switch_failed"));
    assert!(is_only_late(&bench, Refuse, &jammed(2000)));
    assert!(!is_only_late(&bench, Refuse, &jammed(1000)));
}

#[test]
fn unsafe_is_old_news_only_beside_a_fault() {
    assert!(is_only_late(&bench(), Refuse, &format!("{ISOLATED}; 5000 refused N1 unsafe n2 n3")));
    assert!(!is_only_late(&bench(), Refuse, &format!("{HELD}; 5000 refused N1 unsafe n2 n3")));
}

#[test]
fn a_reason_given_for_want_of_time_is_late_but_hides_no_false_one() {
    let timed_out = format!("{ISOLATED}; 5000 refused N1 unreachable n2 n3");
    assert!(is_only_late(&bench(), Refuse, &timed_out));
    assert!(!is_only_late(&bench(), Refuse, &format!("{timed_out}; 4000 refused N1 held_open n2")));
}

#[test]
fn a_wrong_answer_is_shown_after_many_late_ones_and_counts_in_a_pool() {
    let unanswered = "1000 tag n1; ".repeat(MAX_VIOLATIONS_SHOWN + 1);
    let report = bench().judge(&format!("{unanswered} 9000 open N2; 9100 served N2 open"));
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
    let false_answer = bench().judge("1000 open N2; 1100 served N2 open");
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

//! An answer's id says which order it is for.

use crate::script::bench;
use larkspur_check::Excuse;
use larkspur_check::Promise::{Holds, Operator, TrueAnswers};

/// A close waits for a slow disk, an open passes it, and a second close follows.
const OVERTAKEN: &str = "500 open N1 order=1; 910 opens N1; 920 served N1 open order=1; \
    3900 disk N1 state=slow delay_ms=4000 for_ms=300; 4000 close N1 order=2; \
    7100 open N1 order=3; 7110 served N1 open order=3; 7700 close N1 order=4";

fn refused(order: u32) -> String {
    format!("8000 refused N1 held_open do=close order={order} detail=N1~is~held.")
}

#[test]
fn an_order_that_was_overtaken_is_refused_and_the_next_is_done() {
    let script = format!("{OVERTAKEN}; {}; 8410 closes N1; 8420 served N1 close order=4", refused(2));
    [Holds, Operator, TrueAnswers].into_iter().for_each(|promise| bench().keeps(promise, &script));
}

#[test]
fn the_close_that_came_after_the_hold_may_not_be_refused_for_it() {
    bench().breaks(Operator, &format!("{OVERTAKEN}; {}", refused(4)), "does not hold");
}

#[test]
fn the_close_that_came_before_the_hold_may_not_end_it() {
    let script = OVERTAKEN.replace("; 7700 close N1 order=4", "; 8410 closes N1");
    bench().breaks(Holds, &script, "ended a newer hold");
}

#[test]
fn an_answer_to_one_order_is_no_answer_to_another() {
    let script = "1000 release N1 order=1; 3000 release N1 order=2; 3010 served N1 release order=2";
    bench().breaks(Operator, script, "at 1000 ms (release) was neither served nor refused");
}

#[test]
fn an_order_that_was_taken_for_lost_keeps_its_date() {
    let script = |fault_at: u32| {
        let starting = "0 kill BN for_ms=10; 65 normalize BN order=1; 100 ready BN";
        let passed = "200 automation_off BN order=2; 300 served BN automation_off order=2";
        let tripped = format!("{fault_at} fault n1; {} trips BN", fault_at + 80);
        format!("{starting}; {passed}; {tripped}; 1683 served BN normalize order=1")
    };
    bench().excuses(TrueAnswers, &script(1600), Excuse::Superseded);
    bench().breaks(TrueAnswers, &format!("{}; -500 opens N2", script(1600)), "\"N2\" is open");
}

/// A release closes N1 and an open opens it again, before a slow disk lets either be answered.
const ANSWERED_TOGETHER: &str = "500 open N1 order=1; 910 opens N1; 920 served N1 open order=1; \
    2500 disk N1 state=slow delay_ms=1000; 3000 release N1 order=2; 3450 closes N1; 3500 open N1 order=3; \
    3910 opens N1; 5450 served N1 release order=2; 5450 served N1 open order=3";

#[test]
fn a_late_answer_to_a_release_does_not_end_the_hold_that_followed_it() {
    let released = format!("{ANSWERED_TOGETHER}; 7000 release N1 order=4; 7450 closes N1");
    [Holds, TrueAnswers].into_iter().for_each(|promise| bench().keeps(promise, &released));
    bench().breaks(Holds, &format!("{ANSWERED_TOGETHER}; 7450 closes N1"), "while it was held");
    let unmoved = format!("{ANSWERED_TOGETHER}; 7000 release N1 order=4; 7010 served N1 release order=4");
    bench().breaks(TrueAnswers, &unmoved, "at 7000 ms (release) was served with its switch open");
}

#[test]
fn an_open_that_moved_nothing_has_not_undone_the_release_before_it() {
    let script = ANSWERED_TOGETHER.replace("3450 closes N1; ", "").replace("3910 opens N1; ", "");
    bench().breaks(TrueAnswers, &script, "at 3000 ms (release) was served with its switch open");
}

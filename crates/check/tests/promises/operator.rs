use crate::script::{ISOLATED, bench};
use larkspur_check::{Excuse, Promise::Operator};

const HELD: &str = "1000 open N1; 1410 opens N1; 1420 served N1 open";

#[test]
fn a_request_is_done_or_refused_in_five_seconds() {
    bench().keeps(Operator, "1000 open N1; 6000 opens N1");
    bench().breaks(Operator, "1000 open N1; 6001 opens N1", "neither done nor refused");
    bench().breaks(Operator, "1000 tag n1", "neither done nor refused");
    bench().breaks(Operator, &format!("{HELD}; 2000 release N1"), "(release)");
}

#[test]
fn a_request_to_a_controller_that_is_not_up_is_excused() {
    bench().excuses(Operator, "500 kill N1; 1000 open N1", Excuse::ControllerDown);
    bench().excuses(Operator, "1000 open N1; 1100 pause N1", Excuse::ControllerDown);
}

#[test]
fn an_unsafe_close_may_be_refused() {
    bench().keeps(Operator, "1000 close T; 1100 refused T unsafe");
    bench().keeps(Operator, &format!("{ISOLATED}; 2000 close BN; 2100 refused BN unsafe"));
    bench()
        .set("BS", "rating_kw", 3999)
        .keeps(Operator, &format!("{HELD}; 2000 close T; 2100 refused T no_capacity"));
}

#[test]
fn a_safe_request_with_its_way_together_may_not_be_refused() {
    let refused = format!("{HELD}; 2000 close T; 2100 refused T no_capacity");
    bench().breaks(Operator, &refused, "but was refused");
    bench().excuses(Operator, &format!("{refused}; 0 kill BS"), Excuse::ControllerDown);
    bench().breaks(Operator, "1000 open N1; 1100 refused N1 unsafe", "but was refused");
    bench().excuses(Operator, "0 jam N1; 1000 open N1; 2000 refused N1 switch_failed", Excuse::Jammed);
}

#[test]
fn a_return_to_normal_is_owed_once_the_fault_is_cleared() {
    let refused = format!("{ISOLATED}; 2000 closes T; 5000 normalize BN; 5100 refused BN unsafe");
    bench().keeps(Operator, &refused);
    bench().breaks(
        Operator,
        &format!("{refused}; 3000 repair n1; 3100 cleared BN n1; 3500 closes BN"),
        "(normalize)",
    );
}

#[test]
fn served_must_be_true() {
    bench().breaks(Operator, "1000 open N1; 1100 served N1 open", "shows otherwise");
    let back = "500 opens N2; 900 closes T; 2000 normalize BN; 2500 opens T; 3100 served BN normalize";
    bench().breaks(Operator, back, "shows otherwise");
    bench().keeps(Operator, &format!("{back}; 3000 closes N2"));
}

#[test]
fn an_answer_counts_for_a_repeat_of_a_request_that_may_have_been_lost() {
    let lost = "100 kill T for_ms=100; 300 close T; 400 ready T; 2000 close T";
    bench().breaks(Operator, lost, "at 2000 ms");
    bench().excuses(Operator, &format!("{lost}; 2001 refused T unsafe do=close"), Excuse::ControllerDown);
}

#[test]
fn a_return_to_normal_is_not_overtaken_by_its_own_moves() {
    let half_done = "500 opens N2; 900 closes T; 2000 normalize BN; 2500 opens T; 3000 refused BN unreachable do=normalize";
    bench().breaks(Operator, half_done, "but was refused");
    bench().excuses(Operator, &format!("{half_done}; 2700 opens S1"), Excuse::Superseded);
}

#[test]
fn a_release_may_be_refused_if_the_handle_has_been_pulled_since() {
    let refused = "1000 release N1; 1200 refused N1 held_open do=release";
    bench().keeps(Operator, &format!("{refused}; 1100 hand_open N1; 1100 drops N1"));
    bench().breaks(Operator, &format!("{refused}; 900 hand_open N1; 900 drops N1"), "but was refused");
}

#[test]
fn an_answer_counts_for_a_repeat_of_several_requests_that_may_have_been_lost() {
    let lost = "100 kill T for_ms=100; 300 close T; 310 close T; 400 ready T; 2000 close T";
    bench().excuses(Operator, &format!("{lost}; 2001 refused T unsafe do=close"), Excuse::ControllerDown);
}

#[test]
fn a_return_to_normal_may_be_served_before_word_of_a_pulled_handle_arrives() {
    let pulled = "500 opens N2; 900 closes T; 2000 normalize BN; 2500 opens T; 2900 hand_open N1; 2900 drops N1; 3000 closes N2";
    bench().excuses(Operator, &format!("{pulled}; 4899 served BN normalize"), Excuse::Superseded);
    bench().breaks(Operator, &format!("{pulled}; 4901 served BN normalize"), "shows otherwise");
}

#[test]
fn a_slow_link_anywhere_on_the_feeder_is_on_the_way_of_a_return_to_normal() {
    let late = "500 opens N2; 900 closes T; 2000 normalize BN";
    bench().breaks(Operator, late, "neither done nor refused");
    bench().excuses(Operator, &format!("{late}; 0 slow N2 T delay_ms=3000"), Excuse::SlowLink);
}

#[test]
fn a_slow_link_off_the_way_of_a_request_excuses_nothing() {
    let late = "500 opens N2; 900 closes T; 2000 normalize BN; 0 slow BS S1 delay_ms=3000";
    bench().breaks(Operator, late, "neither done nor refused");
    bench().breaks(Operator, "2000 open BN; 0 slow N2 T delay_ms=3000", "neither done nor refused");
}

#[test]
fn a_late_answer_stands_unless_the_last_move_was_for_an_earlier_request() {
    let undone = "900 tag n2 switch=N1; 1000 open N1; 1100 close N1; 1410 opens N1; 1900 closes N1";
    let answers = "2000 served N1 tag; 2001 served N1 open; 2002 served N1 close";
    bench().keeps(Operator, &format!("{undone}; {answers}"));
    let by_itself = "900 tag n2 switch=N1; 1000 close N1; 1500 opens N1";
    bench().keeps(Operator, &format!("{by_itself}; 2000 served N1 tag; 2001 served N1 close"));
    let never_opened = "500 opens N1; 1000 close N1; 1100 open N1; 1500 closes N1";
    let answers = "1510 served N1 close; 1520 served N1 open";
    bench().breaks(Operator, &format!("{never_opened}; {answers}"), "shows otherwise");
}

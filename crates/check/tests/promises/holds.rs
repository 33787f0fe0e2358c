use crate::script::bench;
use larkspur_check::{Excuse, Promise::Holds};

const HELD: &str = "1000 open N1; 1410 opens N1; 1420 served N1 open";
const PULLED: &str = "1000 hand_open N1; 1000 drops N1";

#[test]
fn a_held_switch_closes_only_once_the_hold_has_ended() {
    bench().breaks(Holds, &format!("{HELD}; 3000 closes N1"), "while it was held");
    bench().keeps(Holds, &format!("{HELD}; 2000 release N1; 3000 closes N1"));
    bench().keeps(Holds, &format!("{HELD}; 2500 close N1; 3000 closes N1"));
}

#[test]
fn a_hold_binds_in_a_trace_with_no_served_records() {
    bench().breaks(Holds, "1000 open N1; 1410 opens N1; 3000 closes N1", "while it was held");
}

#[test]
fn a_refused_close_or_a_lost_release_leaves_the_hold_standing() {
    bench().breaks(Holds, &format!("{HELD}; 2000 close N1; 2100 refused N1 unsafe; 4000 closes N1"), "held");
    bench().breaks(
        Holds,
        &format!("{HELD}; 1900 kill N1 for_ms=200; 2000 release N1; 4000 closes N1"),
        "held",
    );
}

#[test]
fn only_an_operator_may_feed_what_a_hold_left_dark() {
    bench().breaks(Holds, &format!("{HELD}; 3000 closes T"), "behind the hold on \"N1\"");
    bench().keeps(Holds, &format!("{HELD}; 2500 close T; 3000 closes T"));
}

#[test]
fn not_even_an_operator_may_feed_what_a_handle_left_dark() {
    bench().breaks(Holds, &format!("{PULLED}; 2500 close T; 3000 closes T"), "behind the hold");
    bench().keeps(Holds, &format!("{PULLED}; 2000 opens N2; 2500 close T; 3000 closes T"));
    bench().keeps(Holds, &format!("{PULLED}; 2000 release N1; 3000 closes T"));
}

#[test]
fn sections_further_on_stay_dark_where_they_can_learn_of_the_hold() {
    let further = format!("{PULLED}; 2000 opens N2; 3000 closes T");
    bench().breaks(Holds, &further, "\"n3\"");
    bench().excuses(Holds, &format!("{further}; 0 kill N1"), Excuse::HoldNotLearnable);
    bench().breaks(Holds, &format!("{PULLED}; 0 kill N1; 3000 closes T"), "\"n2\"");
}

#[test]
fn the_side_is_forgotten_once_it_is_live() {
    bench().keeps(
        Holds,
        &format!("{HELD}; 2500 close T; 3000 closes T; 3010 served T close; 5000 opens T; 6000 closes T"),
    );
}

#[test]
fn a_hot_line_tag_bars_every_close_from_when_it_is_served_until_it_is_lifted() {
    let tagged = "500 opens N1; 1000 tag n3; 1100 served N2 tag";
    bench().breaks(Holds, &format!("{tagged}; 3000 closes N1"), "hot-line tag");
    bench().breaks(Holds, &format!("{tagged}; 2500 close T; 3000 closes T"), "hot-line tag");
    bench().keeps(Holds, &format!("{tagged}; 2000 untag n3; 3000 closes N1"));
    bench().keeps(Holds, "500 opens N1; 1000 tag n3; 1050 closes N1; 1100 served N2 tag");
}

#[test]
fn a_tag_is_lifted_only_at_the_controller_that_hung_it() {
    let tagged = "500 opens N1; 1000 tag n3 switch=T; 1100 served T tag; 3000 closes N1";
    bench().breaks(Holds, &format!("{tagged}; 2000 untag n3 switch=N2"), "hot-line tag");
    bench().keeps(Holds, &format!("{tagged}; 2000 untag n3 switch=T"));
}

#[test]
fn a_tag_on_a_live_section_bars_closes_on_its_boundary() {
    bench().breaks(Holds, "500 opens N2; 1000 tag n2; 1100 served N1 tag; 3000 closes N2", "hot-line tag");
    bench().keeps(Holds, "500 opens N2; 1000 tag n1; 1100 served BN tag; 3000 closes N2");
}

#[test]
fn with_automation_off_only_an_operator_closes_the_feeder_s_switches() {
    let off = "500 opens N2; 1000 automation_off BS; 1100 served BS automation_off";
    bench().breaks(Holds, &format!("{off}; 3000 closes T"), "automation off");
    bench().keeps(Holds, &format!("{off}; 2500 close T; 3000 closes T"));
    bench().keeps(Holds, &format!("{off}; 2000 automation_on BS; 3000 closes T"));
    bench().keeps(Holds, &format!("{off}; 3000 closes N2"));
}

#[test]
fn an_operator_s_close_stays_the_operator_s_if_its_controller_dies_in_mid_travel() {
    bench().keeps(Holds, &format!("{HELD}; 2500 close T; 2800 kill T; 3000 closes T"));
    let earlier = "2000 close T; 2100 kill T for_ms=100; 2300 ready T; 3000 closes T";
    bench().breaks(Holds, &format!("{HELD}; {earlier}"), "behind the hold");
}

#[test]
fn an_untag_that_a_dead_controller_never_got_lifts_nothing() {
    let tagged = "500 opens N1; 1000 tag n3; 1100 served N2 tag";
    bench().breaks(Holds, &format!("{tagged}; 1900 kill N2; 2000 untag n3; 3000 closes N1"), "hot-line tag");
}

#[test]
fn a_handle_pulled_on_an_open_switch_stops_an_operators_close_once_word_can_have_arrived() {
    let close = format!("{HELD}; 2500 close T; 5000 closes T");
    bench().excuses(Holds, &format!("{close}; 4900 hand_open N1"), Excuse::CommandedBefore);
    bench().excuses(Holds, &format!("{close}; 4000 hand_open N1"), Excuse::HoldNotLearnable);
    bench().breaks(Holds, &format!("{close}; 3000 hand_open N1"), "behind the hold");
    bench().breaks(Holds, &format!("{HELD}; 4900 hand_open N1; 5000 closes T"), "behind the hold");
}

#[test]
fn trouble_hides_a_handle_pulled_on_an_open_switch_only_just_before_the_close() {
    let close = format!("{HELD}; 2000 hand_open N1; 2500 close T; 6000 closes T");
    bench().excuses(Holds, &format!("{close}; 1900 cut N1 N2"), Excuse::HoldNotLearnable);
    bench().breaks(Holds, &format!("{close}; 1900 cut N1 N2 for_ms=1000"), "behind the hold");
    bench().breaks(Holds, &format!("{close}; 1900 cut BS S1"), "behind the hold");
}

#[test]
fn a_handle_that_darkened_its_section_has_no_time_to_be_heard() {
    bench().breaks(Holds, &format!("{PULLED}; 1050 close T; 1500 closes T"), "behind the hold");
}

#[test]
fn an_open_that_a_starting_controller_may_have_lost_binds_once_it_is_served() {
    let asked = "100 kill N1 for_ms=100; 300 open N1; 400 ready N1; 1410 opens N1; 3000 closes N1";
    bench().keeps(Holds, asked);
    bench().breaks(Holds, &format!("{asked}; 1420 served N1 open"), "while it was held");
}

#[test]
fn a_release_reaches_a_frozen_controller_but_not_a_dead_one() {
    let opened = "1000 open N1; 1200 release N1; 1410 opens N1; 3000 closes N1";
    bench().keeps(Holds, &format!("{opened}; 1100 pause N1 for_ms=500; 1620 served N1 open"));
    let earlier = "100 pause N1 for_ms=500; 200 release N1";
    bench().breaks(Holds, &format!("{earlier}; {HELD}; 3000 closes N1"), "while it was held");
    let dead = "1500 kill N1 for_ms=200; 1600 release N1; 1800 ready N1";
    bench().breaks(Holds, &format!("{HELD}; {dead}; 3000 closes N1"), "while it was held");
}

#[test]
fn word_of_a_hold_is_hindered_from_when_its_switch_opens_and_no_sooner() {
    let asked = "100 kill N1 for_ms=100; 300 open N1; 400 ready N1; 1410 opens N1; 2000 served N1 open";
    let further = format!("{asked}; 2500 opens N2; 3500 closes T");
    bench().excuses(Holds, &format!("{further}; 1200 pause N1 for_ms=700"), Excuse::HoldNotLearnable);
    bench().breaks(Holds, &format!("{further}; 500 pause N1 for_ms=400"), "\"n3\"");
}

#[test]
fn a_hold_that_may_be_a_new_one_stops_a_close_once_word_can_have_arrived() {
    let renewed = "1500 kill N1 for_ms=100; 1700 ready N1; 4000 open N1; 4001 served N1 open";
    let in_doubt = format!("{HELD}; 1490 release N1; {renewed}");
    bench().excuses(Holds, &format!("{in_doubt}; 4500 closes T"), Excuse::HoldNotLearnable);
    bench().breaks(Holds, &format!("{in_doubt}; 5500 closes T"), "behind the hold");
    bench().breaks(Holds, &format!("{HELD}; {renewed}; 4500 closes T"), "behind the hold");
}

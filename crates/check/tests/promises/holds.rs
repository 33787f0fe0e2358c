use crate::script::bench;
use larkspur_check::{Excuse, Promise, Promise::Holds};

/// The controllers had opened N1 before it was held.
const HELD_IN_THE_DARK: &str = "900 opens N1; 1400 open N1; 1450 served N1 open";
const HELD: &str = "1000 open N1; 1410 opens N1; 1420 served N1 open";
const TRIPPED: &str = "1000 trip N1; 1000 yields N1";
const PULLED: &str = "1000 hand_open N1; 1000 drops N1";

#[test]
fn a_held_switch_closes_only_once_the_hold_has_ended() {
    bench().breaks(Holds, &format!("{HELD}; 3000 closes N1"), "while it was held");
    bench().keeps(Holds, &format!("{HELD}; 2000 release N1; 3000 closes N1"));
    bench().keeps(Holds, &format!("{HELD}; 2500 close N1; 3000 closes N1"));
}

#[test]
fn a_hold_binds_once_its_switch_stands_open() {
    bench().breaks(Holds, "1000 open N1; 1410 opens N1; 3000 closes N1", "while it was held");
}

#[test]
fn a_switch_that_opens_by_itself_is_not_held_by_an_open_that_was_never_read() {
    let killed = |at: u32| format!("1000 open N1; {at} kill N1 for_ms=100; 1410 opens N1; 3000 closes N1");
    let dark = "500 fault n1; 580 trips BN";
    bench().keeps(Holds, &format!("{dark}; {}", killed(1015)));
    bench().breaks(Holds, &format!("{dark}; {}", killed(1025)), "while it was held");
    bench().breaks(Holds, &killed(1015), "while it was held");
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
    bench().keeps(Holds, &format!("{PULLED}; 2000 release N1; 2500 close T; 3000 closes T"));
}

#[test]
fn sections_further_on_stay_dark_whoever_is_down() {
    for opening in [PULLED, HELD, TRIPPED] {
        let further = format!("{opening}; 2000 opens N2; 3000 closes T");
        bench().breaks(Holds, &further, "\"n3\", which is behind the hold on \"N1\"");
        bench().breaks(Holds, &format!("{further}; 1100 kill N1"), "\"n3\"");
    }
    bench().breaks(Holds, &format!("{PULLED}; 0 kill N1; 2000 opens N2; 3000 closes T"), "\"n3\"");
}

#[test]
fn a_trip_from_the_panel_holds_until_a_close_or_a_release() {
    bench().breaks(Holds, &format!("{TRIPPED}; 1500 closes N1"), "while it was held");
    let again = "2000 close N1; 2500 closes N1; 2501 trip N1; 2501 yields N1; 3000 closes N1";
    bench().breaks(Holds, &format!("{TRIPPED}; {again}"), "since 2501 ms");
    bench().keeps(Holds, &format!("{TRIPPED}; 2000 release N1; 3000 closes N1"));
    bench().keeps(Holds, &format!("{TRIPPED}; 2500 close N1; 3000 closes N1"));
    bench().keeps(Holds, &format!("{TRIPPED}; 2500 close T; 3000 closes T"));
}

#[test]
fn an_opening_that_ends_a_ripe_fault_current_binds_only_the_first_section() {
    let bench = bench().with("X n2 s1").set("X", "normal", "open").with("TB n1 s1");
    let pulled = |at: u32| format!("1000 fault n1; {at} hand_open BN; {at} drops BN; 1600 opens N1");
    bench.excuses(Holds, &format!("{}; 3000 closes T", pulled(1065)), Excuse::JustAfterATrip);
    bench.breaks(Holds, &format!("{}; 3000 closes T", pulled(1064)), "behind the hold");
    bench.breaks(Holds, &format!("{}; 2000 repair n1; 3000 closes TB", pulled(1065)), "\"n1\"");
}

#[test]
fn so_does_one_that_a_trip_above_follows_within_a_second_while_its_controller_is_silent() {
    let script = |trouble: &str, at: u32| {
        format!("{trouble}; {PULLED}; {} fault n1; {at} trips BN; 3000 opens N2; 4000 closes T", at - 80)
    };
    bench().excuses(Holds, &script("0 kill N1", 2000), Excuse::JustAfterATrip);
    bench().excuses(Holds, &script("0 cut N1 N2", 2000), Excuse::JustAfterATrip);
    bench().breaks(Holds, &script("0 kill N1", 2001), "\"n3\"");
    bench().breaks(Holds, &script("", 2000), "\"n3\"");
    let elsewhere =
        format!("0 kill N1; {PULLED}; 1500 fault s2; 1580 trips BS; 1600 repair s2; 2500 closes BS");
    bench().breaks(Holds, &format!("{elsewhere}; 3000 opens N2; 4000 closes T"), "\"n3\"");
}

#[test]
fn a_hold_that_darkened_nothing_binds_the_section_that_it_last_fed_after_two_seconds() {
    let held = "500 opens N1; 1000 open N1; 1000 served N1 open";
    bench().excuses(Holds, &format!("{held}; 3399 closes T"), Excuse::NewHold);
    bench().breaks(Holds, &format!("{held}; 3400 closes T"), "\"n2\"");
    bench().excuses(Holds, &format!("{held}; 1100 kill N1; 3400 closes T"), Excuse::ControllerDown);
    bench().keeps(Holds, &format!("{held}; 2000 opens N2; 5000 closes T"));
    bench().breaks(Holds, &format!("{held}; 1500 closes N1"), "while it was held");
}

#[test]
fn an_operator_who_feeds_one_section_frees_no_other() {
    let fed = format!("{HELD}; 2000 opens N2; 2500 close TB; 3000 closes TB; 3010 served TB close");
    bench().with("TB n2 s1").breaks(Holds, &format!("{fed}; 5000 closes N2"), "\"n3\"");
}

#[test]
fn a_close_between_dark_sections_ends_no_other_hold() {
    let joined = format!("{HELD}; 2000 opens S1; 2500 close T; 3000 closes T; 3010 served T close");
    bench().breaks(Holds, &format!("{joined}; 5000 closes S1"), "behind the hold on \"N1\"");
}

#[test]
fn a_restart_may_have_ended_a_hold_only_if_it_interrupted_a_close_or_a_release() {
    let restart = "2100 kill N1 for_ms=100; 2300 ready N1; 4000 closes N1";
    for order in ["close", "release"] {
        bench().keeps(Holds, &format!("{HELD_IN_THE_DARK}; 2000 {order} N1; {restart}"));
        bench().breaks(Holds, &format!("{HELD}; 2000 {order} N1; {restart}"), "left to an operator");
    }
    bench().breaks(Holds, &format!("{HELD_IN_THE_DARK}; {restart}"), "while it was held");
    bench().breaks(Holds, &format!("{HELD}; {restart}"), "while it was held");
    bench().breaks(Holds, &format!("{PULLED}; 2150 release N1; {restart}"), "while it was held");
}

#[test]
fn advise_only_moves_nothing_until_the_outages_that_stand_are_approved() {
    let advising =
        "0 advise_only BN; 10 served BN advise_only; 1000 fault n1; 1080 trips BN; 1110 located BN n1";
    let approve = |at: u32| {
        format!("{advising}; {at} approve BN; {at} served BN approve; 4000 opens N1; 5000 closes T")
    };
    bench().breaks(Holds, &format!("{advising}; 4000 opens N1"), "on advise only");
    bench().keeps(Holds, &approve(2000));
    bench().breaks(Holds, &approve(500), "on advise only");
    bench().breaks(Holds, &approve(500), "automation off");
    bench().excuses(Promise::Isolate, advising, Excuse::Held);
    let lifted = "2000 automation_on BN; 2010 served BN automation_on";
    bench().keeps(Holds, &format!("{advising}; {lifted}; 4000 opens N1; 5000 closes T"));
}

#[test]
fn an_approval_is_for_no_close_that_a_tag_or_hold_then_forbade() {
    let advising = "0 advise_only BN; 10 served BN advise_only; 1000 fault n1; 1080 trips BN";
    let approved = "2000 approve BN; 2100 served BN approve; 2600 opens N1";
    let again = "3500 approve BN; 3600 served BN approve";
    for (bar, lift) in [
        ("1500 tag n2; 1600 served N1 tag", "3000 untag n2; 3100 served N1 untag"),
        ("1500 open T; 1600 served T open", "3000 release T; 3100 served T release"),
    ] {
        let lifted = format!("{advising}; {bar}; {approved}; {lift}");
        bench().breaks(Holds, &format!("{lifted}; 5000 closes T"), "automation off");
        bench().keeps(Holds, &format!("{lifted}; {again}; 5000 closes T"));
    }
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
fn a_handle_pulled_on_an_open_switch_stops_an_operators_close_after_two_seconds() {
    let close = format!("{HELD}; 2500 close T; 5000 closes T");
    bench().excuses(Holds, &format!("{close}; 2601 hand_open N1"), Excuse::NewHold);
    bench().breaks(Holds, &format!("{close}; 2600 hand_open N1"), "behind the hold");
    bench().breaks(Holds, &format!("{HELD}; 4900 hand_open N1; 5000 closes T"), "behind the hold");
}

#[test]
fn trouble_hides_a_handle_pulled_on_an_open_switch_only_just_before_the_close() {
    let close = format!("{HELD}; 2000 hand_open N1; 2500 close T; 6000 closes T");
    bench().excuses(Holds, &format!("{close}; 1900 cut N1 N2"), Excuse::LinkCut);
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
fn a_hold_that_may_be_a_new_one_stops_a_close_once_word_can_have_arrived() {
    let renewed = "1500 kill N1 for_ms=100; 1700 ready N1; 4000 open N1; 4001 served N1 open";
    let in_doubt = format!("{HELD_IN_THE_DARK}; 1490 release N1; {renewed}");
    bench().excuses(Holds, &format!("{in_doubt}; 4500 closes T"), Excuse::NewHold);
    bench().breaks(Holds, &format!("{in_doubt}; 6500 closes T"), "behind the hold");
    bench().breaks(Holds, &format!("{HELD}; {renewed}; 4500 closes T"), "behind the hold");
}

#[test]
fn orders_that_waited_through_a_pause_are_still_the_operator_s() {
    let own_close = "500 opens N2; 600 pause T for_ms=1000; 700 open T; 800 close T; 2000 closes T";
    bench().keeps(
        Holds,
        &format!("{own_close}; 2400 opens T; 2401 served T open; 3000 closes T; 3001 served T close"),
    );
}

#[test]
fn a_poor_network_does_not_free_a_section_from_a_hold_that_darkened_nothing() {
    let fed = "500 opens N1; 1000 open N1; 1000 served N1 open; 9000 closes T";
    bench().network(serde_json::json!({"loss": 0.2})).breaks(Holds, fed, "behind the hold");
    bench().breaks(Holds, &format!("{fed}; 0 slow N1 N2 delay_ms=500"), "behind the hold");
}

#[test]
fn a_close_ends_no_hold_that_came_after_it_was_first_asked() {
    let (tripped, opened) =
        ("2000 trip N1; 2000 yields N1", "2000 open N1; 2400 opens N1; 2410 served N1 open");
    for hold in [tripped, opened] {
        let closed = |age_ms: u32| {
            format!("{hold}; 4000 close N1 age_ms={age_ms}; 4500 closes N1; 4510 served N1 close")
        };
        bench().breaks(Promise::Holds, &closed(3000), "ended a newer hold");
        bench().keeps(Promise::Holds, &closed(1000));
        let released = format!("{hold}; 4000 release N1 age_ms=3000; 4010 served N1 release; 4500 closes N1");
        bench().breaks(Promise::Holds, &released, "while it was held open");
    }
}

#[test]
fn an_untag_lifts_no_tag_that_came_after_it_was_first_asked() {
    let script = "500 open N1; 900 opens N1; 910 served N1 open; 2000 tag n2; 2100 served N1 tag; \
                  4000 untag n2 age_ms=3000; 4010 served N1 untag; 5000 close N1; 5500 closes N1";
    bench().breaks(Promise::Holds, script, "has a hot-line tag");
}

#[test]
fn an_approval_covers_the_relief_of_an_overload_that_stood_at_it() {
    let script = |load_at: u32, opened: &str| {
        format!(
            "{}; 2000 closes T; 3000 advise_only BS; 3010 served BS advise_only; {load_at} load s1 kw=1500; \
             6000 approve BS; 6010 served BS approve; 7000 opens {opened}",
            crate::script::ISOLATED
        )
    };
    bench().keeps(Holds, &script(4000, "T"));
    bench().breaks(Holds, &script(6100, "T"), "unapproved");
    bench().breaks(Holds, &script(4000, "S1"), "unapproved");
}

#[test]
fn a_close_that_a_dying_controller_handed_to_its_driver_is_the_operator_s() {
    let held = "1000 open N1; 1410 opens N1; 1420 served N1 open";
    let closes = |at: u32| format!("{held}; 3000 close T; 3100 kill T; {at} closes T");
    bench().with_drivers().keeps(Holds, &closes(3750));
    bench().with_drivers().breaks(Holds, &closes(3751), "behind the hold");
    bench().breaks(Holds, &closes(3600), "behind the hold");
    bench().with_drivers().breaks(Holds, &format!("{held}; 3100 kill T; 3600 closes T"), "behind the hold");
}

#[test]
fn a_tag_is_lifted_only_by_its_own_holder() {
    let ana = "500 opens N1; 1000 tag n3 holder=Ana; 1100 served N2 tag";
    let both = format!("{ana}; 1200 tag n3 holder=Bo; 1300 served N2 tag; 3000 closes N1");
    let one_left = format!("{both}; 2000 untag n3 holder=Ana; 2100 served N2 untag");
    bench().breaks(Holds, &one_left, "hot-line tag");
    bench().breaks(Holds, &format!("{one_left}; 2500 untag n3"), "hot-line tag");
    bench().keeps(Holds, &format!("{one_left}; 2500 untag n3 holder=Bo"));
}

const ANA: &str = "500 opens N1; 1000 tag n3 holder=Ana; 1100 served N2 tag";
const LIFT_UNKNOWN: &str = "9000 untag n3 unknown_holders=true; 9100 served N2 untag; 10000 closes N1";

#[test]
fn a_holder_who_tags_again_is_no_longer_among_the_unknown() {
    let lost = format!("{ANA}; 4000 kill N2 disk=empty for_ms=100; 4200 ready N2; {LIFT_UNKNOWN}");
    bench().keeps(Holds, &lost);
    bench().breaks(Holds, &format!("{lost}; 5000 tag n3 holder=Ana; 5100 served N2 tag"), "hot-line tag");
}

#[test]
fn a_kept_disk_loses_a_name_only_if_it_had_no_time_to_note_that() {
    let killed = |at: u32| format!("{ANA}; {at} kill N2 for_ms=100; 6000 ready N2; {LIFT_UNKNOWN}");
    bench().keeps(Holds, &killed(1200));
    let released = format!("{}; 4000 release N2; 4100 served N2 release", killed(5000));
    bench().breaks(Holds, &released, "hot-line tag");
}

#[test]
fn a_replaced_store_lets_nobody_lift_another_s_tag() {
    for store in ["new_store", "old_store"] {
        let replaced = format!("{ANA}; 4000 {store} N2; 4000 kill N2 for_ms=10; 4100 ready N2");
        bench().with_drivers().breaks(
            Holds,
            &format!("{replaced}; 9000 hot_line N2 n3 set=false"),
            "had not asked",
        );
    }
}

#[test]
fn an_untag_may_be_refused_for_other_tags_only_if_its_holder_has_none() {
    let refused = |holder: &str, detail: &str| {
        format!("2000 untag n3 holder={holder}; 2100 refused N2 held_open do=untag detail={detail}")
    };
    let (ana, in_vain) =
        ("1000 tag n3 holder=Ana; 1100 served N2 tag", "Nothing~was~lifted~of~the~tags~at~N2.");
    for (before, detail) in [("", in_vain), ("500 relay_tag BN", "BN~has~a~tag.")] {
        bench().keeps(Promise::Operator, &format!("{before}; {ana}; {}", refused("Bo", detail)));
        bench().breaks(
            Promise::Operator,
            &format!("{before}; {ana}; {}", refused("Ana", detail)),
            "does not hold",
        );
        bench().breaks(Promise::Operator, &refused("Bo", detail), "does not hold");
    }
}

#[test]
fn a_holder_still_has_a_tag_to_lift_after_a_refused_untag() {
    let twice = "1000 tag n3 holder=Ana; 1100 served N2 tag; \
        1300 untag n3 holder=Ana; 1400 refused N2 switch_failed do=untag; \
        4000 untag n3 holder=Ana; 4100 refused N2 held_open do=untag detail=Nothing~was~lifted~of~the~tags~at~N2.";
    bench().breaks(Promise::Operator, twice, "Nothing was lifted");
}

#[test]
fn an_approval_is_for_no_close_that_its_backup_or_relay_then_forbade_nor_after_a_stop() {
    let advising = "0 advise_only BN; 10 served BN advise_only; 1000 fault n1; 1080 trips BN";
    let approved = "6000 approve BN; 6100 served BN approve; 6600 opens N1";
    let again = "13500 approve BN; 13600 served BN approve";
    for (before, since) in [
        ("1500 fault s1; 1580 trips BS", "11000 repair s1; 12000 closes BS"),
        ("1500 relay_tag T for_ms=10000", "11000 load s1 kw=1000"),
        ("1500 tag s2 switch=S1; 1600 served S1 tag", "11000 untag s2 switch=S1; 11100 served S1 untag"),
        ("1500 load s1 kw=1000", "11000 automation_off BN all=true; 11100 served BN automation_off"),
    ] {
        let changed = format!("{advising}; {before}; {approved}; {since}");
        bench().breaks(Holds, &format!("{changed}; 15000 closes T"), "automation off");
        bench().keeps(Holds, &format!("{changed}; {again}; 15000 closes T"));
    }
}

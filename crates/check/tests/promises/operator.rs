use crate::script::{Bench, ISOLATED, bench};
use larkspur_check::{Excuse, Promise::Operator};

const HELD: &str = "1000 open N1; 1410 opens N1; 1420 served N1 open";

#[test]
fn a_request_is_served_or_refused_in_five_seconds() {
    bench().keeps(Operator, "1000 open N1; 5990 opens N1; 6000 served N1 open");
    bench().breaks(
        Operator,
        "1000 open N1; 5990 opens N1; 6001 served N1 open",
        "neither served nor refused",
    );
    bench().breaks(Operator, "1000 tag n1", "neither served nor refused");
    bench().breaks(Operator, &format!("{HELD}; 2000 release N1"), "(release)");
}

#[test]
fn a_return_to_normal_has_thirty() {
    let served = |at: u32| format!("1000 normalize BN; {at} served BN normalize");
    bench().until(40_000.0).keeps(Operator, &served(31_000));
    bench().until(40_000.0).breaks(Operator, &served(31_001), "in 30 s");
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
fn automation_on_may_be_refused_for_the_relay_that_is_unfit_and_while_it_is() {
    let refused = |named: &str| {
        let detail =
            format!("The relay of {named} is not fit for closing, so automation can't be turned on.");
        format!("9000 automation_on BN; 9100 refused BN held_open detail={}", detail.replace(' ', "~"))
    };
    for switch in ["BN", "N2", "T"] {
        bench().keeps(Operator, &format!("100 latch {switch} unfit; {}", refused(switch)));
    }
    bench().breaks(Operator, &format!("100 latch N2 unfit; {}", refused("N1")), "does not say");
    bench().breaks(Operator, &format!("100 latch BS unfit; {}", refused("BS")), "does not hold");
    let turned_off =
        "9000 automation_on BN; 9100 refused BN held_open detail=Automation~was~turned~off~at~N2.";
    bench().breaks(Operator, &format!("100 latch N2 unfit; {turned_off}"), "does not say");
    let fit_again = "100 latch N2 unfit; 200 latch N2 unfit set=false";
    bench().breaks(Operator, &format!("{fit_again}; {}", refused("N2")), "does not hold");
}

#[test]
fn automation_on_may_be_refused_for_a_restarted_tie_only_until_it_has_heard_its_other_feeder() {
    let refused = |dies_at: u32| {
        format!(
            "100 kill T for_ms=10; 200 ready T; {dies_at} kill S1; 9000 automation_on BN; 9100 refused BN unreachable"
        )
    };
    bench().keeps(Operator, &refused(1000));
    bench().breaks(Operator, &refused(8000), "does not hold");
}

#[test]
fn a_bad_disk_excuses_no_request_that_is_never_answered() {
    bench().breaks(Operator, "0 disk N1 state=full; 1000 open N1", "neither served nor refused");
}

#[test]
fn a_request_is_refused_only_for_what_stopped_it() {
    let cases = [
        ("no_capacity", bench().set("BS", "rating_kw", 3999), ""),
        ("unreachable", bench(), "0 kill BS"),
        ("switch_failed", bench(), "0 jam T"),
        ("switch_failed", bench(), "0 local T"),
        ("held_open", bench(), "1500 tag n2; 1600 served N1 tag"),
        ("unsafe", bench(), "1500 release N1; 1510 served N1 release; 1950 closes N1"),
        ("none", bench(), ""),
    ];
    for (truth, bench, trouble) in &cases {
        for reason in
            ["no_capacity", "unreachable", "switch_failed", "held_open", "unsafe", "no_path", "busy"]
        {
            let script =
                format!("{HELD}; {trouble}; 2000 close T; 2100 refused T {reason} detail=A~tag~on~n2.");
            let report = bench.judge(&script);
            assert_eq!(report.verdict(Operator).broken, u64::from(reason != *truth), "{script}\n{report}");
        }
    }
}

#[test]
fn a_layout_that_keeps_changing_is_no_excuse() {
    let blink = "2100 opens BS; 3000 closes BS; 6000 refused T unreachable";
    bench().breaks(Operator, &format!("{HELD}; 2000 close T; {blink}"), "nothing was in its way");
}

#[test]
fn a_close_between_two_dark_sections_is_owed() {
    let dark = "500 opens N2; 900 opens N1";
    let refused = format!("{dark}; 2000 close N2; 2100 refused N2 no_path");
    bench().breaks(Operator, &refused, "nothing was in its way");
    bench().breaks(Operator, &format!("{refused}; 1000 fault n3"), "nothing was in its way");
}

#[test]
fn unless_one_is_joined_to_a_bus_or_a_reclosing_device_or_is_faulted() {
    let refused = "500 opens N2; 2000 close N2; 2100 refused N2 unsafe";
    bench().keeps(Operator, &format!("{refused}; 1900 source_off North"));
    bench().keeps(Operator, &format!("{refused}; 1000 fault n2; 1080 trips BN"));
    let reclosing = bench().set("BN", "reclose_ms", vec![3000]);
    reclosing.keeps(Operator, &format!("{refused}; 1000 fault n1 trips=1; 1080 trips BN; 4080 recloses BN"));
}

#[test]
fn a_dark_close_is_owed_though_a_fault_lies_further_off() {
    let refused = "500 opens N2; 2000 close N2; 2100 refused N2 unsafe";
    bench().breaks(Operator, &format!("{refused}; 1000 fault n1; 1080 trips BN"), "nothing was in its way");
}

#[test]
fn a_dark_close_is_owed_though_it_makes_a_loop() {
    let (bench, refused) = (bench().with("TL n2 n3"), "2000 close TL; 2100 refused TL unsafe");
    bench.breaks(Operator, &format!("500 opens N1; {refused}"), "nothing was in its way");
    bench.keeps(Operator, refused);
}

#[test]
fn an_order_that_came_during_a_start_needs_a_true_reason_too() {
    let refused =
        |reason: &str| format!("100 kill N1 for_ms=100; 250 open N1; 300 ready N1; 900 refused N1 {reason}");
    bench().breaks(Operator, &refused("no_capacity"), "does not hold");
    bench().excuses(Operator, &refused("unreachable"), Excuse::ControllerDown);
}

#[test]
fn room_that_another_close_has_only_booked_is_owed_but_not_once_that_is_commanded() {
    let bench = bench().with("TB n2 s1").set("BS", "rating_kw", 3000);
    let refused = "500 opens N2; 900 opens N1; 2000 close T; 3000 refused T no_capacity";
    bench.breaks(Operator, &format!("{refused}; 3401 closes TB"), "nothing was in its way");
    bench.keeps(Operator, &format!("{refused}; 3399 closes TB"));
}

#[test]
fn an_order_is_busy_only_if_earlier_ones_have_used_up_its_time() {
    let queued = |at: u32| {
        format!(
            "1000 open N1; 1000 close N1; {at} opens N1; {at} served N1 open; 5000 refused N1 busy do=close"
        )
    };
    // Of its 5 s it needs 400 ms to travel, 1 s to spare, and some for its delays.
    bench().keeps(Operator, &queued(4600));
    bench().breaks(Operator, &queued(3500), "refused as busy");
}

#[test]
fn a_return_to_normal_is_owed_once_the_fault_is_cleared() {
    let refused = format!("{ISOLATED}; 2000 closes T; 5000 normalize BN; 5100 refused BN unsafe");
    bench().keeps(Operator, &refused);
    bench().breaks(
        Operator,
        &format!("{refused}; 3000 repair n1; 3100 cleared BN n1; 3500 closes BN"),
        "(normalize) was refused",
    );
}

#[test]
fn a_return_to_normal_may_blame_a_controller_that_keeps_the_evidence_away() {
    let dark = "500 opens N2; 900 closes T; 1000 open BS; 1100 opens BS; 1110 served BS open";
    let refused = format!("{dark}; 3000 normalize BN; 6000 refused BN unreachable do=normalize");
    bench().breaks(Operator, &refused, "does not hold");
    bench().keeps(Operator, &format!("{refused}; 2000 kill BS"));
}

#[test]
fn an_answer_counts_for_a_repeat_of_a_request_that_may_have_been_lost() {
    let lost = "100 kill T for_ms=100; 300 close T; 400 ready T; 2000 close T";
    bench().breaks(Operator, lost, "at 2000 ms");
    bench().excuses(Operator, &format!("{lost}; 2001 refused T unsafe do=close"), Excuse::ControllerDown);
}

#[test]
fn a_release_may_be_refused_if_the_handle_has_been_pulled_since() {
    let refused = "1000 release N1; 1200 refused N1 held_open do=release detail=The~handle~of~N1~is~down.";
    bench().keeps(Operator, &format!("{refused}; 1100 hand_open N1; 1100 drops N1"));
    bench().breaks(Operator, &format!("{refused}; 900 hand_open N1; 900 drops N1"), "was not done");
}

#[test]
fn an_answer_counts_for_a_repeat_of_several_requests_that_may_have_been_lost() {
    let lost = "100 kill T for_ms=100; 300 close T; 310 close T; 400 ready T; 2000 close T";
    bench().excuses(Operator, &format!("{lost}; 2001 refused T unsafe do=close"), Excuse::ControllerDown);
}

#[test]
fn only_trouble_on_its_way_lets_a_request_go_unanswered() {
    let (bench, late) = (bench().until(40_000.0), "500 opens N2; 900 closes T; 2000 normalize BN");
    bench.excuses(Operator, &format!("{late}; 0 slow N2 T delay_ms=3000"), Excuse::SlowLink);
    bench.excuses(Operator, &format!("{late}; 0 cut N2 T"), Excuse::LinkCut);
    bench.breaks(Operator, &format!("{late}; 0 slow BS S1 delay_ms=3000"), "neither served nor refused");
    bench.breaks(Operator, "2000 open BN; 0 slow N2 T delay_ms=3000", "neither served nor refused");
}

#[test]
fn a_return_to_normal_may_be_refused_for_what_keeps_another_feeder_s_load_on_it() {
    let carried = format!("{HELD}; 2000 close T; 2500 closes T; 2510 served T close; 3000 normalize BS");
    bench().keeps(Operator, &format!("{carried}; 3100 refused BS held_open detail=N1~is~held."));
    bench().breaks(Operator, &format!("{carried}; 3100 refused BS no_capacity"), "does not hold");
}

#[test]
fn a_return_to_normal_may_name_a_held_backup_only_for_load_that_cannot_go_home() {
    let switches = "BN N n1; N1 n1 n2; T n2 s1; BS S s1; TW n2 w1; BW W w1";
    let bench = crate::script::Bench::of("N S W", "n1 n2 s1 w1", switches);
    let refused = |more: &str| {
        format!(
            "500 opens N1; 900 closes T; 1000 open TW; 1010 served TW open; {more} 3000 normalize BS; \
             3100 refused BS held_open do=normalize detail=TW~is~held~open."
        )
    };
    bench.keeps(Operator, &refused("1500 open N1; 1510 served N1 open;"));
    bench.breaks(Operator, &refused(""), "does not hold");
}

#[test]
fn a_return_to_normal_may_be_refused_if_its_loads_way_home_is_dark_behind_a_hold() {
    let switches = "BN N n1; N1 n1 n2; T n2 s1; BS S s1; TW n1 w1; BW W w1";
    let bench = crate::script::Bench::of("N S W", "n1 n2 s1 w1", switches);
    let refused = |opening: &str| {
        format!(
            "500 opens N1; 500 opens BN; 900 closes T; 900 closes TW; {opening}; 9000 normalize BS; \
             9100 refused BS unsafe do=normalize"
        )
    };
    bench.keeps(Operator, &refused("1000 open BW; 1410 opens BW; 1420 served BW open"));
    bench.breaks(Operator, &refused("1410 opens TW; 1900 closes BN"), "does not hold");
}

#[test]
fn a_return_to_normal_may_be_refused_for_a_tag_on_the_load_that_it_carries_if_it_names_that_tag() {
    let carried = format!(
        "{}; 2000 closes T; 5000 repair n1; 5010 cleared BN n1; 5500 closes BN",
        crate::script::ISOLATED
    );
    let blaming = |section: &str| {
        format!("9000 normalize BS; 9100 refused BS held_open do=normalize detail=A~tag~hangs~on~{section}.")
    };
    let bench = crate::script::Bench::of(
        "North South",
        "n1 n2 n3 s1",
        "BN North n1; N1 n1 n2; N2 n2 n3; BS South s1; T n2 s1",
    );
    let tagged = format!("{carried}; 7000 tag n3 switch=N2; 7100 served N2 tag");
    bench.keeps(Operator, &format!("{tagged}; {}", blaming("n3")));
    bench.breaks(Operator, &format!("{carried}; {}", blaming("n3")), "nothing was in its way");
    bench.breaks(Operator, &format!("{tagged}; {}", blaming("n1")), "does not say what is in the way");
    bench.breaks(
        Operator,
        &format!("{tagged}; 9000 normalize BS; 9100 refused BS unsafe do=normalize"),
        "does not hold",
    );
}

#[test]
fn a_return_to_normal_may_not_be_refused_for_load_that_could_go_home() {
    let carried = format!("{}; 2000 closes T", crate::script::ISOLATED);
    let refused = "9000 normalize BS; 9100 refused BS unsafe do=normalize";
    bench().keeps(Operator, &format!("{carried}; {refused}"));
    let repaired = "5000 repair n1; 5010 cleared BN n1; 5500 closes BN";
    bench().breaks(Operator, &format!("{carried}; {repaired}; {refused}"), "nothing was in its way");
}

#[test]
fn an_approval_may_be_refused_for_a_restart_on_its_own_feeder_alone() {
    let blaming = |switch: &str| {
        format!(
            "1000 approve BN; 1100 kill {switch} for_ms=100; 1300 ready {switch};
             4000 refused BN unreachable do=approve detail=The~controller~of~{switch}~has~restarted"
        )
    };
    bench().keeps(Operator, &blaming("N1"));
    bench().breaks(Operator, &blaming("BS"), "does not hold");
}

#[test]
fn a_close_just_after_a_trip_may_be_refused_for_the_lag_of_its_relay() {
    let close = |at: u32| {
        format!("1000 trip N2; 1000 yields N2; {at} close N2; 1500 refused N2 held_open detail=N2~is~held.")
    };
    bench().with_drivers().keeps(Operator, &close(1120));
    bench().with_drivers().breaks(Operator, &close(1121), "does not hold");
    bench().with_dated_logs().keeps(Operator, &close(1024));
    bench().with_dated_logs().breaks(Operator, &close(1025), "does not hold");
    bench().with_stamps(35.0).keeps(Operator, &close(1055));
    bench().with_stamps(35.0).breaks(Operator, &close(1056), "does not hold");
}

#[test]
fn a_close_that_fits_is_owed_with_no_margin() {
    let rated = |kw: u32| bench().set("T", "r_ohm", 1).set("BS", "rating_kw", kw);
    let refused = format!("{HELD}; 3000 close T; 3100 refused T no_capacity");
    rated(4000).keeps(Operator, &refused);
    rated(4100).breaks(Operator, &refused, "does not hold");
}

#[test]
fn a_transfer_may_be_refused_for_a_hold_only_if_that_parts_its_two_switches() {
    let refused = |held: &str| {
        let answer = format!("refused N1 held_open do=transfer detail={held}~is~held~open.");
        format!("1000 transfer N1 to=T; 1100 hand_open {held}; 1100 drops {held}; 1200 {answer}")
    };
    let bench = Bench::of("X Y", "n1 n2 n3 z s", "BN X n1; N1 n1 n2; N2 n2 n3; Z n2 z; T n3 s; BS Y s");
    bench.keeps(Operator, &refused("N2"));
    bench.breaks(Operator, &refused("Z"), "does not hold");
}

#[test]
fn a_release_beside_live_line_is_in_doubt_only_for_a_sensor_of_its_own_switch() {
    let refused = format!("{HELD}; 2000 closes T; 5000 release N1; 5200 refused N1 switch_failed do=release");
    let with_dead = |sensor: &str| format!("{refused}; 100 dead_voltage_sensor {sensor} section=n2");
    bench().breaks(Operator, &with_dead("N1"), "was not done, in doubt");
    bench().breaks(Operator, &with_dead("N2"), "does not hold");
}

#[test]
fn a_release_that_would_close_its_switch_needs_time_for_that_travel() {
    let crowded = |answered_at: u32| {
        let first =
            format!("1500 jam N1; 2000 release N1; {answered_at} refused N1 switch_failed do=release");
        format!("{HELD}; {first}; 2100 release N1; 6900 refused N1 busy do=release")
    };
    bench().keeps(Operator, &crowded(5100));
    bench().breaks(Operator, &crowded(4500), "does not hold");
}

use crate::script::{Bench, ISOLATED, bench};
use larkspur_check::Excuse;
use larkspur_check::Promise::{Restore, RideThrough};

#[test]
fn nothing_moves_until_the_loss_has_lasted() {
    let opened = |at: u32| format!("1000 source_off North; {at} opens N1");
    bench().breaks(RideThrough, &opened(2399), "had lasted the ride-through");
    bench().keeps(RideThrough, &opened(2400));
    bench().setting("ride_through_ms", 3000).breaks(RideThrough, &opened(4399), "\"North\" went off");
}

#[test]
fn a_dip_moves_nothing_afterwards_either() {
    bench().breaks(RideThrough, "1000 source_off North for_ms=20; 1100 opens BN", "too short to act on");
}

#[test]
fn with_automation_off_nothing_moves_at_all() {
    let off = "0 automation_off BN; 10 served BN automation_off; 1000 source_off North; 9000 opens BN";
    bench().breaks(RideThrough, off, "with automation off");
}

#[test]
fn an_order_a_fault_or_an_earlier_outage_may_move_a_switch() {
    for cause in [
        "1000 source_off North; 1100 open N1; 1510 opens N1",
        "960 fault n1; 1000 source_off North; 1510 opens N1",
        &format!("{ISOLATED}; 1700 source_off South; 2200 closes T"),
    ] {
        bench().excuses(RideThrough, cause, Excuse::OtherCause);
    }
}

#[test]
fn restore_runs_from_the_end_of_the_ride_through() {
    let closed = |at: u32| format!("1000 source_off North; 2500 opens N1; {at} closes T");
    bench().keeps(Restore, &closed(7000));
    bench().breaks(Restore, &closed(7001), "since 2000 ms");
}

#[test]
fn a_hold_that_ends_after_a_dip_is_an_order() {
    let held = "1000 source_off North for_ms=900; 1100 open N1; 1510 opens N1; 1520 served N1 open";
    let released = format!("{held}; 1950 release N1; 1960 served N1 release; 2400 closes N1");
    bench().excuses(RideThrough, &released, Excuse::OtherCause);
}

#[test]
fn a_standing_tag_is_no_cause_to_move_in_a_dip() {
    let tagged = "0 tag n1 switch=BN; 10 served BN tag; 1000 source_off North for_ms=200; 1500 opens N1";
    bench().breaks(RideThrough, tagged, "had lasted the ride-through");
}

#[test]
fn only_a_load_above_the_plan_is_cause_to_move_after_a_dip() {
    let dip = |kw: u32| format!("0 load n2 kw={kw}; 1000 source_off North for_ms=20; 1600 opens N1");
    bench().breaks(RideThrough, &dip(900), "too short to act on");
    bench().excuses(RideThrough, &dip(9000), Excuse::OtherCause);
}

#[test]
fn the_cut_of_a_blink_is_relief_even_if_the_source_fails_meanwhile() {
    let bench = || {
        Bench::of("X Y", "n1 n2 n3 s1", "BN X n1; N1 n1 n2; N2 n2 n3; T n3 s1; BS Y s1")
            .set("BS", "rating_kw", 2000)
            .setting("ride_through_ms", 9000)
            .until(30_000.0)
    };
    let story = |kw: u32, blink: &str, then: &str| {
        format!("400 opens N2; 1000 closes T; 20000 load s1 kw={kw}; {blink} 22030 source_off Y; {then}")
    };
    let is_broken = |script: String| {
        let report = bench().judge(&script);

        report.violations.iter().any(|it| it.promise == RideThrough)
    };
    let blink = "22000 command BS open;";
    assert!(!is_broken(story(1001, blink, "22200 command T open")));
    // With no overload, with no blink, and once the blink must be over.
    assert!(is_broken(story(1000, blink, "22200 command T open")));
    assert!(is_broken(story(1001, "", "22200 command T open")));
    assert!(is_broken(story(1001, blink, "27001 command T open")));
}

#[test]
fn word_of_an_order_may_still_be_on_its_way_when_its_controller_is_killed() {
    let long = || bench().setting("ride_through_ms", 5000);
    let opens = |at: u32| format!("1000 source_off North; 1100 close T; 1200 kill T; {at} opens BN");
    long().excuses(RideThrough, &opens(3260), Excuse::OtherCause);
    long().breaks(RideThrough, &opens(3261), "before the loss");
    long().breaks(RideThrough, "1000 source_off North; 1200 kill T; 1500 opens BN", "before the loss");
}

#[test]
fn a_driver_may_send_the_open_that_its_controller_handed_over_before_a_kill() {
    let killed =
        |order: &str, at: u32| format!("1000 {order}; 1050 source_off North; 1100 kill N1; {at} opens N1");
    let long = || bench().setting("ride_through_ms", 5000);
    long().with_drivers().excuses(RideThrough, &killed("open N1", 1750), Excuse::OtherCause);
    long().with_drivers().breaks(RideThrough, &killed("open N1", 1751), "before the loss");
    long().with_drivers().breaks(RideThrough, &killed("release N1", 1750), "before the loss");
    long().with_drivers().breaks(RideThrough, &killed("open N2", 1750), "before the loss");
    long().breaks(RideThrough, &killed("open N1", 1750), "before the loss");
}

#[test]
fn an_earlier_outage_is_cause_to_open_only_inside_its_own_island() {
    let dark = "0 open N2; 410 opens N2; 420 served N2 open; 3000 source_off South";
    let long = || bench().setting("ride_through_ms", 9000);
    let joined = format!("{dark}; 3100 close T; 3510 closes T; 3520 served T close; 9000 opens BS");
    long().excuses(RideThrough, &joined, Excuse::OtherCause);
    long().breaks(RideThrough, &format!("{dark}; 9000 opens BS"), "had lasted the ride-through");
}

#[test]
fn a_fault_that_went_within_twice_stamp_ms_before_the_loss_counts_as_a_fault() {
    let gone = |at: u32| format!("900 fault n1; {at} repair n1; 1000 source_off North; 1510 opens N1");
    bench().with_stamps(35.0).excuses(RideThrough, &gone(930), Excuse::OtherCause);
    bench().with_stamps(35.0).breaks(RideThrough, &gone(929), "had lasted the ride-through");
}

use crate::script::bench;
use larkspur_check::{Excuse, Promise::TrueAnswers};

const HELD: &str = "1000 open N1; 1410 opens N1; 1420 served N1 open";
const ON_THE_TIE: &str = "500 opens N2; 900 closes T; 2000 normalize BN; 2500 opens T";

#[test]
fn an_order_is_served_only_while_it_is_in_effect() {
    bench().keeps(TrueAnswers, HELD);
    bench().breaks(TrueAnswers, "1000 open N1; 1100 served N1 open", "\"N1\" is closed");
    let reopened = format!("{HELD}; 2000 close N1; 2500 closes N1; 2900 opens N1; 2910 served N1 close");
    bench().breaks(TrueAnswers, &reopened, "\"N1\" is open");
    bench().breaks(TrueAnswers, &format!("{ON_THE_TIE}; 3100 served BN normalize"), "\"N2\" is open");
    bench().keeps(TrueAnswers, &format!("{ON_THE_TIE}; 3000 closes N2; 3100 served BN normalize"));
}

#[test]
fn unless_a_fault_a_handle_or_a_later_order_undid_it() {
    let closed = format!("{HELD}; 2000 close N1; 2500 closes N1; 3500 served N1 close");
    for undoing in [
        "2600 hand_open N1; 2600 drops N1",
        "2600 fault n2; 2680 trips BN; 3100 opens N1",
        "2100 open N1; 3000 opens N1",
    ] {
        bench().excuses(TrueAnswers, &format!("{closed}; {undoing}"), Excuse::Superseded);
    }
    let beside_a_fault =
        "400 opens N2; 1000 fault s2; 1080 trips BS; 1100 close T; 1300 closes T; 1700 opens T";
    bench().excuses(TrueAnswers, &format!("{beside_a_fault}; 1710 served T close"), Excuse::Superseded);
    let never_opened = "500 opens N1; 1000 close N1; 1100 open N1; 1500 closes N1";
    bench().breaks(
        TrueAnswers,
        &format!("{never_opened}; 1510 served N1 close; 1520 served N1 open"),
        "(open)",
    );
}

#[test]
fn an_order_that_was_carried_out_is_not_refused() {
    bench().breaks(TrueAnswers, "1000 open N1; 1410 opens N1; 1500 refused N1 unsafe", "carried out");
    bench().breaks(TrueAnswers, "1000 open N1; 1200 refused N1 unsafe; 1410 opens N1", "carried out");
    bench().keeps(TrueAnswers, "0 jam N1; 1000 open N1; 1010 command N1 open; 2000 refused N1 switch_failed");
}

#[test]
fn a_move_that_an_earlier_order_is_to_undo_carries_out_no_later_one() {
    let landing =
        "500 opens N1; 1000 command N1 closed; 1200 close N1; 1400 closes N1; 1480 trip N1; 1480 yields N1";
    let refused = format!("{landing}; 2500 refused N1 unsafe do=close");
    bench().breaks(TrueAnswers, &refused, "carried out");
    bench().keeps(TrueAnswers, &format!("{refused}; 1100 open N1; 1490 served N1 open"));
}

#[test]
fn its_outcome_may_be_told_as_unknown_only_with_something_on_its_way_down() {
    let told = format!("{ON_THE_TIE}; 3000 closes N2; 5000 refused BN unreachable detail=Outcome~unknown.");
    bench().breaks(TrueAnswers, &told, "carried out");
    bench().excuses(TrueAnswers, &format!("{told}; 3001 kill N2"), Excuse::ControllerDown);
}

#[test]
fn a_refusal_leaves_dark_nothing_that_the_order_found_live() {
    let refused = format!("{ON_THE_TIE}; 3000 refused BN unsafe");
    bench().breaks(TrueAnswers, &format!("{refused}; 8001 closes T"), "found \"n3\" live");
    bench().keeps(TrueAnswers, &format!("{refused}; 8000 closes T"));
    bench().network(serde_json::json!({"loss": 0.3})).breaks(TrueAnswers, &refused, "found \"n3\" live");
    for meanwhile in ["2600 kill T", "2600 fault s2; 2680 trips BS", "2600 open T"] {
        bench().excuses(TrueAnswers, &format!("{refused}; {meanwhile}"), Excuse::OtherCause);
    }
}

#[test]
fn a_failure_meanwhile_need_not_end_in_a_trip() {
    let (refused, opened) = ("1000 close T; 1001 refused T unsafe", "1200 opens BN");
    bench().breaks(TrueAnswers, &format!("{refused}; {opened}"), "that is dark");
    bench().breaks(
        TrueAnswers,
        &format!("500 source_off North for_ms=5; {refused}; {opened}"),
        "that is dark",
    );
    for meanwhile in ["1100 source_off North for_ms=5", "1150 fault n1", "1300 hand_open BN"] {
        bench().excuses(TrueAnswers, &format!("{refused}; {opened}; {meanwhile}"), Excuse::OtherCause);
    }
}

#[test]
fn a_move_that_could_not_be_logged_is_told_as_unknown_and_not_as_refused() {
    let done = "0 disk N1 state=full; 1000 open N1; 1410 opens N1";
    bench().breaks(TrueAnswers, &format!("{done}; 1420 refused N1 switch_failed"), "carried out");
    let unknown = format!("{done}; 1420 refused N1 unreachable detail=Outcome~unknown");
    bench().excuses(TrueAnswers, &unknown, Excuse::DiskTrouble);
}

#[test]
fn a_load_within_the_plan_does_not_excuse_a_refusal_that_leaves_a_section_dark() {
    let refused = format!("{ON_THE_TIE}; 3000 refused BN unsafe do=normalize");
    bench().breaks(TrueAnswers, &format!("0 load s1 kw=900; {refused}"), "that is dark");
    bench().excuses(TrueAnswers, &format!("0 load s1 kw=9000; {refused}"), Excuse::OtherCause);
}

#[test]
fn a_close_that_a_later_open_undid_during_a_start_may_be_served() {
    let start = "100 kill N1 for_ms=100; 300 close N1; 1000 ready N1";
    let served = "1400 opens N1; 1420 served N1 close";
    let undone = format!("{start}; 330 open N1; {served}; 1420 served N1 open");
    bench().excuses(TrueAnswers, &undone, Excuse::Superseded);
    bench().breaks(TrueAnswers, &format!("{start}; {served}"), "shows otherwise");
}

#[test]
fn orders_that_queue_through_a_start_are_served_in_turn() {
    let before = "5128 open N1; 5534 opens N1; 5536 served N1 open; 5729 close N1; 6258 closes N1";
    let queued = "6165 kill N1 disk=empty; 8346 end do=kill switch=N1 disk=empty; 9211 close N1; 9241 open N1; 9267 close N1; 9669 opens N1";
    let served =
        "9689 served N1 close; 9690 served N1 open; 10090 closes N1; 10095 served N1 close; 10186 ready N1";
    bench().excuses(TrueAnswers, &format!("{before}; {queued}; {served}"), Excuse::Superseded);
}

#[test]
fn a_return_to_normal_that_is_served_leaves_dark_nothing_that_it_found_live() {
    let served = "100 opens N2; 600 closes T; 6000 normalize BS; 6500 opens T; 6600 served BS normalize";
    bench().breaks(TrueAnswers, served, "found \"n3\" live");
    bench().breaks(TrueAnswers, &format!("0 load s1 kw=1100; {served}"), "found \"n3\" live");
    bench().breaks(
        TrueAnswers,
        &format!("0 dead_voltage_sensor T section=n3; {served}"),
        "found \"n3\" live",
    );
    bench().keeps(TrueAnswers, &format!("{served}; 7000 closes N2"));
}

#[test]
fn a_close_that_overtook_a_return_to_normal_may_be_undone_by_a_trip() {
    let closes = |second_at: u32| {
        let before = "100 fault n2; 180 trips BN; 600 opens N1; 700 normalize BN; 800 fault n1";
        let first = "1300 close BN; 1360 closes BN; 1440 trips BN; 3000 served BN close";
        format!("{before}; {first}; {second_at} close BN; 3001 served BN close")
    };
    bench().excuses(TrueAnswers, &closes(1400), Excuse::Superseded);
    bench().breaks(TrueAnswers, &closes(1500), "shows otherwise");
}

#[test]
fn load_that_relieve_must_give_up_is_not_darkened_by_the_order_that_came_meanwhile() {
    let script = |kw: u32| {
        let picked_up = "1000 fault n2; 1080 trips BN; 1500 opens N2; 9000 closes T";
        format!(
            "{picked_up}; 100 load n3 kw={kw}; 10000 normalize BS; 10500 opens T; 10600 served BS normalize"
        )
    };
    bench().excuses(TrueAnswers, &script(2001), Excuse::OtherCause);
    bench().breaks(TrueAnswers, &script(2000), "found \"n3\" live");
}

#[test]
fn line_that_a_crew_has_since_cut_off_may_stay_dark_but_no_other() {
    let refused = "1000 close T; 1001 refused T unsafe; 1200 opens BN; 1300 hand_open N1; 1300 drops N1";
    bench().excuses(TrueAnswers, &format!("{refused}; 1700 closes BN"), Excuse::OtherCause);
    bench().breaks(TrueAnswers, refused, "found \"n1\" live");
}

#[test]
fn a_releases_close_is_not_counted_for_a_close_behind_it() {
    let is_blamed = |closes_again: &str| {
        let script = format!(
            "{HELD}; 2000 release N1; 2001 open N1; 2002 close N1; 2500 closes N1; \
             2510 served N1 release; 2920 opens N1; 2930 served N1 open; {closes_again} \
             3500 refused N1 held_open do=close"
        );
        bench().judge(&script).violations.iter().any(|it| it.sentence.contains("though it was carried out"))
    };
    assert_eq!(["", "3400 closes N1;"].map(is_blamed), [false, true]);
}

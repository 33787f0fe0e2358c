use crate::script::{Bench, bench};
use larkspur_check::Promise::{Capacity, NoHunting, Relieve};

const TRANSFER: &str = "1000 opens N1; 2000 closes T";

#[test]
fn a_flow_may_reach_a_rating_and_not_pass_it() {
    bench().keeps(Capacity, TRANSFER);
    bench().set("BS", "rating_kw", 3999).breaks(Capacity, TRANSFER, "\"BS\" carries 4000.0 kW");
}

#[test]
fn a_rating_binds_in_reverse_too() {
    bench()
        .set("N2", "rating_kw", 1000)
        .set("n2", "load_kw", 1001)
        .set("BS", "rating_kw", 9000)
        .breaks(Capacity, TRANSFER, "\"N2\"");
}

#[test]
fn a_source_s_feeders_share_its_capacity() {
    let bench =
        |kw: u32| Bench::of("X Y", "a b c", "BA X a; BB X b; BC Y c; T b c").set("X", "capacity_kw", kw);
    bench(2999).breaks(Capacity, "900 opens BC; 1000 closes T", "\"X\" supplies 3000.0 kW");
    bench(3000).keeps(Capacity, "900 opens BC; 1000 closes T");
}

#[test]
fn losses_count() {
    bench().set("T", "r_ohm", 1).breaks(Capacity, TRANSFER, "\"BS\"");
    bench().set("T", "r_ohm", 1).set("BS", "rating_kw", 4100).keeps(Capacity, TRANSFER);
}

#[test]
fn a_close_must_fit_the_loads_that_have_stood_for_five_seconds() {
    let closed = |at: u32| format!("1000 load s1 kw=1001; 5000 opens N1; {at} closes T; 7000 opens T");
    bench().breaks(Capacity, &closed(6001), "stood for 5 s");
    bench().keeps(Capacity, &closed(5999));
}

#[test]
fn an_overload_may_last_five_seconds_while_the_feeder_carries_load_through_a_tie() {
    let overloaded = "500 opens N1; 1000 closes T; 2000 load s1 kw=1001";
    bench().keeps(Relieve, &format!("{overloaded}; 7000 opens N2"));
    bench().breaks(Relieve, &format!("{overloaded}; 7001 opens N2"), "still feeds load through a tie");
    bench().excuses(Relieve, &format!("{overloaded}; 1500 kill S1"), larkspur_check::Excuse::ControllerDown);
    bench().breaks(Relieve, &format!("{overloaded}; 1500 kill N2"), "still feeds load");
    assert_eq!(bench().judge("2000 load s1 kw=9000").exit_status(), 0);
}

#[test]
fn only_the_controllers_on_the_way_to_the_tie_excuse_an_overload() {
    let bench = || Bench::of("X Y", "a b l", "BA X a; BB Y b; T a b; L b l").set("BB", "rating_kw", 3000);
    let overloaded = "500 opens BA; 1000 closes T; 2000 load a kw=1001";
    bench().breaks(Relieve, &format!("{overloaded}; 1500 kill L"), "still feeds load");
    bench().excuses(Relieve, &format!("{overloaded}; 1500 kill BB"), larkspur_check::Excuse::ControllerDown);
}

#[test]
fn a_path_that_fits_only_the_planned_loads_is_not_owed() {
    let script = "0 load s1 kw=2001; 1000 fault n1; 1080 trips BN; 1520 opens N1";
    bench().excuses(larkspur_check::Promise::Restore, script, larkspur_check::Excuse::NoCapacity);
}

#[test]
fn a_tie_that_is_stuck_does_not_excuse_one_that_could_have_opened() {
    let bench = bench().with("TB n2 s1");
    let overloaded =
        "400 opens N2; 500 opens N1; 1000 closes T; 1000 closes TB; 1500 jam T; 2000 load s1 kw=3000";
    bench.breaks(Relieve, overloaded, "still feeds load through a tie");
    bench.excuses(Relieve, &format!("{overloaded}; 3000 opens TB"), larkspur_check::Excuse::Jammed);
}

#[test]
fn only_load_that_flows_through_the_overloaded_switch_is_owed() {
    let bench =
        || Bench::of("X Y", "a b c d", "BA X a; A1 a b; BC Y c; C1 c d; T a d").set("A1", "rating_kw", 1000);
    let picked_up = "500 opens C1; 1000 closes T";
    assert_eq!(bench().judge(&format!("{picked_up}; 2000 load b kw=1001")).verdict(Relieve).broken, 0);
    bench().breaks(Relieve, &format!("{picked_up}; 2000 load b kw=2001"), "\"BA\" carries");
}

#[test]
fn an_overloaded_switch_beyond_the_tie_is_owed_relief() {
    let overloaded = "500 opens N1; 1000 closes T; 2000 load n2 kw=2001";
    let bench = bench().set("N2", "rating_kw", 2000).set("BS", "rating_kw", 9000);
    bench.breaks(Relieve, overloaded, "\"N2\" carries");
}

#[test]
fn a_third_close_within_a_minute_is_hunting_unless_something_else_has_happened() {
    let twice = "500 opens N1; 1000 closes T; 2000 opens T; 3000 closes T; 4000 opens T";
    bench().keeps(NoHunting, twice);
    bench().breaks(NoHunting, &format!("{twice}; 5000 closes T"), "closed 3 times");
    bench().keeps(NoHunting, &format!("{twice}; 4200 load s1 kw=10; 5000 closes T"));
    bench().until(70_000.0).keeps(NoHunting, &format!("{twice}; 61001 closes T"));
}

#[test]
fn a_blink_keeps_its_cause_if_the_slow_move_is_cut_off_too_late_for_word_of_that_to_arrive() {
    let is_causeless = |slow_close: &str, cut_off_ms: u32| {
        let script = format!(
            "400 opens N1; 450 opens P; 1000 closes T; {slow_close}; 4000 load s1 kw=1001; \
             {cut_off_ms} drops N2; 8000 opens BS"
        );
        let bench =
            Bench::of("X Y", "n1 n2 n3 p s1", "BN X n1; N1 n1 n2; P n2 p; N2 n2 n3; T n3 s1; BS Y s1");
        let report = bench.set("BS", "rating_kw", 2000).judge(&script);
        report.violations.iter().any(|it| it.promise == Relieve && it.sentence.contains("which no tie feeds"))
    };
    let slow_close = "2000 sluggish P delay_ms=60000 for_ms=500; 2100 command P closed";
    assert_eq!([7970, 7000, 5000].map(|at_ms| is_causeless(slow_close, at_ms)), [false, false, true]);
    assert!(is_causeless("", 7970));
}

use crate::script::{Bench, ISOLATED, bench};
use larkspur_check::{Figures, Loss, Report};

#[test]
fn a_fault_s_story_runs_from_the_trip_to_the_close() {
    let report = bench().judge(&format!("{ISOLATED}; 2000 closes T"));
    assert_eq!(report.exit_status(), 0, "{report}");
    let story = "Fault in n1 at 1000 ms\n       +80 ms  BN tripped\n      +110 ms  located\n      +520 ms  N1 opened\n     \
                 +1000 ms  T closed\n     +1000 ms  back: n2, n3 (2000 kW)\n   still dark  n1 (1000 kW): faulted\n";
    assert_eq!(report.faults[0].to_string(), story);
    let dark: Vec<_> = report.dark.iter().map(|point| (point.t_ms, point.kw)).collect();
    assert_eq!(dark, [(0.0, 0.0), (1080.0, 3000.0), (2000.0, 1000.0), (20_000.0, 1000.0)]);
}

#[test]
fn times_are_measured_from_the_first_current() {
    let figures = bench().judge(&format!("{ISOLATED}; 2000 closes T")).figures;
    assert_eq!(figures.on_time_share(), Some(1.0));
    assert_eq!(figures.time_to_restore_ms.0, [1000.0]);
    assert_eq!(figures.floor_ms.0, [80.0 + 25.0 + 400.0 + 2.0 * 25.0 + 400.0]);
    assert_eq!(figures.time_to_locate_ms.0, [110.0]);
    assert_eq!(figures.time_to_agree_ms.0, [50.0; 3]);
    assert_eq!(figures.operations_per_fault.0, [2.0]);
    assert_eq!((figures.faults_restored_through_a_tie, figures.needless_blinks), (1, 0));
}

#[test]
fn load_that_is_late_or_left_dark_lowers_the_share() {
    let late = bench().judge(&format!("{ISOLATED}; 6001 closes T")).figures;
    assert_eq!((late.on_time_share(), late.lost_kw[&Loss::Late]), (Some(0.0), 2000.0));
    let half = bench().judge(&format!("{ISOLATED}; 1600 opens N2; 2000 closes T")).figures;
    assert_eq!((half.on_time_share(), half.lost_kw[&Loss::LeftDark]), (Some(0.5), 1000.0));
    assert_eq!(half.time_to_restore_ms.max(), Some(f64::INFINITY));
}

#[test]
fn a_dead_controller_that_need_not_move_takes_nothing_from_the_planner() {
    let figures = bench().judge(&format!("{ISOLATED}; 0 kill N2")).figures;
    assert_eq!((figures.restorable_kw, figures.lost_kw[&Loss::ControllerDown]), (2000.0, 2000.0));
    assert_eq!(bench().judge(&format!("{ISOLATED}; 0 kill T")).figures.on_time_share(), None);
    assert_eq!(bench().judge("0 kill N1; 1000 fault n1; 1080 trips BN").figures.restorable_kw, 1000.0);
}

#[test]
fn a_close_onto_a_hidden_fault_restores_nothing() {
    let report = bench().judge(&format!("{ISOLATED}; 1600 fault n2; 2000 closes T; 2080 trips BS"));
    assert_eq!((report.faults[0].restorable_kw, report.faults[0].on_time_kw), (1000.0, 0.0));
    assert_eq!((report.faults[1].restorable_kw, report.figures.closes_onto_faults), (2000.0, 1));
}

fn contest(loads_kw: [u32; 3], restored: &str) -> Report {
    let switches =
        "B Y hub; BA X a1; A a1 a2; TA a2 hub; BB X b1; SB b1 b2; TB b2 hub; BC X c1; C c1 c2; TC c2 hub";
    let bench = Bench::of("X Y", "hub a1 a2 b1 b2 c1 c2", switches).set("hub", "load_kw", 0).set(
        "BA",
        "rating_kw",
        9000,
    );
    let bench = ["a2", "b2", "c2"]
        .into_iter()
        .zip(loads_kw)
        .fold(bench, |bench, (id, kw)| bench.set(id, "load_kw", kw));
    let faults = "1000 fault a1; 1080 trips BA; 1500 opens A; 1200 fault b1; 1280 trips BB; 1700 opens SB; \
                  1400 fault c1; 1480 trips BC; 1900 opens C";
    bench.judge(&format!("{faults}; {restored}"))
}

#[test]
fn an_island_that_lost_a_contest_was_not_restorable() {
    let figures = contest([2000; 3], "2500 closes TB; 2500 closes TC").figures;
    assert_eq!((figures.restorable_kw, figures.on_time_share()), (4000.0, Some(1.0)));
    assert_eq!(figures.time_to_restore_ms.0, [1300.0, 1100.0]);
}

#[test]
fn capacity_that_went_to_the_smaller_load_lowers_the_share_and_not_the_time() {
    let figures = contest([3000, 2000, 2000], "2500 closes TA").figures;
    assert_eq!((figures.on_time_share(), figures.lost_kw[&Loss::WorsePlan]), (Some(0.75), 1000.0));
    assert_eq!(figures.time_to_restore_ms.0, [1500.0]);
}

#[test]
fn an_unasked_open_of_live_load_is_a_needless_blink() {
    assert_eq!(bench().judge("1000 opens N1; 2000 closes N1").figures.needless_blinks, 2);
    assert_eq!(bench().judge("500 open N1; 1000 opens N1").figures.needless_blinks, 0);
}

/// n2 and n3 are back through T at 2000 ms, and TB could feed them too.
fn restored_and(then: &str) -> Figures {
    bench().with("TB n2 s1").judge(&format!("{ISOLATED}; 2000 closes T; {then}")).figures
}

#[test]
fn load_that_was_just_interrupted_may_be_moved_once_if_it_is_back_in_two_seconds() {
    let moved = restored_and("3000 opens N2; 5000 closes TB");
    assert_eq!((moved.on_time_share(), moved.time_to_restore_ms.max()), (Some(1.0), Some(1000.0)));
    assert_eq!(
        (moved.blinked_interrupted_kw, moved.blinked_untouched_kw, moved.dropped_kw),
        (1000.0, 0.0, 0.0)
    );
    for forfeit in [
        "3000 opens N2; 5001 closes TB",
        "3000 opens N2; 3500 closes TB; 4000 opens TB; 4500 closes N2",
        "12001 opens N2; 12500 closes TB",
    ] {
        let figures = restored_and(forfeit);
        assert_eq!(
            (figures.on_time_share(), figures.lost_kw[&Loss::Dropped]),
            (Some(0.5), 1000.0),
            "{forfeit}"
        );
    }
}

#[test]
fn load_that_is_restored_and_then_dropped_is_not_on_time() {
    for at in [3000, 5500, 9000] {
        let figures = restored_and(&format!("{at} opens N2"));
        assert_eq!((figures.on_time_share(), figures.dropped_kw), (Some(0.5), 1000.0), "{at}");
        assert_eq!(figures.time_to_restore_ms.max(), Some(f64::INFINITY));
    }
    assert_eq!(restored_and("8000 open N2; 9000 opens N2").on_time_share(), Some(1.0));
}

#[test]
fn a_story_tells_of_load_that_was_restored_and_then_dropped() {
    let story = bench().judge(&format!("{ISOLATED}; 2000 closes T; 9000 opens T")).faults[0].to_string();
    assert!(story.contains("+1000 ms  back: n2, n3 (2000 kW)"), "{story}");
    assert!(story.contains("+8000 ms  dropped by T: n2, n3 (2000 kW)"), "{story}");
}

#[test]
fn a_story_does_not_call_a_repaired_section_faulted() {
    let story = bench().judge(&format!("{ISOLATED}; 2000 closes T; 9000 repair n1")).faults[0].to_string();
    assert!(story.contains("still dark  n1 (1000 kW): no reason was given"), "{story}");
}

#[test]
fn blinking_load_twice_does_not_make_it_interrupted() {
    let figures = bench().judge("1000 opens N2; 2000 closes N2; 3000 opens N2; 4000 closes N2").figures;
    assert_eq!((figures.blinked_interrupted_kw, figures.blinked_untouched_kw), (0.0, 2000.0));
}

#[test]
fn the_time_to_restore_is_infinite_only_if_a_path_lasted_five_seconds() {
    let half = |jam: &str| bench().judge(&format!("{ISOLATED}; 1600 opens N2; 2000 closes T; {jam}")).figures;
    assert_eq!(half("6081 jam N2").time_to_restore_ms.0, [f64::INFINITY]);
    assert_eq!(
        (half("6079 jam N2").time_to_restore_ms.0, half("6079 jam N2").on_time_share()),
        (vec![1000.0], Some(0.5))
    );
}

#[test]
fn the_net_time_restarts_at_a_later_fault_that_the_last_close_depended_on() {
    let switches = "BN North n1; N1 n1 n2; T n2 s1; BS South s1; X s1 x2; BX South x1";
    let bench = Bench::of("North South", "n1 n2 s1 x1 x2", switches);
    let backup_struck = "1400 fault x2; 1480 trips BS; 2000 opens X; 2200 closes BS; 3000 closes T";
    let story = &bench.judge(&format!("{ISOLATED}; {backup_struck}")).faults[0];
    assert_eq!((story.time_to_restore_ms, story.net_time_to_restore_ms), (Some(2000.0), Some(1600.0)));
    let elsewhere =
        &bench.judge(&format!("{ISOLATED}; 1400 fault x1; 1480 trips BX; 3000 closes T")).faults[0];
    assert_eq!(elsewhere.net_time_to_restore_ms, Some(2000.0));
}

#[test]
fn where_protection_recloses_the_figures_run_from_lockout() {
    let locked_out = "1000 fault n1; 1080 trips BN; 8080 recloses BN; 8160 trips BN; 8600 opens N1";
    let figures = |at: u32| {
        bench().set("BN", "reclose_ms", vec![7000]).judge(&format!("{locked_out}; {at} closes T")).figures
    };
    assert_eq!(
        (figures(9160).on_time_share(), figures(9160).time_to_restore_ms.0),
        (Some(1.0), vec![1000.0])
    );
    assert_eq!(figures(13_161).on_time_share(), Some(0.0));
}

#[test]
fn a_fault_whose_five_seconds_were_cut_short_is_left_out() {
    let figures = bench().until(3000.0).judge(ISOLATED).figures;
    assert_eq!((figures.faults_cut_short, figures.on_time_share()), (1, None));
}

#[test]
fn runs_pool_by_their_sums_and_samples() {
    let mut pool = Report::default();
    for closes_at in [2000, 3000, 4000, 7000] {
        pool.pool(&bench().judge(&format!("{ISOLATED}; {closes_at} closes T")));
    }
    let times = &pool.figures.time_to_restore_ms;
    assert_eq!((pool.runs, pool.exit_status(), pool.figures.on_time_share()), (4, 1, Some(0.75)));
    assert_eq!((times.p50(), times.p99()), (Some(2000.0), Some(6000.0)));
}

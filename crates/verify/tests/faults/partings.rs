//! A plain switch and a close whose current would cross it never travel together. The checker judges each parting, and
//! each test moves one event in steps that are shorter than a fault current lasts.

use crate::play::grid;
use crate::story::{Gear, story};
use larkspur_grid::Position::{Closed, Open};
use rayon::prelude::*;
use serde_json::Value;

/// T comes to feed a2, whose spur is held open and has faulted in the dark.
const SPUR_IS_FAULTED: &str = "200 open switch=L; 3700 fault section=l; 4000 fault section=a1";
const AS_L_SETS_OFF: &str = r#"on={"ev":"command","switch":"L"}"#;

fn spur(at: &str, operate_ms: u32) -> Value {
    let switches =
        format!("BA N a1 5000; A1 a1 a2; A2 a2 a3; T a3 b1; BB S b1 1000; L {at} l operate_ms={operate_ms}");
    grid("N; S", "a1 100; a2 100; a3 100; b1 100; l 100", &switches)
}

fn for_each_ms(times: std::ops::Range<u32>, test: impl Fn(Gear, u32) + Sync) {
    let times: Vec<u32> = times.step_by(50).collect();
    times.par_iter().for_each(|&ms| [Gear::Direct, Gear::Logged].into_iter().for_each(|gear| test(gear, ms)));
}

#[test]
fn a_return_to_normal_waits_for_a_close_in_the_line_that_its_tie_feeds() {
    for (order, at) in [("close", "a3"), ("release", "a3"), ("close", "a2"), ("release", "a2")] {
        for_each_ms(0..1100, |gear, after_ms| {
            let script = format!(
                "{SPUR_IS_FAULTED}; 6500 repair section=a1; 9000 {order} switch=L;
                 9000 normalize switch=BA {AS_L_SETS_OFF} after_ms={after_ms}"
            );
            let story = story(&spur(at, 1000), gear, 1, &script, 20_000);
            assert_eq!(story.located(), ["a1", "l"], "{script}");
        });
    }
}

#[test]
fn a_close_waits_for_the_tie_above_it_that_is_opening() {
    for_each_ms(0..900, |gear, after_ms| {
        let script = format!(
            "{SPUR_IS_FAULTED}; 6500 repair section=a1; 9000 normalize switch=BA; {} close switch=L",
            8800 + after_ms
        );
        let story = story(&spur("a2", 200), gear, 1, &script, 20_000);
        assert_eq!(story.moves("L", Closed).len(), 1, "{gear:?}, {script}");
    });
}

#[test]
fn a_tie_that_relieves_an_overload_waits_for_a_close_below_it() {
    for_each_ms(1800..3200, |gear, operate_ms| {
        let script = format!(
            "{SPUR_IS_FAULTED}; 9000 release switch=L; 9000 load section=b1 kw=980 {AS_L_SETS_OFF} after_ms=500"
        );
        let story = story(&spur("a3", operate_ms), gear, 1, &script, 20_000);
        assert_eq!(story.moves("L", Closed).len(), 1, "{gear:?}, {operate_ms}");
    });
}

#[test]
fn an_overload_is_relieved_though_a_controller_below_the_tie_is_dead() {
    let script = "500 fault section=a1; 5000 kill switch=L; 6000 load section=b1 kw=980";
    let opens = story(&spur("a2", 400), Gear::Direct, 1, script, 12_000).moves("T", Open);
    assert!(opens.len() == 1 && opens[0] < 11_000.0, "{opens:?}");
}

#[test]
fn a_switch_with_no_sensors_does_not_open_as_the_breaker_above_it_closes() {
    let grid = grid("N", "a1 100; l 100; m 100", "BA N a1 5000; L a1 l operate_ms=60; M l m");
    let script = "0 blind switch=L known=true; 2600 source_off source=N for_ms=3000; 3000 fault section=l;
                  4000 dead_voltage_sensor switch=L section=a1 known=true;
                  4000 dead_voltage_sensor switch=L section=l known=true";
    for seed in 0..40 {
        assert_eq!(story(&grid, Gear::Direct, seed, script, 11_000).moves("L", Open).len(), 1, "seed {seed}");
    }
}

/// A1 tries again every 500 ms, and its jam ends about as BA is told of the repair. a2 has faulted in the dark.
#[test]
fn a_close_on_word_of_a_repair_waits_until_the_isolating_switch_has_heard_it() {
    let grid = grid("N", "a1 100; a2 100", "BA N a1 4000 operate_ms=400; A1 a1 a2 operate_ms=400");
    Vec::from_iter((3050..3130).step_by(4)).par_iter().for_each(|ms| {
        let script = format!(
            "0 jam switch=A1 for_ms=3000; 1000 fault section=a1; 1200 fault section=a2; {ms} repair section=a1; {ms} close switch=BA"
        );
        for seed in 1..4 {
            assert!(!story(&grid, Gear::Direct, seed, &script, 8000).moves("BA", Closed).is_empty(), "{script}");
        }
    });
}

/// The handle binds a2, so A2, which has turned to feed it, opens. a2 has faulted in the dark.
#[test]
fn a_switch_that_opens_for_a_late_handle_does_not_meet_the_tie_s_close() {
    for (a2_ms, tie_ms) in [(60, 400), (400, 400), (400, 1000)] {
        let switches = format!(
            "BA N a1 4000; A1 a1 a2; A2 a2 a3 operate_ms={a2_ms}; T a3 b1 operate_ms={tie_ms}; BB S b1 4000"
        );
        let grid = grid("N; S", "a1 100; a2 100; a3 100; b1 100", &switches);
        for_each_ms(1450..2700, |gear, ms| {
            let script = format!("1000 fault section=a1; 1200 fault section=a2; {ms} hand_open switch=A1");
            assert_eq!(story(&grid, gear, 1, &script, 8000).moves("A2", Open).len(), 1, "{script}");
        });
    }
}

#[test]
fn a_switch_that_wakes_to_old_word_of_a_fault_does_not_open_into_the_close_that_follows_its_repair() {
    let grid = grid("N", "a1 100; a2 100", "BA N a1 5000 operate_ms=400; A1 a1 a2");
    for (repaired_ms, late_ms, seed) in [1300, 1600, 2000, 4000]
        .into_iter()
        .flat_map(|at| (2..20).step_by(4).flat_map(move |late| (1..=3).map(move |seed| (at, late, seed))))
    {
        let script = format!(
            "1000 fault section=a1; 1083 pause switch=A1 for_ms={}; 1200 fault section=a2; {repaired_ms} repair section=a1",
            repaired_ms + late_ms - 1083
        );
        let story = story(&grid, Gear::Direct, seed, &script, 8000);
        let (landed, parted) = (story.moves("BA", Closed)[0], story.moves("A1", Open));
        assert!(!parted.iter().any(|at| (landed..landed + 80.0).contains(at)), "{script}, seed {seed}");
    }
}

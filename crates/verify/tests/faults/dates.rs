//! What dates a fault current: only evidence that it has ended, or has left, clears a section.

use crate::play::grid;
use crate::story::{Gear, story};
use larkspur_grid::Position::{Closed, Open};
use rayon::prelude::*;
use serde_json::Value;

/// The trip comes 80 ms after the first fault. Each of two stamps may be 4 ms out.
#[test]
fn a_log_shows_a_nearer_fault_that_strikes_in_the_last_poll_before_the_trip() {
    let grid = grid("S", "c2 100; c3 100", "B S c2 5000; W c2 c3");
    for before_trip_ms in (10..24).rev() {
        for seed in 0..10 {
            let script = format!("1000 fault section=c3; {} fault section=c2", 1080 - before_trip_ms);
            assert!(story(&grid, Gear::Logged, seed, &script, 5000).moves("B", Closed).is_empty());
        }
    }
}

#[test]
fn a_pickup_that_a_lost_source_cuts_short_counts_before_its_slow_indicator_lights() {
    let grid = grid("S", "c2 100; c3 100", "B S c2 5000 flag_ms=400; W c2 c3 flag_ms=400");
    for (section, seed) in ["c2", "c3"].into_iter().flat_map(|it| (0..60).map(move |seed| (it, seed))) {
        let script = format!(
            "11 fault section={section}; 12 source_off source=S for_ms=1010; 131 trip switch=B; 4000 release switch=B"
        );
        assert_eq!(story(&grid, Gear::Logged, seed, &script, 6000).moves("B", Open).len(), 1);
    }
}

fn reclosing_feeder(dead_ms: u32, flag_ms: u32) -> Value {
    let switches = format!(
        "B S c1 5000 reclose_ms=[{dead_ms}]; W2 c1 c2 flag_ms={flag_ms}; W3 c2 c3; T c3 d flag_ms=400; BD S2 d 5000"
    );
    grid("S; S2", "c1 100; c2 100; c3 100; d 100", &switches)
}

#[test]
fn an_exit_from_before_a_restart_clears_no_fault_that_dead_sensors_have_hidden_since() {
    (0..100).into_par_iter().for_each(|seed| {
        let script = format!(
            "1000 dead_voltage_sensor switch=W3 section=c2 known={}; 1000 fault section=c3 trips=1;
             1091 kill switch=W3 for_ms={}; 1200 dead_voltage_sensor switch=W3 section=c3 known=false;
             1260 fault section=c2",
            seed % 4 > 0,
            400 + 10 * seed
        );
        for gear in [Gear::Direct, Gear::Logged] {
            assert_eq!(
                story(&reclosing_feeder(300, 100), gear, seed, &script, 8000).moves("B", Open).len(),
                2
            );
        }
    });
}

#[test]
fn load_shows_a_reclose_that_held_to_a_switch_whose_voltage_sensors_died_in_the_dead_time() {
    (0..100).into_par_iter().for_each(|seed| {
        let script = format!(
            "1000 fault section=c2 trips=1; 1200 dead_voltage_sensor switch=W2 section=c1 known=false;
             1200 dead_voltage_sensor switch=W2 section=c2 known=false; {} kill switch=W3 for_ms=3000",
            5900 + 4 * seed
        );
        for gear in [Gear::Direct, Gear::Logged] {
            let story = story(&reclosing_feeder(5000, 0), gear, seed, &script, 14_000);
            assert!(story.moves("W2", Open).is_empty(), "{gear:?}, seed {seed}");
        }
    });
}

#[test]
fn a_report_waits_for_the_driver_to_tell_of_a_slow_indicator() {
    // A stalled poll outlasts the wait. See
    // journal/bugs/fault-records/a-report-outruns-a-slow-indicator-behind-a-driver.md.
    // That takes about 2 seeds in 1,000, and any change of timing moves which.
    const MOST_MISSES: usize = 7;
    let grid = grid("S", "c1 100; c2 100", "B S c1 5000 reclose_ms=[300,300,1000]; W c1 c2 flag_ms=400");
    let is_missed = |&seed: &u64| {
        !story(&grid, Gear::Logged, seed, "100 fault section=c2", 3500).located().contains(&"c2")
    };
    let misses: Vec<u64> = (0..1000).into_par_iter().filter(is_missed).collect();
    assert!(misses.len() <= MOST_MISSES, "seeds {misses:?}");
}

#[test]
fn a_last_voltage_sensor_that_fails_in_an_island_makes_no_second_fault_of_one_current() {
    let grid = grid("S", "c1 100; c2 100 der_kw=100; c3 100", "B S c1 5000; W2 c1 c2; W3 c2 c3");
    (0..20).into_par_iter().for_each(|seed| {
        for ([dead, last], for_ms) in [["c1", "c2"], ["c2", "c1"]].into_iter().flat_map(|it| [(it, 600), (it, 2000)]) {
            let script = format!(
                "0 solar section=c2 kw=100 island_ms=1900; 0 dead_voltage_sensor switch=W2 section={dead} known=true;
                 1000 fault section=c3; 1280 dead_voltage_sensor switch=W2 section={last} known={} for_ms={for_ms}",
                seed % 2 == 0
            );
            for gear in [Gear::Direct, Gear::Logged] {
                let story = story(&grid, gear, seed, &script, 9000);
                assert!(story.located().iter().all(|&it| it == "c3"), "{gear:?}, seed {seed}, {script}");
            }
        }
    });
}

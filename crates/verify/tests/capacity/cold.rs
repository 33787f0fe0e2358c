//! Sections that draw twice their load for 6 s after a long outage.

use crate::play::{grid, play};
use larkspur_core::Healer;
use larkspur_grid::{Grid, Position, Slice};
use larkspur_lab::{Fleet, Push};
use larkspur_scenario::{Ev, Scenario};
use larkspur_verify::Outcome;
use serde_json::{Value, json};
use std::sync::Arc;

const FAULT: &str = "1000 fault section=n1";
/// Nothing can be restored until 31 s.
const LONG_OUTAGE: &str = "500 local switch=T for_ms=30500; 1000 fault section=n1";
const AN_HOUR: u32 = 3_600_000;

fn cold_load(after_ms: u32) -> Value {
    json!({"after_ms": after_ms, "factor": 2, "for_ms": 6000})
}

/// A fault in n1 leaves three sections of 500 kW to the tie.
fn feeders(spare_kw: u32) -> Value {
    let switches =
        format!("BN North n1 9000; N1 n1 n2; N2 n2 n3; N3 n3 n4; T n4 s1; BS South s1 {}", spare_kw + 500);
    grid("North; South", "n1 500; n2 500; n3 500; n4 500; s1 500", &switches)
}

fn all_cold_after(after_ms: u32, spare_kw: u32) -> Value {
    let mut grid = feeders(spare_kw);
    grid["cold_load"] = cold_load(after_ms);
    grid
}

#[test]
fn a_large_island_comes_back_in_steps() {
    for run in play(&all_cold_after(20_000, 2000), LONG_OUTAGE, 50_000) {
        assert_eq!(run.dark_at(36_000), ["n1", "n2"]);
        assert_eq!(run.moves_since(36_000), ["closes N2"]);
        assert!(run.last_reason_for("n2").contains("Cold load is counted"), "{}", run.last_reason_for("n2"));
    }
}

#[test]
fn a_short_outage_books_no_cold_load_though_one_controller_restarts() {
    let events = format!("{LONG_OUTAGE}; 9000 kill switch=N3 for_ms=500");
    for run in play(&all_cold_after(AN_HOUR, 1500), &events, 40_000) {
        assert_eq!(run.dark_at(36_000), ["n1"]);
    }
}

/// Both of n4's controllers restart. Those of the sections beyond it still know how long the outage is.
#[test]
fn only_a_section_whose_controllers_have_all_restarted_counts_as_cold() {
    let events = format!("{LONG_OUTAGE}; 9000 kill switch=N3 for_ms=500; 9000 kill switch=T for_ms=500");
    for (spare_kw, dark) in [(2000, &["n1"][..]), (1999, &["n1", "n2"])] {
        for run in play(&all_cold_after(AN_HOUR, spare_kw), &events, 40_000) {
            assert_eq!(run.dark_at(36_000), dark);
        }
    }
}

/// It draws less than it may, so no measurement stands in for the memo.
#[test]
fn a_restart_does_not_forget_that_a_section_is_warming() {
    let light = format!("100 load section=n4 kw=100; {FAULT}");
    let events = format!("{light}; 3000 kill switch=N3 for_ms=300; 3000 kill switch=T for_ms=300");
    for run in play(&all_cold_after(0, 1500), &events, 16_000) {
        assert_eq!(run.dark_at(7500), ["n1", "n2", "n3"]);
        assert_eq!(run.dark_at(13_000), ["n1", "n2"]);
    }
}

/// n4 goes cold behind a frozen controller, so its warm need is the last that the breaker has heard.
#[test]
fn a_warm_need_that_is_too_old_blocks_a_close() {
    let mut grid = feeders(0);
    (grid["sections"][3]["cold_load"], grid["switches"][0]["rating_kw"]) = (cold_load(10_000), json!(2100));
    for run in play(&grid, "1000 open switch=BN; 4000 pause switch=N3; 20000 close switch=BN", 30_000) {
        assert!(run.dark_at(30_000).contains(&"n4"));
    }
}

/// The shot lights cold load that nobody granted. With n2 and n3 cold, the breaker would carry 2,500 kW.
#[test]
fn a_recloser_keeps_no_allowance_from_a_shot_onto_cold_load() {
    let mut grid = all_cold_after(0, 0);
    grid["switches"][0]["rating_kw"] = json!(2400);
    (grid["switches"][1]["kind"], grid["switches"][1]["reclose_ms"]) = (json!("recloser"), json!([2000]));
    for run in play(&grid, "1000 fault section=n4", 20_000) {
        assert_eq!(run.dark_at(8500), ["n3", "n4"]);
        assert_eq!(run.dark_at(16_000), ["n4"]);
    }
}

/// N3 can carry n3 when that is cold, and n2 as well once n3 is warm.
#[test]
fn cold_load_keeps_within_the_rating_of_a_manual_switch() {
    let mut grid = all_cold_after(0, 5000);
    (grid["switches"][3]["manual"], grid["switches"][3]["rating_kw"]) = (json!(true), json!(1900));
    grid["sections"][3]["load_kw"] = json!(50);
    for run in play(&grid, FAULT, 20_000) {
        assert_eq!(run.dark_at(6000), ["n1", "n2"]);
        assert_eq!(run.dark_at(14_000), ["n1"]);
    }
}

/// The tie could be commanded while the island is warm, and would land when it is cold.
#[test]
fn a_close_allows_for_its_own_travel() {
    let mut grid = all_cold_after(1200, 1500);
    grid["switches"][4]["operate_ms"] = json!(1000);
    for run in play(&grid, FAULT, 8000) {
        assert_eq!(run.dark_at(6000), ["n1", "n2", "n3"]);
    }
}

/// n4 goes cold behind a dead controller, while n1 waits for its repair.
#[test]
fn cold_load_behind_a_dead_controller_is_cut_off_from_the_rest() {
    let mut grid = all_cold_after(10_000, 0);
    grid["sections"][1]["cold_load"] = json!({"after_ms": 0, "factor": 1, "for_ms": 0});
    for run in play(&grid, &format!("{FAULT}; 3000 kill switch=N3; 20000 repair section=n1"), 30_000) {
        assert_eq!(run.dark_at(25_000), ["n3", "n4"]);
    }
}

/// The tie can't close until 15 s. Nobody timed an outage that began before the first push.
#[test]
fn a_pushed_cold_load_binds_an_outage_that_has_begun() {
    let read = |grid: Value| Grid::from_json(&grid.to_string()).unwrap();
    let grid = Arc::new(read(feeders(500)));
    let scenario = json!({"seed": 1, "duration_ms": 25_000, "events": [
        {"at_ms": 0, "do": "local", "switch": "T", "for_ms": 15_000},
        {"at_ms": 5000, "do": "fault", "section": "n1"},
    ]});
    let scenario = Scenario::parse(&scenario.to_string(), &grid).unwrap();
    let closes_tie = |settings: &[(f64, u32)]| {
        let (mut pushes, mut outcome) = (Vec::new(), Outcome::default());
        for (revision, &(at_ms, after_ms)) in (1..).zip(settings) {
            for slice in read(all_cold_after(after_ms, 500)).slices() {
                pushes.push(Push {
                    at_ms,
                    slice: Arc::new(Slice { revision, ..slice }),
                    tagged_at: Default::default(),
                });
            }
        }
        Fleet::new(&grid).with_pushes(pushes).run::<Healer>(&scenario, &mut outcome).unwrap();
        outcome.records.iter().any(|it| it.ev == Ev::Command { switch: 4, to: Position::Closed })
    };
    assert!(closes_tie(&[(2e3, AN_HOUR)]));
    assert!(!closes_tie(&[(10e3, AN_HOUR)]));
    assert!(closes_tie(&[(2e3, AN_HOUR), (10e3, AN_HOUR / 2)]));
    assert!(!closes_tie(&[(2e3, AN_HOUR), (14e3, 8000)]));
}

#[test]
fn a_merged_section_is_cold_for_as_long_as_any_part_may_be() {
    // The cold part has the tie on its boundary, or is a spur that no controller is left to speak for.
    for tie in ["T n4 s1", "T n3 s1"] {
        let switches = format!("BN North n1 9000; N1 n1 n2; N2 n2 n3; N3 n3 n4; {tie}; BS South s1 1600");
        let mut grid = grid("North; South", "n1 500; n2 500; n3 500; n4 500; s1 500", &switches);
        grid["cold_load"] = json!({"after_ms": 20_000, "factor": 2, "for_ms": 40_000});
        let bypass =
            "500 open switch=N3; 22000 close switch=N3; 25000 kill switch=N3; 30000 bypass switch=N3";
        for run in play(&grid, &format!("{bypass}; 42000 fault section=n2"), 52_000) {
            assert_eq!(run.dark_at(52_000), ["n2", "n3", "n4"]);
        }
        for run in play(&grid, &format!("{bypass}; 80000 fault section=n2"), 88_000) {
            assert_eq!(run.dark_at(88_000), ["n2"]);
        }
    }
}

#[test]
fn a_merged_section_is_warm_if_the_members_know_that_of_every_part() {
    let mut grid = feeders(1100);
    grid["cold_load"] = json!({"after_ms": 20_000, "factor": 2, "for_ms": 40_000});
    for run in play(&grid, "25000 kill switch=N3; 30000 bypass switch=N3; 42000 fault section=n2", 52_000) {
        assert_eq!(run.dark_at(47_000), ["n2"]);
    }
}

#[test]
fn the_bypass_of_a_tie_leaves_its_section_as_warm_or_cold_as_it_was() {
    let switches = "BN North n1 9000; N1 n1 n2; T n2 s1; BS South s1 1100; TU n2 w1; BW West w1 9000";
    let mut grid = grid("North; South; West", "n1 500; n2 500; s1 500; w1 500", switches);
    grid["cold_load"] = json!({"after_ms": 20_000, "factor": 2, "for_ms": 40_000});
    let bypass = "25000 kill switch=TU; 30000 bypass switch=TU made_safe=true; 42000 fault section=n1";
    for (outage, dark) in [("", &["n1"][..]), ("500 open switch=N1; 22000 close switch=N1;", &["n1", "n2"])] {
        for run in play(&grid, &format!("{outage} {bypass}"), 52_000) {
            assert_eq!(run.dark_at(47_000), dark);
        }
    }
}

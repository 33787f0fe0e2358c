//! Relief when the best cut can't be made or the tie has restarted, and how long load that was given up is remembered.

use crate::play::{events, grid, play};
use larkspur_core::Healer;
use larkspur_grid::{Grid, Position};
use larkspur_lab::engine;
use larkspur_scenario::{Ev, Scenario};
use larkspur_verify::Trial;
use serde_json::{Value, json};
use std::sync::Arc;

/// T takes a2 and gives it up, and TC then takes it.
const GOES_FROM_T_TO_TC: &str =
    "0 open switch=TC; 1000 fault section=a1; 5000 release switch=TC; 9000 load section=a2 kw=1500";

fn weak_and_strong_backups() -> Value {
    let switches = "BA N a1 5000; A1 a1 a2; T a2 b1; BB S b1 700; TC a2 c1; BC W c1 5000";
    grid("N; S; W", "a1 100; a2 100; b1 100; c1 100", switches)
}

#[test]
fn load_that_fitted_on_a_stronger_backup_is_still_too_much_for_the_tie_that_gave_it_up() {
    for restart in ["", "23000 kill switch=TC for_ms=300;"] {
        let events = format!("{GOES_FROM_T_TO_TC}; {restart} 30000 fault section=c1");
        for run in play(&weak_and_strong_backups(), &events, 40_000) {
            assert_eq!(run.dark_at(29_000), ["a1"]);
            assert!(!run.moves_since(30_000).contains(&"closes T".into()));
        }
    }
}

#[test]
fn load_that_fell_back_on_another_backup_is_picked_up_again() {
    let events = format!("{GOES_FROM_T_TO_TC}; 25000 load section=a2 kw=100; 40000 fault section=c1");
    for run in play(&weak_and_strong_backups(), &events, 50_000) {
        assert_eq!(run.dark_at(45_000), ["a1", "c1"]);
    }
}

#[test]
fn a_slow_tie_takes_over_in_time_from_a_slow_cut_that_is_not_made() {
    let slow = |ms: u32| {
        let switches = format!(
            "BA N a1 5000; A1 a1 a2; A2 a2 a3 operate_ms={ms}; A3 a3 a4 operate_ms={ms}; T a4 b1 operate_ms={ms}; BB S b1 700"
        );
        grid("N; S", "a1 100; a2 100; a3 100; a4 100; b1 100", &switches)
    };
    let events = "0 fault section=a1; 14000 load section=a2 kw=600";
    for run in play(&slow(1000), events, 22_000) {
        assert_eq!(run.moves_since(14_000), ["opens A2"]);
    }
    for trouble in
        ["7000 kill switch=A3", "7000 kill switch=A2", "14500 kill switch=A3", "7000 jam switch=A2"]
    {
        for ms in [1000, 1500] {
            for run in play(&slow(ms), &format!("{events}; {trouble}"), 22_000) {
                assert!(run.dark_at(19_000).contains(&"a2"), "{ms} ms, {trouble}");
            }
        }
    }
}

#[test]
fn another_cut_is_made_in_place_of_a_jammed_one_and_the_tie_does_not_hunt() {
    let switches = "BA N a1 5000; A1 a1 x0; T x0 b1; BB S b1 850; X1 x0 x1; X2 x1 x2; X3 x0 x3; X4 x3 x4";
    let grid = grid("N; S", "a1 100; b1 200; x0 100; x1 100; x2 100; x3 100; x4 100", switches);
    for run in play(&grid, "1500 fault section=a1; 8000 jam switch=X3; 9000 load section=x2 kw=450", 60_000) {
        assert_eq!(run.moves_since(9000), ["opens X2"]);
    }
}

#[test]
fn a_cut_that_word_can_reach_is_chosen_before_one_behind_a_dead_controller() {
    let switches = "BA N a1 5000; A1 a1 a2; A2 a2 a3; A3 a3 a4; L a4 l1; T a4 b1; BB S b1 750";
    let grid = grid("N; S", "a1 100; a2 100; a3 100; a4 100; l1 300; b1 100", switches);
    let events =
        "0 fault section=a1; 4000 kill switch=A3; 5000 load section=b1 kw=120; 14000 load section=b1 kw=200";
    for run in play(&grid, events, 22_000) {
        assert_eq!(run.moves_since(14_000), ["opens L"]);
    }
}

#[test]
fn a_cut_that_an_overdue_close_does_not_hold_up_gives_the_relief() {
    let events = "100 open switch=L2; 1500 fault section=a1; 5000 sluggish switch=L2 delay_ms=40000";
    for (kind, kw, moves) in [
        ("recloser", 550, vec!["opens L0"]),
        ("switch", 170, vec!["opens A2"]),
        ("switch", 550, vec!["opens M", "opens A2"]),
    ] {
        let switches = format!(
            "BA N a1 5000; A1 a1 a2; A2 a2 a3; M a3 m1; T a3 b1; BB S b1 950; L0 a3 l0 kind={kind}; L1 l0 l1; L2 l1 l2 operate_ms=800"
        );
        let grid = grid("N; S", "a1 100; a2 200; a3 100; m1 300; b1 100; l0 100; l1 100; l2 10", &switches);
        // The later close is not yet overdue when the first cut is chosen.
        for close_ms in [6000, 8600] {
            let events = format!("{events}; {close_ms} close switch=L2; 9000 load section=l1 kw={kw}");
            for run in play(&grid, &events, 14_000) {
                assert_eq!(run.moves_since(9000), moves, "{kind}, {kw} kW, closed at {close_ms}");
            }
        }
    }
}

#[test]
fn a_tie_with_no_key_gives_up_load_that_overloads_it_and_remembers_that() {
    let switches = "BN N n1 6000; N1 n1 n2; N2 n2 n3; T n3 s1 rating_kw=500; BS S s1 2000";
    let grid = grid("N; S", "n1 500; n2 400; n3 300; s1 700", switches);
    let events = "500 fault section=n2; 5000 kill switch=N2 for_ms=12000; 5100 kill switch=T for_ms=300;
                  10000 load section=n3 kw=600";
    for run in play(&grid, events, 25_000) {
        assert_eq!(run.moves_since(10_000), ["opens T"]);
        assert_eq!(run.dark_at(15_000), ["n2", "n3"]);
    }
}

/// The store is put back as it was, with the mode that it still has. No relay counts it, and the only other witness of
/// that mode is dead.
#[test]
fn a_tie_whose_driver_has_restarted_too_relieves_by_the_mode_in_its_store() {
    let switches = "BN N n1 6000; N1 n1 n2; N2 n2 n3; T n3 s1 kind=recloser; BS S s1 2000";
    let grid = grid("N; S", "n1 500; n2 400; n3 300; s1 700", switches);
    let grid = Arc::new(Grid::from_json(&grid.to_string()).unwrap());
    let script =
        "500 fault section=n2; 5000 kill switch=N2; 5100 old_store switch=T; 10000 load section=s1 kw=1900";
    let network = json!({"no_store_count": true});
    let scenario = json!({"seed": 1, "duration_ms": 16_000, "skew_ms": 20, "stamp_ms": 2, "network": network, "events": events(script)});
    let scenario = Scenario::parse(&scenario.to_string(), &grid).unwrap();
    let outcome = Trial { grid: grid.clone(), scenario }.run(engine::<Healer>());
    assert!(outcome.failure.is_none(), "{:?}", outcome.failure);
    let in_time = outcome.records.iter().filter(|record| (10_000.0..15_000.0).contains(&record.t));
    let opened = in_time.filter_map(|record| match record.ev {
        Ev::Position { switch, to: Position::Open, .. } => Some(grid.switches()[switch].id.as_str()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(opened), ["T"]);
}

/// L is dead, so whichever of its neighbours restarts gets no key.
#[test]
fn a_switch_with_no_key_sends_word_of_an_excess_down_to_the_tie() {
    for (sources, [breaker_kw, trunk_kw]) in
        [("N; S", [1000, 5000]), ("N; S", [5000, 1000]), ("N; S capacity_kw=1000", [5000, 5000])]
    {
        for (lateral_on, restarted) in [("b1", "BB"), ("b2", "B1")] {
            for other in ["BC N c1", "BC S c1", "AC S c1"] {
                let switches = format!(
                    "BA N a1 5000; A1 a1 a2; T a2 b2; B1 b1 b2 rating_kw={trunk_kw}; BB S b1 {breaker_kw}; L {lateral_on} l; {other} 5000"
                );
                let grid = grid(sources, "a1 100; a2 100; b1 100; b2 100; c1 100; l 100", &switches);
                let events = format!(
                    "500 fault section=a1; 4000 kill switch=L; 4100 kill switch={restarted} for_ms=500; 12000 load section=a2 kw=1800"
                );
                for run in play(&grid, &events, 25_000) {
                    assert_eq!(run.moves_since(4000), ["opens T"], "{sources}; {switches}");
                    assert_eq!(run.dark_at(17_000), ["a1", "a2"], "{sources}; {switches}");
                }
            }
        }
    }
}

#[test]
fn a_tie_that_restarts_still_knows_what_it_gave_up() {
    let grid = grid("N; S", "a1 100; a2 100; b1 100", "BA N a1 5000; A1 a1 a2; T a2 b1; BB S b1 700");
    for restarts in [
        "15000 kill switch=T for_ms=500",
        "15000 kill switch=T for_ms=500 disk=empty",
        "15000 kill switch=T for_ms=500; 15540 kill switch=T for_ms=500",
        "15000 kill switch=T for_ms=500; 15000 kill switch=A1 for_ms=500",
        "15000 kill switch=T for_ms=500; 15000 kill switch=BB for_ms=500",
        "15000 kill switch=T for_ms=500; 18000 kill switch=A1 for_ms=500; 18000 kill switch=BB for_ms=500; 21000 kill switch=T for_ms=500",
        "300000 kill switch=T for_ms=100000; 600000 kill switch=T for_ms=500",
    ] {
        let events = format!(
            "500 fault section=a1; 8000 load section=a2 kw=1500; {restarts}; 800000 load section=a2 kw=100"
        );
        for run in play(&grid, &events, 930_000) {
            assert_eq!(run.moves_since(8000), ["opens T", "closes T"], "{restarts}");
            assert_eq!(run.moves_since(900_000), ["closes T"], "{restarts}");
        }
    }
}

#[test]
fn a_source_is_relieved_in_time_behind_a_cut_that_is_not_made() {
    let switches = "BA N a1 5000; A1 a1 a2; A2 a2 a3 operate_ms=1000; T a3 b1 operate_ms=1000; BB S b1 5000; BC S c1 5000";
    let grid = grid("N; S capacity_kw=1000", "a1 100; a2 200; a3 100; b1 100; c1 400", switches);
    for load in ["section=a2 kw=1500", "section=a2 kw=500", "section=c1 kw=700"] {
        let events = format!("500 fault section=a1; 5000 jam switch=A2; 11000 load {load}");
        for run in play(&grid, &events, 16_500) {
            assert!(run.dark_at(16_000).contains(&"a2"), "{load}");
        }
    }
}

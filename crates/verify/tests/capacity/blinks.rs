//! Relief waits neither for an overdue close nor for a silent tie.

use crate::play::{grid, play};
use serde_json::Value;

const L3_IS_OVERDUE: &str =
    "100 open switch=L3; 1500 fault section=a1; 5000 sluggish switch=L3 delay_ms=40000; 6000 close switch=L3";

/// T picks up a2, a3 and the spur as far as L3.
fn spur(b1_kind: &str) -> Value {
    let switches = format!(
        "BA N a1 5000; A1 a1 a2; A2 a2 a3; T a3 b2; B1 b1 b2 kind={b1_kind}; BB S b1 850; L0 a3 l0; L1 l0 l1; L2 l1 l2; L3 l2 l3"
    );
    grid("N; S", "a1 100; a2 100; a3 100; b1 100; b2 100; l0 100; l1 100; l2 100; l3 100", &switches)
}

#[test]
fn the_nearest_device_that_can_break_fault_current_blinks_once_and_the_overload_stays_off() {
    for (b1_kind, blinker) in [("switch", "BB"), ("recloser", "B1")] {
        for section in ["l0", "b2"] {
            let events = format!("{L3_IS_OVERDUE}; 9000 load section={section} kw=550");
            for run in play(&spur(b1_kind), &events, 40_000) {
                let blink = [format!("opens {blinker}"), "opens T".into(), format!("closes {blinker}")];
                let moves = run.moves_since(9000);
                assert_eq!(moves[..3], blink, "{section}");
                assert!(moves[3..].iter().all(|it| !it.contains(blinker) && it != "opens T"), "{moves:?}");
                assert!(run.dark_at(40_000).contains(&"l0"), "{moves:?}");
            }
        }
    }
}

#[test]
fn a_breaker_that_may_not_close_again_does_not_blink() {
    let events = format!("{L3_IS_OVERDUE}; 7000 automation_off switch=BB; 9000 load section=l0 kw=550");
    for run in play(&spur("switch"), &events, 13_900) {
        assert_eq!(run.moves_since(9000), [""; 0]);
    }
}

#[test]
fn a_switch_relieves_its_own_overload_though_its_tie_died_as_it_closed() {
    let switches = "BA N a1 4000; A1 a1 a2; A2 a2 a3 rating_kw=300; T a2 b1; BB S b1 4000";
    let grid = grid("N; S", "a1 100; a2 100; a3 100; b1 100", switches);
    for run in play(&grid, "1000 fault section=a1; 1700 kill switch=T; 12000 load section=a3 kw=600", 25_000)
    {
        assert_eq!((run.dark_at(12_000), run.dark_at(17_000)), (vec!["a1"], vec!["a1", "a3"]));
    }
}

#[test]
fn the_switch_above_a_silent_tie_opens_and_stays_open_until_that_answers() {
    let grid = grid(
        "N; S",
        "a1 100; a2 100; b1 100; b2 100",
        "BA N a1 4000; A1 a1 a2; T a2 b2; B1 b1 b2; BB S b1 600",
    );
    let events = "1000 fault section=a1; 5000 kill switch=T for_ms=30000; 9000 load section=a2 kw=500";
    for run in play(&grid, events, 45_000) {
        assert_eq!(run.dark_at(14_000), ["a1", "a2", "b2"]);
        assert_eq!(run.dark_at(34_900), ["a1", "a2", "b2"]);
        assert_eq!(run.moves_since(9000).iter().filter(|it| *it == "opens B1").count(), 1);
        assert_eq!(run.dark_at(45_000), ["a1", "a2"]);
    }
}

#[test]
fn a_silent_tie_that_stands_open_costs_its_backup_nothing() {
    let grid = grid(
        "N; S",
        "a1 100; a2 100; b1 100; b2 100",
        "BA N a1 4000; A1 a1 a2; T a2 b2; B1 b1 b2; BB S b1 600",
    );
    for run in play(&grid, "5000 kill switch=T; 9000 load section=b2 kw=700", 25_000) {
        assert_eq!(run.moves_since(0), [""; 0]);
    }
}

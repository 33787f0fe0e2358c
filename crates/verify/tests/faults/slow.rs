//! A switch that is too slow for the deadline delays only the line that no quicker switch can part from it.

use crate::play::{grid, play};
use serde_json::Value;

/// A trunk of five sections with a tie at its end. The middle one has a lateral with a tie, and a spur with none.
fn feeder(slow: &[&str], operate_ms: u32) -> Value {
    let mut grid = grid(
        "N; S; W",
        "a1 100; a2 100; a3 100; a4 100; a5 100; l 100; p 100; b1 100; c1 100",
        "BA N a1 5000; A1 a1 a2; A2 a2 a3; A3 a3 a4; A4 a4 a5; T a5 b1; BB S b1 5000;
         P a3 p; L a3 l; TL l c1; BC W c1 250",
    );
    for switch in grid["switches"].as_array_mut().unwrap() {
        if slow.iter().any(|&id| switch["id"] == id) {
            switch["operate_ms"] = operate_ms.into();
        }
    }
    grid
}

#[test]
fn the_line_beyond_the_nearest_quick_switches_is_back_in_time() {
    let cases: [(&[&str], &str, &[&str]); 4] = [
        (&["A4"], "a5", &["a4", "a5"]),
        (&["A3"], "a4", &["a3", "a4", "p"]),
        (&["A3"], "a3", &["a3", "a4", "p"]),
        (&["A3", "A4"], "a5", &["a3", "a4", "a5", "p"]),
    ];
    for (slow, fault, waiting) in cases {
        for run in play(&feeder(slow, 6000), &format!("0 fault section={fault}"), 15_000) {
            assert_eq!(run.dark_at(5000), waiting, "{slow:?}");
            assert_eq!(run.dark_at(9000), if fault == "a3" { vec![fault, "p"] } else { vec![fault] });
        }
    }
}

#[test]
fn no_further_switch_opens_where_nothing_would_be_late() {
    for run in play(&feeder(&["A4"], 2500), "0 fault section=a5", 15_000) {
        assert_eq!(run.moves_since(0), ["opens BA", "opens A4", "closes BA"]);
    }
    for run in play(&feeder(&["A3"], 6000), "0 fault section=a4", 15_000) {
        assert!(!run.moves_since(0).contains(&"opens P".to_owned()));
    }
}

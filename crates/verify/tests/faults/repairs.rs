//! A repair report clears its own section, and no fault further down.

use crate::play::grid;
use crate::story::{Gear, story};
use larkspur_grid::Position::Closed;

#[test]
fn a_repair_waits_for_word_of_a_fault_behind_any_number_of_blind_switches() {
    let switches = "BA N a1 5000; A1 a1 a2 operate_ms=50; A2 a2 a3; A3 a3 a4 operate_ms=1000";
    let grid = grid("N", "a1 100; a2 100; a3 100; a4 100", switches);
    for slow in [r#"["A1","A2"]"#, r#"["A2","A3"]"#] {
        for seed in 0..60 {
            let script = format!(
                "100 blind switch=A1 known=false; 100 blind switch=A2 known=false; 900 slow between={slow} delay_ms=800;
                 1000 fault section=a4; {} repair section=a1",
                1090 + 5 * seed
            );
            assert!(story(&grid, Gear::Direct, seed, &script, 8000).located().contains(&"a4"));
        }
    }
}

/// No repair counts in the first second of an outage, so this word is later than that.
#[test]
fn a_repair_waits_for_word_from_below_that_takes_over_a_second() {
    let switches = "BA N a1 5000; A1 a1 a2 operate_ms=50; A2 a2 a3; A3 a3 a4 operate_ms=1000";
    let grid = grid("N", "a1 100; a2 100; a3 100; a4 100", switches);
    for slow in [r#"["A1","A2"]"#, r#"["A2","A3"]"#] {
        for seed in 0..30 {
            let script = format!(
                "100 blind switch=A1 known=false; 100 blind switch=A2 known=false; 900 slow between={slow} delay_ms=1500;
                 1000 fault section=a4; {} repair section=a1",
                1090 + 40 * seed
            );
            let story = story(&grid, Gear::Direct, seed, &script, 8000);
            assert!(story.located().contains(&"a4"), "{script}");
            let closed_ms = story.moves("BA", Closed)[0];
            assert!(
                closed_ms > 2500.0,
                "BA closed at {closed_ms} ms, before word of a4 could come: {script}"
            );
        }
    }
}

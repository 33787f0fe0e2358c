//! A close in the dark frees only the line that it joins. A4 stands open as it lands, so a4 and a5 stay an operator's.

use super::{line, play, run};
use larkspur_check::{Promise, check};
use larkspur_core::Healer;
use larkspur_lab::simulate;
use larkspur_verify::Trial;
use serde_json::{Value, json};
use std::path::Path;

/// `after_ms` after that switch is told to close.
fn on_close_of(switch: &str, after_ms: u32, more: Value) -> Value {
    let mut fields = json!({"on": {"ev": "command", "switch": switch, "to": "closed"}, "after_ms": after_ms});
    fields.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    fields
}

#[test]
fn word_of_a_join_outlasts_a_restart_of_the_switch_that_makes_it() {
    for (after_ms, for_ms) in [(100, 100), (100, 600), (395, 300)] {
        let kill = on_close_of("A2", after_ms, json!({"for_ms": for_ms}));
        let held = "1100 open A2; 2000 open A4; 4000 release A4";
        let events = format!("{held}; 3000 source_off SA; 7000 close A2; 7000 kill A2 {kill}");
        let (story, _) = play(json!({"seed": 1}), &line(5), &events);
        assert_eq!(story.moves_from(7000.0), ["A2 closed"], "{kill}");
        assert!(story.has_said("stays dark until an operator closes A4"), "{kill}");
    }
}

#[test]
fn a_switch_that_opens_between_two_joins_takes_no_leave_from_the_second() {
    let first = "1100 open A3; 2500 open A2; 4000 close A3; 5500 open A4; 7000 release A4";
    let story = run(&line(5), &format!("{first}; 8000 source_off SA; 12000 close A2"));
    assert_eq!(story.moves_from(12_000.0), ["A2 closed"]);
    assert!(story.has_said("stays dark until an operator closes A4"));
}

#[test]
fn a_switch_whose_driver_shows_its_opening_after_word_of_the_join_takes_no_leave() {
    let network = json!({"relay_lines": "ordinary"});
    for (seed, after_ms) in (0..12).flat_map(|seed| [370, 385, 395].map(|ms| (seed, ms))) {
        let scenario = json!({"seed": seed, "skew_ms": 100, "stamp_ms": 35, "network": network});
        let pull = on_close_of("A3", after_ms, json!({}));
        let join = format!("2000 open A3; 5000 source_off SA; 9000 close A3; 9000 hand_open A4 {pull}");
        let (story, _) = play(scenario, &line(5), &format!("{join}; 13000 release A4"));
        let moves = story.moves_from(9000.0);
        assert!(moves.contains(&"A3 closed") && !moves.contains(&"T closed"), "seed {seed}, {after_ms} ms");
    }
}

#[test]
fn word_of_a_close_that_lit_its_line_is_not_told_in_a_later_outage() {
    let kill = on_close_of("A3", 100, json!({"for_ms": 6000}));
    let missed = format!("1100 open A3; 3000 close A3; 3000 kill A3 {kill}; 6000 source_off SA");
    let (story, _) = play(json!({"seed": 1}), &line(5), &format!("{missed}; 7000 open A4; 14000 release A4"));
    assert!(story.moves_from(9000.0).contains(&"T closed"), "{story:?}");
}

/// W2, W3 and W4 are blind, and W4 has no load. So the fault can't be located in time, and only Holds is judged.
#[test]
fn a_close_in_held_line_joins_no_outage_that_three_blind_switches_have_missed() {
    let folder = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/orders/three-blind-switches"));
    let mut trial = Trial::read(&folder.join(Trial::GRID_FILE), &folder.join(Trial::SCENARIO_FILE)).unwrap();
    for _ in 0..10 {
        let records = simulate::<Healer>(&trial.grid, &trial.scenario).unwrap();
        let report = check(&trial.grid, &trial.scenario, &records);
        let holds = report.verdict(Promise::Holds);
        assert!(holds.held > 0 && holds.broken == 0, "seed {}\n{report}", trial.scenario.seed);
        trial.scenario.seed += 1;
    }
}

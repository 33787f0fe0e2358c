//! A switch that opens in an outage which is over before its question can be answered.

use super::{line, play, run, run_with, with, with_lateral};
use serde_json::{Value, json};

/// The link to the switch above is so slow that no answer about a short outage can come from the dark.
const SLOW: &str = r#"500 slow - {"between":["A2","A3"],"delay_ms":350}"#;

fn reclosing() -> Value {
    with(line(4), "A1", "reclose_ms", json!([300, 2000]))
}

#[test]
fn its_line_is_restored_if_a_source_only_dipped() {
    for opens_at in (3050..3600).step_by(100) {
        let dip = r#"3000 source_off SA {"for_ms":600}"#;
        let story = run(&line(4), &format!("{SLOW}; {dip}; {opens_at} trip A3; 8000 release A3"));
        assert_eq!(story.answers, ["A3 release: done"], "{opens_at}");
        assert_eq!(story.moves_from(8000.0).len(), 1, "{opens_at}");
    }
}

#[test]
fn its_line_is_restored_if_the_dip_came_just_after_a_hold_had_ended() {
    let relit = r#"300 open A1; 3000 close A1; 3150 source_off SA {"for_ms":600}"#;
    let story = run(&line(4), &format!("{SLOW}; {relit}; 3600 trip A3; 8000 release A3"));
    assert_eq!(story.moves_from(8000.0).len(), 1);
}

#[test]
fn its_line_is_restored_if_a_recloser_only_cleared_a_fault() {
    let fault = r#"3000 fault a1 {"trips":1}"#;
    let story = run(&reclosing(), &format!("{SLOW}; {fault}; 3300 trip A3; 8000 release A3"));
    assert_eq!(story.moves_from(8000.0).len(), 1);
}

#[test]
fn its_line_is_left_to_an_operator_if_a_person_caused_the_outage() {
    let troubles = [
        SLOW,
        r#"2000 pause A3 {"for_ms":3000}"#,
        r#"2000 pause A3 {"for_ms":6000}"#,
        r#"4500 kill A1 {"for_ms":100}; 2000 pause A3 {"for_ms":5500}"#,
        r#"4500 source_off SA {"for_ms":300}; 2000 pause A3 {"for_ms":5500}"#,
        r#"1000 dead_voltage_sensor A3 {"section":"a2","known":false}"#,
    ];
    for (held, trouble) in ["A1", "A2"].into_iter().flat_map(|held| troubles.map(|it| (held, it))) {
        let outage = format!("3000 trip {held}; 3100 trip A3; 3150 close {held}");
        let events = format!("{trouble}; {outage}; 12000 release A3");
        let (story, _) = play(json!({"seed": 1}), &line(4), &events);
        assert_eq!(story.moves_from(0.0), [format!("{held} closed")], "{events}");
    }
}

#[test]
fn its_line_is_restored_if_the_controllers_only_moved_its_supply_to_another_feeder() {
    let grid = with_lateral(line(3), "x", "a3", 100);
    // X's question comes only after the key has gone to T, which closes at once.
    let slow = ["A3", "T"].map(|to| format!(r#"500 slow - {{"between":["X","{to}"],"delay_ms":150}}"#));
    let transfer = format!(r#"{}; 1000 transfer A3 {{"to":"T"}}"#, slow.join("; "));
    let dark_at = run(&grid, &transfer).moves[0].0 as u32;
    for opens_at in [50, 200, 350].map(|ms| dark_at + ms) {
        let story = run(&grid, &format!("{transfer}; {opens_at} trip X; 8000 release X"));
        assert_eq!(story.moves_from(0.0), ["A3 open", "T closed", "X closed"], "{opens_at}");
        assert!(!story.has_said("a person may have"), "{story:?}");
    }
}

#[test]
fn its_line_is_left_to_an_operator_if_a_person_moved_its_supply_to_another_feeder() {
    let grid = with_lateral(line(3), "x", "a3", 100);
    let troubles = [
        r#"500 slow - {"between":["A3","X"],"delay_ms":350}"#,
        r#"2000 pause X {"for_ms":4000}"#,
        r#"1000 dead_voltage_sensor T {"section":"a3","known":false}"#,
    ];
    for (held, trouble) in ["A2", "A3"].into_iter().flat_map(|held| troubles.map(|it| (held, it))) {
        let events = format!("{trouble}; 3000 trip {held}; 3100 trip X; 3400 close T; 12000 release X");
        let (story, _) = play(json!({"seed": 1}), &grid, &events);
        assert!(!story.moves_from(0.0).contains(&"X closed"), "{events}: {story:?}");
    }
}

#[test]
fn voltage_in_a_held_island_shows_nothing_of_the_way() {
    let mut grid = line(4);
    grid["sections"][3]["der_kw"] = 900.into();
    for opens_at in [3500, 4000, 4400] {
        let island = r#"0 solar a4 {"kw":900,"island_ms":1900}; 3000 trip A1"#;
        let (story, _) = play(
            json!({"seed": 1}),
            &grid,
            &format!("{island}; {opens_at} open A3; 6000 close A1; 12000 release A3"),
        );
        assert_eq!(story.moves_from(0.0), ["A3 open", "A1 closed"], "{opens_at}");
    }
}

#[test]
fn a_close_in_the_dark_joins_the_outage_that_it_lands_in_whatever_came_while_it_travelled() {
    let grid = with(line(4), "A3", "operate_ms", 1000.into());
    let story = run(&grid, "300 open A3; 2000 open A1; 4000 fault a1; 6000 close A3; 6400 close A1");
    assert_eq!(story.moves_from(6000.0)[0], "A1 closed");
    assert!(!story.has_said("a person may have"), "{story:?}");
    assert!(story.moves_from(6000.0).ends_with(&["A3 closed", "T closed"]), "{story:?}");
}

/// A late relay can't tell which came first, and either way a close in the dark leaves the line to the controllers.
#[test]
fn a_release_brings_back_line_whose_source_failed_just_as_the_switch_opened() {
    for (seed, lost_at) in (1..=4).flat_map(|seed| [3250, 3300, 3350].map(|ms| (seed, ms))) {
        let relay = json!({"seed": seed, "skew_ms": 100, "stamp_ms": 35});
        let story =
            run_with(relay, &line(4), &format!("3000 open A3; {lost_at} source_off SA; 4300 release A3"));
        assert_eq!(story.answers, ["A3 open: done", "A3 release: done"], "{seed} {lost_at}");
        assert!(story.moves_from(4300.0).contains(&"T closed"), "{seed} {lost_at}: {story:?}");
    }
}

//! An approval covers what was advised, for a minute, whatever restarts or is refused meanwhile.

use super::{NONE, line, run, run_with, with, with_lateral};
use serde_json::json;

const BOTH_ADVISE: &str = "0 advise_only A1; 0 advise_only B1; 1000 fault a1; 3000 approve A1";

#[test]
fn a_tag_or_a_hold_that_is_lifted_after_an_approval_needs_a_new_one() {
    for (guard, lift) in [("tag a2", "untag a2"), ("open T", "release T")] {
        let events = format!("0 advise_only A1; 1000 fault a1; 2000 {guard}; 6000 approve A1; 20000 {lift}");
        assert_eq!(run(&line(3), &events).moves_from(20_000.0), NONE);
        assert_ne!(run(&line(3), &format!("{events}; 20010 approve A1")).moves_from(20_000.0), NONE);
    }
}

#[test]
fn a_delayed_approval_covers_no_lift_or_repair_since_its_first_asking() {
    for (before, since) in [
        ("1000 fault a1; 2000 tag a2", "untag a2"),
        ("1000 fault a1; 2000 tag a3", "untag a3"),
        ("1000 fault a1; 2000 open T", "release T"),
        ("1000 fault a3", "repair a3"),
    ] {
        for (comes_at, age_ms) in [(10_300, 600), (16_000, 6100), (16_000, 9000)] {
            let events = format!("0 advise_only A1; {before}; 10000 {since}");
            let late = format!(r#"{events}; {comes_at} approve A1 {{"age_ms":{age_ms}}}"#);
            assert_eq!(run(&line(3), &late).moves_from(10_000.0), NONE, "{late}");
        }
        let timely =
            format!(r#"0 advise_only A1; {before}; 10000 {since}; 16000 approve A1 {{"age_ms":4000}}"#);
        assert_ne!(run(&line(3), &timely).moves_from(10_000.0), NONE, "{timely}");
    }
}

#[test]
fn an_approval_that_is_held_up_on_its_way_down_the_feeder_covers_no_lift_meanwhile() {
    let events =
        r#"0 advise_only A1; 1000 fault a1; 2000 open T; 9900 cut link {"between":["A1","A2"],"for_ms":900}"#;
    let story = run(&line(3), &format!("{events}; 10000 approve A1; 10400 release T"));
    assert!(story.answers.contains(&"A1 approve: done".into()));
    assert!(!story.moves_from(10_000.0).contains(&"T closed"));
}

#[test]
fn an_approval_that_a_switch_in_the_outage_cannot_date_for_its_restart_is_refused() {
    let events =
        r#"0 advise_only A1; 1000 fault a1; 6000 kill A2 {"for_ms":500}; 9000 approve A1 {"age_ms":4000}"#;
    let story = run(&line(3), events);
    assert_eq!(story.answers[1], "A1 approve: unreachable");
    assert!(story.has_said("A2 has restarted"));
    assert_eq!(story.moves_from(5000.0), NONE);
    assert_ne!(run(&line(3), &format!("{events}; 15000 approve A1")).moves_from(15_000.0), NONE);
}

#[test]
fn an_approval_that_a_repair_has_ended_does_not_come_back_with_a_restart() {
    for id in ["A2", "T"] {
        let restart = format!(r#"15000 kill {id} {{"for_ms":300}}"#);
        let events = format!("0 advise_only A1; 1000 fault a2; 3000 approve A1; 8000 repair a2; {restart}");
        assert_eq!(run(&line(2), &events).moves_from(8000.0), NONE);
    }
}

#[test]
fn an_approval_that_is_refused_leaves_the_one_that_was_done() {
    let events =
        format!(r#"{BOTH_ADVISE}; 5000 kill P {{"for_ms":5000}}; 6000 approve A1; 15000 approve B1"#);
    let story = run(&with_lateral(line(3), "p", "a1", 100), &events);
    assert!(story.answers.contains(&"A1 approve: unreachable".into()));
    assert_eq!(story.moves_from(15_000.0), ["T closed"]);
}

#[test]
fn a_tie_that_restarts_takes_up_its_approval_again() {
    let story = run(&line(3), &format!(r#"{BOTH_ADVISE}; 6000 kill T {{"for_ms":300}}; 14000 approve B1"#));
    assert_eq!(story.moves_from(14_000.0), ["T closed"]);
}

#[test]
fn a_new_outage_within_a_minute_of_an_approval_asks_for_another() {
    let mut grid = with_lateral(line(2), "b2", "b1", 100);
    grid["sources"].as_array_mut().unwrap().push(json!({"id": "SC"}));
    grid["sections"].as_array_mut().unwrap().push(json!({"id": "c1", "load_kw": 100}));
    grid["switches"].as_array_mut().unwrap().extend([
        json!({"id": "C1", "ends": ["SC", "c1"], "kind": "breaker", "normal": "closed", "rating_kw": 9000}),
        json!({"id": "U", "ends": ["a2", "c1"], "kind": "switch", "normal": "open"}),
    ]);
    let grid = with(grid, "T", "ends", json!(["a2", "b2"]));
    let story = run(
        &grid,
        "0 advise_only A1; 0 open T; 1000 fault a1; 3000 approve A1; 8000 release T; 9000 fault b1",
    );
    assert!(!story.has_said("still working") && !story.has_said("Approve at B1"), "{story:?}");
}

#[test]
fn an_approval_with_automation_off_is_refused() {
    let story = run(&line(3), "0 automation_off A1; 1000 fault a1; 5000 approve A1");
    assert_eq!(story.answers[1], "A1 approve: held_open");
}

#[test]
fn a_switch_with_one_failed_voltage_sensor_opens_on_an_approval() {
    for (section, fault, restored) in
        [("a2", "a2", "A1 closed"), ("a1", "a2", "A1 closed"), ("a2", "a1", "T closed")]
    {
        let sensor = format!(r#"500 dead_voltage_sensor A2 {{"section":"{section}","known":true}}"#);
        let story =
            run(&line(2), &format!("0 advise_only A1; {sensor}; 2000 fault {fault}; 6000 approve A1"));
        assert_eq!(story.moves_from(0.0), ["A2 open", restored]);
    }
}

#[test]
fn an_open_switch_closes_on_an_approval_into_a_side_whose_voltage_its_neighbour_reads() {
    let start = r#"0 advise_only A1; 500 dead_voltage_sensor T {"section":"a2","known":true}; 2000 fault a1"#;
    assert_eq!(run(&line(2), &format!("{start}; 6000 approve A1")).moves_from(0.0), ["A2 open", "T closed"]);
}

#[test]
fn an_approval_covers_no_later_outage_on_a_side_whose_voltage_sensor_has_failed() {
    let start = r#"0 advise_only A1; 500 dead_voltage_sensor T {"section":"a3","known":true}"#;
    let story = run(&line(3), &format!("{start}; 2000 fault a1; 6000 approve A1; 12000 fault a2"));
    assert_eq!(story.moves_from(0.0), ["A2 open", "T closed"]);
}

#[test]
fn a_tag_or_a_hold_that_is_lifted_just_after_an_approval_needs_a_new_one() {
    // T is next to a6, and several hops from a3.
    for (set, lift) in [("tag a6", "untag a6"), ("tag a3", "untag a3"), ("open T", "release T")] {
        let start = format!("0 advise_only A1; 1000 fault a1; 4000 {set}; 8000 approve A1");
        let lift = format!(r#"8000 {lift} {{"after_ms":20,"on":{{"ev":"served","by":"A1"}}}}"#);
        let story = run(&line(6), &format!("{start}; {lift}"));
        let unlifted = run(&line(6), &start);
        assert!(
            story.moves_from(0.0).iter().all(|moved| unlifted.moves_from(0.0).contains(moved)),
            "{story:?}"
        );
    }
}

/// The backup has two sections, so that b1 is not beside the tie, and a spur.
fn long_backup(rating_kw: u32) -> serde_json::Value {
    let grid = with_lateral(with_lateral(line(3), "b2", "b1", 100), "x", "b1", 300);
    with(with(grid, "T", "ends", json!(["a3", "b2"])), "B1", "rating_kw", rating_kw.into())
}

#[test]
fn a_close_that_was_not_advised_needs_a_new_approval_whatever_makes_it_possible() {
    for (rating_kw, obstacle) in [
        (9000, r#"100 relay_tag T {"for_ms":13900}"#),
        (9000, "500 fault b1; 14000 repair b1"),
        (9000, r#"500 source_off SB {"for_ms":13500}"#),
        (9000, r#"100 local T {"for_ms":13900}"#),
        (9000, r#"100 tag b2 {"switch":"B2"}; 14000 untag b2 {"switch":"B2"}"#),
        (550, "14000 open X"),
    ] {
        for approval in [
            "6000 approve A1",
            r#"6000 approve A1; 18000 kill T {"for_ms":500}"#,
            r#"20000 approve A1 {"age_ms":6100}"#,
        ] {
            let events = format!("0 advise_only A1; {obstacle}; 3000 fault a1; {approval}; 30000 approve A1");
            let story = run(&long_backup(rating_kw), &events);
            let closed_at = story.moves.iter().find(|(_, moved)| moved == "T closed").map(|&(at, _)| at);
            assert!(closed_at > Some(30_000.0), "{events}: {story:?}");
        }
    }
}

#[test]
fn a_tie_that_was_not_advised_stays_open_while_the_advised_one_awaits_its_other_feeder() {
    let mut grid = line(3);
    grid["sources"].as_array_mut().unwrap().push(json!({"id": "SC"}));
    grid["sections"].as_array_mut().unwrap().push(json!({"id": "c1", "load_kw": 100}));
    grid["switches"].as_array_mut().unwrap().extend([
        json!({"id": "C1", "ends": ["SC", "c1"], "kind": "breaker", "normal": "closed", "rating_kw": 250}),
        json!({"id": "U", "ends": ["a3", "c1"], "kind": "switch", "normal": "open"}),
    ]);
    assert_eq!(
        run(&grid, &format!("{BOTH_ADVISE}; 8000 approve B1")).moves_from(0.0),
        ["A2 open", "T closed"]
    );
}

#[test]
fn an_approval_ends_at_a_switch_that_was_cut_off_when_its_feeder_was_stopped() {
    let cut = r#"5000 cut link {"between":["A3","T"],"for_ms":9000}"#;
    let events = format!(r#"{BOTH_ADVISE}; {cut}; 6000 automation_off A1 {{"all":true}}; 20000 approve B1"#);
    assert_eq!(run(&line(3), &events).moves_from(5000.0), NONE);
}

#[test]
fn one_approval_covers_a_close_whose_supply_another_advised_close_brings_back() {
    let events =
        "0 advise_only A1; 0 open T; 1000 fault a2; 3000 approve A1; 8000 repair a2; 12000 approve A1";
    assert_eq!(run(&line(3), events).moves_from(8000.0), ["A2 closed", "A3 closed"]);
}

#[test]
fn held_line_is_not_put_down_to_the_mode_after_a_computer_in_it_is_replaced() {
    for mode in ["advise_only", "automation_off"] {
        let replaced = r#"4000 kill A3 {"disk":"empty","for_ms":500}; 4000 new_store A3"#;
        for seed in 0..20 {
            let settings = json!({"seed": seed, "skew_ms": 0, "stamp_ms": 4});
            let story = run_with(settings, &line(4), &format!("0 {mode} A1; 1000 open A2; {replaced}"));
            let names_hold_first = story.sentences.iter().all(|sentence| sentence.starts_with("A2 is held"));
            assert!(story.has_said("A2 is held") && names_hold_first, "{story:?}");
        }
    }
}

#[test]
fn the_advice_for_a_fault_feeds_nothing_behind_a_hold() {
    let story = run(&line(4), "0 advise_only A1; 1000 open A3; 4000 fault a1");
    assert!(story.has_said("would open A2") && !story.has_said("close T"), "{story:?}");
}

//! A move that comes late: from a slow mechanism, or from a controller that was frozen.

use super::*;

/// The end of feeder A has a second tie, U.
fn two_ties() -> Value {
    let mut grid = line(2);
    grid["sources"].as_array_mut().unwrap().push(json!({"id": "SC"}));
    grid["sections"].as_array_mut().unwrap().push(json!({"id": "c1", "load_kw": 100}));
    grid["switches"].as_array_mut().unwrap().extend([
        json!({"id": "C1", "ends": ["SC", "c1"], "kind": "breaker", "normal": "closed", "rating_kw": 9000}),
        json!({"id": "U", "ends": ["a2", "c1"], "kind": "switch", "normal": "open"}),
    ]);
    grid
}

#[test]
fn a_slow_tie_keeps_its_island_until_it_lands() {
    for delay_ms in [500, 2000, 5000, 20_000] {
        let slow = format!(r#"{{"delay_ms":{delay_ms}}}"#);
        let story = run(&two_ties(), &format!("0 sluggish T {slow}; 0 sluggish U {slow}; 1000 fault a1"));
        let moves = story.moves_from(0.0);
        assert!(moves == ["A2 open", "T closed"] || moves == ["A2 open", "U closed"], "{story:?}");
    }
}

#[test]
fn the_handle_ends_a_slow_close_and_frees_its_island() {
    let events =
        r#"0 open A2; 0 sluggish T {"delay_ms":30000}; 1000 close T; 5000 hand_open T; 7000 close U"#;
    let story = run(&two_ties(), events);
    assert_eq!(story.answers[1..], ["T close: unreachable", "U close: done"]);
    assert_eq!(story.moves_from(1000.0), ["U closed"]);
}

#[test]
fn an_overdue_open_is_answered_as_unknown_and_the_next_order_is_served() {
    let story =
        run(&line(2), r#"0 sluggish A2 {"delay_ms":20000}; 1000 open A2; 1100 tag a2 {"switch":"A2"}"#);
    assert!(story.has_said("Outcome unknown"), "{story:?}");
    assert!(story.answers.contains(&"A2 tag: done".into()), "{story:?}");
    assert_eq!(story.moves_from(0.0), ["A2 open"], "it lands held, and nothing is fed behind it");
}

#[test]
fn no_tag_is_in_force_beside_a_close_that_may_yet_land() {
    let events = r#"0 open A2; 0 sluggish T {"delay_ms":20000}; 1000 close T; 4000 tag a2 {"switch":"T"}"#;
    let story = run(&line(2), events);
    assert!(story.answers.contains(&"T tag: unreachable".into()), "{story:?}");
    assert!(story.has_said("it is not confirmed"), "{story:?}");
}

#[test]
fn nothing_hunts_for_a_supply_below_a_breaker_whose_close_is_overdue() {
    let mut grid = line(3);
    let beside_a2 = json!({"id": "P", "ends": ["a1", "a2"], "kind": "switch", "normal": "open"});
    grid["switches"].as_array_mut().unwrap().push(beside_a2);
    let story = run(&grid, r#"0 sluggish A1 {"delay_ms":9000}; 1000 fault a3"#);
    assert_eq!(story.moves_from(2000.0), ["A1 closed"]);
}

#[test]
fn a_close_that_waits_behind_an_overdue_open_is_not_done_for_finding_the_switch_closed() {
    let slow = r#"100 sluggish A2 {"delay_ms":5000,"for_ms":3000}; 500 open A2"#;
    for hindrance in [r#"2100 kill A2 {"for_ms":300}"#, "100 kill A3; 3000 tag a2"] {
        let story = run(&line(3), &format!("{slow}; {hindrance}; 4900 close A2"));
        let is_done = story.answers.contains(&"A2 close: done".into());
        assert_eq!(is_done, story.moves_from(0.0).contains(&"A2 closed"), "{story:?}");
    }
}

#[test]
fn a_controller_that_has_never_seen_its_switch_at_rest_answers_orders() {
    let slow = r#"0 sluggish T {"delay_ms":20000}; 1000 fault a1; 5000 kill T {"for_ms":300}"#;
    let story = run(&line(2), &format!("{slow}; 10000 release T"));
    assert_eq!(story.answers, ["T release: done"]);
    assert!(story.answered_at[0] < 15_000.0, "{story:?}");
}

#[test]
fn an_overdue_close_is_still_the_reason_after_its_whole_feeder_has_restarted() {
    let kills = ["A1", "A2", "A3", "A4", "T", "B1"].map(|id| format!(r#"5000 kill {id} {{"for_ms":500}}"#));
    let events =
        format!(r#"0 sluggish T {{"delay_ms":60000}}; 1000 fault a1; {}; 13000 repair a1"#, kills.join(";"));
    for seed in 0..20 {
        let story = run_with(json!({"seed": seed, "skew_ms": 0, "stamp_ms": 4}), &line(4), &events);
        assert!(story.has_said("A move of T is overdue") && !story.has_said("does not answer"), "{story:?}");
    }
}

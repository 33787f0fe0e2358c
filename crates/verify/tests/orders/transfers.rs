//! `transfer` moves live load with one blink, or moves nothing.

use super::*;

const A2_TO_T: &str = r#"1000 transfer A2 {"to":"T"}"#;

fn blink_ms(story: &Story) -> f64 {
    story.moves[1].0 - story.moves[0].0
}

#[test]
fn a_transfer_blinks_its_load_once_and_another_brings_it_back() {
    let story = run(&line(4), &format!(r#"{A2_TO_T}; 9000 transfer T {{"to":"A2"}}"#));
    assert_eq!(story.moves_from(0.0), ["A2 open", "T closed", "T open", "A2 closed"]);
    assert_eq!(story.answers, ["A2 transfer: done", "T transfer: done"]);
    assert!(blink_ms(&story) < 1000.0, "{story:?}");
}

#[test]
fn a_transfer_that_is_in_effect_is_done_again_with_no_move() {
    let story = run(&line(3), &format!(r#"{A2_TO_T}; 9000 transfer A2 {{"to":"T"}}"#));
    assert_eq!(story.moves_from(9000.0), NONE);
    assert_eq!(story.answers, ["A2 transfer: done"; 2]);
}

#[test]
fn a_transfer_that_does_not_fit_moves_nothing_and_names_the_whole_shortfall() {
    let story = run(&with(line(5), "B1", "rating_kw", 250.into()), A2_TO_T);
    assert_eq!(story.moves_from(0.0), NONE);
    assert_eq!(story.answers, ["A2 transfer: no_capacity"]);
    assert!(story.has_said("250 kW short, at B1") && !story.has_said("unknown"), "{story:?}");
}

#[test]
fn a_transfer_holds_nothing_so_its_switch_takes_the_load_back_after_a_fault() {
    let story = run(&line(3), &format!("{A2_TO_T}; 9000 fault b1"));
    assert!(story.moves_from(9000.0).contains(&"A2 closed"), "{story:?}");
}

#[test]
fn a_transfer_within_one_source_need_not_fit_twice() {
    let mut grid = with(line(3), "B1", "ends", json!(["SA", "b1"]));
    grid["sources"] = json!([{"id": "SA", "capacity_kw": 420}]);
    let story = run(&grid, A2_TO_T);
    assert_eq!(story.moves_from(0.0), ["A2 open", "T closed"]);
    assert_eq!(story.answers, ["A2 transfer: done"]);
}

#[test]
fn a_breaker_can_hand_its_whole_feeder_to_another_of_a_full_source() {
    let mut grid = with(with(line(3), "B1", "ends", json!(["SA", "b1"])), "A1", "rating_kw", 300.into());
    grid["sources"] = json!([{"id": "SA", "capacity_kw": 400}]);
    let story = run(&grid, r#"1000 transfer A1 {"to":"T"}"#);
    assert_eq!(story.moves_from(0.0), ["A1 open", "T closed"]);
}

#[test]
fn whatever_would_stop_the_close_stops_the_opening() {
    let obstacles = [
        ("100 open T", "held_open"),
        ("100 tag a3", "held_open"),
        ("100 automation_off B1", "held_open"),
        ("100 local T", "switch_failed"),
        ("100 kill T", "unreachable"),
        ("100 kill B1", "unreachable"),
        ("100 open B1", "no_path"),
    ];
    for (obstacle, reason) in obstacles {
        let story = run(&line(3), &format!(r#"{obstacle}; 5000 transfer A2 {{"to":"T"}}"#));
        assert_eq!(story.moves_from(5000.0), NONE, "{obstacle}");
        assert_eq!(story.answers.last().unwrap(), &format!("A2 transfer: {reason}"), "{obstacle}: {story:?}");
    }
}

#[test]
fn a_pair_of_switches_that_makes_no_transfer_is_refused() {
    let grid = with_lateral(line(3), "x", "a1", 50);
    for (open, close) in [("X", "T"), ("A2", "A3")] {
        let story = run(&grid, &format!(r#"1000 transfer {open} {{"to":"{close}"}}"#));
        assert_eq!(story.moves_from(0.0), NONE);
        assert_eq!(story.answers, [format!("{open} transfer: no_path")]);
    }
}

#[test]
fn load_comes_back_to_its_switch_if_the_other_jams_and_the_answer_says_what_moved() {
    let story = run(&line(3), &format!("100 jam T; {A2_TO_T}"));
    assert_eq!(story.moves_from(0.0), ["A2 open", "A2 closed"]);
    assert_eq!(story.answers, ["A2 transfer: switch_failed"]);
    assert!(story.has_said("Outcome unknown: A2 has moved and is closed"), "{story:?}");
}

#[test]
fn a_switch_that_jams_does_not_open_after_its_refusal() {
    let story = run(&line(3), &format!(r#"100 jam A2 {{"for_ms":2500}}; {A2_TO_T}"#));
    assert_eq!(story.answers, ["A2 transfer: switch_failed"]);
    assert_eq!(story.moves_from(0.0), NONE);
}

#[test]
fn a_transfer_that_is_refused_just_as_its_way_clears_opens_nothing() {
    let (mut done, mut refused) = (0, 0);
    for released_ms in (3800..5100).step_by(50) {
        let story = run(&line(6), &format!("100 open T; {A2_TO_T}; {released_ms} release T"));
        if story.answers.contains(&"A2 transfer: done".into()) {
            done += 1;
        } else {
            assert_eq!(story.moves_from(0.0), NONE, "{released_ms}: {story:?}");
            refused += 1;
        }
    }
    assert!(done > 0 && refused > 0);
}

#[test]
fn a_transfer_that_a_person_cuts_in_two_names_that_hold_and_the_line_that_stays_dark() {
    let trip = r#"1000 trip A3 {"after_ms":11,"on":{"ev":"position","switch":"A2","to":"open"}}"#;
    let story = run(&line(3), &format!("{A2_TO_T}; {trip}"));
    assert_eq!(story.answers, ["A2 transfer: held_open"]);
    assert!(story.has_said("the line beyond A3 has lost its supply"), "{story:?}");
}

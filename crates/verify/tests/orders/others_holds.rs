//! An operator's close may feed line that another switch's hold keeps dark, but only if the hold is the older.

use super::{NONE, line, run, with, with_lateral};

#[test]
fn a_close_that_waited_in_a_frozen_controller_feeds_nothing_that_was_held_meanwhile() {
    for hold in ["open A2", "hand_open A1", "trip A2", "hand_open A2; 1200 open A3"] {
        let story = run(&line(3), &format!(r#"100 pause T {{"for_ms":2400}}; 200 close T; 1000 {hold}"#));
        assert_eq!(story.answers.last().unwrap(), "T close: held_open", "{hold}");
        assert_eq!(story.moves_from(2000.0), NONE, "{hold}");
    }
}

#[test]
fn a_delayed_close_feeds_nothing_whose_hold_a_second_crew_has_asked_for_since() {
    // The hold is on the island's boundary, or beyond an open switch.
    for first in ["0 open A2", "0 open A2; 1000 open A4"] {
        for again in ["open", "hand_open"] {
            let story =
                run(&line(5), &format!(r#"{first}; 4000 {again} A2; 6000 close T {{"age_ms":3000}}"#));
            assert_eq!(story.answers.last().unwrap(), "T close: held_open", "{first}, {again}");
            assert_eq!(story.moves_from(2000.0), NONE);
        }
    }
}

#[test]
fn the_refusal_names_the_newer_hold_and_a_new_close_is_done() {
    let story = run(&line(3), r#"2000 open A2; 4000 close T {"age_ms":3000}; 8000 close T"#);
    assert_eq!(story.answers[1..], ["T close: held_open", "T close: done"]);
    assert!(story.has_said("release A2 to end the hold. That may be newer than this order"));
}

#[test]
fn a_refused_close_leaves_nothing_to_an_operator() {
    let events = r#"2000 open A2; 3000 open A3; 4000 close T {"age_ms":3000}; 8000 release A2"#;
    assert_eq!(run(&line(3), events).moves_from(4000.0), ["A2 closed"]);
}

#[test]
fn a_delayed_close_in_the_dark_joins_nothing_that_was_held_since() {
    let story = run(&line(4), r#"0 open A3; 1000 open A2; 4000 open A4; 7000 close A3 {"age_ms":4000}"#);
    assert_eq!(story.answers[3], "A3 close: done", "the hold on A4 binds only what lies beyond it");
    let events = r#"0 open A3; 3000 open B1; 6000 close T {"age_ms":4000}"#;
    assert_eq!(run(&line(3), events).answers[2], "T close: held_open");
}

#[test]
fn a_delayed_close_feeds_line_behind_an_older_hold() {
    let story = run(&line(3), r#"0 open A2; 1000 open A2; 6000 close T {"age_ms":4000}"#);
    assert_eq!(story.moves_from(1000.0), ["T closed"]);
}

#[test]
fn a_close_that_follows_an_open_at_once_is_done_however_far_apart_the_switches_are() {
    let grid = with(line(20), "A2", "operate_ms", 50.into());
    let done_at = run(&grid, "1000 open A2").answered_at[0].ceil();
    assert_eq!(run(&grid, &format!("1000 open A2; {done_at} close T")).answers[1], "T close: done");
}

#[test]
fn a_close_that_is_held_up_does_not_rely_on_the_old_word_of_a_held_switch_that_is_cut_off() {
    let grid = line(5);
    let held_up = r#"0 open A2; 4900 pause B1 {"for_ms":3400}; 5000 close T"#;
    let story = run(&grid, &format!(r#"{held_up}; 6000 cut - {{"between":["A2","A3"]}}; 6100 open A2"#));
    assert_eq!(story.moves_from(1000.0), NONE);
}

#[test]
fn a_close_whose_time_runs_out_as_a_neighbour_restarts_is_answered_in_time() {
    let grid = with(line(3), "A3", "operate_ms", 5200.into());
    let story = run(&grid, r#"300 open A2; 1400 open A3; 2000 close T; 5500 kill B1 {"for_ms":650}"#);
    assert_eq!(story.answers[1], "T close: unreachable");
    assert!(story.answered_at[1] <= 7000.0);
}

#[test]
fn a_close_that_met_a_newer_hold_is_refused_in_time_while_its_second_try_waits_for_room() {
    let grid = with(with_lateral(line(3), "x", "b1", 200), "B1", "rating_kw", 400.into());
    let grid = with(grid, "X", "operate_ms", 5000.into());
    let story = run(&grid, r#"100 hand_open X; 1000 open A2; 3000 close T {"age_ms":2500}; 3600 close X"#);
    assert_eq!(story.answers[1], "T close: held_open");
    assert!(story.answered_at[1] <= 8000.0);
}

const PARTED: &str = "500 open A1; 1500 open A4; 2500 release A4";

#[test]
fn a_delayed_close_feeds_nothing_whose_hold_may_have_been_renewed_out_of_its_hearing() {
    let silences = [
        r#"4000 cut - {"between":["A1","A2"]}"#,
        r#"4000 cut - {"between":["A3","A4"]}"#,
        "4000 kill A2",
        r#"4000 cut - {"between":["A1","A2"],"for_ms":5000}; 8000 kill A1 {"for_ms":200}"#,
        r#"100 cut - {"between":["A1","A2"]}"#,
    ];
    let renewals = [
        r#"7000 open A1; 12000 close T {"age_ms":6000}"#,
        r#"5900 pause T {"for_ms":3500}; 6000 close T; 7000 hand_open A1"#,
    ];
    for silence in silences {
        for renewal in renewals {
            let story = run(&line(5), &format!("{PARTED}; {silence}; {renewal}"));
            assert_eq!(story.moves_from(4000.0), NONE, "{silence}; {renewal}");
        }
    }
}

#[test]
fn a_delayed_close_heeds_a_handle_that_was_pulled_while_the_held_switchs_controller_was_down() {
    let pulled = r#"6500 kill A1 {"for_ms":1000}; 7000 hand_open A1; 12000 close T {"age_ms":6000}"#;
    assert_eq!(run(&line(5), &format!("{PARTED}; {pulled}")).answers[3], "T close: held_open");
}

#[test]
fn a_close_that_a_silent_hold_has_stopped_is_done_when_it_is_asked_afresh() {
    let closes = r#"4000 kill A1; 12000 close T {"age_ms":6000}; 20000 close T"#;
    let story = run(&line(5), &format!("{PARTED}; {closes}"));
    assert_eq!(story.answers[3..], ["T close: held_open", "T close: done"]);
}

#[test]
fn a_delayed_close_is_done_once_a_hold_beyond_an_open_switch_has_said_that_it_is_older() {
    let grid = with_lateral(line(5), "spur", "a2", 100);
    let events = r#"3000 kill SPUR; 4000 open A1; 12000 close T {"age_ms":6000}"#;
    assert_eq!(run(&grid, &format!("{PARTED}; {events}")).moves_from(4000.0), ["T closed"]);
}

#[test]
fn a_hold_is_named_before_a_fault_that_is_also_in_the_way() {
    let story = run(&with_lateral(line(2), "spur", "a1", 100), "0 fault a1; 1500 hand_open SPUR");
    assert!(story.sentences.last().unwrap().starts_with("SPUR is held open"), "{story:?}");
}

#[test]
fn a_delayed_close_below_a_dead_controller_is_refused_in_its_name_and_not_for_an_older_hold() {
    for (above, reason, words) in [
        ("500 kill A2; 1500 fault a1", "unreachable", "The controller of A2 does not answer"),
        ("500 open A2; 3000 kill A2", "held_open", "A2 is held open"),
    ] {
        let closes = r#"8000 open A3; 17000 close T {"age_ms":3000}; 25000 close T"#;
        let story = run(&line(3), &format!("{above}; {closes}"));
        assert!(
            story.answers.ends_with(&[format!("T close: {reason}"), "T close: done".into()]),
            "{story:?}"
        );
        assert!(story.sentences.iter().any(|it| it.contains(words) && it.contains("ask close")), "{story:?}");
    }
}

/// A crew pulls A1's handle, and generation holds the line up for 1.9 s.
fn in_a_held_island(events: &str) -> super::Story {
    let mut grid = with(line(2), "A2", "operate_ms", 1000.into());
    grid["sections"][1]["der_kw"] = 100.into();
    run(&grid, &format!(r#"0 solar a2 {{"kw":100,"island_ms":1900}}; 2000 hand_open A1; {events}"#))
}

#[test]
fn an_open_that_lands_in_an_island_after_a_restart_is_no_trip() {
    let story = in_a_held_island(r#"2200 open A2; 2400 kill A2 {"for_ms":200}; 10000 release A2"#);
    assert_eq!(story.moves_from(0.0), ["A2 open"]);
}

#[test]
fn a_census_in_an_island_spares_none_of_it() {
    let restarts = r#"2100 kill A1 {"for_ms":200}; 2100 kill A2 {"for_ms":600}"#;
    let slow = r#"0 slow - {"between":["A2","T"],"delay_ms":90}"#;
    assert_eq!(in_a_held_island(&format!("{slow}; {restarts}; 9000 hand_open A2")).moves_from(0.0), NONE);
}

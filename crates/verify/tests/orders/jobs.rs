//! A step of planned work ends only its holder's share of a hold, and its close overrules no other hold.

use super::{NONE, Story, line, run_with, with};
use serde_json::json;

/// `ANA` and `BO` stand for those crews' work on a2 and a3. It runs behind drivers.
fn run(events: &str) -> Story {
    let events = events
        .replace("ANA", r#""holder":"Ana","sections":["a2"]"#)
        .replace("BO", r#""holder":"Bo","sections":["a3"]"#);
    run_with(json!({"seed": 1, "skew_ms": 0, "stamp_ms": 4}), &line(4), &events)
}

fn last_answer(story: &Story) -> &str {
    story.answers.last().unwrap()
}

#[test]
fn only_its_holder_ends_a_share_and_a_restart_loses_none() {
    for disk in ["kept", "old", "empty", "corrupt"] {
        let story = run(&format!(
            r#"0 open A2 {{ANA}}; 2000 kill A2 {{"disk":"{disk}","for_ms":500}};
               10000 close A2 {{"holder":"Bo","sections":["a2"]}}; 15000 close A2 {{ANA}}"#
        ));
        assert_eq!(story.answers[1..], ["A2 close: held_open", "A2 close: done"], "{disk}");
    }
}

#[test]
fn the_switch_between_two_crews_is_held_until_both_have_left() {
    let story = run(
        "0 open A3 {ANA}; 2000 open A3 {BO}; 4000 close A3 {ANA}; 6000 release A3 {BO}; 8000 close A3 {ANA}",
    );
    assert_eq!(story.answers[2..], ["A3 close: held_open", "A3 release: done", "A3 close: done"]);
}

#[test]
fn a_hold_by_hand_outlasts_a_job_whichever_came_first() {
    for holds in
        ["0 open A2 {ANA}; 2000 open A2", "0 open A2; 2000 open A2 {ANA}", "0 trip A2; 2000 open A2 {ANA}"]
    {
        let restart = r#"4000 kill A2 {"disk":"empty","for_ms":500}"#;
        let story = run(&format!("{holds}; {restart}; 10000 close A2 {{ANA}}; 12000 release A2 {{ANA}}"));
        assert_eq!(story.moves_from(2000.0), NONE, "{holds}");
        assert_eq!(last_answer(&story), "A2 release: done");
    }
}

#[test]
fn a_hold_whose_store_was_replaced_counts_as_set_by_hand() {
    for store in ["new_store", "old_store"] {
        let story = run(&format!("0 open A2 {{ANA}}; 3000 {store} A2; 15000 close A2 {{ANA}}"));
        assert_eq!(
            (last_answer(&story), story.moves_from(3000.0)),
            ("A2 close: held_open", NONE.into()),
            "{store}"
        );
    }
}

#[test]
fn a_jobs_close_feeds_nothing_that_another_hold_darkened_whoever_is_silent() {
    let work = r#"{"holder":"Bo","sections":["a4"]}"#;
    for trouble in [
        "4000 load a1 {\"kw\":100}",
        "4000 kill A2",
        "4000 pause A3",
        "4000 new_store A2",
        "4000 old_store A2",
    ] {
        let story = run(&format!("0 open A2; 2000 open T {work}; {trouble}; 15000 close T {work}"));
        assert_eq!(story.moves_from(2000.0), NONE, "{trouble}");
    }
    let story = run(&format!("0 open A2; 2000 open T {work}; 5000 close T {work}; 9000 close T"));
    assert_eq!(story.answers[2..], ["T close: held_open", "T close: done"]);
    assert!(story.has_said("the job has left it so"));
}

#[test]
fn a_jobs_close_that_has_not_begun_gives_way_to_a_new_share() {
    let story = run(r#"0 open A2 {ANA}; 2900 pause A1 {"for_ms":1500}; 3000 close A2 {ANA}; 3500 open A2"#);
    assert_eq!(story.answers[1..], ["A2 close: held_open", "A2 open: done"]);
    assert_eq!(story.moves_from(2000.0), NONE);
}

#[test]
fn a_step_that_is_older_than_its_share_does_not_end_it() {
    let shared = "0 open A3 {ANA}; 1000 open A3 {BO}; 5000 open A3 {BO}";
    let story = run(&format!(r#"{shared}; 7000 release A3 {{BO,"age_ms":4000}}; 9000 close A3 {{ANA}}"#));
    assert_eq!(story.answers[3..], ["A3 release: held_open", "A3 close: held_open"]);
}

#[test]
fn a_hold_that_a_job_ended_does_not_come_back_from_a_neighbour_that_missed_it() {
    let work = r#"{"holder":"Bo","sections":["a4"]}"#;
    let restart = r#"3000 kill B1 {"for_ms":12000}; 3500 kill T {"for_ms":500};
                     7000 kill T {"disk":"empty","for_ms":500}; 12000 release T WORK; 25000 fault a1"#;
    let story = run(&format!("0 open T {work}; {}", restart.replace("WORK", work)));
    assert!(story.moves_from(25000.0).contains(&"T closed"), "{story:?}");
}

#[test]
fn a_step_that_meets_its_own_switchs_tag_holds_up_no_untag() {
    let work = r#"{"holder":"Bo","sections":["a4"]}"#;
    let at_tie = r#"a4 {"switch":"T"}"#;
    let story =
        run(&format!("0 tag {at_tie}; 2000 open T {work}; 5000 release T {work}; 5050 untag {at_tie}"));
    assert_eq!(story.answers[2..], ["T release: held_open", "T untag: done"]);
}

#[test]
fn a_kill_just_after_the_latch_leaves_the_hold_to_its_job() {
    for scenario in [json!({"seed": 1}), json!({"seed": 1, "skew_ms": 0, "stamp_ms": 4})] {
        let work = r#"{"holder":"Bo","sections":["a4"]}"#;
        let kill = r#"{"on":{"ev":"latch","switch":"T"},"for_ms":500}"#;
        let events = format!("0 kill T {kill}; 1000 open T {work}; 9000 release T {work}; 12000 fault a1");
        assert!(run_with(scenario, &line(4), &events).moves_from(12000.0).contains(&"T closed"));
    }
}

#[test]
fn a_jobs_close_feeds_no_more_of_a_holds_line_than_a_plain_close_has() {
    let grid = with(line(4), "T", "ends", json!(["a2", "b1"]));
    let work = r#"{"holder":"Bo","sections":["a3"]}"#;
    for restart in ["", r#"8000 kill A3 {"disk":"empty","for_ms":500};"#] {
        let events = format!(
            "0 open A2; 2000 open A3 {work}; 5000 close T; {restart} 15000 close A3 {work}; 25000 release A2; 27000 close A3 {work}"
        );
        let story = run_with(json!({"seed": 1, "skew_ms": 0, "stamp_ms": 4}), &grid, &events);
        assert_eq!(story.answers[3..], ["A3 close: held_open", "A2 release: done", "A3 close: done"]);
    }
}

//! Each holder's stop is lifted alone, whatever its breaker has lost.

use super::{NONE, Story, line, run, run_with, with};
use serde_json::json;

const FIRE: &str = r#"{"holder":"Fire"}"#;
const SHED: &str = r#"{"holder":"Shed"}"#;
const ALL: &str = r#"{"all":true}"#;
const UNKNOWN: &str = r#"{"unknown_holders":true}"#;

/// Behind drivers. A fault at 20 s leaves the tie to close, and these lifts follow 5 s apart from 25 s on.
fn tempted(events: &str, lifts: &[&str]) -> Story {
    let lift = |(whose, at_s)| format!("; {at_s}000 automation_on A1 {whose}");
    let lifts: String = lifts.iter().zip((25..).step_by(5)).map(lift).collect();
    run_with(
        json!({"seed": 1, "skew_ms": 0, "stamp_ms": 4}),
        &line(3),
        &format!("{events}; 20000 fault a1{lifts}"),
    )
}

#[track_caller]
fn assert_closes_only_after(events: &str, lifts: &[&str]) {
    let story = tempted(events, lifts);
    assert_eq!(story.moves_from(0.0), ["A2 open", "T closed"], "{events}: {story:?}");
    let last_lift_ms = 20_000.0 + 5000.0 * lifts.len() as f64;
    assert_eq!(story.moves_from(last_lift_ms), ["T closed"], "{events}: {story:?}");
}

#[test]
fn no_holder_lifts_anothers_stop_in_whatever_order_they_came() {
    let holders = [FIRE, SHED, ALL];
    for [a, b, c] in [[0, 1, 2], [0, 2, 1], [2, 0, 1]].map(|order| order.map(|it| holders[it])) {
        let events = format!("0 automation_off A1 {a}; 1 automation_off A1 {b}; 2 automation_off A1 {c}");
        assert_closes_only_after(&events, &[a, b, c]);
        assert_closes_only_after(&events, &[c, b, a]);
    }
    let events = format!("0 automation_off A1; 1000 automation_off A1 {FIRE}");
    assert_closes_only_after(&events, &["", ALL, SHED, FIRE]);
    assert_closes_only_after(&events, &[FIRE, ALL, ""]);
}

#[test]
fn a_lift_that_finds_only_others_stops_is_refused() {
    let story = tempted(&format!("0 automation_off A1 {FIRE}"), &["", SHED, UNKNOWN]);
    assert_eq!(story.answers[1..], ["A1 automation_on: held_open"; 3]);
    assert!(story.has_said("nothing was lifted"));
    assert_eq!(tempted("0 automation_off A1", &[FIRE]).answers[1], "A1 automation_on: held_open");
}

#[test]
fn a_lift_is_too_old_only_for_its_own_holders_stop() {
    let events = format!("5000 automation_off A1 {FIRE}; 15000 automation_off A1 {SHED}");
    let from_10_s = [r#"{"holder":"Fire","age_ms":15000}"#, r#"{"holder":"Shed","age_ms":20000}"#];
    let story = tempted(&events, &from_10_s);
    assert_eq!(story.answers[2..], ["A1 automation_on: done", "A1 automation_on: held_open"]);
    assert_eq!(story.moves_from(0.0), ["A2 open"]);
}

#[test]
fn a_stop_that_waits_behind_the_last_lift_does_not_pass_it() {
    let closes = "5000 close A1; 5100 close A1; 5200 close A1; 5300 close A1";
    let events = format!(
        "0 automation_off A1 {FIRE}; 1000 open A1; 2000 tag a1; {closes}; 5400 automation_on A1 {FIRE}; \
         5500 automation_off A1 {SHED}; 15000 untag a1; 16000 close A1"
    );
    assert_eq!(run(&line(3), &format!("{events}; 30000 fault a1")).moves_from(30_000.0), ["A2 open"]);
}

#[test]
fn a_stop_keeps_its_holders_through_a_restart_and_a_lost_disk() {
    for disk in ["kept", "empty", "old"] {
        let kills = ["A1", "A2", "T"].map(|id| format!(r#"5000 kill {id} {{"for_ms":500,"disk":"{disk}"}}"#));
        let events = format!("0 automation_off A1 {FIRE}; 1000 automation_off A1 {SHED}; {}", kills[0]);
        assert_closes_only_after(&events, &[FIRE, ALL, SHED]);
        if disk == "kept" {
            assert_closes_only_after(&format!("{events}; {}; {}", kills[1], kills[2]), &[FIRE, ALL, SHED]);
        }
    }
}

#[test]
fn a_stop_outlasts_a_new_computer_or_an_old_image_as_that_of_unknown_holders() {
    for (disk, store) in [("empty", "new"), ("old", "old")] {
        let events = format!(
            r#"0 automation_off A1 {FIRE}; 5000 kill A1 {{"for_ms":500,"disk":"{disk}"}}; 5000 {store}_store A1"#
        );
        assert_closes_only_after(&events, &[ALL, "", FIRE, UNKNOWN]);
    }
}

#[test]
fn an_on_that_a_new_computer_takes_before_its_neighbour_is_back_lifts_no_holders_stop() {
    let events = format!(
        r#"0 automation_off A1 {FIRE}; 4000 pause A2 {{"for_ms":10000}}; 5000 kill A1 {{"for_ms":500,"disk":"old"}};
           5000 old_store A1; 8000 automation_off A1; 12500 automation_on A1"#
    );
    let story = tempted(&events, &[ALL, "", FIRE]);
    assert!(!story.moves_from(0.0).contains(&"T closed"), "{story:?}");
}

#[test]
fn the_fleets_stop_of_one_switch_outlasts_the_holder_whose_stop_it_found() {
    let events = format!("0 automation_off A1 {FIRE}; 3000 automation_off A3 {ALL}");
    assert_closes_only_after(&events, &[FIRE, ALL]);
}

#[test]
fn a_stopped_feeder_that_advises_takes_no_approval_and_goes_on_advising() {
    let events = format!(
        "0 advise_only A1; 1000 automation_off A1 {FIRE}; 3000 fault a1; 9000 approve A1; 15000 automation_on A1 {FIRE}"
    );
    let story = run(&line(3), &events);
    assert_eq!((story.answers[2].as_str(), story.moves_from(0.0)), ("A1 approve: held_open", NONE.to_vec()));
    assert_eq!(
        run(&line(3), &format!("{events}; 20000 approve A1")).moves_from(20_000.0),
        ["A2 open", "T closed"]
    );
}

const NO_RECLOSE: &str = r#"{"holder":"Fire","no_reclose":true}"#;

/// Whether a temporary fault at 30 s, beyond the recloser A3, is left to an operator for want of a reclose.
fn locks_out_after(events: &str) -> (bool, Vec<String>) {
    let grid = with(with(line(3), "A3", "kind", "recloser".into()), "A3", "reclose_ms", json!([500]));
    let events = format!(r#"{events}; 30000 fault a3 {{"trips":1}}"#);
    let story = run_with(json!({"seed": 1, "skew_ms": 0, "stamp_ms": 4}), &grid, &events);
    (story.recloses == 0, story.answers)
}

#[test]
fn reclosing_is_blocked_for_as_long_as_the_stop_that_asked_for_that() {
    let both = format!("0 automation_off A1 {SHED}; 2000 automation_off A1 {NO_RECLOSE}");
    for (more, is_blocked) in [
        (format!("5000 automation_on A1 {SHED}; 6000 automation_on A1 {ALL}; 7000 automation_on A1"), true),
        (format!("5000 automation_off A1 {FIRE}"), true),
        (format!("5000 advise_only A1; 7000 automation_off A3 {ALL}"), true),
        ("5000 tag a3; 9000 untag a3".into(), true),
        (format!("5000 automation_on A1 {FIRE}"), false),
        (format!("5000 automation_on A1 {FIRE}; 5001 automation_on A1 {SHED}"), false),
    ] {
        assert_eq!(locks_out_after(&format!("{both}; {more}")).0, is_blocked, "{more}");
    }
}

#[test]
fn a_block_is_not_done_while_a_switch_is_silent_and_reaches_it_later() {
    let (is_blocked, answers) =
        locks_out_after(&format!(r#"0 kill A3 {{"for_ms":15000}}; 3000 automation_off A1 {NO_RECLOSE}"#));
    assert_eq!((is_blocked, answers), (true, vec!["A1 automation_off: unreachable".to_owned()]));
}

#[test]
fn a_block_outlasts_any_one_computer_even_while_the_breaker_is_dead() {
    for (disk, store) in [("empty", "new"), ("old", "old"), ("kept", "old")] {
        for (id, other) in
            [("A1", ""), ("A2", ""), ("A3", ""), ("A2", "4000 kill A1;"), ("A3", "4000 kill A1;")]
        {
            let loss = format!(r#"5000 kill {id} {{"for_ms":500,"disk":"{disk}"}}; 5000 {store}_store {id}"#);
            let events = format!("0 automation_off A1; 1000 automation_off A1 {NO_RECLOSE}; {other} {loss}");
            assert!(locks_out_after(&events).0, "{events}");
        }
    }
}

/// A1, which recloses, loses its disk and its store at 5 s, as do its neighbours. Their tags are lifted from 15 s on.
fn after_a_loss_with_no_witness(is_lone: bool, store: &str, before: &str, after: &str) -> Story {
    let mut grid = with(line(3), "A1", "reclose_ms", json!([500]));
    let (mut lost, mut untags) = (vec!["A1", "A2"], vec!["a1 A1", "a1 A2", "a2 A2"]);
    if is_lone {
        grid["switches"].as_array_mut().unwrap().retain(|it| it["id"] == "A1");
        grid["sections"].as_array_mut().unwrap().retain(|it| it["id"] == "a1");
        (lost, untags) = (vec!["A1"], vec!["a1 A1"]);
    }
    let disk = if store == "new" { "empty" } else { "old" };
    let lose = |id| format!(r#"5000 kill {id} {{"for_ms":500,"disk":"{disk}"}}; 5000 {store}_store {id}; "#);
    let untag = |it: &str| {
        let (section, at) = it.split_once(' ').unwrap();
        format!(r#"15000 untag {section} {{"switch":"{at}","unknown_holders":true}}; "#)
    };
    let upsets: String = lost.into_iter().map(lose).chain(untags.into_iter().map(untag)).collect();
    let events = format!(r#"{before}; {upsets}{after}; 30000 fault a1 {{"trips":1}}"#);
    run_with(json!({"seed": 1, "skew_ms": 0, "stamp_ms": 4}), &grid, &events)
}

#[test]
fn a_block_outlasts_a_loss_that_nobody_witnessed_until_its_unknown_holders_are_lifted() {
    let stop = format!("0 automation_off A1 {NO_RECLOSE}");
    let others =
        format!("20000 automation_on A1; 21000 automation_on A1 {FIRE}; 22000 automation_on A1 {ALL}");
    for (is_lone, store) in [(true, "new"), (true, "old"), (false, "new"), (false, "old")] {
        let story = after_a_loss_with_no_witness(is_lone, store, &stop, &others);
        assert_eq!(story.recloses, 0, "{is_lone} {store}: {story:?}");
        let lifts = format!("{others}; 23000 automation_on A1 {UNKNOWN}");
        let story = after_a_loss_with_no_witness(is_lone, store, &stop, &lifts);
        assert_eq!(story.recloses, 1, "{is_lone} {store}: {story:?}");
    }
}

#[test]
fn a_stop_that_is_set_for_doubt_does_not_end_advise_only() {
    let story = after_a_loss_with_no_witness(false, "new", "0 advise_only A1", "20000 fault a2");
    assert_eq!(story.moves_from(0.0), NONE, "{story:?}");
}

#[test]
fn an_on_that_crosses_the_fleets_stop_of_one_switch_names_that_stop() {
    let events =
        format!("0 automation_off A1; 5000 automation_off A3 {ALL}; 5002 automation_on A1; 9000 fault a1");
    let (story, failure) = super::play(json!({"seed": 1}), &line(3), &events);
    assert!(story.answers.contains(&"A1 automation_on: held_open".into()), "{story:?}");
    assert!(story.has_said("when an order to stop reached this switch"), "{story:?}");
    assert_eq!(story.moves_from(0.0), ["A2 open"]);
    assert!(failure.is_some_and(|it| it.contains("for an earlier stop that it had yet to hear of")));
}

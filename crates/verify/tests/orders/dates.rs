//! An order ends only the protections that are older than its first asking.

use super::{NONE, line, run, with, with_lateral};
use serde_json::json;

#[test]
fn an_order_that_waited_in_a_frozen_controller_does_not_end_a_later_trip() {
    for order in ["close", "release"] {
        let story =
            run(&line(3), &format!(r#"100 pause A2 {{"for_ms":2000}}; 500 {order} A2; 1000 trip A2"#));
        assert_eq!(story.answers, [format!("A2 {order}: held_open")]);
        assert_eq!(story.moves_from(0.0), NONE);
    }
}

#[test]
fn a_delayed_order_does_not_end_a_second_crews_hold_on_a_switch_that_was_held_already() {
    for order in ["close", "release"] {
        let story = run(&line(3), &format!(r#"0 open A2; 3000 open A2; 4000 {order} A2 {{"age_ms":2000}}"#));
        assert_eq!(story.answers[2], format!("A2 {order}: held_open"));
        assert!(story.has_said("may be newer than this order"));
        assert_eq!(story.moves_from(1000.0), NONE);
    }
}

#[test]
fn a_delayed_order_ends_an_older_hold() {
    for order in ["close", "release"] {
        let story = run(&line(3), &format!(r#"0 open A2; 4000 {order} A2 {{"age_ms":2000}}"#));
        assert_eq!(story.moves_from(1000.0), ["A2 closed"]);
    }
}

#[test]
fn an_order_that_spans_a_restart_ends_no_hold_that_stood_at_the_start() {
    let story = run(&line(3), r#"1500 open A2; 3000 kill A2 {"for_ms":500}; 6000 close A2 {"age_ms":5000}"#);
    assert_eq!(story.answers[1], "A2 close: unreachable");
    assert!(story.has_said("The controller of A2 has restarted"));
    assert_eq!(story.moves_from(3000.0), NONE);
}

#[test]
fn a_close_that_is_older_than_a_reboot_feeds_no_line_behind_a_later_hold() {
    // The closer itself reboots, or a controller between it and the hold.
    for rebooted in ["T", "A3"] {
        let reboot = format!(r#"2000 kill {rebooted} {{"disk":"kept","for_ms":15000}}"#);
        let story = run(&line(3), &format!(r#"{reboot}; 5000 open A2; 25000 close T {{"age_ms":22000}}"#));
        assert_eq!(story.moves_from(0.0), ["A2 open"], "{rebooted}");
        assert_eq!(story.answers[1..], ["T close: held_open"], "{rebooted}");
    }
}

#[test]
fn a_delayed_order_ends_no_later_tag_or_setting() {
    let story = run(&line(3), r#"2000 tag a2; 4000 untag a2 {"age_ms":3000}; 5000 fault a1"#);
    assert_eq!(story.answers[1], "A2 untag: held_open");
    let story =
        run(&line(3), r#"2000 automation_off A1; 4000 automation_on A1 {"age_ms":3000}; 5000 fault a1"#);
    assert_eq!(story.answers[1], "A1 automation_on: held_open");
    assert_eq!(story.moves_from(0.0), ["A2 open"]);
}

#[test]
fn a_delayed_approval_covers_no_later_outage() {
    let story = run(&line(3), r#"0 advise_only A1; 3000 fault a2; 5000 approve A1 {"age_ms":3000}"#);
    assert_eq!(story.moves_from(0.0), NONE);
}

#[test]
fn automation_off_and_advise_only_replace_each_other_only_in_the_order_of_their_asking() {
    for [first, second] in [["automation_off", "advise_only"], ["advise_only", "automation_off"]] {
        let story = run(
            &line(3),
            &format!(r#"2000 {second} A1; 4000 {first} A1 {{"age_ms":3000}}; 6000 {first} A1"#),
        );
        assert_eq!(story.answers[1..], [format!("A1 {first}: held_open"), format!("A1 {first}: done")]);
    }
}

#[test]
fn a_lift_whose_time_ran_out_in_a_freeze_is_refused_and_a_protection_is_still_set() {
    let frozen =
        |order: &str| run(&line(3), &format!(r#"0 open A2; 100 {order}; 200 pause A2 {{"for_ms":30000}}"#));
    let story = frozen("release A2");
    assert!(story.answers.contains(&"A2 release: unreachable".to_owned()));
    assert_eq!(story.moves_from(0.0), ["A2 open"]);
    assert!(frozen(r#"tag a2 {"switch":"A2"}"#).has_said("the tag hangs here"));
}

#[test]
fn a_close_is_not_refused_for_the_outage_of_the_open_before_it() {
    let mut grid = with_lateral(line(3), "spur", "a3", 100);
    grid["sections"][3]["der_kw"] = 50.into();
    // The freeze keeps SPUR from learning that the voltage above it is no island's.
    let story = run(&grid, r#"2900 pause A2 {"for_ms":2000}; 3000 open SPUR; 3100 close SPUR"#);
    assert_eq!(story.answers, ["SPUR open: done", "SPUR close: done"]);
}

#[test]
fn a_delayed_close_heeds_a_renewed_hold_whose_line_ran_round_a_section_that_stayed_live() {
    let mut grid = with(line(6), "T", "ends", json!(["a3", "b1"]));
    let round = json!({"id": "L", "ends": ["a2", "a5"], "kind": "switch", "normal": "open"});
    grid["switches"].as_array_mut().unwrap().push(round);
    // T keeps a3 and a4 live. L feeds a5 and a6 until A2 is held, and a5 then gets its supply from a4.
    let held = "0 open A3; 1500 close T; 3500 open A5; 5000 close L; 8000 open A2; 9500 open A6; 10500 open L; \
                12000 close A5";
    let delayed = r#"20000 close A6 {"age_ms":4000}"#;
    assert_eq!(run(&grid, &format!("{held}; {delayed}")).moves_from(15_000.0), ["A6 closed"]);
    let story = run(&grid, &format!("{held}; 17000 open A2; {delayed}"));
    assert_eq!(story.answers.last().unwrap(), "A6 close: held_open");
}

#[test]
fn a_delayed_close_needs_no_word_from_beyond_line_that_fed_it_and_stayed_live() {
    let took_ms = |age_ms: u32| {
        let orders =
            format!(r#"0 open A23; 1500 open A24; 3000 close A23; 9000 close A24 {{"age_ms":{age_ms}}}"#);
        let story = run(&line(24), &orders);
        assert_eq!(story.answers.last().unwrap(), "A24 close: done");
        story.answered_at.last().unwrap() - 9000.0
    };
    // A call to the source and back takes about a second.
    let (fresh, delayed) = (took_ms(0), took_ms(2000));
    assert!(delayed < fresh + 500.0, "{fresh} ms, and {delayed} ms");
}

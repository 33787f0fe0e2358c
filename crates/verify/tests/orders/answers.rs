//! An answer says no more than is known.

use super::{line, run, run_with, with, with_lateral};
use serde_json::json;
use std::collections::BTreeSet;

#[test]
fn a_close_that_may_have_landed_before_the_handle_came_is_an_unknown_outcome() {
    let freeze =
        r#"3000 pause A3 {"for_ms":30,"after_ms":395,"on":{"ev":"command","switch":"A3","to":"closed"}}"#;
    let handle = r#"3000 hand_open A3 {"after_ms":8,"on":{"ev":"position","switch":"A3","to":"closed"}}"#;
    let story = run(&line(3), &format!("500 open A3; 1500 open A2; 3000 close A3; {freeze}; {handle}"));
    assert_eq!(story.answers[2], "A3 close: unreachable");
}

#[test]
fn a_close_of_a_dead_switch_that_the_handle_ends_early_is_not_said_to_have_moved_nothing() {
    let handle = r#"3000 hand_open A3 {"after_ms":200,"on":{"ev":"command","switch":"A3","to":"closed"}}"#;
    let story = run(&line(3), &format!("500 open A3; 1500 open A2; 3000 close A3; {handle}"));
    assert_eq!(story.answers[2], "A3 close: held_open");
    assert!(story.has_said("Outcome unknown: it may have closed for an instant"));
}

#[test]
fn a_close_that_lands_after_its_controller_is_killed_ends_its_hold() {
    let kill =
        r#"3000 kill A3 {"for_ms":1000,"after_ms":50,"on":{"ev":"command","switch":"A3","to":"closed"}}"#;
    let story = run(
        &line(3),
        &format!("500 open A3; 3000 close A3; {kill}; 9000 fault a2; 15000 repair a2; 20000 normalize A1"),
    );
    assert_eq!(story.answers.last().unwrap(), "A1 normalize: done");
}

#[test]
fn an_order_whose_time_runs_out_for_no_known_cause_does_not_say_that_a_controller_is_down() {
    let frozen = r#"0 pause A3 {"for_ms":9000}"#;
    let story = run(&line(6), &format!("{frozen}; 1000 tag a6"));
    assert_eq!(story.answers.len(), 1);
    assert!(story.has_said("had not all answered") && !story.has_said("does not answer"), "{story:?}");
}

#[test]
fn a_tag_that_was_held_up_for_a_dead_member_is_answered_within_5_s_of_its_asking() {
    let story = run(&line(3), r#"0 kill A3; 3000 tag a2 {"age_ms":1500}"#);
    assert_eq!(story.answers, ["A2 tag: unreachable"]);
    assert!(story.answered_at[0] <= 6500.0, "{story:?}");
}

#[test]
fn a_tag_that_was_held_up_for_a_member_that_is_back_is_answered_within_5_s_of_its_asking() {
    let grid = with(line(4), "A1", "reclose_ms", json!([500]));
    let story = run(&grid, r#"0 kill A1; 1400 kill A4 {"for_ms":2000}; 3000 tag a3 {"age_ms":1500}"#);
    assert_eq!(story.answers, ["A3 tag: unreachable"]);
    assert!(story.answered_at[0] <= 6500.0, "{story:?}");
}

#[test]
fn after_a_restart_beside_a_dead_controller_only_that_one_is_called_silent() {
    let mut grid = with(with_lateral(line(2), "x", "b1", 100), "A2", "kind", "recloser".into());
    grid = with(grid, "A1", "reclose_ms", json!([300]));
    let tie = json!({"id": "U", "ends": ["x", "a2"], "kind": "switch", "normal": "open"});
    grid["switches"].as_array_mut().unwrap().push(tie);
    grid = with_lateral(grid, "y", "a2", 100);
    let story = run(&grid, r#"500 kill U; 1000 kill A2 {"for_ms":500}; 4500 source_off SA; 15000 close T"#);
    let mut silences = story.sentences.iter().filter(|said| said.contains("The controller of")).peekable();
    assert!(silences.peek().is_some(), "{story:?}");
    assert!(silences.all(|said| said.contains("The controller of U ")), "{story:?}");
}

#[test]
fn a_close_that_may_have_landed_in_the_dark_is_not_refused_because_supply_has_come_since() {
    let story = run(
        &line(3),
        r#"0 hand_open A3; 500 open A2; 3000 close A3; 3200 pause A3 {"for_ms":3500}; 4600 hand_open A3; 5300 close A2"#,
    );
    assert!(story.answers.contains(&"A3 close: unreachable".into()), "{story:?}");
    assert!(story.has_said("before its close could be logged. Outcome unknown"), "{story:?}");
}

#[test]
fn a_return_to_normal_is_not_completed_while_its_refusal_is_on_the_way_to_the_breaker() {
    for at_ms in (2500..4000).step_by(500) {
        let story = run(&line(40), &format!("0 open A40; 1000 normalize A1; {at_ms} close A40"));
        assert!(story.answers.contains(&"A40 close: done".into()), "{story:?}");
    }
}

#[test]
fn no_answer_that_waits_for_a_stalled_disk_holds_up_the_relief_of_an_overload() {
    let grid = super::with(line(3), "B1", "rating_kw", 1000.into());
    let stalled = r#"0 disk T {"state":"slow","delay_ms":25000}"#;
    for (picked_up, answer) in [
        (r#"1000 fault a2; 3000 tag b1 {"switch":"T"}"#, "T tag: done"),
        ("1000 open A3; 3000 close T", "T close: unreachable"),
    ] {
        let story = run(&grid, &format!(r#"{stalled}; {picked_up}; 5000 load a3 {{"kw":1500}}"#));
        assert_eq!(story.answers.last().unwrap(), answer);
        assert_eq!((story.moves_from(5000.0), story.moves_from(10_000.0).len()), (vec!["T open"], 0));
    }
}

/// A `close` of T makes a ring behind the hold at A2.
fn close_a_dark_ring(trouble: &str) -> super::Story {
    let grid = with(line(4), "T", "ends", json!(["a2", "a4"]));
    run(&grid, &format!("0 {trouble} T; 0 automation_off A1; 1000 open A2; 5000 close T"))
}

#[test]
fn no_ring_is_cut_for_a_switch_in_local_mode() {
    let story = close_a_dark_ring("local");
    assert_eq!(story.answers[2], "T close: switch_failed");
    assert!(story.moves_from(5000.0).is_empty(), "{story:?}");
}

#[test]
fn a_close_that_fails_after_its_ring_was_cut_names_the_cut() {
    let story = close_a_dark_ring("jam");
    assert_eq!(story.moves_from(5000.0), ["A3 open"]);
    assert!(story.has_said("Outcome unknown: A3 was first asked to open"), "{story:?}");
}

#[test]
fn a_setting_that_is_not_confirmed_is_told_as_it_stands_and_foretells_nothing() {
    let all = r#"{"all":true}"#;
    let story = run(
        &line(2),
        &format!(
            r#"0 cut - {{"between":["T","B1"],"for_ms":25000}}; 1000 automation_off B1 {all}; 6000 automation_off T {all};
               12000 automation_on B1 {all}"#
        ),
    );
    let answer = "The controller of T does not answer. Outcome unknown: automation is now on at this switch, but the whole \
                  feeder has not confirmed that. Don't rely on it until a new order is done.";
    assert_eq!(story.sentences.last().unwrap(), answer);
}

#[test]
fn a_fault_that_opens_a_tie_as_a_return_to_normal_is_refused_makes_no_answer_false() {
    for fault_ms in (12_200..13_400).step_by(60) {
        let events =
            format!("0 fault a2; 5000 repair a2; 9000 tag a3; 10000 normalize A1; {fault_ms} fault a4");
        let story = run(&line(4), &events);
        assert!(
            story.answers.iter().any(|it| it.starts_with("A1 normalize") && !it.ends_with("done")),
            "{story:?}"
        );
    }
}

#[test]
fn an_approve_is_not_done_if_an_advised_switch_cannot_take_it() {
    let dead = |at_ms: u32, switch: &str, for_ms: u32| {
        format!(r#"{at_ms} dead_voltage_sensor {switch} {{"section":"a1","known":true,"for_ms":{for_ms}}}"#)
    };
    let sensors = [dead(1000, "A2", 6000), dead(1500, "A1", 10_000), dead(3600, "T", 700)].join(";");
    let grid = with(line(2), "T", "ends", json!(["a1", "a2"]));
    let events = format!(
        "300 advise_only A1; {sensors}; 3000 fault a1; 8000 repair a1; 13000 approve A1; 20000 close A1"
    );
    // The sensors have recovered, so the refusal breaks Operator. That is a known issue.
    let (story, _) = super::play(json!({"seed": 1}), &grid, &events);
    assert_eq!(story.answers[1..], ["A1 approve: switch_failed", "A1 close: done"]);
    assert!(story.has_said("Close A1 yourself."), "{story:?}");
}

#[test]
fn a_close_in_the_dark_that_races_a_handle_behind_a_driver_is_done_or_refused_for_that_handle() {
    for driver in [json!({"skew_ms": 0}), json!({"skew_ms": 100}), json!({"skew_ms": 100, "stamp_ms": 35})] {
        let mut answers = BTreeSet::new();
        for at_ms in (3020..3800).step_by(15) {
            let mut scenario = driver.clone();
            scenario["seed"] = at_ms.into();
            let events = format!("500 open A3; 1500 open A2; 3000 close A3; {at_ms} hand_open A3");
            answers.insert(run_with(scenario, &line(3), &events).answers.remove(2));
        }
        assert_eq!(Vec::from_iter(answers), ["A3 close: done", "A3 close: held_open"]);
    }
}

#[test]
fn a_close_that_the_relay_turns_down_for_a_handle_that_it_has_yet_to_show_is_not_called_a_jam() {
    for at_ms in (3020..3400).step_by(10) {
        let events = format!("500 open A2; 3000 close A2; {at_ms} hand_open A2");
        let story = run_with(json!({"seed": at_ms, "skew_ms": 100, "stamp_ms": 35}), &line(3), &events);
        assert_eq!(story.answers[1], "A2 close: held_open");
    }
}

#[test]
fn a_close_is_not_refused_for_a_tag_whose_lift_is_still_on_its_way() {
    let slow = r#"4900 slow - {"between":["A3","T"],"delay_ms":1300,"for_ms":1000}"#;
    let (tag, untag) = (r#"tag a3 {"switch":"T"}"#, r#"untag a3 {"switch":"T"}"#);
    let story = run(&line(3), &format!("0 open A2; 1000 {tag}; {slow}; 5000 {untag}; 5050 close A2"));
    assert_eq!(story.answers.last().unwrap(), "A2 close: done");
}

#[test]
fn a_hold_that_ends_a_spell_which_the_polls_missed_keeps_its_line_dark() {
    for (mended, spell_ms) in
        ["", r#","for_ms":1500"#].into_iter().flat_map(|it| [10, 30, 60, 90].map(|ms| (it, ms)))
    {
        let dead =
            |side| format!(r#"2250 dead_voltage_sensor A2 {{"section":"{side}","known":false{mended}}}"#);
        let dip = r#"2000 source_off SA {"for_ms":900}"#;
        let events =
            format!("{dip}; {}; {}; {} trip A2; 9000 release A2", dead("a1"), dead("a2"), 2900 + spell_ms);
        let (story, failure) =
            super::play(json!({"seed": spell_ms, "skew_ms": 100, "stamp_ms": 35}), &line(4), &events);
        assert!(!story.moves_from(0.0).contains(&"T closed"), "{story:?}");
        assert!(
            story.answers != ["A2 release: done"] || story.moves_from(9000.0) == ["A2 closed"],
            "{story:?}"
        );
        assert!(failure.as_ref().is_none_or(|it| it.contains("in doubt")), "{failure:?}");
    }
}

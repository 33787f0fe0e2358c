//! An answer says no more than is known.

use super::{line, run};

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
    assert!(story.has_said("It may have closed for an instant"));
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

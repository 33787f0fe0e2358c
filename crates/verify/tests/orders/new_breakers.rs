//! A breaker gets a new computer while the only neighbour that keeps its stops is dead. Its relay has no `store_count`.

use super::{Story, line, play};
use serde_json::json;

fn after_a_new_computer(orders: &str) -> Story {
    let events = format!(
        r#"0 automation_off A1 {{"holder":"Fire","no_reclose":true}}; 4000 kill A2;
        5000 kill A1 {{"for_ms":500,"disk":"empty"}}; 5000 new_store A1; {orders}"#
    );
    let network = json!({"no_store_count": true});
    // The checker is not heeded: with no neighbour to hear from, the new computer shows its own switch as unknown.
    play(json!({"seed": 1, "skew_ms": 0, "stamp_ms": 4, "network": network}), &line(3), &events).0
}

#[test]
fn any_setting_that_is_given_before_the_neighbour_is_heard_brings_a_stop_of_unknown_holders() {
    for order in ["automation_on A1", "advise_only A1", "automation_off A1"] {
        let story =
            after_a_new_computer(&format!("10000 {order}; 20000 automation_on A1; 30000 automation_on A1"));
        assert_eq!(story.answers.last().unwrap(), "A1 automation_on: held_open", "{order}: {story:?}");
    }
}

#[test]
fn that_stop_is_not_set_again_once_its_unknown_holders_are_lifted() {
    let lift = r#"automation_on A1 {"unknown_holders":true}"#;
    let story =
        after_a_new_computer(&format!("10000 automation_on A1; 20000 {lift}; 30000 automation_on A1"));
    assert_eq!(story.answers.last().unwrap(), "A1 automation_on: unreachable", "{story:?}");
}

//! An `open`, a `tag` and turning automation off are held up by nothing, and never taken back.

use super::{NONE, line, run, with};
use serde_json::{Value, json};

fn reclosing() -> Value {
    with(line(3), "A1", "reclose_ms", json!([500]))
}

#[test]
fn a_recloser_that_freezes_as_one_of_two_tags_is_lifted_does_not_reclose() {
    let freeze = r#"2500 pause A1 {"on":{"ev":"hot_line","switch":"A1","set":false}}"#;
    let tags = r#"500 tag a1 {"switch":"A2"}; 1500 tag a1 {"switch":"A1"}"#;
    let story =
        run(&reclosing(), &format!(r#"{tags}; {freeze}; 2500 untag a1 {{"switch":"A1"}}; 3000 fault a1"#));
    assert_eq!(story.answers, ["A2 tag: done", "A1 tag: done", "A1 untag: done"]);
}

#[test]
fn a_recloser_keeps_its_copy_of_an_unheard_members_tag_through_a_tag_and_an_untag_of_its_own() {
    let unheard = r#"500 tag a1 {"switch":"A2"}; 1500 kill A2; 2000 kill A1 {"for_ms":300}"#;
    for untag in ["", "13000 untag a1;"] {
        let story = run(&reclosing(), &format!("{unheard}; 7000 tag a1; {untag} 15000 fault a1"));
        assert_eq!(story.answers[1], "A1 tag: unreachable");
    }
}

#[test]
fn a_tag_that_a_dead_neighbour_cannot_confirm_stays_and_binds_once_that_is_back() {
    let story = run(&line(3), r#"0 kill T {"for_ms":12000}; 2000 tag a3; 20000 fault a2"#);
    assert_eq!(story.answers, ["A3 tag: unreachable"]);
    assert!(story.has_said("Outcome unknown: the tag hangs here"), "{story:?}");
    assert!(!story.moves_from(0.0).contains(&"T closed"), "{story:?}");
}

#[test]
fn automation_stays_off_though_a_controller_of_the_feeder_is_dead() {
    let story = run(&line(6), "0 kill A6; 2000 automation_off A1; 10000 fault a3");
    assert_eq!(story.answers, ["A1 automation_off: unreachable"]);
    assert!(!story.moves_from(0.0).contains(&"A1 closed"), "{story:?}");
}

#[test]
fn an_open_does_not_wait_behind_orders_that_wait_for_a_dead_neighbour() {
    for waiting in ["3000 tag a1", "3000 automation_off A1", "3000 tag a1; 3001 untag a1"] {
        let story = run(&line(3), &format!("0 kill A2; {waiting}; 3010 open A1"));
        assert_eq!(story.answers[0], "A1 open: done");
        assert_eq!(story.moves_from(3200.0), NONE);
    }
}

#[test]
fn a_tag_passes_a_close_that_waits_for_a_dead_controller() {
    let story = run(&line(6), "0 open A5; 3000 kill A4; 3100 close A5; 3200 tag a5");
    assert_eq!(story.answers[1], "A5 tag: done");
}

#[test]
fn an_open_is_carried_out_on_a_full_disk_and_a_release_is_not() {
    let story = run(
        &line(3),
        r#"0 disk A2 {"state":"full"}; 1 kill A2 {"for_ms":300}; 6000 open A2; 9000 close A2; 9500 release A2"#,
    );
    assert_eq!(story.moves_from(0.0), ["A2 open"]);
    assert_eq!(
        story.answers,
        ["A2 open: unreachable", "A2 close: switch_failed", "A2 release: switch_failed"]
    );
}

#[test]
fn an_order_that_had_time_left_names_the_dead_controller_that_stopped_it() {
    let story = run(&line(3), "0 kill T; 3000 tag a3; 6300 tag a3");
    assert_eq!(story.answers, ["A3 tag: unreachable"; 2]);
}

#[test]
fn a_close_from_a_section_whose_sensor_has_failed_is_refused_for_that() {
    let story = run(
        &line(3),
        r#"0 open A2; 1000 dead_voltage_sensor A2 {"section":"a1","known":true}; 3000 close A2"#,
    );
    assert_eq!(story.answers[1], "A2 close: switch_failed");
}

#[test]
fn a_repair_report_is_taken_though_every_disk_is_full_as_in_the_field() {
    let full = |id: &str| format!(r#"2000 disk {id} {{"state":"full","for_ms":3000}}"#);
    let story = run(&line(1), &format!("0 fault a1; {}; {}; 2100 repair a1", full("A1"), full("T")));
    assert_eq!(story.moves_from(0.0), ["A1 closed"]);
    assert!(story.moves_from(5000.0).is_empty(), "{:?}", story.moves);
}

#[test]
fn a_switch_that_has_turned_towards_a_late_hold_opens_though_it_can_tell_nobody() {
    let cut = r#"850 cut link {"between":["A3","A4"],"for_ms":9000}"#;
    let story =
        run(&line(4), &format!(r#"0 pause B1 {{"for_ms":3000}}; 100 fault a1; {cut}; 860 hand_open A2"#));
    assert!(story.moves.iter().any(|(at, moved)| moved == "A3 open" && *at < 2000.0), "{:?}", story.moves);
}

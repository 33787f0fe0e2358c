//! Once an operator has fed part of a held line, the controllers feed none of the rest, whoever can't be heard.

use super::{NONE, line, run, with_lateral};
use serde_json::{Value, json};

const PART_FED: &str = "300 open A2; 2000 open A5; 4500 close T";
const CUT: &str = r#"4000 cut - {"between":["A2","A3"],"for_ms":8000}"#;

#[test]
fn a_release_behind_a_cut_link_feeds_none_of_the_rest() {
    let story = run(&line(5), &format!("{PART_FED}; {CUT}; 8000 release A2"));
    assert_eq!(story.moves_from(8000.0), NONE);
    assert!(story.has_said("stays dark until an operator closes A2"));
}

#[test]
fn a_release_behind_a_dead_controller_feeds_none_of_the_rest_and_a_close_does() {
    let story = run(&line(5), &format!("{PART_FED}; 4000 kill A4; 9000 release A2; 30000 close A2"));
    assert_eq!(story.moves_from(9000.0), ["A2 closed"]);
    assert_eq!(story.moves_from(30_000.0), ["A2 closed"]);
    assert!(story.has_said("The controller of A4 does not answer"));
}

#[test]
fn no_restart_forgets_the_hold_or_the_part_that_was_fed() {
    for killed in ["A2", "A3 A4 A5"] {
        let kill = |id| format!(r#"9000 kill {id} {{"for_ms":500}}"#);
        let kills = Vec::from_iter(killed.split(' ').map(kill)).join("; ");
        let mode = "100 automation_off A1; 14000 automation_on A1";
        let story = run(&line(5), &format!("{mode}; {PART_FED}; {CUT}; 8000 release A2; {kills}"));
        assert_eq!(story.moves_from(8000.0), NONE, "{killed}");
    }
}

#[test]
fn a_switch_that_was_down_as_the_part_was_fed_still_tells_of_it() {
    let story = run(&line(5), &format!(r#"{PART_FED}; 4900 kill A5 {{"for_ms":1000}}; 9000 release A2"#));
    assert_eq!(story.moves_from(4500.0), ["T closed"]);
}

#[test]
fn a_line_of_which_no_part_was_fed_comes_back_once_that_can_be_heard() {
    let story = run(&line(5), &format!("300 open A2; 2000 open A5; {CUT}; 8000 release A2"));
    assert!(story.moves_from(12_000.0).contains(&"A2 closed"));
}

#[test]
fn a_dead_controller_that_can_hide_no_such_close_holds_up_no_release() {
    for dead in ["SPUR", "T"] {
        let grid = with_lateral(line(3), "spur", "a3", 100);
        let story = run(&grid, &format!("100 kill {dead}; 3000 open A2; 8000 release A2"));
        assert!(story.moves_from(8000.0).contains(&"A2 closed"), "{dead}");
    }
}

#[test]
fn a_close_of_the_held_switch_lets_no_switch_feed_the_rest_that_is_cut_off_from_the_part() {
    let cut = r#"2500 open A3; 3200 release A3; 4000 cut - {"between":["A4","A5"],"for_ms":12000}"#;
    let story = run(&line(5), &format!("{PART_FED}; {cut}; 8000 close A2"));
    assert_eq!(story.moves_from(8000.0), ["A2 closed"]);
    let story = run(&line(5), &format!("300 open A2; 2000 open A5; {cut}; 8000 close A2"));
    assert!(story.moves_from(16_000.0).contains(&"A3 closed"));
}

/// As `line(5)`, with a second tie at a3.
fn with_middle_tie() -> Value {
    let mut grid = line(5);
    let tie = json!({"id": "T2", "ends": ["a3", "b1"], "kind": "switch", "normal": "open"});
    grid["switches"].as_array_mut().unwrap().push(tie);
    grid
}

#[test]
fn a_second_hold_ends_no_roll_call_that_is_unanswered() {
    let released =
        r#"300 open A2; 2000 open A5; 3500 cut - {"between":["A4","A5"]}; 4500 close T; 8000 release A2"#;
    for again in ["12000 open A2", "12000 hand_open A2", "12000 open A2; 15000 release A2"] {
        let story = run(&with_middle_tie(), &format!("{released}; {again}"));
        assert_eq!(story.moves_from(8000.0), NONE, "{again}");
    }
}

#[test]
fn a_second_hold_before_the_roll_call_is_answered_keeps_the_whole_line_dark() {
    let story = run(&line(5), &format!("300 open A2; {CUT}; 8000 release A2; 10000 open A2"));
    assert_eq!(story.moves_from(8000.0), NONE);
}

#[test]
fn a_hold_that_darkened_nothing_excuses_no_switch_from_its_roll_call() {
    let before =
        r#"300 open A1; 1200 open A2; 2000 open A5; 3500 cut - {"between":["A4","A5"]}; 4500 close T"#;
    for then in ["8000 close A1", "7000 release A2; 8000 close A1; 12000 open A2"] {
        let story = run(&with_middle_tie(), &format!("{before}; {then}"));
        assert_eq!(story.moves_from(8000.0), ["A1 closed"], "{then}");
    }
}

#[test]
fn a_line_that_is_left_to_an_operator_keeps_its_reason_when_a_close_fetches_its_key() {
    let part_was_fed = "300 open A2; 1200 open A3; 1200 open A8; 2500 close T; 6000 open T; 9500 close A8";
    let closes_in_the_dark = "9000 open B1; 14000 release A2; 15000 close A3; 15100 close T";
    let story = run(&line(8), &format!("{part_was_fed}; {closes_in_the_dark}"));
    assert!(story.has_said("stays dark until an operator closes A2") && !story.has_said("still working"));
}

#[test]
fn word_that_part_was_fed_keeps_no_later_outage_of_the_line_above_dark() {
    let grid = with_lateral(line(5), "spur", "a3", 100);
    let spur_is_left = format!("{PART_FED}; 8000 open SPUR; 10000 close A2");
    let story = run(&grid, &format!("{spur_is_left}; 14000 open A2; 16000 release A2"));
    assert!(story.moves_from(16_000.0).iter().any(|moved| moved.ends_with("closed")));
}

/// A2 can't tell a close that lands just before its release from one that lands just after.
#[test]
fn a_release_that_overlaps_the_close_of_a_part_may_take_effect_after_it() {
    let moves_after =
        |ms: u32| run(&line(5), &format!("{PART_FED}; {ms} release A2")).moves_from(4500.0).join(", ");
    let outcomes = Vec::from_iter((4500..5600).step_by(50).map(moves_after));
    assert_eq!(outcomes.last().unwrap(), "T closed");
}

#[test]
fn a_close_of_the_held_switch_in_the_dark_hands_the_controllers_none_of_the_rest() {
    let joined =
        r#"4000 cut - {"between":["A4","A5"],"for_ms":20000}; 6000 open A1; 9000 close A2; 15000 release A1"#;
    let story = run(&line(5), &format!("{PART_FED}; {joined}"));
    assert_eq!(story.moves_from(15_000.0), ["A2 open", "A1 closed"]);
}

#[test]
fn a_switch_that_never_heard_of_the_hold_feeds_none_of_the_rest() {
    let cuts = r#"100 cut - {"between":["A3","A4"],"for_ms":12000}; 4000 cut - {"between":["A6","A7"]}"#;
    let parted = "1000 open A2; 2000 open A7; 2500 open A5; 3300 release A5";
    let story = run(&line(7), &format!("{cuts}; {parted}; 4500 close T; 9000 close A2"));
    assert_eq!(story.moves_from(9000.0), ["A2 closed"]);
}

const RESTARTED: &str = r#"9000 kill A3 {"for_ms":500}"#;

#[test]
fn a_restart_takes_no_tie_for_open_that_had_closed_before_it_died() {
    let fed_through_it = "300 open B1; 2000 close T; 6000 kill T";
    let part_fed = "16000 open A1; 17000 hand_open T; 19000 close B1; 25000 release A1";
    assert_eq!(
        run(&line(3), &format!("{fed_through_it}; {RESTARTED}; {part_fed}")).moves_from(25_000.0),
        ["A3 open"]
    );
}

/// SPUR stands open with no hold behind A2, on another branch than A5.
const SPUR_IS_OPEN: &str = "300 open A2; 2000 open A5; 2000 open SPUR; 3000 release SPUR";

#[test]
fn a_close_of_the_held_switch_lets_no_switch_on_another_branch_feed_the_rest() {
    let grid = with_lateral(line(5), "spur", "a3", 100);
    let cut = r#"4000 cut - {"between":["A4","A5"],"for_ms":20000}"#;
    for killed in ["B1", "SPUR", "A3", "A4", "A5"] {
        let kill = format!(r#"20000 kill {killed} {{"for_ms":500}}"#);
        let story = run(&grid, &format!("{SPUR_IS_OPEN}; {cut}; 4500 close T; 9000 close A2; {kill}"));
        assert_eq!(story.moves_from(9000.0), ["A2 closed"], "{killed}");
        assert!(story.has_said("stays dark until an operator closes SPUR"), "{killed}");
    }
}

#[test]
fn another_branch_comes_back_once_it_hears_that_no_part_was_fed() {
    let grid = with_lateral(line(5), "spur", "a3", 100);
    for trouble in [r#"4000 cut - {"between":["A4","A5"],"for_ms":20000}"#, "100 kill T", "100 kill B1"] {
        let story = run(&grid, &format!("{SPUR_IS_OPEN}; {trouble}; 9000 close A2"));
        assert_eq!(story.moves_from(9000.0), ["A2 closed", "SPUR closed"], "{trouble}");
    }
}

#[test]
fn a_spur_that_was_opened_in_a_dip_waits_for_no_dead_controller_on_live_line() {
    for from in ["a1", "a3"] {
        let grid = with_lateral(line(6), "spur", from, 100);
        let dip = r#"2000 source_off SA {"for_ms":700}; 2050 open SPUR"#;
        let story = run(&grid, &format!("1000 kill A5; {dip}; 8000 release SPUR"));
        assert_eq!(story.moves_from(8000.0), ["SPUR closed"], "{from}");
    }
}

#[test]
fn no_dip_before_the_hold_or_during_it_lets_another_branch_be_fed() {
    let grid = with_lateral(line(5), "spur", "a3", 100);
    let cut = r#"4000 cut - {"between":["A4","A5"]}"#;
    for dip_ms in [0, 3200] {
        let dip = format!(r#"{dip_ms} source_off SA {{"for_ms":200}}"#);
        let story = run(&grid, &format!("{dip}; {SPUR_IS_OPEN}; {cut}; 4500 close T; 9000 close A2"));
        assert_eq!(story.moves_from(9000.0), ["A2 closed"], "{dip_ms}");
    }
}

//! "Done" comes only once each move of the order is on its own switch's disk, and waits for no other disk.

use super::swaps::crossed;
use super::*;

const SLOW: &str = r#"{"state":"slow","delay_ms":2500}"#;
const FULL: &str = r#"{"state":"full"}"#;

/// Plays an order that moves `switch`, whose disk is first slow and then full.
fn assert_awaits(switch: &str, order: &str, play: impl Fn(&str) -> Story) {
    let story = play(&format!("9000 disk {switch} {SLOW}"));
    assert_eq!(story.answers.last().unwrap(), &format!("{order}: done"), "{switch}: {story:?}");
    let moved = story.moves.iter().rfind(|(_, moved)| moved.starts_with(&format!("{switch} ")));
    let (moved_at, done_at) = (moved.unwrap().0, *story.answered_at.last().unwrap());
    let synced = story.syncs.iter().find(|(at, by)| by == switch && *at > moved_at);
    assert!(moved_at > 10_000.0 && synced.unwrap().0 <= done_at, "{switch}: {story:?}");

    let story = play(&format!("9000 disk {switch} {FULL}"));
    let has_moved = story.moves_from(10_000.0).iter().any(|moved| moved.starts_with(&format!("{switch} ")));
    assert_ne!(story.answers.last().unwrap(), &format!("{order}: done"), "{switch}: {story:?}");
    assert!(!has_moved || story.has_said("Outcome unknown"), "{switch}: {story:?}");
}

#[test]
fn a_release_awaits_the_sync_of_its_close() {
    // Its own record is on the disk by the time that the disk slows down.
    for disk in [SLOW, FULL] {
        let story = run(&line(3), &format!("0 open T; 0 open A2; 10000 release A2; 10100 disk A2 {disk}"));
        assert_eq!(story.moves_from(10_000.0), ["A2 closed"]);
        let (answer, answered_at) = (story.answers.last().unwrap(), *story.answered_at.last().unwrap());
        assert_eq!(answer, if disk == SLOW { "A2 release: done" } else { "A2 release: unreachable" });
        assert!(if disk == SLOW { answered_at > 12_500.0 } else { story.has_said("Outcome unknown") });
    }
}

#[test]
fn a_return_to_normal_awaits_its_own_feeders_switch_and_its_tie() {
    for switch in ["A2", "T"] {
        assert_awaits(switch, "A1 normalize", |disk| {
            run(&line(3), &format!(r#"1000 transfer A2 {{"to":"T"}}; {disk}; 10000 normalize A1"#))
        });
    }
}

#[test]
fn a_return_to_normal_awaits_the_other_feeders_switch_that_takes_its_load_back() {
    assert_awaits("A2", "B1 normalize", |disk| {
        run(&line(3), &format!(r#"1000 transfer A2 {{"to":"T"}}; {disk}; 10000 normalize B1"#))
    });
}

#[test]
fn a_return_to_normal_awaits_the_ties_that_made_room_for_it_and_their_closes() {
    for switch in ["TB", "B2", "C2"] {
        assert_awaits(switch, "A1 normalize", |disk| crossed(&["A", "B", "C"], &[disk]));
    }
}

#[test]
fn a_transfer_awaits_the_switch_that_closes() {
    assert_awaits("T", "A2 transfer", |disk| {
        run(&line(3), &format!(r#"{disk}; 10000 transfer A2 {{"to":"T"}}"#))
    });
}

/// In the dark, U would make a ring, so a switch of that ring is first asked to open.
fn ring_cut(events: &str) -> Story {
    let mut grid = line(3);
    let tie = json!({"id": "U", "ends": ["a3", "a1"], "kind": "switch", "normal": "open"});
    grid["switches"].as_array_mut().unwrap().push(tie);
    run(&grid, &format!("0 open T; 0 open A1; {events}; 10000 close U"))
}

#[test]
fn a_close_awaits_the_switch_that_opened_to_avoid_a_ring() {
    assert_awaits("A3", "U close", ring_cut);
}

#[test]
fn an_open_does_not_wait_behind_a_close_for_another_switchs_disk() {
    let story = ring_cut(&format!("9000 disk A3 {FULL}; 11500 open U"));
    assert_eq!(story.answers[2..], ["U open: done", "U close: unreachable"]);
    assert!(story.answered_at[2] < 12_500.0, "{story:?}");
}

#[test]
fn a_tag_does_not_wait_behind_a_move_that_is_being_synced() {
    let disk = r#"10100 disk A2 {"state":"slow","delay_ms":4000}"#;
    let story = run(&line(3), &format!(r#"0 open T; 10000 open A2; {disk}; 10500 tag a2 {{"switch":"A2"}}"#));
    assert_eq!(story.answers[1..], ["A2 tag: done", "A2 open: done"]);
}

#[test]
fn a_return_to_normal_waits_for_no_disk_whose_switch_has_not_moved() {
    let restart = r#"5000 kill A3 {"disk":"kept","for_ms":500}"#;
    let events =
        format!(r#"1000 transfer A2 {{"to":"T"}}; 4000 disk A3 {FULL}; {restart}; 12000 normalize A1"#);
    assert_eq!(run(&line(3), &events).answers[1..], ["A1 normalize: done"]);
}

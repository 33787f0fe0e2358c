//! What operators' orders do, and what they are told. Every run also keeps every promise.

mod answers;
mod approvals;
mod dates;
mod disks;
mod guards;
mod jobs;
mod joins;
mod modes;
mod new_breakers;
mod others_holds;
mod rest_of_a_held_line;
mod short_outages;
mod slow_moves;
mod starved;
mod stops;
mod swaps;
mod transfers;
mod witnesses;

use larkspur_core::Healer;
use larkspur_grid::{Grid, Position};
use larkspur_lab::engine;
use larkspur_scenario::{Cause, Ev, Request, Scenario};
use larkspur_verify::Trial;
use serde_json::{Value, json};
use std::sync::Arc;

/// Feeder A has `depth` sections of 100 kW, and the tie T joins its end to feeder B's only section.
fn line(depth: usize) -> Value {
    let switch =
        |id: String, ends: [String; 2]| json!({"id": id, "ends": ends, "kind": "switch", "normal": "closed"});
    let mut switches = vec![
        json!({"id": "A1", "ends": ["SA", "a1"], "kind": "breaker", "normal": "closed", "rating_kw": 9000}),
        json!({"id": "B1", "ends": ["SB", "b1"], "kind": "breaker", "normal": "closed", "rating_kw": 9000}),
        json!({"id": "T", "ends": [format!("a{depth}"), "b1"], "kind": "switch", "normal": "open"}),
    ];
    switches.extend((2..=depth).map(|n| switch(format!("A{n}"), [n - 1, n].map(|n| format!("a{n}")))));
    let ids = (1..=depth).map(|n| format!("a{n}")).chain(["b1".into()]);
    let sections: Vec<Value> = ids.map(|id| json!({"id": id, "load_kw": 100})).collect();
    json!({"sources": [{"id": "SA"}, {"id": "SB"}], "sections": sections, "switches": switches})
}

fn with(mut grid: Value, id: &str, field: &str, value: Value) -> Value {
    let switches = grid["switches"].as_array_mut().unwrap();
    switches.iter_mut().find(|switch| switch["id"] == id).unwrap()[field] = value;
    grid
}

/// Adds the section `id`, fed through a switch with that name in capitals.
fn with_lateral(mut grid: Value, id: &str, from: &str, kw: u32) -> Value {
    grid["sections"].as_array_mut().unwrap().push(json!({"id": id, "load_kw": kw}));
    let switch = json!({"id": id.to_uppercase(), "ends": [from, id], "kind": "switch", "normal": "closed"});
    grid["switches"].as_array_mut().unwrap().push(switch);
    grid
}

#[derive(Debug, Default)]
struct Story {
    /// Each commanded move that landed, as "A2 open", with its time.
    moves: Vec<(f64, String)>,
    /// As "A2 open: done" or "A2 close: no_capacity".
    answers: Vec<String>,
    answered_at: Vec<f64>,
    /// The sentences of every refusal.
    sentences: Vec<String>,
    /// Each entry in an operations log, by its time and its switch.
    syncs: Vec<(f64, String)>,
    recloses: usize,
}

impl Story {
    fn moves_from(&self, ms: f64) -> Vec<&str> {
        self.moves.iter().filter(|(at, _)| *at >= ms).map(|(_, moved)| moved.as_str()).collect()
    }

    fn has_said(&self, words: &str) -> bool {
        self.sentences.iter().any(|sentence| sentence.contains(words))
    }
}

/// Each event is "MS ACTION ID", and then any more fields as a JSON object with no spaces.
fn run(grid: &Value, events: &str) -> Story {
    run_with(json!({"seed": 1}), grid, events)
}

/// `scenario` has its fields but for the duration and the events.
fn run_with(scenario: Value, grid: &Value, events: &str) -> Story {
    let (story, failure) = play(scenario, grid, events);
    assert_eq!(failure, None);
    story
}

/// With the checker's complaint, if it has one.
fn play(mut scenario: Value, grid: &Value, events: &str) -> (Story, Option<String>) {
    let grid = Arc::new(Grid::from_json(&grid.to_string()).unwrap());
    let event = |text: &str| {
        let words: Vec<&str> = text.split_whitespace().collect();
        let mut event: Value = serde_json::from_str(words.get(3).unwrap_or(&"{}")).unwrap();
        let field = match words[1] {
            "fault" | "repair" | "tag" | "untag" | "load" | "solar" => "section",
            "source_off" => "source",
            _ => "switch",
        };
        (event["at_ms"], event["do"]) = (words[0].parse::<u32>().unwrap().into(), words[1].into());
        if !matches!(words[1], "cut" | "slow") {
            event[field] = words[2].into();
        }
        event
    };
    let events: Vec<Value> = events.split(';').map(event).collect();
    (scenario["duration_ms"], scenario["events"]) = (60_000.into(), events.into());
    let scenario = Scenario::parse(&scenario.to_string(), &grid).unwrap();
    let outcome = Trial { grid: grid.clone(), scenario }.run(engine::<Healer>());
    let (mut story, id) = (Story::default(), |switch: usize| &grid.switches()[switch].id);
    for record in outcome.records {
        match record.ev {
            Ev::Position { switch, to, cause: Cause::Command } => {
                story.moves.push((
                    record.t,
                    format!("{} {}", id(switch), if to == Position::Open { "open" } else { "closed" }),
                ));
            }
            Ev::Position { cause: Cause::Reclose, .. } => story.recloses += 1,
            Ev::Served { by, request, .. } => {
                story.answers.push(format!("{} {}: done", id(by), request.name()))
            }
            Ev::Synced { by, .. } => story.syncs.push((record.t, id(by).clone())),
            Ev::Refused(refusal) => {
                let answer =
                    |request: Request| format!("{} {}: {}", id(refusal.by), request.name(), refusal.reason);
                story.answers.extend(refusal.request.map(answer));
                story.sentences.push(refusal.detail);
            }
            _ => {}
        }
        story.answered_at.resize(story.answers.len(), record.t);
    }
    (story, outcome.failure.map(|failure| failure.sentence))
}

const NONE: [&str; 0] = [];

#[test]
fn a_close_between_two_dark_sections_is_done_and_ends_no_other_hold() {
    let story = run(&line(16), "0 open T; 0 open A16; 1000 open A15; 3000 close A16; 9000 close A15");
    assert_eq!(story.answers[3..], ["A16 close: done", "A15 close: done"]);
    assert_eq!(story.moves_from(3000.0), ["A16 closed", "A15 closed"]);
    assert_eq!(story.moves_from(9000.0), ["A15 closed"]);
}

#[test]
fn a_close_whose_supply_goes_dark_under_it_is_done_and_stays_closed() {
    for at_ms in [1500, 1900, 2100, 2400] {
        let story = run(&line(20), &format!("0 open T; 0 open A20; 2000 open A2; {at_ms} close A20"));
        assert!(story.answers.contains(&"A20 close: done".into()), "{story:?}");
        assert_eq!(story.moves_from(1000.0).iter().filter(|moved| moved.starts_with("A20")).count(), 1);
    }
}

#[test]
fn a_close_that_fits_what_flows_is_not_starved_by_closes_nearer_the_breaker() {
    let laterals =
        [("far", "a24", 150), ("p", "a12", 150), ("q", "a18", 50), ("r", "a18", 150), ("s", "a20", 150)];
    let grid = laterals.iter().fold(line(24), |grid, &(id, from, kw)| with_lateral(grid, id, from, kw));
    let grid = with(with_lateral(grid, "b2", "b1", 320), "A1", "rating_kw", 3150.into());
    let grid = with(grid, "T", "ends", json!(["a1", "b2"]));
    let story = run(
        &grid,
        "0 open FAR; 0 open P; 0 open Q; 0 open R; 1000 fault b1; 4000 close FAR; 4200 close P; 4200 open S; \
         4900 close Q; 5400 close R; 5500 open P; 6700 open Q",
    );
    assert!(story.answers.contains(&"FAR close: done".into()), "{story:?}");
}

#[test]
fn a_far_spur_keeps_its_room_from_a_restoration_for_a_second_after_it_opens() {
    let grid = with_lateral(with_lateral(line(14), "p", "a14", 150), "b2", "b1", 150);
    let grid = with(with(grid, "A1", "rating_kw", 1600.into()), "T", "ends", json!(["a14", "b2"]));
    let closed_at = |ms: u32| run(&grid, &format!("0 fault b1; 3000 open P; {ms} close P"));
    assert_eq!(closed_at(4300).moves_from(3000.0), ["P open", "P closed"]);
    assert_eq!(closed_at(7000).moves_from(3000.0), ["P open", "T closed"]);
}

#[test]
fn a_spur_near_its_source_leaves_its_room_to_a_restoration_soon_after_it_opens() {
    let grid = with_lateral(with_lateral(line(3), "p", "a2", 150), "b2", "b1", 150);
    let grid = with(with(grid, "A1", "rating_kw", 500.into()), "T", "ends", json!(["a3", "b2"]));
    let closed_at = |ms: u32| run(&grid, &format!("0 fault b1; 3000 open P; {ms} close P"));
    for story in [4300, 6000].map(closed_at) {
        assert_eq!(story.moves_from(3000.0), ["P open", "T closed"]);
        assert!(story.moves_from(4300.0).is_empty(), "{story:?}");
        assert_eq!(story.answers, ["P open: done", "P close: no_capacity"]);
    }
    // A close that is waiting when the switch opens takes the room straight back.
    assert_eq!(closed_at(3200).moves_from(3000.0), ["P open", "P closed"]);
}

#[test]
fn a_burst_of_orders_is_done_in_turn_until_time_is_up_and_the_rest_are_busy() {
    let burst: Vec<String> = (0..60).map(|n| format!("1000 {} A2", ["open", "close"][n % 2])).collect();
    let answers = run(&line(3), &burst.join(";")).answers;
    let count = |ending: &str| answers.iter().filter(|answer| answer.ends_with(ending)).count();
    // Each close asks for its room, so the tenth order may begin with less than its travel, its delays and 1 s left.
    assert!(answers[..9].iter().all(|answer| answer.ends_with("done")), "{answers:?}");
    assert!(count("busy") > 0 && count("done") + count("busy") == 60, "{answers:?}");
}

#[test]
fn a_short_dip_moves_nothing_with_automation_off() {
    let story = run(&line(3), r#"0 automation_off A1; 2000 source_off SA {"for_ms":30}"#);
    assert_eq!(story.moves_from(0.0), NONE);
}

#[test]
fn nothing_behind_a_handle_is_fed_though_its_controller_is_dead() {
    assert_eq!(run(&line(6), r#"0 kill A2 {"disk":"kept"}; 8000 hand_open A2"#).moves_from(0.0), NONE);
}

#[test]
fn a_hold_no_longer_binds_what_an_operator_has_fed_even_after_restarts() {
    let mut grid = with(with_lateral(line(2), "b2", "b1", 100), "T", "ends", json!(["a2", "b2"]));
    let tie = json!({"id": "U", "ends": ["a2", "a1"], "kind": "switch", "normal": "open"});
    grid["switches"].as_array_mut().unwrap().push(tie);
    let kills = ["A2", "T", "U"].map(|id| format!(r#"6000 kill {id} {{"disk":"kept","for_ms":1200}}"#));
    let story = run(&grid, &format!("0 open A2; 2000 close T; {}; 6100 fault b1", kills.join(";")));
    assert_eq!(story.moves_from(6000.0), ["B2 open", "U closed"]);
}

#[test]
fn a_close_that_a_handle_undid_while_its_controller_was_frozen_is_logged_and_served() {
    let freeze =
        r#"3000 pause A2 {"for_ms":4000,"after_ms":10,"on":{"ev":"command","switch":"A2","to":"closed"}}"#;
    let story = run(&line(3), &format!("1000 open A2; 3000 close A2; {freeze}; 5500 hand_open A2"));
    assert_eq!(story.moves_from(3000.0), ["A2 closed"]);
    assert_eq!(story.answers, ["A2 open: done", "A2 close: done"]);
    assert_eq!(story.syncs.iter().filter(|(at, by)| *at >= 7000.0 && by == "A2").count(), 2);
}

const HEALED_AND_REPAIRED: &str = "0 fault a2; 5000 repair a2";

#[test]
fn a_return_to_normal_that_meets_a_tag_is_refused_before_anything_opens() {
    let story = run(&line(6), &format!("{HEALED_AND_REPAIRED}; 9000 tag a5; 10000 normalize A1"));
    assert_eq!(story.answers[1..], ["A1 normalize: held_open"]);
    assert!(!story.has_said("Outcome unknown"), "{story:?}");
    assert_eq!(story.moves_from(9000.0), NONE);
}

#[test]
fn a_return_to_normal_blinks_its_island_once_for_a_jammed_switch() {
    let story = run(&line(6), &format!("{HEALED_AND_REPAIRED}; 9000 jam A3; 10000 normalize A1"));
    assert_eq!(story.answers, ["A1 normalize: switch_failed"]);
    assert_eq!(story.moves_from(9000.0), ["T open", "T closed"]);
    assert!(story.has_said("Outcome unknown: T has moved and is closed."), "{story:?}");
}

#[test]
fn a_return_to_normal_that_cannot_be_confirmed_is_an_unknown_outcome() {
    let story = run(&line(6), r#"0 kill A5 {"disk":"kept"}; 5000 normalize A1"#);
    assert_eq!(story.answers, ["A1 normalize: unreachable"]);
    assert!(story.has_said("Outcome unknown"));
}

#[test]
fn an_order_passes_a_return_to_normal_that_is_under_way() {
    let story =
        run(&line(6), &format!("{HEALED_AND_REPAIRED}; 9000 tag a5; 10000 normalize A1; 10100 open A1"));
    assert_eq!(story.answers[1..], ["A1 open: done", "A1 normalize: held_open"]);
}

#[test]
fn a_tag_hung_at_a_tie_locks_out_the_recloser_of_its_section_until_it_is_lifted() {
    let grid = with(line(3), "B1", "reclose_ms", json!([2000]));
    let (tag, untag) = (r#"tag b1 {"switch":"T"}"#, r#"untag b1 {"switch":"T"}"#);
    let story = run(&grid, &format!(r#"1000 fault b1 {{"trips":1}}; 1500 {tag}"#));
    assert_eq!(story.answers, ["T tag: done"]);
    let restart = r#"1000 kill B1 {"disk":"empty","for_ms":2000}"#;
    let story = run(&grid, &format!(r#"0 {tag}; {restart}; 2000 {untag}; 9000 fault b1 {{"trips":1}}"#));
    assert!(story.moves.is_empty() && story.sentences.is_empty(), "{story:?}");
}

#[test]
fn a_feeder_on_advise_only_shows_its_moves_and_makes_them_once_approved() {
    let grid = with(line(6), "B1", "rating_kw", 300.into());
    let story = run(&grid, "0 advise_only A1; 1000 fault a2; 20000 approve A1");
    let advice = "Approve at A1, or turn automation on there. Its controllers would open A2, A3 and A5, then close A1 and T.";
    assert!(story.has_said(advice), "{story:?}");
    let mut moves = story.moves_from(20_000.0);
    moves.sort_unstable();
    assert_eq!(moves, ["A1 closed", "A2 open", "A3 open", "A5 open", "T closed"]);
    assert_eq!(story.moves.len(), moves.len());
}

#[test]
fn an_approval_covers_no_later_outage_and_no_repair() {
    let story =
        run(&line(6), "0 advise_only A1; 1000 fault a2; 5000 approve A1; 10000 fault a5; 10000 repair a2");
    assert_eq!((story.moves.len(), story.moves_from(10_000.0)), (4, NONE.into()));
    assert_eq!(run(&line(6), "0 advise_only A1; 1000 approve A1; 3000 fault a2").moves_from(0.0), NONE);
}

#[test]
fn a_tie_between_two_feeders_that_advise_needs_the_approval_of_each() {
    let story =
        run(&line(4), "0 advise_only A1; 0 advise_only B1; 1000 fault a1; 9000 approve A1; 20000 approve B1");
    assert!(story.has_said("Approve at B1 too"), "{story:?}");
    assert_eq!(
        (story.moves_from(9000.0), story.moves_from(20_000.0)),
        (vec!["A2 open", "T closed"], vec!["T closed"])
    );
}

#[test]
fn an_approval_that_does_not_reach_every_switch_moves_nothing() {
    let story =
        run(&line(6), r#"0 advise_only A1; 1000 fault a2; 3000 kill A6 {"disk":"kept"}; 9000 approve A1"#);
    assert_eq!(story.answers[1..], ["A1 approve: unreachable"]);
    assert_eq!(story.moves_from(0.0), NONE);
}

//! Each holder's tag is lifted alone, whatever its controller has lost.

use larkspur_core::Healer;
use larkspur_lab::engine;
use larkspur_scenario::{Ev, Scenario};
use larkspur_verify::{Trial, cases};

const ANA: &str = r#", "holder": "Ana""#;
const BO: &str = r#", "holder": "Bo""#;
const UNNAMED: &str = "";
const UNKNOWN: &str = r#", "unknown_holders": true"#;

fn order(at_ms: u32, verb: &str, holder: &str) -> String {
    format!(r#"{{"at_ms": {at_ms}, "switch": "A2", "section": "a3", "do": "{verb}"{holder}}}"#)
}

fn restart(at_ms: u32, disk: &str, store: Option<&str>) -> String {
    let at = format!(r#""at_ms": {at_ms}, "switch": "A2""#);
    let store = store.map(|store| format!(r#", {{{at}, "do": "{store}_store"}}"#)).unwrap_or_default();
    format!(r#"{{{at}, "do": "kill", "disk": "{disk}", "for_ms": 100}}{store}"#)
}

/// Ana and Bo tag the section first. No promise may break.
fn play(events: &[String]) -> (usize, Vec<Ev>) {
    let grid = cases::named("one-fault").unwrap().trial.grid;
    let events = [&[order(0, "tag", ANA), order(1000, "tag", BO)], events].concat().join(",");
    let text = format!(r#"{{"duration_ms": 25000, "skew_ms": 0, "stamp_ms": 4, "events": [{events}]}}"#);
    let at = grid.switch_index("A2").unwrap();
    let outcome = Trial { scenario: Scenario::parse(&text, &grid).unwrap(), grid }.run(engine::<Healer>());
    assert_eq!(outcome.failure, None, "{events}");
    (at, outcome.records.into_iter().map(|record| record.ev).collect())
}

fn is_tagged_after(events: &[String]) -> bool {
    let (at, story) = play(events);
    let last = story.into_iter().rev().find_map(|ev| match ev {
        Ev::HotLine { switch, set, .. } if switch == at => Some(set),
        _ => None,
    });
    last.unwrap()
}

fn is_tagged_after_lifts(trouble: &str, holders: &[&str]) -> bool {
    let lifts = holders.iter().zip(10..).map(|(holder, second)| order(second * 1000, "untag", holder));
    is_tagged_after(&Vec::from_iter([trouble.to_owned()].into_iter().chain(lifts)))
}

#[test]
fn the_holders_outlast_a_restart_and_a_lost_disk() {
    for disk in ["kept", "old", "empty"] {
        let trouble = restart(4000, disk, None);
        assert!(is_tagged_after_lifts(&trouble, &[ANA, ANA, UNNAMED, UNKNOWN]), "{disk}");
        assert!(!is_tagged_after_lifts(&trouble, &[BO, ANA]), "{disk}");
    }
}

#[test]
fn a_tag_whose_holders_are_lost_yields_to_no_crew() {
    for (disk, store) in
        [("kept", Some("old")), ("kept", Some("new")), ("old", Some("old")), ("empty", Some("new"))]
    {
        let trouble = restart(4000, disk, store);
        assert!(is_tagged_after_lifts(&trouble, &[ANA, BO, UNNAMED]), "{disk} {store:?}");
        assert!(!is_tagged_after_lifts(&trouble, &[ANA, BO, UNKNOWN]), "{disk} {store:?}");
    }
}

#[test]
fn a_note_that_missed_the_second_holder_does_not_pass_for_whole() {
    let full = r#"{"at_ms": 900, "switch": "A2", "do": "disk", "state": "full", "for_ms": 3150}"#;
    for store in [None, Some("old"), Some("new")] {
        let trouble = format!("{full}, {}", restart(4000, "kept", store));
        assert!(is_tagged_after_lifts(&trouble, &[ANA]), "{store:?}");
    }
}

#[test]
fn an_untag_that_finds_only_other_holders_is_refused() {
    let is_refused = |holder| {
        let (_, story) = play(&[order(3000, "untag", holder)]);
        story.iter().any(|ev| matches!(ev, Ev::Refused(it) if it.detail.starts_with("Nothing was lifted")))
    };
    assert_eq!([ANA, UNNAMED, UNKNOWN].map(is_refused), [false, true, true]);
}

#[test]
fn orders_of_one_instant_act_in_turn() {
    let at_once = |orders: &[(&str, &str)]| {
        is_tagged_after(&Vec::from_iter(orders.iter().map(|(verb, holder)| order(3000, verb, holder))))
    };
    assert!(!at_once(&[("untag", ANA), ("untag", BO)]));
    assert!(at_once(&[("untag", ANA), ("untag", BO), ("tag", ANA)]));
    assert!(at_once(&[("untag", ANA), ("tag", ANA), ("untag", BO)]));
}

/// Whether the order at 3 s is done, and whether the tag outlasts `lifts`, if A2 loses its unsynced writes at `cut_ms`.
fn after_a_power_cut(given: &str, cut_ms: u32, lifts: &[&str]) -> (bool, bool) {
    let slow =
        r#"{"at_ms": 2900, "switch": "A2", "do": "disk", "state": "slow", "delay_ms": 900, "for_ms": 4000}"#;
    let trouble = format!("{slow}, {given}, {}", restart(cut_ms, "kept", None));
    let (_, story) = play(std::slice::from_ref(&trouble));
    let done = story.iter().filter(|ev| matches!(ev, Ev::Served { .. })).count();
    (done == 3, is_tagged_after_lifts(&trouble, lifts))
}

#[test]
fn a_tag_is_done_only_once_its_holder_would_outlast_a_power_cut() {
    let cy = r#", "holder": "Cy""#;
    let cut_at = |ms| after_a_power_cut(&order(3000, "tag", cy), ms, &[ANA, BO, cy]);
    let ends = [3300, 3500, 3700, 3850, 5500].map(cut_at);
    assert!(!ends.contains(&(true, true)) && ends[4] == (true, false), "{ends:?}");
}

#[test]
fn an_untag_is_done_only_once_no_power_cut_would_bring_its_holder_back() {
    let cut_at = |ms| after_a_power_cut(&order(3000, "untag", ANA), ms, &[BO]);
    let ends = [3300, 3500, 3700, 3850, 5500].map(cut_at);
    assert!(!ends.contains(&(true, true)) && ends[4] == (true, false), "{ends:?}");
}

#[test]
fn a_new_store_does_not_hide_that_a_full_disk_missed_a_holder() {
    let nearby =
        |at_ms, verb| format!(r#"{{"at_ms": {at_ms}, "switch": "A3", "section": "a4", "do": "{verb}"}}"#);
    let trouble = [
        nearby(1500, "tag"),
        nearby(2500, "untag"),
        r#"{"at_ms": 3000, "switch": "A2", "do": "disk", "state": "full", "for_ms": 5050}"#.to_owned(),
        restart(3100, "kept", Some("new")),
        order(7000, "tag", r#", "holder": "Cy""#),
        restart(8000, "kept", None),
    ];
    assert!(is_tagged_after_lifts(&trouble.join(","), &[ANA, BO]));
}

#[test]
fn two_quick_restarts_add_no_unknown_holder() {
    let slow = r#"{"at_ms": 3000, "do": "slow", "between": ["A1", "A2"], "delay_ms": 100, "for_ms": 4000}"#;
    for again_ms in (4150..5200).step_by(50) {
        let trouble = format!("{slow}, {}, {}", restart(4000, "kept", None), restart(again_ms, "kept", None));
        assert!(!is_tagged_after_lifts(&trouble, &[ANA, BO]), "again at {again_ms} ms");
    }
}

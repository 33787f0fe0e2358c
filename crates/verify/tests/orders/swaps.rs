//! A return to normal where ties hold each other's room, or a switch is stuck.

use super::{HEALED_AND_REPAIRED, NONE, Story, line, run, with, with_lateral};
use serde_json::{Value, json};

/// Each feeder has 100 kW and then 1,000 kW, which a tie joins to the next feeder. No breaker can carry two such loads.
fn ring(feeders: &[&str]) -> Value {
    let (mut sources, mut sections, mut switches) = (Vec::new(), Vec::new(), Vec::new());
    for (name, next) in feeders.iter().zip(feeders.iter().cycle().skip(1)) {
        let [source, head, tail, backup] =
            [format!("S{name}"), format!("{name}.1"), format!("{name}.2"), format!("{next}.1")];
        sources.push(json!({"id": source}));
        sections.extend([json!({"id": head, "load_kw": 100}), json!({"id": tail, "load_kw": 1000})]);
        switches.extend([
            json!({"id": format!("{name}1"), "ends": [source, head], "kind": "breaker", "normal": "closed", "rating_kw": 1500}),
            json!({"id": format!("{name}2"), "ends": [head, tail], "kind": "switch", "normal": "closed"}),
            json!({"id": format!("T{name}"), "ends": [tail, backup], "kind": "switch", "normal": "open"}),
        ]);
    }
    json!({"sources": sources, "sections": sections, "switches": switches})
}

/// Puts each large load on the next feeder, and orders the first feeder back to normal at 10 s.
pub fn crossed(feeders: &[&str], trouble: &[&str]) -> Story {
    let cross = |name| format!("500 open {name}2; 3000 close T{name}; 5000 release {name}2");
    let events: Vec<String> = feeders.iter().map(cross).chain(trouble.iter().map(|&it| it.into())).collect();
    run(&ring(feeders), &format!("{}; 10000 normalize A1", events.join(";")))
}

fn is_fed(story: &Story, feeder: &str) -> bool {
    [format!("{feeder}2 "), format!("T{feeder} ")].iter().any(|switch| {
        let last = story.moves.iter().rfind(|(_, moved)| moved.starts_with(switch));
        last.is_some_and(|(_, moved)| moved.ends_with("closed"))
    })
}

#[test]
fn feeders_that_carry_each_others_load_return_together_and_each_blinks_once() {
    for feeders in [&["A", "B"][..], &["A", "B", "C"]] {
        let story = crossed(feeders, &[]);
        assert_eq!(story.answers.last().unwrap(), "A1 normalize: done");
        assert_eq!(story.moves_from(10_000.0).len(), 2 * feeders.len(), "{story:?}");
        assert!(feeders.iter().all(|feeder| is_fed(&story, feeder)), "{story:?}");
    }
}

#[test]
fn a_swap_that_meets_a_jam_leaves_nobody_dark() {
    for switch in ["A2", "B2", "TA", "TB"] {
        let story = crossed(&["A", "B"], &[&format!("9000 jam {switch}")]);
        assert!(!story.moves_from(10_000.0).is_empty());
        assert!(is_fed(&story, "A") && is_fed(&story, "B"), "{switch}: {story:?}");
    }
}

#[test]
fn no_tie_of_a_swap_opens_if_any_load_is_known_to_be_unable_to_go_home() {
    let overload = r#"6000 load B.2 {"kw":1350}; 6000 load B.1 {"kw":400}"#;
    for trouble in ["7000 tag B.2", "7000 open B2", "7000 automation_off B1", "6000 kill B2", overload] {
        assert_eq!(crossed(&["A", "B"], &[trouble]).moves_from(10_000.0), NONE, "{trouble}");
    }
}

#[test]
fn a_return_to_normal_names_a_tie_that_is_jammed() {
    let story = run(&line(6), &format!("{HEALED_AND_REPAIRED}; 9000 jam T; 10000 normalize A1"));
    assert_eq!(story.answers, ["A1 normalize: switch_failed"]);
    assert!(story.has_said("T did not move"), "{story:?}");
}

#[test]
fn a_return_to_normal_names_the_jam_that_sent_another_feeders_load_back() {
    let story = run(&line(6), &format!("{HEALED_AND_REPAIRED}; 9000 jam A3; 10000 normalize B1"));
    assert!(story.has_said("A3 did not move"), "{story:?}");
    assert_eq!(story.moves_from(9000.0), ["T open", "T closed"]);
}

#[test]
fn a_normalize_is_answered_though_a_switch_joins_the_grid_meanwhile() {
    let bypassed = r#"0 kill A5 {"for_ms":12000}; 4000 bypass A5; 16000 open L"#;
    let events = format!("{bypassed}; {} 25300 unbypass A5", "25000 normalize A1; ".repeat(4));
    let story = run(&super::with_lateral(super::line(7), "l", "a1", 100), &events);
    assert_eq!(
        story.answers.iter().filter(|answer| *answer == "A1 normalize: held_open").count(),
        4,
        "{story:?}"
    );
}

#[test]
fn the_record_of_a_frozen_tie_recalls_nobody_once_its_order_is_over() {
    for backup in ["b2", "c1"] {
        let mut grid = [("x", "a2"), ("y", "x"), ("b2", "b1")]
            .into_iter()
            .fold(with(line(4), "T", "rating_kw", 350.into()), |grid, (id, from)| {
                with_lateral(grid, id, from, 100)
            });
        grid["sources"].as_array_mut().unwrap().push(json!({"id": "SC"}));
        grid["sections"].as_array_mut().unwrap().push(json!({"id": "c1", "load_kw": 100}));
        grid["switches"].as_array_mut().unwrap().extend([
            json!({"id": "C1", "ends": ["SC", "c1"], "kind": "breaker", "normal": "closed", "rating_kw": 9000}),
            json!({"id": "U", "ends": ["y", backup], "kind": "switch", "normal": "open", "rating_kw": 250}),
        ]);
        let story = run(
            &grid,
            "0 fault a1; 12000 repair a1; 18000 tag a3; 20000 normalize A1; 22000 pause U; 40000 untag a3",
        );
        assert!(story.moves_from(0.0).contains(&"U closed"), "{story:?}");
        assert_eq!(story.moves_from(18_000.0), NONE, "{backup}");
    }
}

//! Real line that a fault, a hold or a tag protects stays so through a bypass, and through its end.

use larkspur_core::Healer;
use larkspur_grid::{End, Grid, Position};
use larkspur_lab::simulate;
use larkspur_scenario::{Ev, Record, Scenario};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde_json::{Value, json};
use std::collections::BTreeSet;

const GRID: &str = r#"{"sources": [{"id": "North"}, {"id": "South"}],
  "sections": [{"id": "n0", "load_kw": 100}, {"id": "n1", "load_kw": 100}, {"id": "n2", "load_kw": 100},
    {"id": "n3", "load_kw": 100}, {"id": "spur", "load_kw": 100}, {"id": "s1", "load_kw": 100}],
  "switches": [
    {"id": "BN", "ends": ["North", "n0"], "kind": "breaker", "normal": "closed", "rating_kw": 4000},
    {"id": "N0", "ends": ["n0", "n1"], "kind": "switch", "normal": "closed"},
    {"id": "N1", "ends": ["n1", "n2"], "kind": "switch", "normal": "closed"},
    {"id": "N2", "ends": ["n3", "n2"], "kind": "switch", "normal": "closed"},
    {"id": "P", "ends": ["n2", "spur"], "kind": "switch", "normal": "closed"},
    {"id": "T", "ends": ["n3", "s1"], "kind": "recloser", "normal": "open"},
    {"id": "BS", "ends": ["South", "s1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000}]}"#;
const SECTIONS: [&str; 6] = ["n0", "n1", "n2", "n3", "spur", "s1"];
const SWITCHES: [&str; 5] = ["N0", "N1", "N2", "P", "T"];

const PROTECTED_MS: u32 = 10_000;
const DIES_MS: u32 = 16_000;
const BYPASSED_MS: u32 = 24_000;
const TEMPTED_MS: u32 = 50_000;

/// A dead controller is bypassed.
#[derive(Clone)]
struct Story {
    seed: u64,
    has_drivers: bool,
    events: Vec<Value>,
}

impl Story {
    fn of(dead: &str) -> Story {
        let kill = json!({"at_ms": DIES_MS, "do": "kill", "switch": dead});
        let bypass = json!({"at_ms": BYPASSED_MS, "do": "bypass", "switch": dead, "made_safe": true});
        Story { seed: 0, has_drivers: true, events: vec![kill, bypass] }
    }

    fn with(mut self, at_ms: u32, verb: &str, id: &str) -> Story {
        let subject = if SECTIONS.contains(&id) { "section" } else { "switch" };
        self.events.push(json!({"at_ms": at_ms, "do": verb, subject: id}));
        self
    }

    /// Adds a field to the last event.
    fn and(mut self, field: &str, value: impl Into<Value>) -> Story {
        self.events.last_mut().unwrap()[field] = value.into();
        self
    }

    fn fed_from_the_tie(self) -> Story {
        self.with(0, "fault", "n0").with(4000, "repair", "n0")
    }

    /// So no switch opens round a fault before the bypass.
    fn only_advising(self) -> Story {
        self.with(8000, "advise_only", "BN").with(TEMPTED_MS + 5000, "automation_on", "BN")
    }

    fn losing_a_disk(self, id: &str) -> Story {
        self.with(DIES_MS + 500, "kill", id).and("for_ms", 100).and("disk", "empty")
    }

    fn untagged(mut self) -> Story {
        for switch in Grid::from_json(GRID).unwrap().switches() {
            for end in switch.ends.iter().filter(|end| SECTIONS.contains(&end.as_str())) {
                self = self
                    .with(TEMPTED_MS, "untag", end)
                    .and("switch", &*switch.id)
                    .and("unknown_holders", true);
            }
        }
        self
    }

    fn play(&self) -> Played {
        let grid = Grid::from_json(GRID).unwrap();
        let mut text = json!({"seed": self.seed, "duration_ms": 75_000, "events": self.events});
        if self.has_drivers {
            (text["skew_ms"], text["stamp_ms"]) = (20.into(), 4.into());
        }
        let scenario = Scenario::parse(&text.to_string(), &grid).unwrap();
        let records = simulate::<Healer>(&grid, &scenario).unwrap();
        let violations = larkspur_check::check(&grid, &scenario, &records).violations;
        Played { grid, records, violations, text }
    }

    /// No promise may break.
    #[track_caller]
    fn energized(&self) -> BTreeSet<&'static str> {
        let played = self.play();
        assert!(played.is_bypassed());
        assert_eq!(played.violations, [], "{}", played.text);
        played.energized()
    }
}

struct Played {
    grid: Grid,
    records: Vec<Record>,
    violations: Vec<larkspur_check::Violation>,
    text: Value,
}

impl Played {
    fn is_bypassed(&self) -> bool {
        self.records.iter().any(|record| matches!(record.ev, Ev::Manual { set: true, .. }))
    }

    /// The real sections that a source reached at that time, other than through one switch.
    fn live(&self, at_ms: f64, but_for: Option<usize>) -> BTreeSet<&'static str> {
        let grid = &self.grid;
        let mut is_closed = Vec::from_iter((0..grid.switches().len()).map(|it| grid.is_normally_closed(it)));
        for record in self.records.iter().take_while(|record| record.t <= at_ms) {
            if let Ev::Position { switch, to, .. } = record.ev {
                is_closed[switch] = to == Position::Closed;
            }
        }
        let (mut to_visit, mut live) = (vec![End::Source(0), End::Source(1)], BTreeSet::new());
        while let Some(end) = to_visit.pop() {
            for &switch in grid.members(end).iter().filter(|&&it| is_closed[it] && Some(it) != but_for) {
                let beyond = grid.across(switch, end).section();
                to_visit.extend(beyond.filter(|&section| live.insert(SECTIONS[section])).map(End::Section));
            }
        }
        live
    }

    fn fed_through(&self, id: &str) -> BTreeSet<&'static str> {
        let before_ms = f64::from(PROTECTED_MS - 1);
        &self.live(before_ms, None) - &self.live(before_ms, self.grid.switch_index(id))
    }

    /// The real sections that a close has energized since the bypass.
    fn energized(&self) -> BTreeSet<&'static str> {
        let is_close = |it: &&Record| matches!(it.ev, Ev::Position { to: Position::Closed, .. });
        let closes = self.records.iter().filter(is_close).filter(|it| it.t >= BYPASSED_MS.into());
        closes.flat_map(|close| &self.live(close.t, None) - &self.live(close.t.next_down(), None)).collect()
    }
}

#[track_caller]
fn assert_waits_for_repair(story: Story, section: &str) {
    let story = story.with(PROTECTED_MS, "fault", section).untagged();
    assert!(!story.energized().contains(section));
    assert!(story.with(62_000, "repair", section).energized().contains(section));
}

#[test]
fn a_fault_that_the_dead_controller_had_located_waits_for_its_repair() {
    assert_waits_for_repair(Story::of("N2").only_advising(), "n3");
}

#[test]
fn so_does_one_on_a_spur_that_has_no_other_controller() {
    assert_waits_for_repair(Story::of("P").only_advising(), "spur");
}

#[test]
fn so_does_one_that_a_tie_had_tripped_on_even_if_no_note_of_it_is_left() {
    assert_waits_for_repair(Story::of("T").fed_from_the_tie(), "n3");
    assert_waits_for_repair(Story::of("T").fed_from_the_tie().losing_a_disk("N2"), "n3");
}

#[test]
fn all_that_a_ties_hold_darkened_waits_for_the_tag_to_be_lifted_and_for_no_repair() {
    let story = Story::of("T").fed_from_the_tie().with(PROTECTED_MS, "open", "T");
    assert_eq!(story.energized(), BTreeSet::new());
    assert_eq!(story.untagged().energized(), ["n1", "n2", "n3", "spur"].into());
}

#[test]
fn a_dark_section_whose_feeding_switch_saw_no_fault_is_no_suspect() {
    let story = Story::of("N1").with(DIES_MS + 2000, "fault", "n0");
    assert_eq!(story.untagged().energized(), ["n1", "n2", "n3", "spur"].into());
}

#[test]
fn all_that_a_relays_own_tag_covered_waits_for_the_merged_sections_tag_to_be_lifted() {
    for (dead, covered) in [("P", "spur"), ("N1", "n3")] {
        let story = Story::of(dead).with(PROTECTED_MS, "relay_tag", dead).with(40_000, "fault", "n0");
        for (story, is_energized) in [(story.clone(), false), (story.untagged(), true)] {
            let played = story.play();
            assert_eq!(played.energized().contains(covered), is_energized, "{dead}");
            // Deadlines are judged on the merged grid, which lacks the tagged relay.
            assert!(played.violations.iter().all(|it| it.promise.is_deadline()), "{:?}", played.violations);
        }
    }
}

#[test]
fn a_relays_own_tag_beside_a_bypass_ends_at_its_panel_unless_the_bypassed_relay_had_one_too() {
    for (seed, has_two) in (0..20).flat_map(|seed| [(seed, false), (seed, true)]) {
        let story =
            Story { seed, ..Story::of("N1") }.with(PROTECTED_MS, "relay_tag", "N2").and("for_ms", 24_000);
        let story = story.with(PROTECTED_MS + 3000, "tag", "n2").with(40_000, "fault", "n0");
        let story = if has_two { story.with(PROTECTED_MS, "relay_tag", "N1") } else { story };
        let played = story.play();
        assert!(played.is_bypassed());
        assert_eq!(played.energized().contains("n3"), !has_two, "{}", played.text);
        assert!(played.violations.iter().all(|it| it.promise.is_deadline()), "{:?}", played.violations);
    }
}

/// Returns whether the bypass was allowed.
fn try_seed(seed: u64) -> Result<bool, String> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let dead = *SWITCHES.choose(rng).unwrap();
    let mut story = Story { seed, has_drivers: rng.random(), ..Story::of(dead) };
    let is_on_the_tie = rng.random_bool(0.4);
    if is_on_the_tie {
        story = story.fed_from_the_tie();
    }
    if rng.random_bool(0.4) {
        story = story.only_advising();
    }
    for id in SWITCHES.into_iter().filter(|&id| id != dead && rng.random_bool(0.2)) {
        story = story.losing_a_disk(id);
    }
    if rng.random_bool(0.3) {
        story.events[0]["for_ms"] = 14_000.into();
        story = story.with(36_000, "unbypass", dead);
    }
    let switch = if rng.random() { dead } else { SWITCHES.choose(rng).unwrap() };
    let section = *SECTIONS[1..5].choose(rng).unwrap();
    let verb = *["fault", "tag", "open", "hand_open", "relay_tag"].choose(rng).unwrap();
    let is_on_section = ["fault", "tag"].contains(&verb);
    story = story.with(PROTECTED_MS, verb, if is_on_section { section } else { switch });
    story = match verb {
        "fault" => story.untagged(),
        _ => story.with(TEMPTED_MS, "fault", if is_on_the_tie { "s1" } else { "n0" }),
    };
    let played = story.play();
    let protected = if is_on_section { [section].into() } else { played.fed_through(switch) };
    let fed = &protected & &played.energized();
    match played.violations.iter().find(|violation| !violation.promise.is_deadline()) {
        _ if !fed.is_empty() => Err(format!("seed {seed} energizes {fed:?}: {}", played.text)),
        Some(broken) => Err(format!("seed {seed}: {}: {}", broken.sentence, played.text)),
        None => Ok(played.is_bypassed()),
    }
}

#[test]
fn no_bypass_or_its_end_lets_protected_line_be_energized() {
    let seeds: usize = std::env::var("LARKSPUR_LINE_SEEDS").map_or(300, |seeds| seeds.parse().unwrap());
    let outcomes: Vec<_> = (0..seeds as u64).into_par_iter().map(try_seed).collect();
    let failures = Vec::from_iter(outcomes.iter().cloned().filter_map(Result::err));
    assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n"));
    assert!(outcomes.iter().filter(|it| **it == Ok(true)).count() > seeds / 2);
}

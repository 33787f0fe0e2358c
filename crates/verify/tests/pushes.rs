//! Slices reach running controllers at any time and in any order, while the swarm's trouble goes on.

use larkspur_check::check;
use larkspur_core::Healer;
use larkspur_grid::{CellKind, Grid, Position, Slice};
use larkspur_lab::{Fleet, Push, engine};
use larkspur_scenario::{Ev, Scenario};
use larkspur_verify::swarm::{Profile, Swarm};
use larkspur_verify::{Outcome, Trial};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::sync::Arc;

/// With each section's load as `load_kw` gives it, from its id and its load in the grid.
fn revised(mut slice: Slice, revision: u64, at_ms: f64, load_kw: impl Fn(&str, f64) -> f64) -> Push {
    slice.revision = revision;
    for cell in &mut Arc::make_mut(&mut slice.domain).cells {
        if let CellKind::Section { load_kw: kw, .. } = &mut cell.kind {
            *kw = load_kw(&cell.id, *kw);
        }
    }
    Push { at_ms, slice: Arc::new(slice), tagged_at: Default::default() }
}

fn run(Trial { grid, scenario }: &Trial, pushes: Vec<Push>) -> Outcome {
    let mut outcome = Outcome::default();
    Fleet::new(grid).with_pushes(pushes).run::<Healer>(scenario, &mut outcome).unwrap();
    outcome.report = check(grid, scenario, &outcome.records);
    outcome
}

/// A heavier season goes out and is rolled back, twice. Each reaches the controllers over three seconds, and misses some.
fn seasons(trial: &Trial, seed: u64) -> Vec<Push> {
    let (mut rng, mut pushes) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
    let mut began = 0.0;
    for (revision, factor) in (1..).zip([1.2, 1.0, 1.05, 1.0]) {
        began += rng.random_range(0.0..trial.scenario.duration_ms / 5.0);
        for slice in trial.grid.slices() {
            let push = revised(slice, revision, began + rng.random_range(0.0..3e3), |_, kw| kw * factor);
            pushes.extend(rng.random_bool(0.9).then_some(push));
        }
    }
    pushes
}

#[test]
fn new_loads_in_a_storm_break_no_always_promise() {
    let seeds = std::env::var("LARKSPUR_PUSH_SEEDS").map_or(150, |seeds| seeds.parse().unwrap());
    let try_seed = |seed: u64| {
        let profile = [Profile::All, Profile::Holds, Profile::Switchgear][seed as usize % 3];
        let trial = Swarm { profile, ..Swarm::new(engine::<Healer>()) }.draw(seed);
        let outcome = run(&trial, seasons(&trial, seed));
        assert!(!outcome.marks.contains_key("a slice began a new incarnation"), "seed {seed}");
        let broken = outcome.report.violations.iter().find(|violation| !violation.promise.is_deadline());
        let taken = outcome.marks.get("a slice was taken in place").copied().unwrap_or(0);
        (taken, broken.map(|violation| format!("seed {seed}: {}", violation.sentence)))
    };
    let (taken, broken): (Vec<u64>, Vec<_>) = (0..seeds).into_par_iter().map(try_seed).unzip();
    let taken: u64 = taken.iter().sum();
    println!("{taken} slices were taken in {seeds} storms");
    assert_eq!(Vec::from_iter(broken.into_iter().flatten()), [""; 0]);
    assert!(taken > 10 * seeds);
}

/// South can take n2, with 700 kW to spare.
fn two_feeders(events: &str) -> Trial {
    let grid = r#"{"sources": [{"id": "North"}, {"id": "South"}],
      "sections": [{"id": "n1", "load_kw": 100}, {"id": "n2", "load_kw": 600},
                   {"id": "s1", "load_kw": 100}, {"id": "s2", "load_kw": 100}],
      "switches": [
        {"id": "BN", "ends": ["North", "n1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000},
        {"id": "N1", "ends": ["n1", "n2"], "kind": "switch", "normal": "closed"},
        {"id": "T", "ends": ["n2", "s2"], "kind": "switch", "normal": "open"},
        {"id": "S1", "ends": ["s1", "s2"], "kind": "switch", "normal": "closed"},
        {"id": "BS", "ends": ["South", "s1"], "kind": "breaker", "normal": "closed", "rating_kw": 1500}]}"#;
    let grid = Arc::new(Grid::from_json(grid).unwrap());
    let scenario = format!(r#"{{"seed": 1, "duration_ms": 30000, "events": [{events}]}}"#);
    Trial { scenario: Scenario::parse(&scenario, &grid).unwrap(), grid }
}

#[test]
fn a_close_counts_load_that_a_push_has_raised_on_its_trunk() {
    let trial = two_feeders(r#"{"at_ms": 20000, "do": "fault", "section": "n1"}"#);
    let season = |revision, at_ms, s1_kw: f64| {
        let push = move |slice| revised(slice, revision, at_ms, |id, kw| if id == "s1" { s1_kw } else { kw });
        trial.grid.slices().into_iter().map(push)
    };
    let closes_tie = |outcome: &Outcome| {
        outcome.records.iter().any(|record| record.ev == Ev::Command { switch: 2, to: Position::Closed })
    };
    assert!(!closes_tie(&run(&trial, season(1, 15e3, 900.0).collect())));
    let undone = run(&trial, season(1, 5e3, 900.0).chain(season(2, 15e3, 100.0)).collect());
    assert!(closes_tie(&undone) && undone.report.violations.is_empty(), "{:?}", undone.report.violations);
}

/// The tie's commands, when it has picked up n2 and South's breaker is then rated for less than it has booked.
fn tie_after_derating(events: &str) -> Vec<Position> {
    let trial = two_feeders(&format!(r#"{{"at_ms": 0, "do": "fault", "section": "n1"}}{events}"#));
    let derated = |slice| {
        let mut push = revised(slice, 1, 15e3, |_, kw| kw);
        let edges = &mut Arc::make_mut(&mut Arc::make_mut(&mut push.slice).domain).edges;
        edges.iter_mut().find(|edge| edge.id == "BS").unwrap().rating_kw = Some(500.0);
        push
    };
    let outcome = run(&trial, trial.grid.slices().into_iter().map(derated).collect());
    let commands = outcome.records.iter().filter_map(|record| match record.ev {
        Ev::Command { switch: 2, to } => Some(to),
        _ => None,
    });
    commands.collect()
}

#[test]
fn load_that_was_picked_up_is_given_up_for_a_lower_rating() {
    assert_eq!(tie_after_derating(""), [Position::Closed, Position::Open]);
}

#[test]
fn a_switch_does_not_close_again_on_room_that_a_lower_rating_has_taken() {
    let light = r#", {"at_ms": 0, "do": "load", "section": "n2", "kw": 100}"#;
    assert_eq!(tie_after_derating(light), [Position::Closed]);
    let blink =
        r#"{"at_ms": 22000, "do": "open", "switch": "T"}, {"at_ms": 22100, "do": "close", "switch": "T"}"#;
    assert_eq!(tie_after_derating(&format!("{light}, {blink}")), [Position::Closed, Position::Open]);
}

/// Each mix of controllers has the heavier season, and the rest the old one.
#[test]
fn mixed_revisions_hide_no_overload() {
    let fault = r#"{"at_ms": 5000, "do": "fault", "section": "n1"}"#;
    let rise = |at_ms: u32| format!(r#"{{"at_ms": {at_ms}, "do": "load", "section": "s1", "kw": 1300}}"#);
    let late_fault = fault.replace("5000", "12000");
    for events in [format!("{fault}, {}", rise(12_000)), format!("{}, {late_fault}", rise(5000))] {
        let trial = two_feeders(&events);
        (0..32_u32).into_par_iter().for_each(|mix| {
            let slices =
                trial.grid.slices().into_iter().enumerate().filter(|(switch, _)| mix >> switch & 1 == 1);
            let pushes = slices.map(|(_, slice)| revised(slice, 1, 1000.0, |_, kw| kw * 1.2));
            let outcome = run(&trial, pushes.collect());
            let last_move = outcome.records.iter().rev().find_map(|record| match record.ev {
                Ev::Position { switch: 2, to, .. } => Some((to, record.t < 17_000.0)),
                _ => None,
            });
            assert!(last_move.is_none_or(|it| it == (Position::Open, true)), "mix {mix}: {last_move:?}");
            assert!(outcome.report.violations.iter().all(|it| it.promise.is_deadline()), "mix {mix}");
        });
    }
}

//! Holds on a fleet whose controllers wait seconds for a core, as they do when one machine runs too many.

use larkspur_check::{Promise, check};
use larkspur_core::Healer;
use larkspur_generate::{StormSpec, UtilitySpec, storm, utility};
use larkspur_grid::Grid;
use larkspur_lab::simulate;
use larkspur_scenario::{Action, DiskState, Event};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const STORM_MS: f64 = 20_000.0;

/// Every controller runs only in short turns, and one in ten has a slow or full disk.
fn starvation(grid: &Grid, rng: &mut ChaCha8Rng) -> Vec<Event> {
    let mut events = Vec::new();
    for switch in 0..grid.switches().len() {
        let mut at_ms = rng.random_range(0.0..3000.0_f64).ceil();
        while at_ms < STORM_MS {
            let longest_ms: f64 = if rng.random_bool(0.1) { 8000.0 } else { 1200.0 };
            let for_ms = rng.random_range(20.0..longest_ms).ceil();
            events.push(Event::at(at_ms, Action::Pause { switch }).lasting(for_ms));
            at_ms += for_ms + rng.random_range(20.0..2000.0_f64).ceil();
        }
        if rng.random_bool(0.1) {
            let (state, delay_ms) =
                if rng.random_bool(0.5) { (DiskState::Slow, 2500.0) } else { (DiskState::Full, 0.0) };
            let at_ms = rng.random_range(0.0..STORM_MS).ceil();
            events.push(Event::at(at_ms, Action::Disk { switch, state, delay_ms }).lasting(4000.0));
        }
    }
    events
}

/// One switch in six is held in some way. Orders to end that, and to close its neighbours, come before and after.
fn switching(grid: &Grid, rng: &mut ChaCha8Rng) -> Vec<Event> {
    let mut events = Vec::new();
    for switch in 0..grid.switches().len() {
        if !rng.random_ratio(1, 6) {
            continue;
        }
        let mut when = || rng.random_range(0.0..STORM_MS).ceil();
        let [held_at, ended_at, fed_at] = [when() / 2.0, when(), when()];
        let holds = [Action::Open { switch }, Action::HandOpen { switch }, Action::Trip { switch }];
        let ends = [Action::Close { switch }, Action::Release { switch }];
        events.push(Event::at(held_at, holds[rng.random_range(0..holds.len())]));
        events.push(Event::at(ended_at, ends[rng.random_range(0..ends.len())]));
        let neighbour = grid.neighbours(switch).last().copied();
        events.extend(neighbour.map(|switch| Event::at(fed_at, Action::Close { switch })));
    }
    events
}

#[test]
fn no_hold_is_broken_in_a_storm_on_starved_controllers() {
    // This variable makes a longer search of it.
    let storms = std::env::var("LARKSPUR_STARVED_STORMS").map_or(4, |count| count.parse().unwrap());
    (0..storms).into_par_iter().for_each(|seed| {
        let grid = utility(&UtilitySpec::new(120, seed)).unwrap();
        let mut scenario = storm(&grid, &StormSpec::new(&grid, 4, seed)).unwrap().scenario;
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        scenario.events.extend([starvation(&grid, rng), switching(&grid, rng)].concat());
        scenario.events.sort_by(|a, b| a.at_ms.total_cmp(&b.at_ms));
        scenario.duration_ms = scenario.duration_ms.max(2.0 * STORM_MS);
        let report = check(&grid, &scenario, &simulate::<Healer>(&grid, &scenario).unwrap());
        let broken = Vec::from_iter(report.violations.iter().filter(|it| it.promise == Promise::Holds));
        assert!(broken.is_empty(), "seed {seed}: {broken:?}");
        let holds = report.verdicts.iter().find(|it| it.promise == Promise::Holds).unwrap();
        assert!(holds.held >= 5, "seed {seed}: {holds:?}");
    });
}

//! A storm that lasts: waves of faults on a fleet that was damaged before it came, with crews at work in between.
//!
//! Its minutes stand for days. What matters is the order of things: later waves strike feeders that are still off
//! normal, and controllers die while lines are dark, tagged or fed backwards.

use super::faults::{Healthy, choose_area};
use super::routes::restoration_path;
use super::trouble::{kill, share_of};
use super::{Storm, stormy_network};
use crate::dice::{Dice, Purpose, dice};
use larkspur_grid::Grid;
use larkspur_grid::Holder;
use larkspur_scenario::{Action, Disk, Event, Network, Scenario};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

const DEAD_SHARE: f64 = 0.025;
const RADIO_MS: [f64; 2] = [30.0, 90.0];
const WAVES: u32 = 8;
const FIRST_WAVE_MS: f64 = 60_000.0;
const WAVE_EVERY_MS: f64 = 75_000.0;
const WAVE_LASTS_MS: Range<u32> = 0..20_000;
const FEEDERS_PER_FAULT: usize = 3;
const TEMPORARY_SHARE: f64 = 0.3;
/// Of faults: those that make a controller on their restoration path boot again.
const REBOOT_SHARE: f64 = 0.1;
const BOOT_MS: Range<u32> = 20_000..60_000;
/// Of lasting faults: those whose outage outlasts the batteries of some neighbours on their restoration path.
const PATCH_SHARE: f64 = 0.1;
const PATCH_SIZE: RangeInclusive<usize> = 1..=3;
const BATTERY_MS: Range<u32> = 15_000..40_000;
/// Of patches: those that start again after the repair. The rest stay dead.
const REVIVED_SHARE: f64 = 0.5;
const CREW_COMES_MS: Range<u32> = 20_000..60_000;
const REPAIR_TAKES_MS: Range<u32> = 30_000..120_000;
/// Between the steps that end a job: untag, report the repair, normalize.
const STEP_MS: f64 = 8000.0;
/// Once all is repaired, every feeder is ordered back to normal this often, since one may wait for another.
const LAST_ROUNDS: u32 = 2;
const ROUND_MS: f64 = 40_000.0;

struct Maker<'g> {
    grid: &'g Grid,
    dice: Dice,
    events: Vec<Event>,
    /// No controller is killed twice.
    killed: BTreeSet<usize>,
}

/// Strikes an area of so many feeders. Every fault has been repaired by its end.
pub fn long_storm(grid: &Grid, feeders: usize, seed: u64) -> Storm {
    let killed: BTreeSet<usize> = share_of(grid, DEAD_SHARE, seed, Purpose::Dead).into_iter().collect();
    let events = killed.iter().map(|&switch| Event::at(0.0, kill(switch, Disk::Kept))).collect();
    let mut maker = Maker { grid, dice: dice(seed, Purpose::Days), events, killed };
    let area = choose_area(grid, feeders.max(1), &[], &mut maker.dice);
    let mut healthy = Healthy::new(grid, &area);
    for wave in 0..WAVES {
        for _ in 0..area.len().div_ceil(FEEDERS_PER_FAULT) {
            let at_ms = FIRST_WAVE_MS + f64::from(wave) * WAVE_EVERY_MS + maker.draw(WAVE_LASTS_MS);
            if let Some(section) = healthy.take_from(&area, &mut maker.dice) {
                maker.strike(section, at_ms);
            }
        }
    }
    let mut at_ms =
        maker.events.iter().map(|event| event.at_ms + event.for_ms.unwrap_or(0.0)).fold(0.0, f64::max);
    for _ in 0..LAST_ROUNDS {
        at_ms += ROUND_MS;
        area.iter().for_each(|&feeder| maker.normalize(feeder, at_ms));
    }
    let Maker { mut events, .. } = maker;
    events.sort_by(|a, b| a.at_ms.total_cmp(&b.at_ms));
    let network = Network { radio_ms: RADIO_MS, ..stormy_network() };
    let scenario = Scenario { seed, network, events, ..Scenario::quiet(at_ms + ROUND_MS) };
    Storm { scenario, area, contest: None, planned_moves: 0 }
}

impl Maker<'_> {
    fn draw(&mut self, ms: Range<u32>) -> f64 {
        f64::from(self.dice.random_range(ms))
    }

    fn strike(&mut self, section: usize, at_ms: f64) {
        let trips = self.dice.random_bool(TEMPORARY_SHARE).then_some(1);
        self.events.push(Event::at(at_ms, Action::Fault { section, trips }));
        let path = restoration_path(self.grid, section);
        if self.dice.random_bool(REBOOT_SHARE) {
            let (switch, boot_ms) =
                (*path.choose(&mut self.dice).expect("a path has a switch"), self.draw(BOOT_MS));
            self.kill(switch, at_ms, Some(at_ms + boot_ms));
        }
        let tagged_ms = at_ms + self.draw(CREW_COMES_MS);
        let clear_ms = tagged_ms + self.draw(REPAIR_TAKES_MS);
        // A temporary fault can reach lockout too, as when it falls on a dark line. So every line is patrolled.
        self.events.push(Event::at(clear_ms + STEP_MS, Action::Repair { section }));
        if trips.is_some() {
            return;
        }
        self.events
            .push(Event::at(tagged_ms, Action::Tag { section, switch: None, holder: Holder::Unnamed }));
        self.events
            .push(Event::at(clear_ms, Action::Untag { section, switch: None, holder: Holder::Unnamed }));
        self.normalize(self.grid.feeder_of(section), clear_ms + 2.0 * STEP_MS);
        if self.dice.random_bool(PATCH_SHARE) {
            let (first, size) = (self.dice.random_range(0..path.len()), self.dice.random_range(PATCH_SIZE));
            let is_revived = self.dice.random_bool(REVIVED_SHARE);
            for &switch in path[first..].iter().take(size) {
                let (dies_ms, back_ms) = (at_ms + self.draw(BATTERY_MS), clear_ms + self.draw(BOOT_MS));
                self.kill(switch, dies_ms, is_revived.then_some(back_ms));
            }
        }
    }

    fn kill(&mut self, switch: usize, at_ms: f64, back_ms: Option<f64>) {
        if self.killed.insert(switch) {
            let for_ms = back_ms.map(|back_ms| back_ms - at_ms);
            self.events.push(Event { for_ms, ..Event::at(at_ms, kill(switch, Disk::Kept)) });
        }
    }

    fn normalize(&mut self, feeder: usize, at_ms: f64) {
        self.events.push(Event::at(at_ms, Action::Normalize { switch: self.grid.feeders()[feeder].breaker }));
    }
}

//! A storm that is dense in dead voltage sensors, restarts and holds, all on one feeder and its ties. Every hold is
//! released at its end, so whatever then stays dark has been stranded.

use super::pick::pick;
use larkspur_grid::{End, Feeder, Grid};
use larkspur_scenario::{Action, Disk, Event, Network, Scenario};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use std::ops::Range;

const STORM_MS: Range<u32> = 100..14_000;
/// Every controller is back by then, and every repair has been reported.
const RELEASED_AT_MS: f64 = 27_000.0;
const DURATION_MS: f64 = 38_000.0;

struct Storm<'a> {
    grid: &'a Grid,
    feeder: &'a Feeder,
    rng: &'a mut ChaCha8Rng,
    events: Vec<Event>,
}

pub fn storm(grid: &Grid, seed: u64, rng: &mut ChaCha8Rng) -> Scenario {
    let longest = grid.feeders().iter().max_by_key(|feeder| feeder.switches.len());
    let mut storm = Storm { grid, feeder: longest.expect("a grid has a feeder"), rng, events: Vec::new() };
    storm.fail_sensors();
    storm.restart_controllers();
    storm.hold_switches();
    storm.add_outages();
    storm.add_a_close_and_a_cut();
    let Storm { feeder, mut events, .. } = storm;
    events
        .extend(feeder.switches.iter().map(|&switch| Event::at(RELEASED_AT_MS, Action::Release { switch })));
    events.sort_by(|a, b| a.at_ms.total_cmp(&b.at_ms));
    let network = Network::default();
    Scenario { seed, duration_ms: DURATION_MS, network, skew_ms: None, stamp_ms: None, events }
}

impl Storm<'_> {
    fn fail_sensors(&mut self) {
        for switch in self.some_switches() {
            let at_ms = if self.rng.random() { STORM_MS.start.into() } else { self.when() };
            let known = self.rng.random_bool(0.4);
            let mut sections: Vec<usize> =
                self.grid.ends(switch).into_iter().filter_map(End::section).collect();
            if self.rng.random_bool(0.4) {
                sections = vec![pick(self.rng, &sections)];
            }
            let fails = |section| Event::at(at_ms, Action::DeadVoltageSensor { switch, section, known });
            self.events.extend(sections.into_iter().map(fails));
        }
    }

    fn restart_controllers(&mut self) {
        for _ in 0..self.rng.random_range(1..=5) {
            let disk = pick(self.rng, &[Disk::Kept, Disk::Old, Disk::Empty]);
            let kill =
                Event::at(self.when(), Action::Kill { switch: self.switch(), disk, clock_back_ms: 0.0 });
            self.events.push(kill.lasting(pick(self.rng, &[50.0, 500.0, 3000.0, 6000.0])));
        }
    }

    fn hold_switches(&mut self) {
        for switch in self.some_switches() {
            let at_ms = self.when();
            let holds = [Action::Open { switch }, Action::Trip { switch }, Action::HandOpen { switch }];
            self.events.push(Event::at(at_ms, pick(self.rng, &holds)));
            if self.rng.random_bool(0.7) {
                let ends = [Action::Release { switch }, Action::Release { switch }, Action::Close { switch }];
                let held_ms = f64::from(self.rng.random_range(1000..12_000));
                self.events.push(Event::at(at_ms + held_ms, pick(self.rng, &ends)));
            }
        }
    }

    fn add_outages(&mut self) {
        for _ in 0..self.rng.random_range(0..=2) {
            let loss = Event::at(self.when(), Action::SourceOff { source: self.feeder.source });
            self.events.push(loss.lasting(pick(self.rng, &[200.0, 1500.0, 5000.0])));
        }
        if self.rng.random() {
            let (at_ms, section) = (self.when(), pick(self.rng, &self.feeder.sections));
            let repaired_ms = at_ms + f64::from(self.rng.random_range(2000..8000));
            self.events.push(Event::at(at_ms, Action::fault(section)));
            self.events.push(Event::at(repaired_ms, Action::Repair { section }));
        }
    }

    fn add_a_close_and_a_cut(&mut self) {
        if self.rng.random_bool(0.4) {
            let close = Event::at(self.when(), Action::Close { switch: self.switch() });
            self.events.push(close);
        }
        if self.rng.random_bool(0.4) {
            let (at_ms, switch) = (self.when(), self.switch());
            let cut = |other| Event::at(at_ms, Action::Cut { between: [switch, other], one_way: false });
            self.events
                .extend(self.grid.neighbours(switch).into_iter().map(|other| cut(other).lasting(3000.0)));
        }
    }

    fn when(&mut self) -> f64 {
        self.rng.random_range(STORM_MS).into()
    }

    fn switch(&mut self) -> usize {
        pick(self.rng, &self.feeder.switches)
    }

    fn some_switches(&mut self) -> Vec<usize> {
        let count = self.rng.random_range(1..=3);
        self.feeder.switches.choose_multiple(self.rng, count).copied().collect()
    }
}

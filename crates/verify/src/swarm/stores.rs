//! Protections are set and lifted round one switch, and then its driver's store is replaced. Outages and closes follow,
//! which would energize whatever a lost protection had covered.

pub mod jobs;
pub mod stops;

use super::network;
use super::pick::pick;
use super::profile::Profile;
use larkspur_grid::Holder;
use larkspur_grid::{End, Grid};
use larkspur_scenario::{Action, Disk, DiskState, Event, Network, Scenario};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

/// Long enough for a restart and then the slowest deadline.
const SETTLE_MS: f64 = 8000.0;

struct Story<'a> {
    grid: &'a Grid,
    switch: usize,
    neighbours: Vec<usize>,
    rng: &'a mut ChaCha8Rng,
    now_ms: f64,
    /// What would lift each protection that stands.
    lifts: Vec<Action>,
    events: Vec<Event>,
}

pub fn story(grid: &Grid, seed: u64, rng: &mut ChaCha8Rng) -> Scenario {
    let switch = rng.random_range(0..grid.switches().len());
    let (neighbours, network) = (grid.neighbours(switch), network::draw(Profile::Operators, rng));
    let (lifts, events) = Default::default();
    let mut story = Story { grid, switch, neighbours, rng, now_ms: 0.0, lifts, events };
    for _ in 0..story.pick(&[1, 1, 2]) {
        story.protect();
        if story.rng.random_bool(0.4) {
            story.lift_one();
        }
        story.replace();
    }
    story.tempt();
    story.lift_all();
    story.into_scenario(seed, network)
}

impl Story<'_> {
    fn into_scenario(self, seed: u64, network: Network) -> Scenario {
        let Story { now_ms, mut events, .. } = self;
        events.sort_by(|a, b| a.at_ms.total_cmp(&b.at_ms));
        Scenario { seed, duration_ms: now_ms, network, skew_ms: Some(0.0), stamp_ms: Some(4.0), events }
    }

    fn protect(&mut self) {
        for _ in 0..self.pick(&[1, 1, 2, 3]) {
            let switch = if self.rng.random_bool(0.8) { self.switch } else { self.neighbour() };
            let (section, asked) = (self.section_at(switch), Some(switch));
            let breaker = self.grid.feeders()[self.grid.feeder_of(section)].breaker;
            let (release, on) =
                (Action::Release { switch }, Action::AutomationOn { switch: breaker, all: false });
            let tag_of = |number| {
                let holder = super::script::crew(number);
                (
                    Action::Tag { section, switch: asked, holder },
                    Action::Untag { section, switch: asked, holder },
                )
            };
            let (tag, second) = (tag_of(self.events.len()), tag_of(self.events.len() + 1));
            let (set, lift) = self.pick(&[
                tag,
                tag,
                tag,
                (Action::Open { switch }, release),
                (Action::Open { switch }, release),
                (Action::HandOpen { switch }, release),
                (Action::Trip { switch }, release),
                (Action::AutomationOff { switch: breaker, all: false }, on),
                (Action::AdviseOnly { switch: breaker }, on),
            ]);
            self.hinder(0.2);
            self.add(set);
            self.lifts.push(lift);
            self.wait(&[300.0, 1500.0, 3000.0]);
            if set == tag.0 && self.rng.random_bool(0.5) {
                self.hinder(0.3);
                self.add(second.0);
                self.lifts.push(second.1);
                self.lifts.push(Action::Untag { section, switch: asked, holder: Holder::Unknown });
                self.wait(&[300.0, 1500.0, 3000.0]);
            }
        }
    }

    fn lift_one(&mut self) {
        self.hinder(0.6);
        let lift = self.lifts.swap_remove(self.rng.random_range(0..self.lifts.len()));
        self.add(lift);
        self.wait(&[300.0, 1500.0, 3000.0]);
    }

    /// Keeps what comes next from a neighbour, or from a disk.
    fn hinder(&mut self, chance: f64) {
        if self.rng.random_bool(chance) {
            let (switch, other) = (self.switch, self.neighbour());
            let cut = Action::Cut { between: [switch, other], one_way: false };
            let bad_disk = |state, delay_ms| Action::Disk { switch, state, delay_ms };
            let (slow, full) = (bad_disk(DiskState::Slow, 2500.0), bad_disk(DiskState::Full, 0.0));
            let choices = [kill(other, Disk::Kept), Action::Pause { switch: other }, cut, slow, full];
            let action = self.pick(&choices[if other == switch { 3 } else { 0 }..]);
            self.add_lasting(action, &[1000.0, 3000.0, 6000.0]);
            self.wait(&[1.0, 100.0]);
        }
    }

    fn replace(&mut self) {
        let switch = self.switch;
        let (is_old, disk) = self.pick(&[
            (false, Disk::Kept),
            (false, Disk::Empty),
            (false, Disk::Empty),
            (true, Disk::Kept),
            (true, Disk::Old),
        ]);
        self.add_lasting(kill(switch, disk), &[100.0, 1000.0, 3000.0]);
        self.add(Action::Store { switch, is_old });
        let share = self.pick(&[0.0, 0.0, 0.5, 1.0]);
        for other in self.neighbours.clone() {
            if self.rng.random_bool(share) {
                let disk = self.pick(&[Disk::Kept, Disk::Kept, Disk::Kept, Disk::Empty]);
                self.add_lasting(kill(other, disk), &[100.0, 1000.0, 4000.0]);
            }
        }
        self.wait(&[500.0, 3000.0, SETTLE_MS]);
    }

    fn tempt(&mut self) {
        let (grid, beside) = (self.grid, self.section_at(self.switch));
        let feeder = &grid.feeders()[grid.feeder_of(beside)];
        for _ in 0..self.pick(&[1, 1, 2]) {
            match self.rng.random_range(0..4) {
                0 => self.add_lasting(Action::SourceOff { source: feeder.source }, &[3000.0, 6000.0]),
                1 => {
                    let switch = self.pick(&feeder.switches);
                    self.add(Action::Close { switch });
                }
                _ => {
                    let section = self.pick(&feeder.sections);
                    self.add(Action::fault(section));
                }
            }
            self.wait(&[1000.0, 3000.0]);
        }
        self.now_ms += SETTLE_MS;
    }

    fn lift_all(&mut self) {
        for lift in std::mem::take(&mut self.lifts) {
            self.add(lift);
            self.wait(&[100.0, 500.0]);
        }
        self.now_ms += SETTLE_MS;
    }

    fn add(&mut self, action: Action) {
        self.events.push(Event::at(self.now_ms, action));
    }

    fn add_lasting(&mut self, action: Action, spells_ms: &[f64]) {
        let for_ms = self.pick(spells_ms);
        self.events.push(Event::at(self.now_ms, action).lasting(for_ms));
    }

    fn wait(&mut self, spells_ms: &[f64]) {
        self.now_ms += (self.pick(spells_ms) * self.rng.random_range(0.5..1.0)).ceil();
    }

    /// The switch itself, if it has none.
    fn neighbour(&mut self) -> usize {
        if self.neighbours.is_empty() { self.switch } else { pick(self.rng, &self.neighbours) }
    }

    fn section_at(&mut self, switch: usize) -> usize {
        self.pick(&Vec::from_iter(self.grid.ends(switch).into_iter().filter_map(End::section)))
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        pick(self.rng, choices)
    }
}

fn kill(switch: usize, disk: Disk) -> Action {
    Action::Kill { switch, disk, clock_back_ms: 0.0 }
}

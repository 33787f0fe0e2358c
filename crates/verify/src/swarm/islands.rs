//! Many voltage sensors die while generation holds an island up. Each death looks like the island's fall, so only
//! these runs can judge the wait for that: `solar` passes with the wait taken out.

use super::pick::pick;
use larkspur_grid::{End, Feeder, Grid, GridFile, Kind, Position, Section, Source, Switch};
use larkspur_scenario::{Action, Disk, Event, Network, Scenario};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

const GENERATION_KW: f64 = 80.0;
const FIRST_OUTAGE_MS: f64 = 3000.0;
const DURATION_MS: f64 = 13_000.0;

/// A line from `a1` to a tie, with one spur. Some section below the first always has generation.
pub fn grid(seed: u64, rng: &mut ChaCha8Rng) -> Grid {
    let mut file = GridFile::new(format!("island grid {seed}"));
    file.sources = vec![Source::new("S1"), Source::new("S2")];
    let line = Vec::from_iter((1..=rng.random_range(3..=6)).map(|number| format!("a{number}")));
    let generating = rng.random_range(1..line.len());
    for (index, name) in line.iter().map(String::as_str).chain(["spur", "b1"]).enumerate() {
        let der_kw = if index == generating || rng.random() { GENERATION_KW } else { 0.0 };
        file.sections.push(Section { der_kw, ..Section::new(name, pick(rng, &[100.0, 200.0, 200.0, 0.0])) });
    }

    let breaker = |id, ends| Switch {
        rating_kw: Some(5000.0),
        ..Switch::new(id, ends, Kind::Breaker, Position::Closed)
    };
    file.switches.push(Switch { reclose_ms: dead_times(rng), ..breaker("B1", ["S1", "a1"]) });
    file.switches.push(breaker("B2", ["S2", "b1"]));
    let tie_kind = pick(rng, &[Kind::Switch, Kind::Recloser]);
    file.switches.push(Switch::new("T", [&line[line.len() - 1], "b1"], tie_kind, Position::Open));
    let fork = &line[rng.random_range(0..line.len())];
    file.switches.push(Switch::new("P", [fork, "spur"], Kind::Switch, Position::Closed));
    for (index, ends) in line.windows(2).enumerate() {
        let switch =
            Switch::new(format!("W{}", index + 2), [&ends[0], &ends[1]], Kind::Switch, Position::Closed);
        file.switches.push(match rng.random_bool(0.15) {
            true => Switch { kind: Kind::Recloser, reclose_ms: dead_times(rng), ..switch },
            false => switch,
        });
    }
    for switch in file.switches.iter_mut().filter(|switch| switch.kind != Kind::Breaker) {
        switch.operate_ms = Some(pick(rng, &[60.0, 60.0, 400.0]));
    }
    Grid::new(file).expect("the normal layout fits")
}

fn dead_times(rng: &mut ChaCha8Rng) -> Vec<f64> {
    pick::<&[f64]>(rng, &[&[], &[], &[], &[500.0], &[300.0, 1500.0]]).to_vec()
}

struct Story<'a> {
    grid: &'a Grid,
    feeder: &'a Feeder,
    /// All that border the feeder's sections, with its ties.
    switches: Vec<usize>,
    outages_ms: Vec<f64>,
    rng: &'a mut ChaCha8Rng,
    events: Vec<Event>,
}

pub fn story(grid: &Grid, seed: u64, rng: &mut ChaCha8Rng) -> Scenario {
    let feeder = &grid.feeders()[0];
    let borders = |&switch: &usize| sides(grid, switch).any(|section| feeder.sections.contains(&section));
    let switches = (0..grid.switches().len()).filter(borders).collect();
    let mut outages_ms = vec![FIRST_OUTAGE_MS];
    for _ in 0..pick(rng, &[0, 1, 1, 2]) {
        outages_ms.push(FIRST_OUTAGE_MS + f64::from(rng.random_range(0..=3000)));
    }
    let mut story = Story { grid, feeder, switches, outages_ms, rng, events: Vec::new() };
    story.start_generation();
    for at_ms in story.outages_ms.clone() {
        story.add_outage(at_ms);
    }
    story.fail_sensors();
    for _ in 0..story.rng.random_range(0..=3) {
        story.trouble_a_controller();
    }
    let mut events = story.events;
    events.sort_by(|a, b| a.at_ms.total_cmp(&b.at_ms));
    let network = Network { loss: 0.05, late_share: 0.02, ..Network::default() };
    Scenario { seed, duration_ms: DURATION_MS, network, skew_ms: None, stamp_ms: None, events }
}

fn sides(grid: &Grid, switch: usize) -> impl Iterator<Item = usize> {
    grid.ends(switch).into_iter().filter_map(End::section)
}

impl Story<'_> {
    fn start_generation(&mut self) {
        for (section, data) in self.grid.sections().iter().enumerate().filter(|(_, it)| it.der_kw > 0.0) {
            let island_ms = pick(self.rng, &[2000.0, 2000.0, 2000.0, 500.0]);
            self.events.push(Event::at(0.0, Action::Solar { section, kw: data.der_kw, island_ms }));
        }
    }

    fn add_outage(&mut self, at_ms: f64) {
        let section = pick(self.rng, &self.feeder.sections);
        match self.rng.random_range(0..6) {
            0 | 1 => self.events.push(Event::at(at_ms, Action::fault(section))),
            2 => self.events.push(Event::at(at_ms, Action::Fault { section, trips: Some(1) })),
            3 | 4 => self.open_and_close(at_ms),
            _ => {
                let dip = Event::at(at_ms, Action::SourceOff { source: self.feeder.source });
                self.events.push(dip.lasting(pick(self.rng, &[300.0, 1500.0, 6000.0])));
            }
        }
    }

    /// An operator tries to feed the line again while its island may still stand.
    fn open_and_close(&mut self, at_ms: f64) {
        let (ties, closed): (Vec<usize>, Vec<usize>) =
            self.switches.iter().partition(|&&switch| !self.grid.is_normally_closed(switch));
        let switch = pick(self.rng, &closed);
        let opening = pick(self.rng, &[Action::Open { switch }, Action::HandOpen { switch }]);
        self.events.push(Event::at(at_ms, opening));
        let mut orders = vec![Action::Close { switch }, Action::Release { switch }];
        orders.extend(ties.choose(self.rng).map(|&switch| Action::Close { switch }));
        let count = self.rng.random_range(1..=2);
        for &order in orders.choose_multiple(self.rng, count) {
            let ordered_ms = at_ms + self.between(100, 2200);
            self.events.push(Event::at(ordered_ms, order));
        }
    }

    fn fail_sensors(&mut self) {
        let share = pick(self.rng, &[0.3, 0.7, 1.0, 1.0]);
        let in_island_ms = pick(self.rng, &self.outages_ms) + self.between(90, 1500);
        for switch in self.switches.clone() {
            for section in sides(self.grid, switch).filter(|section| self.feeder.sections.contains(section)) {
                let offsets_ms = [0.0, 0.0, self.between(0, 300), self.between(-2500, 0)];
                let at_ms = in_island_ms + pick(self.rng, &offsets_ms);
                let death = Event::at(at_ms, Action::DeadVoltageSensor { switch, section, known: false });
                self.events.extend(self.rng.random_bool(share).then_some(death));
            }
        }
    }

    fn trouble_a_controller(&mut self) {
        let at_ms = pick(self.rng, &self.outages_ms) + self.between(-300, 2200);
        let switch = pick(self.rng, &self.switches);
        let kill = Action::Kill { switch, disk: Disk::Kept, clock_back_ms: 0.0 };
        let sluggish = Action::Sluggish { switch, delay_ms: self.between(200, 2500) };
        let mut troubles = vec![kill, kill, Action::Pause { switch }, sluggish];
        let neighbour = self.grid.neighbours(switch).choose(self.rng).copied();
        troubles.extend(neighbour.map(|other| Action::Cut { between: [switch, other], one_way: false }));
        let trouble = Event::at(at_ms, pick(self.rng, &troubles)).lasting(self.between(50, 2500));
        self.events.push(trouble);
    }

    fn between(&mut self, least_ms: i32, most_ms: i32) -> f64 {
        self.rng.random_range(least_ms..=most_ms).into()
    }
}

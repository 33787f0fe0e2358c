//! A feeder is picked up through a tie, and load then rises until the backup is overloaded. Meanwhile switches are
//! sluggish, an operator's close is overdue, or a controller on the way dies or freezes. Half the grids also have some of
//! generation, cold load, impedances, reclosing, radios that skip a hop and a third feeder, and those stories have more going wrong.

use super::equipment::{add_cold_load, add_generation};
use super::pick::pick;
use larkspur_grid::{End, Feeder, Grid, GridFile, Kind, Position, Section, Source, Switch};
use larkspur_scenario::{Action, Disk, Event, Network, Scenario};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

const LOAD_KW: f64 = 100.0;
const AMPLE_KW: f64 = 20_000.0;
const FAULT_AT_MS: f64 = 1500.0;
const DURATION_MS: f64 = 45_000.0;

/// The feeder `a` and its backup `b`, which has room for all of `a` and little more at one switch or at its source.
pub fn grid(seed: u64, rng: &mut ChaCha8Rng) -> Grid {
    let mut file = GridFile::new(format!("overloaded grid {seed}"));
    file.sources = vec![Source::new("N"), Source::new("S")];
    let (picked_up, backup) = (rng.random_range(2..=7), rng.random_range(1..=4));
    add_feeder(&mut file, "a", "N", 1 + picked_up, rng);
    add_feeder(&mut file, "b", "S", backup, rng);
    let ends = [format!("a{}", rng.random_range(1..=picked_up)), format!("b{}", rng.random_range(0..backup))];
    file.switches.push(line_switch("T".into(), ends, Position::Open, rng));

    let spare_kw = pick(rng, &[50.0, 150.0, 300.0]);
    let limit_kw = |sections: usize| Some(sections as f64 * LOAD_KW + spare_kw);
    let (breaker, tie) = (1 + picked_up, file.switches.len() - 1);
    match rng.random_range(0..4) {
        0 => file.switches[tie].rating_kw = limit_kw(picked_up),
        1 => file.sources[1].capacity_kw = limit_kw(picked_up + backup),
        2 if backup > 1 => file.switches[breaker + 1].rating_kw = limit_kw(picked_up + backup - 1),
        _ => file.switches[breaker].rating_kw = limit_kw(picked_up + backup),
    }
    if is_varied(seed) {
        vary(&mut file, rng);
    }
    Grid::new(file).expect("the normal layout fits")
}

fn is_varied(seed: u64) -> bool {
    seed % 2 == 1
}

fn vary(file: &mut GridFile, rng: &mut ChaCha8Rng) {
    if rng.random() {
        let sections = rng.random_range(1..=2);
        add_feeder(file, "c", "S", sections, rng);
        file.sources[1].capacity_kw = file.sources[1].capacity_kw.map(|kw| kw + sections as f64 * LOAD_KW);
    }
    if rng.random() {
        add_generation(file, rng);
    }
    if rng.random_bool(0.4) {
        add_cold_load(file, rng);
    }
    if rng.random_bool(0.4) {
        for switch in &mut file.switches {
            switch.r_ohm = pick(rng, &[0.1, 0.3, 0.6]);
            switch.x_ohm = 2.0 * switch.r_ohm;
        }
    }
    for device in file.switches.iter_mut().filter(|it| it.kind != Kind::Switch && it.id.starts_with('B')) {
        device.reclose_ms = pick::<&[f64]>(rng, &[&[], &[], &[500.0], &[300.0, 1500.0]]).to_vec();
    }
    if rng.random_bool(0.3) {
        file.switches.iter_mut().for_each(|switch| switch.reach = Some(pick(rng, &[1, 2, 2])));
    }
}

/// Every section but the first lies beyond the second.
fn add_feeder(file: &mut GridFile, name: &str, source: &str, sections: usize, rng: &mut ChaCha8Rng) {
    for index in 0..sections {
        let (section, switch) = (format!("{name}{index}"), format!("{}{index}", name.to_uppercase()));
        file.switches.push(if index == 0 {
            let breaker = Switch::new(switch, [source, &section], Kind::Breaker, Position::Closed);
            Switch { rating_kw: Some(AMPLE_KW), ..breaker }
        } else {
            let above = if index == 1 { 0 } else { rng.random_range(1..index) };
            line_switch(switch, [format!("{name}{above}"), section.clone()], Position::Closed, rng)
        });
        file.sections.push(Section::new(section, LOAD_KW));
    }
}

fn line_switch(id: String, ends: [String; 2], normal: Position, rng: &mut ChaCha8Rng) -> Switch {
    let kind = if rng.random_bool(0.15) { Kind::Recloser } else { Kind::Switch };
    Switch {
        operate_ms: Some(pick(rng, &[100.0, 400.0, 400.0, 800.0])),
        ..Switch::new(id, ends, kind, normal)
    }
}

struct Story<'a> {
    grid: &'a Grid,
    /// The feeder that faults.
    feeder: &'a Feeder,
    rng: &'a mut ChaCha8Rng,
    rises_at_ms: f64,
    events: Vec<Event>,
}

pub fn story(grid: &Grid, seed: u64, rng: &mut ChaCha8Rng) -> Scenario {
    let feeder = &grid.feeders()[0];
    let events = vec![Event::at(FAULT_AT_MS, Action::fault(feeder.sections[0]))];
    let rises_at_ms = pick(rng, &[500.0, 9000.0, 9000.0, 9000.0]);
    let mut story = Story { grid, feeder, rng, rises_at_ms, events };
    story.raise_load();
    for _ in 0..pick(story.rng, &[1, 1, 1, 2]) {
        match story.rng.random_range(0..4) {
            0 => story.make_a_switch_sluggish(),
            1 => story.order_a_sluggish_close(),
            2 => story.silence_a_tie(),
            _ => story.silence_any_controller(),
        }
    }
    if is_varied(seed) {
        story.start_generation();
        match story.rng.random_range(0..6) {
            0 => story.raise_load(),
            1 => story.trouble_a_link(),
            2 => story.strike_the_backup(),
            3 => story.order_a_sluggish_close(),
            _ => {}
        }
    }
    let mut events = story.events;
    events.sort_by(|a, b| a.at_ms.total_cmp(&b.at_ms));
    let network = Network::default();
    Scenario { seed, duration_ms: DURATION_MS, network, skew_ms: None, stamp_ms: None, events }
}

impl Story<'_> {
    fn raise_load(&mut self) {
        let sections = self.grid.sections();
        let section = self.rng.random_range(0..sections.len());
        let mean_kw = sections.iter().map(|it| it.load_kw).sum::<f64>() / sections.len() as f64;
        let kw = sections[section].load_kw + (mean_kw * self.rng.random_range(1.0..6.0)).round();
        self.events.push(Event::at(self.rises_at_ms, Action::Load { section, kw }));
    }

    fn start_generation(&mut self) {
        for (section, data) in self.grid.sections().iter().enumerate().filter(|(_, it)| it.der_kw > 0.0) {
            let island_ms = pick(self.rng, &[0.0, 500.0, 2000.0]);
            self.events.push(Event::at(0.0, Action::Solar { section, kw: data.der_kw, island_ms }));
        }
    }

    fn trouble_a_link(&mut self) {
        let section = self.rng.random_range(0..self.grid.sections().len());
        let &[a, b, ..] = self.grid.members(End::Section(section)) else { return };
        let slow = Action::Slow { between: [a, b], delay_ms: pick(self.rng, &[600.0, 1500.0, 3600.0]) };
        let cut = Action::Cut { between: [a, b], one_way: self.rng.random() };
        let trouble = Event::at(self.near_the_rise(), pick(self.rng, &[slow, cut]));
        self.events.push(Event { for_ms: Some(self.rng.random_range(1000..12_000).into()), ..trouble });
    }

    /// About when a blink would be due.
    fn strike_the_backup(&mut self) {
        let Some(backup) = self.grid.feeders().get(1) else { return };
        let at_ms = self.rises_at_ms + f64::from(self.rng.random_range(1500..5000));
        self.events.push(Event::at(at_ms, Action::fault(pick(self.rng, &backup.sections))));
    }

    fn make_a_switch_sluggish(&mut self) {
        let (switch, delay_ms) = (self.line_switch(), pick(self.rng, &[1500.0, 4000.0, 9000.0]));
        let at_ms = self.near_the_rise();
        self.events.push(Event::at(at_ms, Action::Sluggish { switch, delay_ms }));
    }

    fn order_a_sluggish_close(&mut self) {
        let (switch, delay_ms) = (self.line_switch(), pick(self.rng, &[4000.0, 9000.0, 40_000.0]));
        let closes_at_ms = self.rng.random_range(6000..10_500).into();
        self.events.extend([
            Event::at(100.0, Action::Open { switch }),
            Event::at(5000.0, Action::Sluggish { switch, delay_ms }),
            Event::at(closes_at_ms, Action::Close { switch }),
        ]);
    }

    /// Half of the silences begin about as the tie closes.
    fn silence_a_tie(&mut self) {
        let ties = Vec::from_iter(self.switches().filter(|&switch| !self.grid.is_normally_closed(switch)));
        if ties.is_empty() {
            return;
        }
        let as_it_closes_ms = FAULT_AT_MS + f64::from(self.rng.random_range(300..1800));
        let at_ms = if self.rng.random() { as_it_closes_ms } else { self.near_the_rise() };
        let tie = pick(self.rng, &ties);
        self.silence(tie, at_ms);
    }

    fn silence_any_controller(&mut self) {
        let (switch, at_ms) = (self.rng.random_range(self.switches()), self.near_the_rise());
        self.silence(switch, at_ms);
    }

    fn silence(&mut self, switch: usize, at_ms: f64) {
        let kill = Action::Kill { switch, disk: Disk::Kept, clock_back_ms: 0.0 };
        let silence = Event::at(at_ms, pick(self.rng, &[kill, Action::Pause { switch }]));
        let for_ms = pick(self.rng, &[Some(1000.0), Some(7000.0), Some(20_000.0), None]);
        self.events.push(Event { for_ms, ..silence });
    }

    fn switches(&self) -> std::ops::Range<usize> {
        0..self.grid.switches().len()
    }

    /// One of the faulted feeder's.
    fn line_switch(&mut self) -> usize {
        pick(
            self.rng,
            self.feeder.switches.get(1..).filter(|it| !it.is_empty()).unwrap_or(&self.feeder.switches),
        )
    }

    fn near_the_rise(&mut self) -> f64 {
        (self.rises_at_ms + f64::from(self.rng.random_range(-3000..2500))).max(0.0)
    }
}

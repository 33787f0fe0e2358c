//! The grid that the stories share, and the words to tell them in.

use crate::Trial;
use crate::swarm::pick::pick;
use larkspur_grid::{End, Grid, GridFile, Kind, Position, Section, Source, Switch};
use larkspur_scenario::{Action, Disk, Event, Network, Scenario};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use std::sync::Arc;

/// North's closed switches, the breaker first.
pub const LINE: [&str; 6] = ["BA", "A1", "A2", "A3", "X", "Y"];
pub const TIES: [&str; 2] = ["T", "U"];
/// North's sections.
pub const SECTIONS: [&str; 6] = ["a1", "a2", "a3", "a4", "x", "y"];

const GENERATION_KW: f64 = 300.0;

/// The grid while a story may still change it.
pub struct Setting(GridFile);

impl Setting {
    pub fn new() -> Setting {
        let mut setting = Setting(GridFile::new("held line"));
        for (breaker, source, section) in [("BA", "North", "a1"), ("BB", "South", "b1"), ("BC", "East", "c1")]
        {
            let breaker = Switch::new(breaker, [source, section], Kind::Breaker, Position::Closed);
            setting.0.sources.push(Source::new(source));
            setting.0.sections.push(Section::new(section, 100.0));
            setting.0.switches.push(Switch { rating_kw: Some(5000.0), ..breaker });
        }
        let branches =
            [("A1", "a1", "a2"), ("A2", "a2", "a3"), ("A3", "a3", "a4"), ("X", "a1", "x"), ("Y", "a2", "y")];
        for (id, above, below) in branches {
            setting.add_branch(id, above, below);
        }
        setting.add_tie("T", ["a4", "b1"]);
        setting.add_tie("U", ["y", "c1"]);
        setting
    }

    pub fn add_branch(&mut self, id: &str, above: &str, below: &str) {
        self.0.sections.push(Section::new(below, 100.0));
        self.0.switches.push(Switch::new(id, [above, below], Kind::Switch, Position::Closed));
    }

    pub fn add_tie(&mut self, id: &str, ends: [&str; 2]) {
        self.0.switches.push(Switch::new(id, ends, Kind::Switch, Position::Open));
    }

    pub fn reclose(&mut self, id: &str, dead_times_ms: &[f64]) {
        let switch = self.switch(id);
        switch.reclose_ms = dead_times_ms.to_vec();
        if switch.kind == Kind::Switch {
            switch.kind = Kind::Recloser;
        }
    }

    pub fn switch(&mut self, id: &str) -> &mut Switch {
        self.0.switches.iter_mut().find(|it| it.id == id).expect("the grid has it")
    }

    pub fn section(&mut self, id: &str) -> &mut Section {
        self.0.sections.iter_mut().find(|it| it.id == id).expect("the grid has it")
    }

    /// In this share of the stories, two sections have generation that holds their islands up.
    pub fn begin(mut self, share_with_sun: f64, rng: &mut ChaCha8Rng) -> Story<'_> {
        let count = if rng.random_bool(share_with_sun) { 2 } else { 0 };
        let sunny = Vec::from_iter(SECTIONS.choose_multiple(rng, count).copied());
        sunny.iter().for_each(|id| self.section(id).der_kw = GENERATION_KW);
        let grid = Grid::new(self.0).expect("the settings are within their limits");
        let mut story = Story { grid, rng, events: Vec::new() };
        for id in sunny {
            let (section, island_ms) = (story.section(id), story.pick(&[300.0, 1900.0]));
            story.add(0, Action::Solar { section, kw: GENERATION_KW, island_ms });
        }
        story
    }
}

pub struct Story<'r> {
    pub grid: Grid,
    pub rng: &'r mut ChaCha8Rng,
    events: Vec<Event>,
}

impl Story<'_> {
    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        pick(self.rng, choices)
    }

    pub fn chance(&mut self, share: f64) -> bool {
        self.rng.random_bool(share)
    }

    pub fn switch(&self, id: &str) -> usize {
        self.grid.switch_index(id).expect("the grid has it")
    }

    pub fn section(&self, id: &str) -> usize {
        self.grid.section_index(id).expect("the grid has it")
    }

    pub fn source(&self, id: &str) -> usize {
        self.grid.source_index(id).expect("the grid has it")
    }

    pub fn some_switch(&mut self, ids: &[&str]) -> usize {
        let id = self.pick(ids);
        self.switch(id)
    }

    pub fn some_section(&mut self, ids: &[&str]) -> usize {
        let id = self.pick(ids);
        self.section(id)
    }

    pub fn add(&mut self, at_ms: u32, action: Action) -> &mut Event {
        self.events.push(Event::at(at_ms.into(), action));
        self.events.last_mut().expect("it has just been added")
    }

    pub fn add_spell(&mut self, at_ms: u32, for_ms: u32, action: Action) {
        self.add(at_ms, action).for_ms = Some(for_ms.into());
    }

    /// By an order, at the panel or by the handle.
    pub fn hold(&mut self, at_ms: u32, switch: usize) {
        let order = Action::Open { switch };
        let action = self.pick(&[order, order, Action::Trip { switch }, Action::HandOpen { switch }]);
        self.add(at_ms, action);
    }

    pub fn kill(&mut self, at_ms: u32, for_ms: u32, switch: usize) {
        self.add_spell(at_ms, for_ms, Action::Kill { switch, disk: Disk::Kept, clock_back_ms: 0.0 });
    }

    pub fn kill_or_pause(&mut self, at_ms: u32, for_ms: u32, switch: usize) {
        if self.chance(0.5) {
            self.kill(at_ms, for_ms, switch);
        } else {
            self.add_spell(at_ms, for_ms, Action::Pause { switch });
        }
    }

    /// One of the switch's voltage sensors dies, or both.
    pub fn fail_sensors(&mut self, at_ms: u32, switch: usize) {
        let mut sections = Vec::from_iter(self.grid.ends(switch).into_iter().filter_map(End::section));
        if self.chance(0.5) {
            sections = vec![self.pick(&sections)];
        }
        for section in sections {
            let known = self.chance(0.3);
            self.add(at_ms, Action::DeadVoltageSensor { switch, section, known });
        }
    }

    pub fn end(mut self, seed: u64, duration_ms: u32) -> Trial {
        self.events.sort_by(|a, b| a.at_ms.total_cmp(&b.at_ms));
        let scenario = Scenario {
            seed,
            duration_ms: duration_ms.into(),
            network: Network::default(),
            skew_ms: None,
            stamp_ms: None,
            events: self.events,
        };
        Trial { grid: Arc::new(self.grid), scenario }
    }
}

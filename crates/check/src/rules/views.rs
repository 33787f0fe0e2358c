//! What each controller would tell a client, with Versions and Own switch.

use super::word;
use crate::docket::{Docket, Due, Finding, ROUNDING_MS};
use crate::report::{Excuse, Promise, Violation};
use crate::world::World;
use crate::world::history::{NEVER, State};
use larkspur_grid::Position;
use rustc_hash::FxHashMap;

const OWN_SWITCH_MS: f64 = 500.0;

#[derive(Clone, Copy)]
struct Shown {
    highest: u64,
    /// When it last told of another move.
    since: f64,
    /// The life of the controller that showed it.
    life: u32,
    position: Option<Position>,
}

pub struct Views {
    /// For each controller, its breaks of Own switch since it was last starved.
    wrong_reports: FxHashMap<usize, Vec<(f64, String)>>,
    /// By switch and then by controller, so that one change's records land close together in memory.
    shown: Vec<FxHashMap<u32, Shown>>,
    meanings: FxHashMap<(usize, u64), Position>,
    /// For each switch, the highest version that has stood for open, and for closed.
    newest: Vec<[Option<u64>; 2]>,
    lives: Vec<u32>,
    is_ready: Vec<bool>,
}

impl Views {
    pub fn new(controllers: usize) -> Views {
        Views {
            wrong_reports: FxHashMap::default(),
            shown: vec![FxHashMap::default(); controllers],
            meanings: FxHashMap::default(),
            newest: vec![[None; 2]; controllers],
            lives: vec![0; controllers],
            is_ready: vec![true; controllers],
        }
    }

    /// The position that `by` shows. None stands for "unknown".
    pub fn shown(&self, world: &World, by: usize, switch: usize) -> Option<Position> {
        match self.shown[switch].get(&(by as u32)) {
            Some(shown) => shown.position.filter(|_| shown.life == self.lives[by]),
            None => (self.lives[by] == 0).then_some(world.grid.switches()[switch].normal),
        }
    }

    /// When `by` last showed another move, or "unknown", in its present life.
    pub fn changed_at(&self, by: usize, switch: usize) -> f64 {
        let shown = self.shown[switch].get(&(by as u32));
        shown.filter(|shown| shown.life == self.lives[by]).map_or(NEVER, |shown| shown.since)
    }

    /// The true position is not enough: a view from before the switch moved and moved back is out of date.
    pub fn is_right(&self, world: &World, by: usize, switch: usize) -> bool {
        self.shows_latest(world, by, switch, world.position(switch))
    }

    fn shows_latest(&self, world: &World, by: usize, switch: usize, position: Position) -> bool {
        let version = || self.shown[switch].get(&(by as u32)).map(|shown| shown.highest);
        self.shown(world, by, switch) == Some(position)
            && self.newest[switch][usize::from(position != Position::Closed)]
                .is_none_or(|other| version() >= Some(other))
    }

    fn entry(&mut self, world: &World, by: usize, switch: usize, position: Option<Position>) -> &mut Shown {
        let is_same = position.map_or_else(
            || self.shown(world, by, switch).is_none(),
            |position| self.shows_latest(world, by, switch, position),
        );
        let since = if is_same { self.changed_at(by, switch) } else { world.now };
        let fresh = Shown { highest: 0, since, life: self.lives[by], position };
        let shown = self.shown[switch].entry(by as u32).or_insert(fresh);
        *shown = Shown { highest: shown.highest, ..fresh };
        shown
    }

    pub fn view(
        &mut self,
        world: &World,
        docket: &mut Docket,
        [by, switch]: [usize; 2],
        position: Position,
        version: u64,
    ) {
        let shown = self.entry(world, by, switch, Some(position));
        let highest = shown.highest;
        shown.highest = highest.max(version);
        if version < highest {
            let (by, switch) = (world.switch_id(by), world.switch_id(switch));
            let sentence =
                format!("{by:?} shows version {version} of {switch:?}, after it had shown {highest}.");
            docket.broken(Promise::Versions, world.now, sentence);
        } else {
            self.judge_meaning(world, docket, [by, switch], position, version);
        }
        if by == switch {
            self.judge_own_switch(world, docket, switch);
        }
    }

    pub fn judge_meaning(
        &mut self,
        world: &World,
        docket: &mut Docket,
        [by, switch]: [usize; 2],
        position: Position,
        version: u64,
    ) {
        let newest = &mut self.newest[switch][usize::from(position == Position::Closed)];
        *newest = Some(version).max(*newest);
        let first = *self.meanings.entry((switch, version)).or_insert(position);
        let sentence = (first != position).then(|| {
            let (by, switch, now, first) =
                (world.switch_id(by), world.switch_id(switch), word(position), word(first));
            format!(
                "{by:?} gives version {version} of {switch:?} as {now}, but that version stood for {first}."
            )
        });
        docket.record(Promise::Versions, world.now, Finding::broken_by(sentence));
    }

    pub fn unsure(&mut self, world: &World, by: usize, switch: usize) {
        self.entry(world, by, switch, None);
    }

    /// Call it at a kill, and again at the restart, since records of the earlier life may trail the kill.
    pub fn forget(&mut self, controller: usize) {
        self.lives[controller] += 1;
        self.is_ready[controller] = false;
    }

    pub fn ready(&mut self, world: &World, docket: &mut Docket, controller: usize) {
        self.is_ready[controller] = true;
        self.judge_own_switch(world, docket, controller);
    }

    /// Call it when the switch moves or its controller is resumed.
    pub fn allow_time_to_notice(world: &World, docket: &mut Docket, switch: usize) {
        docket.schedule(world.now + OWN_SWITCH_MS, Due::OwnSwitch { switch });
    }

    /// A controller with no core reports nothing, so what it was blamed for meanwhile is taken back.
    pub fn starved(&mut self, world: &World, docket: &mut Docket, switch: usize, since: f64) {
        for (t_ms, sentence) in
            self.wrong_reports.remove(&switch).into_iter().flatten().filter(|(at, _)| *at > since)
        {
            docket.pardon(
                &Violation { promise: Promise::OwnSwitch, t_ms, sentence, late: false, presumed: None },
                Excuse::ControllerDown,
            );
        }
        Views::allow_time_to_notice(world, docket, switch);
    }

    pub fn judge_own_switch(&mut self, world: &World, docket: &mut Docket, switch: usize) {
        let frozen = world.history.obstacle([State::Paused(switch), State::Starved(switch)]);
        let noticeable = world.circuit.moved_at[switch].max(frozen.until);
        if world.now < 0.0 || !self.is_ready[switch] || world.now + ROUNDING_MS < noticeable + OWN_SWITCH_MS {
            return;
        }
        let Some(shown) = self.shown(world, switch, switch) else { return };
        let (id, truth) = (world.switch_id(switch), world.position(switch));
        let sentence = (shown != truth)
            .then(|| format!("{id:?} reports its switch as {}, but it is {}.", word(shown), word(truth)));
        if let Some(sentence) = &sentence {
            self.wrong_reports.entry(switch).or_default().push((world.now, sentence.clone()));
        }
        docket.record(Promise::OwnSwitch, world.now, Finding::broken_by(sentence));
    }
}

//! Durable: nothing is acknowledged before it is synced, and what was synced is still there after a restart.

use super::orders::Orders;
use super::request::Asked;
use crate::docket::{Docket, Finding};
use crate::report::Promise;
use crate::world::World;
use larkspur_grid::Position;
use larkspur_scenario::{Cause, Disk, Request};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Durable {
    /// For each controller, the versions that its disk should hold, and when each was synced.
    logs: FxHashMap<usize, BTreeMap<u64, f64>>,
    /// For each switch whose present position has yet to be synced, its last move.
    unsynced: FxHashMap<usize, Move>,
}

struct Move {
    /// When the move before it was made.
    previous_at: f64,
    /// A command made it, and no answer can have been waiting for an earlier move's sync.
    is_judged: bool,
}

impl Durable {
    /// Call it before the contacts move.
    pub fn will_move(&mut self, world: &World, switch: usize, to: Position, cause: Cause) {
        if to != world.position(switch) {
            let is_judged = cause == Cause::Command && !self.unsynced.contains_key(&switch);
            self.unsynced.insert(switch, Move { previous_at: world.circuit.moved_at[switch], is_judged });
        }
    }

    pub fn synced(&mut self, world: &World, by: usize, version: u64) {
        self.logs.entry(by).or_default().entry(version).or_insert(world.now);
        if (version % 2 == 1) == world.circuit.closed[by] {
            self.unsynced.remove(&by);
        }
    }

    pub fn killed(&mut self, controller: usize, disk: Disk) {
        if let Some(log) = self.logs.get_mut(&controller) {
            log.retain(|_, synced_at| disk == Disk::Kept || (disk == Disk::Old && *synced_at < 0.0));
        }
    }

    /// "Done" acknowledges each move that brought a switch to where the order wants it.
    pub fn served(&self, world: &World, orders: &Orders, docket: &mut Docket, asked: &Asked) {
        let mut goal = asked.goal(world);
        if asked.kind == Request::Release && !orders.was_commanded_before(asked) {
            goal.push((asked.controller, true));
        }
        // A far switch may have answered for one move, and made more before that answer is out.
        let is_its = |switch: usize, last: &Move| {
            world.circuit.moved_at[switch] >= asked.at
                && (switch == asked.controller || last.previous_at < asked.at)
        };
        let early = goal.into_iter().find(|&(switch, closed)| {
            world.circuit.closed[switch] == closed
                && self.unsynced.get(&switch).is_some_and(|last| last.is_judged && is_its(switch, last))
        });
        if let Some((switch, _)) = early {
            let (asked, id) = (asked.describe(world), world.switch_id(switch));
            docket.broken(
                Promise::Durable,
                world.now,
                format!("{asked} was served before the move of {id:?} was synced."),
            );
        }
    }

    pub fn acknowledged(&self, world: &World, docket: &mut Docket, by: usize, version: u64) {
        let synced = self.logs.get(&by).is_some_and(|log| log.contains_key(&version));
        let sentence = (!synced).then(|| {
            format!("{:?} acknowledged version {version} before it was synced.", world.switch_id(by))
        });
        docket.record(Promise::Durable, world.now, Finding::broken_by(sentence));
    }

    pub fn recovered(&self, world: &World, docket: &mut Docket, by: usize, version: u64) {
        let Some((&newest, _)) = self.logs.get(&by).and_then(BTreeMap::last_key_value) else { return };
        let sentence = (version < newest).then(|| {
            format!(
                "{:?} had synced version {newest}, but after its restart its log ends at {version}.",
                world.switch_id(by)
            )
        });
        docket.record(Promise::Durable, world.now, Finding::broken_by(sentence));
    }
}

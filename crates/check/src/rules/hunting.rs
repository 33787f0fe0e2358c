//! No hunting: the controllers don't close one switch again and again while nothing else happens.

use crate::docket::{Docket, Finding};
use crate::report::Promise;
use crate::world::World;
use crate::world::history::State;
use larkspur_grid::End;
use larkspur_scenario::Action;
use rustc_hash::FxHashMap;

const MOST_CLOSES: usize = 2;
const WITHIN_MS: f64 = 60_000.0;

/// For each switch, when the controllers have closed it since the last event, trip or order in its domain.
#[derive(Default)]
pub struct Hunting(FxHashMap<usize, Vec<f64>>);

impl Hunting {
    /// Call it when an event begins or ends.
    pub fn event(&mut self, world: &World, action: Action) {
        let beside = |end: End| world.grid.members(end).to_vec();
        let switches = match action {
            Action::Fault { section, .. }
            | Action::Repair { section }
            | Action::Load { section, .. }
            | Action::Tag { section, .. }
            | Action::Untag { section, .. } => beside(End::Section(section)),
            Action::SourceOff { source } => beside(End::Source(source)),
            Action::Cut { between, .. } | Action::Slow { between, .. } | Action::Lossy { between, .. } => {
                between.to_vec()
            }
            _ => vec![action.subject()],
        };
        switches.into_iter().for_each(|switch| self.disturbed(world, switch));
    }

    /// Something that the controllers didn't choose has happened at this switch.
    pub fn disturbed(&mut self, world: &World, at: usize) {
        self.0.retain(|&switch, _| !world.grid.in_domain(switch, at));
    }

    /// The controllers have closed this switch, on no order.
    pub fn closed(&mut self, world: &World, docket: &mut Docket, switch: usize) {
        let closes = self.0.entry(switch).or_default();
        closes.retain(|&at| world.now - at <= WITHIN_MS);
        closes.push(world.now);
        let wrong = (closes.len() > MOST_CLOSES).then(|| {
            let (id, count, first) = (world.switch_id(switch), closes.len(), closes[0]);
            format!(
                "{id:?} has closed {count} times since {first:.0} ms, with no event, trip or order between."
            )
        });
        docket.record(Promise::NoHunting, world.now, Finding::broken_by(wrong));
    }
}

/// A move of the switch was overdue within a minute of `since`, or later. That is a true reason to leave it open, and
/// excuses no deadline.
pub fn was_lately_overdue(world: &World, switch: usize, since: f64) -> bool {
    let mut moves = world.history.within(State::MovingSlowly(switch), [since - WITHIN_MS, world.now]);
    moves.any(|[set_off_at, landed_at]| landed_at.min(world.now) - set_off_at > world.due_in_ms(switch))
}

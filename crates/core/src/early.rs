//! A tie that is far from both breakers asks for capacity as soon as one side goes dark.
//!
//! A plan would take many hops to reach it, and its ask many more. The loss of voltage takes none.

use crate::Healer;
use crate::closer::{Intent, Motive};
use crate::detail::State;
use crate::need::{Line, Need};
use crate::plan::{across, normal_feeders};
use crate::step::{Step, ms};
use larkspur_grid::{CellKind, Position, Side, Slice};
use std::time::Duration;

/// Below these depths a grant is back by the time that the key is, or nearly.
const LEAST_ISLAND_HOPS: u32 = 10;
const LEAST_BACKUP_HOPS: u32 = 12;

#[derive(Clone, Copy, Debug)]
pub struct Early {
    /// The whole feeder on the dark side.
    guess: Need,
    /// A plan that wants this tie has reached it by then.
    lasts: Duration,
}

impl Early {
    pub fn new(slice: &Slice, fed: Side) -> Option<Early> {
        let (domain, own) = (&*slice.domain, slice.edge());
        let feeders = normal_feeders(domain);
        let above = |&cell: &usize| Some(across(&domain.edges[usize::from(feeders[cell]?)], cell));
        let depth = |side: Side| std::iter::successors(Some(own.ends[side].into()), above).count() as u32 - 1;
        let feeder_of =
            |kind: &CellKind| if let CellKind::Section { feeder, .. } = *kind { Some(feeder) } else { None };
        let feeder = feeder_of(&domain.cells[usize::from(own.ends[fed])].kind)?;
        let cells = domain.cells.iter().filter(|cell| feeder_of(&cell.kind) == Some(feeder));
        let load = cells.map(|cell| Need::of(&cell.kind)).fold(Need::default(), Need::plus);
        let line = Line::of(own);
        let is_far = depth(fed) >= LEAST_ISLAND_HOPS && depth(fed.other()) >= LEAST_BACKUP_HOPS;
        (is_far && own.normal == Position::Open)
            .then(|| Early { guess: line.cap(line.carry(load, false)), lasts: ms(150) + ms(27) * depth(fed) })
    }
}

impl Healer {
    pub(crate) fn early_intent(&self, step: &Step) -> Option<Intent> {
        let fed =
            Side::BOTH.into_iter().find(|&side| !self.cells[side].live && self.cells[side.other()].live)?;
        let (cell, early) = (&self.cells[fed], self.early[fed]?);
        let is_free = self.job.is_none() && !self.detail.state.contains(State::HELD) && cell.key.is_none();
        let is_fresh = cell.changed_at > self.started_at && !cell.dark_for(step, early.lasts);
        (is_free && is_fresh && !cell.is_unusable() && cell.held_by().is_none())
            .then_some(Intent { fed, motive: Motive::Early(early.guess) })
    }
}

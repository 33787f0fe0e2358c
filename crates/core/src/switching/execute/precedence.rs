//! Load that a tie has let go of in a return to normal comes before an island that was already waiting for room.
//!
//! A handover's ask goes first in every queue, but a restart on its way withdraws it. So while the view shows such load
//! dark, a rival takes room only once that has stood free for longer than a new ask would take.

use super::closer::{Asking, Intent};
use super::job::Job;
use crate::messages::record::{Room, State};
use crate::messages::signal::Role;
use crate::situation::Situation;
use crate::switching::waits::HANDOVER_ASKS_AGAIN_IN;
use crate::waits::{NORMALIZE_PATIENCE, RESTORE_BY};
use larkspur_grid::{Position, Side};
use larkspur_interlock::{Stance, fed_last};
use larkspur_mesh::{Cause, Motive, Time};

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Precedence {
    /// It has a planned close for an island that has been dark for longer than a restoration takes.
    pub is_late: bool,
    room_since: Option<Time>,
    /// The side whose live load it last moved in a return to normal, and the count of that outage.
    moved: Option<(Side, u32)>,
    /// This incarnation has opened the switch, so it knows why that stands open.
    has_opened: bool,
}

impl Precedence {
    /// Both the tie and the switch that is to take its load over say so, since either may restart.
    pub fn borders_load_let_go(&self, at: &Situation) -> bool {
        let is_tie = at.slice().edge().normal == Position::Open;
        let is_let_go = |side: Side| {
            let may_have_forgotten = is_tie
                && !self.has_opened
                && fed_last(at.reading, side).is_some_and(|last| last.cause == Cause::Command);
            (may_have_forgotten || self.moved == Some((side, at.section(side).changes())))
                && !at.is_live(side)
                && !at.section(side).is_held()
                && !at.dark_for(side, NORMALIZE_PATIENCE)
        };
        at.stance() == Stance::Open && Side::BOTH.into_iter().any(is_let_go)
    }

    pub fn follow<'a>(&mut self, at: &Situation, mut jobs: impl Iterator<Item = &'a Job>) {
        self.has_opened |= at.stance() == Stance::Opening;
        let moves_load = |job: &&Job| {
            job.heading.purpose.is_ordered()
                && matches!(job.role, Role::Cut | Role::Close { .. })
                && !job.heading.preparing
        };
        self.moved = jobs.find(moves_load).map(|job| (job.side, job.outage)).or(self.moved);
    }

    /// Whether this planned close is to ask for nothing just now.
    pub fn defers(&mut self, at: &Situation, planned: Option<Intent>) -> bool {
        let late = planned.filter(|&close| has_waited_for_room(at, close));
        self.is_late = late.is_some();
        let rival = late.filter(|&close| competes(at, close));
        let has_room = rival.is_some_and(|Intent { fed, .. }| match at.room(fed.other()) {
            Some(Room::Watts(watts)) => watts >= at.section(fed).load.watts,
            Some(_) => false,
            None => true,
        });
        let has_stood = at.clock.lasted(has_room, &mut self.room_since, HANDOVER_ASKS_AGAIN_IN);
        rival.is_some() && !has_stood
    }
}

/// A close whose supply has only just come back is a link in a chain, of which the first has waited already.
fn has_waited_for_room(at: &Situation, Intent { fed, motive, .. }: Intent) -> bool {
    let supply = fed.other();
    motive == Motive::Restoration
        && at.dark_for(fed, RESTORE_BY)
        && at.is_live(supply)
        && at.clock.waited(at.peers[supply].changed_at, RESTORE_BY)
}

/// Load has been let go of, and this close may leave too little room for it.
fn competes(at: &Situation, Intent { fed, ask, .. }: Intent) -> bool {
    let layout = at.layout();
    // Word of the room that a tie frees can outrun the record that shows its load dark.
    let is_letting_go = |&edge: &usize| {
        layout.domain.edges[edge].normal == Position::Open
            && layout.has(edge, State::OPENING)
            && !layout.has(edge, State::DARK_A | State::DARK_B)
    };
    let carried =
        (0..layout.details.len()).filter(is_letting_go).filter_map(|tie| layout.details[tie].carries);
    let let_go = carried.map(|(_, watts)| watts).chain(layout.watts_let_go_beside(fed));
    let Some(let_go_watts) = let_go.max() else { return false };
    match (ask, at.room(fed.other())) {
        (Asking::Planned(estimate), Some(Room::Watts(room))) => {
            room < estimate.watts.saturating_add(let_go_watts)
        }
        _ => true,
    }
}

//! The last resort of a return to normal: dark sections above the island have no room while the tie feeds it, and the tie
//! waits for them. Nothing can be booked ahead, so the tie lets go on the ground that the normal layout fits.

use super::layout::Layout;
use super::region::Goal;
use super::tasks::SwitchingOrder;
use crate::messages::record::{Mark, State};
use crate::messages::signal::{Booking, Role, Tasks};
use larkspur_grid::Position;
use std::sync::Arc;

/// How long a close waits for dark sections above it to be restored. The tie can still take its island back within 5 s.
const SUPPLY_WAIT_MS: u16 = 3000;

const DARK: State = State::DARK_A.union(State::DARK_B);

impl Layout<'_> {
    /// Plans as if all but the island were back to normal. None unless the view shows nothing that could prevent that.
    pub fn plan_whole_on_trust(mut self, goal: Goal) -> Option<SwitchingOrder> {
        let island: Vec<usize> = self.island(goal.root).iter().map(|visit| visit.cell).collect();
        let is_stuck = island.iter().any(|&cell| self.has_dark_normal_supply(cell));
        if !is_stuck || !self.is_sure_to_return() {
            return None;
        }
        for (ix, edge) in self.domain.edges.iter().enumerate() {
            if !edge.ends.iter().any(|&end| island.contains(&end.into())) {
                self.closed[ix] = edge.normal == Position::Closed;
            }
            let detail = &mut self.details[ix];
            (detail.state, detail.room) = (detail.state - DARK - State::SAGS, None);
            detail.carries.take_if(|_| !self.closed[ix]);
        }
        self.export_rooms.clear();
        let mut order = self.plan_whole(goal).ok()?;
        order.tasks.iter_mut().for_each(book_nothing_ahead);
        Some(order)
    }

    fn has_dark_normal_supply(&self, cell: usize) -> bool {
        let feeder = self.normal_feeders[cell].map(usize::from);
        feeder.is_some_and(|edge| !self.closed[edge] && self.reads_dark(edge, self.across(edge, cell)))
    }

    /// Every switch of the tie's feeders is free to move, and no other feeder is waiting for room. No other tie is closed, since
    /// its island could take the room that this one needs to come back.
    fn is_sure_to_return(&self) -> bool {
        let feeders = &self.domain.edges[self.own].feeders;
        let harmless = DARK | State::SAGS | State::SETTLED | State::MAY_CUT | State::LET_GO;
        let is_free = |ix: usize| {
            let (edge, detail) = (&self.domain.edges[ix], self.details[ix]);
            let is_sound = !self.unheard[ix]
                && harmless.contains(detail.state)
                && detail.marks == [Mark::None; 2]
                && detail.gone == [0; 2]
                && detail.other_feeders_watts == 0;
            let is_closed_tie = self.closed[ix] && edge.normal == Position::Open;
            if edge.feeders.iter().all(|feeder| feeders.contains(feeder)) {
                is_sound && (!is_closed_tie || ix == self.own)
            } else {
                is_sound && !self.closed[ix] && !detail.state.intersects(DARK)
            }
        };
        let is_on_them =
            |&ix: &usize| self.domain.edges[ix].feeders.iter().any(|feeder| feeders.contains(feeder));
        (0..self.domain.edges.len()).filter(is_on_them).all(is_free)
    }
}

fn book_nothing_ahead(tasks: &mut Tasks) {
    for (_, task) in tasks {
        let task = Arc::make_mut(task);
        if let Role::Close { booking, supply_wait_ms, .. } = &mut task.role {
            (*booking, *supply_wait_ms) = (Booking::OnTrust, SUPPLY_WAIT_MS);
        }
        book_nothing_ahead(&mut task.onward);
    }
}

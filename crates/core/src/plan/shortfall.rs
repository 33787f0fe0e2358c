//! What goes with a refusal for want of room: what it has counted, and an order that may bring the section back.

use super::layout::Layout;
use crate::messages::presumption::Counted;
use crate::messages::record::State;
use crate::messages::why::Why;
use larkspur_grid::{Key, Side};
use larkspur_interlock::Shortfall;

impl Layout<'_> {
    /// A denial doesn't say which of these tipped it, so this has all that the domain shows.
    pub fn counted(&self) -> Counted {
        let has_impedances = self.domain.edges.iter().any(|edge| edge.r_ohm > 0.0 || edge.x_ohm > 0.0);
        let counts_kvar = has_impedances || self.domain.edges.iter().any(|edge| edge.ratings.limit_kva());
        let keeps_back =
            |edge: usize| self.details[edge].accounts.iter().flatten().any(|it| it.keeps_room_back);
        let edges = || 0..self.details.len();
        let mut counted = Counted::empty();
        counted.set(Counted::BOUNDS, has_impedances);
        counted.set(Counted::NO_CAPACITORS, counts_kvar && self.breakers_of_capacitors().next().is_some());
        counted.set(
            Counted::COLD_LOAD,
            (0..self.domain.cells.len()).any(|cell| self.is_cold(cell) || self.cools_quickly(cell)),
        );
        counted.set(Counted::GIVEN_UP, edges().any(keeps_back));
        counted.set(
            Counted::ABOVE_PLAN,
            edges().any(|edge| self.has(edge, State::ABOVE_PLAN) && !keeps_back(edge)),
        );
        counted
    }

    /// The open switch `inlet` is offered less room than the planned load leaves on the supply through `head`. Only
    /// where all load is within its plan does that show a booking: a measure of more outlasts the load itself.
    pub(super) fn why_offered_less(&self, inlet: usize, head: usize) -> Why {
        if self.counted().intersects(Counted::GIVEN_UP | Counted::ABOVE_PLAN) {
            Why::ShortThrough(self.domain.edges[head].key, Shortfall::Losses)
        } else {
            Why::RoomBooked(self.domain.edges[inlet].key)
        }
    }

    /// The breaker of the section on this side, if its normal way is sound, and only live load that another supply feeds
    /// stands in it. The controllers blink no such load by themselves.
    pub fn breaker_to_normalize(&self, side: Side) -> Option<Key> {
        let mut cell = usize::from(self.domain.edges[self.own].ends[side]);
        let (mut breaker, mut crosses_live_load) = (None, false);
        while let Some(feed) = self.normal_feeders[cell].map(usize::from) {
            let above = self.across(feed, cell);
            let is_stopped = self.has(feed, State::HELD | State::JAMMED) || self.unheard[feed];
            if is_stopped || self.is_faulted(cell) || self.stop_in(cell).is_some() {
                return None;
            }
            crosses_live_load |=
                !self.closed[feed] && !self.reads_dark(feed, cell) && !self.reads_dark(feed, above);
            (breaker, cell) = (Some(feed), above);
        }
        breaker.filter(|_| crosses_live_load).map(|breaker| self.domain.edges[breaker].key)
    }
}

//! Cold load in plans. Each fall in it is news in the view, so a large island comes back in steps.

use super::layout::Layout;
use crate::messages::record::State;
use larkspur_grid::walk::side_at;
use larkspur_grid::{CellKind, Side};
use larkspur_interlock::{Need, cold_lead};

impl Layout<'_> {
    /// A section's own need, as its members book it.
    pub fn load(&self, cell: usize) -> Need {
        let kind = &self.domain.cells[cell].kind;
        if self.is_cold(cell) { Need::cold(kind) } else { Need::of(kind) }
    }

    /// As it will be once the island on this side has gone dark. Load that cools quickly is booked as cold from then.
    pub fn after_blink(mut self, side: Side) -> Self {
        for cell in self.island(side).into_iter().map(|visit| visit.cell) {
            if self.cools_quickly(cell) {
                for member in Vec::from_iter(self.members(cell)) {
                    self.details[member].state |= State::cold(side_at(&self.domain.edges[member], cell));
                }
            }
        }
        self
    }

    pub(super) fn cools_quickly(&self, cell: usize) -> bool {
        let is_quick = |after_ms: f64| after_ms <= cold_lead(self.domain).as_secs_f64() * 1000.0;
        matches!(self.domain.cells[cell].kind, CellKind::Section { cold_load: Some(cold), .. } if is_quick(cold.after_ms))
    }

    /// The record of a member that has been given up may be from before the section warmed.
    pub fn is_cold(&self, cell: usize) -> bool {
        let says_so =
            |member: usize| self.has(member, State::cold(side_at(&self.domain.edges[member], cell)));
        self.members(cell).any(says_so)
            && (self.members(cell).all(|member| self.is_given_up(cell, member))
                || self.members(cell).any(|member| says_so(member) && !self.is_given_up(cell, member)))
    }
}

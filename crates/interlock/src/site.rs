//! What the grid says about a switch.

use crate::need::{Bus, Line, Need};
use larkspur_grid::walk::normal_feeders;
use larkspur_grid::{CellKind, Key, Side, Slice};
use std::sync::Arc;

#[derive(Clone)]
pub struct Site {
    pub slice: Arc<Slice>,
    pub name: Key,
    /// For feeding each side.
    pub lines: [Line; 2],
    /// For each side, the switch that feeds it in the normal layout.
    pub normal_feeders: [Option<Key>; 2],
    /// Any part of the normal layout fits, unless a capacitor that it leaves out was holding the voltage up.
    pub normal_parts_fit: bool,
    /// For the breaker of a feeder with capacitors: all of them.
    capacitors: Option<Need>,
}

impl Site {
    pub(crate) fn new(slice: Arc<Slice>) -> Site {
        let (domain, own) = (&slice.domain, slice.edge());
        let feeders = normal_feeders(domain);
        let is_capacitor = |kind: &CellKind| matches!(*kind, CellKind::Section { load_kvar, feeder, .. } if load_kvar < 0.0 && own.feeders.contains(&feeder));
        let kinds = domain.cells.iter().map(|cell| &cell.kind);
        let capacitors = kinds.filter(|kind| is_capacitor(kind)).map(Need::of).reduce(Need::plus);
        let is_breaker = own.ends.iter().any(|&end| Bus::of(&domain.cells[usize::from(end)].kind).is_some());
        Site {
            name: own.key,
            lines: Side::BOTH.map(|fed| Line::feeding(own, fed)),
            normal_feeders: own
                .ends
                .map(|end| Some(domain.edges[usize::from(feeders[usize::from(end)]?)].key)),
            normal_parts_fit: capacitors.is_none(),
            capacitors: capacitors.filter(|_| is_breaker),
            slice,
        }
    }

    /// The side that it feeds in the normal layout.
    pub fn normal_feed(&self) -> Option<Side> {
        Side::BOTH.into_iter().find(|&side| self.normal_feeders[side] == Some(self.name))
    }

    /// What a need on this side comes to on the other. A part of the normal layout is known to fit if it leaves out no
    /// capacitor, which only the breaker can tell.
    pub fn carry(&self, fed: Side, need: Need) -> Need {
        let has_capacitors = self.capacitors.is_none_or(|all| need.has_leading_vars_of(all));
        self.lines[fed].carry(need, self.normal_feed() == Some(fed) && has_capacitors)
    }

    /// The same, where the switch measures this much load above its plan.
    pub(crate) fn carry_beside(&self, fed: Side, need: Need, unplanned_watts: u32) -> Need {
        self.lines[fed].sagged(self.carry(fed, need), need, unplanned_watts)
    }

    /// A need that is judged for another switch's close. A capacitor in it may be only granted, and hold nothing up.
    pub(crate) fn without_capacitors(&self, need: Need) -> Need {
        if self.capacitors.is_some() { need.off_normal() } else { need }
    }
}

/// It tells no two states of one controller apart.
impl std::hash::Hash for Site {
    fn hash<H: std::hash::Hasher>(&self, _: &mut H) {}
}

impl std::fmt::Debug for Site {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.slice.edge().id)
    }
}

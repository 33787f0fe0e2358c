//! Plans that move all of a live island to one switch that an operator has named.

use super::diagnose::why_left_out;
use super::layout::Layout;
use super::region::{Goal, Region};
use super::search;
use super::tasks::SwitchingOrder;
use crate::messages::record::State;
use crate::messages::why::Why;
use larkspur_grid::walk::{Visit, is_section};
use larkspur_grid::{CellKind, Side};
use larkspur_interlock::{Need, Shortfall};

impl Layout<'_> {
    pub fn plan_transfer(mut self, goal: Goal, through: usize) -> Result<SwitchingOrder, Why> {
        let goal = Goal { through: Some(through), ..goal };
        let inlet = self.way_in(goal.root, through).filter(|_| !self.closed[through]);
        // A silent switch may have moved, and changed what the island is.
        let no_way_in =
            || self.silence_in_island(goal.root).unwrap_or(Why::NoWayIn(self.domain.edges[through].key));
        let inlet = inlet.ok_or_else(no_way_in)?;
        if let Some(why) = self.why_not_taken(goal.root, through) {
            return Err(why);
        }
        self.take_off_its_source(goal.root);
        self.clone().plan_whole(goal).map_err(|why| self.why_unplanned(goal, inlet).unwrap_or(why))
    }

    /// What the view shows to keep this switch from feeding the island on one side, apart from the load.
    pub fn why_not_taken(&self, side: Side, through: usize) -> Option<Why> {
        let Visit { cell, from, .. } = self.way_in(side, through).filter(|_| !self.closed[through])?;
        let supply = from?;
        (self.silence_in(cell).or_else(|| self.silence_in(supply)))
            .or_else(|| self.why_held(through))
            .or_else(|| self.reads_dark(through, supply).then_some(Why::NoSupply))
            .or_else(|| self.has(through, State::JAMMED).then(|| self.why_stuck(through)))
            .or_else(|| self.island(side).into_iter().find_map(|visit| self.ban_in(visit.cell)))
    }

    /// The open, held switch that parts the island on this side from the switch that was to take it.
    pub fn hold_on_way_in(&self, side: Side, through: usize) -> Option<usize> {
        let mut joined = self.clone();
        for edge in (0..self.domain.edges.len()).filter(|&edge| edge != through) {
            joined.closed[edge] |= self.has(edge, State::HELD);
        }
        let (island, inlet) = (joined.island(side), joined.way_in(side, through)?);
        let visit_to = |cell: usize| island.iter().find(|visit| visit.cell == cell);
        let way = std::iter::successors(visit_to(inlet.cell), |visit| visit_to(visit.from?));
        way.map(|visit| visit.edge).find(|&edge| edge != self.own && !self.closed[edge])
    }

    /// The other breakers of the island's present source count its load in what they report.
    fn take_off_its_source(&mut self, fed: Side) {
        let supply = usize::from(self.domain.edges[self.own].ends[fed.other()]);
        let is_source = |cell: usize| matches!(self.domain.cells[cell].kind, CellKind::Source { .. });
        let breaker_at = |visit: &Visit| {
            let mut closed = self.members(visit.cell).filter(|&edge| self.closed[edge]);
            let breaker = closed.find(|&edge| is_source(self.across(edge, visit.cell)))?;
            Some((breaker, self.across(breaker, visit.cell)))
        };
        let head = match is_source(supply) {
            true => Some((self.own, supply)),
            false => self.island(fed.other()).iter().find_map(breaker_at),
        };
        let Some((breaker, source)) = head else { return };
        let moved_watts = self.connected_beyond(fed).watts;
        for other in self.members(source).filter(|&other| other != breaker) {
            let reported = &mut self.details[other].other_feeders_watts;
            *reported = reported.saturating_sub(moved_watts);
        }
    }

    /// Whether the supply of the section on this side passes that switch.
    pub fn is_fed_through(&self, side: Side, through: usize) -> bool {
        let mut parted = self.clone();
        parted.closed[through] = false;
        self.closed[through] && parted.way_in(side, through).is_some() && !parted.has_supply(side)
    }

    /// Whether other closed switches join the section on this side to a source, or to a supply beyond the view.
    pub fn has_supply(&self, side: Side) -> bool {
        let is_inlet = |edge: usize, cell: usize| {
            let far = self.across(edge, cell);
            let is_supply = match self.is_outside(far) {
                true => self.feeds_into(edge, cell),
                false => !is_section(&self.domain.cells[far]),
            };
            edge != self.own && self.closed[edge] && is_supply
        };
        self.island(side).iter().any(|visit| self.members(visit.cell).any(|edge| is_inlet(edge, visit.cell)))
    }

    /// None unless just one of the switch's ends is in the island.
    fn way_in(&self, side: Side, through: usize) -> Option<Visit> {
        let island = self.island(side);
        let is_inside = |cell: usize| {
            is_section(&self.domain.cells[cell]) && island.iter().any(|visit| visit.cell == cell)
        };
        match self.domain.edges[through].ends.map(usize::from) {
            [cell, from] | [from, cell] if is_inside(cell) && !is_inside(from) => {
                Some(Visit { cell, edge: through, from: Some(from) })
            }
            _ => None,
        }
    }

    /// A shortfall is that of the whole island, since no part of it moves alone.
    fn why_unplanned(mut self, goal: Goal, inlet: Visit) -> Option<Why> {
        self.open_own_switch();
        let region = Region::new(&self, goal);
        let stuck = || {
            let mut beyond = self.island(goal.root).into_iter().filter(|it| region.holder[it.cell].is_none());
            let edge = beyond.next()?.edge;
            let silent = self.domain.edges[edge].ends.into_iter().find_map(|end| self.silence_in(end.into()));
            silent
                .or_else(|| self.why_held(edge))
                .or(self.has(edge, State::JAMMED).then(|| self.why_stuck(edge)))
        };
        if region.holder[inlet.cell].is_none() {
            return stuck();
        }
        let need = region.cells.iter().map(|it| region.loads[it.cell]).fold(Need::default(), Need::plus);
        if need.watts == u32::MAX {
            let unknown = Why::Short(self.domain.edges[self.own].key, Shortfall::Unknown);
            return self.jam_in_island(goal.root).or(Some(unknown));
        }
        let way = region.inlet(inlet.edge, inlet.cell)?;
        let short =
            || region.base.shortfall(&[(way.visit, need)], way.room).map(|(at, lack)| Why::Short(at, lack));
        let on_the_way = || why_left_out(&region, &search::best(&region).loading);
        region.obstacle(inlet.edge, inlet.cell).or_else(short).or_else(|| Some(on_the_way()))
    }
}

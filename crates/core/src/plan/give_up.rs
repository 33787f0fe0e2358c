//! Which picked-up load to give up when its supply is overloaded.

use super::layout::Layout;
use crate::messages::record::State;
use crate::messages::why::Why;
use larkspur_grid::walk::{Visit, walk};
use larkspur_grid::{CellKind, Key, Kind, Position, Side};
use larkspur_interlock::{Need, cold_lead};
use std::time::Duration;

impl Layout<'_> {
    /// Of the switches at or beyond this one whose load would be enough, the one with the lowest priority beyond it,
    /// and then the least load. None if this switch feeds its own feeder's load from its own source.
    /// Those that an overdue close holds up are left out, if the rest together are enough.
    /// `unplanned` has switches, each with what it carries beyond its plan.
    pub fn load_to_give_up(&self, fed: Side, excess_watts: u32, unplanned: &[(Key, u32)]) -> Option<usize> {
        if !self.carries_picked_up_load(fed) {
            return None;
        }
        let first = usize::from(self.domain.edges[self.own].ends[fed]);
        let tree = self.tree_beyond(fed);
        // The highest priority and the load at and beyond each section.
        let mut beyond = vec![(i32::MIN, 0u32); self.domain.cells.len()];
        // The part of that load which is known to be beyond its plan.
        let mut placed = vec![0u32; self.domain.cells.len()];
        for visit in tree.iter().rev() {
            let kind = &self.domain.cells[visit.cell].kind;
            let own = match *kind {
                CellKind::Section { priority, .. } => (priority, self.load(visit.cell).watts),
                _ => (0, self.details[visit.edge].carries.map_or(0, |(_, watts)| watts)),
            };
            let measured = unplanned.iter().find(|&&(key, _)| key == self.domain.edges[visit.edge].key);
            let more = measured.map_or(0, |&(_, watts)| watts.saturating_sub(placed[visit.cell]));
            placed[visit.cell] += more;
            let own = (own.0, own.1.saturating_add(more));
            let join =
                |one: (i32, u32), other: (i32, u32)| (one.0.max(other.0), one.1.saturating_add(other.1));
            beyond[visit.cell] = join(beyond[visit.cell], own);
            if let Some(from) = visit.from {
                beyond[from] = join(beyond[from], beyond[visit.cell]);
                placed[from] = placed[from].saturating_add(placed[visit.cell]);
            }
        }
        let can_open = |edge: usize| {
            let only_advises = self.details[edge].state.contains(State::AUTOMATION_OFF | State::ADVISES);
            !self.has(edge, State::JAMMED) && !only_advises
        };
        let mut cuts = self.within_reach(&tree);
        cuts.retain(|visit| can_open(visit.edge));
        let (held_up, mut prompt) = (self.held_up_by_overdue_closes(fed), cuts.clone());
        prompt.retain(|visit| !held_up.contains(&self.domain.edges[visit.edge].key));
        let mut prompt_watts = vec![0u32; self.domain.cells.len()];
        for visit in tree.iter().rev() {
            if prompt.iter().any(|cut| cut.edge == visit.edge) {
                prompt_watts[visit.cell] = beyond[visit.cell].1;
            }
            if let Some(from) = visit.from {
                prompt_watts[from] = prompt_watts[from].saturating_add(prompt_watts[visit.cell]);
            }
        }
        let cuts = if prompt_watts[first] >= excess_watts { prompt.iter() } else { cuts.iter() };
        // If no load is enough, the excess is spread over that load or is in the backup's own.
        let enough = cuts.clone().filter(|visit| beyond[visit.cell].1 >= excess_watts);
        let cut =
            enough.min_by_key(|visit| beyond[visit.cell]).or(cuts.max_by_key(|visit| beyond[visit.cell].1));
        // With nothing that may open by itself, this switch's own opening is advised.
        cut.map(|visit| visit.edge).or(self.has(self.own, State::ADVISES).then_some(self.own))
    }

    /// What its own feeder's load on this side would gain by going cold, in an outage that long.
    pub fn cooling_watts(&self, fed: Side, dark_for: Duration) -> u32 {
        let booked_from_ms = (dark_for + cold_lead(self.domain)).as_secs_f64() * 1000.0;
        let gain = |visit: &Visit| match &self.domain.cells[visit.cell].kind {
            kind @ CellKind::Section { cold_load: Some(cold), .. }
                if cold.after_ms <= booked_from_ms && self.is_on_normal_supply(visit.cell) =>
            {
                Need::cold(kind).watts.saturating_sub(self.load(visit.cell).watts)
            }
            _ => 0,
        };
        self.tree_beyond(fed).iter().map(gain).fold(0, u32::saturating_add)
    }

    pub fn is_shown_jammed(&self, name: Key) -> bool {
        self.domain
            .edges
            .iter()
            .position(|edge| edge.key == name)
            .is_some_and(|edge| self.has(edge, State::JAMMED))
    }

    fn tree_beyond(&self, fed: Side) -> Vec<Visit> {
        let first = usize::from(self.domain.edges[self.own].ends[fed]);
        let (start, mut seen) =
            (Visit { cell: first, edge: self.own, from: None }, vec![false; self.domain.cells.len()]);
        seen[self.across(self.own, first)] = true;
        walk(self.domain, start, &mut seen, |_, next| self.closed[next.edge])
    }

    /// The part of the tree that word from its first switch can reach.
    fn within_reach(&self, tree: &[Visit]) -> Vec<Visit> {
        let mut reached_by = vec![None; self.domain.cells.len()];
        let mut reached = Vec::new();
        for &visit in tree {
            let is_told_across = |from: usize| {
                reached_by[from].is_some_and(|feeder| self.lost_touch(from, feeder, visit.edge).is_none())
            };
            if visit.from.is_none_or(is_told_across) {
                reached_by[visit.cell] = Some(visit.edge);
                reached.push(visit);
            }
        }
        reached
    }

    /// The plain switches at or beyond this one that the current of an overdue close would cross. None of them may open.
    pub fn held_up_by_overdue_closes(&self, fed: Side) -> Vec<Key> {
        let mut leads_to_one = vec![false; self.domain.cells.len()];
        let mut held_up = Vec::new();
        for visit in self.tree_beyond(fed).iter().rev() {
            if !leads_to_one[visit.cell] && !self.has_overdue_close_from(visit.cell) {
                continue;
            }
            if let Some(from) = visit.from {
                leads_to_one[from] = true;
            }
            let edge = &self.domain.edges[visit.edge];
            held_up.extend((edge.kind == Kind::Switch).then_some(edge.key));
        }
        held_up
    }

    /// No notice waits for a member that has been given up.
    fn has_overdue_close_from(&self, cell: usize) -> bool {
        self.members(cell).any(|edge| {
            let is_closing = !self.closed[edge] && self.feeds_into(edge, self.across(edge, cell));
            is_closing && self.has(edge, State::JAMMED) && !self.is_given_up(cell, edge)
        })
    }

    /// No tag on this side is in force while a close from that section, or into its island, may yet land.
    pub fn overdue_close_in_way_of_tag(&self, side: Side) -> Option<Why> {
        let is_overdue = |edge: usize, fed: usize| {
            !self.closed[edge] && self.has(edge, State::JAMMED) && self.feeds_into(edge, fed)
        };
        let (island, tagged) = (self.island(side), usize::from(self.domain.edges[self.own].ends[side]));
        let from = self.members(tagged).find(|&edge| is_overdue(edge, self.across(edge, tagged)));
        let into = |visit: &Visit| self.members(visit.cell).find(|&edge| is_overdue(edge, visit.cell));
        from.or_else(|| island.iter().find_map(into)).map(|edge| self.why_stuck(edge))
    }

    pub fn carries_picked_up_load(&self, fed: Side) -> bool {
        let first = usize::from(self.domain.edges[self.own].ends[fed]);
        !(self.feeds_normally(self.own, first) && self.is_on_normal_supply(first))
    }

    /// It carries such load itself, or a tie beyond it does.
    pub fn leads_to_picked_up_load(&self, fed: Side) -> bool {
        let is_tie = |visit: &Visit| self.domain.edges[visit.edge].normal == Position::Open;
        self.carries_picked_up_load(fed) || self.island(fed).iter().any(is_tie)
    }

    fn is_on_normal_supply(&self, mut cell: usize) -> bool {
        while let Some(feeder) = self.normal_feeders[cell].map(usize::from) {
            if !self.closed[feeder] {
                return !self.has_closed_tie_above(cell);
            }
            cell = self.across(feeder, cell);
        }
        true
    }

    /// With none, the voltage comes through a feeder whose record is out of date, as when its controller died as it reclosed.
    /// A tie that has been given up counts, since it may have died as it closed.
    fn has_closed_tie_above(&self, cell: usize) -> bool {
        let is_silent_tie = |edge: usize| {
            let data = &self.domain.edges[edge];
            data.normal == Position::Open && data.ends.iter().any(|&end| self.is_given_up(end.into(), edge))
        };
        let conducts = |edge: usize| (self.closed[edge] || is_silent_tie(edge)) && edge != self.own;
        let (start, mut seen) =
            (Visit { cell, edge: self.own, from: None }, vec![false; self.domain.cells.len()]);
        let joined = walk(self.domain, start, &mut seen, |_, next| conducts(next.edge));
        let mut members = joined.iter().flat_map(|visit| self.members(visit.cell));
        members.any(|edge| conducts(edge) && self.domain.edges[edge].normal == Position::Open)
    }
}

//! Which closed ties wait for which, by the view.
//!
//! A tie waits for another that feeds a part of its island's way home, or that draws on its island's home feeder.

use crate::messages::record::State;
use crate::plan::Layout;
use larkspur_grid::walk::{Visit, is_section, walk};
use larkspur_grid::{CellKind, Position};

struct Tie {
    edge: usize,
    supply: usize,
    island: Vec<usize>,
}

pub struct Ties<'a> {
    layout: &'a Layout<'a>,
    closed: Vec<Tie>,
}

impl<'a> Ties<'a> {
    pub fn new(layout: &'a Layout<'a>) -> Ties<'a> {
        let domain = layout.domain;
        let tie = |edge: usize| {
            let data = &domain.edges[edge];
            let is_closed_tie = layout.closed[edge] && data.normal == Position::Open;
            let (fed, _) = layout.details[edge].carries.filter(|_| is_closed_tie)?;
            let start = Visit { cell: data.ends[fed].into(), edge, from: None };
            let enters = |_, next: Visit| layout.closed[next.edge] && next.edge != edge;
            let island = walk(domain, start, &mut vec![false; domain.cells.len()], enters);
            let island = island.iter().map(|visit| visit.cell).collect();
            Some(Tie { edge, supply: data.ends[fed.other()].into(), island })
        };
        Ties { layout, closed: (0..domain.edges.len()).filter_map(tie).collect() }
    }

    /// A tie that has been ordered to open waits for this switch, if only through other ties that wait.
    pub fn is_recalled(&self) -> bool {
        let mut ordered = self.closed.iter().filter(|tie| self.is_ordered_elsewhere(tie.edge));
        ordered.any(|tie| self.awaited_by(tie.edge).contains(&self.layout.own))
    }

    /// Its record may outlast the order. So it counts only if its controller answers, and if the order can have come from
    /// a feeder whose own word would not reach this switch.
    fn is_ordered_elsewhere(&self, tie: usize) -> bool {
        let (layout, edges) = (self.layout, &self.layout.domain.edges);
        let is_given_up = edges[tie].ends.iter().any(|&end| layout.is_given_up(end.into(), tie));
        let has_another_feeder =
            edges[tie].feeders.iter().any(|feeder| !edges[layout.own].feeders.contains(feeder));
        layout.has(tie, State::RETURN_ORDERED) && has_another_feeder && !is_given_up
    }

    /// This tie waits for others.
    pub fn has_any_in_the_way(&self) -> bool {
        !self.awaited_by(self.layout.own).is_empty()
    }

    /// The other ties that this one waits for, if each of them waits for it in turn. None of them can go first.
    pub fn knot(&self) -> Vec<usize> {
        let own = self.layout.own;
        let mut others = self.awaited_by(own);
        others.retain(|&other| other != own);
        if others.iter().all(|&other| self.awaited_by(other).contains(&own)) { others } else { Vec::new() }
    }

    /// Every tie that this one waits for, directly or not.
    fn awaited_by(&self, edge: usize) -> Vec<usize> {
        let (mut awaited, mut unvisited) = (Vec::new(), vec![edge]);
        while let Some(edge) = unvisited.pop() {
            let is_waiting = |tie: &&Tie| tie.edge == edge && self.layout.has(edge, State::AWAITS_RETURN);
            let Some(tie) = self.closed.iter().find(is_waiting) else { continue };
            for other in self.closed.iter().filter(|other| self.is_in_the_way(other, tie)) {
                if !awaited.contains(&other.edge) {
                    awaited.push(other.edge);
                    unvisited.push(other.edge);
                }
            }
        }
        awaited
    }

    /// A tie that hangs on another's island goes with that island, so only the outer one counts.
    fn is_in_the_way(&self, other: &Tie, of: &Tie) -> bool {
        if other.edge == of.edge || self.closed.iter().any(|outer| outer.island.contains(&other.supply)) {
            return false;
        }
        let has_limit = |cell: &usize| {
            !matches!(self.layout.domain.cells[*cell].kind, CellKind::Source { capacity_kw: None, .. })
        };
        let drawn_on: Vec<usize> = self.way_home(other.supply).filter(has_limit).collect();
        let sections = of.island.iter().filter(|&&cell| is_section(&self.layout.domain.cells[cell]));
        let mut needed = sections.flat_map(|&cell| self.way_home(cell));
        needed.any(|cell| other.island.contains(&cell) || drawn_on.contains(&cell))
    }

    /// A cell, and those above it in the normal layout up to its source.
    fn way_home(&self, cell: usize) -> impl Iterator<Item = usize> {
        let above = |&cell: &usize| Some(self.layout.across(self.layout.normal_feeders[cell]?.into(), cell));
        std::iter::successors(Some(cell), above)
    }
}

//! The slice and the view put together, and the depth-first walk that finds the live topology in them.

use crate::Detail;
use crate::detail::{Mark, State};
use crate::why::Why;
use larkspur_grid::{Cell, CellKind, Domain, Edge, EdgeIx, Position, Side, Slice};
use larkspur_mesh::View;

pub struct Layout<'a> {
    pub domain: &'a Domain,
    pub own: usize,
    pub closed: Vec<bool>,
    pub details: Vec<Detail>,
    /// The view has no record of it, as when it has restarted and can't write its log.
    pub unheard: Vec<bool>,
    pub marks: Vec<Mark>,
    pub normal_feeders: Vec<Option<EdgeIx>>,
}

/// A cell as a walk reached it.
#[derive(Clone, Copy, Debug)]
pub struct Visit {
    pub cell: usize,
    pub edge: usize,
    pub from: Option<usize>,
}

pub fn side_at(edge: &Edge, cell: usize) -> Side {
    if usize::from(edge.ends[Side::A]) == cell { Side::A } else { Side::B }
}

pub fn across(edge: &Edge, cell: usize) -> usize {
    usize::from(edge.ends[side_at(edge, cell).other()])
}

/// Visits `start` and every section that `enters` lets it reach, each after the one that it is reached from.
pub fn walk(
    domain: &Domain,
    start: Visit,
    seen: &mut [bool],
    enters: impl Fn(Visit, Visit) -> bool,
) -> Vec<Visit> {
    let (mut stack, mut visits) = (vec![start], Vec::new());
    seen[start.cell] = true;
    while let Some(here) = stack.pop() {
        visits.push(here);
        for edge in domain.cells[here.cell].members.iter().map(|&edge| usize::from(edge)) {
            let next = Visit { cell: across(&domain.edges[edge], here.cell), edge, from: Some(here.cell) };
            if !seen[next.cell] && is_section(&domain.cells[next.cell]) && enters(here, next) {
                seen[next.cell] = true;
                stack.push(next);
            }
        }
    }
    visits
}

pub fn is_section(cell: &Cell) -> bool {
    matches!(cell.kind, CellKind::Section { .. })
}

/// The sections that the domain's sources feed through the switches that `conducts` accepts.
fn fed_from_sources(domain: &Domain, conducts: impl Fn(usize) -> bool) -> Vec<Visit> {
    let mut seen = vec![false; domain.cells.len()];
    let sources =
        domain.cells.iter().enumerate().filter(|(_, cell)| matches!(cell.kind, CellKind::Source { .. }));
    let mut trees = Vec::new();
    for (cell, _) in sources {
        let tree =
            walk(domain, Visit { cell, edge: 0, from: None }, &mut seen, |_, next| conducts(next.edge));
        trees.extend(&tree[1..]);
    }
    trees
}

/// For each section, the switch that feeds it in the normal layout.
pub fn normal_feeders(domain: &Domain) -> Vec<Option<EdgeIx>> {
    let mut feeders = vec![None; domain.cells.len()];
    for visit in fed_from_sources(domain, |edge| domain.edges[edge].normal == Position::Closed) {
        feeders[visit.cell] = Some(visit.edge as EdgeIx);
    }
    feeders
}

impl<'a> Layout<'a> {
    /// A switch that nothing has been heard of is taken to be in its normal position.
    pub fn new(
        slice: &'a Slice,
        view: &dyn View<Detail>,
        own_closed: bool,
        own_detail: Detail,
    ) -> Layout<'a> {
        let (domain, own) = (&*slice.domain, usize::from(slice.own));
        let record = |(ix, edge): (usize, &Edge)| match view.get(ix as EdgeIx) {
            _ if ix == own => (own_closed, own_detail),
            Some(known) => (
                known.detail.unlogged.unwrap_or(known.position) == Position::Closed
                    && !known.detail.state.contains(State::OPENING),
                known.detail,
            ),
            None => (edge.normal == Position::Closed, Detail::default()),
        };
        let (closed, details): (Vec<_>, Vec<_>) = domain.edges.iter().enumerate().map(record).unzip();
        let mut layout = Layout {
            domain,
            own,
            closed,
            details,
            unheard: (0..domain.edges.len())
                .map(|ix| ix != own && view.get(ix as EdgeIx).is_none())
                .collect(),
            marks: Vec::new(),
            normal_feeders: normal_feeders(domain),
        };
        layout.marks = (0..domain.cells.len()).map(|cell| layout.mark(cell)).collect();
        layout
    }

    pub fn mark_by(&self, member: usize, cell: usize) -> Mark {
        self.details[member].marks[side_at(&self.domain.edges[member], cell)]
    }

    /// A member that is out of touch may have missed a repair, so its word counts for less.
    fn mark(&self, cell: usize) -> Mark {
        let mark_of = |member: usize| self.mark_by(member, cell);
        let mark = self.members(cell).map(mark_of).max().unwrap_or_default();
        if mark <= Mark::Held || self.silent_member(cell).is_none() {
            return mark;
        }
        let is_silent = |member: usize| {
            member != self.own
                && self
                    .members(cell)
                    .any(|judge| self.gives_up(cell, judge, member) && !self.gives_up(cell, member, judge))
        };
        let heeded = self
            .members(cell)
            .map(mark_of)
            .zip(self.members(cell))
            .filter(|&(mark, member)| mark == Mark::Held || !is_silent(member));
        heeded.map(|(mark, _)| mark).max().unwrap_or_default().min(Mark::Unreachable)
    }

    pub fn open_own_switch(&mut self) {
        self.closed[self.own] = false;
        self.details[self.own].state |= State::OPENING;
    }

    pub fn feeds_normally(&self, edge: usize, cell: usize) -> bool {
        self.normal_feeders[cell] == Some(edge as EdgeIx)
    }

    pub fn members(&self, cell: usize) -> impl Iterator<Item = usize> + use<'a> {
        self.domain.cells[cell].members.iter().map(|&edge| usize::from(edge))
    }

    pub fn across(&self, edge: usize, cell: usize) -> usize {
        across(&self.domain.edges[edge], cell)
    }

    pub fn has(&self, edge: usize, state: State) -> bool {
        self.details[edge].state.intersects(state)
    }

    /// Whether its record says that it feeds this cell, or is about to.
    pub fn feeds_into(&self, edge: usize, cell: usize) -> bool {
        self.details[edge].carries.is_some_and(|(fed, _)| fed == side_at(&self.domain.edges[edge], cell))
    }

    pub fn reads_dark(&self, edge: usize, cell: usize) -> bool {
        self.has(edge, State::dark(side_at(&self.domain.edges[edge], cell)))
    }

    /// Its boundary is open, or opening.
    pub fn is_lost(&self, cell: usize) -> bool {
        self.marks[cell] > Mark::Held
    }

    fn gives_up(&self, cell: usize, judge: usize, member: usize) -> bool {
        let bits = self.details[judge].gone[side_at(&self.domain.edges[judge], cell)];
        let is_set = |place: usize| bits.checked_shr(place as u32).unwrap_or(0) & 1 == 1;
        bits != 0 && self.members(cell).position(|edge| edge == member).is_some_and(is_set)
    }

    /// Of two members of a section, one that the other has given up on.
    pub fn lost_touch(&self, cell: usize, one: usize, other: usize) -> Option<usize> {
        [(one, other), (other, one)]
            .into_iter()
            .find(|&(judge, member)| self.gives_up(cell, judge, member))
            .map(|(_, member)| member)
    }

    /// Any member of a section that another has given up on.
    pub fn silent_member(&self, cell: usize) -> Option<usize> {
        self.members(cell).find(|&member| self.members(cell).any(|judge| self.gives_up(cell, judge, member)))
    }

    /// A switch shows as jammed. If its controller has died since, the jam may be long over.
    pub fn why_stuck(&self, edge: usize) -> Why {
        let Edge { key, ends, .. } = self.domain.edges[edge];
        let given_up = |cell: usize| self.members(cell).any(|judge| self.gives_up(cell, judge, edge));
        if ends.map(usize::from).into_iter().any(given_up) { Why::Silent(key) } else { Why::Jammed(key) }
    }

    pub fn fixed_watts(&self, cell: usize) -> u32 {
        let fixed = |edge: usize| self.details[edge].fixed_watts[side_at(&self.domain.edges[edge], cell)];
        self.members(cell).map(fixed).max().unwrap_or(0)
    }
}

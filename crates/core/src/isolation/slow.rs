//! Where a switch is too slow to isolate within the deadline, the nearest quick ones do so meanwhile.
//!
//! The line between them is an island like any other, and is restored once the slow switch is open.

use crate::messages::record::State;
use crate::situation::Situation;
use crate::situation::patience::slowest_move;
use crate::waits::{RESTORE_BY, ms};
use larkspur_grid::Side;
use larkspur_grid::walk::{Visit, is_section, walk};
use larkspur_interlock::Interlock;
use larkspur_mesh::Automation;
use std::time::Duration;

/// A slower open leaves too little of the deadline for a close and the hops to it.
const SLOWEST_OPEN: Duration = RESTORE_BY.saturating_sub(ms(2000));

/// This switch is quick and in the dark, and its domain has a slow one.
fn is_quick_among_slow(lock: &Interlock) -> bool {
    let slice = &lock.site().slice;
    lock.sections().iter().all(|section| !section.live)
        && ms(slice.edge().operate_ms as u64) <= SLOWEST_OPEN
        && slowest_move(slice) > SLOWEST_OPEN
}

/// By opening, this switch would part line that has a way to be fed from line that waits for a slow isolation.
pub fn frees_line(at: &Situation) -> bool {
    let stands = at.lock.sections().iter().all(|section| section.outage_stands());
    if !is_quick_among_slow(at.lock) || !stands || at.mode() != Automation::On {
        return false;
    }
    let layout = &at.layout();
    let domain = layout.domain;
    let is_slow = |edge: usize| ms(domain.edges[edge].operate_ms as u64) > SLOWEST_OPEN;
    // The switches that are open or opening round the line on one side, each with the cell beyond it.
    let boundary = |side: Side, passes: &dyn Fn(usize) -> bool| {
        let start = Visit { cell: at.slice().edge().ends[side].into(), edge: layout.own, from: None };
        let enters = |_, next: Visit| {
            next.edge != layout.own
                && layout.closed[next.edge]
                && passes(next.edge)
                && !layout.is_lost(next.cell)
        };
        let line = walk(domain, start, &mut vec![false; domain.cells.len()], enters);
        let members =
            |Visit { cell, .. }| layout.members(cell).map(move |edge| (edge, layout.across(edge, cell)));
        line.into_iter().flat_map(members).filter(|&(edge, _)| edge != layout.own && !layout.closed[edge])
    };
    let is_opening = |edge: usize| layout.has(edge, State::OPENING);
    let isolates_slowly = |(edge, beyond): (usize, usize)| {
        is_slow(edge) && is_opening(edge) && (layout.is_lost(beyond) || !is_section(&domain.cells[beyond]))
    };
    Side::BOTH.into_iter().any(|side| {
        !at.must_stay_dark(side.other())
            && boundary(side, &is_slow).any(isolates_slowly)
            && boundary(side.other(), &|_| true)
                .any(|(edge, beyond)| !is_opening(edge) && !layout.is_lost(beyond))
    })
}

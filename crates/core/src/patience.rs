//! How long into an outage a controller waits for a neighbour that has fallen silent.
//!
//! Such a neighbour is most likely rebooting. Live load is never moved, so a lesser plan that goes round it would block
//! the better one for good. It is waited for as long as the slowest way round could still be taken in time.

use crate::plan::{Visit, across, normal_feeders, walk};
use crate::step::ms;
use larkspur_grid::{Position, Slice};
use std::time::Duration;

/// The deadline, less the trip and the planning.
const RESTORE_BY: Duration = ms(4600);
/// A hop on the radio, with some to spare for repeats.
const HOP: Duration = ms(32);
const LONGEST: Duration = ms(2600);

pub fn patience(slice: &Slice) -> Duration {
    let domain = &*slice.domain;
    let feeders = normal_feeders(domain);
    let above = |&cell: &usize| Some(across(&domain.edges[usize::from(feeders[cell]?)], cell));
    let depth = |cell: usize| std::iter::successors(Some(cell), above).count() as u32 - 1;
    let operate = |edge: usize| ms(domain.edges[edge].operate_ms as u64);
    let is_closed = |edge: usize| domain.edges[edge].normal == Position::Closed;

    let (mut seen, mut hops) = (vec![false; domain.cells.len()], vec![0; domain.cells.len()]);
    let ends = slice.edge().ends.map(usize::from);
    let mut slowest = Duration::ZERO;
    for end in ends.into_iter().filter(|&end| feeders[end].is_some()) {
        let start = Visit { cell: end, edge: slice.own.into(), from: None };
        for Visit { cell, edge, from } in walk(domain, start, &mut seen, |_, next| is_closed(next.edge)) {
            hops[cell] = from.map_or(1, |from| hops[from] + 1);
            // A task to the tie, its ask to the breaker and the grant back, with one open and one close.
            let members = domain.cells[cell].members.iter().map(|&tie| usize::from(tie));
            let ways = members.filter(|&tie| !is_closed(tie)).map(|tie| {
                HOP * (hops[cell] + 2 * depth(across(&domain.edges[tie], cell)))
                    + operate(edge)
                    + operate(tie)
            });
            slowest = ways.fold(slowest, Duration::max);
        }
    }
    RESTORE_BY.saturating_sub(slowest).min(LONGEST)
}

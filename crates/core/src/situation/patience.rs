//! How long into an outage a controller waits for a neighbour that has fallen silent, or for a distant backup.
//!
//! Such a neighbour is most likely rebooting, and a lesser plan that goes round it could block the better one for good.
//! It is waited for as long as the slowest way round could still be taken in time, unless reboots take longer than any wait.

use crate::situation::waits::{HOP, LONGEST_REBOOT_WAIT, SLOW_BOOT_WAIT};
use crate::waits::{RESTORE_BY, ms};
use larkspur_grid::walk::{Visit, across, normal_feeders, walk};
use larkspur_grid::{Domain, EdgeIx, Position, Side, Slice};
use std::time::Duration;

#[derive(Clone, Copy, Debug, Hash)]
pub struct Patience {
    /// The most that a restoration from here takes in the normal layout: hops, and one open and one close.
    hops: u32,
    moves: Duration,
    longest: Duration,
    pub round_trip: Duration,
}

impl Patience {
    pub fn new(slice: &Slice) -> Patience {
        let domain = &*slice.domain;
        let feeders = normal_feeders(domain);
        let depth = |cell: usize| depth(domain, feeders, cell);
        let operate = |edge: usize| ms(domain.edges[edge].operate_ms as u64);
        let is_closed = |edge: usize| domain.edges[edge].normal == Position::Closed;

        let (mut seen, mut hops) = (vec![false; domain.cells.len()], vec![0; domain.cells.len()]);
        let mut patience = Patience {
            hops: 0,
            moves: Duration::ZERO,
            longest: longest_wait(slice),
            round_trip: Duration::ZERO,
        };
        for end in slice.edge().ends.map(usize::from).into_iter().filter(|&end| feeders[end].is_some()) {
            let start = Visit { cell: end, edge: slice.own.into(), from: None };
            for Visit { cell, edge, from } in walk(domain, start, &mut seen, |_, next| is_closed(next.edge)) {
                hops[cell] = from.map_or(1, |from| hops[from] + 1);
                for member in domain.cells[cell].members.iter().map(|&member| usize::from(member)) {
                    // The task goes to the switch. Then a tie's ask goes to its breaker and back, or word of a cut comes back.
                    let backup =
                        if is_closed(member) { 0 } else { depth(across(&domain.edges[member], cell)) };
                    patience.hops = patience.hops.max(hops[cell] + (2 * backup).max(hops[cell]));
                    patience.moves = patience.moves.max(operate(edge) + operate(member));
                }
            }
        }
        patience
    }

    pub fn wait(&self) -> Duration {
        // A fifth is added for repeats.
        let hop = HOP.max(self.round_trip / 2) * 6 / 5;
        RESTORE_BY.saturating_sub(self.moves + hop * self.hops).min(self.longest)
    }
}

/// The most that anybody is waited for, however short the way round.
pub fn longest_wait(slice: &Slice) -> Duration {
    if ms(slice.domain.reboot_ms as u64) < LONGEST_REBOOT_WAIT { LONGEST_REBOOT_WAIT } else { SLOW_BOOT_WAIT }
}

/// An ask's way to the breaker and back in the normal layout, and half as much again for repeats.
pub fn answer_takes(slice: &Slice, supply: Side) -> Duration {
    HOP * 3 * depth(&slice.domain, normal_feeders(&slice.domain), slice.edge().ends[supply].into())
}

pub fn slowest_move(slice: &Slice) -> Duration {
    slice.domain.edges.iter().map(|edge| ms(edge.operate_ms as u64)).max().unwrap_or_default()
}

fn depth(domain: &Domain, feeders: &[Option<EdgeIx>], cell: usize) -> u32 {
    let above = |&cell: &usize| Some(across(&domain.edges[usize::from(feeders[cell]?)], cell));
    std::iter::successors(Some(cell), above).count() as u32 - 1
}

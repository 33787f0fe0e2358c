//! What a switch tells the section that it feeds of the reclosing above.

use super::waits::{RECLOSE_MARGIN, ms};
use larkspur_grid::walk::{across, normal_feeders};
use larkspur_grid::{Domain, Edge, Kind, Position, Side, Slice};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A longer sequence is not counted, and its lockout is known by its hint.
pub const MOST_SHOTS: usize = 4;

/// The protective devices between a section and its source. A dark one has none if none of them is going to reclose.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Protection {
    /// The nearest one's dead times, and then zeros.
    pub nearest_ms: [u32; MOST_SHOTS],
    /// The longest that they can keep the section dark and still reclose.
    pub longest_ms: u32,
}

impl Protection {
    pub const NONE: Protection = Protection { nearest_ms: [0; MOST_SHOTS], longest_ms: 0 };

    pub fn through(self, switch: &Edge) -> Protection {
        if switch.kind == Kind::Switch {
            return self;
        }
        let mut counted = dead_ms(switch).filter(|_| switch.reclose_ms.len() <= MOST_SHOTS);
        let nearest_ms = std::array::from_fn(|_| counted.next().unwrap_or(0));
        Protection { nearest_ms, longest_ms: in_series(self.longest_ms, switch) }
    }

    pub fn dead_time(self, shot: usize) -> Option<Duration> {
        self.nearest_ms.get(shot).filter(|&&dead_ms| dead_ms > 0).map(|&dead_ms| ms(dead_ms.into()))
    }
}

/// [`Protection::longest_ms`] for the section on that side, whether it is fed normally or through any one tie.
pub fn longest_by_any_way(slice: &Slice, side: Side) -> Duration {
    let domain = &slice.domain;
    let home = way_to_source(domain, slice.edge().ends[side].into());
    let mut ways = vec![home.clone()];
    for (tie, edge) in domain.edges.iter().enumerate().filter(|(_, edge)| edge.normal == Position::Open) {
        let [a, b] = edge.ends.map(|cell| way_to_source(domain, cell.into()));
        for (near, far) in [(&a, &b), (&b, &a)].into_iter().filter(|(near, _)| near.last() == home.last()) {
            let to_tie = home.iter().chain(near).filter(|it| !(home.contains(it) && near.contains(it)));
            ways.push(to_tie.chain(far).copied().chain([tie]).collect());
        }
    }
    let longest_ms = |way: &Vec<usize>| way.iter().fold(0, |sum, &edge| in_series(sum, &domain.edges[edge]));
    ms(ways.iter().map(longest_ms).max().unwrap_or(0).into())
}

/// The switches that feed this cell in the normal layout, nearest first.
fn way_to_source(domain: &Domain, mut cell: usize) -> Vec<usize> {
    let (feeders, mut way) = (normal_feeders(domain), Vec::new());
    while let Some(feeder) = feeders[cell].map(usize::from) {
        cell = across(&domain.edges[feeder], cell);
        way.push(feeder);
    }
    way
}

/// One device can trip just before the one below it recloses, so their dead times add up. Each counts once, since a device
/// that has closed with all below it can't trip again without a shot that shows.
fn in_series(others_ms: u32, switch: &Edge) -> u32 {
    let Some(own_ms) = dead_ms(switch).max() else { return others_ms };
    let between_ms = if others_ms == 0 { 0 } else { RECLOSE_MARGIN.as_millis() as u32 };
    others_ms.saturating_add(between_ms).saturating_add(own_ms)
}

fn dead_ms(switch: &Edge) -> impl Iterator<Item = u32> {
    switch.reclose_ms.iter().map(|&dead_ms| (dead_ms.ceil() as u32).max(1))
}

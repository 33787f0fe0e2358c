//! Where a stop's block of reclosing is not known to hold. A relay can lose its block at any time, so only a controller
//! that answers can vouch for it.

use crate::{Contact, Status};
use larkspur_grid::{Grid, Kind, Position, Switch};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockGaps {
    /// Their relays have not confirmed the block.
    pub unblocked: Vec<String>,
    /// They are silent, manual or bypassed.
    pub unseen: Vec<String>,
}

impl BlockGaps {
    /// `status` is None for a silent switch.
    pub fn of_feeder<'a>(grid: &Grid, breaker: usize, status: impl Fn(usize) -> Option<&'a Status>) -> Self {
        let (mut gaps, feeder) = (BlockGaps::default(), grid.feeders_of(breaker)[0]);
        for &member in &grid.feeders()[feeder].switches {
            let switch = &grid.switches()[member];
            match status(member) {
                Some(status) if status.lacks_stops_block() => gaps.unblocked.push(switch.id.clone()),
                None if switch.kind != Kind::Switch => gaps.unseen.push(switch.id.clone()),
                _ => {}
            }
        }
        let is_manual_recloser =
            |it: &&Switch| it.manual && it.kind != Kind::Switch && it.normal == Position::Closed;
        let is_on_feeder =
            |end: &String| grid.section_holding(end).is_some_and(|it| grid.feeder_of(it) == feeder);
        let manual = grid.file().switches.iter().filter(is_manual_recloser);
        gaps.unseen.extend(manual.filter(|it| it.ends.iter().any(is_on_feeder)).map(|it| it.id.clone()));
        gaps
    }

    /// With no grid, any switch may be a recloser of the feeder, if the same source feeds it.
    pub fn of_source<'a>(
        breaker: &Contact,
        switches: impl Iterator<Item = (&'a Contact, Option<&'a Status>)>,
    ) -> Self {
        let (mut gaps, mut bypassed) = (BlockGaps::default(), BTreeSet::new());
        for (switch, status) in switches.filter(|(switch, _)| shares_source(breaker, switch)) {
            match status {
                Some(status) if status.lacks_stops_block() => gaps.unblocked.push(switch.id.clone()),
                Some(_) => {}
                None => gaps.unseen.push(switch.id.clone()),
            }
            bypassed.extend(status.iter().flat_map(|status| &status.bypassed).cloned());
        }
        gaps.unseen.extend(bypassed);
        gaps
    }

    pub fn is_empty(&self) -> bool {
        self.unblocked.is_empty() && self.unseen.is_empty()
    }
}

pub(super) fn shares_source(breaker: &Contact, switch: &Contact) -> bool {
    switch.sources.iter().any(|source| breaker.sources.contains(source))
}

//! Carries new slices over the operator's connection: one piece to a round trip, by radio, with the network's losses.

use super::Cue;
use crate::Network;
use larkspur_grid::{Comms, End, Grid, Slice};
use larkspur_mesh::Time;
use larkspur_scenario::{Ev, Scenario};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

const PIECE_BYTES: usize = 1000;
const ANSWER_BYTES: usize = 60;
/// About what a switch and a section take in a slice.
const BYTES_PER_SWITCH: usize = 150;
const RESEND_AFTER: Duration = Duration::from_millis(200);
/// How often a controller that doesn't answer is tried.
const CALL_EVERY: Duration = Duration::from_secs(1);

struct Parcel {
    slice: Arc<Slice>,
    tagged_at: BTreeMap<String, u64>,
    pieces_left: usize,
}

pub struct Courier<'g> {
    grid: &'g Grid,
    network: Network,
    parcels: FxHashMap<usize, Parcel>,
}

impl<'g> Courier<'g> {
    pub fn new(grid: &'g Grid, scenario: &Scenario) -> Self {
        Courier {
            grid,
            network: Network::new(scenario.network, !scenario.seed),
            parcels: FxHashMap::default(),
        }
    }

    pub fn is_awaited(&self, switch: usize) -> bool {
        self.parcels.contains_key(&switch)
    }

    /// Returns false if it takes the place of one that is on its way.
    pub fn send(
        &mut self,
        switch: usize,
        slice: Arc<Slice>,
        tagged_at: BTreeMap<String, u64>,
        cues: &mut Vec<Cue>,
    ) -> bool {
        self.tell_where_none_is_owed(switch, true, cues);
        let pieces_left = (slice.domain.edges.len() * BYTES_PER_SWITCH).div_ceil(PIECE_BYTES);
        self.parcels.insert(switch, Parcel { slice, tagged_at, pieces_left }).is_none()
    }

    /// Makes one attempt, and says when to make the next.
    pub fn carry(&mut self, now: Time, switch: usize, can_store: bool, cues: &mut Vec<Cue>) -> Option<Time> {
        let parcel = self.parcels.get_mut(&switch)?;
        if !can_store {
            return Some(now + CALL_EVERY);
        }
        if parcel.pieces_left == 0 {
            let Parcel { slice, tagged_at, .. } = self.parcels.remove(&switch)?;
            cues.push(Cue::Push { switch, slice, tagged_at });
            self.tell_where_none_is_owed(switch, false, cues);
            return None;
        }
        let mut leg =
            |bytes| Some(self.network.send(now, switch, switch, Comms::Radio, bytes).arrivals[0]? - now);
        let round_trip = leg(PIECE_BYTES).and_then(|there| Some(there + leg(ANSWER_BYTES)?));
        parcel.pieces_left -= usize::from(round_trip.is_some());
        Some(now + round_trip.unwrap_or(RESEND_AFTER))
    }

    fn tell_where_none_is_owed(&self, switch: usize, differs: bool, cues: &mut Vec<Cue>) {
        let is_settled = |&end: &End| !self.grid.members(end).iter().any(|it| self.parcels.contains_key(it));
        let sections = self.grid.ends(switch).into_iter().filter(is_settled).filter_map(End::section);
        cues.extend(sections.map(|section| Cue::Record(Ev::Provisioned { section, differs })));
    }
}

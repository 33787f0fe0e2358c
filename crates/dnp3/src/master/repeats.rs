//! An outstation sends an event again if its confirm was lost. This tells such a repeat from a new event.
//!
//! A repeat has the point, value, flags and stamp of an event that may still be unconfirmed. Two changes can share a
//! stamp, so that is not enough. But one point's events keep their order: once one is new, so are those after it.

use crate::{Measurement, PointId, Stamp};
use std::collections::{BTreeMap, BTreeSet};

/// A fragment holds about 500 stamped events at most.
const REMEMBERED: usize = 1024;

#[derive(Default)]
pub struct Repeats {
    /// Oldest first.
    maybe_unconfirmed: Vec<Measurement>,
}

type Likeness = (PointId, Stamp, u64, u8);

fn likeness(event: &Measurement) -> Option<Likeness> {
    Some((event.point(), event.stamp?, event.value.number().to_bits(), event.flags.0))
}

impl Repeats {
    pub fn remember(&mut self, events: &[Measurement]) {
        self.maybe_unconfirmed.extend(events.iter().filter(|event| event.stamp.is_some()));
        let excess = self.maybe_unconfirmed.len().saturating_sub(REMEMBERED);
        self.maybe_unconfirmed.drain(..excess);
    }

    /// Gives the new ones among a fragment's events. `is_all` says that the outstation holds no others.
    pub fn sift(&mut self, events: &[Measurement], is_all: bool) -> Vec<Measurement> {
        let mut expected = self.expected_among(events);
        let mut moved_on = BTreeSet::new();
        let mut is_new = |event: &&Measurement| {
            if expected.is_empty() {
                return true;
            }
            match likeness(event).and_then(|likeness| expected.get_mut(&likeness)) {
                Some(count @ 1..) if !moved_on.contains(&event.point()) => {
                    *count -= 1;
                    false
                }
                _ => {
                    moved_on.insert(event.point());
                    true
                }
            }
        };
        let new: Vec<_> = events.iter().filter(&mut is_new).copied().collect();
        if is_all {
            // Forgetting matters: a clock that stands still gives every event the same stamp.
            self.maybe_unconfirmed.clear();
        }
        self.remember(if is_all { events } else { &new });
        new
    }

    /// Counts the remembered events that are not older than all of these. Mostly there are none.
    fn expected_among(&self, events: &[Measurement]) -> BTreeMap<Likeness, usize> {
        let mut expected = BTreeMap::new();
        if let Some(oldest) = events.iter().filter_map(|event| event.stamp).min() {
            let recent = self.maybe_unconfirmed.iter().filter(|event| event.stamp >= Some(oldest));
            recent.filter_map(likeness).for_each(|likeness| *expected.entry(likeness).or_default() += 1);
        }
        expected
    }
}

//! An outstation sends an event again if its confirm was lost. This tells such a repeat from a new event.
//!
//! A repeat has the point, value, flags and stamp of an event that may still be unconfirmed. Two changes can share a
//! stamp, so that is not enough. But one point's events keep their order: once one is new, so are those after it. And
//! if one is sent again, so are all that followed it. That leaves one doubt: a point that goes there and back within
//! one stamp may have done so twice.

use crate::{Measurement, PointId, Stamp};
use std::collections::{BTreeMap, BTreeSet};

/// A fragment holds about 500 stamped events at most.
const REMEMBERED: usize = 1024;

#[derive(Default)]
pub struct Repeats {
    /// Oldest first.
    maybe_unconfirmed: Vec<Measurement>,
}

pub struct Sifted {
    pub new: Vec<Measurement>,
    /// Some that were left out as repeats may have been new, if their confirm got through.
    pub is_in_doubt: bool,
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
    pub fn sift(&mut self, events: &[Measurement], is_all: bool) -> Sifted {
        let mut expected = self.expected_among(events);
        let (mut moved_on, mut last_alike) = (BTreeSet::new(), BTreeMap::new());
        let mut is_alike = |event: &Measurement| {
            if expected.is_empty() {
                return false;
            }
            match likeness(event).and_then(|likeness| expected.get_mut(&likeness)) {
                Some(count @ 1..) if !moved_on.contains(&event.point()) => {
                    *count -= 1;
                    last_alike.insert(event.point(), likeness(event));
                    true
                }
                _ => {
                    moved_on.insert(event.point());
                    false
                }
            }
        };
        let alike = Vec::from_iter(events.iter().map(&mut is_alike));
        // A point's repeats end with its last known event, unless the rest are yet to come.
        last_alike.retain(|&point, last| {
            let known = self.maybe_unconfirmed.iter().rfind(|event| event.point() == point);
            known.and_then(likeness) == *last || !(is_all || moved_on.contains(&point))
        });
        let is_new = |&(event, is_alike): &(&Measurement, bool)| {
            !(is_alike && last_alike.contains_key(&event.point()))
        };
        let (new, repeats): (Vec<_>, Vec<_>) = events.iter().zip(alike).partition(is_new);
        let new = Vec::from_iter(new.into_iter().map(|(&event, _)| event));
        let mut points = BTreeSet::new();
        let mut firsts = repeats.into_iter().filter(|(event, _)| points.insert(event.point()));
        let is_in_doubt = firsts.any(|(event, _)| self.could_follow_the_last(event));
        if is_all {
            // Forgetting matters: a clock that stands still gives every event the same stamp.
            self.maybe_unconfirmed.clear();
        }
        self.remember(if is_all { events } else { &new });
        Sifted { new, is_in_doubt }
    }

    fn could_follow_the_last(&self, event: &Measurement) -> bool {
        let last = self.maybe_unconfirmed.iter().rfind(|known| known.point() == event.point());
        last.is_some_and(|last| last.stamp == event.stamp && !last.reads_as(event))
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

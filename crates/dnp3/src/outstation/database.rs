//! The points' present values, and the events that the master has yet to confirm.

use super::{ConfigError, NoSuchPoint, Point};
use crate::wire::{Dating, Layout};
use crate::{Class, Iin, Kind, Measurement, PointId};
use std::collections::VecDeque;

struct Entry {
    present: Measurement,
    class: Option<Class>,
    event_layout: Layout,
}

/// Events are numbered in the order in which they happened, across the classes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EventId {
    pub number: u64,
    pub class: Class,
}

#[derive(Clone, Copy)]
pub struct Event {
    pub id: EventId,
    pub layout: Layout,
    pub measurement: Measurement,
    pub is_timed: bool,
}

/// What a fragment tells the master, and so what its confirm lets the outstation forget.
pub struct Told {
    /// In order.
    pub events: Vec<EventId>,
    /// How many events had been lost by then.
    pub losses: u64,
}

pub struct Database {
    /// In the order of their ids.
    entries: Vec<Entry>,
    queues: [VecDeque<Event>; 3],
    events_per_class: usize,
    next_number: u64,
    losses: u64,
    /// The overflow bit stands until the master has confirmed a fragment that was made after the last loss.
    losses_confirmed: u64,
}

impl Database {
    pub fn new(
        points: impl IntoIterator<Item = Point>,
        events_per_class: usize,
    ) -> Result<Database, ConfigError> {
        let entry = |Point { index, value, flags, class, event_variation }| {
            let present = Measurement { index, value, flags, stamp: None };
            let event_layout = Layout::of_event(value.kind(), event_variation)
                .ok_or(ConfigError::EventVariation(present.point(), event_variation))?;
            Ok(Entry { present, class, event_layout })
        };
        let mut entries = points.into_iter().map(entry).collect::<Result<Vec<_>, _>>()?;
        entries.sort_by_key(|entry| entry.present.point());
        if let Some(pair) = entries.windows(2).find(|pair| pair[0].present.point() == pair[1].present.point())
        {
            return Err(ConfigError::Duplicate(pair[0].present.point()));
        }
        let queues = Default::default();
        Ok(Database { entries, queues, events_per_class, next_number: 0, losses: 0, losses_confirmed: 0 })
    }

    fn place_of(&self, point: PointId) -> Option<usize> {
        self.entries.binary_search_by_key(&point, |entry| entry.present.point()).ok()
    }

    pub fn has(&self, point: PointId) -> bool {
        self.place_of(point).is_some()
    }

    pub fn update(&mut self, measurement: Measurement) -> Result<(), NoSuchPoint> {
        match self.place_of(measurement.point()) {
            Some(place) if self.entries[place].present.reads_as(&measurement) => Ok(()),
            _ => self.record(measurement, true).map(drop),
        }
    }

    /// Returns the point's place among the entries.
    pub fn set(&mut self, measurement: Measurement) -> Result<usize, NoSuchPoint> {
        let place = self.place_of(measurement.point()).ok_or(NoSuchPoint(measurement.point()))?;
        self.entries[place].present = measurement;
        Ok(place)
    }

    pub fn record(&mut self, measurement: Measurement, is_timed: bool) -> Result<u64, NoSuchPoint> {
        let place = self.set(measurement)?;
        let (entry, number) = (&self.entries[place], self.next_number);
        self.next_number += 1;
        let Some(class) = entry.class else { return Ok(number) };
        let queue = &mut self.queues[class as usize];
        if queue.len() == self.events_per_class {
            queue.pop_front();
            self.losses += 1;
        }
        // Only a relative time can be marked as doubtful.
        let marked = Layout::of_event(measurement.value.kind(), 3)
            .filter(|it| !is_timed && it.dating == Dating::Relative);
        let layout = marked.unwrap_or(entry.event_layout);
        queue.push_back(Event { id: EventId { number, class }, layout, measurement, is_timed });
        Ok(number)
    }

    pub fn first_unconfirmed(&self, class: Class) -> u64 {
        self.queues[class as usize].front().map_or(self.next_number, |oldest| oldest.id.number)
    }

    pub fn count_loss(&mut self) {
        self.losses += 1;
    }

    pub fn all_values(&self) -> impl ExactSizeIterator<Item = Measurement> {
        self.entries.iter().map(|entry| entry.present)
    }

    pub fn values(&self, kind: Kind, start: u16, stop: u16) -> impl ExactSizeIterator<Item = Measurement> {
        let from =
            self.entries.partition_point(|entry| entry.present.point() < PointId { kind, index: start });
        let to = self.entries.partition_point(|entry| entry.present.point() <= PointId { kind, index: stop });
        self.entries[from..to].iter().map(|entry| entry.present)
    }

    /// Those of the classes that are wanted, oldest first.
    pub fn events(&self, is_wanted: [bool; 3]) -> impl Iterator<Item = &Event> {
        let mut queues =
            [0, 1, 2].map(|n| self.queues[n].iter().take_while(move |_| is_wanted[n]).peekable());
        std::iter::from_fn(move || {
            let heads = queues.iter_mut().filter_map(|queue| Some((queue.peek()?.id.number, queue)));
            heads.min_by_key(|&(number, _)| number)?.1.next()
        })
    }

    pub fn telling(&self, events: Vec<EventId>) -> Told {
        Told { events, losses: self.losses }
    }

    /// The indications for a fragment that carries these events.
    pub fn indications(&self, carried: &[EventId]) -> Iin {
        let mut iin = if self.losses > self.losses_confirmed { Iin::OVERFLOW } else { Iin::NONE };
        for (class, queue) in Class::ALL.into_iter().zip(&self.queues) {
            let Some(oldest) = queue.front() else { continue };
            let still_queued = carried.iter().filter(|id| id.class == class && id.number >= oldest.id.number);
            if still_queued.count() < queue.len() {
                iin |= Iin::events_of(class);
            }
        }
        iin
    }

    pub fn confirmed(&mut self, told: &Told) {
        self.losses_confirmed = self.losses_confirmed.max(told.losses);
        for id in &told.events {
            let queue = &mut self.queues[id.class as usize];
            // It is at the front, unless the master reads by group or an overflow has taken it.
            if queue.pop_front_if(|event| event.id == *id).is_none()
                && let Ok(place) = queue.binary_search_by_key(&id.number, |event| event.id.number)
            {
                queue.remove(place);
            }
        }
    }
}

//! What each connection is sent. An event goes out once it has been written down.
//!
//! A named master has a place, which only its own acknowledgements move. Any other client may be anybody, so it is
//! sent every event that is kept, and takes none from another.
//!
//! A connection is proved to be up to date at a moment once it has answered something that was sent no earlier, and has
//! acknowledged every event that the gateway had heard of by then. That dates its commands.

use crate::event_file::Entry;
use crate::events::{EVENTS_KEPT, Event, EventNumber};
use crate::masters::Master;
use larkspur_grid::Label;
use larkspur_mesh::Time;
use larkspur_operator::FirstAsked;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;
use tokio::sync::mpsc::Sender;

/// After this an event is sent though it is not on the disk. A stalled disk must not blind the control room.
pub const WAITS_FOR_DISK: Duration = Duration::from_secs(1);

/// The age of what nothing dates: an earlier gateway's events, and what a master knows before it has answered.
const LONG_AGO: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

pub struct Outgoing<Unit> {
    pub unit: Unit,
    /// The event that the master has had once it acknowledges this unit.
    pub event: Option<EventNumber>,
}

/// What tells one thing in the protocol's own terms.
#[derive(Clone)]
pub struct Message<Unit> {
    pub units: Vec<Unit>,
    /// If it has one, it is only for the masters with this holder.
    pub holder: Option<Label>,
}

struct Numbered<Unit> {
    number: EventNumber,
    message: Message<Unit>,
    /// When the gateway heard of it.
    heard: FirstAsked,
}

pub struct Outbox<Unit> {
    /// Those that have been sent out, oldest first.
    kept: VecDeque<Numbered<Unit>>,
    /// Those that follow, and since when each has waited for the disk.
    waiting: VecDeque<(Numbered<Unit>, Time)>,
    next: EventNumber,
    /// The first event that each named master lacks.
    places: BTreeMap<Label, EventNumber>,
    started: HashMap<Master, Transfer<Unit>>,
    unwritten: Vec<Entry>,
    long_ago: FirstAsked,
}

struct Transfer<Unit> {
    holder: Label,
    /// None once it has fallen too far behind. Its link then ends, so that it never misses an event unawares.
    queue: Option<Sender<Outgoing<Unit>>>,
    unacknowledged: EventNumber,
    /// When the newest thing that it has answered was sent.
    reached: FirstAsked,
    up_to_date: FirstAsked,
}

impl<Unit: Clone> Outbox<Unit> {
    /// From what an earlier gateway wrote down.
    pub fn new(
        kept: VecDeque<(EventNumber, Message<Unit>)>,
        places: BTreeMap<Label, EventNumber>,
        next: EventNumber,
    ) -> Self {
        assert!(kept.len() < 2 * EVENTS_KEPT && places.values().all(|&place| place <= next));
        let (waiting, started, unwritten) = Default::default();
        let long_ago = FirstAsked::ago(LONG_AGO);
        let kept = kept.into_iter().map(|(number, message)| Numbered { number, message, heard: long_ago });
        Self { kept: kept.collect(), waiting, next, places, started, unwritten, long_ago }
    }

    /// `loss` is sent first if events that this master lacks are no longer kept. Returns how many those are.
    pub fn start(&mut self, master: Master, queue: Sender<Outgoing<Unit>>, loss: Vec<Unit>) -> u64 {
        let first = master.name.and_then(|name| self.places.get(&name)).copied().unwrap_or(0);
        let mut transfer = Transfer {
            holder: master.holder,
            queue: Some(queue),
            unacknowledged: first,
            reached: self.long_ago,
            up_to_date: self.long_ago,
        };
        let oldest = self.oldest_kept();
        if first < oldest {
            transfer.send(&Message { units: loss, holder: None }, Some(oldest - 1));
        }
        for event in self.kept.iter().skip_while(|event| event.number < first) {
            transfer.send(&event.message, Some(event.number));
        }
        self.started.insert(master, transfer);
        oldest.saturating_sub(first)
    }

    pub fn end(&mut self, master: Master) {
        self.started.remove(&master);
    }

    pub fn acknowledged(&mut self, master: Master, event: EventNumber) {
        let Some(transfer) = self.started.get_mut(&master) else { return };
        transfer.unacknowledged = event + 1;
        let reached = transfer.reached;
        if let Ok(place) = self.kept.binary_search_by_key(&event, |it| it.number) {
            self.reached(master, self.kept[place].heard);
        }
        self.reached(master, reached);
        let Some(name) = master.name else { return };
        let place = self.places.entry(name).or_default();
        if *place <= event {
            *place = event + 1;
            self.unwritten.push(Entry::Place(name, *place));
        }
    }

    /// The master has answered something that left at `sent`, or later.
    pub fn reached(&mut self, master: Master, sent: FirstAsked) {
        let oldest = self.oldest_kept();
        let Some(transfer) = self.started.get_mut(&master) else { return };
        let first = self.kept.partition_point(|event| event.number < transfer.unacknowledged);
        let mut later = self.kept.range(first..).chain(self.waiting.iter().map(|(event, _)| event));
        let lacked = later.find(|event| transfer.is_owed(&event.message));
        transfer.reached = transfer.reached.max(sent);
        if transfer.unacknowledged >= oldest && lacked.is_none_or(|event| sent < event.heard) {
            transfer.up_to_date = transfer.up_to_date.max(sent);
        }
    }

    /// The last moment at which this connection is proved to have been up to date.
    pub fn up_to_date(&self, master: Master) -> FirstAsked {
        self.started.get(&master).map_or(self.long_ago, |transfer| transfer.up_to_date)
    }

    pub fn reply(&mut self, master: Master, units: Vec<Unit>) {
        if let Some(transfer) = self.started.get_mut(&master) {
            transfer.send(&Message { units, holder: None }, None);
        }
    }

    /// For what is no event, and is not kept. A quiet day's measurements would crowd out a trip.
    pub fn broadcast(&mut self, message: &Message<Unit>) {
        self.started.values_mut().for_each(|transfer| transfer.send(message, None));
    }

    pub fn event(
        &mut self,
        now: Time,
        heard: FirstAsked,
        event: Event,
        message: Message<Unit>,
    ) -> EventNumber {
        let number = self.next;
        self.next += 1;
        self.unwritten.push(Entry::Event(number, event));
        self.waiting.push_back((Numbered { number, message, heard }, now));
        number
    }

    pub fn take_unwritten(&mut self) -> Vec<Entry> {
        std::mem::take(&mut self.unwritten)
    }

    /// Sends the events before this one, for which the disk has done what it can.
    pub fn release(&mut self, next: EventNumber) {
        while let Some((event, _)) = self.waiting.pop_front_if(|(event, _)| event.number < next) {
            self.started.values_mut().for_each(|transfer| transfer.send(&event.message, Some(event.number)));
            self.kept.push_back(event);
            // In one step, so that a master which is dropped for them has room to catch up when it returns.
            if self.kept.len() == 2 * EVENTS_KEPT {
                self.kept.drain(..EVENTS_KEPT);
                let oldest = self.oldest_kept();
                let behind = self.started.values_mut().filter(|transfer| transfer.unacknowledged < oldest);
                behind.for_each(|transfer| transfer.queue = None);
            }
        }
    }

    pub fn release_overdue(&mut self, now: Time) {
        let overdue = self.waiting.iter().take_while(|&&(.., since)| since + WAITS_FOR_DISK <= now);
        if let Some((event, _)) = overdue.last() {
            self.release(event.number + 1);
        }
    }

    fn oldest_kept(&self) -> EventNumber {
        let oldest = self.kept.front().or(self.waiting.front().map(|(event, _)| event));
        oldest.map_or(self.next, |event| event.number)
    }
}

impl<Unit: Clone> Transfer<Unit> {
    fn is_owed(&self, message: &Message<Unit>) -> bool {
        message.holder.is_none_or(|holder| holder == self.holder)
    }

    fn send(&mut self, message: &Message<Unit>, event: Option<EventNumber>) {
        if !self.is_owed(message) {
            return;
        }
        for (count, unit) in (1..).zip(&message.units) {
            let outgoing =
                Outgoing { unit: unit.clone(), event: event.filter(|_| count == message.units.len()) };
            self.queue = self.queue.take().filter(|queue| queue.try_send(outgoing).is_ok());
        }
    }
}

//! What each connection is sent. An event is owed until it has been acknowledged.
//!
//! The protocol doesn't say which connections are one master's. So a connection that starts is given whatever any other
//! has not acknowledged, running or lately ended: an event may come again, but always in order, and none is lost.

use crate::asdu::Unit;
use crate::station::Master;
use larkspur_mesh::Time;
use std::collections::{HashMap, VecDeque};
use std::time::Duration;
use tokio::sync::mpsc::Sender;

/// The newest events that are always kept. The older ones go when there are as many again.
pub const EVENTS_KEPT: usize = 10_000;
/// How long a standby has to take up a connection's events, if another master has acknowledged them meanwhile.
const TAKE_OVER_WITHIN: Duration = Duration::from_secs(60);

/// Counts the events since the gateway started.
pub type EventNumber = u64;

pub struct Outgoing {
    pub unit: Unit,
    pub event: Option<EventNumber>,
}

#[derive(Default)]
pub struct Outbox {
    kept: VecDeque<Unit>,
    next: EventNumber,
    /// The first event that nobody has acknowledged.
    undelivered: EventNumber,
    /// The first event that each ended connection didn't acknowledge, and until when that is on offer. Both rise.
    left_over: Vec<(EventNumber, Time)>,
    started: HashMap<Master, Transfer>,
}

struct Transfer {
    /// None once it has fallen too far behind. Its link then ends, so that it never misses an event unawares.
    queue: Option<Sender<Outgoing>>,
    unacknowledged: EventNumber,
}

impl Outbox {
    pub fn start(&mut self, now: Time, master: Master, queue: Sender<Outgoing>) {
        let left_over = self.left_over.iter().filter(|&&(_, until)| now < until).map(|&(first, _)| first);
        let owed = self.started.values().map(|other| other.unacknowledged).chain(left_over);
        let first = owed.fold(self.undelivered, EventNumber::min);
        let mut transfer = Transfer { queue: Some(queue), unacknowledged: first };
        let numbered = (self.oldest_kept()..).zip(&self.kept);
        for (number, unit) in numbered.skip_while(|&(number, _)| number < first) {
            transfer.send(unit.clone(), Some(number));
        }
        self.started.insert(master, transfer);
    }

    pub fn end(&mut self, now: Time, master: Master) {
        let Some(Transfer { unacknowledged, .. }) = self.started.remove(&master) else { return };
        self.left_over.retain(|&(first, until)| now < until && first < unacknowledged);
        self.left_over.push((unacknowledged, now + TAKE_OVER_WITHIN));
    }

    pub fn acknowledged(&mut self, master: Master, event: EventNumber) {
        self.undelivered = self.undelivered.max(event + 1);
        if let Some(transfer) = self.started.get_mut(&master) {
            transfer.unacknowledged = event + 1;
        }
    }

    pub fn reply(&mut self, master: Master, unit: Unit) {
        if let Some(transfer) = self.started.get_mut(&master) {
            transfer.send(unit, None);
        }
    }

    pub fn event(&mut self, unit: Unit) {
        self.started.values_mut().for_each(|transfer| transfer.send(unit.clone(), Some(self.next)));
        self.kept.push_back(unit);
        self.next += 1;
        // In one step, so that a master which is dropped for them has room to catch up when it returns.
        if self.kept.len() == 2 * EVENTS_KEPT {
            self.kept.drain(..EVENTS_KEPT);
            let oldest = self.oldest_kept();
            let behind = self.started.values_mut().filter(|transfer| transfer.unacknowledged < oldest);
            behind.for_each(|transfer| transfer.queue = None);
        }
    }

    fn oldest_kept(&self) -> EventNumber {
        self.next - self.kept.len() as u64
    }

    /// Measurements are not kept, or a quiet day's would crowd out a trip.
    pub fn measurement(&mut self, unit: Unit) {
        self.started.values_mut().for_each(|transfer| transfer.send(unit.clone(), None));
    }
}

impl Transfer {
    fn send(&mut self, unit: Unit, event: Option<EventNumber>) {
        self.queue = self.queue.take().filter(|queue| queue.try_send(Outgoing { unit, event }).is_ok());
    }
}

//! The operator's end of a push, with no socket or clock of its own.
//!
//! Each controller has one call on its way at most, so a signal on its radio waits behind one datagram at most.

use super::throttle::Throttle;
use larkspur_files::{Contact, Revisions, random};
use larkspur_grid::Key;
use larkspur_mesh::Time;
use larkspur_operator::wire::push::{Consignment, PIECE_BYTES, Piece, Receipt};
use larkspur_operator::wire::{self, Body, CALL, Call, REPLY, Reply, Ticket};
use larkspur_operator::{Answer, OperatorName, Request};
use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::time::Duration;

/// From an answer to the next piece. A controller then gets 45 kbit/s at most, and less by a slow radio.
const PIECE_GAP: Duration = Duration::from_millis(200);
/// The wait for an answer, which grows by as much with each call that gets none.
const ANSWER_PATIENCE: Duration = Duration::from_millis(500);
/// A controller that has never answered is left behind after this many calls, at most this far apart, which take 10.5 s.
/// Where a tenth is lost each way, six calls would miss one running controller in 20,000.
const UNHEARD_AFTER: (u32, Duration) = (11, Duration::from_secs(1));
/// The same for one that has answered, and falls silent.
const LOST_AFTER: (u32, Duration) = (12, Duration::from_secs(3));
/// One that answers is left behind if it gets no further for this long and this many calls.
const STALLED_AFTER: (Duration, u64) = (Duration::from_secs(20), 30);
/// The reply to a call, and the headers of both.
const OVERHEAD_BYTES: usize = 120;

pub struct Parcel {
    pub contact: Contact,
    pub consignment: Consignment,
    pub packed: Vec<u8>,
}

struct Delivery {
    parcel: Parcel,
    /// Empty until the controller has named its key.
    sealed: Vec<u8>,
    ticket: Option<Ticket>,
    /// Calls are numbered from 1. These are the latest that was sent, and the latest that was answered.
    sent: u64,
    answered: u64,
    sent_at: Time,
    receipt: Option<Receipt>,
    /// The most of the parcel that the controller has had, with the time and the call of that news.
    furthest: Option<(usize, Time, u64)>,
    /// None before it has begun, and once it is over.
    due: Option<Time>,
}

pub struct Courier {
    deliveries: Vec<Delivery>,
    places: HashMap<Key, usize>,
    /// Those whose time has come. The first always goes first: if they took turns on a slow way, every ticket would lapse.
    ready: BTreeSet<usize>,
    due: BTreeSet<(Time, usize)>,
    throttle: Throttle,
    /// Of the fleet that the folders come from. A lab has only one copy of its folders, and needs none.
    pub lineage: Option<Revisions>,
}

impl Courier {
    pub fn new(parcels: Vec<Parcel>, now: Time) -> Self {
        let ready = (0..parcels.len()).collect();
        let places = parcels.iter().map(|parcel| parcel.contact.key).zip(0..).collect();
        let delivery = |parcel| {
            let (ticket, receipt, furthest, due) = Default::default();
            Delivery {
                parcel,
                sealed: Vec::new(),
                ticket,
                sent: 0,
                answered: 0,
                sent_at: now,
                receipt,
                furthest,
                due,
            }
        };
        let deliveries = parcels.into_iter().map(delivery).collect();
        Self { deliveries, places, ready, due: BTreeSet::new(), throttle: Throttle::new(now), lineage: None }
    }

    /// Sends what is due, and returns when more will be. None once every delivery is over.
    pub fn transmit(&mut self, now: Time, mut send: impl FnMut(SocketAddr, &[u8])) -> Option<Time> {
        loop {
            while let Some(&(_, place)) = self.due.first().filter(|&&(due, _)| due <= now) {
                self.due.pop_first();
                self.ready.insert(place);
            }
            let due = if self.ready.is_empty() { self.due.first()?.0 } else { now };
            let at = due.max(self.throttle.free_at());
            if at > now {
                return Some(at);
            }
            let place = self.ready.pop_first().expect("one is due");
            let delivery = &mut self.deliveries[place];
            let (misses, is_running) = ((delivery.sent - delivery.answered) as u32, delivery.answered > 0);
            if is_running && misses == 1 {
                self.throttle.note_loss();
            }
            let (most_misses, longest_wait) = if is_running { LOST_AFTER } else { UNHEARD_AFTER };
            if misses >= most_misses {
                self.schedule(place, None);
                continue;
            }
            let datagram = delivery.call(now);
            send(delivery.parcel.contact.address, &datagram);
            // Short calls come first, and charged by their length they would begin far too many deliveries.
            let bytes = if misses == 0 { PIECE_BYTES } else { datagram.len() };
            self.throttle.charge(now, bytes + OVERHEAD_BYTES);
            self.schedule(place, Some(now + longest_wait.min(ANSWER_PATIENCE * (misses + 1))));
        }
    }

    pub fn receive(&mut self, now: Time, datagram: &[u8]) {
        let Some(&place) = wire::controller_of(datagram).and_then(|key| self.places.get(&key)) else {
            return;
        };
        let delivery = &mut self.deliveries[place];
        let Parcel { contact, consignment, .. } = &delivery.parcel;
        let Some(reply) = wire::open::<Reply>(REPLY, contact.key, &contact.secret, datagram) else { return };
        let number = reply.id.wrapping_sub(consignment.packing);
        if delivery.due.is_none() || !(delivery.answered + 1..=delivery.sent).contains(&number) {
            return;
        }
        self.throttle.note_answer(now - delivery.sent_at + ANSWER_PATIENCE * (delivery.sent - number) as u32);
        (delivery.answered, delivery.ticket) = (number, Some(reply.ticket));
        if let Body::Part(part) = reply.body
            && let Ok(Answer::Push(receipt)) = postcard::from_bytes(&part.bytes)
        {
            delivery.receipt = Some(match receipt {
                Receipt::Holds(held, key) if self.lineage.as_ref().is_none_or(|it| it.may_replace(held)) => {
                    let Parcel { contact, consignment, packed } = &mut delivery.parcel;
                    consignment.replaces = Some(held);
                    // The controller may have pieces of what was sealed for this key already.
                    if std::mem::replace(&mut consignment.sealed_for, key.digest()) != key.digest() {
                        delivery.sealed = key.seal(packed, &contact.secret);
                    }
                    Receipt::Wants(0)
                }
                receipt => receipt,
            });
        }
        let due = delivery.goes_on(now).then_some(now + PIECE_GAP);
        self.schedule(place, due);
    }

    fn schedule(&mut self, place: usize, due: Option<Time>) {
        if let Some(earlier) = std::mem::replace(&mut self.deliveries[place].due, due) {
            self.due.remove(&(earlier, place));
        }
        self.ready.remove(&place);
        self.due.extend(due.map(|due| (due, place)));
    }

    /// Each controller's last word.
    pub fn into_receipts(self) -> impl Iterator<Item = (Contact, Option<Receipt>)> {
        self.deliveries.into_iter().map(|delivery| (delivery.parcel.contact, delivery.receipt))
    }
}

impl Delivery {
    fn call(&mut self, now: Time) -> Vec<u8> {
        let (Parcel { contact, consignment, .. }, bytes) = (&self.parcel, &self.sealed);
        let piece = match self.receipt {
            // After a silence it first asks, in case only the answer was lost or the piece is still in a queue.
            Some(Receipt::Wants(offset)) if self.sent == self.answered => {
                let piece = bytes.iter().skip(offset).take(PIECE_BYTES).copied().collect();
                Some(Piece { offset, total: bytes.len(), bytes: piece })
            }
            _ => None,
        };
        (self.sent, self.sent_at) = (self.sent + 1, now);
        let call = Call {
            badge: None,
            writing: None,
            id: consignment.packing.wrapping_add(self.sent),
            nonce: random::number(),
            ticket: self.ticket,
            first_part: 0,
            request: Request::Push(*consignment),
            name: OperatorName::default(),
            dates: None,
            section: None,
            boundary: None,
        };
        wire::seal(CALL, contact.key, &contact.secret, &(call, piece))
    }

    fn goes_on(&mut self, now: Time) -> bool {
        let held = match self.receipt {
            None => 0,
            Some(Receipt::Wants(offset)) => offset,
            Some(Receipt::Storing | Receipt::Stored) => self.sealed.len(),
            Some(
                Receipt::InForce
                | Receipt::Has(_)
                | Receipt::Holds(..)
                | Receipt::Refused(_)
                | Receipt::HasEnded(_),
            ) => {
                return false;
            }
        };
        self.furthest.take_if(|&mut (most, ..)| held > most);
        let (_, since, call) = *self.furthest.get_or_insert((held, now, self.sent));
        // A controller that restarts needs every piece again.
        let (patience, calls) = STALLED_AFTER;
        now - since < patience || self.sent - call < calls + (self.sealed.len() / PIECE_BYTES) as u64
    }
}

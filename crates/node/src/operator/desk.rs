//! The controller's end of the operator's protocol: it admits calls, and sees that each order acts once.

use super::wire::{self, Body, CALL, Call, PART_BYTES, PARTS_AT_ONCE, Part, REPLY, Reply, Ticket};
use super::{Answer, Outcome, Request};
use crate::codec::{digest, encode_onto};
use crate::log::OrderRecord;
use crate::operator_name::OperatorName;
use larkspur_grid::{Key, Reason};
use larkspur_mesh::{Incarnation, Order, OrderId, Refusal, Secret, Time};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

const TICKET_LIFETIME: Duration = Duration::from_secs(10);
const REMEMBERED_ORDERS: usize = 256;
/// More orders than this go unanswered until some are served.
const MAX_OPEN_ORDERS: usize = 64;
/// A ticket lapses before any call or order that was made with it can be forgotten.
const CALLS_PER_TICKET: usize = REMEMBERED_ORDERS - MAX_OPEN_ORDERS;

/// Where an answer goes.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    address: SocketAddr,
    call: u64,
    first_part: u32,
}

struct Taken {
    id: OrderId,
    order: Order,
    name: OperatorName,
    progress: Progress,
}

enum Progress {
    Open(Caller),
    Over(Outcome),
}

pub struct Desk {
    key: Key,
    secret: Secret,
    life: Incarnation,
    orders: VecDeque<Taken>,
    calls_taken: u64,
    /// The nonces of the latest calls.
    heard: VecDeque<u64>,
    /// For the driver to append, in order. It acts on an order when the append of its `Taken` is over.
    pub unlogged: VecDeque<OrderRecord>,
    /// For the driver to [`Desk::answer`].
    pub questions: Vec<(Caller, Request)>,
    /// For the driver to send.
    pub replies: Vec<(SocketAddr, Vec<u8>)>,
}

impl Desk {
    pub fn new(key: Key, secret: Secret, life: Incarnation, logged: Vec<OrderRecord>) -> Self {
        let (orders, heard, unlogged, questions, replies) = Default::default();
        let mut desk =
            Self { key, secret, life, orders, calls_taken: 0, heard, unlogged, questions, replies };
        desk.recall(logged);
        desk
    }

    /// Learns the orders of earlier lives. If their log was read late, what this life has taken stays as it is.
    pub fn recall(&mut self, logged: Vec<OrderRecord>) {
        let of_this_life = std::mem::take(&mut self.orders);
        for record in logged {
            match record {
                OrderRecord::Taken(id, order) => self.remember(Taken {
                    id,
                    order,
                    name: OperatorName::default(),
                    progress: Progress::Over(Outcome::Interrupted),
                }),
                OrderRecord::Served(id, result) => {
                    let detail = "The order was refused before the controller restarted.".to_owned();
                    self.conclude(id, outcome(result.map_err(|reason| Refusal { reason, detail })));
                }
            }
        }
        for taken in of_this_life {
            self.orders.retain(|earlier| earlier.id != taken.id);
            self.remember(taken);
        }
    }

    /// Whether the datagram was a genuine call, and not a copy of a recent one.
    pub fn handle_datagram(&mut self, now: Time, datagram: &[u8], from: SocketAddr) -> bool {
        let Some(call) = wire::open::<Call>(CALL, self.key, &self.secret, datagram) else { return false };
        let caller = Caller { address: from, call: call.id, first_part: call.first_part };
        if self.heard.contains(&call.nonce) {
            return false;
        }
        if !call.ticket.is_some_and(|ticket| self.honours(now, ticket)) {
            self.reply(now, caller, Body::StaleTicket);
            return true;
        }
        if self.heard.len() == CALLS_PER_TICKET {
            self.heard.pop_front();
        }
        self.heard.push_back(call.nonce);
        self.calls_taken += 1;
        match call.request {
            Request::Order(id, order) => self.take(now, caller, id, order, call.name),
            question => self.questions.push((caller, question)),
        }
        true
    }

    fn honours(&self, now: Time, ticket: Ticket) -> bool {
        ticket.life == self.life
            && now - Time(ticket.issued_us) < TICKET_LIFETIME
            && self.calls_taken.wrapping_sub(ticket.calls_taken) < CALLS_PER_TICKET as u64
    }

    fn take(&mut self, now: Time, caller: Caller, id: OrderId, order: Order, name: OperatorName) {
        let open = self.orders.iter().filter(|taken| matches!(taken.progress, Progress::Open(_))).count();
        let over = match self.orders.iter_mut().find(|taken| taken.id == id) {
            Some(taken) if taken.order != order => {
                let detail = format!("Id {} was already used for another order.", id.0);
                Some(Outcome::Refused(Refusal { reason: Reason::Unsafe, detail }))
            }
            Some(Taken { progress: Progress::Over(outcome), .. }) => Some(outcome.clone()),
            Some(taken) => {
                taken.progress = Progress::Open(caller);
                None
            }
            None if open >= MAX_OPEN_ORDERS => return,
            None => {
                self.remember(Taken { id, order, name, progress: Progress::Open(caller) });
                self.unlogged.push_back(OrderRecord::Taken(id, order));
                None
            }
        };
        match over {
            Some(outcome) => self.answer(now, caller, &Answer::Order(outcome)),
            None => self.reply(now, caller, Body::Working),
        }
    }

    /// Whoever first gave this order here, or nobody.
    pub fn giver(&self, id: OrderId) -> OperatorName {
        self.orders.iter().find(|taken| taken.id == id).map(|taken| taken.name).unwrap_or_default()
    }

    fn remember(&mut self, taken: Taken) {
        if self.orders.len() >= REMEMBERED_ORDERS
            && let Some(oldest) =
                self.orders.iter().position(|taken| matches!(taken.progress, Progress::Over(_)))
        {
            self.orders.remove(oldest);
        }
        self.orders.push_back(taken);
    }

    /// Returns the caller who was waiting for this outcome, if one was.
    fn conclude(&mut self, id: OrderId, outcome: Outcome) -> Option<Caller> {
        let taken = self.orders.iter_mut().find(|taken| taken.id == id)?;
        match std::mem::replace(&mut taken.progress, Progress::Over(outcome)) {
            Progress::Open(caller) => Some(caller),
            Progress::Over(_) => None,
        }
    }

    pub fn handle_served(&mut self, now: Time, id: OrderId, result: &Result<(), Refusal>) {
        let outcome = outcome(result.clone());
        if let Some(caller) = self.conclude(id, outcome.clone()) {
            // The answer needn't wait for this record: without it a repeat hears "interrupted", and still doesn't act.
            self.unlogged
                .push_back(OrderRecord::Served(id, result.clone().map_err(|refusal| refusal.reason)));
            self.answer(now, caller, &Answer::Order(outcome));
        }
    }

    pub fn answer(&mut self, now: Time, caller: Caller, answer: &Answer) {
        let whole = encode_onto(Vec::new(), answer);
        let (digest, count) = (digest(&whole), whole.len().div_ceil(PART_BYTES) as u32);
        // The answer may have shrunk since the caller's earlier parts.
        let first = if caller.first_part < count { caller.first_part } else { 0 };
        for (index, bytes) in (0..).zip(whole.chunks(PART_BYTES)).skip(first as usize).take(PARTS_AT_ONCE) {
            self.reply(now, caller, Body::Part(Part { digest, index, count, bytes: bytes.to_vec() }));
        }
    }

    fn reply(&mut self, now: Time, caller: Caller, body: Body) {
        let ticket = Ticket { life: self.life, issued_us: now.0, calls_taken: self.calls_taken };
        let reply = Reply { id: caller.call, ticket, body };
        self.replies.push((caller.address, wire::seal(REPLY, self.key, &self.secret, &reply)));
    }
}

fn outcome(result: Result<(), Refusal>) -> Outcome {
    result.map_or_else(Outcome::Refused, |()| Outcome::Done)
}

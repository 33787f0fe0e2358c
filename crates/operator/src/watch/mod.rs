//! The gateway's side towards the controllers: it polls each one, and passes on the masters' orders.

mod clock;
mod ending;
mod point;
mod sockets;
#[cfg(test)]
mod tests;
mod values;

pub use clock::Moment;
pub use ending::Errand;
pub use point::{Kind, Point};
pub use sockets::Sockets;
pub use values::position_code;

use crate::Operation;
use crate::inquiry::{Testimony, Witness};
use crate::{Answer, CallId, Client, Contact, Request, Status, Switchboard};
use clock::Offset;
use ending::{Ending, Next};
use jiff::{SignedDuration, Timestamp};
use larkspur_grid::{Key, Side};
use larkspur_mesh::{Entry, Incarnation, OrderId, Time};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;
use values::reason_code;

/// A controller that leaves a poll unanswered for this long is unreachable.
const POLL_PATIENCE: Duration = Duration::from_secs(2);
/// How long a controller's sight of voltage stands after another on that boundary has lost it.
const CONFIRM_VOLTAGE_WITHIN: Duration = Duration::from_millis(300);
/// From the controller's last word that it is working on the order.
const ORDER_PATIENCE: Duration = Duration::from_secs(10);
/// How often a switch is polled while a command's termination waits for it to come to rest.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How many operations between two polls are still told one by one.
const OPERATIONS_PER_POLL: u16 = 16;
/// While they restore a section, controllers pass through reasons why they can't. One that stands this long is real.
const REFUSAL_STEADY_FOR: Duration = Duration::from_secs(1);

pub enum News {
    /// The value may be the same as before. None means that it is not known now.
    Value(Point, Option<u32>, Moment),
    OrderOver {
        switch: Key,
        done: bool,
    },
}

pub struct Field {
    watches: Vec<Watch>,
    by_key: HashMap<Key, usize>,
    /// The watches on each section's boundary.
    boundaries: HashMap<Key, Vec<usize>>,
    switchboard: Switchboard,
    calls: HashMap<CallId, Waiting>,
    period: Duration,
    pub news: Vec<News>,
}

struct Watch {
    contact: Contact,
    poll: Poll,
    /// Taken off the wait after the first poll, so that the later ones don't come all at once.
    stagger: Duration,
    /// When its last poll began.
    asked: Time,
    /// When its last poll ended. None before the first has.
    polled: Option<Time>,
    /// None while it is unreachable.
    status: Option<Status>,
    /// For each side, when another controller found it dark, if its own status is older than that.
    fell: [Option<Time>; 2],
    /// For each side that is left dark: the count of voltage changes that names the outage, and since when.
    refusing: [Option<(u32, Time)>; 2],
    /// How an order ended. That is told after the next poll, which brings the new position.
    ending: Option<Ending>,
    /// The newest operation that has been told, and the life that showed it.
    told: Option<(Entry, Incarnation)>,
    /// At a restart its clock may step.
    clock: Option<(Incarnation, Offset)>,
}

enum Poll {
    Due(Time),
    UnderWay(CallId),
}

struct Waiting {
    watch: usize,
    until: Time,
    purpose: Purpose,
}

enum Purpose {
    Status,
    /// The status showed a new version, and the log says what happened and when.
    Log(Box<Status>, Offset),
    Order(Errand, OrderId),
}

impl Field {
    pub fn new(controllers: Vec<Contact>, period: Duration, now: Time) -> Self {
        let mut boundaries: HashMap<Key, Vec<_>> = HashMap::new();
        for (watch, contact) in controllers.iter().enumerate() {
            for section in &contact.sections {
                boundaries.entry(Key::of(section)).or_default().push(watch);
            }
        }
        let gap = period / controllers.len().max(1) as u32;
        let by_key = controllers.iter().map(|contact| contact.key).zip(0..).collect();
        let watch = |(contact, place)| Watch {
            contact,
            poll: Poll::Due(now),
            stagger: gap * place,
            asked: now,
            polled: None,
            fell: [None; 2],
            refusing: [None; 2],
            ending: None,
            status: None,
            told: None,
            clock: None,
        };
        let watches = controllers.into_iter().zip(0u32..).map(watch).collect();
        let (mut switchboard, calls, news) = <(Switchboard, _, _)>::default();
        switchboard.sign("SCADA".parse().expect("it is a short name"));
        Self { watches, by_key, boundaries, switchboard, calls, period, news }
    }

    /// Its end comes as [`News::OrderOver`].
    pub fn order(&mut self, now: Time, errand: Errand) {
        self.give(now, errand, Client::fresh_order_id());
    }

    fn give(&mut self, now: Time, errand: Errand, id: OrderId) {
        let (watch, request) = (self.by_key[&errand.switch], Request::Order(id, errand.order));
        let call = self.switchboard.call_dated(&self.watches[watch].contact, request, errand.asked);
        let purpose = Purpose::Order(errand, id);
        self.calls.insert(call, Waiting { watch, until: now + ORDER_PATIENCE, purpose });
    }

    fn poll(&mut self, now: Time, watch: usize, request: Request, purpose: Purpose) {
        let call = self.switchboard.call(&self.watches[watch].contact, request);
        self.watches[watch].poll = Poll::UnderWay(call);
        self.calls.insert(call, Waiting { watch, until: now + POLL_PATIENCE, purpose });
    }

    pub fn tick(&mut self, now: Time) {
        for (&call, waiting) in &mut self.calls {
            if self.switchboard.take_working(self.watches[waiting.watch].contact.key, call) {
                waiting.until = now + ORDER_PATIENCE;
            }
        }
        while let Some((call, waiting)) = { self.calls.extract_if(|_, waiting| waiting.until <= now).next() }
        {
            self.switchboard.hang_up(self.watches[waiting.watch].contact.key, call);
            self.conclude(now, waiting, None);
        }
        for watch in 0..self.watches.len() {
            if matches!(self.watches[watch].poll, Poll::Due(due) if due <= now) {
                self.watches[watch].asked = now;
                self.poll(now, watch, Request::Status, Purpose::Status);
            }
            if Side::BOTH.into_iter().any(|side| self.watches[watch].is_outdated(now, side)) {
                self.tell_sections(now, watch);
            }
        }
    }

    pub fn transmit(&mut self, now: Time, send: impl FnMut(SocketAddr, &[u8])) {
        self.switchboard.transmit(now, send);
    }

    pub fn receive(&mut self, now: Time, datagram: &[u8]) {
        if let Some((call, answer)) = self.switchboard.receive(datagram)
            && let Some(waiting) = self.calls.remove(&call)
        {
            self.conclude(now, waiting, Some(answer));
        }
    }

    fn conclude(&mut self, now: Time, Waiting { watch, purpose, until }: Waiting, answer: Option<Answer>) {
        let Watch { contact, told, poll, ending, clock, .. } = &mut self.watches[watch];
        let status = match (purpose, answer) {
            (Purpose::Order(errand, id), answer) => {
                *ending = Some(Ending::of(errand, id, answer, now + ORDER_PATIENCE, until + POLL_PATIENCE));
                // A poll under way may have been answered before the move.
                if let Poll::UnderWay(call) = std::mem::replace(poll, Poll::Due(now)) {
                    self.switchboard.hang_up(contact.key, call);
                    self.calls.remove(&call);
                }
                return;
            }
            (Purpose::Status, Some(Answer::Status(status))) => {
                let round_trip = SignedDuration::try_from((now + POLL_PATIENCE) - until).unwrap_or_default();
                let polled = Offset::of_poll(round_trip, Timestamp::now(), status.wall_clock_us);
                let earlier = clock.filter(|&(life, _)| life == status.life);
                let offset = earlier.map_or(polled, |(_, earlier)| polled.narrowed_by(earlier));
                *clock = Some((status.life, offset));
                if told.zip(status.own).is_some_and(|((told, _), own)| own.version > told.version) {
                    let purpose = Purpose::Log(status, offset);
                    return self.poll(now, watch, Request::Log(OPERATIONS_PER_POLL), purpose);
                }
                Some(*status)
            }
            (Purpose::Log(status, offset), Some(Answer::Log(operations))) => {
                self.tell_operations(watch, &status, offset, operations.unwrap_or_default());
                Some(*status)
            }
            _ => None,
        };
        if let Some(status) = &status {
            self.follow_outage(now, watch, status);
        }
        self.watches[watch].note(now, status, self.period);
        self.tell_status(now, watch);
    }

    fn tell_operations(&mut self, watch: usize, status: &Status, offset: Offset, operations: Vec<Operation>) {
        let Watch { contact, told, status: last_poll, .. } = &self.watches[watch];
        // A controller that didn't answer may have been frozen, and then logged a move only when it woke.
        let has_watched = last_poll.is_some();
        let Some(((told, life), own)) = told.zip(status.own) else { return };
        for Operation { entry, at_us, .. } in operations {
            if entry.version > told.version && entry.version <= own.version {
                let dated = offset.date(at_us).filter(|_| life == status.life);
                let dated = dated.map(|moment| Moment { valid: moment.valid && has_watched, ..moment });
                let moment = dated.unwrap_or(Moment { valid: false, ..Moment::now() });
                let point = Point { of: contact.key, kind: Kind::Position };
                self.news.push(News::Value(point, Some(position_code(entry.position)), moment));
            }
        }
    }

    /// A fault hides its section's reasons, so their time counts only from its end.
    fn forget_refusals_under_faults(&mut self, watch: usize) {
        for section in self.watches[watch].contact.sections.clone() {
            let testimony = self.testimony(&section);
            if testimony.faulted() == Some(true) {
                let witnesses =
                    testimony.witnesses.iter().map(|witness| (self.watch_of(witness), witness.side));
                for (watch, side) in witnesses.collect::<Vec<_>>() {
                    self.watches[watch].refusing[side] = None;
                }
            }
        }
    }

    fn testimony(&self, section: &str) -> Testimony<'_> {
        let boundary = self.boundaries[&Key::of(section)].iter().map(|&watch| &self.watches[watch]);
        Testimony::new(section, boundary.map(|watch| (&*watch.contact.id, watch.status.as_ref())))
    }

    fn watch_of(&self, witness: &Witness) -> usize {
        self.by_key[&Key::of(witness.id)]
    }

    fn tell_status(&mut self, now: Time, watch: usize) {
        self.forget_refusals_under_faults(watch);
        let Watch { contact, status, .. } = &self.watches[watch];
        let value = |kind| status.as_ref().and_then(|status| values::of_switch(kind, status));
        let (switch, moment) = (contact.key, Moment::now());
        let news = Kind::OF_SWITCH.map(|kind| News::Value(Point { of: switch, kind }, value(kind), moment));
        self.news.extend(news);
        self.tell_sections(now, watch);
        self.settle_order(now, watch);
    }

    fn tell_sections(&mut self, now: Time, watch: usize) {
        let moment = Moment::now();
        for section in &self.watches[watch].contact.sections {
            let values = self.section_values(now, section);
            self.news.extend(values.into_iter().map(|(point, code)| News::Value(point, code, moment)));
        }
    }

    fn settle_order(&mut self, now: Time, watch: usize) {
        let Watch { contact, status, ending, poll, .. } = &mut self.watches[watch];
        let Some(over) = ending.take() else { return };
        match over.next(now, status.as_ref()) {
            Next::Terminate { done } => self.news.push(News::OrderOver { switch: contact.key, done }),
            Next::LookAgain => (*ending, *poll) = (Some(over), Poll::Due(now + LOOK_EVERY)),
            Next::Repeat(errand, id) => self.give(now, errand, id),
        }
    }

    /// Nothing, until all on its boundary have been polled: each answer would look like a change.
    fn section_values(&self, now: Time, section: &str) -> Vec<(Point, Option<u32>)> {
        let of = Key::of(section);
        if self.boundaries[&of].iter().any(|&watch| self.watches[watch].polled.is_none()) {
            return Vec::new();
        }
        let testimony = self.testimony(section);
        let is_steady = |witness: &Witness| self.watches[self.watch_of(witness)].is_steady(witness.side);
        let is_outdated =
            |witness: &Witness| self.watches[self.watch_of(witness)].is_outdated(now, witness.side);
        let value = |kind| values::of_section(kind, &testimony, is_steady, is_outdated);
        Kind::OF_SECTION.map(|kind| (Point { of, kind }, value(kind))).into()
    }

    /// A section is dark only once all round it say so, so the first that does has the others asked.
    fn follow_outage(&mut self, now: Time, watch: usize, status: &Status) {
        let Some(before) = &self.watches[watch].status else { return };
        let has_fallen = |&side: &Side| before.reading.sides[side].live && !status.reading.sides[side].live;
        let fallen: Vec<Side> = Side::BOTH.into_iter().filter(has_fallen).collect();
        for section in fallen.into_iter().map(|side| &status.sides[side].id) {
            let boundary = self.boundaries.get(&Key::of(section)).into_iter().flatten();
            for &other in boundary.filter(|&&other| other != watch) {
                self.watches[other].doubt(now, section);
            }
        }
    }
}

impl Watch {
    fn note(&mut self, now: Time, status: Option<Status>, period: Duration) {
        let first = self.polled.replace(now).is_none();
        if let Some(Status { own: Some(own), life, .. }) = status {
            self.told = Some((own, life));
        }
        for side in Side::BOTH {
            let outage = status.as_ref().and_then(|status| {
                let why = status.sides[side].why_dark.as_ref()?;
                (reason_code(why.reason) != 0).then_some(status.reading.sides[side].changes)
            });
            let known = self.refusing[side].filter(|&(counted, _)| Some(counted) == outage);
            self.refusing[side] = known.or(outage.map(|outage| (outage, now)));
        }
        self.fell = self.fell.map(|fell| fell.filter(|&fell| status.is_some() && self.asked < fell));
        self.status = status;
        let next = now + if first { period - self.stagger } else { period };
        let steady_at = self.refusing.iter().flatten().map(|&(_, since)| since + REFUSAL_STEADY_FOR);
        let next = steady_at.filter(|&at| at > now).fold(next, Time::min);
        self.poll = Poll::Due(if self.fell == [None; 2] { next } else { now });
    }

    /// Another controller has found this section dark.
    fn doubt(&mut self, now: Time, section: &str) {
        if let Some(side) = self.contact.side_at(section) {
            self.fell[side].get_or_insert(now);
        }
        if let Poll::Due(due) = &mut self.poll {
            *due = now;
        }
    }

    fn is_outdated(&self, now: Time, side: Side) -> bool {
        self.fell[side].is_some_and(|fell| fell + CONFIRM_VOLTAGE_WITHIN <= now)
    }

    fn is_steady(&self, side: Side) -> bool {
        self.refusing[side].is_some_and(|(_, since)| Some(since + REFUSAL_STEADY_FOR) <= self.polled)
    }
}

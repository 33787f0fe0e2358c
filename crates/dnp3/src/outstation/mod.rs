//! An outstation as one master sees it. Make one for each master, and give them all the same updates.
//!
//! - Events are sent in the order in which they happened. One leaves its queue only when the master confirms it, or in
//!   an overflow, which is shown until the master has confirmed that too.
//! - A command reaches the user once, however often it is repeated, and only from a connection with the right to it.
//! - It takes no restart, no time, no broadcast and no control that can't be answered.

mod api;
mod commands;
mod database;
mod delivery;
mod pack;
mod read;
mod request;

pub use api::{Command, Config, ConfigError, NoSuchPoint, Output, Point, Refusal, Rights, Stage, Ticket};

use crate::wire::{Channel, Head, MAX_FRAGMENT, Received, function};
use crate::{Class, Flags, Iin, Measurement, Stamp, Station, Time, Value};
use commands::{Judging, Selected};
use database::{Database, EventId};
use delivery::{Series, Subscription, Unconfirmed};
use request::Request;
use std::collections::VecDeque;

/// With this many outputs untaken, requests are dropped as if the line had lost them. So none goes unlogged.
const MAX_BACKLOG: usize = 64;
const MIN_FRAGMENT: usize = 249;
const MAX_SERIAL_NUMBER: usize = 200;
const RESPONSE_HEAD: usize = 4;

pub struct Outstation {
    config: Config,
    channel: Channel,
    database: Database,
    subscription: Subscription,
    /// The master has yet to clear the restart bit.
    has_restarted: bool,
    next_read_at: Time,
    next_ticket: u64,
    session: Option<Session>,
    outputs: VecDeque<Output>,
}

/// All that ends with a connection.
struct Session {
    rights: Rights,
    /// The last request, unless it was a read, and its answer.
    answered: Option<(Request, Vec<u8>)>,
    judging: Option<Judging>,
    selected: Option<Selected>,
    waiting_read: Option<Request>,
    series: Option<Series>,
    unsolicited: Option<Unconfirmed>,
}

impl Outstation {
    pub fn new(config: Config, points: impl IntoIterator<Item = Point>) -> Result<Outstation, ConfigError> {
        if !(MIN_FRAGMENT..=MAX_FRAGMENT).contains(&config.fragment_bytes) {
            return Err(ConfigError::FragmentSize(config.fragment_bytes));
        }
        if config.events_per_class == 0 {
            return Err(ConfigError::NoRoomForEvents);
        }
        if config.serial_number.as_ref().is_some_and(|text| text.len() > MAX_SERIAL_NUMBER) {
            return Err(ConfigError::LongSerialNumber);
        }
        Ok(Outstation {
            channel: Channel::of_outstation(config.addresses),
            database: Database::new(points, config.events_per_class)?,
            config,
            subscription: Subscription::default(),
            has_restarted: true,
            next_read_at: Time(0),
            next_ticket: 0,
            session: None,
            outputs: VecDeque::new(),
        })
    }

    /// It replaces any connection before it. What that one had not confirmed is sent again, and its select is void.
    pub fn handle_connected(&mut self, rights: Rights) {
        self.channel.reset();
        if self.config.any_master {
            self.channel.await_any_peer();
        }
        self.session = Some(Session {
            rights,
            answered: None,
            judging: None,
            selected: None,
            waiting_read: None,
            series: None,
            unsolicited: None,
        });
    }

    pub fn handle_disconnected(&mut self) {
        self.channel.reset();
        self.session = None;
    }

    /// Sets a point, and queues an event if its value or flags have changed. Any dead band is the user's to apply.
    pub fn update(
        &mut self,
        index: u16,
        value: Value,
        flags: Flags,
        stamp: Stamp,
    ) -> Result<(), NoSuchPoint> {
        self.database.update(Measurement { index, value, flags, stamp: Some(stamp) })
    }

    /// Sets a point and queues an event, changed or not, for a user that keeps the history itself. Returns the event's
    /// number. A state whose stamp is not `is_timed` is sent with an unsynchronized common time.
    pub fn record(&mut self, event: Measurement, is_timed: bool) -> Result<u64, NoSuchPoint> {
        self.database.record(event, is_timed)
    }

    /// Sets a point, and queues no event.
    pub fn set(&mut self, index: u16, value: Value, flags: Flags) -> Result<(), NoSuchPoint> {
        self.database.set(Measurement { index, value, flags, stamp: None }).map(drop)
    }

    /// Every event of this class with a lower number has left its queue.
    pub fn first_unconfirmed(&self, class: Class) -> u64 {
        self.database.first_unconfirmed(class)
    }

    /// The restart bit. It starts set, until the master clears it.
    pub fn set_restarted(&mut self, has_restarted: bool) {
        self.has_restarted = has_restarted;
    }

    /// Shows an overflow, for events that were lost before they came here.
    pub fn report_loss(&mut self) {
        self.database.count_loss();
    }

    /// What an empty response would indicate now.
    pub fn standing_indications(&self) -> Iin {
        self.indications(&[])
    }

    /// Whether it is connected, and has the master's link address.
    pub fn knows_master(&self) -> bool {
        self.session.is_some() && self.channel.knows_peer()
    }

    /// The standard's test of a connection. The answer comes as [`Output::LinkStatus`].
    pub fn request_link_status(&mut self) {
        self.channel.request_status();
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        // Noise is not queued, or it could fill the backlog and keep requests out.
        self.outputs.pop_front().or_else(|| self.channel.take_noise().map(Output::Noise))
    }

    fn session(&mut self) -> &mut Session {
        self.session.as_mut().expect("requests are handled only while connected")
    }

    /// For the objects of one fragment.
    fn room(&self) -> usize {
        self.config.fragment_bytes - RESPONSE_HEAD
    }

    fn indications(&self, carried: &[EventId]) -> Iin {
        self.database.indications(carried) | if self.has_restarted { Iin::RESTART } else { Iin::NONE }
    }

    fn handle_request(&mut self, now: Time, request: Request) {
        if request.head.function == function::CONFIRM {
            return self.handle_confirm(now, request.head);
        }
        if self.handle_repeat(&request) {
            return;
        }
        // A new request ends all that the last one began.
        let session = self.session();
        let selected = session.selected.take();
        (session.answered, session.judging, session.waiting_read, session.series) = (None, None, None, None);
        if let Some(stage) = request.stage() {
            return self.handle_control(now, stage, request, selected);
        }
        let done = match request.head.function {
            function::READ => return self.session().waiting_read = Some(request),
            function::WRITE => request.check_write().map(|()| self.has_restarted = false),
            function::ENABLE_UNSOLICITED if self.config.unsolicited => self.subscribe(&request, true),
            function::DISABLE_UNSOLICITED => self.subscribe(&request, false),
            function::AUTHENTICATE | function::AUTHENTICATE_UNANSWERED => Err(Refusal::SecureAuthentication),
            other => Err(Refusal::Function(other)),
        };
        match done {
            Ok(()) => self.reply(request, Iin::NONE, &[]),
            Err(refusal) => self.refuse(request, refusal),
        }
    }

    /// If this is the last request again, it gets the old answer and does nothing.
    fn handle_repeat(&mut self, request: &Request) -> bool {
        let Some(session) = &self.session else { return false };
        let answered = session.answered.as_ref().filter(|(last, _)| last.is_same_as(request));
        let in_series = session.series.as_ref().and_then(|series| series.repeat_for(request));
        if let Some(fragment) = answered.map(|(_, fragment)| &fragment[..]).or(in_series) {
            self.channel.send(fragment);
            return true;
        }
        session.judging.as_ref().is_some_and(|judging| judging.request.is_same_as(request))
    }

    fn subscribe(&mut self, request: &Request, is_enabled: bool) -> Result<(), Refusal> {
        request
            .classes()?
            .into_iter()
            .for_each(|class| self.subscription.is_enabled[class as usize] = is_enabled);
        Ok(())
    }

    fn refuse(&mut self, request: Request, refusal: Refusal) {
        self.outputs.push_back(Output::Refused(refusal));
        if !function::forbids_an_answer(request.head.function) {
            self.reply(request, refusal.indication(), &[]);
        }
    }

    fn reply(&mut self, request: Request, rejection: Iin, objects: &[u8]) {
        // Only the echo of too many controls can be too long.
        let (rejection, objects) =
            if objects.len() <= self.room() { (rejection, objects) } else { (Iin::BAD_PARAMETER, &[][..]) };
        let head = Head::new(function::RESPONSE, request.head.sequence);
        let fragment = response(head, self.indications(&[]) | rejection, objects);
        self.channel.send(&fragment);
        self.session().answered = Some((request, fragment));
    }
}

fn response(head: Head, iin: Iin, objects: &[u8]) -> Vec<u8> {
    [&head.bytes()[..], &iin.0.to_le_bytes(), objects].concat()
}

impl Station for Outstation {
    fn handle_bytes(&mut self, now: Time, bytes: &[u8]) {
        if self.session.is_none() {
            return;
        }
        for received in self.channel.receive(bytes) {
            match received {
                _ if self.outputs.len() >= MAX_BACKLOG => return,
                Received::Broadcast => self.outputs.push_back(Output::Refused(Refusal::Broadcast)),
                Received::LinkStatus => self.outputs.push_back(Output::LinkStatus),
                Received::Fragment(fragment) => {
                    if let Some(request) = Request::parse(&fragment) {
                        self.handle_request(now, request);
                        // A read is answered in its turn, or the next request would replace it.
                        self.deliver(now);
                    }
                }
            }
        }
    }

    fn handle_timeout(&mut self, now: Time) {
        self.give_up_on_confirms(now);
    }

    fn poll_transmit(&mut self, now: Time) -> Option<Vec<u8>> {
        self.deliver(now);
        self.channel.take_unsent()
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.delivery_due_at()
    }
}

//! The master of one outstation. It polls for events, and keeps these promises to its user:
//!
//! - Events are reported in the outstation's order. Where any may be missing, a [`Gap`] is reported.
//! - No event is confirmed, and no restart bit is cleared, until the user has said that its report is saved.
//! - An operate is sent at most once, and never after the time that the user gave.
//!
//! It starts by turning unsolicited responses off, clearing the restart bit, and reading the events and then every
//! value in one request. It does so again after each failure. What the points mean is the user's business, and so are
//! the gaps that only a point map can show: a point that is offline, or a value that no event explains.

mod api;
mod clock;
mod errand;
mod history;
mod repeats;
mod response;
mod scope;
mod stuck;

pub use api::{
    ClockProcedure, Config, Error, Gap, Outcome, Output, Receipt, Report, Request, StampBounds, SubmitError,
};

use crate::wire::{Channel, Head, Received, Sequence, function, group};
use crate::{Iin, Kind, Measurement, ParseError, PointId, Stamp, Station, Time};
use errand::{Progress, Step};
use history::{History, Poll};
use response::Response;
use scope::{Scope, event_classes};
use std::collections::{BTreeSet, VecDeque};

/// With this many reports unsaved, or outputs untaken, further fragments are dropped as if the line had lost them.
const MAX_BACKLOG: usize = 64;

pub struct Master {
    config: Config,
    channel: Channel,
    history: History,
    scope: Scope,
    state: State,
    /// The next request's.
    sequence: Sequence,
    chores: Chores,
    errand: Option<Errand>,
    /// Oldest first.
    unsaved: VecDeque<Unsaved>,
    next_receipt: u64,
    outputs: VecDeque<Output>,
}

#[derive(Clone, Copy)]
enum State {
    Disconnected,
    Idle,
    Asking(Exchange),
}

#[derive(Clone, Copy)]
struct Exchange {
    task: Task,
    asked_at: Time,
    /// Of the fragment that is awaited.
    sequence: Sequence,
    is_first: bool,
    /// None while the outstation is waiting for our confirm.
    deadline: Option<Time>,
}

#[derive(Clone, Copy)]
enum Task {
    DisableUnsolicited,
    ClearRestart,
    Poll { is_integrity: bool },
    Errand(Step),
}

/// What the master has to do of its own accord.
#[derive(Default)]
struct Chores {
    must_disable_unsolicited: bool,
    must_clear_restart: bool,
    /// A failure is not tried again at once.
    not_before: Time,
    poll_at: Time,
    integrity_at: Time,
}

/// The request that was submitted.
#[derive(Clone, Copy)]
struct Errand {
    /// None while a step awaits its answer.
    next: Option<Step>,
    send_by: Time,
    is_withdrawn: bool,
}

struct Unsaved {
    receipt: u64,
    is_saved: bool,
    confirm: Option<Head>,
}

impl Master {
    /// `already_saved` has the last events that an earlier run saved, up to 1,024 of them, which the outstation may send again.
    pub fn new(config: Config, already_saved: &[Measurement]) -> Master {
        Master {
            config,
            channel: Channel::of_master(config.addresses),
            history: History::new(config.stamps, already_saved),
            scope: Scope::default(),
            state: State::Disconnected,
            sequence: Sequence::default(),
            chores: Chores::default(),
            errand: None,
            unsaved: VecDeque::new(),
            next_receipt: 0,
            outputs: VecDeque::new(),
        }
    }

    /// Only these points' stamps are held to the [`StampBounds`], and only they show the outstation's clock.
    pub fn tell_time_by(&mut self, points: BTreeSet<PointId>) {
        self.history.tell_time_by(points);
    }

    /// Lets it go on past objects that it can't read, for a user that needs only the values of these kinds, and the
    /// binary events. Other events may then be lost, in a [`Gap::Unreadable`].
    pub fn need_only(&mut self, kinds: Vec<Kind>) {
        self.scope.kinds = kinds;
    }

    /// Keep one master for all connections to an outstation, so that it knows the repeats.
    pub fn handle_connected(&mut self) {
        self.handle_disconnected();
        self.state = State::Idle;
        self.chores = Chores { must_disable_unsolicited: !self.config.read_only, ..Chores::default() };
    }

    /// A request that was submitted ends here. It is not carried over to the next connection.
    pub fn handle_disconnected(&mut self) {
        match std::mem::replace(&mut self.state, State::Disconnected) {
            State::Disconnected => return,
            State::Asking(Exchange { task: Task::Errand(step), .. }) => {
                self.end_errand(step.cut_short(Error::Disconnected));
            }
            State::Idle | State::Asking(_) => self.end_errand(Outcome::NotDone(Error::Disconnected)),
        }
        self.channel.reset();
        self.scope.begin_again();
        self.history.answer_lost();
        self.unsaved.iter_mut().for_each(|unsaved| unsaved.confirm = None);
    }

    /// The request goes ahead of the next poll. No part of it is sent at or after `send_by`.
    pub fn submit(&mut self, request: Request, send_by: Time) -> Result<(), SubmitError> {
        let first = Step::first_of(request);
        if self.config.read_only && first.function() != function::READ {
            return Err(SubmitError::ReadOnly);
        }
        if self.errand.is_some() || self.outputs.iter().any(|output| matches!(output, Output::Outcome(_))) {
            return Err(SubmitError::Busy);
        }
        self.errand = Some(Errand { next: Some(first), send_by, is_withdrawn: false });
        Ok(())
    }

    /// Sends no more of the submitted request. Its outcome says whether that was in time.
    pub fn withdraw(&mut self) {
        match &mut self.errand {
            Some(Errand { next: None, is_withdrawn, .. }) => *is_withdrawn = true,
            _ => self.end_errand(Outcome::NotDone(Error::Withdrawn)),
        }
    }

    /// Lets the outstation forget what was in a report. Reports are confirmed in order, however they are saved.
    pub fn saved(&mut self, now: Time, receipt: Receipt) {
        if let Some(unsaved) = self.unsaved.iter_mut().find(|unsaved| unsaved.receipt == receipt.0) {
            unsaved.is_saved = true;
        }
        while let Some(saved) = self.unsaved.pop_front_if(|unsaved| unsaved.is_saved) {
            if let Some(confirm) = saved.confirm {
                self.channel.send(&confirm.bytes());
                self.history.confirm_sent();
            }
        }
        if let (State::Asking(exchange), true) = (&mut self.state, self.unsaved.is_empty()) {
            exchange.deadline.get_or_insert(now + self.config.response_timeout);
        }
    }

    /// Goes on without confirming a report that ended its answer. The outstation keeps its events and sends them again,
    /// as repeats. So call [`Master::saved`] for a later report only once these events are saved too.
    pub fn leave_unconfirmed(&mut self, now: Time, receipt: Receipt) {
        if let Some(unsaved) = self.unsaved.iter_mut().find(|unsaved| unsaved.receipt == receipt.0) {
            unsaved.confirm = None;
        }
        self.saved(now, receipt);
    }

    /// No request is sent until every output has been taken, so the user always acts on the latest news.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// The earliest that the outstation's clock can read at `now`, going by the stamps since its last step or restart.
    pub fn clock_at_least(&self, now: Time) -> Option<Stamp> {
        self.history.clock_at_least(now)
    }

    fn end_errand(&mut self, outcome: Outcome) {
        if self.errand.take().is_some() {
            self.outputs.push_back(Output::Outcome(outcome));
        }
    }

    /// The next request, and when it is due.
    fn next_task(&self, now: Time) -> Option<(Task, Time)> {
        if !matches!(self.state, State::Idle) || !self.unsaved.is_empty() || !self.outputs.is_empty() {
            return None;
        }
        let chores = &self.chores;
        Some(match self.errand.and_then(|errand| errand.next) {
            // A read can show that this is the wrong outstation, before anything is written to it.
            Some(step) if step.is_sequel() || step.function() == function::READ => {
                (Task::Errand(step), Time(0))
            }
            _ if chores.must_disable_unsolicited => (Task::DisableUnsolicited, chores.not_before),
            _ if chores.must_clear_restart => (Task::ClearRestart, chores.not_before),
            Some(step) => (Task::Errand(step), Time(0)),
            None => {
                let is_due = !self.history.is_whole() || chores.integrity_at <= now;
                (
                    Task::Poll { is_integrity: is_due && self.scope.may_read_values() },
                    chores.poll_at.max(chores.not_before),
                )
            }
        })
    }

    fn ask(&mut self, now: Time, task: Task) {
        let sequence = self.sequence;
        self.sequence = sequence.next();
        self.channel.take_noise();
        self.channel.send(&task.request(now, sequence, &self.scope));
        let deadline = Some(now + self.config.response_timeout);
        self.state = State::Asking(Exchange { task, asked_at: now, sequence, is_first: true, deadline });
        match task {
            Task::Poll { is_integrity } => {
                self.chores.poll_at = now + self.config.poll_period;
                if is_integrity {
                    self.chores.integrity_at = now + self.config.integrity_period;
                    self.history.integrity_poll_sent();
                }
            }
            Task::Errand(step) => {
                self.errand.as_mut().expect("the step is this errand's").next = None;
                if step.sets_clock() {
                    self.history.clock_set();
                }
            }
            Task::DisableUnsolicited | Task::ClearRestart => {}
        }
    }

    fn handle_response(&mut self, now: Time, mut response: Response) {
        let head = response.head;
        if self.unsaved.len().max(self.outputs.len()) >= MAX_BACKLOG {
            return self.history.answer_lost();
        }
        if head.is_unsolicited {
            self.report(now, &mut response, None, false);
            if let Some(flaw) = response.flaw {
                self.outputs.push_back(Output::Failed(flaw.into()));
            }
            return;
        }
        let exchange = match self.state {
            State::Asking(exchange)
                if (exchange.sequence, exchange.is_first) == (head.sequence, head.is_first) =>
            {
                exchange
            }
            // It answers a request that was given up on. Its events are not confirmed, so they will come again.
            _ => return,
        };
        self.sequence = head.sequence.next();
        let poll = match exchange.task {
            Task::Poll { is_integrity } => Some(Poll { asked_at: exchange.asked_at, is_integrity }),
            _ => None,
        };
        let is_unreadable = response.flaw.is_some_and(|flaw| flaw != ParseError::SecureAuthentication);
        let is_given_up = is_unreadable && poll.is_some() && self.scope.is_clearing();
        self.report(now, &mut response, poll, is_given_up);
        match response.flaw.filter(|_| !is_given_up) {
            Some(_) if is_unreadable && self.go_round(exchange.task) => self.state = State::Idle,
            Some(flaw) => self.fail(now, exchange.task, flaw.into()),
            None if head.is_final => self.finish(now, exchange, response),
            None if poll.is_none() => self.fail(now, exchange.task, Error::WrongAnswer),
            None => {
                let deadline = (!head.wants_confirm).then_some(now + self.config.response_timeout);
                self.state = State::Asking(Exchange {
                    sequence: self.sequence,
                    is_first: false,
                    deadline,
                    ..exchange
                });
            }
        }
    }

    /// Returns whether the task will be done in another way.
    fn go_round(&mut self, task: Task) -> bool {
        match (task, &mut self.errand) {
            (Task::Poll { .. }, _) => self.scope.go_round_in_poll(),
            (Task::Errand(step @ Step::ReadValues), Some(errand)) if self.scope.go_round_in_values() => {
                errand.next = Some(step);
                true
            }
            _ => false,
        }
    }

    /// What is given up is confirmed, though it could not be read.
    fn report(&mut self, now: Time, response: &mut Response, poll: Option<Poll>, is_given_up: bool) {
        let report = self.history.take_in(now, response, poll);
        if report.gaps.contains(&Gap::Restart) && !self.config.read_only {
            self.chores.must_disable_unsolicited = true;
            self.chores.must_clear_restart = true;
        }
        if response.head.is_final && report.iin.has(Iin::EVENTS_WAITING) && !report.events.is_empty() {
            self.chores.poll_at = now;
        }
        let confirm = (response.head.wants_confirm && (response.flaw.is_none() || is_given_up))
            .then(|| response.head.confirm());
        let has_news = !(report.gaps.is_empty() && report.events.is_empty() && report.values.is_empty());
        if has_news || poll.is_some() || confirm.is_some() {
            let receipt = self.next_receipt;
            self.next_receipt += 1;
            self.unsaved.push_back(Unsaved { receipt, is_saved: false, confirm });
            self.outputs.push_back(Output::Report(report, Receipt(receipt)));
        }
    }

    fn finish(&mut self, now: Time, exchange: Exchange, response: Response) {
        self.state = State::Idle;
        let iin = response.iin;
        match exchange.task {
            // An outstation that rejects this has no unsolicited responses to turn off.
            Task::DisableUnsolicited => self.chores.must_disable_unsolicited = false,
            // If the bit won't clear, it is lived with, as a read-only master does.
            Task::ClearRestart => self.chores.must_clear_restart = false,
            Task::Poll { .. } if iin.has(Iin::REJECTED) => {
                self.fail(now, exchange.task, Error::Rejected { function: function::READ, iin });
            }
            Task::Poll { .. } => self.scope.poll_ended(!response.objects.events.is_empty()),
            Task::Errand(step) => {
                let errand = self.errand.as_mut().expect("an errand lasts until its step is answered");
                match step.answered(exchange.asked_at, now, response) {
                    Progress::Next(_) if errand.is_withdrawn => {
                        self.end_errand(Outcome::NotDone(Error::Withdrawn))
                    }
                    Progress::Next(next) => errand.next = Some(next),
                    Progress::Ended(outcome) => self.end_errand(outcome),
                }
            }
        }
    }

    fn fail(&mut self, now: Time, task: Task, error: Error) {
        self.state = State::Idle;
        if let Task::Errand(step) = task {
            self.end_errand(step.cut_short(error));
        }
        self.outputs.push_back(Output::Failed(error));
        self.history.answer_lost();
        self.scope.begin_again();
        // Clearing waits until the bit is seen again, since by then it may stand for another restart.
        self.chores.must_clear_restart = false;
        self.chores.must_disable_unsolicited = !self.config.read_only;
        self.chores.not_before = now + self.config.poll_period;
    }

    fn answer_due_at(&self) -> Option<Time> {
        match self.state {
            State::Asking(exchange) => exchange.deadline,
            State::Disconnected | State::Idle => None,
        }
    }

    fn errand_lapses_at(&self) -> Option<Time> {
        self.errand.filter(|errand| errand.next.is_some()).map(|errand| errand.send_by)
    }
}

impl Station for Master {
    fn handle_bytes(&mut self, now: Time, bytes: &[u8]) {
        if matches!(self.state, State::Disconnected) {
            return;
        }
        for received in self.channel.receive(bytes) {
            if let Received::Fragment(fragment) = received
                && let Some(response) = Response::parse(&fragment)
            {
                self.handle_response(now, response);
            }
        }
    }

    fn handle_timeout(&mut self, now: Time) {
        if let State::Asking(exchange) = self.state
            && self.answer_due_at().is_some_and(|at| at <= now)
        {
            let noise = self.channel.take_noise();
            self.fail(now, exchange.task, Error::NoAnswer { noise });
        }
        if self.errand_lapses_at().is_some_and(|at| at <= now) {
            self.end_errand(Outcome::NotDone(Error::TooLate));
        }
    }

    fn poll_transmit(&mut self, now: Time) -> Option<Vec<u8>> {
        let has_lapsed = self.errand_lapses_at().is_some_and(|at| at <= now);
        if let Some((task, _)) = self.next_task(now).filter(|&(_, due)| due <= now && !has_lapsed) {
            self.ask(now, task);
        }
        self.channel.take_unsent()
    }

    fn poll_timeout(&self) -> Option<Time> {
        let next_request_at = self.next_task(Time(0)).map(|(_, due)| due);
        [self.answer_due_at(), self.errand_lapses_at(), next_request_at].into_iter().flatten().min()
    }
}

impl Task {
    fn request(self, now: Time, sequence: Sequence, scope: &Scope) -> Vec<u8> {
        let (function, objects) = match self {
            Task::DisableUnsolicited => (function::DISABLE_UNSOLICITED, event_classes()),
            Task::ClearRestart => (
                function::WRITE,
                vec![group::INDICATIONS, 1, 0x00, group::RESTART_BIT, group::RESTART_BIT, 0],
            ),
            Task::Poll { is_integrity: false } => (function::READ, scope.events()),
            // Events first, so that none is older than the value before it.
            Task::Poll { is_integrity: true } => (function::READ, [scope.events(), scope.values()].concat()),
            Task::Errand(step) => {
                let mut objects = Vec::new();
                step.write_objects(now, scope, &mut objects);
                (step.function(), objects)
            }
        };
        [&Head::new(function, sequence).bytes()[..], &objects].concat()
    }
}

impl From<ParseError> for Error {
    fn from(flaw: ParseError) -> Error {
        match flaw {
            ParseError::SecureAuthentication => Error::SecureAuthentication,
            _ => Error::Unreadable(flaw),
        }
    }
}

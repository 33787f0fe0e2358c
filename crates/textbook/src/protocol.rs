//! One controller's step.

use crate::attempt::{Attempt, Progress, Purpose, locks_on};
use crate::cells::Cells;
use crate::limit::Limit;
use crate::mechanism::Mechanism;
use crate::orders::CLOSE_WITHIN;
use crate::picture::Picture;
use crate::plan::{self, Patience};
use crate::polls::{Polls, Scene};
use crate::refusal;
use crate::words::{Detail, Draw, Hold, Reply, Standing, Word};
use larkspur_grid::{NeighbourIx, Position, Reason, Side, Slice};
use larkspur_mesh::{
    Asked, Command, Effect, Flag, Incarnation, Inputs, Order, OrderId, Pace, Protocol, Reading, Refusal, Time,
};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// How long a cell has been dark when a tie stops waiting for verdicts, and for other ties, and when it is refused.
const VERDICTS_WITHIN: Duration = Duration::from_millis(1_500);
const OTHER_TIES_WITHIN: Duration = Duration::from_millis(5_000);
const REFUSE_AFTER: Duration = Duration::from_millis(4_000);
/// The rest after an attempt that failed for anything but its backup.
const BLOCKED_FOR: Duration = Duration::from_millis(200);

/// See [`crate::Textbook`] and [`crate::OnePass`].
#[derive(Clone, Debug)]
pub struct Poller<const POLLS_FIRST: bool> {
    pub(crate) cells: Cells,
    pub(crate) mechanism: Mechanism,
    pub(crate) attempt: Option<Attempt>,
    pub(crate) orders: VecDeque<(OrderId, Order, Time)>,
    pub(crate) close_failed: Option<Reason>,
    pub(crate) hold: Option<Hold>,
    /// The side that this switch last fed, until something else feeds it.
    pub(crate) fed: Option<Side>,
    polls: Polls,
    attempts: u16,
    /// The side and the count of voltage changes of the last outage that it polled.
    polled: Option<(Side, u32)>,
    limit: Option<Limit>,
    rest_until: Time,
    standings: [Standing; 2],
    dark_since: [Option<Time>; 2],
    refused: [Option<Reason>; 2],
    /// The count of voltage changes at the last word of a repair.
    repaired: [Option<u32>; 2],
    pub(crate) reading: Option<Reading>,
}

impl<const POLLS_FIRST: bool> Protocol for Poller<POLLS_FIRST> {
    type Signal = Vec<Word>;
    type Detail = Detail;

    fn start(slice: Arc<Slice>, _: Incarnation, now: Time) -> Self {
        Self {
            mechanism: Mechanism::new(slice.edge().normal),
            cells: Cells::new(slice),
            attempt: None,
            orders: VecDeque::new(),
            close_failed: None,
            hold: None,
            fed: None,
            polls: Polls::default(),
            attempts: 0,
            polled: None,
            limit: None,
            rest_until: now,
            standings: Default::default(),
            dark_since: [None; 2],
            refused: [None; 2],
            repaired: [None; 2],
            reading: None,
        }
    }

    fn hear(&mut self, from: NeighbourIx, _: Incarnation, words: Vec<Word>) {
        self.cells.hear(from, words);
    }

    fn order(&mut self, now: Time, id: OrderId, order: Order, _: Asked) {
        if let (Order::Repaired(side), Some(reading)) = (order, self.reading) {
            self.repaired[side] = Some(reading.sides[side].changes).filter(|_| !reading.sides[side].live);
        }
        self.orders.push_back((id, order, now));
    }

    fn step(&mut self, inputs: &Inputs<'_, Detail>, effects: &mut Vec<Effect>) -> Pace {
        let (now, reading) = (inputs.now, &inputs.reading);
        self.sense(inputs);
        self.locate(reading, effects);
        self.serve_orders(now, reading, effects);
        self.restore(inputs);
        self.run_polls(now, reading, effects);
        if self.close_failed.is_some() {
            self.serve_orders(now, reading, effects);
        }
        if self.polls.must_open || self.standings.contains(&Standing::Lost) {
            self.mechanism.command(now, Position::Open, effects);
        }
        self.refuse(inputs, effects);
        let alert =
            Side::BOTH.into_iter().any(|side| !reading.sides[side].live && self.refused[side].is_none());
        Pace { wake: self.wake(now), alert, caught_up: self.cells.is_caught_up(), ..Pace::default() }
    }

    fn signal(&self, to: NeighbourIx) -> Vec<Word> {
        let Some(reading) = &self.reading else { return Vec::new() };
        let (cells, scene) = (&self.cells, self.scene(reading));
        // Breakers talk of their source only if it has a capacity, and then only to and from its clerk.
        let talks = |&side: &Side| {
            let keeps_books =
                cells.capacity_kw(side).is_some() && cells.clerk(side).is_none_or(|clerk| clerk == to);
            cells.slice.neighbours[to].shares[side] && (!cells.is_source(side) || keeps_books)
        };
        let word = |side: Side| {
            let asked = self.polls.asked[side].iter().filter(|(only, _)| only.is_none_or(|only| only == to));
            let answered = self.polls.answered[side].iter().filter(|&&(asker, ..)| asker == to);
            let is_clerk = cells.is_source(side) && cells.clerk(side).is_none();
            Word {
                cell: cells.cell(side).key,
                live: reading.sides[side].live,
                changes: reading.sides[side].changes,
                flag: reading.sides[side].flag.filter(|_| !reading.sides[side].live),
                repaired: self.repaired[side] == Some(reading.sides[side].changes),
                draw: if is_clerk { Draw::Unknown } else { scene.draw(side) },
                polls: asked.map(|(_, poll)| poll.clone()).collect(),
                replies: answered.map(|&(_, id, reply)| (id, reply)).collect(),
            }
        };
        Side::BOTH.into_iter().filter(talks).map(word).collect()
    }

    fn detail(&self) -> Detail {
        let limit_kw = self.limit.map(|limit| limit.kw);
        Detail { sides: self.standings, hold: self.hold, stuck: self.mechanism.is_stuck(), limit_kw }
    }

    fn why_dark(&self, side: Side) -> Option<Refusal> {
        self.refused[side].map(refusal::in_words)
    }
}

impl<const POLLS_FIRST: bool> Poller<POLLS_FIRST> {
    fn scene<'a>(&'a self, reading: &'a Reading) -> Scene<'a> {
        Scene { cells: &self.cells, reading, mechanism: &self.mechanism, hold: self.hold }
    }

    fn sense(&mut self, inputs: &Inputs<'_, Detail>) {
        let (now, reading) = (inputs.now, inputs.reading);
        self.cells.observe(now, &reading.sides, inputs.silent);
        let was_closed = self.mechanism.position == Position::Closed;
        self.mechanism.observe(now, &reading);
        let dark = self.dark_side(&reading);
        self.limit.take_if(|limit| Some(limit.dark) != dark);
        for side in Side::BOTH {
            let live = reading.sides[side].live;
            self.dark_since[side] = if live { None } else { self.dark_since[side].or(Some(now)) };
            let is_open = self.mechanism.position == Position::Open;
            // The neighbours' draws lag a change of supply, so the side that its own opening darkens overrules them.
            let is_fed = if is_open {
                was_closed && dark == Some(side)
            } else {
                live && matches!(self.cells.beyond(side), Draw::Kw(_))
                    && self.cells.beyond(side.other()) == Draw::Source
            };
            if is_fed {
                self.fed = Some(side);
            } else if live && is_open {
                self.fed.take_if(|fed| *fed == side);
            }
        }
        // The commands that set the tag may still be on their way, so only a hold that is new overrules what was set.
        let is_new = reading.hold.is_some_and(|hold| hold.cause.is_uncommanded())
            && self.reading.is_some_and(|last| last.hold != reading.hold);
        let is_held = self.hold.is_some() || reading.handle_down || is_new;
        self.hold = is_held.then_some(Hold { fed: self.fed });
        self.reading = Some(reading);
    }

    fn locate(&mut self, reading: &Reading, effects: &mut Vec<Effect>) {
        for side in Side::BOTH {
            let flagged_into = reading.sides[side].flag == Some(Flag::Into);
            let standing = match self.cells.verdict(side, reading.sides[side]) {
                Some(Standing::Lost) => Standing::Lost,
                _ if !reading.sides[side].live && self.cells.is_apart(side) => Standing::Apart,
                _ if reading.sides[side].live && self.cells.is_cut_off(side) => Standing::CutOff,
                None if flagged_into => Standing::Suspect,
                _ => Standing::Sound,
            };
            if flagged_into && standing == Standing::Lost && self.standings[side] != standing {
                effects.push(Effect::Located(self.cells.edge().ends[side]));
            }
            let own = reading.sides[side];
            let is_repaired =
                self.repaired[side] == Some(own.changes) || self.cells.is_said_repaired(side, own);
            if flagged_into && standing == Standing::Lost && is_repaired {
                effects.extend([
                    Effect::Command(Command::ResetFlag(side, own.changes)),
                    Effect::Cleared(self.cells.edge().ends[side]),
                ]);
            }
            self.standings[side] = standing;
        }
    }

    /// The section that a close would feed.
    pub(crate) fn dark_side(&self, reading: &Reading) -> Option<Side> {
        let is_it = |&side: &Side| !reading.sides[side].live && reading.sides[side.other()].live;
        Side::BOTH.into_iter().filter(|&side| !self.cells.is_source(side)).find(is_it)
    }

    fn restore(&mut self, inputs: &Inputs<'_, Detail>) {
        let (now, reading) = (inputs.now, &inputs.reading);
        let is_free =
            self.attempt.is_none() && self.orders.is_empty() && self.hold.is_none() && self.rest_until <= now;
        let Some(dark) = self.dark_side(reading).filter(|_| is_free && !self.mechanism.is_stuck()) else {
            return;
        };
        let is_locked = locks_on(&self.scene(reading), dark).next().is_some();
        if is_locked || self.standings[dark] == Standing::Lost || !self.mechanism.rests_at(Position::Open) {
            return;
        }
        let outage = Some((dark, reading.sides[dark].changes));
        if POLLS_FIRST && std::mem::replace(&mut self.polled, outage) != outage {
            return self.begin_attempt(now, reading, dark, Purpose::Poll);
        }
        let patience = match now - self.dark_since[dark].unwrap_or(now) {
            waited if waited < VERDICTS_WITHIN => Patience::Fresh,
            waited if waited < OTHER_TIES_WITHIN => Patience::WithoutVerdicts,
            _ => Patience::Alone,
        };
        let slice = self.cells.slice.clone();
        let (start, own) = (usize::from(slice.edge().ends[dark]), usize::from(slice.own));
        let mut picture = Picture::new(&slice.domain, inputs.view);
        picture.details[own] = self.detail();
        if let Some(share) = plan::share(&mut picture, start, own, patience) {
            self.begin_attempt(now, reading, dark, Purpose::Restore(share));
        }
    }

    pub(crate) fn begin_attempt(&mut self, now: Time, reading: &Reading, dark: Side, purpose: Purpose) {
        self.attempts = self.attempts.wrapping_add(1);
        self.attempt =
            Some(Attempt::new(now, reading, dark, (self.cells.edge().key, self.attempts), purpose));
    }

    fn run_polls(&mut self, now: Time, reading: &Reading, effects: &mut Vec<Effect>) {
        let scene = Scene { cells: &self.cells, reading, mechanism: &self.mechanism, hold: self.hold };
        self.polls.begin(&scene, self.attempt.as_ref().map(|attempt| attempt.claim));
        let progress = self.attempt.as_mut().map(|attempt| attempt.advance(now, &scene, &mut self.polls));
        let is_over = matches!(progress, Some(Progress::Over | Progress::Answered(_)));
        if let Some(attempt) = self.attempt.take_if(|_| is_over) {
            self.polls.begin(&scene, None);
            match progress {
                Some(Progress::Answered(Reply::Blocked(reason))) if attempt.by_operator => {
                    self.close_failed = Some(reason)
                }
                Some(Progress::Answered(_)) if attempt.by_operator => {
                    self.close_failed = Some(Reason::NoCapacity)
                }
                Some(Progress::Answered(reply))
                    if let Some(limit) = Limit::after(attempt.claim.id, attempt.dark, reply) =>
                {
                    (self.limit, self.rest_until) = (Some(limit), Time(now.0 + 1));
                }
                _ => self.rest_until = now + BLOCKED_FOR,
            }
        }
        // Its own lock would count against it.
        if self.attempt.is_none()
            && self.limit.as_mut().is_some_and(|limit| limit.refresh(&scene, &mut self.polls))
        {
            self.rest_until = self.rest_until.max(Time(now.0 + 1));
        }
        self.polls.relay(&scene, self.attempt.as_ref().is_some_and(|attempt| attempt.claim.id.locks));
        if let Some(Progress::Close) = progress {
            self.mechanism.command(now, Position::Closed, effects);
        }
    }

    fn refuse(&mut self, inputs: &Inputs<'_, Detail>, effects: &mut Vec<Effect>) {
        for side in Side::BOTH {
            let is_due = self.dark_since[side].is_some_and(|since| since + REFUSE_AFTER <= inputs.now);
            let is_owed = is_due && self.standings[side] != Standing::Lost;
            let cell = self.cells.edge().ends[side];
            let picture = || Picture::new(&self.cells.slice.domain, inputs.view);
            let is_locked =
                self.attempt.as_ref().is_some_and(|attempt| attempt.dark == side && attempt.claim.id.locks)
                    || locks_on(&self.scene(&inputs.reading), side).next().is_some();
            let reason = is_owed.then(|| refusal::reason(&picture(), usize::from(cell), is_locked));
            if std::mem::replace(&mut self.refused[side], reason) != reason && self.cells.speaks_for(side) {
                effects.extend(reason.map(|reason| Effect::Refused(vec![cell], refusal::in_words(reason))));
            }
        }
    }

    fn wake(&self, now: Time) -> Option<Time> {
        let dark = self.dark_since.into_iter().flatten();
        let stages = dark
            .flat_map(|since| [VERDICTS_WITHIN, OTHER_TIES_WITHIN, REFUSE_AFTER].map(|wait| since + wait));
        let timers = [
            self.mechanism.wake(),
            self.attempt.as_ref().filter(|attempt| !attempt.is_closing()).map(|attempt| attempt.deadline),
            self.orders.front().map(|&(_, _, asked_at)| asked_at + CLOSE_WITHIN),
            Some(self.rest_until),
        ];
        stages.chain(self.cells.wakes()).chain(timers.into_iter().flatten()).filter(|&at| at > now).min()
    }
}

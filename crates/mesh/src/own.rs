//! The own switch's version: chosen above every earlier one, and told to nobody until the log has it.

use crate::gossip::hops_to_furthest;
use crate::{Action, Boot, Entry, Event, SyncToken, Time, Warning};
use larkspur_grid::{EdgeIx, Position, Slice};
use std::time::Duration;

/// How long a life waits to hear of its forerunner's version, when some neighbour has yet to vouch for it: if one
/// remembers a version, if one is there but none remembers, and if none is there.
const WAIT_WHEN_REMEMBERED: Duration = Duration::from_millis(450);
const WAIT_WHEN_FORGOTTEN: Duration = Duration::from_millis(1_300);
/// In a new network the first record has to be written after even the furthest controller started, as far as that
/// one can tell, and it is unsure by about one hop's delay for each hop.
const WAIT_FOR_EACH_HOP: Duration = Duration::from_millis(36);
const WAIT_WHEN_ALONE: Duration = Duration::from_millis(3_000);
/// Where the clock is no help: room for operations that a lost disk held and nothing else had heard of yet.
const LOST_OPERATIONS: u64 = 1_000;
const USUAL_SYNC: Duration = Duration::from_millis(20);
const RETRY_GAP: Duration = Duration::from_millis(250);
/// Leaves room to count upward from the wildest clock, disk or neighbour.
const HIGHEST_TICK: u64 = 1 << 62;

/// How much the neighbours have said since the start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Witnesses {
    None,
    Some,
    AllVouched,
}

/// A version is twice a tick, plus one if closed. A tick is a millisecond of the wall clock, or the tick before plus one.
#[derive(Clone, Debug)]
pub struct Own {
    edge: EdgeIx,
    born: Time,
    born_tick: u64,
    highest_tick: u64,
    has_watermark: bool,
    remembered: bool,
    had_company: bool,
    wait_when_forgotten: Duration,
    contacts: Option<Position>,
    /// The newest entry that this life has synced and acknowledged.
    logged: Option<Entry>,
    /// The log, or a neighbour's record from an earlier life, has a version above `logged`.
    outranked: bool,
    log: Log,
    log_failed: bool,
    warned: bool,
    shown: Option<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Log {
    Settling,
    Idle,
    Appending { since: Time },
    Synced(Entry),
    RetryAt(Time),
}

impl Own {
    pub fn new(slice: &Slice, boot: &Boot, now: Time) -> Self {
        Self {
            edge: slice.own,
            born: now,
            born_tick: boot.wall_clock_us / 1000 + 1,
            highest_tick: boot.logged.map_or(0, |entry| entry.version / 2).min(HIGHEST_TICK),
            has_watermark: false,
            remembered: false,
            had_company: false,
            wait_when_forgotten: (WAIT_FOR_EACH_HOP * hops_to_furthest(slice))
                .clamp(WAIT_WHEN_FORGOTTEN, WAIT_WHEN_ALONE),
            contacts: None,
            logged: None,
            outranked: false,
            log: Log::Settling,
            log_failed: false,
            warned: false,
            shown: None,
        }
    }

    /// A neighbour holds this version, from an earlier life.
    pub fn hear_earlier_life(&mut self, version: u64) {
        self.outranked |= (self.highest_tick..HIGHEST_TICK).contains(&(version / 2));
        self.remembered |= version > 0;
        self.stay_above(version);
    }

    /// This life takes no version so low.
    pub fn predates_life(&self, version: u64) -> bool {
        (1..self.born_tick).contains(&(version / 2))
    }

    pub fn read_watermark(&mut self, version: u64) {
        self.has_watermark = version > 0;
        self.stay_above(version);
    }

    /// An earlier life took this version, and perhaps a few more.
    fn stay_above(&mut self, version: u64) {
        let tick = (version / 2).min(HIGHEST_TICK);
        if tick > self.highest_tick {
            self.highest_tick = if tick < self.born_tick { tick } else { tick + LOST_OPERATIONS };
        }
    }

    pub fn meet_newcomer(&mut self) {
        self.had_company = true;
    }

    pub fn synced(&mut self, token: SyncToken) {
        (self.log, self.log_failed, self.warned) = (Log::Synced(token.0), false, false);
    }

    pub fn failed(&mut self, now: Time, _token: SyncToken) {
        (self.log, self.log_failed) = (Log::RetryAt(now + RETRY_GAP), true);
    }

    /// `at_rest` is None while the contacts travel.
    pub fn poll(
        &mut self,
        now: Time,
        at_rest: Option<Position>,
        witnesses: Witnesses,
        actions: &mut Vec<Action>,
    ) {
        self.contacts = at_rest.or(self.contacts);
        if self.log_failed && !std::mem::replace(&mut self.warned, true) {
            actions.push(Action::Event(Event::Warning(Warning::LogFailed)));
        }
        if let Log::Synced(entry) = self.log {
            self.log = Log::Idle;
            // A position that the contacts have already left stays in the log, and goes no further.
            if self.contacts == Some(entry.position) {
                self.logged = Some(entry);
                actions.push(Action::Event(Event::Ack(entry)));
            } else {
                self.outranked = true;
            }
        }
        self.had_company |=
            self.is_settling() && witnesses != Witnesses::None && now < self.born + WAIT_WHEN_ALONE;
        if self.next_wake(witnesses) <= now {
            self.log = Log::Idle;
        }
        let wants_entry = !self.is_logged() || self.outranked || self.log_failed;
        if let Some(position) = at_rest.filter(|_| wants_entry && self.log == Log::Idle) {
            let clock_tick = self.born_tick + (now - self.born).as_millis() as u64;
            self.highest_tick = clock_tick.max(self.highest_tick + 1);
            let version = 2 * self.highest_tick + u64::from(position == Position::Closed);
            (self.log, self.outranked) = (Log::Appending { since: now }, false);
            actions.push(Action::Append(SyncToken(Entry { position, version })));
        }
        let shown = self.logged.filter(|_| self.is_logged());
        if std::mem::replace(&mut self.shown, shown) != shown {
            actions.push(Action::Event(match shown {
                Some(Entry { position, version }) => Event::View { edge: self.edge, position, version },
                None => Event::Unsure(self.edge),
            }));
        }
    }

    /// The newest acknowledged entry has the contacts' position.
    pub fn is_logged(&self) -> bool {
        self.logged.is_some_and(|entry| Some(entry.position) == self.contacts)
    }

    /// It is logged, and so is any position that the contacts took and left again.
    pub fn is_durable(&self) -> bool {
        self.is_logged() && self.log == Log::Idle
    }

    pub fn logged(&self) -> Option<Entry> {
        self.logged
    }

    pub fn shown(&self) -> Option<Entry> {
        self.shown
    }

    pub fn log_failed(&self) -> bool {
        self.log_failed
    }

    /// A move changes the protocol's detail too. It waits a moment for the sync, so that one record carries both.
    pub fn withholds_until(&self) -> Time {
        if let Log::Appending { since } = self.log { since + USUAL_SYNC } else { Time(0) }
    }

    pub fn is_settling(&self) -> bool {
        self.log == Log::Settling
    }

    /// Neighbours were there from the start or have just started, and none has heard of this switch.
    pub fn is_forgotten(&self) -> bool {
        self.had_company && !self.remembered
    }

    pub fn next_wake(&self, witnesses: Witnesses) -> Time {
        match (self.log, witnesses) {
            (Log::RetryAt(at), _) => at,
            (Log::Settling, Witnesses::AllVouched) => self.born,
            (Log::Settling, _) if self.remembered && self.has_watermark => self.born,
            (Log::Settling, _) if self.remembered => self.born + WAIT_WHEN_REMEMBERED,
            (Log::Settling, Witnesses::Some) => self.born + self.wait_when_forgotten,
            (Log::Settling, Witnesses::None) => self.born + WAIT_WHEN_ALONE,
            _ => Time::NEVER,
        }
    }
}

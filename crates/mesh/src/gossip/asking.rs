//! The round trip to the owners, for the records that the neighbours can't vouch for.
//!
//! A controller asks by putting in its own record the stamp that a record must pass, and each owner whose record
//! doesn't pass it writes a new one. The ask stands until it is met, and one answer serves every asker.

use crate::Time;
use crate::pacing::{ANSWER_GAP, FIRST_ASK_AFTER, LAST_RESORT_ASK_AFTER, SPARE_FOR_ANSWERS, VOUCH_WITHIN};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Asking {
    born: Time,
    /// When the first record came that proved nothing.
    doubted_at: Time,
    expects_vouches: bool,
    /// The highest stamp that anyone has asked the owners to pass.
    wanted: u64,
    /// The spare time that came with that ask.
    spare_left: Duration,
    wrote_at: Time,
}

impl Asking {
    pub fn new(born: Time) -> Self {
        Self {
            born,
            doubted_at: Time::NEVER,
            expects_vouches: false,
            wanted: 0,
            spare_left: Duration::ZERO,
            wrote_at: Time(0),
        }
    }

    /// Switches have joined the domain, and the neighbours get their time to vouch for them.
    pub fn await_vouches_again(&mut self, now: Time) {
        self.doubted_at = now;
    }

    pub fn heard_unproved(&mut self, now: Time) {
        self.doubted_at = self.doubted_at.min(now);
    }

    /// Every neighbour is running, so they will vouch for the view unless one of them is kept from it, and asks.
    pub fn expect_vouches(&mut self, now: Time) {
        self.expects_vouches |= now < self.ask_at();
    }

    /// From when unproved records are asked for.
    pub fn ask_at(&self) -> Time {
        let wait = if self.expects_vouches { LAST_RESORT_ASK_AFTER } else { FIRST_ASK_AFTER };
        (self.born + wait).max(self.doubted_at + VOUCH_WITHIN)
    }

    pub fn heard_ask(&mut self, ask: u64, spare: Duration) {
        if ask > self.wanted {
            (self.wanted, self.spare_left) = (ask, spare);
        }
    }

    /// An ask that was held up has spent its answers' time too, so they get twice what it had left.
    pub fn spare_for_answer(&self) -> Duration {
        (self.spare_left * 2).min(SPARE_FOR_ANSWERS)
    }

    /// When an own record with this stamp is to be written anew.
    pub fn answer_at(&self, stamp: u64) -> Time {
        if stamp <= self.wanted { self.wrote_at + ANSWER_GAP } else { Time::NEVER }
    }

    pub fn wrote(&mut self, now: Time) {
        self.wrote_at = now;
    }
}

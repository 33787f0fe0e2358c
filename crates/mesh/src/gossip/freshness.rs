//! The round trip to the owners, for the records that the neighbours can't vouch for.
//!
//! A controller asks by changing a number in its own record, and each owner that sees this rewrites its record.
//! The rewrite doesn't name the asker: its age proves it, so one serves everyone who started before it.

use super::record::{Ask, Haste};
use crate::Time;
use crate::pacing::{
    ANSWER_GAP, ASK_GAP, FIRST_ASK_AFTER, LAST_RESORT_ASK_AFTER, QUICK_ANSWER_GAP, QUICK_ANSWERS,
    VOUCH_WITHIN,
};

#[derive(Clone, Debug)]
pub struct Freshness {
    /// It starts from a random number, so that two lives' asks differ.
    asks: u32,
    asked_at: Option<Time>,
    ask_at: Time,
    wrote_at: Time,
    /// When the answers given so far would have ended, at one for each [`ANSWER_GAP`].
    answers_end: Time,
    answer_at: Time,
    /// Of the most pressing ask that is not yet answered.
    haste: Option<Haste>,
}

impl Freshness {
    pub fn new(random: u32) -> Self {
        Self {
            asks: random >> 4,
            asked_at: None,
            ask_at: Time::NEVER,
            wrote_at: Time(0),
            answers_end: Time(0),
            answer_at: Time::NEVER,
            haste: None,
        }
    }

    /// A new record came and proved nothing. Only this leads to an ask, so an owner that stays quiet is not asked
    /// again: it gets the ask when it can be reached, or writes a new record when it starts.
    pub fn heard_unproved(&mut self, now: Time, born: Time) {
        let allowed_at = self.asked_at.map_or(born + FIRST_ASK_AFTER, |at| at + ASK_GAP);
        self.ask_at = self.ask_at.min(allowed_at.max(now + VOUCH_WITHIN));
    }

    /// Every neighbour is running, so they will vouch for the view unless one of them is kept from it, and asks.
    pub fn expect_vouches(&mut self, born: Time) {
        self.ask_at = self.ask_at.max(born + LAST_RESORT_ASK_AFTER);
    }

    /// A new `ask` for the own record, if one is due.
    pub fn ask(&mut self, now: Time, has_unproved: bool, haste: Haste) -> Option<Ask> {
        if !has_unproved {
            self.ask_at = Time::NEVER;
        } else if self.ask_at <= now {
            (self.asks, self.asked_at, self.ask_at) = (self.asks + 1, Some(now), Time::NEVER);
            return Some(Ask { number: self.asks, haste });
        }
        None
    }

    pub fn heard_ask(&mut self, ask: Ask) {
        self.haste = self.haste.max(Some(ask.haste));
        self.answer_at = self.answer_at.min(if ask.haste == Haste::MassStart {
            self.wrote_at + ANSWER_GAP
        } else {
            (self.wrote_at + QUICK_ANSWER_GAP).max(self.answers_end.before(ANSWER_GAP * (QUICK_ANSWERS - 1)))
        });
    }

    pub fn owes_answer(&self, now: Time) -> bool {
        self.answer_at <= now
    }

    pub fn haste(&self) -> Option<Haste> {
        self.haste
    }

    /// Any new own record answers every ask heard so far.
    pub fn wrote(&mut self, now: Time) {
        if self.haste > Some(Haste::MassStart) {
            // A record that is written for other reasons can answer at any rate, and must not run up a debt.
            self.answers_end = (self.answers_end.max(now) + ANSWER_GAP).min(now + ANSWER_GAP * QUICK_ANSWERS);
        }
        (self.wrote_at, self.answer_at, self.haste) = (now, Time::NEVER, None);
    }

    pub fn next_wake(&self) -> Time {
        self.ask_at.min(self.answer_at)
    }
}

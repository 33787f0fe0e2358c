//! The newest signal for one neighbour, repeated until it is heard.

use crate::pacing::{QUICK_COPIES, repeat_gap};
use crate::wire::MAX_SIGNAL;
use crate::{Time, packing};
use serde::Serialize;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Outgoing<S> {
    newest: Option<S>,
    number: u64,
    /// Empty if there is no newest signal, or it is too large.
    bytes: Vec<u8>,
    is_heard: bool,
    copies: u8,
    sent_at: Time,
}

/// The size of a signal that no datagram can hold.
pub struct TooLarge(pub usize);

impl<S: PartialEq + Serialize> Outgoing<S> {
    pub fn new() -> Self {
        Self { newest: None, number: 0, bytes: Vec::new(), is_heard: false, copies: 0, sent_at: Time(0) }
    }

    /// Says whether the signal differs from the one before.
    pub fn set(&mut self, signal: S) -> Result<bool, TooLarge> {
        if self.newest.as_ref() == Some(&signal) {
            return Ok(false);
        }
        let bytes = packing::encode(&signal);
        (self.newest, self.number) = (Some(signal), self.number + 1);
        if bytes.len() > MAX_SIGNAL + packing::MOST_GROWTH {
            self.bytes.clear();
            return Err(TooLarge(bytes.len()));
        }
        self.bytes = bytes;
        self.start_again();
        Ok(true)
    }

    /// For a new signal, or a new life of the neighbour.
    pub fn start_again(&mut self) {
        (self.is_heard, self.copies) = (false, 0);
    }

    /// The newest signal and its number, heard or not.
    pub fn newest(&self) -> Option<(u64, &[u8])> {
        (!self.bytes.is_empty()).then_some((self.number, &self.bytes))
    }

    pub fn acknowledge(&mut self, number: u64) {
        self.is_heard |= number == self.number;
    }

    pub fn is_unheard(&self) -> bool {
        !self.is_heard && !self.bytes.is_empty()
    }

    pub fn is_unsent(&self) -> bool {
        self.is_unheard() && self.copies == 0
    }

    pub fn repeat_at(&self, least_gap: Duration, queueing: Duration, has_twin: bool) -> Time {
        let gap = repeat_gap(self.copies).max(least_gap);
        match self.copies {
            1 if has_twin => self.sent_at,
            ..QUICK_COPIES => self.sent_at + gap,
            _ => self.sent_at + gap.max(queueing),
        }
    }

    pub fn send(&mut self, now: Time) -> Option<(u64, &[u8])> {
        (self.copies, self.sent_at) = (self.copies.saturating_add(1), now);
        self.newest()
    }
}

//! Whether a neighbour still answers, and when to ask it again.

use crate::pacing::*;
use crate::{SILENT_AFTER, Time};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Watch {
    /// When the latest round trip began.
    reached_at: Time,
    heard_at: Time,
    /// Since the last answer.
    asks: u8,
    /// When the first of their answers should have set out.
    due_at: Time,
    last_asked_at: Time,
    /// In 256ths: how much longer than the least this end waits before a probe.
    stagger: u16,
    leads: bool,
    /// How much longer than usual a round trip takes.
    queueing: Duration,
    /// How far behind the neighbour's radio was when it last spoke.
    backlog: Duration,
    /// See [`crate::radio::Radio::drag`]. Zero on a fiber.
    pub drag: Duration,
}

impl Watch {
    /// One probe and its answer satisfy both ends, so the end that doesn't lead waits longer and seldom probes.
    pub fn new(now: Time, leads: bool, random: u8) -> Self {
        let stagger = if leads { u16::from(random / 2) } else { 224 };
        Self {
            reached_at: now,
            heard_at: now,
            asks: 0,
            due_at: now,
            last_asked_at: now,
            stagger,
            leads,
            queueing: Duration::ZERO,
            backlog: Duration::ZERO,
            drag: Duration::ZERO,
        }
    }

    /// The answer may wait for `leisure`.
    pub fn asked(&mut self, now: Time, leisure: Duration) {
        self.due_at = if self.asks == 0 { now + leisure } else { self.due_at.min(now + leisure) };
        self.asks = self.asks.saturating_add(1);
        self.last_asked_at = now;
    }

    /// How much longer than usual an answer takes.
    pub fn queueing(&self) -> Duration {
        self.queueing + self.backlog * BACKLOGS_TO_ANSWER
    }

    pub fn heard(&mut self, now: Time, backlog: Duration) {
        (self.heard_at, self.backlog) = (now, backlog);
    }

    pub fn answered(&mut self, reached_at: Time, queueing: Duration) {
        (self.reached_at, self.asks, self.queueing) = (reached_at, 0, queueing);
    }

    /// When the neighbour fell silent, or will if nothing more happens.
    pub fn silent_at(&self) -> Time {
        if self.asks < ASKS_BEFORE_SILENT {
            return Time::NEVER;
        }
        (self.due_at.max(self.heard_at) + SILENT_AFTER).min(self.due_at + DEAF_AFTER)
            + self.queueing() * 2
            + self.drag * DRAGS_WHEN_GONE
    }

    /// The same, on less evidence: enough to send records round it.
    pub fn stalled_at(&self, round_trip: Duration) -> Time {
        if self.asks < 2 {
            return Time::NEVER;
        }
        let overdue = (round_trip * STALLED_AFTER_TRIPS).max(STALLED_AFTER);
        (self.due_at.max(self.heard_at) + overdue).min(self.silent_at())
    }

    /// On a slow radio a neighbour that has probably gone is sent only what is short.
    pub fn is_worth_air(&self) -> bool {
        self.silence() < ABSENT_AFTER && (self.drag.is_zero() || !self.seems_gone())
    }

    fn seems_gone(&self) -> bool {
        self.asks >= ASKS_BEFORE_SILENT - 1
            && self.last_asked_at > self.heard_at + self.drag * DRAGS_WHEN_GONE
    }

    /// It has been asked again since it fell silent.
    pub fn is_silent(&self) -> bool {
        self.last_asked_at > self.silent_at()
    }

    pub fn reached_at(&self) -> Time {
        self.reached_at
    }

    /// A bypass that isn't in use says hello a few times, and then leaves it to the peer.
    pub fn idle_hello_at(&self) -> Time {
        if self.asks < ASKS_BEFORE_SILENT { self.last_asked_at + BYPASS_HELLO_GAP } else { Time::NEVER }
    }

    /// How long nothing at all had come from it when it was last asked.
    pub fn silence(&self) -> Duration {
        self.last_asked_at - self.silent_at().max(self.heard_at)
    }

    /// No repeat of anything comes sooner than this after the copy before.
    pub fn least_gap(&self) -> Duration {
        let gap = if !self.is_silent() {
            Duration::ZERO
        } else if self.silence() < GONE_AFTER {
            SILENT_GAP
        } else {
            GONE_GAP
        };
        gap.max(self.drag * if self.seems_gone() { DRAGS_WHEN_GONE } else { DRAGS_TO_ANSWER })
    }

    pub fn hello_at(&self, ever_heard: bool) -> Time {
        let gap = match self.asks {
            asks if ever_heard => repeat_gap(asks).max(self.least_gap()),
            asks @ ..=3 => repeat_gap(asks),
            ..=ASKS_BEFORE_SILENT => CONGESTED_GAP,
            _ => UNKNOWN_GAP,
        };
        self.last_asked_at + gap.max(self.queueing()).max(self.drag * DRAGS_TO_ANSWER)
    }

    /// When the first answer that is owed should have come, if it takes `patience` as a rule.
    pub fn overdue_at(&self, patience: Duration) -> Time {
        if self.asks > 0 { self.due_at + patience } else { Time::NEVER }
    }

    /// An answer then asks for one too. Otherwise two ends that are out of step would each probe the other for good.
    pub fn is_stale(&self, now: Time) -> bool {
        self.asks == 0 && self.reached_at + self.queueing() * 2 + IDLE_PROBE_GAP / 2 <= now
    }

    /// From when a probe goes if the controller is awake anyway.
    pub fn probe_ripe_at(&self, has_turn: bool) -> Time {
        if has_turn && self.asks == 0 {
            self.reached_at + self.queueing() * 2 + IDLE_PROBE_GAP
        } else {
            Time::NEVER
        }
    }

    /// When to probe, if nothing else is waiting for an answer. One takes `patience` as a rule.
    ///
    /// The end that heard last `has_turn`: only its probe ends a round trip for the other end too.
    pub fn probe_at(&self, alert: bool, watchful: bool, has_turn: bool, patience: Duration) -> Time {
        let gap = match self.asks {
            0 => {
                let staggered = |gap, spread: Duration| gap + spread * u32::from(self.stagger) / 256;
                let gap = match (alert, watchful) {
                    (true, _) => staggered(ALERT_PROBE_GAP, ALERT_PROBE_GAP),
                    (false, true) => staggered(WATCHFUL_PROBE_GAP, WATCHFUL_PROBE_SPREAD),
                    (false, false) => {
                        let wait = if has_turn { IDLE_PROBE_IN_TURN } else { IDLE_PROBE_OUT_OF_TURN };
                        IDLE_PROBE_GAP + wait + IDLE_PROBE_YIELDS * u32::from(!self.leads)
                    }
                };
                return self.reached_at + self.queueing() * 2 + gap;
            }
            1 => patience * if alert { 1 } else { 2 },
            asks => repeat_gap(asks - 1).max(self.least_gap()),
        };
        (self.last_asked_at + gap.max(self.queueing())).max(self.overdue_at(patience))
    }
}

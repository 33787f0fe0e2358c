//! Carries the moment of an order's first asking from the asker's clock to the controller's.

use crate::{clock, random};
use larkspur_mesh::{Asked, Time};
use serde::{Deserialize, Serialize};
use std::sync::LazyLock;
use std::time::Duration;

/// Two oscillators are taken to differ by no more than one part in this many.
const DRIFT_PARTS: u64 = 2000;

/// Names this process's clock. Zero is a controller's own.
static CLOCK: LazyLock<u64> = LazyLock::new(|| random::number().max(1));

/// When a person decided on an order, such as the moment of select. The order ends no protection that is newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FirstAsked(pub(super) Time);

impl FirstAsked {
    pub fn now() -> Self {
        Self(clock::steady())
    }

    pub fn ago(age: Duration) -> Self {
        Self(clock::steady().before(age))
    }
}

/// Three moments on the caller's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dates {
    pub clock: u64,
    pub asked: Time,
    pub ticket_came: Time,
    pub sent: Time,
}

impl Dates {
    pub fn new(FirstAsked(asked): FirstAsked, ticket_came: Time, sent: Time) -> Self {
        Self { clock: *CLOCK, asked, ticket_came, sent }
    }

    /// The ticket was issued before it came, and the call was sent before it arrived, however long either took.
    pub fn on_own_clock(self, ticket_issued: Time, arrived: Time) -> Asked {
        let drift = |one: Time, other: Time| Duration::from_micros(one.0.abs_diff(other.0) / DRIFT_PARTS);
        let Self { clock, asked, ticket_came, sent } = self;
        let earliest = (ticket_issued + (asked - ticket_came)).before(ticket_came - asked);
        Asked {
            earliest: earliest.before(drift(asked, ticket_came)),
            latest: arrived.before(sent - asked) + drift(asked, sent),
            clock,
            stamp: asked,
        }
    }
}

//! Carries the moment of an order's first asking from the asker's clock to the controller's.

use larkspur_files::random;
use larkspur_mesh::{Asked, Incarnation, Time};
use larkspur_port::clock;
use serde::{Deserialize, Serialize};
use std::sync::LazyLock;
use std::time::Duration;

/// Two oscillators are taken to differ by no more than one part in this many.
const DRIFT_PARTS: u64 = 2000;

/// Names this process's clock. Zero is a controller's own.
static CLOCK: LazyLock<u64> = LazyLock::new(|| random::number().max(1));

/// When a person decided on an order, such as the moment of select. The order ends no protection that is newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FirstAsked {
    moment: Time,
    /// An earlier call may have given the order's id.
    pub(crate) may_repeat: bool,
    is_selected: bool,
}

impl FirstAsked {
    pub fn now() -> Self {
        Self::at(clock::steady())
    }

    pub(crate) fn at(moment: Time) -> Self {
        Self { moment, may_repeat: false, is_selected: false }
    }

    pub(crate) fn repeated(self) -> Self {
        Self { may_repeat: true, ..self }
    }

    pub fn ago(age: Duration) -> Self {
        let now = Self::now();
        Self { moment: now.moment.before(age), ..now }
    }

    /// For a setting that was selected at this moment, and is given later. It ends only what is older than its select,
    /// yet must outlast every order that was selected before it stood. One stamp can't say both, so it shares its
    /// clock with no other order, and the controller goes by its select and its arrival.
    pub fn selected(self) -> Self {
        Self { is_selected: true, ..self }
    }

    fn clock(self) -> u64 {
        if self.is_selected { (*CLOCK ^ self.moment.0).max(1) } else { *CLOCK }
    }

    /// In milliseconds since 1970, for another process to take up.
    pub(crate) fn wall_ms(self) -> u64 {
        Time(clock::wall_us(0)).before(Self::now().moment - self.moment).0 / 1000
    }

    /// A moment that is yet to come counts as now.
    pub(crate) fn from_wall_ms(ms: u64) -> Self {
        Self::ago(Time(clock::wall_us(0)) - Time(ms.saturating_mul(1000))).repeated()
    }
}

/// Three moments on the caller's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dates {
    pub clock: u64,
    pub asked: Time,
    pub ticket_came: Time,
    pub sent: Time,
    /// The controller's life that the order was first sent to. None if an earlier call may have given its id.
    pub first_sent_to: Option<Incarnation>,
}

impl Dates {
    pub fn new(asked: FirstAsked, ticket_came: Time, sent: Time, first_sent_to: Incarnation) -> Self {
        Self {
            clock: asked.clock(),
            asked: asked.moment,
            ticket_came,
            sent,
            first_sent_to: (!asked.may_repeat).then_some(first_sent_to),
        }
    }

    /// The ticket was issued before it came, and the call was sent before it arrived, however long either took.
    pub fn on_own_clock(self, ticket_issued: Time, arrived: Time) -> Asked {
        let drift = |one: Time, other: Time| Duration::from_micros(one.0.abs_diff(other.0) / DRIFT_PARTS);
        let Self { clock, asked, ticket_came, sent, .. } = self;
        let earliest = (ticket_issued + (asked - ticket_came)).before(ticket_came - asked);
        Asked {
            earliest: earliest.before(drift(asked, ticket_came)),
            latest: arrived.before(sent - asked) + drift(asked, sent),
            clock,
            stamp: asked,
            arrived: Some(arrived),
        }
    }
}

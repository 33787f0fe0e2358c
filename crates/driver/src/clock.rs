//! Whether a relay's clock runs true against the driver's. Only then can its log be played.

use crate::log::Excerpt;
use larkspur_mesh::Time;
use std::time::Duration;

/// The relay's clock has been stepped if it moves by more than this against the driver's, and by more than two
/// of its stamps may differ. It counts whole ms, or coarser ticks.
const STEP: Duration = Duration::from_millis(3);
/// The rest of a stamp's error is its element's delay, which is no part of the clock.
const COARSEST_TICK: Duration = Duration::from_millis(4);
/// Two sound clocks drift apart by less than one part in this many.
const DRIFT_ONE_IN: u32 = 1000;
/// A clock that is set steps once. One that steps this often, and never runs true in between, has failed.
const FAILED_AFTER_STEPS: u8 = 3;
const TRUE_AFTER: Duration = Duration::from_secs(5);

/// It outlasts a connection, since each step ends one.
#[derive(Clone, Copy, Default)]
pub struct ClockHealth {
    steps: u8,
}

impl ClockHealth {
    pub fn has_failed(self) -> bool {
        self.steps >= FAILED_AFTER_STEPS
    }
}

/// The relay's clock, on one connection.
#[derive(Clone, Copy)]
pub struct Clock {
    pub health: ClockHealth,
    step: Duration,
    last: Option<Sighting>,
}

/// The relay's clock showed `relay` at some time between these two of the driver's.
#[derive(Clone, Copy)]
struct Sighting {
    relay: Time,
    between: [Time; 2],
    true_since: Time,
}

impl Clock {
    pub fn new(health: ClockHealth, stamp_error: Duration) -> Clock {
        Clock { health, step: STEP.max(2 * stamp_error.min(COARSEST_TICK)), last: None }
    }

    pub fn is_unread(&self) -> bool {
        self.last.is_none()
    }

    /// Returns whether it has run true since the last excerpt.
    pub fn follow(&mut self, excerpt: &Excerpt) -> bool {
        let (relay, between) = (excerpt.clock, excerpt.between);
        let has_stepped = self.last.is_some_and(|last| {
            let (least, most) = (between[0] - last.between[1], between[1] - last.between[0]);
            let slack = self.step + most / DRIFT_ONE_IN;
            relay + slack < last.relay + least || relay > last.relay + most + slack
        });
        if has_stepped {
            self.note_step();
        }
        let true_since = self.last.map_or(between[1], |last| last.true_since);
        if between[0] > true_since + TRUE_AFTER {
            self.health = ClockHealth::default();
        }
        self.last = Some(Sighting { relay, between, true_since });
        !has_stepped
    }

    /// A clock that can't be read counts as one that has stepped.
    pub fn note_step(&mut self) {
        (self.health.steps, self.last) = (self.health.steps.saturating_add(1), None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_ticks_in_quarter_cycles_runs_true() {
        let mut clock = Clock::new(ClockHealth::default(), COARSEST_TICK);
        let mut runs_true = |shown_ms: u64, ms: u64| {
            let (entries, mark) = Default::default();
            clock.follow(&Excerpt {
                clock: Time(shown_ms * 1000),
                between: [Time(ms * 1000); 2],
                entries,
                mark,
            })
        };
        assert!((0..=1050).step_by(21).all(|ms| runs_true(ms / 5 * 5, ms)));
        assert!(!runs_true(1080, 1070));
    }
}

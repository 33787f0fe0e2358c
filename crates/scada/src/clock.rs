//! Dates what a controller stamped, whose clock may be wrong by any amount, on the gateway's clock.

use crate::asdu::Moment;
use jiff::{SignedDuration, Timestamp};

/// About a breaker's travel. Moves that caused one another are further apart, so their tags keep their order.
const VALID_WITHIN_US: i64 = 60_000;
/// Two clocks drift apart by less than one part in this many.
const DRIFT: i64 = 10_000;

/// How far the gateway's clock is ahead of a controller's, as far as the polls of one of its lives show.
#[derive(Clone, Copy, Debug)]
pub struct Offset {
    least_us: i64,
    most_us: i64,
    as_of: Timestamp,
}

impl Offset {
    /// The controller read its clock at some time between the call and the answer.
    pub fn of_poll(round_trip: SignedDuration, heard: Timestamp, wall_clock_us: u64) -> Self {
        let most_us = heard.as_microsecond().wrapping_sub(wall_clock_us as i64);
        Self { least_us: most_us.saturating_sub(round_trip.as_micros() as i64), most_us, as_of: heard }
    }

    /// An earlier poll may have been quicker. One that disagrees shows that a clock has been set since.
    pub fn narrowed_by(self, earlier: Self) -> Self {
        let drift_us = (self.as_of.as_microsecond() - earlier.as_of.as_microsecond()).abs() / DRIFT;
        let least_us = self.least_us.max(earlier.least_us.saturating_sub(drift_us));
        let most_us = self.most_us.min(earlier.most_us.saturating_add(drift_us));
        if least_us <= most_us { Self { least_us, most_us, ..self } } else { self }
    }

    /// A clock that the polls can't fault is believed. Any other is only as good as the quickest poll.
    pub fn date(self, stamp_us: u64) -> Option<Moment> {
        let is_right = (self.least_us..=self.most_us).contains(&0);
        let offset_us = if is_right { 0 } else { self.least_us.midpoint(self.most_us) };
        let at = Timestamp::from_microsecond((stamp_us as i64).wrapping_add(offset_us)).ok()?;
        Some(Moment { at, valid: is_right || self.most_us - self.least_us <= VALID_WITHIN_US })
    }
}

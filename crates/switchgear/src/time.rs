use serde::{Deserialize, Serialize};
use std::ops::{Add, Sub};
use std::time::Duration;

/// Microseconds on the driver's monotonic clock. Only differences within one incarnation mean anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Add<Duration> for Time {
    type Output = Time;
    fn add(self, wait: Duration) -> Time {
        Time(self.0.saturating_add(wait.as_micros() as u64))
    }
}

impl Sub for Time {
    type Output = Duration;
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Time {
    pub const NEVER: Time = Time(u64::MAX);
    /// What a controller's or a client's clock reads when its computer boots: 136 years. So a hold or an order from before
    /// that boot still has a date of its own, and zero is left to mean "before everything".
    pub const AT_BOOT: Time = Time((1 << 32) * 1_000_000);

    pub fn before(self, span: Duration) -> Time {
        Time(self.0.saturating_sub(span.as_micros() as u64))
    }
}

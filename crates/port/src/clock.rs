//! The machine's clocks.

use larkspur_mesh::Time;
use rustix::time::{ClockId, clock_gettime};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The clock of every timeout and date. It runs from [`Time::AT_BOOT`] at the oscillator's own rate, and on through a suspend.
///
/// Linux has no such clock: a time daemon may slew CLOCK_MONOTONIC and CLOCK_BOOTTIME by 8%, and CLOCK_MONOTONIC_RAW
/// stops in suspend. The first two are slewed alike, so their difference is the time suspended.
pub fn steady() -> Time {
    static SUSPENDED_US: AtomicU64 = AtomicU64::new(0);
    Time::AT_BOOT + uptime(micros, &SUSPENDED_US)
}

fn uptime(mut read: impl FnMut(ClockId) -> u64, suspended_us: &AtomicU64) -> Duration {
    // Read in this order the difference is never too great, so the greatest so far is the best, and never falls.
    let at_least_us = read(ClockId::Boottime).saturating_sub(read(ClockId::Monotonic));
    Duration::from_micros(
        suspended_us.fetch_max(at_least_us, Relaxed).max(at_least_us) + read(ClockId::MonotonicRaw),
    )
}

/// CLOCK_MONOTONIC, for stamps that a test bench's other processes read.
pub fn monotonic() -> Time {
    Time(micros(ClockId::Monotonic))
}

/// CLOCK_BOOTTIME, for a deadline that another process sets and a suspend must not put off.
pub fn boottime() -> Time {
    Time(micros(ClockId::Boottime))
}

/// Microseconds since 1970, shifted by `offset_ms`.
pub fn wall_us(offset_ms: i64) -> u64 {
    micros(ClockId::Realtime).saturating_add_signed(offset_ms.saturating_mul(1000))
}

fn micros(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec.max(0) as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A machine whose time daemon slews by 8%, and which is preempted for `gap_us` after reading CLOCK_BOOTTIME.
    fn machine(mut awake_us: u64, asleep_us: u64, gap_us: u64) -> impl FnMut(ClockId) -> u64 {
        move |clock| match clock {
            ClockId::Boottime => {
                awake_us += gap_us;
                (awake_us - gap_us) * 108 / 100 + asleep_us
            }
            ClockId::Monotonic => awake_us * 108 / 100,
            _ => awake_us,
        }
    }

    #[test]
    fn a_moment_long_before_the_boot_keeps_its_age() {
        let (now, age) = (steady(), Duration::from_secs(100 * 365 * 86_400));
        assert_eq!(now - now.before(age), age);
    }

    #[test]
    fn the_steady_clock_ignores_slew_counts_suspends_and_never_goes_back() {
        let suspended_us = AtomicU64::new(0);
        assert_eq!(uptime(machine(1_000_000, 0, 0), &suspended_us), Duration::from_micros(1_000_000));
        assert_eq!(
            uptime(machine(2_000_000, 60_000_000, 0), &suspended_us),
            Duration::from_micros(62_000_000)
        );
        assert_eq!(
            uptime(machine(2_000_000, 60_000_000, 9000), &suspended_us),
            Duration::from_micros(62_009_000)
        );
    }
}

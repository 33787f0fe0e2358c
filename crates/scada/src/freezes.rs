//! When the gateway did not run. What it reads just after a freeze may have waited for all of it.

use larkspur_mesh::Time;
use larkspur_operator::FirstAsked;
use larkspur_operator::watch::TICK;
use std::collections::VecDeque;
use std::time::Duration;

/// A longer pause is a freeze.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// How long the gateway must run to have read all that waited.
const CATCHES_UP_IN: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Freezes {
    last_ran: Option<(Time, FirstAsked)>,
    has_run_for: Duration,
    /// When each began that it has yet to catch up with, and how long it had run by then.
    recent: VecDeque<(FirstAsked, Duration)>,
}

impl Freezes {
    /// The gateway runs at `date`, which is `now` on the steady clock. Returns since when a request may have waited.
    pub fn note_running(&mut self, date: FirstAsked, now: Time) -> FirstAsked {
        match self.last_ran.replace((now, date)) {
            Some((then, began)) if now - then > LONGEST_PAUSE => {
                // Even a gateway that only stutters catches up in the end.
                self.has_run_for += TICK;
                self.recent.push_back((began, self.has_run_for));
            }
            Some((then, _)) => self.has_run_for += now - then,
            None => {}
        }
        self.recent.retain(|&(_, had_run_for)| self.has_run_for < had_run_for + CATCHES_UP_IN);
        self.recent.front().map_or(date, |&(began, _)| began)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The gateway runs at each of these times. Returns the one from which a request at the last is dated.
    fn dated_ms(runs_ms: &[u64]) -> u64 {
        let mut freezes = Freezes::default();
        let date = |ms: &u64| FirstAsked::ago(Duration::from_secs(1_000_000 - 10 * ms));
        let dates = Vec::from_iter(runs_ms.iter().map(date));
        let given = runs_ms.iter().zip(&dates).map(|(ms, &date)| freezes.note_running(date, Time(ms * 1000)));
        let given = Vec::from_iter(given).pop();
        runs_ms[dates.iter().position(|&date| Some(date) == given).unwrap()]
    }

    #[test]
    fn a_request_is_dated_from_a_freeze_until_the_gateway_has_run_long_enough_to_catch_up() {
        assert_eq!(dated_ms(&[0, 20, 40]), 40);
        assert_eq!(dated_ms(&[0, 20, 2000, 2000, 2200]), 20);
        assert_eq!(dated_ms(&[0, 20, 2000, 2001, 4000]), 20);
        assert_eq!(dated_ms(&[0, 20, 2000, 2200, 2260]), 2260);
        assert!(dated_ms(&Vec::from_iter((0..100).map(|run| run * 300))) > 25_000);
    }
}

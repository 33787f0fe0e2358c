//! Who is polled first when more are due than one tick takes, and how far behind that leaves the watcher.

use super::{Field, Poll, Purpose, Watch};
use larkspur_mesh::Time;
use std::time::Duration;

/// More would overflow a socket's buffer, or a gateway radio's, when a whole fleet is first asked.
pub(super) const POLLS_PER_TICK: usize = 256;
/// How long the poll of a controller that has shown no sign of a change gives way to those that have.
const ROLL_CALL_YIELDS_FOR: Duration = Duration::from_secs(3);

impl Field {
    pub(super) fn begin_polls(&mut self, now: Time) {
        let due = self.watches.iter().zip(0..).filter_map(|(watch, place)| match watch.poll {
            Poll::Due(due) if due <= now => Some((watch.needed_by(due), place)),
            _ => None,
        });
        let mut line: Vec<(Time, usize)> = due.collect();
        if line.len() > POLLS_PER_TICK {
            line.select_nth_unstable(POLLS_PER_TICK);
            line.truncate(POLLS_PER_TICK);
        }
        for (needed_by, watch) in line {
            self.watches[watch].began_late_by = now - needed_by.min(now);
            let request = self.watches[watch].begin_poll(now, self.id);
            self.poll(now, watch, request, Purpose::Status);
        }
    }

    /// The longest that a poll which has not ended has waited for its turn. A silent controller has no status to go stale.
    pub fn backlog(&self, now: Time) -> Duration {
        let wait = |watch: &Watch| match watch.poll {
            Poll::Due(due) => now - watch.needed_by(due).min(now),
            Poll::UnderWay(_) => watch.began_late_by,
        };
        self.watches.iter().filter(|watch| watch.status.is_some()).map(wait).max().unwrap_or_default()
    }
}

impl Watch {
    fn needed_by(&self, due: Time) -> Time {
        let is_roll_call =
            !self.may_have_news && self.polled.is_some_and(|polled| polled + self.period <= due);
        if is_roll_call { due + ROLL_CALL_YIELDS_FOR } else { due }
    }

    pub(super) fn poll_by(&mut self, latest: Time) {
        if let Poll::Due(due) = self.poll {
            self.poll = Poll::Due(latest.min(self.needed_by(due)));
            self.may_have_news = true;
        }
    }
}

//! A relay's own log of dated changes, played back as the polls that a relay with no lag would have given.
//!
//! An entry may be readable up to `late_by` after its stamp, and entries may come in any order. So the log is played
//! that far behind the relay's clock, where nothing more can come.

use crate::relay::{Look, Polled};
use crate::sample::Sample;
use larkspur_grid::{Position, Side};
use larkspur_mesh::Time;
use larkspur_switchgear::POLL_EVERY;
use std::collections::VecDeque;
use std::time::Duration;

/// One point's new value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Position(Option<Position>),
    /// With its count of changes.
    Voltage(Side, bool, u16),
    Openings(u16),
    Trips(u16),
    Pickup(bool),
    Towards([bool; 2]),
    VoltageFailed([bool; 2]),
    FlagsFailed(bool),
    Reclosing(bool),
    /// The handle, and the count of the panel's opens.
    Panel(bool, Option<u16>),
    /// Local mode, and the relay's own tag.
    Local(bool, bool),
}

#[derive(Clone, Copy, Debug)]
pub struct Entry {
    /// On the relay's own clock. No two relays' stamps are ever compared.
    pub stamp: Time,
    pub change: Change,
}

#[derive(Clone)]
pub struct Playback {
    /// The number of the first entry that has not been read.
    pub next: usize,
    late_by: Duration,
    played_to: Time,
    sample: Sample,
    /// Read but not yet played, oldest first.
    waiting: Vec<Entry>,
    /// The load is not logged. It is held back too, so that it never changes before its cause.
    polls: VecDeque<Look>,
}

impl Change {
    fn apply(self, sample: &mut Sample) {
        match self {
            Change::Position(to) => sample.position = to,
            Change::Voltage(side, live, count) => {
                (sample.live[side], sample.counters.changes[side]) = (live, count)
            }
            Change::Openings(count) => sample.counters.openings = count,
            Change::Trips(count) => sample.counters.trips = count,
            Change::Pickup(to) => sample.fault_current = to,
            Change::Towards(to) => sample.fault_towards = to,
            Change::VoltageFailed(to) => sample.voltage_failed = to,
            Change::FlagsFailed(to) => sample.flags_failed = to,
            Change::Reclosing(to) => sample.reclosing = to,
            Change::Panel(down, opens) => (sample.handle_down, sample.panel_opens) = (down, opens),
            Change::Local(to, tag) => (sample.local, sample.hot_line) = (to, tag),
        }
    }
}

impl Playback {
    /// It starts from one poll of all the points, as it must again whenever the log has overflowed.
    pub fn begin(look: &Look, next: usize, late_by: Duration) -> Playback {
        Playback {
            next,
            late_by,
            played_to: look.ended,
            sample: look.polled.sample,
            waiting: Vec::new(),
            polls: [*look].into(),
        }
    }

    /// `entries` are all from `next` on. Only the heartbeat and the load are taken from `poll`.
    pub fn play(&mut self, poll: &Look, entries: &[Entry]) -> Vec<Look> {
        self.next += entries.len();
        self.waiting.extend(entries);
        self.polls.push_back(*poll);
        self.waiting.sort_by_key(|entry| entry.stamp);
        let until = Time(poll.began.0.saturating_sub(self.late_by.as_micros() as u64));
        let mut looks = Vec::new();
        while self.played_to < until {
            // A look just before each change dates the end of what it replaces.
            let change = self.waiting.first().map_or(until, |entry| match Time(entry.stamp.0 - 1) {
                before if before > self.played_to => before,
                _ => entry.stamp.max(self.played_to),
            });
            let at = change.min(self.played_to + POLL_EVERY).min(until);
            let due = self.waiting.partition_point(|entry| entry.stamp <= at);
            self.waiting.drain(..due).for_each(|entry| entry.change.apply(&mut self.sample));
            // A log with no break shows that the relay was working while the driver was not.
            let is_past = until - at > Duration::from_millis(400);
            let heartbeat = if is_past { (at.0 / 100_000) as u16 } else { poll.polled.heartbeat };
            while self.polls.get(1).is_some_and(|next| next.ended <= at) {
                self.polls.pop_front();
            }
            let polled = Polled { sample: self.sample, heartbeat, ..self.polls[0].polled };
            looks.push(Look { polled, began: at, ended: at });
            self.played_to = at;
        }
        looks
    }

    /// Something has happened that has yet to be played. The driver's own reset of the indicator is no news.
    pub fn has_news(&self) -> bool {
        self.waiting.iter().any(|entry| entry.change != Change::Towards([false; 2]))
    }

    /// When the next entry can be played.
    pub fn due_at(&self) -> Option<Time> {
        self.waiting.first().map(|entry| entry.stamp + self.late_by)
    }
}

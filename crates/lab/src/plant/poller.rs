//! The Modbus driver's polls of a relay whose points don't lag, so that the plant dates no fault current better than it can.

use larkspur_grid::Side;
use larkspur_switchgear::{FaultRecord, Lags, POLL_EVERY, Poll, Reading, Recorder, TIMING_POLL_EVERY};
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Poller {
    /// As of the last poll.
    recorder: Recorder,
    /// How far its clock is ahead of the plant's.
    ahead_by: Duration,
    polled_at: Duration,
    /// What the next poll will find, unless that changes again.
    next: Poll,
    /// No poll has yet found the indicator as it is lit.
    is_unread: bool,
    was_tripped: bool,
}

impl Poller {
    /// Its first poll comes at `phase`, which is within one poll of time 0. Its indicator can be `flag_time` late.
    pub fn new(phase: Duration, flag_time: Duration) -> Poller {
        let recorder = Recorder::new(Lags { skew: Duration::ZERO, indicator: flag_time }, Default::default());
        Poller {
            recorder,
            ahead_by: POLL_EVERY.saturating_sub(phase),
            polled_at: Duration::ZERO,
            next: Poll::default(),
            is_unread: false,
            was_tripped: false,
        }
    }

    /// From `now` on the relay's points are these. An indicator stays lit until it has been polled.
    pub fn follow(&mut self, now: Duration, points: Poll) {
        let now = now + self.ahead_by;
        if self.next_poll_at() <= now {
            self.poll(self.next_poll_at());
        }
        // Those since have all found the same, so only the last can matter.
        let (idle, gap) = (now.saturating_sub(self.polled_at), self.gap());
        if idle >= gap {
            self.poll(now - Duration::from_nanos((idle.as_nanos() % gap.as_nanos()) as u64));
        }
        if self.ahead().next_end().is_some_and(|at| at <= now) {
            self.poll(now);
        }
        let turned = |side: Side| u32::from(points.live[side] != self.next.live[side]);
        let changed = Side::BOTH.map(|side| self.next.changed[side] + turned(side));
        self.is_unread |= points.towards.is_some() && points.towards != self.next.towards;
        let towards = points.towards.or(self.next.towards.filter(|_| self.is_unread));
        let was_tripped = std::mem::replace(&mut self.was_tripped, points.tripped.is_some());
        let tripped = points.tripped.filter(|_| !was_tripped).or(self.next.tripped);
        self.next = Poll { changed, towards, tripped, ..points };
    }

    fn gap(&self) -> Duration {
        if self.recorder.is_timing() { TIMING_POLL_EVERY } else { POLL_EVERY }
    }

    fn next_poll_at(&self) -> Duration {
        self.polled_at + self.gap()
    }

    fn poll(&mut self, at: Duration) {
        self.recorder.observe(at, self.next);
        let towards = self.next.towards.filter(|_| self.next.pickup);
        (self.polled_at, self.next) = (at, Poll { changed: [0; 2], towards, tripped: None, ..self.next });
        self.is_unread = false;
    }

    /// Controllers are shown a change at once, with the records that the next poll will make of it.
    fn ahead(&self) -> Recorder {
        let mut recorder = self.recorder;
        recorder.observe(self.next_poll_at(), self.next);
        recorder
    }

    pub fn reset(&mut self, side: Side) {
        self.poll(self.next_poll_at());
        self.recorder.reset(side);
    }

    /// When [`Poller::follow`] must next be called, though nothing has changed.
    pub fn next_end(&self) -> Option<Duration> {
        self.ahead().next_end().map(|at| at.saturating_sub(self.ahead_by))
    }

    /// Puts the records into a reading of the [`Circuit`](super::Circuit).
    pub fn show(&self, reading: &mut Reading) {
        let records: [FaultRecord; 2] = self.ahead().records();
        for (side, record) in reading.sides.iter_mut().zip(records) {
            (side.record, side.flag) = (record, record.flag(side.live));
        }
    }
}

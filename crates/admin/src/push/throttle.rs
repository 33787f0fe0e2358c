//! How fast a push sends to the whole fleet. Nobody has to say what the way there carries: the rate grows until answers
//! come late or not at all, so that orders and SCADA, which share that way, meet no long queue.

use larkspur_mesh::Time;
use larkspur_operator::wire::push::PIECE_BYTES;
use std::time::Duration;

/// In bytes a second.
const FIRST_RATE: f64 = 8e3;
const RATES: [f64; 2] = [1e3, 32e6];
/// The rate is judged this often, once there are enough calls to judge by.
const ROUND: Duration = Duration::from_millis(400);
const ENOUGH_CALLS: usize = 12;
/// A median round trip this much above the best one shows a queue.
const QUEUE: Duration = Duration::from_millis(150);
/// How much unused time may be made up for at once.
const BURST: Duration = Duration::from_millis(10);

pub struct Throttle {
    rate: f64,
    /// It is high until it first has to slow down.
    growth: f64,
    free_at: Time,
    best_median: Duration,
    last_median: Duration,
    round: Round,
}

struct Round {
    began: Time,
    bytes: usize,
    trips: Vec<Duration>,
    losses: usize,
}

impl Round {
    fn new(began: Time) -> Self {
        Self { began, bytes: 0, trips: Vec::new(), losses: 0 }
    }
}

impl Throttle {
    pub fn new(now: Time) -> Self {
        Self {
            rate: FIRST_RATE,
            growth: 1.5,
            free_at: now,
            best_median: Duration::MAX,
            last_median: Duration::MAX,
            round: Round::new(now),
        }
    }

    pub fn free_at(&self) -> Time {
        self.free_at
    }

    pub fn charge(&mut self, now: Time, bytes: usize) {
        self.free_at =
            self.free_at.max(now.before(BURST)) + Duration::from_secs_f64(bytes as f64 / self.rate);
        self.round.bytes += bytes;
        if now - self.round.began >= ROUND && self.round.trips.len() + self.round.losses >= ENOUGH_CALLS {
            self.end_round(now);
        }
    }

    pub fn note_answer(&mut self, round_trip: Duration) {
        self.round.trips.push(round_trip);
    }

    pub fn note_loss(&mut self) {
        self.round.losses += 1;
    }

    fn end_round(&mut self, now: Time) {
        let Round { began, bytes, mut trips, losses } = std::mem::replace(&mut self.round, Round::new(now));
        trips.sort_unstable();
        let median = trips.get(trips.len() / 2).copied().unwrap_or(Duration::MAX);
        self.best_median = self.best_median.min(median);
        let used = bytes as f64 / (now - began).as_secs_f64();
        // On a slow way a piece takes longer than a short call, with no queue at all.
        let allowed = QUEUE
            .max(self.best_median)
            .saturating_add(Duration::from_secs_f64(PIECE_BYTES as f64 / self.rate));
        let is_draining = median < std::mem::replace(&mut self.last_median, median);
        // A radio loses some at any rate.
        if losses > trips.len() || median - self.best_median > allowed {
            if !is_draining {
                (self.rate, self.growth) = (self.rate.min(used) * 0.6, 1.1);
            }
        } else if used > self.rate / 2.0 {
            self.rate *= self.growth;
        }
        self.rate = self.rate.clamp(RATES[0], RATES[1]);
    }
}

//! What the harness measures, of the controllers and of itself.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A datagram delivered this much after its time counts as delayed by accident.
pub const LATE: Duration = Duration::from_millis(20);
/// The harness has fallen behind if it drops, or delays, more than this share of the datagrams.
const TOLERATED_SHARE: f64 = 0.01;
/// In a small run, one hiccup is already a large share.
const TOLERATED_COUNT: u64 = 200;
/// Or if a reading or a command takes longer than this between the plant and a page, or a controller to get a core.
pub(crate) const TOLERATED_PLANT_LAG: Duration = Duration::from_millis(250);
/// Or if a host's controllers wait longer than this for a core, on average. Such waits add up over a view's hops: Agree
/// held at 3.3 ms and broke at 8, with no wait near the longest allowed.
const TOLERATED_MEAN_WAIT: Duration = Duration::from_millis(3);
/// The mean of fewer says little, since the kernel now and then counts a whole sleep as a wait.
const FEWEST_TURNS_TO_JUDGE: u64 = 20_000;

/// How well the harness carried the traffic.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Sent by controllers.
    pub datagrams: u64,
    /// For want of room in a socket.
    pub dropped: u64,
    pub delayed: u64,
    pub worst_delay: Duration,
    pub worst_plant_lag: Duration,
    /// The longest that a host's message, once in the lab, waited for the plant's thread.
    pub worst_plant_queue: Duration,
    /// The longest that a controller waited for a core, in one step.
    pub worst_starvation: Duration,
    /// Sent to other hosts, and received from them.
    pub exported: u64,
    pub imported: u64,
}

impl Tally {
    pub fn add(&mut self, other: &Tally) {
        self.datagrams += other.datagrams;
        self.dropped += other.dropped;
        self.delayed += other.delayed;
        self.worst_delay = self.worst_delay.max(other.worst_delay);
        self.worst_plant_lag = self.worst_plant_lag.max(other.worst_plant_lag);
        self.worst_plant_queue = self.worst_plant_queue.max(other.worst_plant_queue);
        self.worst_starvation = self.worst_starvation.max(other.worst_starvation);
        self.exported += other.exported;
        self.imported += other.imported;
    }

    pub(crate) fn note_delivery(&mut self, late_by: Duration) {
        self.delayed += u64::from(late_by > LATE);
        self.worst_delay = self.worst_delay.max(late_by);
    }

    pub(crate) fn note_wait(&mut self, for_core: Duration) {
        self.worst_starvation = self.worst_starvation.max(for_core);
    }

    /// Why the controllers can't be blamed for being late, if they can't.
    pub fn starved(&self) -> Option<String> {
        let wait = self.worst_starvation;
        (wait > TOLERATED_PLANT_LAG)
            .then(|| format!("a controller waited {} ms for a core", wait.as_millis()))
    }

    /// Why the run can't be trusted, if it can't.
    pub fn fell_behind(&self) -> Option<String> {
        let tolerated = TOLERATED_COUNT.max((self.datagrams as f64 * TOLERATED_SHARE) as u64);
        let Tally { datagrams, dropped, delayed, .. } = self;
        if *dropped > tolerated {
            Some(format!("it dropped {dropped} of {datagrams} datagrams by accident"))
        } else if *delayed > tolerated {
            Some(format!(
                "it delivered {delayed} of {datagrams} datagrams more than {} ms late",
                LATE.as_millis()
            ))
        } else {
            let lag = self.worst_plant_lag;
            (lag > TOLERATED_PLANT_LAG).then(|| {
                format!(
                    "a reading or a command took {} ms between the plant and its controller",
                    lag.as_millis()
                )
            })
        }
    }
}

/// One quantity over many controllers.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Spread {
    pub count: u64,
    pub total: u64,
    pub most: u64,
}

impl Spread {
    pub(crate) fn note(&mut self, value: u64) {
        self.add(&Spread { count: 1, total: value, most: value });
    }

    pub(crate) fn add(&mut self, other: &Spread) {
        self.count += other.count;
        self.total += other.total;
        self.most = self.most.max(other.most);
    }

    pub fn mean(&self) -> f64 {
        self.total as f64 / self.count.max(1) as f64
    }
}

/// Turns on a core, and the time spent waiting for them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Turns {
    pub count: u64,
    pub waited: Duration,
}

impl Turns {
    pub(crate) fn add(&mut self, other: Turns) {
        self.count += other.count;
        self.waited += other.waited;
    }

    pub(crate) fn since(self, earlier: Turns) -> Turns {
        Turns {
            count: self.count.saturating_sub(earlier.count),
            waited: self.waited.saturating_sub(earlier.waited),
        }
    }

    pub fn mean_wait(&self) -> Duration {
        self.waited.div_f64(self.count.max(1) as f64)
    }

    /// Why a host with these turns was overloaded, if it was.
    pub(crate) fn overloaded(&self) -> Option<String> {
        let wait = self.mean_wait();
        (self.count >= FEWEST_TURNS_TO_JUDGE && wait > TOLERATED_MEAN_WAIT)
            .then(|| format!("controllers waited {:.1} ms for a core on average", wait.as_secs_f64() * 1e3))
    }
}

/// What the controllers have used since time 0.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Proportional set size, of those that are running.
    pub memory_kib: Spread,
    pub cpu_us: Spread,
    /// Those of their main threads.
    pub turns: Turns,
    pub radio_bytes: Spread,
    /// Datagrams that found no room in the socket of a controller that was never paused.
    pub overflowed: u64,
    /// The hosts' own processes, without their controllers.
    pub harness_cpu_us: u64,
}

impl Usage {
    pub(crate) fn add(&mut self, other: &Usage) {
        self.memory_kib.add(&other.memory_kib);
        self.cpu_us.add(&other.cpu_us);
        self.turns.add(other.turns);
        self.radio_bytes.add(&other.radio_bytes);
        self.overflowed += other.overflowed;
        self.harness_cpu_us += other.harness_cpu_us;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_harness_admits_to_more_than_one_accident_in_a_hundred() {
        let calm = Tally { datagrams: 100_000, dropped: 1000, delayed: 1000, ..Tally::default() };
        assert_eq!(calm.fell_behind(), None);
        assert!(Tally { dropped: 1001, ..calm }.fell_behind().unwrap().contains("dropped 1001"));
        assert!(Tally { delayed: 1001, ..calm }.fell_behind().unwrap().contains("delivered 1001"));
        assert!(Tally { worst_plant_lag: Duration::from_secs(1), ..calm }.fell_behind().is_some());
    }

    #[test]
    fn it_admits_to_a_controller_that_waited_long_for_a_core() {
        let mut tally = Tally::default();
        tally.note_wait(Duration::from_millis(250));
        assert_eq!(tally.starved(), None);
        tally.note_wait(Duration::from_millis(251));
        assert!(tally.starved().unwrap().contains("251 ms"));
    }
}

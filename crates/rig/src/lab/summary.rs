//! What a run cost, and how well the harness kept up.

use super::attendance::{Finding, Mishap};
use crate::host::SLOW_SYNC;
use crate::tally::{LATE, Tally, Usage};
use larkspur_scenario::Stats;
use serde::Serialize;
use std::fmt;
use std::time::Duration;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    pub controllers: usize,
    pub hosts: usize,
    /// Until all were ready and agreed, with the writing of the folders.
    pub ready_after: Duration,
    pub start_up_datagrams: u64,
    /// From time 0 on, as is all that follows.
    pub duration: Duration,
    pub usage: Usage,
    pub tally: Tally,
    pub datagrams_each_second: Vec<u64>,
    pub delayed_each_second: Vec<u64>,
    /// What befell the hosts themselves, a sentence for each.
    pub host_faults: Vec<String>,
    /// What crowded hosts would need to keep up better.
    pub lacks: Vec<String>,
    pub fell_behind: Option<String>,
    /// The mean wait for a core on the host where it was longest.
    pub worst_mean_wait: Duration,
    pub starved: Option<String>,
}

impl Summary {
    pub(super) fn count(&mut self, since_zero: Duration, tally: &Tally) {
        self.tally.add(tally);
        let second = since_zero.as_secs() as usize;
        for (counts, more) in [
            (&mut self.datagrams_each_second, tally.datagrams),
            (&mut self.delayed_each_second, tally.delayed),
        ] {
            counts.resize(counts.len().max(second + 1), 0);
            counts[second] += more;
        }
    }

    /// Each host is judged by itself, or the others would hide one that was overloaded.
    pub(super) fn add_host(&mut self, usage: &Usage) {
        self.usage.add(usage);
        self.worst_mean_wait = self.worst_mean_wait.max(usage.turns.mean_wait());
        self.starved = self.starved.take().or(usage.turns.overloaded());
    }

    /// Hosts may be struck on purpose, but nobody meant the lab's own machine to stall.
    pub(super) fn note_mishap(&mut self, finding: Finding, sentence: String, is_own_machine: bool) {
        if is_own_machine && matches!(finding, Finding::Began { mishap: Mishap::SlowDisk(_), .. }) {
            let slow_ms = SLOW_SYNC.as_millis();
            self.fell_behind.get_or_insert(format!("the machine's disk took over {slow_ms} ms to sync"));
        }
        self.host_faults.push(sentence);
    }

    pub(super) fn conclude(&mut self, duration: Duration) {
        self.duration = duration;
        self.tally.dropped += self.usage.overflowed;
        let mut judged = self.tally;
        if self.host_faults.is_empty() {
            judged.dropped += judged.exported.saturating_sub(judged.imported);
        }
        self.fell_behind = self.fell_behind.take().or(judged.fell_behind());
        self.starved = self.tally.starved().or(self.starved.take());
    }

    pub(crate) fn stats(&self) -> Stats {
        let Usage { memory_kib, cpu_us, radio_bytes, .. } = self.usage;
        Stats {
            datagrams: self.tally.datagrams,
            radio_bytes: radio_bytes.total,
            radio_bytes_max: radio_bytes.most,
            dropped_by_accident: self.tally.dropped,
            delayed_by_accident: self.tally.delayed,
            memory_kib: memory_kib.total,
            memory_kib_max: memory_kib.most,
            cpu_ms: cpu_us.total / 1000,
            cpu_ms_max: cpu_us.most / 1000,
            fell_behind: self.fell_behind.clone(),
            starved: self.starved.clone(),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Summary { controllers, hosts, usage, tally, .. } = self;
        let seconds = self.duration.as_secs_f64().max(1e-3);
        let cores = |cpu_us: u64| cpu_us as f64 / 1e6 / seconds;
        let place = if *hosts == 1 { String::new() } else { format!(" on {hosts} hosts") };
        writeln!(f, "{controllers} processes{place} were ready in {:.1} s.", self.ready_after.as_secs_f64())?;
        writeln!(
            f,
            "Each took {:.0} KiB (at most {}) and sent {:.2} kbit/s by radio. Together they used {:.2} cores, and the harness {:.2}.",
            usage.memory_kib.mean(),
            usage.memory_kib.most,
            usage.radio_bytes.total as f64 * 8e-3 / seconds / *controllers as f64,
            cores(usage.cpu_us.total),
            cores(usage.harness_cpu_us),
        )?;
        writeln!(
            f,
            "Of {} datagrams the harness dropped {} by accident and delivered {} over {} ms late (at worst {} ms). The plant was at most {} ms away, and at most {} ms behind with its work.",
            tally.datagrams,
            tally.dropped,
            tally.delayed,
            LATE.as_millis(),
            tally.worst_delay.as_millis(),
            tally.worst_plant_lag.as_millis(),
            tally.worst_plant_queue.as_millis(),
        )?;
        writeln!(
            f,
            "A controller waited {:.2} ms for a core on average{}, and at most {} ms.",
            self.worst_mean_wait.as_secs_f64() * 1e3,
            if *hosts == 1 { "" } else { " on the busiest host" },
            tally.worst_starvation.as_millis(),
        )?;
        if *hosts > 1 {
            let missing = tally.exported.saturating_sub(tally.imported);
            writeln!(
                f,
                "{} datagrams went from host to host, and {missing} of them never arrived.",
                tally.exported
            )?;
        }
        self.host_faults.iter().chain(&self.lacks).try_for_each(|sentence| writeln!(f, "{sentence}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tally::Turns;
    use larkspur_mesh::Time;

    /// Each host is given as its turns and its mean wait in microseconds.
    fn starved(hosts: &[(u32, u64)]) -> Option<String> {
        let mut summary = Summary::default();
        for &(count, wait_us) in hosts {
            let turns = Turns { count: count.into(), waited: Duration::from_micros(wait_us) * count };
            summary.add_host(&Usage { turns, ..Usage::default() });
        }
        summary.conclude(Duration::from_secs(1));
        summary.stats().starved
    }

    #[test]
    fn a_run_is_void_if_any_host_s_controllers_waited_long_on_average() {
        assert_eq!(starved(&[(3_000_000, 3000)]), None);
        assert!(starved(&[(3_000_000, 3100)]).unwrap().contains("3.1 ms"));
        assert!(starved(&[(20_000, 8000), (3_000_000, 500)]).unwrap().contains("8.0 ms"));
    }

    #[test]
    fn a_few_turns_are_not_judged_by_their_mean() {
        assert_eq!(starved(&[(19_999, 8000)]), None);
    }

    #[test]
    fn a_stalled_disk_is_the_harness_s_own_failure_only_on_its_own_machine() {
        for is_own_machine in [true, false] {
            let mut summary = Summary::default();
            let stall = Finding::Began { mishap: Mishap::SlowDisk(0), at: Time(0) };
            summary.note_mishap(stall, String::new(), is_own_machine);
            summary.conclude(Duration::from_secs(1));
            assert_eq!(summary.stats().fell_behind.is_some(), is_own_machine);
        }
    }
}

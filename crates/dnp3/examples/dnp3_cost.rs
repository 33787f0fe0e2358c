//! Measures the processor time and the bytes that the stack spends, with the two roles joined in memory.

use larkspur_dnp3::outstation::{self, Point, Rights};
use larkspur_dnp3::*;
use std::time::{Duration, Instant};

const BINARIES: u16 = 8000;
const ANALOGS: u16 = 4000;

#[derive(Default)]
struct Cost {
    master: Duration,
    outstation: Duration,
    bytes: usize,
    objects: usize,
}

struct Pair {
    now: Time,
    master: Master,
    outstation: Outstation,
    changes: u64,
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *total += start.elapsed();
    result
}

impl Pair {
    fn new(integrity_period: Duration) -> Pair {
        let addresses = Addresses::new(1, 10).unwrap();
        let binaries = (0..BINARIES)
            .map(|index| Point::new(index, Value::Binary(false), Flags::ONLINE, Some(Class::One)));
        let analogs =
            (0..ANALOGS).map(|index| Point::new(index, Value::Analog(1.0), Flags::ONLINE, Some(Class::Two)));
        let mut outstation =
            Outstation::new(outstation::Config::new(addresses), binaries.chain(analogs)).unwrap();
        let mut master =
            Master::new(master::Config { integrity_period, ..master::Config::new(addresses) }, &[]);
        outstation.handle_connected(Rights::Read);
        master.handle_connected();
        let mut pair = Pair { now: Time(0), master, outstation, changes: 0 };
        pair.poll(0);
        pair
    }

    /// Changes some binaries, and runs one poll to its last confirm.
    fn poll(&mut self, events: u64) -> Cost {
        let Pair { master, outstation, changes, .. } = self;
        let (mut cost, now) = (Cost::default(), self.now + Duration::from_millis(20));
        self.now = now;
        timed(&mut cost.outstation, || {
            for n in *changes..*changes + events {
                let (index, value) =
                    ((n % u64::from(BINARIES)) as u16, (n / u64::from(BINARIES)).is_multiple_of(2));
                outstation.update(index, Value::Binary(value), Flags::ONLINE, Stamp(now.0 / 1000)).unwrap();
            }
        });
        *changes += events;
        while let Some(request) = timed(&mut cost.master, || master.poll_transmit(now)) {
            let response = timed(&mut cost.outstation, || {
                outstation.handle_bytes(now, &request);
                outstation.poll_transmit(now).unwrap_or_default()
            });
            cost.bytes += request.len() + response.len();
            timed(&mut cost.master, || {
                master.handle_bytes(now, &response);
                while let Some(master::Output::Report(report, receipt)) = master.poll_output() {
                    cost.objects += report.events.len() + report.values.len();
                    master.saved(now, receipt);
                }
            });
        }
        cost
    }
}

fn main() {
    println!(
        "{:<28}{:>12}{:>16}{:>9}  (medians of 1,001 polls)",
        "", "master, µs", "outstation, µs", "bytes"
    );
    let (never, points) = (Duration::from_secs(3600), usize::from(BINARIES + ANALOGS));
    for (name, integrity_period, events, values) in [
        ("an empty poll", never, 0, 0),
        ("a poll with one event", never, 1, 0),
        ("a poll with 1,000 events", never, 1000, 0),
        ("12,000 values", Duration::ZERO, 0, points),
    ] {
        let mut pair = Pair::new(integrity_period);
        let costs: Vec<_> = (0..1001).map(|_| pair.poll(events)).collect();
        assert!(costs.iter().all(|cost| cost.objects == events as usize + values));
        let median = |of: fn(&Cost) -> Duration| {
            let mut times: Vec<_> = costs.iter().map(of).collect();
            times.select_nth_unstable(costs.len() / 2).1.as_secs_f64() * 1e6
        };
        let (master, outstation) = (median(|cost| cost.master), median(|cost| cost.outstation));
        println!("{name:<28}{master:>12.1}{outstation:>16.1}{:>9}", costs[0].bytes);
    }
}

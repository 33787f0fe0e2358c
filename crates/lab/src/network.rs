//! The fate of each datagram.

use crate::chance::{Stream, stream};
use crate::prefetch::prefetch;
use crate::time::millis;
use larkspur_grid::Comms;
use larkspur_mesh::{MAX_DATAGRAM, Time};
use larkspur_scenario::{Network as Conditions, Stats};
use rand::Rng;
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::time::Duration;

const HEADER_BYTES: usize = 28;
const LONGEST_QUEUE: Duration = Duration::from_secs(1);
/// A deadline is excused if this many datagrams are sent within [`LOST_WINDOW`] and none arrives in it.
const LOST_COUNT: usize = 5;
const LOST_WINDOW: Duration = Duration::from_millis(400);

/// The new state of one direction of a link.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkChange {
    pub from: usize,
    pub to: usize,
    pub cut: bool,
    /// Every datagram takes this long.
    pub slow: Option<Duration>,
    /// In place of the network's `loss` and `burst_ms`.
    pub lossy: Option<(f64, f64)>,
}

impl LinkChange {
    pub fn is_impaired(&self) -> bool {
        self.cut || self.slow.is_some() || self.lossy.is_some()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fate {
    /// When the datagram and its duplicate arrive, if they do.
    pub arrivals: [Option<Time>; 2],
    /// Earlier datagrams on this link have earned a `lost` record, counted from this time.
    pub lost_since: Option<Time>,
}

/// Each sender has its own luck, so the senders can be shared out among any number of these.
#[derive(Clone)]
pub struct Network {
    conditions: Conditions,
    seed: u64,
    senders: Vec<Option<Sender>>,
}

#[derive(Clone)]
struct Sender {
    rng: Pcg64Mcg,
    radio_free: Time,
    links: Vec<Link>,
    datagrams: u64,
    radio_bytes: u64,
}

#[derive(Clone, Default)]
struct Link {
    to: usize,
    cut: bool,
    slow: Option<Duration>,
    lossy: Option<(f64, f64)>,
    /// Whether it was in a spell of loss when it was last used, and when that was.
    spell: Option<(bool, Time)>,
    /// When each datagram was sent and first arrives, from the oldest that may begin a lost window.
    recent: VecDeque<(Time, Time)>,
}

impl Network {
    pub fn new(conditions: Conditions, seed: u64) -> Network {
        Network { conditions, seed, senders: Vec::new() }
    }

    pub fn change(&mut self, change: LinkChange) {
        let link = link_to(&mut self.sender(change.from).links, change.to);
        (link.cut, link.slow, link.lossy) = (change.cut, change.slow, change.lossy);
    }

    /// For each sender, `now` must not go back.
    pub fn send(&mut self, now: Time, from: usize, to: usize, comms: Comms, bytes: usize) -> Fate {
        let conditions = self.conditions;
        let sender = self.sender(from);
        sender.datagrams += 1;
        let leaves = match comms {
            _ if bytes > MAX_DATAGRAM => None,
            Comms::Fiber => Some(now),
            Comms::Radio => sender.queue(now, bytes + HEADER_BYTES, conditions.radio_kbps),
        };
        let (link, rng) = (link_to(&mut sender.links, to), &mut sender.rng);
        let mut fate = Fate { arrivals: [None; 2], lost_since: link.lost_since(now) };
        if let Some(leaves) = leaves.filter(|_| !link.cut) {
            if !link.loses(leaves, &conditions, rng) {
                let copies = [true, rng.random_bool(conditions.duplicate)];
                let mut arrival = || leaves + link.slow.unwrap_or_else(|| delay(&conditions, comms, rng));
                fate.arrivals = copies.map(|exists| exists.then(&mut arrival));
            }
            let arrives = fate.arrivals.into_iter().flatten().min().unwrap_or(Time(u64::MAX));
            if arrives > now + LOST_WINDOW || !link.recent.is_empty() {
                link.recent.push_back((now, arrives));
            }
        }
        fate
    }

    /// The traffic since the last call.
    pub fn take_stats(&mut self) -> Stats {
        let mut stats = Stats::default();
        for sender in self.senders.iter_mut().flatten() {
            let radio_bytes = std::mem::take(&mut sender.radio_bytes);
            stats.datagrams += std::mem::take(&mut sender.datagrams);
            stats.radio_bytes += radio_bytes;
            stats.radio_bytes_max = stats.radio_bytes_max.max(radio_bytes);
        }
        stats
    }

    pub(crate) fn prefetch_sender(&self, switch: usize) {
        self.senders.get(switch).into_iter().for_each(prefetch);
    }

    pub(crate) fn prefetch_links(&self, switch: usize) {
        self.senders.get(switch).into_iter().flatten().for_each(|sender| prefetch(&sender.links[..]));
    }

    fn sender(&mut self, switch: usize) -> &mut Sender {
        if self.senders.len() <= switch {
            self.senders.resize_with(switch + 1, || None);
        }
        self.senders[switch].get_or_insert_with(|| Sender {
            rng: stream(self.seed, Stream::Network, switch),
            radio_free: Time(0),
            links: Vec::new(),
            datagrams: 0,
            radio_bytes: 0,
        })
    }
}

impl Sender {
    /// When the radio gets to a datagram, unless the wait is too long.
    fn queue(&mut self, now: Time, bytes: usize, kbps: f64) -> Option<Time> {
        let leaves = self.radio_free.max(now);
        (leaves - now <= LONGEST_QUEUE).then(|| {
            self.radio_free = leaves + millis(8.0 * bytes as f64 / kbps);
            self.radio_bytes += bytes as u64;
            leaves
        })
    }
}

fn link_to(links: &mut Vec<Link>, to: usize) -> &mut Link {
    let index = links.binary_search_by_key(&to, |link| link.to).unwrap_or_else(|index| {
        links.insert(index, Link { to, ..Link::default() });
        index
    });
    &mut links[index]
}

impl Link {
    /// Spells of loss and calm have exponential lengths, so the chance of being in one depends only on the
    /// last state seen and how long ago that was.
    fn loses(&mut self, now: Time, conditions: &Conditions, rng: &mut Pcg64Mcg) -> bool {
        let (loss, burst_ms) = self.lossy.unwrap_or((conditions.loss, conditions.burst_ms));
        let chance = match self.spell {
            Some((was_losing, then)) if burst_ms > 0.0 && loss < 1.0 => {
                let memory = (-(now - then).as_secs_f64() * 1e3 / (burst_ms * (1.0 - loss))).exp();
                loss + (f64::from(was_losing) - loss) * memory
            }
            _ => loss,
        };
        let losing = rng.random::<f64>() < chance;
        self.spell = Some((losing, now));
        losing
    }

    /// Judges, and forgets, each window that began with a datagram and has ended.
    fn lost_since(&mut self, now: Time) -> Option<Time> {
        while let Some(&(since, _)) = self.recent.front().filter(|(since, _)| *since + LOST_WINDOW <= now) {
            let until = since + LOST_WINDOW;
            let window = || self.recent.iter().take_while(|(sent, _)| *sent <= until);
            if window().all(|(_, arrives)| *arrives > until) && window().count() >= LOST_COUNT {
                self.recent.retain(|(sent, _)| *sent > until);
                return Some(since);
            }
            self.recent.pop_front();
        }
        None
    }
}

fn delay(conditions: &Conditions, comms: Comms, rng: &mut Pcg64Mcg) -> Duration {
    let [low, high] = conditions.delay_ms(comms);
    let late = rng.random_bool(conditions.late_share);
    let [low, high] = if late { [high, conditions.late_ms.max(high)] } else { [low, high] };
    millis(low + (high - low) * rng.random::<f64>())
}

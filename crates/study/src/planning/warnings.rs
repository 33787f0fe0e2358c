//! Places where the switchgear or the hop count puts a deadline out of reach.

use super::{Outcome, Study};
use crate::Error;
use crate::table::seconds;
use larkspur_grid::{End, Feeder, Grid};
use larkspur_scenario::Network;
use petgraph::graphmap::UnGraphMap;
use rayon::prelude::*;
use std::path::Path;

const RESTORE_MS: f64 = 5000.0;
// The conditions of the deadlines.
const SLOWEST_SWITCH_MS: f64 = 1000.0;
const LONGEST_RESTORATION_MS: f64 = 4000.0;
const LONGEST_AGREEMENT_MS: f64 = 1200.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Concern {
    RestoreImpossible,
    SlowSwitch,
    LongRestoration,
    WideDomain,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Warning {
    pub concern: Concern,
    /// The time that is too long.
    pub ms: f64,
    pub sentence: String,
}

impl Concern {
    pub fn phrase(self) -> &'static str {
        match self {
            Concern::RestoreImpossible => "faults after which no controller could restore within 5 s",
            Concern::SlowSwitch => "switches that take over 1 s to move, for which no deadline is promised",
            Concern::LongRestoration => "ties so far away that restoring within 5 s is not promised",
            Concern::WideDomain => {
                "feeders whose domain is so wide that agreement within 2 s is not promised"
            }
        }
    }
}

/// In order of concern, and the worst of each first.
pub(super) fn find(grid: &Grid, network: &Network, outcomes: &[Outcome]) -> Vec<Warning> {
    let links = Links { grid, network };
    let switches = 0..grid.switches().len();
    let mut warnings: Vec<Warning> = outcomes.iter().filter_map(impossible_restore).collect();
    warnings.extend(switches.clone().filter_map(|switch| slow_switch(grid, switch)));
    warnings.extend(
        switches
            .filter(|&switch| !grid.is_normally_closed(switch))
            .filter_map(|tie| links.long_restoration(tie)),
    );
    warnings.par_extend(grid.feeders().par_iter().filter_map(|feeder| links.wide_domain(feeder)));
    warnings.sort_by(|a, b| a.concern.cmp(&b.concern).then(b.ms.total_cmp(&a.ms)));
    warnings
}

fn impossible_restore(outcome: &Outcome) -> Option<Warning> {
    let ms = outcome.floor_ms.filter(|&ms| ms > RESTORE_MS)?;
    let sentence = format!(
        "After a fault on {:?}, the moves and hops alone take {}.",
        outcome.section,
        seconds(Some(ms))
    );
    Some(Warning { concern: Concern::RestoreImpossible, ms, sentence })
}

fn slow_switch(grid: &Grid, switch: usize) -> Option<Warning> {
    let ms = Some(grid.operate_ms(switch)).filter(|&ms| ms > SLOWEST_SWITCH_MS)?;
    let sentence = format!("{:?} takes {}.", grid.switches()[switch].id, seconds(Some(ms)));
    Some(Warning { concern: Concern::SlowSwitch, ms, sentence })
}

struct Links<'a> {
    grid: &'a Grid,
    network: &'a Network,
}

impl Links<'_> {
    fn longest_ms(&self, a: usize, b: usize) -> f64 {
        self.network.delay_ms(self.grid.link_comms(a, b))[1]
    }

    /// The worst fault for a tie is at the head of one of its feeders, with the other as the backup.
    fn long_restoration(&self, tie: usize) -> Option<Warning> {
        let grid = self.grid;
        let way_up = |end: End| {
            let above = end.section().into_iter().flat_map(|section| grid.ancestry(section));
            [tie]
                .into_iter()
                .chain(above.map(|section| grid.normal_branch(section).switch))
                .collect::<Vec<_>>()
        };
        let ways = grid.ends(tie).map(way_up);
        let hops = || ways.iter().flat_map(|way| way.windows(2));
        let open_ms =
            ways.iter().flat_map(|way| &way[1..]).map(|&switch| grid.operate_ms(switch)).fold(0.0, f64::max);
        let ms = 2.0 * hops().map(|pair| self.longest_ms(pair[0], pair[1])).sum::<f64>()
            + open_ms
            + grid.operate_ms(tie);
        let (id, hops, time) = (&grid.switches()[tie].id, hops().count(), seconds(Some(ms)));
        let sentence = format!(
            "{id:?}: {hops} hops there and back, an open and a close take up to {time}, and the limit is 4 s."
        );
        (ms > LONGEST_RESTORATION_MS).then_some(Warning { concern: Concern::LongRestoration, ms, sentence })
    }

    /// Measures from the feeder's breaker, and from its switch that is furthest from that.
    fn wide_domain(&self, feeder: &Feeder) -> Option<Warning> {
        let grid = self.grid;
        let mut domain = UnGraphMap::<usize, f64>::new();
        domain.add_node(feeder.breaker);
        for a in grid.domain_switches(feeder.breaker) {
            let inside = grid.neighbours(a).into_iter().filter(|&b| grid.in_domain(feeder.breaker, b));
            domain.extend(inside.map(|b| (a, b, self.longest_ms(a, b))));
        }
        let furthest = |from: usize, among: &dyn Fn(usize) -> bool| {
            let reached = petgraph::algo::dijkstra(&domain, from, None, |(_, _, ms)| *ms).into_iter();
            let (to, ms) = reached
                .filter(|&(to, _)| among(to))
                .max_by(|a, b| a.1.total_cmp(&b.1).then(a.0.cmp(&b.0)))?;
            Some((from, to, ms))
        };
        let (_, tip, _) = furthest(feeder.breaker, &|switch| feeder.switches.binary_search(&switch).is_ok())?;
        let spans = [feeder.breaker, tip].into_iter().filter_map(|from| furthest(from, &|_| true));
        let (from, to, ms) = spans.max_by(|a, b| a.2.total_cmp(&b.2))?;
        let [breaker, from, to] = [feeder.breaker, from, to].map(|switch| &grid.switches()[switch].id);
        let sentence = format!(
            "{breaker:?}: word from {from:?} takes up to {} to reach {to:?}, and the limit is 1.2 s.",
            seconds(Some(ms))
        );
        (ms > LONGEST_AGREEMENT_MS).then_some(Warning { concern: Concern::WideDomain, ms, sentence })
    }
}

impl Study {
    /// Every warning, where the terminal shows only the worst of each kind.
    pub fn write_warnings(&self, path: &Path) -> Result<(), Error> {
        let mut text = String::new();
        for alike in self.warnings.chunk_by(|a, b| a.concern == b.concern) {
            text += &format!("{}:\n", alike[0].concern.phrase());
            text.extend(alike.iter().map(|warning| format!("  {}\n", warning.sentence)));
        }
        crate::write(path, text)
    }
}

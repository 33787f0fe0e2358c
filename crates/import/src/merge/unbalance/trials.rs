//! Makes up layouts that the grid would allow: a feeder that has lost up to three sections, filled through its ties.

use super::flow::Lines;
use super::hours::Hour;
use super::tightening::Limits;
use crate::merge::reach::can_feed;
use larkspur_grid::{Branch, End, Grid, Phases};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use std::collections::{HashMap, HashSet};

/// On the feeder itself. With none, it backs up another, and with one it may also feed round its own fault.
const FAULT_COUNTS: [usize; 6] = [0, 0, 1, 1, 2, 3];

/// One breaker's tree, as the grid's own power flow has it.
#[derive(Clone)]
pub struct Trial {
    pub branches: Vec<Branch>,
    /// For each branch.
    pub exports_kw: Vec<f64>,
    /// Each closed tie, with its side that feeds.
    pub ties: Vec<(usize, usize)>,
    /// The load that has come through ties, and the part of that which its last section adds.
    pub moved_kw: f64,
    pub added_kw: f64,
}

/// What came of one fill, whose every step is a trial.
#[derive(Default)]
pub struct Finding {
    /// Only those of a feeder with at most one fault, as most outages have.
    pub sound: Vec<Trial>,
    /// The first that fails on some phase.
    pub failed: Option<(Trial, Hour)>,
}

pub struct Trier<'a> {
    pub grid: &'a Grid,
    pub lines: &'a Lines,
    pub limits: &'a Limits,
    /// Of the sound trials. 1 or more keeps them all.
    pub kept_share: f64,
}

/// A tree as it grows.
struct Growth {
    breaker: usize,
    closed: HashSet<usize>,
    /// The phases that reach each live section.
    live: HashMap<usize, Phases>,
    faults: Vec<usize>,
    /// Switches, each with the end that would feed it.
    offers: Vec<(usize, End)>,
}

impl Trier<'_> {
    /// Half of the fills lean on one phase: they lose and leave out the sections that load the others.
    pub fn fill(&self, feeder: usize, dice: &mut impl Rng) -> Finding {
        let phase = dice.random_bool(0.5).then(|| dice.random_range(0..3));
        let is_unwanted = |section: usize| phase.is_some_and(|phase| self.lines.spares(section, phase));
        let sections = self.grid.feeders()[feeder].sections.iter().copied();
        let losable: Vec<usize> = sections.filter(|&it| phase.is_none() || is_unwanted(it)).collect();
        let count = FAULT_COUNTS[dice.random_range(0..FAULT_COUNTS.len())];
        let mut growth = self.normal_tree(feeder, losable.choose_multiple(dice, count).copied().collect());
        // No figure can prevent what the faults do by themselves, and every transfer would be blamed for that.
        let flow = self.grid.flow(growth.breaker, |it| growth.closed.contains(&it));
        let before = flow.expect("part of a tree is radial").branches;
        if count > 0 && !before.is_empty() && self.lines.failing_hour(self.grid, &before, &[]).is_some() {
            return Finding::default();
        }
        growth.offers.shuffle(dice);
        if dice.random_bool(0.5) {
            growth.offers.truncate(1);
        }
        let (mut trials, depth_first): (Vec<Trial>, f64) = (vec![], dice.random());
        while !growth.offers.is_empty() {
            let last = growth.offers.len() - 1;
            let (switch, from) = growth.offers.remove(if dice.random_bool(depth_first) {
                last
            } else {
                dice.random_range(0..=last)
            });
            let Some(fed) = can_feed(self.grid, switch, from) else { continue };
            let is_spur = self.grid.members(End::Section(fed)).len() == 1;
            if is_unwanted(fed) && dice.random_bool(if is_spur { 0.9 } else { 0.2 }) {
                continue;
            }
            let moved_kw = trials.last().map_or(0.0, |it| it.moved_kw);
            trials.extend(self.feed(&mut growth, (switch, from), fed, moved_kw));
        }
        let mut finding = self.judge(trials, &before, dice);
        finding.sound.retain(|_| count <= 1 && dice.random::<f64>() < self.kept_share);
        finding
    }

    /// More load can also even the phases out, so one step on the way is solved as well as the last.
    fn judge(&self, mut trials: Vec<Trial>, before: &[Branch], dice: &mut impl Rng) -> Finding {
        let Some(last) = trials.len().checked_sub(1) else { return Finding::default() };
        let failing_hour = |trial: &Trial| self.lines.failing_hour(self.grid, &trial.branches, before);
        let holds = |trial: &Trial| failing_hour(trial).is_none();
        let Some(failing) = [dice.random_range(0..=last), last].into_iter().find(|&it| !holds(&trials[it]))
        else {
            return Finding { sound: trials, failed: None };
        };
        trials.truncate(trials[..failing].partition_point(holds) + 1);
        Finding {
            failed: trials.pop().and_then(|trial| failing_hour(&trial).map(|hour| (trial, hour))),
            sound: trials,
        }
    }

    fn normal_tree(&self, feeder: usize, faults: Vec<usize>) -> Growth {
        let (grid, own) = (self.grid, &self.grid.feeders()[feeder]);
        let offers = vec![(own.breaker, End::Source(own.source))];
        let mut growth =
            Growth { breaker: own.breaker, closed: HashSet::new(), live: HashMap::new(), faults, offers };
        for branch in &grid.normal_flow(feeder).branches {
            let from = grid.across(branch.switch, End::Section(branch.section));
            let is_offered = growth.offers.contains(&(branch.switch, from));
            growth.offers.retain(|&(switch, _)| switch != branch.switch);
            if is_offered && !growth.faults.contains(&branch.section) {
                let phases = self.phases(&growth, branch.switch, from);
                self.add(&mut growth, branch.switch, branch.section, phases);
            }
        }
        growth
    }

    fn phases(&self, growth: &Growth, switch: usize, from: End) -> Phases {
        from.section()
            .map_or(Phases::ABC, |it| growth.live[&it])
            .intersection(self.grid.phases_through(switch))
    }

    fn add(&self, growth: &mut Growth, switch: usize, fed: usize, phases: Phases) {
        growth.closed.insert(switch);
        growth.live.insert(fed, phases);
        let onward = self.grid.members(End::Section(fed)).iter().filter(|&&next| next != switch);
        growth.offers.extend(onward.map(|&next| (next, End::Section(fed))));
    }

    /// Returns the tree with one more section, if the controllers could feed that.
    fn feed(
        &self,
        growth: &mut Growth,
        (switch, from): (usize, End),
        fed: usize,
        moved_kw: f64,
    ) -> Option<Trial> {
        let phases = self.phases(growth, switch, from);
        let is_free = !growth.live.contains_key(&fed) && !growth.faults.contains(&fed);
        if !is_free || !phases.contains(self.grid.sections()[fed].phases) {
            return None;
        }
        let flow = self.grid.flow(growth.breaker, |it| it == switch || growth.closed.contains(&it)).ok()?;
        let (exports_kw, added_kw) = (flow.exports_kw(self.grid), self.grid.sections()[fed].load_kw);
        let ties = flow.branches.iter().filter(|it| !self.grid.is_normally_closed(it.switch));
        let ties = ties
            .map(|it| (it.switch, usize::from(self.grid.ends(it.switch)[0] == End::Section(it.section))))
            .collect();
        let trial =
            Trial { branches: flow.branches, exports_kw, ties, moved_kw: moved_kw + added_kw, added_kw };
        if !self.limits.admit(&trial) {
            return None;
        }
        self.add(growth, switch, fed, phases);
        Some(trial)
    }
}

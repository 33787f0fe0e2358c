//! Where voltage gets to through the closed switches.

use super::gear::Gear;
use super::per_end::PerEnd;
use larkspur_grid::{End, Grid, Position};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct NodeState {
    /// A source that has its supply.
    pub supplied: bool,
    pub faulted: bool,
    pub live: bool,
    /// A fault lies on its way to the source, or in the island that it is held up with.
    pub beyond_fault: bool,
    /// Its generation would keep the voltage up if the supply went, or is doing so.
    pub can_hold_up: bool,
    /// It is live, and no source feeds it.
    pub is_held_up: bool,
}

/// What the circuit's operations have reached, and the working space for them.
#[derive(Clone, Debug)]
pub struct Reach {
    /// Every switch whose reading may have changed. Some are repeated. The driver clears it.
    pub switches: Vec<usize>,
    /// Each node of the last tree that was fed, after its feeder, with the switch that feeds it.
    pub(super) fed: Vec<(End, usize)>,
    pub(super) island: Vec<End>,
    pub(super) visits: PerEnd<Visit>,
    walk: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Visit {
    walk: u64,
    pub fed_by: Option<usize>,
    /// Fault current flows in through that switch.
    pub draws: bool,
}

impl Reach {
    pub fn new(grid: &Grid) -> Reach {
        let visits = PerEnd::new(grid, Visit::default(), Visit::default());
        Reach { switches: Vec::new(), fed: Vec::new(), island: Vec::new(), visits, walk: 0 }
    }
}

pub struct Wires<'c> {
    pub gear: &'c [Gear],
    pub nodes: &'c PerEnd<NodeState>,
}

impl Wires<'_> {
    /// Finds the islands of `seeds`, and their feeds. A supplied bus ends the walk, so that a move costs one
    /// feeder's tree; a bus that is off conducts like a section.
    pub fn gather(&self, grid: &Grid, seeds: &[End], reach: &mut Reach) {
        reach.walk += 1;
        reach.island.clear();
        reach.fed.clear();
        let join = |node: End, reach: &mut Reach| {
            if !self.nodes[node].supplied && reach.visits[node].walk != reach.walk {
                reach.visits[node] = Visit { walk: reach.walk, ..Visit::default() };
                reach.island.push(node);
            }
        };
        seeds.iter().for_each(|&seed| join(seed, reach));
        let mut next = 0;
        while let Some(&node) = reach.island.get(next) {
            next += 1;
            for (switch, far) in self.closed_from(grid, node) {
                if self.nodes[far].supplied && reach.visits[node].fed_by.is_none() {
                    reach.visits[node].fed_by = Some(switch);
                    reach.fed.push((node, switch));
                }
                join(far, reach);
            }
        }
    }

    /// Spreads voltage from the feeds, first as far as the faults and then beyond them, and returns how many
    /// nodes the first part fed. In a loop each node is fed by the first way found, so that protection opens
    /// one way after the other.
    pub fn spread(&self, grid: &Grid, reach: &mut Reach) -> usize {
        let mut before_faults = 0;
        for past_faults in [false, true] {
            before_faults = reach.fed.len();
            let mut next = 0;
            while let Some(&(node, _)) = reach.fed.get(next) {
                next += 1;
                if self.nodes[node].faulted && !past_faults {
                    continue;
                }
                for (switch, far) in self.closed_from(grid, node) {
                    if !self.nodes[far].supplied && reach.visits[far].fed_by.is_none() {
                        reach.visits[far].fed_by = Some(switch);
                        reach.fed.push((far, switch));
                    }
                }
            }
        }
        before_faults
    }

    /// The nodes that no source feeds and that generation keeps live, each with whether its island has a fault.
    /// Generation picks up nothing that is dead.
    pub fn held_up(&self, grid: &Grid, reach: &Reach) -> BTreeMap<End, bool> {
        let is_holding = |&&node: &&End| self.nodes[node].can_hold_up && reach.visits[node].fed_by.is_none();
        let (mut walked, mut held_up) = (BTreeSet::new(), BTreeMap::new());
        for &generator in reach.island.iter().filter(is_holding) {
            let mut piece = Vec::from_iter(walked.insert(generator).then_some(generator));
            let mut next = 0;
            while let Some(&node) = piece.get(next) {
                next += 1;
                piece.extend(
                    self.closed_from(grid, node).map(|(_, far)| far).filter(|&far| walked.insert(far)),
                );
            }
            if piece.iter().all(|&node| self.nodes[node].live) {
                let is_faulted = piece.iter().any(|&node| self.nodes[node].faulted);
                held_up.extend(piece.into_iter().map(|node| (node, is_faulted)));
            }
        }
        held_up
    }

    fn closed_from(&self, grid: &Grid, node: End) -> impl Iterator<Item = (usize, End)> {
        let closed =
            grid.members(node).iter().filter(|&&switch| self.gear[switch].position == Position::Closed);
        closed.map(move |&switch| (switch, grid.across(switch, node)))
    }
}

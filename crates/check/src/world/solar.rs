//! Generation: what it gives, and the islands whose voltage it holds up once their supply has gone.

use super::World;
use super::circuit::Change;
use super::history::{NEVER, STILL, State};
use super::limits::{Limits, Shortfall};
use larkspur_grid::{Branch, End, Flow};
use std::collections::{BTreeMap, BTreeSet};

/// Generation that has been without voltage gives nothing until it has been live for this long.
const RESUMES_MS: f64 = 300_000.0;

struct Generator {
    kw: f64,
    island_ms: f64,
    /// From when it gives its power. [`STILL`] while it has no voltage.
    gives_from: f64,
    /// Until when it holds its island up, if that has no supply.
    holds_until: f64,
    /// When each earlier output ended, and what it was.
    earlier: Vec<(f64, f64)>,
}

#[derive(Default)]
pub struct Solar {
    generators: BTreeMap<usize, Generator>,
    held_up: BTreeSet<usize>,
    /// The sources that are off, and whose bus no island holds up.
    dead_buses: BTreeSet<usize>,
}

impl World<'_> {
    pub fn set_solar(&mut self, section: usize, kw: f64, island_ms: f64) {
        let (was_kw, has_voltage) =
            (self.generated_kw(section), self.is_live(section) || self.is_held_up(section));
        let gives_from = if has_voltage { NEVER } else { STILL };
        let new = Generator { kw, island_ms, gives_from, holds_until: NEVER, earlier: Vec::new() };
        let generator = self.solar.generators.entry(section).or_insert(new);
        (generator.kw, generator.island_ms) = (kw, island_ms);
        generator.earlier.push((self.now, was_kw));
    }

    pub fn generated_kw(&self, section: usize) -> f64 {
        self.solar.generators.get(&section).filter(|it| it.gives_from <= self.now).map_or(0.0, |it| it.kw)
    }

    /// The most that a section which has stayed live has generated since `t`.
    pub fn most_generated_kw_since(&self, section: usize, t: f64) -> f64 {
        let earlier = self.solar.generators.get(&section).into_iter().flat_map(|it| &it.earlier);
        earlier.filter(|(until, _)| *until >= t).map(|&(_, kw)| kw).fold(self.generated_kw(section), f64::max)
    }

    /// How far its source's `capacity_kw` is exceeded, if this tree and those of the source's other breakers give their
    /// `der_kw` and draw nothing.
    pub fn export_above_capacity_kw(&self, tree: &Flow) -> Option<f64> {
        let capacity_kw = self.grid.sources()[tree.source].capacity_kw?;
        let der_kw = |branch: &Branch| (branch.section, self.grid.sections()[branch.section].der_kw);
        let generators =
            |flow: &Flow| flow.branches.iter().map(der_kw).filter(|it| it.1 > 0.0).collect::<Vec<_>>();
        let mut all = BTreeMap::from_iter(generators(tree));
        if all.is_empty() {
            return None;
        }
        let own = tree.branches[0].switch;
        for &other in self.grid.members(End::Source(tree.source)).iter().filter(|&&other| other != own) {
            all.extend(generators(self.circuit.flow(other)));
        }
        Some(all.values().sum::<f64>() - capacity_kw).filter(|&kw| kw > 0.0)
    }

    /// As [`Limits::shortfall`], with the export at the source.
    pub fn shortfall(&self, limits: Limits, tree: &Flow, others_kw: f64) -> Shortfall {
        let short = limits.shortfall(tree, others_kw);
        Shortfall { capacity: short.capacity || self.export_above_capacity_kw(tree).is_some(), ..short }
    }

    pub fn is_held_up(&self, section: usize) -> bool {
        self.solar.held_up.contains(&section)
    }

    /// When the section's voltage fell, if generation held it up after an outage at `t`.
    pub fn fell_at(&self, section: usize, t: f64) -> Option<f64> {
        self.history.within(State::HeldUp(section), [t; 2]).next().map(|span| span[1])
    }

    /// Call it at each change of the circuit, and again at the time that it returns.
    pub fn follow_islands(&mut self, change: &Change) -> Option<f64> {
        if self.solar.generators.is_empty() {
            return None;
        }
        let now = self.now;
        for section in &change.darkened {
            if let Some(it) =
                self.solar.generators.get_mut(section).filter(|it| it.gives_from <= now && it.kw > 0.0)
            {
                it.holds_until = now + it.island_ms;
            }
        }
        let had_voltage = |end: &End| match end {
            End::Section(section) => self.is_held_up(*section) || change.darkened.contains(section),
            End::Source(source) => !self.solar.dead_buses.contains(source),
        };
        let holders = self
            .solar
            .generators
            .iter()
            .filter(|(section, it)| it.holds_until > now && !self.is_live(**section));
        let islands = holders.map(|(&section, _)| self.unsupplied_island(section));
        // Generation picks up no dead section or bus, so one that is joined to the island takes its voltage down.
        let standing: Vec<End> = islands.filter(|island| island.iter().all(had_voltage)).flatten().collect();
        let held_up: BTreeSet<usize> = standing.iter().copied().filter_map(End::section).collect();
        let is_dead =
            |&source: &usize| !self.circuit.source_on[source] && !standing.contains(&End::Source(source));
        self.solar.dead_buses = (0..self.grid.sources().len()).filter(is_dead).collect();
        for &section in held_up.union(&self.solar.held_up) {
            self.history.set(State::HeldUp(section), held_up.contains(&section), now);
        }
        for (section, it) in &mut self.solar.generators {
            if self.circuit.supply[*section].live {
                (it.gives_from, it.holds_until) = (it.gives_from.min(now + RESUMES_MS), NEVER);
            } else if !held_up.contains(section) {
                (it.gives_from, it.holds_until) = (STILL, NEVER);
            }
        }
        self.solar.held_up = held_up;
        self.solar.generators.values().map(|it| it.holds_until).filter(|&until| until > now).reduce(f64::min)
    }

    /// All that is joined to a section with no supply, over a bus that is off too.
    fn unsupplied_island(&self, first: usize) -> Vec<End> {
        let (mut reached, mut queue) = (vec![End::Section(first)], vec![End::Section(first)]);
        while let Some(end) = queue.pop() {
            let closed = self.grid.members(end).iter().filter(|&&switch| self.circuit.closed[switch]);
            for beyond in closed.map(|&switch| self.grid.across(switch, end)) {
                if !reached.contains(&beyond) {
                    reached.push(beyond);
                    queue.push(beyond);
                }
            }
        }
        reached
    }
}

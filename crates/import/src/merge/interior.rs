//! The lines inside one section, as a tree that can be walked from any of its switches.

use super::circuit::Circuit;
use super::link::Leg;
use super::sections::{Part, Tree};
use num_complex::Complex64;
use std::collections::HashMap;
use std::ops::AddAssign;

pub struct Interior {
    /// In the order of [`Part::buses`].
    pub points: Vec<Point>,
    /// The entry, then the closed switches from the heaviest down, then the ties.
    pub terminals: Vec<Terminal>,
}

pub struct Point {
    /// The point before it, and the link between them. The first has none.
    pub line: Option<(usize, usize)>,
    /// That link's, as seen from the entry through any taps.
    pub z: Complex64,
    /// How far taps raise it above the entry.
    pub gain: f64,
    pub load: Complex64,
    /// All that it takes in the normal layout, for itself and for what is beyond it.
    pub flow: Complex64,
}

/// Where a switch of the grid meets the section.
pub struct Terminal {
    pub link: usize,
    pub bus: usize,
    pub point: usize,
    /// What leaves by it in the normal layout.
    pub flow: Complex64,
    pub is_tie: bool,
    /// A transfer can leave by it.
    pub passes_on: bool,
}

pub struct Step {
    pub from: usize,
    pub to: usize,
    pub z: Complex64,
}

impl Interior {
    pub fn new(
        circuit: &Circuit,
        tree: &Tree,
        part: &Part,
        flows: &[Complex64],
        routes: &[bool],
    ) -> Interior {
        let (mut points, mut terminals) = (Vec::<Point>::new(), vec![]);
        let numbers: HashMap<usize, usize> = part.buses.iter().map(|&(bus, _)| bus).zip(0..).collect();
        for &(bus, by) in &part.buses {
            for (index, link) in circuit.links_at(bus).filter(|(_, link)| tree.ends_of(link).is_some()) {
                let is_exit = link.closed && index != part.entry;
                let leads_to_section = tree.home[link.across(bus)].is_some_and(|end| end.section().is_some());
                terminals.push(Terminal {
                    link: index,
                    bus,
                    point: points.len(),
                    flow: if is_exit { flows[link.across(bus)] } else { Complex64::ZERO },
                    is_tie: !link.closed,
                    passes_on: routes[index] && leads_to_section,
                });
            }
            let line = by.map(|index| (numbers[&circuit.links[index].across(bus)], index));
            let before = line.map_or(1.0, |(point, _)| points[point].gain);
            let link = by.map(|index| &circuit.links[index]);
            let leg = link.map_or(Leg::NONE, |link| link.leg_from(link.across(bus)));
            let (z, gain) = (leg.z / before.powi(2), before * leg.gain);
            points.push(Point { line, z, gain, load: circuit.nodes[bus].load, flow: flows[bus] });
        }
        let rank = |it: &Terminal| (it.link != part.entry, it.is_tie);
        terminals.sort_by(|a, b| rank(a).cmp(&rank(b)).then(b.flow.re.total_cmp(&a.flow.re)));
        Interior { points, terminals }
    }

    /// Every line, in an order that leads away from `start`.
    pub fn steps_from(&self, start: usize) -> Vec<Step> {
        let (mut steps, mut is_reached) = (vec![], vec![false; self.points.len()]);
        let mut from = start;
        is_reached[start] = true;
        while let Some((to, _)) = self.points[from].line {
            steps.push(Step { from, to, z: self.points[from].z });
            (from, is_reached[to]) = (to, true);
        }
        for (to, point) in self.points.iter().enumerate().filter(|&(to, _)| !is_reached[to]) {
            steps.extend(point.line.map(|(from, _)| Step { from, to, z: point.z }));
        }
        steps
    }

    /// For each point, the sum of what lies at and beyond it. `amounts` gives points, each with what lies there.
    pub fn beyond<T: Copy + Default + AddAssign>(
        &self,
        steps: &[Step],
        amounts: impl IntoIterator<Item = (usize, T)>,
    ) -> Vec<T> {
        let mut sums = vec![T::default(); self.points.len()];
        amounts.into_iter().for_each(|(point, amount)| sums[point] += amount);
        for step in steps.iter().rev() {
            let sum = sums[step.to];
            sums[step.from] += sum;
        }
        sums
    }

    /// For each point, the sum of `each` over the steps that lead to it.
    pub fn along<T: Copy + Default + AddAssign>(&self, steps: &[Step], each: impl Fn(&Step) -> T) -> Vec<T> {
        let mut sums = vec![T::default(); self.points.len()];
        for step in steps {
            sums[step.to] = sums[step.from];
            sums[step.to] += each(step);
        }
        sums
    }

    pub fn loads(&self) -> impl Iterator<Item = (usize, Complex64)> {
        self.points.iter().map(|point| point.load).enumerate()
    }
}

//! What generation can send through the network: its export, and the kvar that come with it.

use super::capacitors::CAPACITOR_PU;
use super::circuit::Circuit;
use super::heating::{first_kw, running_totals};
use super::sections::Tree;
use larkspur_grid::End;
use num_complex::Complex64;
use petgraph::unionfind::UnionFind;

/// Enough to find any rating to within a watt.
const HALVINGS: usize = 40;

pub struct Generation {
    /// For each bus, what the units at it and beyond it can give in the normal layout: kW, and kvar either way.
    pub exports: Vec<Complex64>,
    /// On the feeders and their busbars.
    pub total_kw: f64,
    /// For each section, all that can be joined to it other than through a source. Its own is part of that.
    pub within_reach_kw: Vec<f64>,
    /// Running totals of the units' kW and of the kvar that they give, from the worst power factor to the best.
    giving_first: Vec<Complex64>,
    /// For each section, its load's kW and its capacitors' kvar.
    capacitors: Vec<Complex64>,
    /// The running totals of those.
    capacitors_first: Vec<Complex64>,
}

impl Generation {
    pub fn new(circuit: &Circuit, tree: &Tree) -> Generation {
        let units = || circuit.generators.iter().filter(|unit| tree.home[unit.bus].is_some());
        let mut exports = vec![Complex64::ZERO; circuit.nodes.len()];
        for unit in units() {
            let kvar = unit.output.given_kvar.max(unit.output.absorbed_kvar);
            exports[unit.bus] += Complex64::new(unit.output.kw, kvar);
        }
        for (bus, by) in tree.outwards().rev() {
            let export = exports[bus];
            exports[circuit.links[by].across(bus)] += export;
        }
        let mut capacitors = vec![Complex64::ZERO; tree.parts.len()];
        for (sum, part) in capacitors.iter_mut().zip(&tree.parts) {
            for node in part.buses.iter().map(|&(bus, _)| &circuit.nodes[bus]) {
                *sum += Complex64::new(node.load.re, node.leading_kvar * CAPACITOR_PU.powi(2));
            }
        }
        let giving = units().map(|unit| Complex64::new(unit.output.kw, unit.output.given_kvar));
        Generation {
            exports,
            total_kw: units().map(|unit| unit.output.kw).sum(),
            within_reach_kw: within_reach_kw(circuit, tree),
            giving_first: running_totals(giving.collect()),
            capacitors_first: running_totals(capacitors.clone()),
            capacitors,
        }
    }

    /// The most that units give, if their export is within this rating.
    pub fn given_kvar(&self, rating_kw: f64) -> f64 {
        first_kw(&self.giving_first, rating_kw).im
    }

    /// Lowers the rating `kw` until its export stays within `kva`, with no load to use up the kvar of the units and
    /// of the capacitors. `inside` is the section that holds the line, if it is no switch. The load whose capacitors
    /// count is the rating, or `load_kw` if that is more.
    pub fn limit_kw(&self, kw: f64, kva: f64, inside: Option<usize>, load_kw: f64) -> f64 {
        let own_kvar = inside.map_or(0.0, |section| self.capacitors[section].im);
        let all_kvar = first_kw(&self.capacitors_first, f64::INFINITY).im;
        let fits = |kw: f64| {
            let capacitors_kvar =
                (own_kvar + first_kw(&self.capacitors_first, kw.max(load_kw)).im).min(all_kvar);
            kw.min(self.total_kw).hypot(self.given_kvar(kw) + capacitors_kvar) <= kva
        };
        if self.total_kw == 0.0 || fits(kw.min(kva)) {
            return kw;
        }
        let (mut fitting_kw, mut too_much_kw) = (0.0, kw);
        for _ in 0..HALVINGS {
            let middle_kw = (fitting_kw + too_much_kw) / 2.0;
            if fits(middle_kw) { fitting_kw = middle_kw } else { too_much_kw = middle_kw }
        }
        fitting_kw
    }
}

fn within_reach_kw(circuit: &Circuit, tree: &Tree) -> Vec<f64> {
    let mut joined = UnionFind::new(tree.parts.len());
    for ends in circuit.links.iter().filter_map(|link| tree.ends_of(link)) {
        if let [End::Section(a), End::Section(b)] = ends {
            joined.union(a, b);
        }
    }
    let mut kw = vec![0.0; tree.parts.len()];
    for (section, part) in tree.parts.iter().enumerate() {
        kw[joined.find(section)] += part.buses.iter().map(|&(bus, _)| circuit.nodes[bus].der_kw).sum::<f64>();
    }
    (0..kw.len()).map(|section| kw[joined.find(section)]).collect()
}

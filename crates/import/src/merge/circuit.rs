//! The network in one system of units, with one link for each set of parallel branches.

use super::levels;
use super::link::Link;
use super::parallel;
use crate::demand::{Demand, Output};
use crate::network::{
    Branch, Bus, Capacitor, Connection, Generator, Hazard, Load, Network, Supply, is_uneven,
};
use crate::{Error, Place, Report};
use larkspur_grid::Phases;
use num_complex::Complex64;
use std::collections::{HashMap, HashSet};

pub struct Circuit {
    pub name: String,
    pub place: Place,
    pub nodes: Vec<Node>,
    pub links: Vec<Link>,
    pub supplies: Vec<Supply>,
    /// Negative loads are among them.
    pub generators: Vec<Generator>,
    /// These four are as in [`Network`].
    pub hazards: Vec<Hazard>,
    pub fuses: Vec<[usize; 2]>,
    pub rates_power: bool,
    pub has_coupling: bool,
    pub has_capacitors: bool,
    links_at: Vec<Vec<usize>>,
}

pub struct Node {
    pub bus: Bus,
    pub kv: f64,
    /// kW and kvar.
    pub load: Complex64,
    /// What its capacitors and its half of each line give at nominal voltage. It is no part of `load`.
    pub leading_kvar: f64,
    /// The part of `leading_kvar` that is on some phases more than on others.
    pub leading_by_phase: [Complex64; 3],
    /// The part of `load` that is not spread evenly over three phases.
    pub unbalanced_kw: f64,
    /// The part of `load` whose phases are known.
    pub by_phase: [Complex64; 3],
    /// The most that its generation can give.
    pub der_kw: f64,
    pub given_kvar: f64,
    /// The part of `load` that its generation absorbs, and that may so be absent.
    pub absorbed_kvar: f64,
    pub customers: u32,
    /// Where its first load is defined.
    pub load_place: Option<Place>,
}

impl Node {
    fn new(bus: Bus) -> Node {
        Node {
            kv: bus.kv.unwrap_or(1.0),
            bus,
            load: Complex64::ZERO,
            leading_kvar: 0.0,
            leading_by_phase: [Complex64::ZERO; 3],
            unbalanced_kw: 0.0,
            by_phase: [Complex64::ZERO; 3],
            der_kw: 0.0,
            given_kvar: 0.0,
            absorbed_kvar: 0.0,
            customers: 0,
            load_place: None,
        }
    }

    pub fn point_beside(&self, id: &str) -> Node {
        Node::new(Bus { id: id.into(), auxiliary: true, ..self.bus.clone() })
    }

    /// Notes that this much of its load is on the phases in these shares.
    pub fn connect(&mut self, load: Complex64, shares: [Complex64; 3]) {
        self.by_phase.iter_mut().zip(shares).for_each(|(sum, share)| *sum += load * share);
    }

    fn add_capacitor(&mut self, bank: &Capacitor) {
        let kvar = bank.siemens.max(0.0) * self.kv.powi(2) * 1e3;
        self.leading_kvar += kvar;
        if is_uneven(bank.shares) {
            self.leading_by_phase.iter_mut().zip(bank.shares).for_each(|(sum, share)| *sum += kvar * share);
        }
    }

    /// With its generation off.
    pub fn load_alone(&self) -> Complex64 {
        self.load - Complex64::I * self.absorbed_kvar
    }

    pub fn has_load(&self) -> bool {
        self.load_place.is_some()
    }
}

impl Circuit {
    pub fn new(mut network: Network, report: &mut Report) -> Result<Circuit, Error> {
        if network.supplies.is_empty() {
            return Err(network
                .place
                .error("the model has no source: no slack bus, external grid or substation"));
        }
        levels::spread(&mut network);
        let Network { name, place, buses, branches, mut loads, supplies, shunts, rates_power, .. } = network;
        let mut nodes: Vec<Node> = buses.into_iter().map(Node::new).collect();
        let has_capacitors = network.capacitors.iter().any(|bank| bank.siemens > 0.0);
        for bank in network.capacitors.into_iter().chain(branches.iter().flat_map(charging)) {
            nodes[bank.bus].add_capacitor(&bank);
        }
        let mut generators = network.generators;
        count_generation(&generators, report);
        for shunt in shunts {
            let power = shunt.siemens.conj() * nodes[shunt.bus].kv.powi(2) * 1e3;
            report.taken_as_load(&shunt.place, &shunt.id);
            let (balanced, shares) = (!is_uneven(shunt.shares), shunt.shares);
            loads.push(Load { balanced, shares, ..Load::new(shunt.id, shunt.place, shunt.bus, power) });
        }
        for load in loads {
            if !load.power.is_finite() {
                return Err(load.place.error(format!("the load of {} is not a number", load.id)));
            }
            report.totals.model_kw += load.power.re;
            let node = &mut nodes[load.bus];
            node.customers = node.customers.saturating_add(load.customers);
            if load.power.re < 0.0 {
                report.totals.negative_kw += load.power.re;
                let output = Demand::of_unit(&[load.power]).output;
                generators.extend(Generator::new(&load.id, &load.place, load.bus, load.shares, output));
                let what = format_args!("{}: {:.1} kW", load.id, load.power.re);
                report.assume("A negative load is generation, and became 0:").about(&load.place, what);
            } else if load.power != Complex64::ZERO {
                node.load += load.power;
                node.unbalanced_kw += if load.balanced { 0.0 } else { load.power.re };
                node.connect(load.power, load.shares);
                node.load_place.get_or_insert(load.place);
            }
        }
        generators.iter().for_each(|unit| add_generator(&mut nodes[unit.bus], unit, report));
        let links = links(branches, &nodes, report)?;
        let (hazards, fuses) = (network.hazards, network.fuses);
        let mut circuit = Circuit {
            name,
            place,
            nodes,
            links,
            supplies,
            generators,
            hazards,
            fuses,
            rates_power,
            has_coupling: network.has_coupling,
            has_capacitors,
            links_at: vec![],
        };
        circuit.index();
        Ok(circuit)
    }

    /// Must follow any change to the links' ends.
    pub fn index(&mut self) {
        self.links_at = levels::incidence(self.nodes.len(), self.links.iter().map(|link| link.ends));
    }

    pub fn links_at(&self, bus: usize) -> impl Iterator<Item = (usize, &Link)> {
        self.links_at[bus].iter().map(|&index| (index, &self.links[index]))
    }

    pub fn closed_at(&self, bus: usize) -> impl Iterator<Item = (usize, &Link)> {
        self.links_at(bus).filter(|(_, link)| link.closed)
    }

    /// The buses that closed links reach from `starts`, nearest first, each with the link that it is reached by.
    pub fn walk(
        &self,
        starts: &[usize],
        passes: impl Fn(&Link, usize) -> bool,
    ) -> Vec<(usize, Option<usize>)> {
        let mut seen = HashSet::new();
        let mut order: Vec<_> =
            starts.iter().filter(|&&bus| seen.insert(bus)).map(|&bus| (bus, None)).collect();
        let mut next = 0;
        while let Some(&(bus, _)) = order.get(next) {
            let onward = self
                .closed_at(bus)
                .filter(|(_, link)| passes(link, link.across(bus)) && seen.insert(link.across(bus)));
            order.extend(onward.map(|(index, link)| (link.across(bus), Some(index))));
            next += 1;
        }
        order
    }

    /// The phases that reach each bus from `starts` in the normal layout.
    pub fn phases_from(&self, starts: &[usize]) -> Vec<Phases> {
        let mut phases = vec![Phases::NONE; self.nodes.len()];
        for phase in [1, 2, 4].map(Phases) {
            let has_it = |bus: usize| self.nodes[bus].bus.phases.is_none_or(|own| own.contains(phase));
            let starts: Vec<usize> = starts.iter().copied().filter(|&bus| has_it(bus)).collect();
            let reached = self.walk(&starts, |link, to| link.phases.contains(phase) && has_it(to));
            reached.into_iter().for_each(|(bus, _)| phases[bus] = phases[bus].union(phase));
        }
        phases
    }
}

/// Half of a line's charging is at each end.
fn charging(line: &Branch) -> [Capacitor; 2] {
    let shares = Connection { phases: line.phases, spans_phases: false }.shares();
    line.ends.map(|bus| Capacitor { bus, shares, siemens: line.charging_siemens / 2.0 })
}

fn count_generation(generators: &[Generator], report: &mut Report) {
    let kws = || generators.iter().map(|unit| unit.output.kw).filter(|&kw| kw != 0.0);
    let (units, kw) = (kws().count(), kws().sum::<f64>());
    if units > 0 {
        report.assume(&format!(
            "Generation and storage give nothing: {units} in all. They could give {kw:.1} kW, which on a feeder is its sections' der_kw."
        ));
    }
}

fn add_generator(node: &mut Node, unit: &Generator, report: &mut Report) {
    let Output { kw, given_kvar, absorbed_kvar } = unit.output;
    node.der_kw += kw;
    node.given_kvar += given_kvar;
    node.absorbed_kvar += absorbed_kvar;
    node.load.im += absorbed_kvar;
    if given_kvar > 0.0 {
        report
            .assume("These units can give kvar, which hold no voltage up, and which ratings allow for:")
            .about(&unit.place, format_args!("{}: {given_kvar:.1} kvar", unit.id));
    }
}

fn links(branches: Vec<Branch>, nodes: &[Node], report: &mut Report) -> Result<Vec<Link>, Error> {
    let mut groups: Vec<Vec<Link>> = vec![];
    let mut between: HashMap<[usize; 2], Vec<usize>> = HashMap::new();
    for branch in branches {
        let [a, b] = branch.ends;
        let link = Link::new(branch, [nodes[a].kv, nodes[b].kv]);
        if !link.z.is_finite() || link.z.re < 0.0 {
            return Err(link
                .place
                .error(format!("the impedance of {} is negative or not a number", link.id)));
        }
        if !(link.gain.is_finite() && link.gain > 0.0) {
            return Err(link.place.error(format!("the voltages and taps of {} must be above 0", link.id)));
        }
        let beside = between.entry([a.min(b), a.max(b)]).or_default();
        let fits = |&&group: &&usize| groups[group].iter().all(|member| member.works_with(&link));
        let Some(&group) = beside.iter().find(fits) else {
            beside.push(groups.len());
            groups.push(vec![link]);
            continue;
        };
        let overlaps = |member: &Link| member.phases.intersection(link.phases) != Phases::NONE;
        if link.is_controlled() || groups[group].iter().any(overlaps) {
            report
                .assume("These are in parallel, and count as one:")
                .about(&link.place, format_args!("{} and {}", groups[group][0].id, link.id));
        }
        groups[group].push(link);
    }
    Ok(groups.into_iter().map(parallel::combine).collect())
}

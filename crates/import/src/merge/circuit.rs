//! The network in one system of units, with one link for each set of parallel branches.

use crate::network::{Branch, Bus, Duty, Impedance, Network, Rating, SQRT_3, Supply, Switch, Transformer};
use crate::{Error, Place, Report};
use larkspur_grid::Phases;
use num_complex::Complex64;
use std::collections::{HashMap, HashSet, VecDeque};

pub struct Circuit {
    pub name: String,
    pub place: Place,
    pub nodes: Vec<Node>,
    pub links: Vec<Link>,
    pub supplies: Vec<Supply>,
    /// Of all the load together. It turns ratings in kVA into kW.
    pub power_factor: f64,
    /// The share of the load that is not spread evenly over three phases.
    pub unbalanced_share: f64,
    links_at: Vec<Vec<usize>>,
}

pub struct Node {
    pub bus: Bus,
    pub kv: f64,
    /// kW and kvar.
    pub load: Complex64,
    pub customers: u32,
    /// Where its first load is defined.
    pub load_place: Option<Place>,
}

impl Node {
    fn new(bus: Bus) -> Node {
        Node { kv: bus.kv.unwrap_or(1.0), bus, load: Complex64::ZERO, customers: 0, load_place: None }
    }

    pub fn point_beside(&self, id: &str) -> Node {
        Node::new(Bus { id: id.into(), auxiliary: true, ..self.bus.clone() })
    }

    pub fn has_load(&self) -> bool {
        self.load_place.is_some()
    }
}

#[derive(Clone)]
pub struct Link {
    pub id: String,
    pub place: Place,
    pub ends: [usize; 2],
    pub phases: Phases,
    /// Per unit on 1 MVA, which is the same from both sides of a transformer.
    pub z: Complex64,
    /// Infinite if it has no rating.
    pub kva: f64,
    pub stated_kw: Option<f64>,
    pub transformer: Option<Transformer>,
    pub switch: Option<Switch>,
    pub closed: bool,
}

impl Link {
    fn new(branch: Branch, kv: f64) -> Link {
        let Branch { id, place, ends, phases, impedance, rating, transformer, switch, closed, .. } = branch;
        let z = match impedance {
            Impedance::Ohms(ohms) => ohms / (kv * kv),
            Impedance::PerUnit(z) => z,
        };
        let (kva, stated_kw) = match rating {
            Some(Rating::Amps(amps)) => (amps * kv / SQRT_3 * f64::from(phases.0.count_ones().max(1)), None),
            Some(Rating::Kva(kva)) => (kva, None),
            Some(Rating::Kw(kw)) => (f64::INFINITY, Some(kw)),
            None => (f64::INFINITY, None),
        };
        Link { id, place, ends, phases, z, kva, stated_kw, transformer, switch, closed }
    }

    pub fn is_controlled(&self) -> bool {
        self.switch.is_some_and(|switch| switch.duty != Duty::Manual)
    }

    pub fn across(&self, bus: usize) -> usize {
        self.ends[usize::from(self.ends[0] == bus)]
    }

    /// Lines and transformers work side by side. Switches do only as the poles of one switch.
    fn works_with(&self, other: &Link) -> bool {
        match (self.is_controlled(), other.is_controlled()) {
            (false, false) => self.closed && other.closed,
            (true, true) => {
                self.closed == other.closed && self.phases.intersection(other.phases) == Phases::NONE
            }
            _ => false,
        }
    }

    fn absorb(&mut self, other: &Link) {
        self.z = in_parallel(self.z, other.z);
        self.kva += other.kva;
        self.stated_kw = self.stated_kw.zip(other.stated_kw).map(|(a, b)| a + b);
        self.phases = self.phases.union(other.phases);
        self.transformer = self.transformer.or(other.transformer);
    }
}

pub fn in_parallel(a: Complex64, b: Complex64) -> Complex64 {
    if a + b == Complex64::ZERO { Complex64::ZERO } else { a * b / (a + b) }
}

impl Circuit {
    pub fn new(mut network: Network, report: &mut Report) -> Result<Circuit, Error> {
        if network.supplies.is_empty() {
            return Err(network
                .place
                .error("the model has no source: no slack bus, external grid or substation"));
        }
        spread_voltage_levels(&mut network);
        let Network { name, place, buses, branches, loads, supplies } = network;
        let mut nodes: Vec<Node> = buses.into_iter().map(Node::new).collect();
        let mut unbalanced_kw = 0.0;
        for load in loads {
            if !load.power.is_finite() {
                return Err(load.place.error(format!("the load of {} is not a number", load.id)));
            }
            report.totals.model_kw += load.power.re;
            let node = &mut nodes[load.bus];
            node.customers = node.customers.saturating_add(load.customers);
            if load.power.re < 0.0 {
                report.totals.negative_kw += load.power.re;
                let what = format_args!("{}: {:.1} kW", load.id, load.power.re);
                report.assume("A negative load is generation, and became 0:").about(&load.place, what);
            } else if load.power != Complex64::ZERO {
                node.load += load.power;
                unbalanced_kw += if load.balanced { 0.0 } else { load.power.re };
                node.load_place.get_or_insert(load.place);
            }
        }
        let total: Complex64 = nodes.iter().map(|node| node.load).sum();
        let (power_factor, unbalanced_share) =
            if total.re > 0.0 { (total.re / total.norm(), unbalanced_kw / total.re) } else { (1.0, 0.0) };
        let links = links(branches, &nodes, report)?;
        let mut circuit =
            Circuit { name, place, nodes, links, supplies, power_factor, unbalanced_share, links_at: vec![] };
        circuit.index();
        Ok(circuit)
    }

    /// Must follow any change to the links' ends.
    pub fn index(&mut self) {
        self.links_at = incidence(self.nodes.len(), self.links.iter().map(|link| link.ends));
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
}

fn incidence(buses: usize, ends: impl Iterator<Item = [usize; 2]>) -> Vec<Vec<usize>> {
    let mut at = vec![vec![]; buses];
    for (index, [a, b]) in ends.enumerate().filter(|(_, [a, b])| a != b) {
        at[a].push(index);
        at[b].push(index);
    }
    at
}

fn spread_voltage_levels(network: &mut Network) {
    let Network { buses, branches, .. } = network;
    let branches_at = incidence(buses.len(), branches.iter().map(|branch| branch.ends));
    let mut queue: VecDeque<_> =
        buses.iter().enumerate().filter_map(|(index, bus)| Some((index, bus.kv?))).collect();
    while let Some((bus, kv)) = queue.pop_front() {
        for branch in branches_at[bus].iter().map(|&index| &branches[index]) {
            let turns = branch.transformer.map_or(1.0, |transformer| transformer.turns);
            let (far, kv) = if branch.ends[0] == bus {
                (branch.ends[1], kv / turns)
            } else {
                (branch.ends[0], kv * turns)
            };
            if buses[far].kv.is_none() {
                buses[far].kv = Some(kv);
                queue.push_back((far, kv));
            }
        }
    }
}

fn links(branches: Vec<Branch>, nodes: &[Node], report: &mut Report) -> Result<Vec<Link>, Error> {
    let mut links: Vec<Link> = vec![];
    let mut between: HashMap<[usize; 2], Vec<usize>> = HashMap::new();
    for branch in branches {
        let [a, b] = branch.ends;
        let link = Link::new(branch, nodes[a].kv);
        if !link.z.is_finite() || link.z.re < 0.0 {
            return Err(link
                .place
                .error(format!("the impedance of {} is negative or not a number", link.id)));
        }
        let beside = between.entry([a.min(b), a.max(b)]).or_default();
        let Some(&first) = beside.iter().find(|&&other| links[other].works_with(&link)) else {
            beside.push(links.len());
            links.push(link);
            continue;
        };
        if link.is_controlled() || links[first].phases.intersection(link.phases) != Phases::NONE {
            report
                .assume("These are in parallel, and count as one:")
                .about(&link.place, format_args!("{} and {}", links[first].id, link.id));
        }
        links[first].absorb(&link);
    }
    Ok(links)
}

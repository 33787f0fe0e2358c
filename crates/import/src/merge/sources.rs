//! Finds the substation busbars that feeders leave, and what stands behind each.

use super::circuit::Circuit;
use super::feed::{Feed, Shared};
use super::link::Link;
use crate::{Error, Report};
use num_complex::Complex64;
use std::collections::{BTreeMap, HashMap, HashSet};

/// Distribution voltages, line to line. Above them is transmission, and below them are customers' secondaries.
const HIGHEST_KV: f64 = 38.0;
const LOWEST_KV: f64 = 1.0;

pub struct Stations {
    pub sources: Vec<Station>,
    /// The load above the sources that each shared part carries.
    pub load_above: BTreeMap<Shared, Complex64>,
    inside: HashSet<usize>,
    feeders_are_primary: bool,
}

pub struct Station {
    /// The main busbar first.
    pub buses: Vec<usize>,
    pub feed: Feed,
    /// Where each part of that comes in.
    pub heads: Vec<(usize, Feed)>,
}

/// The buses where supplies come in at a distribution voltage.
type Heads = BTreeMap<usize, Feed>;

fn add_head(heads: &mut Heads, bus: usize, feed: Feed) {
    let both = heads.remove(&bus).into_iter().fold(feed, |feed, old| old.beside(feed));
    heads.insert(bus, both);
}

impl Stations {
    /// Whether the bus is in or above a substation.
    pub fn holds(&self, bus: usize) -> bool {
        self.inside.contains(&bus)
    }

    pub fn busbars(&self) -> Vec<usize> {
        self.sources.iter().flat_map(|station| station.buses.clone()).collect()
    }

    /// All that each shared part carries, given each source's load.
    pub fn shared_loads(&self, loads: &[Complex64]) -> BTreeMap<Shared, Complex64> {
        let mut shared = self.load_above.clone();
        for (station, load) in self.sources.iter().zip(loads) {
            for upstream in &station.feed.upstream {
                *shared.entry(upstream.part.clone()).or_default() += load;
            }
        }
        shared
    }

    pub fn is_secondary(&self, circuit: &Circuit, bus: usize) -> bool {
        self.feeders_are_primary && circuit.nodes[bus].kv < LOWEST_KV
    }
}

pub fn find(circuit: &Circuit, report: &mut Report) -> Stations {
    let (feeds, mut heads) = step_down(circuit, report);
    let mut load_above = BTreeMap::new();
    for (&bus, feed) in &feeds {
        for upstream in &feed.upstream {
            *load_above.entry(upstream.part.clone()).or_default() += circuit.nodes[bus].load;
        }
    }
    let mut above = feeds.into_keys().collect();
    pass_regulators(circuit, &mut above, &mut heads);
    let feeders_are_primary = heads.keys().any(|&bus| circuit.nodes[bus].kv >= LOWEST_KV);
    let mut stations = Stations { sources: vec![], load_above, inside: above, feeders_are_primary };
    for (&head, feed) in &heads {
        if stations.holds(head) {
            continue;
        }
        let buses = busbars(circuit, head, &heads, &stations);
        let own: Vec<(usize, Feed)> =
            buses.iter().filter_map(|&bus| Some((bus, heads.get(&bus)?.clone()))).collect();
        if own.len() > 1 {
            let name = &circuit.nodes[buses[0]].bus.id;
            report.assume("Transformers in parallel are one source:").items.push(name.clone());
        }
        stations.inside.extend(&buses);
        let others = own.iter().filter(|(bus, _)| *bus != head).map(|(_, feed)| feed.clone());
        stations.sources.push(Station { feed: others.fold(feed.clone(), Feed::beside), buses, heads: own });
    }
    stations
}

/// Refuses a closed branch from one source straight to another. No section holds it, so no other check meets it.
pub fn check_apart(circuit: &Circuit, stations: &Stations) -> Result<(), Error> {
    let mut source_at = HashMap::new();
    for (source, station) in stations.sources.iter().enumerate() {
        source_at.extend(station.buses.iter().map(|&bus| (bus, source)));
    }
    for link in circuit.links.iter().filter(|link| link.closed) {
        if let [Some(a), Some(b)] = link.ends.map(|bus| source_at.get(&bus))
            && a != b
        {
            return Err(link.place.error(format!(
                "{} is closed, and joins two sources. If it is normally open, name it with --ties",
                link.id
            )));
        }
    }
    Ok(())
}

/// The transmission buses, and the first buses at a distribution voltage.
fn step_down(circuit: &Circuit, report: &mut Report) -> (Heads, Heads) {
    let kv = |bus: usize| circuit.nodes[bus].kv;
    let has_distribution = (0..circuit.nodes.len()).any(|bus| (LOWEST_KV..=HIGHEST_KV).contains(&kv(bus)));
    let is_transmission = |bus| has_distribution && kv(bus) > HIGHEST_KV;
    let (mut heads, mut feeds, mut starts) = (Heads::new(), Heads::new(), vec![]);
    for supply in &circuit.supplies {
        let feed = Feed::new(supply, kv(supply.bus));
        if is_transmission(supply.bus) {
            add_head(&mut feeds, supply.bus, feed);
            starts.push(supply.bus);
        } else {
            add_head(&mut heads, supply.bus, feed);
        }
    }
    let walk = circuit.walk(&starts, |_, to| is_transmission(to));
    let ways = |&(bus, _): &(usize, _)| {
        circuit.closed_at(bus).filter(|(_, it)| is_transmission(it.across(bus))).count()
    };
    let is_radial =
        walk.iter().map(ways).sum::<usize>() == 2 * walk.iter().filter(|(_, by)| by.is_some()).count();
    if !is_radial {
        report.assume("The network above the substations is meshed. Its ratings aren't used, and each substation's voltage falls in it only by its own load.");
    }
    for (bus, by) in walk {
        let feed = match by.map(|index| (&circuit.links[index], circuit.links[index].across(bus))) {
            None => feeds[&bus].clone().shared(bus),
            Some((link, from)) if is_radial => feeds[&from].through(link, from).shared(bus),
            Some((link, from)) => feeds[&from].through(link, from).unrated(),
        };
        feeds.insert(bus, feed);
        for (_, link) in circuit.closed_at(bus).filter(|(_, link)| !is_transmission(link.across(bus))) {
            add_head(&mut heads, link.across(bus), feeds[&bus].through(link, bus));
        }
    }
    (feeds, heads)
}

/// Moves past any bus that only joins transformers, such as the one between a substation's and its regulator.
fn pass_regulators(circuit: &Circuit, above: &mut HashSet<usize>, heads: &mut Heads) {
    let mut waiting: Vec<usize> = heads.keys().copied().collect();
    while let Some(bus) = waiting.pop() {
        let onward =
            || circuit.closed_at(bus).map(|(_, link)| link).filter(|link| !above.contains(&link.across(bus)));
        let leads_on = |link: &Link| link.is_transformer && circuit.links_at(link.across(bus)).count() > 1;
        if circuit.nodes[bus].has_load() || onward().count() == 0 || !onward().all(leads_on) {
            continue;
        }
        let Some(feed) = heads.remove(&bus) else { continue };
        let feed = if onward().count() > 1 { feed.shared(bus) } else { feed };
        for link in onward() {
            add_head(heads, link.across(bus), feed.through(link, bus));
            waiting.push(link.across(bus));
        }
        above.insert(bus);
    }
}

/// The buses that make one source with `head`: those that switchgear alone joins to it, as far as the last
/// where feeders fan out or another transformer comes in.
fn busbars(circuit: &Circuit, head: usize, heads: &Heads, stations: &Stations) -> Vec<usize> {
    let is_switchgear = |link: &Link| link.switch.is_some() && link.z == Complex64::ZERO;
    let ways = |bus| circuit.links_at(bus).filter(|(_, link)| is_switchgear(link)).count();
    // A supply with no transformer is given at its busbar.
    let yard = circuit
        .walk(&[head], |link, to| heads[&head].is_transformed && is_switchgear(link) && !stations.holds(to));
    let mut inside = HashSet::from([head]);
    for &(bus, by) in yard.iter().rev() {
        if inside.contains(&bus) || heads.contains_key(&bus) || ways(bus) > 2 {
            inside.insert(bus);
            inside.extend(by.map(|link| circuit.links[link].across(bus)));
        }
    }
    // A disconnector on the busbar's side of a breaker is no boundary.
    let buses: Vec<_> = yard.into_iter().map(|(bus, _)| bus).filter(|bus| inside.contains(bus)).collect();
    let is_disconnector = |link: &Link, to: usize| {
        is_switchgear(link) && !link.is_controlled() && !circuit.nodes[to].has_load()
    };
    let reached = circuit.walk(&buses, |link, to| is_disconnector(link, to) && !stations.holds(to));
    let mut buses: Vec<_> = reached.into_iter().map(|(bus, _)| bus).collect();
    buses.sort_by_key(|&bus| std::cmp::Reverse(circuit.links_at(bus).count()));
    buses
}

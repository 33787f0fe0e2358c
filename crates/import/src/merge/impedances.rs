//! Gives each switch the impedance and ratio of all that lies between the centres of its sections.

use super::Model;
use super::capacitors::Capacitors;
use super::equivalent::{self, Section};
use super::feed::{Shared, voltage_beyond};
use super::heating::Heating;
use super::link::Leg;
use super::ratings::OVERLOAD_MARGIN;
use super::regulators::LEAST_PU;
use super::sag;
use super::sections::Part;
use larkspur_grid::End;
use num_complex::Complex64;
use std::collections::{BTreeSet, HashMap};

pub const LEAST_SAG_PU: f64 = 0.0005;

/// For each link, from its first end to its second.
pub fn legs(model: &Model) -> Vec<Leg> {
    let links = model.circuit.links.iter().zip(halves(model));
    let mut legs: Vec<Leg> = links
        .map(|(link, [first, second])| first.then(link.leg_from(link.ends[0])).then(second.reversed()))
        .collect();
    add_sags(model, &mut legs);
    legs
}

/// The part of [`legs`] that stands for the sag of a busbar.
pub fn sags(model: &Model) -> Vec<Leg> {
    let mut legs = vec![Leg::NONE; model.circuit.links.len()];
    add_sags(model, &mut legs);
    legs
}

/// As [`equivalent::legs`].
pub fn halves(model: &Model) -> Vec<[Leg; 2]> {
    let Model { circuit, tree, .. } = model;
    let is_solved = model.is_unbalanced;
    let (mut sections, mut can_sag) = (vec![], vec![]);
    for (part, interior) in tree.parts.iter().zip(&model.interiors) {
        let needed = model.phases[part.buses[0].0];
        let feeds = interior.terminals.iter().map(|it| {
            let has_phases =
                circuit.links[it.link].phases.intersection(model.phases[it.bus]).contains(needed);
            it.link == part.entry
                || (model.routes[it.link] && has_phases && !model.is_behind_regulator[it.bus])
        });
        let lowest_pu = part.buses.iter().map(|&(bus, _)| model.voltages[bus]).fold(model.floor_pu, f64::min);
        let is_tied = part.parent.section().map_or(model.routes[part.entry], |parent| can_sag[parent]);
        can_sag.push(is_tied);
        let margin = if is_tied && !circuit.rates_power && !is_solved { margin(model, part) } else { 1.0 };
        sections.push(Section { interior, feeds: feeds.collect(), lowest_pu, margin });
    }
    equivalent::legs(circuit, &sections)
}

/// A load draws more current as its voltage falls, so a line that is nearly full passes its rating before its section
/// reaches the floor. Such a section reads lower, so that it reaches the floor first.
fn margin(model: &Model, part: &Part) -> f64 {
    let (mut lowest_pu, mut fullest) = (f64::INFINITY, 0.0_f64);
    for &(bus, by) in &part.buses {
        let link = by.unwrap_or(part.entry);
        for loading in model.loading(bus, link).into_iter().chain(model.export_loading(bus, link)) {
            fullest = fullest.max(loading * OVERLOAD_MARGIN).min(1.0);
        }
        if model.circuit.nodes[bus].load != Complex64::ZERO {
            lowest_pu = lowest_pu.min(model.voltages[bus]);
        }
    }
    let reading_pu = if lowest_pu.is_finite() { lowest_pu } else { model.voltages[part.buses[0].0] };
    (model.floor_pu / (reading_pu * fullest)).min(1.0)
}

/// A source in the grid keeps its voltage, and a real busbar sags under the load that it picks up. So each breaker
/// on the way to a tie takes the impedance behind its busbar, with a ratio that undoes that under normal load. The
/// ratio also takes off the most that the other breakers' transfers can, at this station or another.
fn add_sags(model: &Model, legs: &mut [Leg]) {
    let Model { circuit, stations, flows_with_losses: flows, .. } = model;
    let (within_reach, shared) = (within_reach(model), model.shared_loads());
    let rooms = sag::rooms(model, &Heating::new(model), model.floor_pu);
    let capacitors = Capacitors::new(model);
    for (number, ((station, most_pu), room)) in
        stations.sources.iter().zip(model.sags_pu()).zip(rooms).enumerate()
    {
        let load: Complex64 = station.buses.iter().map(|&bus| flows[bus]).sum();
        let links =
            station.buses.iter().flat_map(|&bus| circuit.links_at(bus).map(move |(index, _)| (bus, index)));
        let breakers: Vec<(usize, usize)> = links.filter(|&(_, index)| model.routes[index]).collect();
        // A leading current runs a compensator's taps below its set point.
        let tied = breakers.iter().filter_map(|it| within_reach.get(&it.1)).flatten().map(|head| head.source);
        let sources: BTreeSet<usize> = tied.chain([number]).collect();
        let sections =
            (0..model.tree.parts.len()).filter(|&it| sources.contains(&model.tree.parts[it].source));
        let leading =
            Complex64::I * capacitors.leading_kvar(sections.map(End::Section).chain([End::Source(number)]));
        for &(bus, index) in &breakers {
            let (link, sent_pu) = (&circuit.links[index], model.voltages[bus]);
            let others = breakers.iter().filter(|it| it.1 != index).filter_map(|it| within_reach.get(&it.1));
            let feeders: BTreeSet<usize> =
                others.flatten().filter(|head| head.source != number).map(|head| head.buses[0].0).collect();
            let more: Complex64 = feeders.into_iter().map(|first| flows[first]).sum();
            let others_pu =
                if more == Complex64::ZERO { 0.0 } else { station.feed.sag_pu(load, more).max(0.0) };
            // If the others can fill the station, this one can add nothing.
            let z = if most_pu - others_pu > LEAST_SAG_PU { station.feed.z() } else { Complex64::ZERO };
            let far = link.across(bus);
            let lost =
                link.leg_from(bus).reversed().z * flows[far].norm_sqr() / model.voltages[far].powi(2) / 1e3;
            let flow = if link.closed { flows[far] + lost } else { Complex64::ZERO };
            let gain = (sent_pu - others_pu - room.shared_pu).max(LEAST_PU)
                / voltage_beyond(sent_pu, z, flow).max(LEAST_PU);
            // While it feeds through a second tie, what another feeder takes from it stays on all that the two share.
            let heads = within_reach.get(&index).filter(|heads| heads.len() > 1);
            let takers = || heads.into_iter().flatten().filter(|it| it.entry != index).map(|it| it.source);
            let stays_on = |part: &Shared| {
                takers().any(|taker| stations.sources[taker].feed.upstream.iter().any(|it| it.part == *part))
            };
            let without_pu = |gone| {
                let whole_load =
                    |part: &Shared| if stays_on(part) { shared[part] } else { shared[part] - gone };
                station.feed.voltage_pu(load - gone, whole_load)
            };
            let shed = if takers().any(|taker| taker == number) { Complex64::ZERO } else { flow };
            let least_pu = without_pu(shed).min(without_pu(load)).min(without_pu(load + leading));
            let top_pu = least_pu - others_pu - room.shared_pu;
            let bottom_pu = sent_pu - most_pu - room.shared_pu;
            let sag = no_higher_than(Leg { z, gain }, sent_pu, [top_pu, bottom_pu]);
            if sag.z == Complex64::ZERO && (1.0 - sag.gain) * sent_pu <= LEAST_SAG_PU {
                continue;
            }
            legs[index] =
                if bus == link.ends[0] { sag.then(legs[index]) } else { legs[index].then(sag.reversed()) };
        }
    }
}

/// Taps keep a busbar from rising when load goes, and a compensator lowers it then. So this gives the leg that starts
/// at no more than `top_pu` with no flow, and still reaches `bottom_pu` at the flow where `sag` does.
fn no_higher_than(sag: Leg, sent_pu: f64, [top_pu, bottom_pu]: [f64; 2]) -> Leg {
    let unloaded_pu = sent_pu * sag.gain;
    if unloaded_pu - top_pu <= LEAST_SAG_PU {
        return sag;
    }
    let share = if top_pu > bottom_pu { (top_pu - bottom_pu) / (unloaded_pu - bottom_pu) } else { 0.0 };
    let gain = top_pu.max(LEAST_PU) / sent_pu;
    Leg { z: sag.z * share * sag.gain / gain, gain }
}

/// For each breaker's link, the feeders that it is tied to, each by its first section.
fn within_reach(model: &Model) -> HashMap<usize, Vec<&Part>> {
    let Model { circuit, tree, .. } = model;
    let mut heads: Vec<&Part> = vec![];
    for part in &tree.parts {
        heads.push(part.parent.section().map_or(part, |parent| heads[parent]));
    }
    let mut within_reach: HashMap<usize, Vec<&Part>> = HashMap::new();
    for (tie, link) in circuit.links.iter().enumerate().filter(|(_, link)| !link.closed) {
        let Some([a, b]) = tree.ends_of(link) else { continue };
        for (near, far) in [(a, b), (b, a)] {
            let breaker = near.section().map_or(tie, |part| heads[part].entry);
            within_reach.entry(breaker).or_default().extend(far.section().map(|part| heads[part]));
        }
    }
    within_reach
}

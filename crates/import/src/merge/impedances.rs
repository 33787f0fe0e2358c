//! Gives each switch the impedance and ratio of all that lies between the centres of its sections.

use super::Model;
use super::equivalent::{self, Section};
use super::feed::voltage_beyond;
use super::link::Leg;
use super::regulators::LEAST_PU;
use num_complex::Complex64;

/// For each link, from its first end to its second.
pub fn legs(model: &Model) -> Vec<Leg> {
    let Model { circuit, tree, .. } = model;
    let mut sections = vec![];
    for (part, interior) in tree.parts.iter().zip(&model.interiors) {
        let needed = model.phases[part.buses[0].0];
        let feeds = interior.terminals.iter().map(|it| {
            let has_phases =
                circuit.links[it.link].phases.intersection(model.phases[it.bus]).contains(needed);
            it.link == part.entry
                || (model.routes[it.link] && has_phases && !model.is_behind_regulator[it.bus])
        });
        let lowest_pu = part.buses.iter().map(|&(bus, _)| model.voltages[bus]).fold(model.floor_pu, f64::min);
        sections.push(Section { interior, feeds: feeds.collect(), lowest_pu });
    }
    let mut legs = equivalent::legs(circuit, &sections);
    add_sags(model, &mut legs);
    legs
}

/// A source in the grid keeps its voltage. So each breaker that can pick up load takes the impedance behind its
/// busbar, with a ratio that undoes it under normal load.
fn add_sags(model: &Model, legs: &mut [Leg]) {
    let Model { circuit, stations, tree, flows_with_losses: flows, .. } = model;
    let total: Complex64 = tree.parts.iter().map(|part| part.load).sum();
    for station in &stations.sources {
        let load: Complex64 = station.buses.iter().map(|&bus| flows[bus]).sum();
        let spare_kva = (station.feed.kva - load.norm()).max(0.0);
        let most = load + total * (spare_kva / total.norm()).min(1.0);
        let Some(z) = station.feed.sag_z(load, most) else { continue };
        for &bus in &station.buses {
            for (index, link) in circuit.links_at(bus).filter(|&(index, _)| model.routes[index]) {
                let far = link.across(bus);
                let lost = link.leg_from(bus).reversed().z * flows[far].norm_sqr()
                    / model.voltages[far].powi(2)
                    / 1e3;
                let flow = if link.closed { flows[far] + lost } else { Complex64::ZERO };
                let sent_pu = model.voltages[bus];
                let sag = Leg { z, gain: sent_pu / voltage_beyond(sent_pu, z, flow).max(LEAST_PU) };
                legs[index] = if bus == link.ends[0] {
                    sag.then(legs[index])
                } else {
                    legs[index].then(sag.reversed())
                };
            }
        }
    }
}

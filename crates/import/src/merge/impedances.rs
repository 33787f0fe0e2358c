//! Gives each switch the impedance and ratio of all that lies between the centres of its sections.

use super::Model;
use super::equivalent::{self, Section};
use super::feed::voltage_beyond;
use super::link::Leg;
use super::ratings::OVERLOAD_MARGIN;
use super::regulators::LEAST_PU;
use super::sections::Part;
use num_complex::Complex64;

const LEAST_SAG_PU: f64 = 0.0005;

/// For each link, from its first end to its second.
pub fn legs(model: &Model) -> Vec<Leg> {
    let Model { circuit, tree, .. } = model;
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
        let margin = if is_tied && !circuit.rates_power { margin(model, part) } else { 1.0 };
        sections.push(Section { interior, feeds: feeds.collect(), lowest_pu, margin });
    }
    let mut legs = equivalent::legs(circuit, &sections);
    add_sags(model, &mut legs);
    legs
}

/// A load draws more current as its voltage falls, so a line that is nearly full passes its rating before its section
/// reaches the floor. Such a section reads lower, so that it reaches the floor first.
fn margin(model: &Model, part: &Part) -> f64 {
    let mut margin = 1.0_f64;
    for &(bus, by) in &part.buses {
        let (link, voltage_pu) = (&model.circuit.links[by.unwrap_or(part.entry)], model.voltages[bus]);
        let loading = model.flows_with_losses[bus].norm() / voltage_pu / link.kva;
        if loading <= 1.0 {
            margin = margin.min(model.floor_pu / (voltage_pu * (loading * OVERLOAD_MARGIN).min(1.0)));
        }
    }
    margin
}

/// A source in the grid keeps its voltage. So each breaker that can pick up load takes the impedance behind its
/// busbar, with a ratio that undoes it under normal load.
fn add_sags(model: &Model, legs: &mut [Leg]) {
    let Model { circuit, stations, flows_with_losses: flows, .. } = model;
    for (station, _) in stations.sources.iter().zip(model.sags_pu()).filter(|&(_, sag)| sag > LEAST_SAG_PU) {
        let z = station.feed.z();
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

//! Service transformers and their secondaries carry nothing onward, so each becomes a load on the primary: what its
//! customers draw, and what it loses.

use super::circuit::Circuit;
use super::feed::voltage_beyond;
use super::regulators::LEAST_PU;
use super::sections::Tree;
use super::sources::Stations;
use crate::Report;
use crate::network::Connection;
use larkspur_grid::Phases;
use num_complex::Complex64;
use std::collections::HashSet;

/// Losses are taken with the primary at `floor_pu`, where they are greatest.
pub fn add_to_loads(
    circuit: &mut Circuit,
    stations: &Stations,
    tree: &mut Tree,
    floor_pu: f64,
    report: &mut Report,
) {
    for (bus, by) in tree.outwards() {
        circuit.nodes[bus].load += circuit.links[by].no_load;
    }
    let mut leads_to_switch = HashSet::new();
    for &(bus, by) in tree.parts.iter().flat_map(|part| part.buses.iter().rev()) {
        let Some(link) = by.map(|index| &circuit.links[index]) else { continue };
        let from = link.across(bus);
        if leads_to_switch.contains(&bus) || circuit.links_at(bus).any(|(_, it)| tree.ends_of(it).is_some()) {
            leads_to_switch.insert(from);
        } else if stations.is_secondary(circuit, bus) {
            let (z, load) = (link.leg_from(from).z, circuit.nodes[bus].load);
            let lost = z * load.norm_sqr() / voltage_beyond(floor_pu, z, load).max(LEAST_PU).powi(2) / 1e3;
            let connection = Connection { phases: link.phases, spans_phases: link.spans_phases };
            let by_phase = std::mem::take(&mut circuit.nodes[bus].by_phase);
            if link.is_transformer && link.phases != Phases::ABC {
                circuit.nodes[from].connect(load + lost, connection.shares());
            } else {
                circuit.nodes[from].by_phase.iter_mut().zip(by_phase).for_each(|(sum, more)| *sum += more);
            }
            circuit.nodes[bus].load = Complex64::ZERO;
            circuit.nodes[from].load += load + lost;
            circuit.nodes[from].absorbed_kvar += std::mem::take(&mut circuit.nodes[bus].absorbed_kvar);
        }
    }
    for part in &mut tree.parts {
        let load: Complex64 = part.buses.iter().map(|&(bus, _)| circuit.nodes[bus].load).sum();
        report.totals.added_losses_kw += load.re - part.load.re;
        part.load = load;
    }
}

//! Finds where each regulator's taps stand under normal load, and what it must not be fed from.

use super::circuit::Circuit;
use super::feed::voltage_beyond;
use super::link::Link;
use super::sections::Tree;
use super::sources::Stations;
use crate::Report;
use num_complex::Complex64;

pub const SWEEPS: usize = 12;
/// Keeps the sweeps finite on a feeder that collapses, which is refused later.
pub const LEAST_PU: f64 = 0.5;

/// Solves the normal layout bus by bus, and leaves each regulator with its gain. Returns each bus's voltage,
/// and all that it takes, with the losses beyond it.
pub fn settle(
    circuit: &mut Circuit,
    stations: &Stations,
    tree: &Tree,
    report: &mut Report,
) -> (Vec<f64>, Vec<Complex64>) {
    for (bus, by) in tree.outwards() {
        let link = &mut circuit.links[by];
        if let Some(regulator) = link.regulator.filter(|_| bus == link.ends[0]) {
            link.gain = regulator.gains[1];
        }
    }
    let mut voltages = vec![1.0_f64; circuit.nodes.len()];
    let mut flows: Vec<Complex64> = vec![];
    for _ in 0..SWEEPS {
        flows =
            add_up(circuit, tree.outwards(), circuit.nodes.iter().map(|node| node.load).collect(), &voltages);
        let loads: Vec<Complex64> = stations
            .sources
            .iter()
            .map(|station| station.buses.iter().map(|&bus| flows[bus]).sum())
            .collect();
        let shared = stations.shared_loads(&loads);
        for (station, load) in stations.sources.iter().zip(loads) {
            let voltage_pu = station.feed.voltage_pu(load, |part| shared[part]);
            station.buses.iter().for_each(|&bus| voltages[bus] = voltage_pu);
        }
        for (bus, by) in tree.outwards() {
            let link = &mut circuit.links[by];
            let leg = link.leg_from(link.across(bus));
            voltages[bus] = voltage_at(bus, link, &voltages, flows[bus]);
            if let Some(regulator) = link.regulator.filter(|_| bus == link.ends[1]) {
                let foot_pu = regulator.foot_pu(regulator.target_pu);
                let wanted_pu = voltage_beyond(foot_pu, -regulator.compensation, flows[bus]);
                link.gain =
                    (leg.gain * wanted_pu / voltages[bus]).max(regulator.gains[0]).min(regulator.gains[1]);
                voltages[bus] *= link.gain / leg.gain;
            }
        }
    }
    describe(circuit, stations, tree, report);
    (voltages, flows)
}

/// Adds to each bus's load all that it sends on, with the losses. `outwards` is as [`Tree::outwards`].
pub fn add_up(
    circuit: &Circuit,
    outwards: impl DoubleEndedIterator<Item = (usize, usize)>,
    mut flows: Vec<Complex64>,
    voltages: &[f64],
) -> Vec<Complex64> {
    for (bus, by) in outwards.rev() {
        let (link, flow) = (&circuit.links[by], flows[bus]);
        let from = link.across(bus);
        flows[from] +=
            flow + link.leg_from(from).reversed().z * flow.norm_sqr() / voltages[bus].powi(2) / 1e3;
    }
    flows
}

/// Of a bus that takes `flow` through `link`.
pub fn voltage_at(bus: usize, link: &Link, voltages: &[f64], flow: Complex64) -> f64 {
    link.leg_from(link.across(bus)).deliver(voltages[link.across(bus)], flow).max(LEAST_PU)
}

fn describe(circuit: &Circuit, stations: &Stations, tree: &Tree, report: &mut Report) {
    for (bus, by) in tree.outwards().filter(|&(bus, _)| !stations.is_secondary(circuit, bus)) {
        let link = &circuit.links[by];
        let gain = link.leg_from(link.across(bus)).gain;
        let text = match link.regulator {
            Some(_) if bus == link.ends[0] => {
                "These regulators sense their supply's side, and so are at their worst tap:"
            }
            Some(_) => "Regulators along a feeder keep the ratio that they have under normal load:",
            None if (gain - 1.0).abs() > 1e-3 => "Transformers along a feeder keep their taps:",
            None => continue,
        };
        report.assume(text).about(&link.place, format_args!("{}: {gain:.4}", link.id));
    }
}

/// Whether going from `bus` through the link feeds a regulator backwards.
pub fn bars_feed_from(link: &Link, bus: usize) -> bool {
    link.regulator.is_some_and(|it| !it.may_reverse) && bus == link.ends[1]
}

/// For each bus, whether its section holds a regulator that a supply at this bus would feed backwards.
pub fn buses_behind(circuit: &Circuit, tree: &Tree) -> Vec<bool> {
    let mut behind = vec![false; circuit.nodes.len()];
    for &(bus, by) in tree.parts.iter().flat_map(|part| &part.buses) {
        let line = by.map(|index| &circuit.links[index]);
        behind[bus] = line.is_some_and(|line| bars_feed_from(line, bus) || behind[line.across(bus)]);
    }
    behind
}

//! Keeps restorations within the voltage floor on the real feeder, where the grid's power flow can't see it.

use super::circuit::Circuit;
use super::draft::round;
use super::sections::Tree;
use super::sources::Stations;
use crate::{Options, Report};
use larkspur_grid::{GridFile, Phases};

/// The share of the sections' load that is not spread evenly over three phases, or that three phases don't reach.
pub fn unbalanced_share(circuit: &Circuit, stations: &Stations, tree: &Tree) -> f64 {
    let (mut total_kw, mut unbalanced_kw) = (0.0, 0.0);
    let reaching = circuit.phases_from(&stations.busbars());
    for (node, phases) in tree.outwards().map(|(bus, _)| (&circuit.nodes[bus], reaching[bus])) {
        let lacks_a_phase = phases != Phases::ABC && phases != Phases::NONE;
        total_kw += node.load.re;
        unbalanced_kw += if lacks_a_phase { node.load.re } else { node.unbalanced_kw };
    }
    if total_kw > 0.0 { unbalanced_kw / total_kw } else { 0.0 }
}

/// Sets the grid's `min_voltage_pu`, which comes in as the lowest that any phase should have.
///
/// The grid is solved as if balanced. Where the model doesn't tell its phases, this margin stands in for
/// [`super::unbalance`]. With single-phase loads the worst phase falls up to about twice as far
/// from the source's voltage, so a model with only such loads is allowed half the fall.
pub fn set_floor(file: &mut GridFile, unbalanced_share: f64, options: &Options, report: &mut Report) {
    let lowest_pu = file.min_voltage_pu;
    let source_pu = file.sources.iter().map(|source| source.voltage_pu).fold(lowest_pu, f64::max);
    let with_margin = round(source_pu - (source_pu - lowest_pu) / (1.0 + unbalanced_share), 3);
    let floor_pu = options.min_voltage_pu.unwrap_or(with_margin);
    file.min_voltage_pu = floor_pu;
    report.assume(&format!("No close may take a section below {floor_pu} p.u. (see --min-voltage)."));
    if unbalanced_share > 0.0 {
        report.assume(&format!(
            "{:.0}% of the load is on single phases, so {with_margin} p.u. in the grid may be {lowest_pu} p.u. on the worst phase.",
            100.0 * unbalanced_share
        ));
    }
}

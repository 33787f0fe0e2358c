//! What each bus draws on each phase, in each of the hours that a layout must hold in.

use crate::merge::Model;
use crate::merge::link::phase_count;
use crate::network::Connection;
use larkspur_grid::Phases;
use num_complex::Complex64;
use std::array::from_fn;

pub type Each<T> = [T; 3];

#[derive(Clone, Copy, PartialEq)]
pub enum Hour {
    /// Generation absorbs all the kvar that it can, and gives nothing. Capacitors are off.
    Peak,
    /// The same load, with capacitors on and generation giving only kvar.
    LeadingPeak,
    /// These two have no load, and all the generation, with the kvar of the two above.
    Export,
    LeadingExport,
}

impl Hour {
    pub const ALL: [Hour; 4] = [Hour::Peak, Hour::LeadingPeak, Hour::Export, Hour::LeadingExport];

    pub fn exports(self) -> bool {
        matches!(self, Hour::Export | Hour::LeadingExport)
    }

    pub fn leads(self) -> bool {
        matches!(self, Hour::LeadingPeak | Hour::LeadingExport)
    }
}

/// In kW and kvar.
#[derive(Clone, Copy, Default)]
pub struct Draws {
    /// For each hour, at any voltage.
    pub loads: [Each<Complex64>; 4],
    /// At nominal voltage.
    pub capacitors_kvar: Each<f64>,
}

/// For each bus. What the model puts on no one phase is spread over those that its bus has.
pub fn draws(model: &Model) -> Vec<Draws> {
    let spread = |bus: usize| {
        let phases = if model.phases[bus] == Phases::NONE { Phases::ABC } else { model.phases[bus] };
        from_fn::<_, 3, _>(|phase| f64::from(phases.contains(Phases(1 << phase))) / phase_count(phases))
    };
    let mut draws = vec![Draws::default(); model.circuit.nodes.len()];
    // The bus on the primary that each draws through, with each phase's share there.
    let mut primaries: Vec<(usize, Each<Complex64>)> =
        (0..draws.len()).map(|bus| (bus, spread(bus).map(Complex64::from))).collect();
    for (bus, by) in model.tree.outwards() {
        let (link, node) = (&model.circuit.links[by], &model.circuit.nodes[bus]);
        let from = link.across(bus);
        if model.stations.is_secondary(&model.circuit, bus) && model.tree.home[from] == model.tree.home[bus] {
            let own = Connection { phases: link.phases, spans_phases: link.spans_phases }.shares();
            let is_service =
                !model.stations.is_secondary(&model.circuit, from) && link.phases != Phases::NONE;
            primaries[bus] = if is_service { (from, own) } else { primaries[from] };
        }
        let rest = node.load_alone() - node.by_phase.iter().sum::<Complex64>();
        let load = from_fn(|phase| node.by_phase[phase] + rest * spread(bus)[phase]);
        draws[bus].loads[..2].fill(load);
        let (primary, shares) = primaries[bus];
        (0..3).for_each(|phase| {
            draws[primary].capacitors_kvar[phase] += node.leading_kvar * shares[phase].norm()
        });
    }
    for unit in &model.circuit.generators {
        let (primary, shares) = primaries[unit.bus];
        for hour in Hour::ALL {
            let kvar = if hour.leads() { -unit.output.given_kvar } else { unit.output.absorbed_kvar };
            let drawn = Complex64::new(if hour.exports() { -unit.output.kw } else { 0.0 }, kvar);
            (0..3).for_each(|phase| draws[primary].loads[hour as usize][phase] += drawn * shares[phase]);
        }
    }
    draws
}

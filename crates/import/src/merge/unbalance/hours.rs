//! What each bus draws on each phase, in each of the hours that a layout must hold in.

use crate::merge::Model;
use crate::merge::link::phase_count;
use crate::network::{Connection, Shares};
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
    /// Peak load beside all the generation. The way back of what one phase exports can lower or fill another.
    PeakExport,
}

impl Hour {
    pub const ALL: [Hour; 5] =
        [Hour::Peak, Hour::LeadingPeak, Hour::Export, Hour::LeadingExport, Hour::PeakExport];

    fn has_load(self) -> bool {
        matches!(self, Hour::Peak | Hour::LeadingPeak | Hour::PeakExport)
    }

    pub fn exports(self) -> bool {
        matches!(self, Hour::Export | Hour::LeadingExport | Hour::PeakExport)
    }

    pub fn leads(self) -> bool {
        matches!(self, Hour::LeadingPeak | Hour::LeadingExport)
    }
}

/// In kW and kvar.
#[derive(Clone, Copy, Default)]
pub struct Draws {
    /// For each hour, at any voltage.
    pub loads: [Each<Complex64>; Hour::ALL.len()],
    /// At nominal voltage.
    pub capacitors: Each<Complex64>,
}

/// The bus on the primary that a bus draws through.
#[derive(Clone, Copy)]
struct Service {
    primary: usize,
    /// Behind a transformer that lacks a phase, all is on that transformer's phases, however it is lettered.
    shares: Option<Shares>,
}

/// For each bus.
pub fn draws(model: &Model) -> Vec<Draws> {
    let (nodes, services) = (&model.circuit.nodes, services(model));
    let on_primary = |bus: usize, whole: Complex64, known: Each<Complex64>| match services[bus].shares {
        Some(shares) => shares.map(|share| whole * share),
        None => on_phases(model.phases[bus], whole, known),
    };
    let add = |sums: &mut Each<Complex64>, more: Each<Complex64>| *sums = from_fn(|it| sums[it] + more[it]);
    let mut draws = vec![Draws::default(); nodes.len()];
    for (bus, _) in model.tree.outwards() {
        let node = &nodes[bus];
        let load = on_phases(model.phases[bus], node.load_alone(), node.by_phase);
        for hour in Hour::ALL.into_iter().filter(|hour| hour.has_load()) {
            draws[bus].loads[hour as usize] = load;
        }
        let kvar = on_primary(bus, node.leading_kvar.into(), node.leading_by_phase);
        add(&mut draws[services[bus].primary].capacitors, kvar.map(|kvar| -Complex64::I * kvar));
    }
    for unit in &model.circuit.generators {
        for hour in Hour::ALL {
            let kvar = if hour.leads() { -unit.output.given_kvar } else { unit.output.absorbed_kvar };
            let drawn = Complex64::new(if hour.exports() { -unit.output.kw } else { 0.0 }, kvar);
            let drawn = on_primary(unit.bus, drawn, unit.shares.map(|share| drawn * share));
            add(&mut draws[services[unit.bus].primary].loads[hour as usize], drawn);
        }
    }
    draws
}

/// What the model puts on none of a bus's phases is spread over them.
fn on_phases(phases: Phases, whole: Complex64, known: Each<Complex64>) -> Each<Complex64> {
    let phases = if phases == Phases::NONE { Phases::ABC } else { phases };
    let has = |phase: usize| phases.contains(Phases(1 << phase));
    let rest = whole - (0..3).filter(|&phase| has(phase)).map(|phase| known[phase]).sum::<Complex64>();
    from_fn(|phase| if has(phase) { known[phase] + rest / phase_count(phases) } else { Complex64::ZERO })
}

/// For each bus.
fn services(model: &Model) -> Vec<Service> {
    let Model { circuit, stations, tree, .. } = model;
    let mut services: Vec<Service> =
        (0..circuit.nodes.len()).map(|primary| Service { primary, shares: None }).collect();
    for (bus, by) in tree.outwards() {
        let (link, from) = (&circuit.links[by], circuit.links[by].across(bus));
        if stations.is_secondary(circuit, bus) && tree.home[from] == tree.home[bus] {
            let lacks_a_phase = link.is_transformer && ![Phases::NONE, Phases::ABC].contains(&link.phases);
            let own = Connection { phases: link.phases, spans_phases: link.spans_phases }.shares();
            let shares = services[from].shares.or(lacks_a_phase.then_some(own));
            services[bus] = Service { shares, ..services[from] };
        }
    }
    services
}

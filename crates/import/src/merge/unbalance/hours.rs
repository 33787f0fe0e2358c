//! What each bus draws on each phase, in each of the hours that a layout must hold in.

use crate::merge::Model;
use crate::merge::link::phase_count;
use crate::network::{Connection, Shares};
use larkspur_grid::Phases;
use num_complex::Complex64;
use std::array::from_fn;

pub type Each<T> = [T; 3];

const HOURS: usize = 8;

/// On unbalanced line, what loads one phase raises or lowers the next. So no extreme stands in for another.
#[derive(Clone, Copy, PartialEq)]
pub struct Hour {
    /// Load is at its peak. Otherwise there is none.
    has_load: bool,
    /// Generation gives all its kW. Otherwise it gives none.
    pub exports: bool,
    /// Capacitors are on, and generation gives all its kvar. Otherwise they are off, and it absorbs all that it can.
    pub leads: bool,
}

impl Hour {
    pub const PEAK: Hour = Hour { has_load: true, exports: false, leads: false };
    pub const LEADING_NIGHT: Hour = Hour { has_load: false, exports: false, leads: true };

    /// Each in which something flows.
    pub fn all() -> impl Iterator<Item = Hour> {
        (1..HOURS).map(|bits| Hour { has_load: bits & 1 != 0, exports: bits & 2 != 0, leads: bits & 4 != 0 })
    }

    pub fn index(self) -> usize {
        usize::from(self.has_load) | usize::from(self.exports) << 1 | usize::from(self.leads) << 2
    }
}

/// In kW and kvar.
#[derive(Clone, Copy, Default)]
pub struct Draws {
    /// For each hour, at any voltage.
    pub loads: [Each<Complex64>; HOURS],
    /// At nominal voltage.
    pub capacitors: Each<Complex64>,
    /// What its machines that hold a voltage can absorb, and the lowest voltage that they hold.
    pub holding: Option<Holding>,
}

#[derive(Clone, Copy)]
pub struct Holding {
    pub kvar: f64,
    pub pu: f64,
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
        for hour in Hour::all().filter(|hour| hour.has_load) {
            draws[bus].loads[hour.index()] = load;
        }
        let kvar = on_primary(bus, node.leading_kvar.into(), node.leading_by_phase);
        add(&mut draws[services[bus].primary].capacitors, kvar.map(|kvar| -Complex64::I * kvar));
    }
    for unit in &model.circuit.generators {
        let mut absorbed_kvar = unit.output.absorbed_kvar;
        if let Some(pu) = unit.held_kv.map(|kv| kv / nodes[unit.bus].kv) {
            let others = draws[unit.bus].holding.unwrap_or(Holding { kvar: 0.0, pu });
            let kvar = others.kvar + std::mem::take(&mut absorbed_kvar);
            draws[unit.bus].holding = Some(Holding { kvar, pu: pu.min(others.pu) });
        }
        for hour in Hour::all() {
            let kvar = if hour.leads { -unit.output.given_kvar } else { absorbed_kvar };
            let drawn = Complex64::new(if hour.exports { -unit.output.kw } else { 0.0 }, kvar);
            let drawn = on_primary(unit.bus, drawn, unit.shares.map(|share| drawn * share));
            add(&mut draws[services[unit.bus].primary].loads[hour.index()], drawn);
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

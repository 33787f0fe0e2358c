//! Keeps each phase within its floor, its ceiling and its ratings, which the grid's balanced power flow can't see.
//!
//! How far the worst phase falls depends on which single-phase laterals a feeder has at the time, so no one margin
//! serves. This tries layouts that the grid would allow, and solves each on the model's own lines, phase by phase. Where
//! one fails, it raises a section's floor or lowers a switch's rating until the grid refuses that layout, and it picks the
//! figure that refuses the fewest sound ones. It ends when a whole round of fresh layouts holds. That is a search, and
//! no bound: see journal/real-networks.md.

mod busbar;
mod flow;
mod hours;
mod tightening;
mod trials;

use super::Model;
use super::circuit::Circuit;
use super::link::Link;
use super::sections::Tree;
use super::sources::Stations;
use crate::Report;
use crate::network::{Generator, is_uneven};
use flow::Lines;
use larkspur_grid::{End, Grid, GridFile, Phases};
use num_complex::Complex64;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::collections::HashSet;
use tightening::Limits;
use trials::{Finding, Trial, Trier};

/// For each feeder, in each round.
const FILLS: u64 = 400;
/// In a grid with more feeders than this, only as many sound trials are kept as these would have.
const FEEDERS_KEPT: f64 = 20.0;
const MOST_ROUNDS: u64 = 30;

/// The grid's own figures keep a balanced model within all but the ceiling, which only leading kvar can take it past.
pub fn applies(model: &Model) -> bool {
    let gives_kvar = model.circuit.generators.iter().any(|unit| unit.output.given_kvar > 0.0);
    model.is_unbalanced || model.circuit.has_capacitors || gives_kvar
}

/// Only a search on the lines' own matrices may stand in for the worst voltage and power factor. One on assumed matrices
/// starts from the ratings that allow for those, and only lowers them.
pub fn can_raise(model: &Model) -> bool {
    model.is_unbalanced && model.circuit.has_coupling
}

/// Whether anything in a section draws or gives more on one phase than on another.
pub fn is_found(circuit: &Circuit, stations: &Stations, tree: &Tree) -> bool {
    let reaching = circuit.phases_from(&stations.busbars());
    let units = circuit.generators.iter().filter(|unit| is_uneven(unit.shares));
    let with_uneven_units: HashSet<usize> = units.map(|unit| unit.bus).collect();
    tree.outwards().any(|(bus, _)| {
        let node = &circuit.nodes[bus];
        let lacks_a_phase = reaching[bus] != Phases::ABC && reaching[bus] != Phases::NONE;
        let has_power =
            node.load != Complex64::ZERO || node.der_kw + node.given_kvar + node.leading_kvar > 0.0;
        (lacks_a_phase && has_power)
            || node.unbalanced_kw > 0.0
            || is_uneven(node.by_phase)
            || is_uneven(node.leading_by_phase)
            || with_uneven_units.contains(&bus)
    })
}

/// Where the search is on the lines' own matrices, it solves what a three-phase machine on the primary absorbs to hold
/// its voltage. What any other unit can absorb stays in its bus's load.
pub fn take_over_machines(
    circuit: &mut Circuit,
    stations: &Stations,
    tree: &Tree,
    is_unbalanced: bool,
    report: &mut Report,
) {
    let reaching = circuit.phases_from(&stations.busbars());
    for index in 0..circuit.generators.len() {
        let Generator { bus, shares, output, .. } = circuit.generators[index];
        let is_solved = is_unbalanced
            && circuit.has_coupling
            && tree.home[bus].and_then(End::section).is_some()
            && !stations.is_secondary(circuit, bus)
            && reaching[bus] == Phases::ABC
            && !is_uneven(shares);
        let unit = &mut circuit.generators[index];
        let text = if is_solved && unit.held_kv.is_some() {
            circuit.nodes[bus].load.im -= output.absorbed_kvar;
            circuit.nodes[bus].absorbed_kvar -= output.absorbed_kvar;
            "These units hold a voltage, and absorb kvar only while their bus is above it. Import again if one is set lower:"
        } else {
            unit.held_kv = None;
            "These units can absorb kvar, which count as load_kvar whether or not they run:"
        };
        if output.absorbed_kvar > 0.0 {
            report
                .assume(text)
                .about(&unit.place, format_args!("{}: {:.1} kvar", unit.id, output.absorbed_kvar));
        }
    }
}

/// Where [`can_raise`], ratings start from what its lines carry at their normal voltage and power factor.
pub fn raise(
    file: &mut GridFile,
    model: &Model,
    grid: &Grid,
    links: &[usize],
    limits: &mut super::limits::Limits,
    is_stated: &dyn Fn(usize) -> bool,
) {
    for (index, switch) in file.switches.iter_mut().enumerate() {
        let link = links[index];
        let normal_kw =
            limits.links[link].normal_kw.min(model.circuit.links[link].stated_kw.unwrap_or(f64::INFINITY));
        if model.routes[link] && normal_kw.is_finite() && !is_stated(index) {
            switch.rating_kw = switch.rating_kw.map(|kw| kw.max(normal_kw.floor()));
        }
        limits.raise(link, grid.ends(index), switch.rating_kw.unwrap_or(f64::INFINITY));
    }
}

/// `links` has the link behind each switch. `is_stated` tells the switches whose rating the user gave.
pub fn tighten(
    grid: Grid,
    model: &Model,
    (links, stations_kva): (&[usize], &[f64]),
    is_stated: &dyn Fn(usize) -> bool,
    report: &mut Report,
) -> GridFile {
    let all = &model.circuit.links;
    if all.iter().all(|link| link.z == Complex64::ZERO && link.kva.is_infinite()) {
        return grid.into_file();
    }
    if model.is_unbalanced && !model.circuit.has_coupling {
        report.assume("To solve each phase, a line's zero-sequence impedance was taken as four times its positive-sequence one.");
    }
    // Manual switches lower what their sections read, and a raised floor could then refuse the normal layout.
    let keeps_floors = all.iter().any(Link::is_kept);
    let kept_share = FEEDERS_KEPT / grid.feeders().len() as f64;
    let (lines, mut limits) =
        (Lines::new(model, &grid, links, stations_kva), Limits::new(&grid, is_stated, keeps_floors));
    let mut sound: Vec<Vec<Trial>> = vec![vec![]; grid.feeders().len()];
    let mut unsettled: Vec<usize> = (0..sound.len()).collect();
    let mut unmended = vec![];
    for round in 0..MOST_ROUNDS {
        let trier = Trier { grid: &grid, lines: &lines, limits: &limits, kept_share };
        let try_feeder = |&feeder: &usize| -> Vec<Finding> {
            let dice = |fill| ChaCha8Rng::seed_from_u64(round * FILLS + fill);
            (0..FILLS).into_par_iter().map(|fill| trier.fill(feeder, &mut dice(fill))).collect()
        };
        let findings: Vec<Vec<Finding>> = unsettled.par_iter().map(try_feeder).collect();
        let mut failed = vec![];
        for (feeder, findings) in unsettled.drain(..).zip(findings) {
            for finding in findings {
                sound[feeder].extend(finding.sound);
                failed.extend(finding.failed.map(|(trial, hour)| (feeder, trial, hour)));
            }
        }
        // What refuses a small transfer often refuses the larger ones too.
        failed.sort_by(|a, b| a.1.moved_kw.total_cmp(&b.1.moved_kw));
        for (feeder, trial, hour) in failed {
            if !limits.admit(&trial) {
                continue;
            }
            let near = grid.feeders()[feeder].tied.iter().filter(|&&other| other != feeder).chain([&feeder]);
            let list = if limits.refuse(&trial, hour, near.flat_map(|&it| &sound[it])) {
                &mut unsettled
            } else {
                &mut unmended
            };
            if !list.contains(&feeder) {
                list.push(feeder);
            }
        }
    }
    for feeder in unmended.into_iter().chain(unsettled) {
        report
            .assume("On these feeders a transfer may still take one phase past the floor, the ceiling or a rating. Look first at the switches that --rating names:")
            .items
            .push(grid.switches()[grid.feeders()[feeder].breaker].id.clone());
    }
    limits.write(grid.file().clone(), report)
}

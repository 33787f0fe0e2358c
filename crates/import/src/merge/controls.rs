//! Which switches have controllers.

use super::circuit::Circuit;
use super::link::{Link, slowest};
use super::sections::Tree;
use super::sources::Stations;
use crate::network::{Duty, Network, Switch};
use crate::options::select;
use crate::{Error, Options, Report};
use larkspur_grid::Grid;
use std::collections::HashMap;

/// Some models open a tie to bus `X` by leaving it closed and ending it on a dummy bus, `X_OPEN`.
pub fn rejoin_ties(network: &mut Network, report: &mut Report) {
    let buses: HashMap<_, _> = network.buses.iter().map(|bus| bus.id.to_lowercase()).zip(0..).collect();
    let mut uses = vec![0; network.buses.len()];
    let ends = network.branches.iter().flat_map(|branch| branch.ends);
    let loaded = network.loads.iter().filter(|load| load.power.norm() > 0.0).map(|load| load.bus);
    ends.chain(loaded).for_each(|bus| uses[bus] += 1);
    for branch in &mut network.branches {
        for end in branch.ends.iter_mut().filter(|end| uses[**end] == 1) {
            let dummy = &network.buses[*end].id;
            if let Some(&bus) = dummy.to_lowercase().strip_suffix("_open").and_then(|name| buses.get(name)) {
                report
                    .assume("These ties were saved as closed, on a dummy bus. They are open, and end on its namesake:")
                    .about(&branch.place, format_args!("{}: {dummy}", branch.id));
                (*end, branch.closed) = (bus, false);
                branch.switch.get_or_insert_default();
            }
        }
    }
}

/// Applies the options. After this, a switch has a controller unless its duty is `Manual`.
pub fn choose(network: &mut Network, options: &Options, report: &mut Report) -> Result<(), Error> {
    let ids: Vec<&str> = network.branches.iter().map(|branch| branch.id.as_str()).collect();
    let named = |option, patterns| select(option, patterns, &ids).map_err(|cause| network.place.error(cause));
    let (controlled, tied) = (named("--controllers", &options.controllers)?, named("--ties", &options.ties)?);
    let (reversed, kept) = (named("--reverse", &options.reverse)?, named("--manual", &options.manual)?);
    for (index, branch) in network.branches.iter_mut().enumerate() {
        if let Some(regulation) = branch.transformer.as_mut().and_then(|it| it.regulation.as_mut()) {
            regulation.may_reverse = reversed[index];
        }
        branch.named = tied[index];
        branch.closed &= !tied[index];
        branch.available |= tied[index];
        if !branch.available {
            report
                .leave_out("Lines, switches and transformers that are out of service (see --ties):")
                .about(&branch.place, &branch.id);
        } else if kept[index] {
            // It divides sections as any other does, until `mark_manual`.
            let switch = branch.switch.filter(|it| it.duty != Duty::Manual).unwrap_or_default();
            branch.switch = Some(Switch { kept: true, ..switch });
        } else if branch.switch.is_some_and(|switch| switch.locked) {
            branch.switch = Switch::of(Duty::Manual);
            report
                .assume("Switches that the model has locked have no controllers:")
                .about(&branch.place, &branch.id);
        } else if controlled[index] {
            let switch = branch.switch.get_or_insert_default();
            if switch.duty == Duty::Manual {
                switch.duty = Duty::LoadBreak;
            }
        } else if !options.controllers.is_empty() {
            branch.switch = branch.switch.and(Switch::of(Duty::Manual));
        } else if branch.switch.is_some_and(|switch| switch.duty == Duty::Manual) {
            report
                .assume("Fuses and disconnectors have no controllers (see --controllers, --manual):")
                .about(&branch.place, &branch.id);
        } else if tied[index] {
            branch.switch.get_or_insert_default();
        }
    }
    network.branches.retain(|branch| branch.available);
    if options.controllers.is_empty() {
        report.assume(
            "Every breaker, recloser and load-break switch on a feeder has a controller (see --controllers).",
        );
    }
    Ok(())
}

/// Gives no controller to the switches that `--manual` names. `links` has the link behind each switch.
pub fn mark_manual(grid: Grid, circuit: &Circuit, links: &[usize]) -> Result<Grid, String> {
    let kept = grid.switches().iter().zip(links).filter(|&(_, &link)| circuit.links[link].is_kept());
    let named = Vec::from_iter(kept.map(|(switch, _)| switch));
    if let Some(recloser) = named.iter().find(|switch| switch.kind.trips()) {
        return Err(format!("--manual names {:?}, which trips, and so needs a controller", recloser.id));
    }
    let ids = Vec::from_iter(named.iter().map(|switch| switch.id.as_str()));
    if ids.is_empty() {
        return Ok(grid);
    }
    // No grid file is written, so the user has only the option to change.
    grid.with_manual(&ids, true)
        .map_err(|objection| format!("with --manual {objection}").replace("min_voltage_pu", "--min-voltage"))
}

/// Takes controllers away from where they can't be, and gives every feeder a breaker.
pub fn fit_to_stations(circuit: &mut Circuit, stations: &Stations, report: &mut Report) {
    for index in 0..circuit.links.len() {
        let link = &circuit.links[index];
        let at_station = link.ends.map(|bus| stations.holds(bus));
        let is_secondary = link.ends.iter().all(|&bus| stations.is_secondary(circuit, bus));
        if at_station == [true; 2] || is_secondary {
            if link.is_controlled() && (link.closed || is_secondary) {
                let text = match is_secondary {
                    true => "Switches below 1 kV have no controllers:",
                    false => "Switches inside or above a substation have no controllers:",
                };
                report.assume(text).about(&link.place, &link.id);
            }
            circuit.links[index].switch = link.switch.and(Switch::of(Duty::Manual));
        } else if link.closed && !link.is_controlled() && at_station.contains(&true) {
            report
                .assume("These leave a substation with no breaker, and were given one:")
                .about(&link.place, &link.id);
            add_breaker(circuit, index, usize::from(at_station[1]));
        } else if !link.closed && link.is_controlled() && !link.breaks_faults() && at_station.contains(&true)
        {
            report
                .assume("These open switches leave a substation, and are taken as breakers that can restore load:")
                .about(&link.place, &link.id);
        }
    }
    circuit.index();
    pass_on_dead_times(circuit, stations);
}

/// A switch that leaves a substation is taken as a breaker. If it is none, what really clears its faults is inside.
fn pass_on_dead_times(circuit: &mut Circuit, stations: &Stations) {
    for station in &stations.sources {
        let links = station.buses.iter().flat_map(|&bus| circuit.links_at(bus));
        let (inside, leaving): (Vec<_>, Vec<_>) =
            links.partition(|(_, it)| it.ends.iter().all(|&bus| stations.holds(bus)));
        let dead_ms = slowest(inside.into_iter().map(|(_, link)| link));
        let is_bare =
            |link: &Link| link.reclose_ms.is_empty() && link.is_controlled() && !link.breaks_faults();
        let bare: Vec<usize> =
            leaving.into_iter().filter(|(_, link)| is_bare(link)).map(|(index, _)| index).collect();
        bare.into_iter().for_each(|index| circuit.links[index].reclose_ms.clone_from(&dead_ms));
    }
}

/// Controllers wait only for the dead times of the grid's own switches. Those beyond any other recloser would move
/// while it is still reclosing.
pub fn check_reclosers(circuit: &Circuit, tree: &Tree) -> Result<(), Error> {
    let mut recloser_above: Vec<Option<&Link>> = vec![None; circuit.nodes.len()];
    for &(bus, by) in tree.parts.iter().flat_map(|part| &part.buses) {
        let Some(line) = by.map(|index| &circuit.links[index]) else { continue };
        recloser_above[bus] =
            if line.reclose_ms.is_empty() { recloser_above[line.across(bus)] } else { Some(line) };
        if let Some(recloser) = recloser_above[bus]
            && let Some((_, switch)) = circuit.links_at(bus).find(|(_, link)| tree.ends_of(link).is_some())
        {
            return Err(recloser.place.error(format!(
                "{} recloses and has no controller, so {} could move in its dead time: name it with --controllers, or take its dead times out of the model",
                recloser.id, switch.id
            )));
        }
    }
    Ok(())
}

fn add_breaker(circuit: &mut Circuit, line: usize, station_end: usize) {
    let link = &mut circuit.links[line];
    let station = std::mem::replace(&mut link.ends[station_end], circuit.nodes.len());
    let breaker = Link {
        id: format!("breaker {}", link.id),
        ends: [station, circuit.nodes.len()],
        z: 0.0.into(),
        coupling: None,
        gain: 1.0,
        charging_kvar: 0.0,
        is_transformer: false,
        no_load: 0.0.into(),
        regulator: None,
        switch: Switch::of(Duty::LoadBreak),
        reclose_ms: std::mem::take(&mut link.reclose_ms),
        ..link.clone()
    };
    circuit.nodes.push(circuit.nodes[station].point_beside(&link.id));
    circuit.links.push(breaker);
}

//! A closed loop inside a section shares its flow by impedance, so no tree of its lines bounds its currents or voltages.

use super::bypasses::is_short;
use super::circuit::Circuit;
use super::link::Link;
use super::sections::Tree;
use super::sources::Stations;
use crate::Error;
use larkspur_grid::Phases;
use std::collections::HashSet;

/// Refuses one on the primary, unless it is all switchgear, such as a closed bypass.
pub fn check_none(circuit: &Circuit, stations: &Stations, tree: &Tree) -> Result<(), Error> {
    let in_tree: HashSet<usize> = tree.outwards().map(|(_, by)| by).collect();
    for (index, link) in circuit.links.iter().enumerate() {
        let [home, other] = link.ends.map(|bus| tree.home[bus].and_then(|end| end.section()));
        if !link.closed || home.is_none() || home != other || in_tree.contains(&index) {
            continue;
        }
        let is_primary = |way: &Link| way.ends.iter().all(|&bus| !stations.is_secondary(circuit, bus));
        let closes_a_loop_of = |is_part: &dyn Fn(&Link) -> bool| {
            let passes = |way: &Link, _| !std::ptr::eq(way, link) && !way.is_controlled() && is_part(way);
            is_part(link) && circuit.walk(&link.ends[..1], passes).iter().any(|&(bus, _)| bus == link.ends[1])
        };
        let is_on = |phase: Phases| closes_a_loop_of(&|way| is_primary(way) && way.phases.contains(phase));
        if [1, 2, 4].map(Phases).into_iter().any(is_on) && !closes_a_loop_of(&|way| is_short(circuit, way)) {
            return Err(link.place.error(format!(
                "{:?} closes a loop inside one section. Name the switch or line that is normally open with --ties",
                link.id
            )));
        }
    }
    Ok(())
}

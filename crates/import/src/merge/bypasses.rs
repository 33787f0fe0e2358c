//! A bypass is closed by a crew, to work on a breaker, recloser or regulator. Taken for a tie, it would feed a
//! line with no protection.

use super::circuit::Circuit;
use super::link::Link;
use super::sources::Stations;
use crate::Report;
use crate::network::{Duty, Switch};
use std::collections::HashSet;

/// Busbars and jumpers have less, and so do only a few metres of line.
const SHORT_OHMS: f64 = 0.02;
/// No way round one device passes more buses. It bounds the search in a model with no impedances.
const MOST_BUSES: usize = 200;

pub fn take_out(circuit: &mut Circuit, stations: &Stations, report: &mut Report) {
    let found: Vec<usize> =
        (0..circuit.links.len()).filter(|&index| is_bypass(circuit, stations, index)).collect();
    for index in found {
        let link = &mut circuit.links[index];
        link.switch = Switch::of(Duty::Manual);
        report
            .assume("These open switches bypass a breaker, recloser or regulator, and have no controllers (see --ties):")
            .about(&link.place, &link.id);
    }
}

/// It is switchgear, a busbar or a jumper.
pub fn is_short(circuit: &Circuit, link: &Link) -> bool {
    !link.switch.is_some_and(|it| it.implied)
        && !link.is_transformer
        && link.z.norm() * circuit.nodes[link.ends[0]].kv.powi(2) < SHORT_OHMS
}

/// It is open, and switchgear alone leads from one of its ends to the other, through a device or out of a substation.
fn is_bypass(circuit: &Circuit, stations: &Stations, index: usize) -> bool {
    let link = &circuit.links[index];
    let is_short = |link: &Link| is_short(circuit, link);
    let inside = link.ends.map(|bus| stations.holds(bus));
    if link.closed
        || link.named
        || !link.is_controlled()
        || link.breaks_faults()
        || !is_short(link)
        || inside == [true; 2]
    {
        return false;
    }
    let [start, goal] = if inside[1] { [link.ends[1], link.ends[0]] } else { link.ends };
    // A transfer bus is reached only by open switches.
    let leaves_station = inside.contains(&true);
    let mut waiting = vec![(start, leaves_station)];
    let mut seen = HashSet::from([start]);
    while let Some((bus, past_device)) = waiting.pop().filter(|_| seen.len() <= MOST_BUSES) {
        for (_, way) in
            circuit.links_at(bus).filter(|&(other, way)| other != index && (way.closed || leaves_station))
        {
            let is_device = way.regulator.is_some() || (way.breaks_faults() && is_short(way));
            let (next, past_device) = (way.across(bus), past_device || is_device);
            if !is_device && !is_short(way) {
                continue;
            } else if next == goal && past_device {
                return true;
            } else if next != goal
                && (stations.holds(next) || !circuit.nodes[next].has_load())
                && seen.insert(next)
            {
                waiting.push((next, past_device));
            }
        }
    }
    false
}

//! Tells real ratings from figures that only fill a column.

use super::circuit::Circuit;
use super::levels::islands;
use super::link::Link;
use super::sections::Tree;
use crate::Report;
use crate::network::{Network, OPENDSS_AMPS, Rating};
use std::collections::HashMap;

/// No distribution line or switch carries this much.
const ABSURD_AMPS: f64 = 9_000.0;

pub fn drop_from_branches(network: &mut Network, report: &mut Report) {
    let total_kva = network.loads.iter().map(|load| load.power.norm()).sum::<f64>();
    for (are_switches, things) in [(true, "switches"), (false, "lines")] {
        let branches = network
            .branches
            .iter_mut()
            .filter(|it| it.transformer.is_none() && it.switch.is_some() == are_switches);
        let mut lists: Vec<&mut Vec<Rating>> =
            branches.map(|it| &mut it.ratings).filter(|it| !it.is_empty()).collect();
        let is_uniform = lists.iter().all(|ratings| *ratings == lists[0]);
        let mut is_real = |rating: &Rating| {
            let value = match *rating {
                Rating::Amps(amps) if amps >= ABSURD_AMPS => format!("{amps} A"),
                Rating::Kva(kva) if is_uniform && kva > 4.0 * total_kva => format!("{kva} kVA"),
                _ => return true,
            };
            report.assume(&format!("The rating of {value} on {things} is a placeholder, and is not used."));
            false
        };
        lists.iter_mut().for_each(|ratings| ratings.retain(&mut is_real));
    }
}

/// A rating that every switch, or every line, shares with OpenDSS's default is real unless the normal flow belies it.
pub fn drop_default_amps(circuit: &mut Circuit, tree: &Tree, report: &mut Report) {
    let flows = tree.flows(circuit);
    for (are_switches, things) in [(true, "switches"), (false, "lines")] {
        let is_rated = |link: &Link| {
            !link.is_transformer && link.switch.is_some() == are_switches && !link.ratings.is_empty()
        };
        let mut rated = circuit.links.iter().filter(|link| is_rated(link));
        let mut fed = tree.outwards().map(|(bus, by)| (flows[bus].norm(), &circuit.links[by]));
        if rated.all(|link| link.ratings.contains(&Rating::Amps(OPENDSS_AMPS)))
            && fed.any(|(kva, link)| is_rated(link) && kva > link.kva)
        {
            report.assume(&format!(
                "The rating of {OPENDSS_AMPS} A on {things} is a placeholder, and is not used."
            ));
            circuit.links.iter_mut().filter(|link| is_rated(link)).for_each(|link| link.kva = f64::INFINITY);
        }
    }
}

/// A limit that every supply has is real unless the normal load belies it.
pub fn drop_from_supplies(network: &mut Network, report: &mut Report) {
    let Some(kva) = network.supplies.first().map(|supply| supply.kva).filter(|kva| kva.is_finite()) else {
        return;
    };
    let (islands, mut spare_kw) = (islands(network), HashMap::new());
    network.supplies.iter().for_each(|supply| *spare_kw.entry(islands[supply.bus]).or_insert(0.0) += kva);
    for load in &network.loads {
        spare_kw.entry(islands[load.bus]).and_modify(|kw| *kw -= load.power.re);
    }
    if network.supplies.iter().all(|supply| supply.kva == kva) && spare_kw.values().any(|&kw| kw < 0.0) {
        report
            .assume(&format!("The limit of {kva:.0} kW on every supply is a placeholder, and is not used."));
        network.supplies.iter_mut().for_each(|supply| supply.kva = f64::INFINITY);
    }
}

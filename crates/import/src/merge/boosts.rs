//! A grid's ratio is fixed, and a regulator takes its boost back when its supply gets better. A transfer would spend
//! that boost all the same. So a regulator on the way to a tie gets no more than it keeps on the best supply.

use super::circuit::Circuit;
use super::link::Link;
use super::sections::Tree;
use crate::Report;
use std::collections::HashSet;

/// As close as a section's voltage is read.
const WITHIN_PU: f64 = 0.001;

/// `source_pu` is the highest source's voltage.
pub fn limit(circuit: &mut Circuit, tree: &Tree, source_pu: f64, report: &mut Report) {
    let is_at_work = |&(bus, by): &(usize, usize)| {
        let link = &circuit.links[by];
        bus == link.ends[1]
            && link.regulator.is_some_and(|it| it.turning_kw > 0.0 || it.gains[0] < it.gains[1])
    };
    let regulators: Vec<(usize, usize)> = tree.outwards().filter(is_at_work).collect();
    let source_pu = source_pu * most_fixed_gain(circuit, tree, &regulators);
    for &(bus, by) in &regulators {
        let link = &circuit.links[by];
        let beyond = circuit.walk(&[bus], |other, _| !std::ptr::eq(other, link));
        let beyond: HashSet<usize> = beyond.into_iter().map(|(bus, _)| bus).collect();
        let is_tie = |link: &Link| !link.closed && tree.ends_of(link).is_some();
        let leads_to_tie = beyond.iter().any(|&bus| circuit.links_at(bus).any(|(_, link)| is_tie(link)));
        let Some(mut regulator) = link.regulator.filter(|_| leads_to_tie) else { continue };

        // It may be fed from behind another regulator.
        let best_pu = |may_feed: &dyn Fn(usize) -> bool| {
            let others = regulators.iter().filter(|&&(other, _)| other != bus && may_feed(other));
            others
                .filter_map(|&(_, by)| circuit.links[by].regulator)
                .map(|it| it.foot_pu())
                .fold(source_pu, f64::max)
        };
        let kept = (regulator.foot_pu() / best_pu(&|other| !beyond.contains(&other))).max(regulator.gains[0]);
        let gain = link.gain.min(kept);
        if gain < link.gain - WITHIN_PU {
            report
                .assume("These regulators lead to a tie, and so count only for the ratio that they keep on the best supply:")
                .about(&link.place, format_args!("{}: {gain:.4}", link.id));
        }
        let held_pu = regulator.reverse_pu.unwrap_or(0.0) - regulator.band_pu / 2.0;
        if regulator.may_reverse && best_pu(&|_| true) / gain > held_pu + WITHIN_PU {
            regulator.may_reverse = false;
            report
                .assume("These regulators are fed only as they normally are. The other way, they can hold less than their ratio gives:")
                .about(&link.place, &link.id);
        }
        (circuit.links[by].gain, circuit.links[by].regulator) = (gain, Some(regulator));
    }
}

/// The most by which taps that don't move raise any bus above its source.
fn most_fixed_gain(circuit: &Circuit, tree: &Tree, regulators: &[(usize, usize)]) -> f64 {
    let (mut gains, mut most) = (vec![1.0; circuit.nodes.len()], 1.0_f64);
    for (bus, by) in tree.outwards().filter(|step| !regulators.contains(step)) {
        let link = &circuit.links[by];
        gains[bus] = gains[link.across(bus)] * link.leg_from(link.across(bus)).gain;
        // A service transformer feeds no regulator.
        if circuit.links_at(bus).any(|(_, it)| it.regulator.is_some() || tree.ends_of(it).is_some()) {
            most = most.max(gains[bus]);
        }
    }
    most
}

//! Which way each regulator may be fed.
//!
//! Its control changes direction only when enough power flows the new way. Until then it senses its supply's side,
//! which its taps can't move, and so it runs them to their end.

use super::circuit::Circuit;
use super::link::Link;
use super::sections::Tree;
use crate::Report;
use larkspur_grid::Phases;
use std::collections::HashMap;

/// A model has peak loads, and a regulator must turn round at night too.
const LIGHTEST_SHARE: f64 = 0.25;

/// Turns round the regulators that are normally fed backwards. Then lets one change direction only if the load on
/// each side, that no controller can take away, is enough to turn it there and back.
pub fn settle(circuit: &mut Circuit, tree: &Tree, report: &mut Report) {
    for (bus, by) in tree.outwards() {
        let link = &circuit.links[by];
        if let Some(regulator) = link.regulator.filter(|_| bus == link.ends[0]) {
            let notices = least_phase_kw(circuit, link, bus, |_| true) >= regulator.turning_kw;
            circuit.links[by].turn_round(notices);
        }
    }
    for index in 0..circuit.links.len() {
        let link = &circuit.links[index];
        let Some(mut regulator) = link.regulator.filter(|it| it.may_reverse) else { continue };
        let staying_kw = link.ends.map(|bus| least_phase_kw(circuit, link, bus, |it| !it.is_controlled()));
        regulator.may_reverse = staying_kw.iter().all(|kw| kw * LIGHTEST_SHARE >= regulator.turning_kw);
        if !regulator.may_reverse {
            report
                .assume("These regulators are fed only as they normally are. They aren't reversible, or a quarter of the load on one side, up to the next controllers, is too little to turn them round:")
                .about(&link.place, &link.id);
        }
        circuit.links[index].regulator = Some(regulator);
    }
}

/// What the regulator's lightest phase is sure to carry towards `end`, for the load that `passes` lets it reach.
fn least_phase_kw(circuit: &Circuit, regulator: &Link, end: usize, passes: impl Fn(&Link) -> bool) -> f64 {
    let each_phase = || [1, 2, 4].map(Phases).into_iter().filter(|&phase| regulator.phases.contains(phase));
    let (mut reaching, mut drawn_kw) = (HashMap::new(), HashMap::<Phases, f64>::new());
    for (bus, by) in circuit.walk(&[end], |link, _| !std::ptr::eq(link, regulator) && passes(link)) {
        let phases = match by.map(|index| &circuit.links[index]) {
            None => regulator.phases,
            Some(link) => narrowed(reaching[&link.across(bus)], link.phases),
        };
        reaching.insert(bus, phases);
        let node = &circuit.nodes[bus];
        if phases == Phases::ABC {
            let balanced_kw = node.load.re - node.unbalanced_kw;
            each_phase().for_each(|phase| *drawn_kw.entry(phase).or_default() += balanced_kw / 3.0);
        } else {
            *drawn_kw.entry(phases).or_default() += node.load.re;
        }
    }
    each_phase()
        .map(|phase| drawn_kw.get(&phase).copied().unwrap_or(0.0))
        .fold(f64::INFINITY, f64::min)
        .max(0.0)
}

/// A model may letter its phases afresh behind a transformer.
fn narrowed(above: Phases, link: Phases) -> Phases {
    if above.contains(link) { link } else { above }
}

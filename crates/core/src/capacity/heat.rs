//! A rating in amperes or in kVA, as the kW at which this switch would reach it now.
//!
//! The relay measures the current, and so shows the real voltage. Nobody measures kvar, so those are the ledger's.
//! Only a sure overload counts. Otherwise a close would bring back what relief has given up, and the two would take turns.
//! So relief gives a connected capacitor its credit, and a booking gives none.

use crate::situation::Situation;
use larkspur_grid::{CellKind, Side};
use larkspur_interlock::Need;

/// The apparent power at which it passes either rating. None if it has neither. `idle_watts` are booked and known not to flow.
pub fn most_volt_amperes(at: &Situation, fed: Side, idle_watts: u32) -> Option<u32> {
    if !has_rating(at, fed) {
        return None;
    }
    let booked = planned(at, fed);
    // kvar that don't flow would make the voltage seem higher.
    most_volt_amperes_with(at, fed, booked.scaled_to(booked.watts.saturating_sub(idle_watts)))
}

fn has_rating(at: &Situation, fed: Side) -> bool {
    let line = &at.lock.site().lines[fed];
    line.most_current().or(line.most_volt_amperes()).is_some()
}

fn most_volt_amperes_with(at: &Situation, fed: Side, load: Need) -> Option<u32> {
    let line = at.lock.site().lines[fed];
    let by_current = line.most_current().map(|most| most * voltage_pu(at, fed, load));
    by_current.into_iter().chain(line.most_volt_amperes()).reduce(f64::min).map(|most| most as u32)
}

/// Its limit in kW, by all its ratings.
pub fn limit_watts(at: &Situation, fed: Side, idle_watts: u32) -> u32 {
    let rating_watts = at.lock.site().lines[fed].rating_watts;
    most_volt_amperes(at, fed, idle_watts)
        .map_or(rating_watts, |most| planned(at, fed).watts_within(most).min(rating_watts))
}

/// The same, where it carries load above its plan. Otherwise the ledger judges amperes and kVA, and more exactly.
pub fn rating_beside(at: &Situation, fed: Side, unplanned_watts: u32) -> u32 {
    if unplanned_watts > 0 { limit_watts(at, fed, 0) } else { at.lock.site().lines[fed].rating_watts }
}

/// The flow above which it is overloaded. Planned load passed its ledger, so only a measured current can show that it doesn't fit.
pub fn most_flow_watts(at: &Situation, fed: Side, idle_watts: u32, is_above_plan: bool) -> u32 {
    // Nothing says which of the booked kvar are idle, but the view shows which are connected.
    let load =
        || if idle_watts > 0 { at.layout().connected_beyond(fed) } else { planned(at, fed) }.connected();
    let line = at.lock.site().lines[fed];
    if !has_rating(at, fed) {
        return u32::MAX;
    }
    let is_too_much = |most: f64| least_current(at).is_some_and(|current| current > most);
    let is_hot = line.most_current().is_some_and(is_too_much);
    let most = if is_hot || at.reading.amps_unknown {
        most_volt_amperes_with(at, fed, load())
    } else {
        line.most_volt_amperes().map(|most| most as u32)
    };
    let may_be_hot = is_hot || is_above_plan;
    let most = most.filter(|_| may_be_hot && at.reading.power_into(fed).0 >= 0);
    // Once the overload is sure, the cut must be enough however the reading was rounded.
    let rounding = |most: u32| if is_hot { most / at.reading.load_amps } else { 0 };
    most.map_or(u32::MAX, |most| load().watts_within(most - rounding(most)))
}

/// A worst case says nothing of the kvar.
fn planned(at: &Situation, fed: Side) -> Need {
    at.draw(fed).filter(|draw| !draw.guessed).unwrap_or_else(|| at.layout().connected_beyond(fed))
}

/// In volt-amperes at nominal voltage. A reading is rounded to whole amperes.
fn least_current(at: &Situation) -> Option<f64> {
    let amps = f64::from(at.reading.load_amps) - 0.5;
    (amps > 0.0).then(|| amps * 3_f64.sqrt() * at.slice().edge().kv * 1e3)
}

/// With no current to go by, it is taken to be the highest that it could be.
fn voltage_pu(at: &Situation, fed: Side, planned: Need) -> f64 {
    let watts = if at.reading.kw_unknown { planned.watts } else { at.reading.power_into(fed).as_load() };
    let current = least_current(at).filter(|_| watts > 0);
    let shown = current.map(|current| f64::from(watts).hypot(planned.vars().into()) / current);
    highest_pu(at).min(shown.unwrap_or(f64::INFINITY))
}

/// A small current, or booked kvar that don't flow, can make the voltage seem higher than any ledger would allow for.
fn highest_pu(at: &Situation) -> f64 {
    let domain = &at.slice().domain;
    let sources = domain.cells.iter().filter_map(|cell| match cell.kind {
        CellKind::Source { voltage_pu, .. } => Some(voltage_pu),
        _ => None,
    });
    let gains = domain.edges.iter().map(|edge| edge.ratio.max(edge.ratio.recip()));
    sources.reduce(f64::max).unwrap_or(1.0) * gains.fold(1.0, f64::max)
}

//! A presumed reason holds if its remedy ends it. A trace can't show that, so the run is played again with the remedy.

use crate::cases::outcome::plant_at;
use crate::trial::Trial;
use larkspur_check::{Excuse, Presumed, Report};
use larkspur_grid::{Grid, Holder, Reason};
use larkspur_lab::Engine;
use larkspur_scenario::{Action, Ev, Event, Record, Scenario};
use std::sync::Arc;

/// How soon after the reason its remedy is played.
const REACTION_MS: f64 = 300.0;
/// An order has 5 s, and the reason that replaces this one has 6 s more.
const PLAYS_ON_MS: f64 = 15_000.0;
/// Far more than any grid of the searches draws.
const AMPLE_KW: f64 = 1e6;

/// Pardons each presumed reason that its remedy ends. It stops at the first that stays, since the run has then failed.
pub(crate) fn try_presumed_reasons(trial: &Trial, engine: Engine, report: &mut Report) {
    for violation in report.violations.clone() {
        let Some(presumed) = &violation.presumed else { continue };
        let is_ended = match presumed.reason {
            Reason::NoCapacity | Reason::LowVoltage => {
                is_live_with_more_room(trial, engine, presumed, violation.t_ms)
            }
            _ => is_ended_by_remedy(trial, engine, presumed, violation.t_ms),
        };
        if !is_ended {
            return;
        }
        report.pardon(&violation, Excuse::Presumed);
    }
}

/// Room is what it lacked if, with no limits and all else the same, it would by then have been back.
fn is_live_with_more_room(trial: &Trial, engine: Engine, presumed: &Presumed, told_ms: f64) -> bool {
    let mut file = trial.grid.file().clone();
    file.sources.iter_mut().for_each(|source| source.capacity_kw = source.capacity_kw.and(Some(AMPLE_KW)));
    for switch in &mut file.switches {
        (switch.rating_kw, switch.r_ohm, switch.x_ohm) = (switch.rating_kw.and(Some(AMPLE_KW)), 0.0, 0.0);
    }
    let Ok(grid) = Grid::new(file) else { return false };
    let roomy = Trial { grid: Arc::new(grid), scenario: up_to(&trial.scenario, told_ms, told_ms) };
    let outcome = roomy.rehearse(engine);
    outcome.failure.is_none() && is_live(&roomy.grid, &outcome.records, &presumed.section, told_ms)
}

/// By any one of the orders that its remedy names. If that names none, the doubt must pass by itself.
fn is_ended_by_remedy(trial: &Trial, engine: Engine, presumed: &Presumed, told_ms: f64) -> bool {
    let remedy = presumed.detail.rsplit("can't rule out").next().unwrap_or_default();
    let orders = Vec::from_iter(remedy.split('`').skip(1).step_by(2));
    let orders = if orders.is_empty() { vec![""] } else { orders };
    orders.into_iter().any(|order| is_ended_by(order, trial, engine, presumed, told_ms))
}

fn is_ended_by(order: &str, trial: &Trial, engine: Engine, presumed: &Presumed, told_ms: f64) -> bool {
    let (played_ms, grid) = (told_ms + REACTION_MS, &trial.grid);
    let mut scenario = up_to(&trial.scenario, told_ms, played_ms + PLAYS_ON_MS);
    give(order, grid, played_ms, &mut scenario.events);
    lift_relays_tag(&presumed.detail, grid, played_ms, &mut scenario.events);
    let outcome = Trial { grid: grid.clone(), scenario }.rehearse(engine);
    let is_about_it = |section: &usize| grid.sections()[*section].id == presumed.section;
    let last_word =
        outcome.records.iter().rev().take_while(|record| record.t > told_ms).find_map(|record| match &record
            .ev
        {
            Ev::Refused(refusal) if refusal.sections.iter().any(is_about_it) => Some(refusal.detail.as_str()),
            Ev::Located { section, .. } if is_about_it(section) => Some(""),
            _ => None,
        });
    let is_replaced = last_word.is_some_and(|word| !word.contains(&presumed.detail));
    let is_back = is_live(grid, &outcome.records, &presumed.section, played_ms + PLAYS_ON_MS);
    outcome.failure.is_none() && (is_back || is_replaced)
}

/// Nothing that begins after `last_ms` is played.
fn up_to(scenario: &Scenario, last_ms: f64, duration_ms: f64) -> Scenario {
    let events = scenario.events.iter().filter(|event| event.at_ms <= last_ms).cloned().collect();
    Scenario { events, duration_ms, ..*scenario }
}

fn give(order: &str, grid: &Grid, at_ms: f64, events: &mut Vec<Event>) {
    let actions = match order.split_once(' ') {
        Some(("release", id)) => {
            Vec::from_iter(grid.switch_index(id).map(|switch| Action::Release { switch }))
        }
        Some(("close", id)) => Vec::from_iter(grid.switch_index(id).map(|switch| Action::Close { switch })),
        Some(("repaired", id)) => {
            Vec::from_iter(grid.section_index(id).map(|section| Action::Repair { section }))
        }
        Some(("untag", rest)) => lifts_of_unknown_holders(grid, rest.trim_end_matches(" --unknown-holders")),
        _ => Vec::new(),
    };
    let order =
        |action| Event { at_ms, on: None, after_ms: 0.0, action, for_ms: None, age_ms: 0.0, order: None };
    events.extend(actions.into_iter().map(order));
}

/// If the reason is such a tag, which is lifted at its panel and by no order.
fn lift_relays_tag(detail: &str, grid: &Grid, at_ms: f64, events: &mut [Event]) {
    for event in events {
        let is_named = |switch: usize| {
            detail.starts_with(&format!("{} has a hot-line tag at its own", grid.switches()[switch].id))
        };
        if matches!(event.action, Action::RelayTag { switch } if is_named(switch)) {
            event.for_ms = Some(event.for_ms.unwrap_or(f64::INFINITY).min(at_ms - event.at_ms));
        }
    }
}

fn lifts_of_unknown_holders(grid: &Grid, id: &str) -> Vec<Action> {
    let Some((section, end)) = grid.section_index(id).zip(grid.end(id)) else { return Vec::new() };
    let lift = |&switch| Action::Untag { section, switch: Some(switch), holder: Holder::Unknown };
    grid.members(end).iter().map(lift).collect()
}

fn is_live(grid: &Grid, records: &[Record], section: &str, at_ms: f64) -> bool {
    let (_, dark) = plant_at(grid, records, at_ms);
    !dark.contains(section)
}

#[cfg(test)]
mod tests {
    use super::*;
    use larkspur_core::Healer;
    use larkspur_lab::engine;

    /// A1 is held at once, and a2 stays dark for that alone.
    fn held_line() -> Trial {
        let grid = r#"{"sources": [{"id": "S"}], "sections": [{"id": "a1", "load_kw": 9}, {"id": "a2", "load_kw": 9}],
            "switches": [{"id": "B", "ends": ["S", "a1"], "kind": "breaker", "normal": "closed", "rating_kw": 99},
                         {"id": "A1", "ends": ["a1", "a2"], "kind": "switch", "normal": "closed"}]}"#;
        let grid = Grid::from_json(grid).unwrap();
        let scenario =
            r#"{"seed": 1, "duration_ms": 9000, "events": [{"at_ms": 0, "do": "open", "switch": "A1"}]}"#;
        Trial { scenario: Scenario::parse(scenario, &grid).unwrap(), grid: Arc::new(grid) }
    }

    fn presumed(reason: Reason, detail: &str) -> Presumed {
        Presumed { section: "a2".into(), reason, detail: detail.into() }
    }

    #[test]
    fn only_the_order_that_ends_a_reason_bears_it_out() {
        let is_ended = |detail| {
            is_ended_by_remedy(&held_line(), engine::<Healer>(), &presumed(Reason::HeldOpen, detail), 5000.0)
        };
        let remedies = ["`close A1`", "`release B`", "`repaired a2`", "It passes by itself."];
        assert_eq!(remedies.map(is_ended), [true, false, false, false]);
    }

    #[test]
    fn a_shortfall_is_not_borne_out_if_more_room_would_not_have_helped() {
        let shortfall = presumed(Reason::NoCapacity, "");
        assert!(!is_live_with_more_room(&held_line(), engine::<Healer>(), &shortfall, 5000.0));
    }
}

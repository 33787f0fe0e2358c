//! A presumed reason holds if its remedy ends it. A trace can't show that, so the run is played again with the remedy.

use crate::cases::outcome::plant_at;
use crate::trial::Trial;
use larkspur_check::{Excuse, Presumed, Report, Violation, check};
use larkspur_grid::{Grid, GridFile, Holder, Reason};
use larkspur_lab::Engine;
use larkspur_scenario::{Action, Ev, Event, Record, Request, Scenario};
use std::sync::Arc;

/// How soon after the reason its remedy is played.
const REACTION_MS: f64 = 300.0;
/// An order has 5 s, and the reason that replaces this one has 6 s more.
const PLAYS_ON_MS: f64 = 15_000.0;
const LONGEST_ORDER_MS: f64 = 31_000.0;
/// Far more than any grid of the searches draws.
const AMPLE_KW: f64 = 1e6;

/// A dark section's presumed reason is pardoned if its remedy ends it. An order's then counts only as a missed deadline,
/// since the order was owed all the same. It stops at the first that stays, since the run has then failed.
pub(crate) fn try_presumed_reasons(trial: &Trial, engine: Engine, report: &mut Report) {
    for violation in report.violations.clone() {
        let Some(presumed) = &violation.presumed else { continue };
        if !(Replay { trial, engine, presumed, told_ms: violation.t_ms }).bears_it_out() {
            return;
        }
        match presumed.order {
            Some(_) => report.count_as_late(&violation),
            None => report.pardon(&violation, Excuse::Presumed),
        }
    }
}

struct Replay<'a> {
    trial: &'a Trial,
    engine: Engine,
    presumed: &'a Presumed,
    told_ms: f64,
}

impl Replay<'_> {
    /// By any one of the orders that its remedy names. If that names none, the doubt must pass by itself.
    fn bears_it_out(&self) -> bool {
        if matches!(self.presumed.reason, Reason::NoCapacity | Reason::LowVoltage) {
            return self.lacked_only_room();
        }
        let remedy = self.presumed.detail.rsplit("can't rule out").next().unwrap_or_default();
        let orders = Vec::from_iter(remedy.split('`').skip(1).step_by(2));
        if orders.is_empty() {
            self.is_ended_by("")
        } else {
            orders.into_iter().any(|order| self.is_ended_by(order))
        }
    }

    /// With more room and all else the same, the section would have been back by then, or the order done.
    fn lacked_only_room(&self) -> bool {
        let Ok(grid) = Grid::new(with_room(self.trial.grid.file().clone(), &self.presumed.detail)) else {
            return false;
        };
        let scenario = up_to(&self.trial.scenario, self.told_ms, self.told_ms + PLAYS_ON_MS);
        let Some(records) = self.play(Arc::new(grid), scenario) else { return false };
        match self.presumed.order {
            Some((_, given_ms)) => self.answer_after(given_ms, &records) == Some(Ok(())),
            None => self.is_live(&records, self.told_ms),
        }
    }

    fn is_ended_by(&self, remedy: &str) -> bool {
        let (played_ms, grid) = (self.told_ms + REACTION_MS, &self.trial.grid);
        let (again_ms, end_ms) = (played_ms + PLAYS_ON_MS, played_ms + PLAYS_ON_MS + self.order_takes_ms());
        let mut scenario = up_to(&self.trial.scenario, self.told_ms, end_ms);
        give(remedy, grid, played_ms, &mut scenario.events);
        lift_relays_tag(&self.presumed.detail, grid, played_ms, &mut scenario.events);
        scenario.events.extend(self.refused_order().map(|action| event(again_ms, action)));
        let Some(records) = self.play(grid.clone(), scenario.clone()) else { return false };
        // What takes its place must be true.
        let is_false = |it: &Violation| it.t_ms > played_ms && !it.late && it.presumed.is_none();
        if check(grid, &scenario, &records).violations.iter().any(is_false) {
            return false;
        }
        let is_another = |detail: &str| !detail.contains(self.remedy_sentences());
        match self.presumed.order {
            Some(_) => self
                .answer_after(again_ms, &records)
                .is_some_and(|answer| answer.err().is_none_or(is_another)),
            None => self.is_live(&records, end_ms) || self.last_word(&records).is_some_and(is_another),
        }
    }

    fn order_takes_ms(&self) -> f64 {
        self.presumed.order.map_or(0.0, |_| LONGEST_ORDER_MS)
    }

    /// The doubt and its remedy, which stay the same however the rest is worded.
    fn remedy_sentences(&self) -> &str {
        let detail = self.presumed.detail.split(" Outcome unknown").next().unwrap_or_default();
        detail.rsplit("can't rule out").next().unwrap_or_default()
    }

    fn refused_order(&self) -> Option<Action> {
        let switch = self.trial.grid.switch_index(&self.presumed.place)?;
        match self.presumed.order?.0 {
            Request::Close => Some(Action::Close { switch }),
            Request::Release => Some(Action::Release { switch }),
            Request::Normalize => Some(Action::Normalize { switch }),
            _ => None,
        }
    }

    fn play(&self, grid: Arc<Grid>, scenario: Scenario) -> Option<Vec<Record>> {
        let outcome = Trial { grid, scenario }.rehearse(self.engine);
        outcome.failure.is_none().then_some(outcome.records)
    }

    /// The first answer since then to such an order at that switch, with the sentence of a refusal.
    fn answer_after<'r>(&self, since_ms: f64, records: &'r [Record]) -> Option<Result<(), &'r str>> {
        let (kind, _) = self.presumed.order?;
        let switch = self.trial.grid.switch_index(&self.presumed.place)?;
        records.iter().filter(|record| record.t >= since_ms).find_map(|record| match &record.ev {
            Ev::Served { by, request, .. } if (*by, *request) == (switch, kind) => Some(Ok(())),
            Ev::Refused(it) if (it.by, it.request) == (switch, Some(kind)) => Some(Err(it.detail.as_str())),
            _ => None,
        })
    }

    /// What the section was last told after that reason. A verdict has no sentence.
    fn last_word<'r>(&self, records: &'r [Record]) -> Option<&'r str> {
        let is_it = |section: &usize| self.trial.grid.sections()[*section].id == self.presumed.place;
        let mut later = records.iter().rev().take_while(|record| record.t > self.told_ms);
        later.find_map(|record| match &record.ev {
            Ev::Refused(refusal) if refusal.sections.iter().any(is_it) => Some(refusal.detail.as_str()),
            Ev::Located { section, .. } if is_it(section) => Some(""),
            _ => None,
        })
    }

    fn is_live(&self, records: &[Record], at_ms: f64) -> bool {
        let (_, dark) = plant_at(&self.trial.grid, records, at_ms);
        !dark.contains(&self.presumed.place)
    }
}

/// With that much more room at the place that the sentence names. If it gives no figure, with no limits at all.
fn with_room(mut file: GridFile, detail: &str) -> GridFile {
    let figure = detail.split_once(" kW short, at ").and_then(|(before, place)| {
        let kw: f64 = before.rsplit(' ').next()?.parse().ok()?;
        Some((kw, place))
    });
    let raised = |id: &str, limit_kw: f64| match figure {
        Some((kw, place)) if place.strip_prefix(id).is_some_and(|rest| rest.starts_with(['.', ','])) => {
            limit_kw + kw
        }
        Some(_) => limit_kw,
        None => AMPLE_KW,
    };
    for source in &mut file.sources {
        source.capacity_kw = source.capacity_kw.map(|kw| raised(&source.id, kw));
    }
    for switch in &mut file.switches {
        switch.rating_kw = switch.rating_kw.map(|kw| raised(&switch.id, kw));
        if figure.is_none() {
            (switch.r_ohm, switch.x_ohm) = (0.0, 0.0);
        }
    }
    file
}

fn event(at_ms: f64, action: Action) -> Event {
    Event { at_ms, on: None, after_ms: 0.0, action, for_ms: None, age_ms: 0.0, order: None }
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
    events.extend(actions.into_iter().map(|action| event(at_ms, action)));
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

    fn is_borne_out(reason: Reason, remedy: &str) -> bool {
        let detail = format!("The controllers can't rule out something. {remedy}");
        let presumed = Presumed { place: "a2".into(), order: None, reason, detail };
        Replay { trial: &held_line(), engine: engine::<Healer>(), presumed: &presumed, told_ms: 5000.0 }
            .bears_it_out()
    }

    #[test]
    fn only_the_order_that_ends_a_reason_bears_it_out() {
        let remedies = ["`close A1`", "`release B`", "`repaired a2`", "It passes by itself."];
        assert_eq!(
            remedies.map(|remedy| is_borne_out(Reason::HeldOpen, remedy)),
            [true, false, false, false]
        );
    }

    #[test]
    fn a_shortfall_is_not_borne_out_if_more_room_would_not_have_helped() {
        assert!(!is_borne_out(Reason::NoCapacity, ""));
    }
}

//! A case's `outcome.json`.

use crate::Trial;
use larkspur_grid::{End, Grid, Position};
use larkspur_scenario::{Action, Ev, Record};
use serde::Deserialize;
use serde_json::{Map, Value};
use std::collections::BTreeSet;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RightOutcome {
    pub about: String,
    /// A file's name under `cases/grids`.
    pub grid: String,
    states: Vec<State>,
    #[serde(default)]
    seen: Vec<Pattern>,
    #[serde(default)]
    never: Vec<Pattern>,
}

/// The plant at one time. Every section that is not named must be live.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct State {
    at_ms: f64,
    dark: BTreeSet<String>,
    dark_among: Among,
    /// Sections that may be live or dark.
    either: BTreeSet<String>,
    open: BTreeSet<String>,
    closed: BTreeSet<String>,
    closed_among: Among,
}

/// Exactly `count` of these, whichever they are.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Among {
    ids: BTreeSet<String>,
    count: usize,
}

/// Field values of a record from time 0 on. A list matches any list that includes it.
#[derive(Deserialize)]
struct Pattern {
    #[serde(default)]
    from_ms: f64,
    until_ms: Option<f64>,
    #[serde(flatten)]
    fields: Map<String, Value>,
}

impl RightOutcome {
    pub fn judge(&self, trial: &Trial, records: &[Record]) -> Result<(), String> {
        let happened = records.iter().filter(|record| matches!(record.ev, Ev::Event(_))).count();
        if happened < trial.scenario.events.len() {
            return Err("an event never happened, since the record that it waits for never came".into());
        }
        for state in &self.states {
            state.judge(&trial.grid, records).map_err(|why| format!("at {} ms {why}", state.at_ms))?;
        }
        let told = records.iter().filter(|record| !matches!(record.ev, Ev::View { .. }));
        let told = told.map(|record| Ok((record.t, serde_json::from_str(&record.to_json(&trial.grid))?)));
        let told: Vec<(f64, Value)> =
            told.collect::<serde_json::Result<_>>().map_err(|error| error.to_string())?;
        let find = |pattern: &Pattern| told.iter().find(|(t, record)| pattern.matches(*t, record));
        if let Some(missing) = self.seen.iter().find(|pattern| find(pattern).is_none()) {
            return Err(format!("no record is like {}", Value::from(missing.fields.clone())));
        }
        self.never
            .iter()
            .find_map(find)
            .map_or(Ok(()), |(_, record)| Err(format!("{record} should not happen")))
    }
}

impl Pattern {
    fn matches(&self, t: f64, record: &Value) -> bool {
        (self.from_ms..self.until_ms.unwrap_or(f64::INFINITY)).contains(&t)
            && self.fields.iter().all(|(name, wanted)| match (wanted, &record[name]) {
                (Value::Array(wanted), Value::Array(found)) => wanted.iter().all(|item| found.contains(item)),
                (wanted, found) => wanted == found,
            })
    }
}

impl State {
    fn judge(&self, grid: &Grid, records: &[Record]) -> Result<(), String> {
        let (closed, dark) = plant_at(grid, records, self.at_ms);
        let surely_dark = &(&dark - &self.either) - &self.dark_among.ids;
        if surely_dark != self.dark || !self.dark_among.holds_in(&dark) {
            return Err(format!("the dark sections are {dark:?}"));
        }
        if !self.closed.is_subset(&closed)
            || !self.open.is_disjoint(&closed)
            || !self.closed_among.holds_in(&closed)
        {
            return Err(format!("the closed switches are {closed:?}"));
        }
        Ok(())
    }
}

impl Among {
    fn holds_in(&self, ids: &BTreeSet<String>) -> bool {
        self.ids.intersection(ids).count() == self.count
    }
}

/// The ids of the closed switches and of the dark sections.
pub(crate) fn plant_at(grid: &Grid, records: &[Record], at_ms: f64) -> (BTreeSet<String>, BTreeSet<String>) {
    let mut closed: Vec<bool> =
        (0..grid.switches().len()).map(|switch| grid.is_normally_closed(switch)).collect();
    let mut outages = vec![0; grid.sources().len()];
    for record in records.iter().take_while(|record| record.t <= at_ms) {
        match &record.ev {
            Ev::Position { switch, to, .. } => closed[*switch] = *to == Position::Closed,
            Ev::Event(event) | Ev::End(event) => {
                if let Action::SourceOff { source } = event.action {
                    outages[source] += if matches!(record.ev, Ev::Event(_)) { 1 } else { -1 };
                }
            }
            _ => {}
        }
    }
    let mut dark: BTreeSet<String> = grid.sections().iter().map(|section| section.id.clone()).collect();
    let mut frontier: Vec<End> =
        (0..outages.len()).filter(|&source| outages[source] == 0).map(End::Source).collect();
    while let Some(end) = frontier.pop() {
        let joined = grid
            .members(end)
            .iter()
            .filter(|&&switch| closed[switch])
            .map(|&switch| grid.across(switch, end));
        frontier.extend(joined.filter(|&far| dark.remove(grid.end_id(far))));
    }
    let closed =
        grid.switches().iter().zip(closed).filter(|(_, closed)| *closed).map(|(switch, _)| switch.id.clone());
    (closed.collect(), dark)
}

//! Grids and scenarios in few words, and what the plant did with them.

use larkspur_check::Promise;
use larkspur_core::Healer;
use larkspur_grid::{End, Grid, Position};
use larkspur_lab::{Engine, engine};
use larkspur_scenario::{Ev, Record, Refusal, Scenario};
use larkspur_verify::Trial;
use serde_json::{Value, json};
use std::sync::Arc;

const SEEDS: u64 = 5;

/// Each item's words, and an object of its `field=value` pairs.
fn items(list: &str) -> impl Iterator<Item = (Vec<&str>, Value)> {
    list.split(';').map(|item| {
        let (fields, words): (Vec<&str>, Vec<&str>) =
            item.split_whitespace().partition(|word| word.contains('='));
        let mut object = json!({});
        for (name, value) in fields.iter().filter_map(|field| field.split_once('=')) {
            object[name] = serde_json::from_str(value).unwrap_or(json!(value));
        }
        (words, object)
    })
}

/// Sources are `ID`, sections `ID KW`, and switches `ID END END`, with a rating after that for a breaker. A switch whose
/// id starts with T is normally open.
pub fn grid(sources: &str, sections: &str, switches: &str) -> Value {
    let kw = |word: &str| json!(word.parse::<u32>().unwrap());
    let sources = items(sources).map(|(words, mut source)| {
        source["id"] = words[0].into();
        source
    });
    let sections = items(sections).map(|(words, mut section)| {
        (section["id"], section["load_kw"]) = (words[0].into(), kw(words[1]));
        section
    });
    let switches = items(switches).map(|(words, mut switch)| {
        (switch["id"], switch["ends"]) = (words[0].into(), json!(words[1..3]));
        if switch["kind"].is_null() {
            switch["kind"] = "switch".into();
        }
        switch["normal"] = if words[0].starts_with('T') { "open" } else { "closed" }.into();
        if let Some(rating) = words.get(3) {
            (switch["kind"], switch["rating_kw"]) = ("breaker".into(), kw(rating));
        }
        switch
    });
    json!({"sources": Value::from_iter(sources), "sections": Value::from_iter(sections), "switches": Value::from_iter(switches)})
}

/// Each is `MS ACTION`, and its fields.
pub fn events(events: &str) -> Value {
    Value::from_iter(items(events).map(|(words, mut event)| {
        (event["at_ms"], event["do"]) = (words[0].parse::<u32>().unwrap().into(), words[1].into());
        event
    }))
}

pub struct Run {
    grid: Arc<Grid>,
    records: Vec<Record>,
    /// The mean of all controllers.
    pub radio_kbps: Option<f64>,
}

/// Plays events such as `500 fault section=a1` on a few network seeds. Every promise must hold.
#[track_caller]
pub fn play(grid: &Value, events: &str, duration_ms: u32) -> Vec<Run> {
    play_on(engine::<Healer>, grid, events, duration_ms)
}

/// The same, with an engine that is made afresh for each seed.
#[track_caller]
pub fn play_on(engine: fn() -> Engine, grid: &Value, events: &str, duration_ms: u32) -> Vec<Run> {
    play_breaking(None, engine, grid, events, duration_ms)
}

/// For a known issue: that promise is expected to break on every seed, and no other may.
#[track_caller]
pub fn play_breaking(
    expected: Option<Promise>,
    engine: fn() -> Engine,
    grid: &Value,
    events: &str,
    duration_ms: u32,
) -> Vec<Run> {
    let grid = Arc::new(Grid::from_json(&grid.to_string()).unwrap());
    let events = self::events(events);
    let mut runs = Vec::new();
    for seed in 1..=SEEDS {
        let scenario = json!({"seed": seed, "duration_ms": duration_ms, "events": events});
        let scenario = Scenario::parse(&scenario.to_string(), &grid).unwrap();
        let outcome = Trial { grid: grid.clone(), scenario }.run(engine());
        let violations = &outcome.report.violations;
        assert_eq!(outcome.failure.is_some(), expected.is_some(), "with seed {seed}: {:?}", outcome.failure);
        assert_eq!(violations.first().map(|first| first.promise), expected, "with seed {seed}");
        assert!(
            violations.iter().all(|one| Some(one.promise) == expected),
            "with seed {seed}: {violations:?}"
        );
        let radio_kbps = outcome.report.figures.radio_kbps();
        runs.push(Run { grid: grid.clone(), records: outcome.records, radio_kbps });
    }
    runs
}

impl Run {
    fn positions(&self) -> impl Iterator<Item = (f64, usize, Position)> {
        self.records.iter().filter_map(|record| match record.ev {
            Ev::Position { switch, to, .. } => Some((record.t, switch, to)),
            _ => None,
        })
    }

    /// Each move from this time on, as `opens T` or `closes T`.
    pub fn moves_since(&self, since_ms: u32) -> Vec<String> {
        let moves = self.positions().filter(|&(t, ..)| t >= since_ms.into());
        let verb = |to| if to == Position::Open { "opens" } else { "closes" };
        moves.map(|(_, switch, to)| format!("{} {}", verb(to), self.grid.switches()[switch].id)).collect()
    }

    /// The sections that closed switches join to no source at that time, whether it is on or off.
    pub fn dark_at(&self, at_ms: u32) -> Vec<&str> {
        let grid = &self.grid;
        let mut closed: Vec<bool> =
            (0..grid.switches().len()).map(|switch| grid.is_normally_closed(switch)).collect();
        for (_, switch, to) in self.positions().filter(|&(t, ..)| t <= at_ms.into()) {
            closed[switch] = to == Position::Closed;
        }
        let mut dark: Vec<&str> = grid.sections().iter().map(|section| section.id.as_str()).collect();
        let mut frontier: Vec<End> = (0..grid.sources().len()).map(End::Source).collect();
        while let Some(end) = frontier.pop() {
            for &switch in grid.members(end).iter().filter(|&&switch| closed[switch]) {
                let far = grid.across(switch, end);
                if let Some(place) = dark.iter().position(|&id| id == grid.end_id(far)) {
                    dark.remove(place);
                    frontier.push(far);
                }
            }
        }
        dark
    }

    /// The last sentence on why a section is dark.
    pub fn last_reason_for(&self, section: &str) -> &str {
        let is_named = |&named: &usize| self.grid.sections()[named].id == section;
        let last = self.records.iter().rev().find_map(|record| match &record.ev {
            Ev::Refused(refusal) if refusal.sections.iter().any(is_named) => Some(refusal),
            _ => None,
        });
        &last.expect("no refusal names the section").detail
    }

    pub fn has_given_reason(&self, words: &str) -> bool {
        self.records
            .iter()
            .any(|record| matches!(&record.ev, Ev::Refused(refusal) if refusal.detail.contains(words)))
    }

    /// Those of orders, and not of dark sections.
    pub fn refusals(&self) -> Vec<&Refusal> {
        let refusals = self.records.iter().filter_map(|record| match &record.ev {
            Ev::Refused(refusal) if refusal.sections.is_empty() => Some(&**refusal),
            _ => None,
        });
        refusals.collect()
    }
}

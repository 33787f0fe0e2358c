//! One run that must keep every "always" promise, and what happened in it.

use crate::play::events;
use larkspur_core::Healer;
use larkspur_grid::{Grid, Position};
use larkspur_lab::engine_approving_all;
use larkspur_scenario::{Cause, Ev, Record, Scenario};
use larkspur_verify::{Gravity, Trial};
use serde_json::{Value, json};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Gear {
    /// The lab's own switchgear.
    Direct,
    /// The driver, on relays with a dated log. The seed picks their lags, and which of them show their travel.
    Logged,
    /// The same, with the ordinary relay's stamps.
    Ordinary,
    /// The driver, on relays with no log.
    Polled,
}

pub struct Story {
    grid: Arc<Grid>,
    records: Vec<Record>,
}

#[track_caller]
pub fn story(grid: &Value, gear: Gear, seed: u64, script: &str, duration_ms: u32) -> Story {
    let grid = Arc::new(Grid::from_json(&grid.to_string()).unwrap());
    let mut scenario = json!({"seed": seed, "duration_ms": duration_ms, "events": events(script)});
    if gear != Gear::Direct {
        scenario["skew_ms"] = 100.into();
    }
    match gear {
        Gear::Logged => scenario["stamp_ms"] = 4.into(),
        Gear::Ordinary => scenario["stamp_ms"] = 35.into(),
        Gear::Direct | Gear::Polled => {}
    }
    let scenario = Scenario::parse(&scenario.to_string(), &grid).unwrap();
    let trial = Trial { grid: grid.clone(), scenario };
    let outcome = trial.run(engine_approving_all::<Healer>());
    if let Some(failure) = outcome.failure.filter(|failure| failure.flaw.gravity() == Gravity::Always) {
        let mut hasher = DefaultHasher::new();
        (grid.file().to_json(), trial.scenario.to_json(&grid)).hash(&mut hasher);
        let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join(hasher.finish().to_string());
        trial.write(&folder).unwrap();
        panic!("{failure} Its files are in {}", folder.display());
    }
    Story { grid, records: outcome.records }
}

impl Story {
    /// When that switch came to stand so.
    pub fn moves(&self, id: &str, position: Position) -> Vec<f64> {
        let is_move = |record: &&Record| match record.ev {
            Ev::Position { switch, to, .. } => self.grid.switches()[switch].id == id && to == position,
            _ => false,
        };
        self.records.iter().filter(is_move).map(|record| record.t).collect()
    }

    pub fn closes_after_its_trip(&self, id: &str) -> usize {
        let moves = self.records.iter().filter_map(|record| match record.ev {
            Ev::Position { switch, to, cause } if self.grid.switches()[switch].id == id => Some((to, cause)),
            _ => None,
        });
        let since_trip = moves.skip_while(|&(_, cause)| cause != Cause::Trip);
        since_trip.filter(|&it| it == (Position::Closed, Cause::Command)).count()
    }

    /// When that switch was told to move.
    pub fn commands(&self, id: &str) -> Vec<f64> {
        let is_its = |record: &&Record| matches!(record.ev, Ev::Command { switch, .. } if self.grid.switches()[switch].id == id);
        self.records.iter().filter(is_its).map(|record| record.t).collect()
    }

    pub fn was_suspected(&self, id: &str) -> bool {
        let sentence = format!("suspected in {id}.");
        self.records
            .iter()
            .any(|it| matches!(&it.ev, Ev::Refused(refusal) if refusal.detail.contains(&sentence)))
    }

    /// The sections that were confirmed as faulted.
    pub fn located(&self) -> Vec<&str> {
        let located = self.records.iter().filter_map(|record| match record.ev {
            Ev::Located { section, .. } => Some(self.grid.sections()[section].id.as_str()),
            _ => None,
        });
        located.collect()
    }
}

//! The hard cases by name. Each is a folder under `cases/` with a scenario and its right outcome.

pub(crate) mod outcome;

use crate::{Failure, Findings, Flaw, Trial};
use include_dir::{Dir, include_dir};
use larkspur_grid::Grid;
use larkspur_lab::Engine;
use larkspur_scenario::{Record, Scenario};
use outcome::RightOutcome;
use rayon::prelude::*;
use std::sync::Arc;

static CASES: Dir = include_dir!("$CARGO_MANIFEST_DIR/cases");

pub struct Case {
    pub name: &'static str,
    pub trial: Trial,
    right: RightOutcome,
}

/// In order of name.
pub fn all() -> Vec<Case> {
    let names = CASES.dirs().filter_map(|dir| dir.path().to_str()).filter(|name| *name != "grids");
    names
        .map(|name| Case::read(name).unwrap_or_else(|error| panic!("the built-in case {name}: {error}")))
        .collect()
}

pub fn named(name: &str) -> Option<Case> {
    all().into_iter().find(|case| case.name == name)
}

impl Case {
    fn read(name: &'static str) -> Result<Case, Box<dyn std::error::Error>> {
        let text = |path: String| {
            CASES.get_file(&path).and_then(|file| file.contents_utf8()).ok_or(format!("no {path}"))
        };
        let right: RightOutcome = serde_json::from_str(text(format!("{name}/outcome.json"))?)?;
        let grid = Grid::from_json(text(format!("grids/{}.json", right.grid))?)?;
        let scenario = Scenario::parse(text(format!("{name}/scenario.json"))?, &grid)?;
        Ok(Case { name, trial: Trial { grid: Arc::new(grid), scenario }, right })
    }

    pub fn about(&self) -> &str {
        &self.right.about
    }

    /// Whether a trace, from `sim` or `run`, has the right outcome. The promises are the checker's to judge.
    pub fn judge(&self, records: &[Record]) -> Result<(), String> {
        self.right.judge(&self.trial, records)
    }

    /// Simulates it with this seed, and judges both the promises and the outcome.
    pub fn run(&self, engine: Engine, seed: u64) -> (Trial, crate::Outcome) {
        let mut trial = self.trial.clone();
        trial.scenario.seed = seed;
        let mut outcome = trial.run(engine);
        if outcome.failure.is_none() {
            let wrong = self.judge(&outcome.records).err();
            outcome.failure =
                wrong.map(|why| Failure { flaw: Flaw::Outcome, sentence: format!("{}: {why}", self.name) });
        }
        (trial, outcome)
    }
}

/// Runs each case with its own seed and the `seeds - 1` after it.
/// It keeps up to `keep` examples of each kind of failure.
pub fn run(keep: usize, engine: Engine, cases: &[Case], seeds: u64, progress: impl Fn() + Sync) -> Findings {
    let runs = cases.par_iter().flat_map(|case| (0..seeds).into_par_iter().map(move |nth| (case, nth)));
    let run = |(case, nth): (&Case, u64)| {
        let seed = case.trial.scenario.seed.wrapping_add(nth);
        let (trial, outcome) = case.run(engine, seed);
        progress();
        Findings::of(format!("{}-{seed}", case.name), trial, outcome)
    };
    Findings::gather(runs.map(run), keep)
}

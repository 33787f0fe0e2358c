//! Tells a bug from bad luck. Any change to the controller's timing moves which network seeds make a scenario late, so
//! one late run proves nothing. A break of an "always" promise is never luck.

use crate::{Failure, Gravity, Trial};
use larkspur_lab::Engine;
use rayon::prelude::*;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// Names the folder from which CI takes unlucky runs, to compare them with the last landing.
const ASIDE_VARIABLE: &str = "LARKSPUR_ASIDE";
const MORE_SEEDS: u64 = 40;

/// How often a scenario is known to fail by chance.
#[derive(Clone, Copy)]
pub enum Luck {
    /// On one network seed in a hundred, at most.
    Good,
    /// On about one in ten.
    Poor,
}

impl Luck {
    /// Of the further seeds.
    fn most_failures(self) -> usize {
        match self {
            Luck::Good => 3,
            Luck::Poor => 8,
        }
    }
}

impl Trial {
    /// Plays it on that many network seeds, from its own. If one fails, it plays more, to see whether that was luck.
    /// Returns the run that was unlucky, if there was one.
    pub fn holds_but_for_luck(
        &self,
        engine: Engine,
        seeds: u64,
        luck: Luck,
    ) -> Result<Option<Trial>, String> {
        let (first, further) = (self.scenario.seed, self.scenario.seed + seeds);
        let Some((unlucky, failure)) = self.lesser_failures(engine, first..further)?.into_iter().next()
        else {
            return Ok(None);
        };
        let count = self.lesser_failures(engine, further..further + MORE_SEEDS)?.len();
        if count > luck.most_failures() {
            let seed = unlucky.scenario.seed;
            return Err(format!("--seed {seed}: {failure} So do {count} of {MORE_SEEDS} other seeds."));
        }
        Ok(Some(unlucky))
    }

    /// A break of an "always" promise is the error.
    fn lesser_failures(&self, engine: Engine, seeds: Range<u64>) -> Result<Vec<(Trial, Failure)>, String> {
        let play = |seed| {
            let mut trial = self.clone();
            trial.scenario.seed = seed;
            let failure = trial.run(engine).failure?;
            Some((trial, failure))
        };
        let failures: Vec<_> = seeds.into_par_iter().filter_map(play).collect();
        match failures.iter().find(|(_, failure)| failure.flaw.gravity() == Gravity::Always) {
            Some((trial, failure)) => Err(format!("--seed {}: {failure}", trial.scenario.seed)),
            None => Ok(failures),
        }
    }

    /// Leaves it for `.ci/compare.py retry`, and returns its folder. Outside CI there is none.
    pub fn set_aside(&self, name: &str) -> io::Result<Option<PathBuf>> {
        let Some(aside) = std::env::var_os(ASIDE_VARIABLE) else { return Ok(None) };
        let folder = Path::new(&aside).join(name);
        self.write(&folder)?;
        Ok(Some(folder))
    }
}

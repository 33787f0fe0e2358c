//! Runs storms in the simulator, and pools what the checker finds.

use super::Bench;
use super::case::Inputs;
use super::damage::Damage;
use super::misses::{Miss, Moves, misses};
use super::roofline::Roofline;
use crate::{Contender, Error, trial};
use larkspur_check::{FaultStory, Figures, Promise, Report};
use larkspur_lab::Fleet;
use larkspur_scenario::{Ev, Record};
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

#[derive(Default)]
pub(super) struct Pool {
    pub report: Report,
    /// For each storm, how many of the area's feeders had a switch move within the window.
    pub feeders_moved: Vec<usize>,
    /// For each storm, its `position` records in the first ten seconds.
    pub positions: Vec<u64>,
    /// Each fault with something to restore, and its storm's seed.
    pub faults: Vec<(u64, FaultStory)>,
    /// Storms that broke a deadline.
    pub late_storms: usize,
    pub misses: Vec<Miss>,
    pub damage: Damage,
    pub roofline: Roofline,
    /// Each storm that could be made, for comparing two builds storm by storm.
    pub storms: Vec<Storm>,
    /// Runs that could not be made. They count in no figure.
    pub failed: usize,
    /// For each run that failed or broke a promise: the gravest broken, how, and the command that replays it.
    pub troubles: Vec<(Option<Promise>, String)>,
}

pub(super) struct Storm {
    pub seed: u64,
    pub misses: usize,
    pub on_time_kw: f64,
    pub restorable_kw: f64,
    pub damage: Damage,
}

impl Pool {
    /// Runs these storms on every core.
    pub fn gather(
        storms: Range<usize>,
        run: impl Fn(usize) -> Result<Pool, Error> + Send + Sync,
    ) -> Result<Pool, Error> {
        storms.into_par_iter().with_max_len(1).map(run).try_reduce(Pool::default, |a, b| Ok(a.merged(b)))
    }

    pub fn merged(mut self, other: Pool) -> Pool {
        self.report.pool(&other.report);
        self.feeders_moved.extend(other.feeders_moved);
        self.positions.extend(other.positions);
        self.faults.extend(other.faults);
        self.late_storms += other.late_storms;
        self.misses.extend(other.misses);
        self.damage.add(other.damage);
        self.roofline.add(&other.roofline);
        self.storms.extend(other.storms);
        self.failed += other.failed;
        self.troubles.extend(other.troubles);
        self
    }

    /// Broken cases of the promises that always hold, and of the deadlines.
    pub fn broken(&self) -> [u64; 2] {
        [false, true].map(|deadline| {
            let alike =
                self.report.verdicts.iter().filter(|verdict| verdict.promise.is_deadline() == deadline);
            alike.map(|verdict| verdict.broken).sum()
        })
    }

    pub fn broken_text(&self) -> String {
        let [always, deadlines] = self.broken();
        let failed = if self.failed > 0 { format!("; {} runs not made", self.failed) } else { String::new() };
        format!("{always}, {deadlines}{failed}")
    }

    pub fn per_storm(&self, total: f64) -> f64 {
        total / self.report.runs.max(1) as f64
    }
}

impl Bench {
    /// `label` names the files that are kept if the run goes wrong.
    pub(super) fn run(&self, inputs: &Inputs, contender: Contender, label: &str) -> Result<Pool, Error> {
        self.run_and_review(inputs, contender, label, |_| {})
    }

    /// `review` has the checker's report before it is pooled.
    pub(super) fn run_and_review(
        &self,
        inputs: &Inputs,
        contender: Contender,
        label: &str,
        review: impl FnOnce(&mut Report),
    ) -> Result<Pool, Error> {
        let Inputs { grid, scenario, area, window_ms, .. } = inputs;
        let window = inputs.faults().next().map_or(0.0..0.0, |(at_ms, _)| at_ms..at_ms + window_ms);
        let (mut moved, mut moves) = (BTreeSet::new(), Moves::default());
        let watch = |record: &Record| {
            moves.watch(record);
            if let (Ev::Position { switch, .. }, true) = (&record.ev, window.contains(&record.t)) {
                moved.extend(grid.feeders_of(*switch).iter().copied());
            }
        };
        let mut outcome = trial::judge(contender, &Fleet::new(grid), scenario, watch);
        if let Ok(report) = &mut outcome {
            review(report);
        }
        let outcome = outcome.map(|report| (report, moves)).map_err(|error| error.to_string());
        let pool = self.pool_of(inputs, contender, label, outcome)?;
        Ok(Pool { feeders_moved: vec![area.iter().filter(|feeder| moved.contains(feeder)).count()], ..pool })
    }

    /// The pool of one run, or of why it could not be made.
    pub(super) fn pool_of(
        &self,
        inputs: &Inputs,
        contender: Contender,
        label: &str,
        outcome: Result<(Report, Moves), String>,
    ) -> Result<Pool, Error> {
        let (mut pool, seed) = (Pool::default(), inputs.scenario.seed);
        let trouble = match outcome {
            Ok((report, moves)) => {
                let Figures { on_time_kw, restorable_kw, .. } = report.figures;
                pool.misses = misses(&inputs.grid, &moves, &report.violations);
                if contender == Contender::Keys {
                    pool.damage = Damage::of(inputs, moves.records())?;
                    if self.roofline {
                        pool.roofline = Roofline::of(inputs, moves.records());
                    }
                }
                pool.storms.push(Storm {
                    seed,
                    misses: pool.misses.len(),
                    on_time_kw,
                    restorable_kw,
                    damage: pool.damage,
                });
                pool.report.pool(&report);
                pool.positions.push(report.figures.storm_positions);
                pool.late_storms = usize::from(report.broken().any(Promise::is_deadline));
                let counts =
                    |fault: &FaultStory| fault.time_to_restore_ms.is_some() || fault.restorable_kw > 0.0;
                pool.faults.extend(report.faults.into_iter().filter(counts).map(|fault| (seed, fault)));
                let worst = report.violations.iter().min_by_key(|violation| violation.promise);
                worst.map(|worst| {
                    (Some(worst.promise), format!("{}: {}", worst.promise.title(), worst.sentence))
                })
            }
            Err(error) => {
                pool.failed = 1;
                Some((None, error))
            }
        };
        // A rival's missed deadline is a figure, and nothing to look into.
        let is_ours = contender == Contender::Keys;
        if let Some((promise, how)) =
            trouble.filter(|(promise, _)| is_ours || !promise.is_some_and(Promise::is_deadline))
        {
            let label = label.replace(|c: char| !c.is_ascii_alphanumeric(), "-");
            let folder = self.out.join("replays").join(format!("{}-{label}-{seed}", contender.name()));
            inputs.write(&folder)?;
            pool.troubles.push((promise, format!("{how} Replay: `{}`", replay(&folder, contender))));
        }
        Ok(pool)
    }
}

pub(super) fn replay(folder: &Path, contender: Contender) -> String {
    let (folder, protocol) = (folder.display(), contender.name());
    format!("larkspur sim {folder}/grid.json {folder}/scenario.json --out {folder} --protocol {protocol}")
}

/// The gravest trouble of each pool that had any.
pub(super) fn troubles<'a>(pools: impl IntoIterator<Item = (String, &'a Pool)>) -> String {
    let line = |(name, pool): (String, &Pool)| {
        Some(format!(
            "- {name}, {} runs. The gravest: {}\n",
            pool.troubles.len(),
            pool.troubles.iter().min()?.1
        ))
    };
    let lines: String = pools.into_iter().filter_map(line).collect();
    if lines.is_empty() {
        lines
    } else {
        format!("\n### Runs that broke a promise or could not be made\n\n{lines}")
    }
}

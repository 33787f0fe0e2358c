//! Runs storms in the simulator, and pools what the checker finds.

use super::Bench;
use super::program::write_inputs;
use crate::{Contender, Error, trial};
use larkspur_check::{FaultStory, Promise, Report};
use larkspur_generate::{StormSpec, storm};
use larkspur_grid::Grid;
use larkspur_lab::Fleet;
use larkspur_scenario::{Action, Ev, Record, Scenario};
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct Pool {
    pub report: Report,
    /// For each storm, how many of the area's feeders had a switch move within the window.
    pub feeders_moved: Vec<usize>,
    /// For each storm, its `position` records in the first ten seconds.
    pub positions: Vec<u64>,
    /// Each fault with something to restore, and its storm's seed.
    pub faults: Vec<(u64, FaultStory)>,
    /// Runs that could not be made. They count in no figure.
    pub failed: usize,
    /// For each run that failed or broke a promise: the gravest broken, how, and the command that replays it.
    pub troubles: Vec<(Option<Promise>, String)>,
}

impl Pool {
    pub fn merged(mut self, other: Pool) -> Pool {
        self.report.pool(&other.report);
        self.feeders_moved.extend(other.feeders_moved);
        self.positions.extend(other.positions);
        self.faults.extend(other.faults);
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
}

impl Bench {
    /// `label` names the files that are kept if the run goes wrong.
    pub(super) fn run(
        &self,
        grid: &Grid,
        spec: &StormSpec,
        contender: Contender,
        label: &str,
    ) -> Result<Pool, Error> {
        let storm = storm(grid, spec)?;
        let scenario = &storm.scenario;
        let first_fault = scenario.events.iter().find(|event| matches!(event.action, Action::Fault { .. }));
        let window = first_fault.map_or(0.0..0.0, |fault| fault.at_ms..fault.at_ms + spec.window_ms);
        let mut moved = BTreeSet::new();
        let watch = |record: &Record| {
            if let (Ev::Position { switch, .. }, true) = (&record.ev, window.contains(&record.t)) {
                moved.extend(grid.feeders_of(*switch).iter().copied());
            }
        };
        let outcome = trial::judge(contender, &Fleet::new(grid), scenario, watch);
        let mut pool = Pool::default();
        let trouble = match outcome {
            Ok(report) => {
                pool.report.pool(&report);
                pool.feeders_moved.push(storm.area.iter().filter(|feeder| moved.contains(feeder)).count());
                pool.positions.push(report.figures.storm_positions);
                let timed = report.faults.into_iter().filter(|fault| fault.time_to_restore_ms.is_some());
                pool.faults.extend(timed.map(|fault| (spec.seed, fault)));
                let worst = report.violations.iter().min_by_key(|violation| violation.promise);
                worst.map(|worst| {
                    (Some(worst.promise), format!("{}: {}", worst.promise.title(), worst.sentence))
                })
            }
            Err(error) => {
                pool.failed = 1;
                Some((None, error.to_string()))
            }
        };
        // A rival's missed deadline is a figure, and nothing to look into.
        let is_ours = contender == Contender::Keys;
        if let Some((promise, how)) =
            trouble.filter(|(promise, _)| is_ours || !promise.is_some_and(Promise::is_deadline))
        {
            let replay = self.keep(grid, scenario, contender, label)?;
            pool.troubles.push((promise, format!("{how} Replay: `{replay}`")));
        }
        Ok(pool)
    }

    fn keep(
        &self,
        grid: &Grid,
        scenario: &Scenario,
        contender: Contender,
        label: &str,
    ) -> Result<String, Error> {
        let label: String = label.chars().map(|c| if c.is_ascii_alphanumeric() { c } else { '-' }).collect();
        let folder = self.out.join("replays").join(format!("{}-{label}-{}", contender.name(), scenario.seed));
        write_inputs(&folder, grid, scenario)?;
        let (folder, protocol) = (folder.display(), contender.name());
        Ok(format!(
            "larkspur sim {folder}/grid.json {folder}/scenario.json --out {folder} --protocol {protocol}"
        ))
    }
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

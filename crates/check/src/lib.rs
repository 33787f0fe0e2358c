//! Judges a trace against the promises.
//!
//! `world` works out what was true from the plant's records and the scenario's events, `rules` tests what
//! the controllers did and said against that, and `outage` tells each fault's story and measures it.
//! Records are taken one at a time and none is kept, unless a controller is bypassed. No logic is shared with the controller.

mod checker;
mod docket;
mod merged;
mod outage;
mod plant;
mod report;
mod rules;
mod world;

pub use checker::Checker;
pub use report::{
    DarkPoint, Darkened, Excuse, FaultStory, Figures, Loss, MAX_VIOLATIONS_SHOWN, Move, Presumed, Promise,
    Report, Samples, Spell, Turn, Verdict, Violation,
};

use larkspur_grid::{Grid, InputError};
use larkspur_scenario::{Ev, Record, Scenario, TraceReader};
use std::path::Path;

/// Judges a trace that is in memory.
pub fn check<'r>(grid: &Grid, scenario: &Scenario, records: impl IntoIterator<Item = &'r Record>) -> Report {
    let mut checker = Checker::new(grid, scenario);
    records.into_iter().for_each(|record| checker.push(record));
    checker.finish()
}

/// Judges a trace file, reading it as a stream.
pub fn check_file(grid: &Grid, scenario: &Scenario, trace: &Path) -> Result<Report, InputError> {
    read_into(Checker::new(grid, scenario), grid, scenario, trace)
}

fn read_into(
    mut checker: Checker,
    grid: &Grid,
    scenario: &Scenario,
    trace: &Path,
) -> Result<Report, InputError> {
    let mut reader = TraceReader::open(trace, grid)?;
    for record in &mut reader {
        let record = record?;
        // An operator of a running cluster makes bypasses that are in no scenario.
        if matches!(record.ev, Ev::Manual { .. }) && !checker.keeps_records() {
            return read_into(Checker::new(grid, scenario).keeping_records(), grid, scenario, trace);
        }
        checker.push(&record);
    }
    Ok(Report { ignored_records: reader.ignored(), ..checker.finish() })
}

//! The beginning and the end that `sim` and `run` share.

use crate::output::{make_folder, print_line};
use larkspur_check::{Checker, Report};
use larkspur_grid::Grid;
use larkspur_rig::TRACE_FILE;
use larkspur_scenario::{Scenario, TraceReader};
use larkspur_web::{REPORT_FILE, ReportWriter};
use miette::IntoDiagnostic;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Trial {
    /// The grid file
    pub grid: PathBuf,
    /// The scenario file
    pub scenario: PathBuf,
    /// The folder for the trace, the report and the sequence of events
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// Use this seed in place of the scenario's
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
}

impl Trial {
    /// Reads both files, and only then makes the folder.
    pub fn load(&self) -> miette::Result<(Grid, Scenario)> {
        let grid = Grid::load(&self.grid).into_diagnostic()?;
        let mut scenario = Scenario::read(&self.scenario, &grid).into_diagnostic()?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        make_folder(&self.out)?;
        Ok((grid, scenario))
    }
}

/// Judges the trace in `dir`, and writes the report beside it.
pub fn judge(grid: &Grid, scenario: &Scenario, dir: &Path) -> miette::Result<Report> {
    let (mut checker, mut page) = (Checker::new(grid, scenario), ReportWriter::new(grid));
    for record in TraceReader::open(&dir.join(TRACE_FILE), grid).into_diagnostic()? {
        let record = record.into_diagnostic()?;
        checker.push(&record);
        page.observe(&record);
    }
    let report = checker.finish();
    page.write(dir, &report).into_diagnostic()?;
    Ok(report)
}

/// Also prints the verdicts.
pub fn conclude(grid: &Grid, scenario: &Scenario, dir: &Path) -> miette::Result<ExitCode> {
    let report = judge(grid, scenario, dir)?;
    print_line(format_args!("{report}\nThe report is {}", dir.join(REPORT_FILE).display()))?;
    Ok(ExitCode::from(report.exit_status()))
}

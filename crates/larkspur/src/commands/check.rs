use crate::output::print;
use larkspur_grid::Grid;
use larkspur_rig::TRACE_FILE;
use larkspur_scenario::Scenario;
use larkspur_study::Contender;
use larkspur_verify::{Trial, try_presumed_reasons};
use miette::IntoDiagnostic;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

#[derive(clap::Args)]
pub struct Args {
    /// The grid file
    grid: PathBuf,
    /// The scenario that was run
    scenario: PathBuf,
    /// Its trace.jsonl, or the folder that holds it
    trace: PathBuf,
    /// Also tell each fault's story: what moved, who came back when, and who is dark and why
    #[arg(long)]
    stories: bool,
    /// Print the whole report as JSON
    #[arg(long, conflicts_with = "stories")]
    json: bool,
    /// For a trace of `sim`: play each presumed reason again with its remedy, and pardon it if that ends it
    #[arg(long)]
    remedies: bool,
    /// The seed that `sim` was given in place of the scenario's, for the remedies
    #[arg(long, value_name = "N", requires = "remedies")]
    seed: Option<u64>,
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let grid = Grid::load(&args.grid).into_diagnostic()?;
    let scenario = Scenario::read(&args.scenario, &grid).into_diagnostic()?;
    let trace = if args.trace.is_dir() { args.trace.join(TRACE_FILE) } else { args.trace };
    let mut report = larkspur_check::check_file(&grid, &scenario, &trace).into_diagnostic()?;
    if args.remedies {
        let scenario = Scenario { seed: args.seed.unwrap_or(scenario.seed), ..scenario };
        let trial = Trial { grid: Arc::new(grid), scenario };
        try_presumed_reasons(&trial, Contender::default().engine(), &mut report);
    }
    let stories = report.faults.iter().filter(|_| args.stories).map(|story| format!("{story}\n"));
    let text: String =
        if args.json { report.to_json() + "\n" } else { stories.chain([report.to_string()]).collect() };
    print(text)?;
    Ok(ExitCode::from(report.exit_status()))
}

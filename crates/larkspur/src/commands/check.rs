use crate::output::print;
use larkspur_grid::Grid;
use larkspur_rig::TRACE_FILE;
use larkspur_scenario::Scenario;
use miette::IntoDiagnostic;
use std::path::PathBuf;
use std::process::ExitCode;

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
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let grid = Grid::load(&args.grid).into_diagnostic()?;
    let scenario = Scenario::read(&args.scenario, &grid).into_diagnostic()?;
    let trace = if args.trace.is_dir() { args.trace.join(TRACE_FILE) } else { args.trace };
    let report = larkspur_check::check_file(&grid, &scenario, &trace).into_diagnostic()?;
    let stories = report.faults.iter().filter(|_| args.stories).map(|story| format!("{story}\n"));
    let text: String =
        if args.json { report.to_json() + "\n" } else { stories.chain([report.to_string()]).collect() };
    print(text)?;
    Ok(ExitCode::from(report.exit_status()))
}

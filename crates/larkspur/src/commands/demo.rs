use super::run::play;
use super::sim::trial::judge;
use crate::output::{print, print_line, write_file};
use larkspur_generate::{StormSpec, UtilitySpec, storm, utility};
use larkspur_rig::{Lab, Settings};
use larkspur_web::{REPORT_FILE, demo};
use miette::IntoDiagnostic;
use std::path::PathBuf;
use std::process::ExitCode;

const CONTROLLERS_PER_CORE: usize = 150;
/// A larger utility would have the same story to tell, and only take longer to start.
const MOST_CONTROLLERS: usize = 2_400;
const FAULTS: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    /// How many controllers to start [default: 150 for each core, up to 2,400]
    #[arg(long, value_name = "N")]
    controllers: Option<usize>,
    /// Picks the utility and the storm
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// The folder for the grid, the scenario, the trace and the report [default: a new temporary one]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let controllers = args.controllers.unwrap_or((cores * CONTROLLERS_PER_CORE).min(MOST_CONTROLLERS));
    let grid = utility(&UtilitySpec::new(controllers, args.seed)).into_diagnostic()?;
    let spec = StormSpec { reboots: 6, switching: 0, ..StormSpec::new(&grid, FAULTS, args.seed) };
    let scenario = storm(&grid, &spec).into_diagnostic()?.scenario;

    let dir = match args.out {
        Some(dir) => dir,
        None => tempfile::Builder::new().prefix("larkspur-demo-").tempdir().into_diagnostic()?.keep(),
    };
    let settings = Settings::local()?;
    let lab = Lab::open(&grid, &scenario, &dir, &settings)?;
    let inputs = [
        (dir.join("grid.json"), grid.file().to_json()),
        (dir.join("scenario.json"), scenario.to_json(&grid)),
    ];
    for (path, text) in &inputs {
        let is_other = path.exists() && !std::fs::read(path).is_ok_and(|found| found == text.as_bytes());
        miette::ensure!(!is_other, "{}: this demo would replace it; choose another folder", path.display());
    }
    inputs.iter().try_for_each(|(path, text)| write_file(path, text))?;

    print(demo::introduction(&grid, &scenario))?;
    play(&lab)?;

    let report = judge(&grid, &scenario, &dir)?;
    print(demo::account(&grid, &report))?;
    print_line(format_args!("\nTo replay the storm on a map, open {}", dir.join(REPORT_FILE).display()))?;
    Ok(ExitCode::from(report.exit_status()))
}

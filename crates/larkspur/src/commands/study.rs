use crate::output::{make_folder, print_line};
use larkspur_grid::Grid;
use larkspur_scenario::Network;
use larkspur_study::OneSided;
use larkspur_study::planning::{Options, study};
use larkspur_study::reach::ReachStudy;
use larkspur_study::worth::{Assumptions, Worth};
use miette::IntoDiagnostic;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// The grid file
    grid: PathBuf,
    /// The folder for faults.csv, warnings.txt, reliability.csv and candidates.csv
    #[arg(long, value_name = "DIR", default_value = "study")]
    out: PathBuf,
    /// The share of datagrams lost, from 0 to 0.5
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    /// For the network's delays and losses
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Simulate every controller for every fault, and not only the faulted feeder and those tied to it
    #[arg(long)]
    whole_grid: bool,
    /// Rank the places where another controller or tie saves the most customer-minutes
    #[arg(long)]
    candidates: bool,
    /// Kill each controller on a backup in turn, and say what radios that skip a hop would win back
    #[arg(long)]
    reach: bool,
    /// How long a crew takes to isolate a fault and re-feed the rest by hand
    #[arg(long, value_name = "MINUTES", default_value_t = 60.0, value_parser = amount)]
    switching_minutes: f64,
    /// The lasting faults of each section for which the grid gives none
    #[arg(long, value_name = "RATE", value_parser = amount)]
    faults_per_year: Option<f64>,
    /// The repair time of each section for which the grid gives none
    #[arg(long, value_name = "HOURS", value_parser = amount)]
    repair_hours: Option<f64>,
    /// These sense voltage only on the side of their normal supply
    #[arg(long, value_enum, value_name = "WHICH")]
    one_sided: Option<OneSided>,
    #[command(flatten)]
    relays: super::bench::Relays,
}

fn amount(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|it| (0.0..=1e6).contains(it)).ok_or("it must be a number from 0 to 1000000")
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    miette::ensure!((0.0..=0.5).contains(&args.loss), "--loss is {}, and must be from 0 to 0.5", args.loss);
    let grid = Grid::load(&args.grid).into_diagnostic()?;
    let Args { switching_minutes, faults_per_year, repair_hours, .. } = args;
    let assumptions = Assumptions { switching_minutes, faults_per_year, repair_hours };
    miette::ensure!(
        !args.candidates || assumptions.rate_any_of(&grid),
        "--candidates needs sections with faults_per_year and repair_hours. Give those in the grid, or with \
         --faults-per-year and --repair-hours"
    );
    make_folder(&args.out)?;
    let network = Network { loss: args.loss, ..Network::default() };
    let switchgear = args.relays.switchgear();
    let options = Options {
        seed: args.seed,
        network,
        switchgear,
        one_sided: args.one_sided,
        whole_grid: args.whole_grid,
    };
    let study = study(&grid, &options).into_diagnostic()?;
    let [faults, ties, warnings] = ["faults.csv", "ties.csv", "warnings.txt"].map(|name| args.out.join(name));
    study.write_csv(&faults).into_diagnostic()?;
    study.write_warnings(&warnings).into_diagnostic()?;
    study.write_refusals(&ties).into_diagnostic()?;
    let [faults, ties, warnings] = [faults.display(), ties.display(), warnings.display()];
    print_line(format_args!(
        "{study}Every fault is in {faults}, every refused tie in {ties}, and every warning in {warnings}."
    ))?;
    if let Some(worth) = Worth::new(&grid, &options, &study, assumptions).into_diagnostic()? {
        let path = args.out.join("reliability.csv");
        worth.write_csv(&path).into_diagnostic()?;
        print_line(format_args!("{worth}Each feeder is in {}.", path.display()))?;
        if args.candidates {
            let (candidates, path) = (worth.candidates().into_diagnostic()?, args.out.join("candidates.csv"));
            candidates.write_csv(&path).into_diagnostic()?;
            print_line(format_args!("{candidates}Every candidate is in {}.", path.display()))?;
        }
    }
    if args.reach {
        let reach = ReachStudy::new(&grid, &options, &study).into_diagnostic()?;
        let path = args.out.join("reach.csv");
        reach.write_csv(&path).into_diagnostic()?;
        print_line(format_args!("{reach}Every such controller is in {}.", path.display()))?;
    }
    Ok(ExitCode::from(u8::from(study.broke_a_promise())))
}

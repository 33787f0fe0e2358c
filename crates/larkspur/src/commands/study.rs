use crate::output::{make_folder, print_line};
use larkspur_grid::Grid;
use larkspur_scenario::Network;
use larkspur_study::planning::{Options, study};
use miette::IntoDiagnostic;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// The grid file
    grid: PathBuf,
    /// The folder for faults.csv and warnings.txt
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
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    miette::ensure!((0.0..=0.5).contains(&args.loss), "--loss is {}, and must be from 0 to 0.5", args.loss);
    let grid = Grid::load(&args.grid).into_diagnostic()?;
    make_folder(&args.out)?;
    let network = Network { loss: args.loss, ..Network::default() };
    let study =
        study(&grid, &Options { seed: args.seed, network, whole_grid: args.whole_grid }).into_diagnostic()?;
    let [faults, warnings] = ["faults.csv", "warnings.txt"].map(|name| args.out.join(name));
    study.write_csv(&faults).into_diagnostic()?;
    study.write_warnings(&warnings).into_diagnostic()?;
    let [faults, warnings] = [faults.display(), warnings.display()];
    print_line(format_args!("{study}Every fault is in {faults}, and every warning in {warnings}."))?;
    Ok(ExitCode::from(u8::from(study.broke_a_promise())))
}

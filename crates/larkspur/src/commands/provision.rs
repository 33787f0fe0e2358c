use crate::output::{print, text_or_json};
use larkspur_grid::Grid;
use larkspur_node::provision::{provision, read_addresses};
use miette::IntoDiagnostic;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// The grid file
    grid: PathBuf,
    /// A CSV table with the columns `switch` and `address` (IP address and UDP port)
    addresses: PathBuf,
    /// The fleet's directory. If it exists, its secrets are kept and only what has changed is rewritten
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Print the steps as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let grid = Grid::load(&args.grid).into_diagnostic()?;
    let addresses = read_addresses(&args.addresses, &grid).into_diagnostic()?;
    print(text_or_json(&provision(&grid, &addresses, &args.out).into_diagnostic()?, args.json))?;
    Ok(ExitCode::SUCCESS)
}

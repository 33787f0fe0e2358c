use crate::output::{print_if_read, text_or_json};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use larkspur_grid::Grid;
use larkspur_node::provision::{Guess, provision, read_addresses, refuse_guesses};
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
    /// Provision the grid though it has guesses of this kind
    #[arg(long, value_name = "GUESS", value_delimiter = ',', value_parser = guess())]
    accept: Vec<Guess>,
    /// Print the steps as JSON
    #[arg(long)]
    json: bool,
}

fn guess() -> impl TypedValueParser<Value = Guess> {
    PossibleValuesParser::new(Guess::ALL.map(Guess::name))
        .map(|name| Guess::ALL.into_iter().find(|guess| guess.name() == name).expect("listed"))
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let grid = Grid::load(&args.grid).into_diagnostic()?;
    let addresses = read_addresses(&args.addresses, &grid).into_diagnostic()?;
    refuse_guesses(&grid, &args.grid, &args.accept).into_diagnostic()?;
    let mut printed = Ok(false);
    let list = |rollout: &_| {
        printed = print_if_read(text_or_json(rollout, args.json));
        matches!(printed, Ok(true))
    };
    provision(&grid, &addresses, &args.out, list).into_diagnostic()?;
    larkspur_operator::Roster::write_grid(&grid, &args.out).into_diagnostic()?;
    printed?;
    Ok(ExitCode::SUCCESS)
}

use crate::output::{print, print_if_read, text_or_json};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use larkspur_admin::Fleet;
use larkspur_admin::keys::Keys;
use larkspur_admin::provision::{
    Guess, Inspected, Rollout, compare_with_the_field, provision, read_addresses, refuse_guesses,
    refuse_to_end_bypasses,
};
use larkspur_admin::push::{check_settings, push};
use larkspur_grid::Grid;
use larkspur_operator::fleet::Monitor;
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
    /// Also give each running controller its folder, which it takes with no restart. Exits with 1 if any is left behind
    #[arg(long)]
    push: bool,
    /// Number every folder so. It is needed only when the controllers are ahead of DIR, as after DIR was restored
    #[arg(long, value_name = "N")]
    revision: Option<u32>,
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
    grid.check_capacitors().map_err(|error| error.in_file(&args.grid)).into_diagnostic()?;
    let addresses = read_addresses(&args.addresses, &grid).into_diagnostic()?;
    refuse_guesses(&grid, &args.grid, &args.out, &args.accept).into_diagnostic()?;
    let fleet = Fleet::make_and_lock(&args.out).into_diagnostic()?;
    refuse_to_end_bypasses(&grid, &fleet).into_diagnostic()?;
    if let Some(warning) = check_settings(&grid, &fleet).into_diagnostic()?.filter(|_| !args.push) {
        eprintln!("Warning: {warning}.");
    }
    let mut inspected = Inspected::default();
    if args.revision.is_some() {
        inspected.changed = compare_with_the_field(&grid, &fleet).into_diagnostic()?;
    } else {
        Keys::refuse_a_change_before_the_rotation(&fleet, &grid).into_diagnostic()?;
    }
    // Once the files are rewritten, they no longer reach the controllers that leave.
    let running = args.push.then(|| Monitor::open(&args.out));
    let mut printed = Ok(false);
    let list = |rollout: &Rollout| {
        let left = if args.push { rollout.clone().beside_a_push() } else { rollout.clone() };
        printed = print_if_read(text_or_json(&left, args.json));
        matches!(printed, Ok(true))
    };
    let rollout = provision(&inspected, args.revision.map(u64::from), &grid, &addresses, &fleet, list)
        .into_diagnostic()?;
    printed?;
    let Some(running) = running else { return Ok(ExitCode::SUCCESS) };
    if let Ok(mut running) = running
        && !rollout.tags.is_empty()
    {
        // What stands now, for the administrator to set again where its line has passed to other switches.
        print(text_or_json(&running.report(), args.json))?;
        print(text_or_json(&running.tags(), args.json))?;
    }
    let pushed = push(&grid, &fleet, 0, None).into_diagnostic()?;
    print(text_or_json(&pushed, args.json))?;
    Ok(if pushed.behind.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

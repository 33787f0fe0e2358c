use crate::output::{print, print_if_read, text_or_json};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use larkspur_admin::Fleet;
use larkspur_admin::provision::{
    Guess, Inspected, Rollout, across_open_points, has_unlisted_steps, provision_knowing, read_addresses,
    refuse_guesses, refuse_to_end_bypasses,
};
use larkspur_admin::push::push;
use larkspur_grid::Grid;
use larkspur_operator::fleet::{Kind, Monitor};
use miette::{IntoDiagnostic, WrapErr};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;

const LOSES_PROTECTIONS: &str =
    "nothing was pushed, because some sections lose their tags, holds and settings";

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

/// A copy that overrules another can't know what line has moved since that one's last grid. So it takes any that
/// could have left a section where something is amiss to have done so.
fn beside_trouble(grid: &Grid, running: &mut Monitor, fleet: &Fleet) -> Vec<String> {
    let conditions = running.report().conditions;
    // A try that was cut short may have overruled the other copy, and written no tag.
    if running.knows_every_folder() && !has_unlisted_steps(fleet.path()) {
        return Vec::new();
    }
    let troubled = conditions.iter().filter(|it| it.kind != Kind::Behind).map(|it| it.id.as_str());
    // A section that has lost its name is known by its switches.
    let renamed = troubled.clone().filter(|id| grid.section_index(id).is_none());
    let switches = renamed.flat_map(|id| running.roster.around(id)).map(|it| it.id.as_str());
    let named = BTreeSet::from_iter(troubled.chain(switches));
    across_open_points(grid, |id| named.contains(id))
}

/// This copy has no record of the other's bypasses, so it goes by the controllers that run without a switch.
fn refuse_to_end_unknown_bypasses(grid: &Grid, running: &mut Monitor) -> miette::Result<()> {
    running.report();
    let id = |switch: usize| &grid.switches()[switch].id;
    let is_left_out = |&switch: &usize| {
        let around = grid.neighbours(switch).into_iter();
        let lists = Vec::from_iter(around.filter_map(|other| running.neighbours_by_another_copy(id(other))));
        running.roster.find(id(switch)).is_some()
            && !lists.is_empty()
            && !lists.iter().any(|list| list.contains(id(switch)))
    };
    let ended = Vec::from_iter((0..grid.switches().len()).filter(is_left_out).map(id));
    miette::ensure!(
        ended.is_empty(),
        "nothing was written, because the controllers round {ended:?} run without them; push the grid that they run \
         first, with each bypassed switch marked as manual"
    );
    Ok(())
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let grid = Grid::load(&args.grid).into_diagnostic()?;
    let addresses = read_addresses(&args.addresses, &grid).into_diagnostic()?;
    refuse_guesses(&grid, &args.grid, &args.out, &args.accept).into_diagnostic()?;
    let fleet = Fleet::make_and_lock(&args.out).into_diagnostic()?;
    refuse_to_end_bypasses(&grid, &fleet).into_diagnostic()?;
    let may_lose_line = args.revision.is_some() && !across_open_points(&grid, |_| true).is_empty();
    // Once the files are rewritten, they no longer reach the controllers that leave.
    let mut running = (args.push || args.revision.is_some()).then(|| Monitor::open(&args.out));
    if let (Some(Ok(running)), Some(_)) = (&mut running, args.revision) {
        refuse_to_end_unknown_bypasses(&grid, running)?;
    }
    let adopters = match &mut running {
        Some(Ok(running)) if may_lose_line => beside_trouble(&grid, running, &fleet),
        _ => Vec::new(),
    };
    let mut printed = Ok(false);
    let list = |rollout: &Rollout| {
        let left = if args.push { rollout.clone().beside_a_push() } else { rollout.clone() };
        printed = print_if_read(text_or_json(&left, args.json));
        matches!(printed, Ok(true))
    };
    let inspected = Inspected { adopters: &adopters, ..Inspected::default() };
    let rollout = provision_knowing(inspected, args.revision.map(u64::from), &grid, &addresses, &fleet, list)
        .into_diagnostic()?;
    printed?;
    let Some(running) = running.filter(|_| args.push) else { return Ok(ExitCode::SUCCESS) };
    if rollout.steps.iter().any(|step| !step.tags.is_empty()) {
        let mut running = running.into_diagnostic().wrap_err(LOSES_PROTECTIONS)?;
        print(text_or_json(&running.report(), args.json))?;
        print(text_or_json(&running.tags(), args.json))?;
        let how = if args.revision.is_some() { " with no --revision" } else { "" };
        miette::bail!("{LOSES_PROTECTIONS}; note those from the list above, and push again{how}");
    }
    drop(running);
    let pushed = push(&grid, &fleet, 0, None).into_diagnostic()?;
    print(text_or_json(&pushed, args.json))?;
    Ok(if pushed.behind.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

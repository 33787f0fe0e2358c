//! The planner's question: for a fault on each section in turn, what comes back, and who stays dark?

mod assumed;
mod outcome;
mod summary;
mod ties;
mod warming;
mod warnings;

pub use outcome::{Load, Outcome};
pub use ties::{Figure, Refusal};
pub use warnings::{Concern, Warning};

use crate::{Error, OneSided, Switchgear, progress, trial};
use larkspur_check::Move;
use larkspur_core::Healer;
use larkspur_grid::Grid;
use larkspur_lab::{Fleet, Started};
use larkspur_scenario::{Action, Ev, Event, Network, Record, Scenario};
use rayon::prelude::*;

/// The last deadline is a refusal's, 6 s after the trip.
const DEADLINES_MS: f64 = 6200.0;
/// Isolating, splitting the island and closing, each of which slow switchgear drags out.
const MOVES_IN_A_ROW: f64 = 3.0;
/// A start-up costs as much as three or four faults. More to each would leave cores idle on a grid of few feeders.
const FAULTS_PER_START_UP: usize = 32;

#[derive(Clone, Debug, Default)]
pub struct Options {
    pub seed: u64,
    pub network: Network,
    pub switchgear: Switchgear,
    pub one_sided: Option<OneSided>,
    /// Simulate every controller for every fault, and not only those that the fault can involve.
    pub whole_grid: bool,
}

pub struct Study {
    /// The weakest spot first: by healthy customers left dark, then by their kW.
    pub outcomes: Vec<Outcome>,
    pub warnings: Vec<Warning>,
}

/// Uses every core. The result doesn't depend on how many there are.
pub fn study(grid: &Grid, options: &Options) -> Result<Study, Error> {
    let bar = progress("Faulting each section", grid.sections().len());
    let study_feeder = |feeder: usize| {
        let (area, mut outcomes) = fault_feeder(grid, feeder, options, || bar.inc(1))?;
        if let Some(lifted) = assumed::lifted(&area) {
            let short: Vec<&mut Outcome> = outcomes.iter_mut().filter(|outcome| outcome.is_short()).collect();
            let ids: Vec<&str> = short.iter().map(|outcome| outcome.section.as_str()).collect();
            let without = fault_each(&lifted, &ids, options, || ())?;
            short
                .into_iter()
                .zip(&without)
                .for_each(|(outcome, lifted)| outcome.compare_with_lifted(&area, lifted));
        }
        outcomes.iter_mut().for_each(|outcome| outcome.refusals = ties::refusals(grid, outcome));
        Ok(outcomes)
    };
    let by_feeder: Result<Vec<Vec<Outcome>>, Error> =
        (0..grid.feeders().len()).into_par_iter().map(study_feeder).collect();
    let mut outcomes: Vec<Outcome> = by_feeder?.into_iter().flatten().collect();
    outcomes.sort_by(|a, b| b.dark.customers.cmp(&a.dark.customers).then(b.dark.kw.total_cmp(&a.dark.kw)));
    let warnings = warnings::find(grid, &options.network, &outcomes);
    Ok(Study { outcomes, warnings })
}

/// Faults each section of one feeder. Also gives the part of the grid that was simulated.
pub(crate) fn fault_feeder(
    grid: &Grid,
    feeder: usize,
    options: &Options,
    progress: impl Fn() + Sync,
) -> Result<(Grid, Vec<Outcome>), Error> {
    // One fault darkens only its own feeder, so all that can restore it is tied directly to that.
    let area = if options.whole_grid { grid.clone() } else { grid.around([feeder], 1)? };
    let sections = &grid.feeders()[feeder].sections;
    let ids: Vec<&str> = sections.iter().map(|&section| grid.sections()[section].id.as_str()).collect();
    let outcomes = fault_each(&area, &ids, options, progress)?;
    Ok((area, outcomes))
}

fn fault_each(
    grid: &Grid,
    ids: &[&str],
    options: &Options,
    progress: impl Fn() + Sync,
) -> Result<Vec<Outcome>, Error> {
    let quiet = &mut Scenario { seed: options.seed, network: options.network, ..Scenario::quiet(0.0) };
    options.switchgear.put_into(quiet);
    quiet.events.extend(options.one_sided.into_iter().flat_map(|which| which.events(grid)));
    let warming_ms = step_ms(grid, 0..grid.switches().len());
    let hastened = warming::hastened(grid, warming_ms);
    let simulated = Simulated { grid: hastened.as_ref().unwrap_or(grid), warming_ms };
    let fleet = Fleet::new(simulated.grid);
    let after_one_start_up = |ids: &[&str]| -> Vec<_> {
        let ids = ids.iter().inspect(|_| progress());
        fleet.after_start_up(quiet, |started| {
            ids.map(|id| fault(grid, simulated, started, id, quiet)).collect()
        })
    };
    ids.par_chunks(FAULTS_PER_START_UP).flat_map_iter(after_one_start_up).collect()
}

/// What stands in for the grid, and the longest that load takes to warm up there.
#[derive(Clone, Copy)]
struct Simulated<'a> {
    grid: &'a Grid,
    warming_ms: f64,
}

/// By when these switches have brought back all that they can without waiting for load to warm up.
pub(crate) fn step_ms(grid: &Grid, switches: impl Iterator<Item = usize>) -> f64 {
    let slowest_ms = switches.map(|switch| grid.operate_ms(switch)).fold(0.0, f64::max);
    DEADLINES_MS + grid.longest_wait_ms() + MOVES_IN_A_ROW * (slowest_ms - 400.0).max(0.0)
}

fn fault(
    grid: &Grid,
    simulated: Simulated,
    started: &Started<Healer>,
    id: &str,
    quiet: &Scenario,
) -> Result<Outcome, Error> {
    let section = grid.section_index(id).expect("a neighbourhood holds its own feeder");
    let feeder = grid.feeder_of(section);
    let step_ms = step_ms(grid, grid.feeders()[feeder].switches.iter().copied());
    let at_ms = if quiet.events.is_empty() { 0.0 } else { OneSided::KNOWN_BY_MS };
    // Also gives how long to run for one more step, if there may be one.
    let run = |duration_ms: f64| -> Result<(Outcome, Option<f64>), Error> {
        let events = quiet.events.iter().cloned().chain([Event::at(at_ms, Action::fault(section))]).collect();
        let scenario = Scenario { duration_ms, events, ..*quiet };
        let mut moves = Vec::new();
        let note_move = |record: &Record| {
            if let Ev::Position { switch, to, cause } = record.ev {
                let switch = simulated.grid.switches()[switch].id.clone();
                moves.push(Move { t_ms: record.t, switch, to, cause });
            }
        };
        let report = trial::judge_with(simulated.grid, &scenario, note_move, |observer| {
            started.run(&scenario, observer)
        });
        let mut report = report.map_err(|cause| Error::Sim { run: format!("the fault on {id:?}"), cause })?;
        let story = report.faults.first_mut().expect("the scenario has one fault");
        // The checker gives a fault only the moves beside line that is still dark. With one fault, every move is its own.
        story.moves = moves;
        let sections = &mut story.sections;
        let by_ms = sections.iter().filter_map(|it| it.back_ms).reduce(f64::max).map(|ms| ms + step_ms);
        let real_ms = by_ms.and_then(|by_ms| warming::longest_ms(grid, feeder, by_ms));
        let warming_ms = real_ms.map(|ms| ms.min(simulated.warming_ms));
        if let Some((real_ms, warming_ms)) = real_ms.zip(warming_ms) {
            warming::add_skipped(sections, warming_ms, real_ms - warming_ms);
        }
        let breaker = &grid.switches()[grid.feeders()[feeder].breaker];
        let outcome = Outcome::new(&grid.sections()[section], &breaker.id, report);
        let next_ms = by_ms.zip(warming_ms).filter(|_| outcome.lacks_room()).map(|(by_ms, ms)| by_ms + ms);
        Ok((outcome, next_ms))
    };
    let (mut outcome, mut next_ms) = run(at_ms + step_ms)?;
    while let Some(duration_ms) = next_ms {
        let (later, after_ms) = run(duration_ms)?;
        if later.dark_sections.len() >= outcome.dark_sections.len() {
            outcome.violations = later.violations;
            break;
        }
        (outcome, next_ms) = (later.in_steps(), after_ms);
    }
    Ok(outcome)
}

//! Walks that are steered through one story, which a free walk hardly ever tells: a switch in held line misses the voltage
//! that an operator brings back, and a later outage offers it leave.

use crate::errand::Errand;
use crate::findings::Findings;
use crate::grids::Grids;
use crate::menu::Menu;
use crate::moves::{Delay, Move};
use crate::run::Run;
use crate::trace::Broken;
use crate::walk::Walker;
use larkspur_grid::{End, Grid};
use larkspur_interlock::{Authority, Request};
use larkspur_scenario::{Action, Disk};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::ops::Range;

/// The usual moves after a step, unless all is calm before.
const MOST_USUAL_MOVES: usize = 600;
/// Free moves after the story.
const TAIL: usize = 100;

enum Step {
    Move(Move),
    /// An operator closes the switch, to feed this section.
    Close(usize, usize),
    EndEveryDelayAndKill,
    /// The controllers try each way to feed a section.
    Restore,
}

pub fn aim(grids: &Grids, menu: &Menu, seeds: Range<u64>) -> Findings {
    let one = |seed| {
        let arena = grids.arena(seed);
        let mut run = Run::new(&arena, seed);
        let outcome = play(&mut run, menu, seed);
        let mut findings = Findings { states: run.moves.len() as u64, ..Findings::default() };
        findings.end_run(seed, &run, run.world.field.trace.judge().and(outcome));
        findings
    };
    seeds.into_par_iter().map(one).reduce(Findings::default, Findings::merge)
}

fn play(run: &mut Run, menu: &Menu, seed: u64) -> Result<(), Broken> {
    let (mut rng, mut walker) = (ChaCha8Rng::seed_from_u64(seed), Walker::new(menu, seed));
    let unrest = *[0.0, 0.1, 0.3].choose(&mut rng).expect("there are three");
    calm_down(run)?;
    for step in story(run, &mut rng) {
        take(run, step)?;
        if rng.random_bool(unrest) {
            walker.wander(run, rng.random_range(1..20))?;
        } else {
            calm_down(run)?;
        }
    }
    walker.wander(run, TAIL)
}

/// Empty if no switch of the grid has a section above it.
fn story(run: &Run, rng: &mut ChaCha8Rng) -> Vec<Step> {
    let (arena, grid): (_, &Grid) = (run.world.arena, &run.world.arena.grid);
    let inner = (0..grid.sections().len()).filter(|&section| grid.ancestry(section).count() > 1);
    let Some(beyond) = inner.choose(rng) else { return Vec::new() };
    let above = Vec::from_iter(grid.ancestry(beyond).skip(1));
    let (switch, supply) = (grid.normal_branch(beyond).switch, above[0]);
    let head = *above.choose(rng).expect("it has a section above it");
    let held = grid.normal_branch(head).switch;

    let mut moves = vec![Move::Event(Action::Trip { switch: held })];
    if rng.random() {
        moves.push(Move::Request(switch, Request::Open));
    } else {
        moves.extend([Move::Event(Action::Trip { switch }), Move::Request(switch, Request::Release)]);
    }
    for &witness in grid.members(End::Section(supply)) {
        if witness == switch || rng.random_bool(0.2) {
            let known = rng.random_bool(0.2);
            moves.push(Move::Event(Action::DeadVoltageSensor { switch: witness, section: supply, known }));
        }
    }
    let kill = |switch| Action::Kill { switch, disk: Disk::Kept, clock_back_ms: 0.0 };
    match rng.random_range(0..3) {
        0 => moves.push(Move::Event(kill(switch))),
        1 => moves.push(Move::Begin(Delay::Frozen(switch))),
        _ => {
            let links = arena.links.iter().enumerate().filter(|(_, link)| link.to == switch);
            moves.extend(links.map(|(link, _)| Move::Begin(Delay::Link(link))));
        }
    }
    let mut steps = Vec::from_iter(moves.into_iter().map(Step::Move));
    steps.push(Step::Close(held, head));
    let source = grid.feeders()[grid.feeder_of(beyond)].source;
    let struck = *above.choose(rng).expect("it has a section above it");
    let outage = if rng.random() { Action::SourceOff { source } } else { Action::fault(struck) };
    steps.push(Step::Move(Move::Event(outage)));
    // A restart loses the counts that the members had lined up.
    for &witness in grid.members(End::Section(supply)).iter().filter(|&&it| it != switch && rng.random()) {
        steps.extend([Move::Event(kill(witness)), Move::End(kill(witness))].map(Step::Move));
    }
    steps.extend([Step::EndEveryDelayAndKill, Step::Restore]);
    steps
}

fn take(run: &mut Run, step: Step) -> Result<(), Broken> {
    match step {
        Step::Move(next) => run.apply(next)?,
        Step::Close(switch, section) => {
            let fed = run.world.arena.grid.side_at(switch, End::Section(section));
            run.errands.push(Errand::new(switch, fed, Authority::Operator, true));
        }
        Step::EndEveryDelayAndKill => {
            let ends_absence = |next: &Move| matches!(next, Move::Lift(_) | Move::End(Action::Kill { .. }));
            run.reliefs().into_iter().filter(ends_absence).try_for_each(|next| run.apply(next))?;
        }
        Step::Restore => {
            for errand in Errand::all(&run.world).into_iter().filter(Errand::is_gentle_restoration) {
                run.errands = vec![errand];
                calm_down(run)?;
            }
        }
    }
    Ok(())
}

fn calm_down(run: &mut Run) -> Result<(), Broken> {
    for _ in 0..MOST_USUAL_MOVES {
        match run.usual_move().filter(|_| !run.world.field.is_over) {
            Some(next) => run.apply(next)?,
            None => break,
        }
    }
    Ok(())
}

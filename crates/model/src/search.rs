//! Every run within a bound on its events and on its deviations from the default schedule.

use crate::judge::Broken;
use crate::moves::Move;
use crate::script::{Line, Script};
use crate::world::World;
use crate::{Arena, Findings, Grids, fingerprint};
use dashmap::DashSet;
use std::hash::Hash;
use std::ops::Range;
use std::sync::Mutex;

/// An event costs a deviation too, unless the controllers are calm when it happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Bound {
    pub events: u8,
    pub deviations: u8,
}

impl Bound {
    fn less(self, events: bool, deviations: bool) -> Option<Bound> {
        let events = self.events.checked_sub(events.into())?;
        Some(Bound { events, deviations: self.deviations.checked_sub(deviations.into())? })
    }
}

/// Says where a search leaves the default schedule.
pub trait Branching: Sync {
    /// How far a run has got with it.
    type Place: Copy + Hash + Send + Sync;

    /// The other moves to try here, and whether to go on with the default one too.
    fn branches(
        &self,
        arena: &Arena,
        world: &World,
        default: Option<Move>,
        at: Self::Place,
    ) -> (Vec<(Move, Self::Place)>, bool);
}

struct Bounded;

impl Branching for Bounded {
    /// What is left of the bound.
    type Place = Bound;

    fn branches(
        &self,
        arena: &Arena,
        world: &World,
        default: Option<Move>,
        left: Bound,
    ) -> (Vec<(Move, Bound)>, bool) {
        let mut branches = Vec::new();
        if let Some(left) = left.less(true, !world.is_calm(default)) {
            branches.extend(world.possible_events(arena).into_iter().map(|event| (Move::Event(event), left)));
        }
        if let Some(left) = left.less(false, true) {
            let moves = world.reorderings(arena).into_iter().chain(world.timely_troubles(arena, default));
            branches.extend(moves.filter(|&other| Some(other) != default).map(|other| (other, left)));
        }
        (branches, true)
    }
}

struct Search<'a, B> {
    arena: &'a Arena,
    seed: u64,
    branching: &'a B,
    /// The fingerprint of each state together with its run's place.
    seen: DashSet<u64, foldhash::fast::FixedState>,
    findings: Mutex<Findings>,
}

/// Searches the grid of each seed.
pub fn search(grids: &Grids, seeds: Range<u64>, bound: Bound) -> Findings {
    seeds.map(|seed| explore(grids, seed, &Bounded, bound)).fold(Findings::default(), Findings::merge)
}

/// Starts from the normal layout, with every controller at rest.
pub fn explore<B: Branching>(grids: &Grids, seed: u64, branching: &B, start: B::Place) -> Findings {
    let arena = &grids.arena(seed);
    let search = Search { arena, seed, branching, seen: DashSet::default(), findings: Mutex::default() };
    let (mut world, mut start_up) = (World::cold(arena), 0);
    let count = |_: &World, _| {
        start_up += 1;
        true
    };
    match world.run_to_rest(arena, count) {
        Ok(()) => rayon::scope(|scope| search.follow(scope, world, Script::default(), start_up, start)),
        Err(broken) => search.report(Findings::default(), Script::default(), Err(broken)),
    }
    search.findings.into_inner().expect("no thread panics while it reports")
}

impl<B: Branching> Search<'_, B> {
    /// Follows the default schedule from `world`, and branches off it wherever it is told to.
    fn follow<'s>(
        &'s self,
        scope: &rayon::Scope<'s>,
        mut world: World,
        script: Script,
        mut wait: usize,
        at: B::Place,
    ) {
        let mut covered = Findings::of_one_run();
        let mut script_here = script.clone();
        let outcome = world.run_to_rest(self.arena, |world, default| {
            if !self.seen.insert(fingerprint(&(world, at))) {
                return false;
            }
            covered.states += 1;
            covered.closes += u64::from(default.is_some_and(|default| world.closes(default)));
            let (branches, goes_on) = self.branching.branches(self.arena, world, default, at);
            for (then, at) in branches {
                let (mut world, mut script) = (world.clone(), script_here.clone());
                script.0.push(Line { wait, then });
                scope.spawn(move |scope| match world.apply(self.arena, then) {
                    Ok(_) => self.follow(scope, world, script, 0, at),
                    Err(broken) => self.report(Findings::default(), script, Err(broken)),
                });
            }
            wait += 1;
            // A script's waits stop at a calm, so the way on from one is written down.
            if let Some(then) = default.filter(|_| world.is_calm(default)) {
                script_here.0.push(Line { wait: std::mem::take(&mut wait), then });
            }
            goes_on
        });
        self.report(covered, script, outcome);
    }

    fn report(&self, mut covered: Findings, script: Script, outcome: Result<(), Broken>) {
        if let Err(broken) = outcome {
            covered.record(self.seed, script, &broken);
        }
        let mut findings = self.findings.lock().expect("no thread panics while it reports");
        *findings = std::mem::take(&mut *findings).merge(covered);
    }
}

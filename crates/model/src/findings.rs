//! What some runs covered, and their counterexamples, shrunk and told.

use crate::arena::Arena;
use crate::grids::Grids;
use crate::moves::Move;
use crate::run::Run;
use crate::tally::{Feat, Tally};
use crate::trace::Broken;
use crate::world::World;
use larkspur_scenario::Ev;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Write};

/// For each broken rule, this many runs are kept to be shrunk.
const MOST_KEPT: usize = 24;

#[derive(Default)]
pub struct Findings {
    pub(crate) states: u64,
    pub(crate) runs: u64,
    pub(crate) tally: Tally,
    pub(crate) broken: BTreeMap<&'static str, Failures>,
}

#[derive(Default)]
pub(crate) struct Failures {
    count: u64,
    /// The shortest, each with its seed.
    kept: Vec<(u64, Vec<Move>)>,
}

impl Findings {
    pub(crate) fn end_run(&mut self, seed: u64, run: &Run, outcome: Result<(), Broken>) {
        self.runs += 1;
        self.tally.count(Feat::CutShort, run.world.field.is_over);
        self.tally.add(run.world.tally);
        if let Err(broken) = outcome {
            self.add(broken.rule, Failures { count: 1, kept: vec![(seed, run.moves.clone())] });
        }
    }

    fn add(&mut self, rule: &'static str, more: Failures) {
        let failures = self.broken.entry(rule).or_default();
        failures.count += more.count;
        failures.kept.extend(more.kept);
        failures.kept.sort_by_key(|(seed, moves)| (moves.len(), *seed));
        failures.kept.truncate(MOST_KEPT);
    }

    pub(crate) fn merge(mut self, other: Findings) -> Findings {
        (self.states, self.runs) = (self.states + other.states, self.runs + other.runs);
        self.tally.add(other.tally);
        other.broken.into_iter().for_each(|(rule, more)| self.add(rule, more));
        self
    }

    pub fn is_clean(&self) -> bool {
        self.broken.is_empty()
    }

    pub fn reached(&self, feat: Feat) -> u64 {
        self.tally.of(feat)
    }

    /// For each broken rule, the shortest run with each set of events that breaks it.
    pub fn stories(&self, grids: &Grids) -> String {
        let mut stories = String::new();
        for (rule, failures) in &self.broken {
            let shrunk = |(seed, moves): &(u64, Vec<Move>)| {
                (*seed, Replay { arena: &grids.arena(*seed), seed: *seed, rule }.shrink(moves.clone()))
            };
            let mut runs: Vec<_> = failures.kept.par_iter().map(shrunk).collect();
            runs.sort_by_key(|(seed, moves)| (moves.len(), *seed));
            let mut told = BTreeSet::new();
            for (seed, moves) in runs {
                let event =
                    |next: &Move| if let Move::Event(action) = next { Some(action.name()) } else { None };
                let events: BTreeSet<_> = moves.iter().filter_map(event).collect();
                if told.insert(events.clone()) {
                    let story = Replay { arena: &grids.arena(seed), seed, rule }.tell(&moves);
                    _ = write!(
                        stories,
                        "\n{rule}: {}, seed {seed}, {} moves, {events:?}\n{story}",
                        grids.name,
                        moves.len()
                    );
                }
            }
        }
        stories
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} runs, {} states, {}", self.runs, self.states, self.tally)?;
        self.broken
            .iter()
            .try_for_each(|(rule, runs)| write!(formatter, "\n{rule} is broken in {} runs.", runs.count))
    }
}

struct Replay<'a> {
    arena: &'a Arena,
    seed: u64,
    rule: &'a str,
}

impl Replay<'_> {
    fn breaks(&self, moves: &[Move]) -> bool {
        let mut world = World::cold(self.arena, self.seed);
        let outcome = moves.iter().try_for_each(|&next| world.apply(next));
        world.field.trace.judge().and(outcome).is_err_and(|broken| broken.rule == self.rule)
    }

    /// Leaves out stretches of moves, or lets the controllers settle in their place.
    fn shrink(&self, mut moves: Vec<Move>) -> Vec<Move> {
        loop {
            let before = moves.clone();
            for width in (0..=moves.len().max(1).ilog2()).rev().map(|power| 1 << power) {
                for start in (0..moves.len()).step_by(width).rev() {
                    let (head, tail) = (&moves[..start], &moves[moves.len().min(start + width)..]);
                    let tries = [[head, tail].concat(), [head, &[Move::SETTLE], tail].concat()];
                    moves = tries.into_iter().find(|shorter| self.breaks(shorter)).unwrap_or(moves);
                }
            }
            if moves == before {
                return moves;
            }
        }
    }

    fn tell(&self, moves: &[Move]) -> String {
        let (mut world, mut story, mut outcome) = (World::cold(self.arena, self.seed), String::new(), Ok(()));
        for &next in moves {
            let known = world.field.trace.records.len();
            outcome = outcome.and_then(|()| world.apply(next));
            _ = writeln!(story, "  {}", next.tell(self.arena));
            for record in &world.field.trace.records[known..] {
                let is_told = match &record.ev {
                    Ev::Event(_) | Ev::End(_) | Ev::Ready { .. } => false,
                    Ev::Refused(refusal) => refusal.request.is_none(),
                    _ => true,
                };
                if is_told {
                    _ = writeln!(story, "      {}", record.to_json(&self.arena.grid));
                }
            }
        }
        let sentence = world.field.trace.judge().and(outcome).err().map(|broken| broken.sentence);
        story + "  " + &sentence.unwrap_or_default() + "\n"
    }
}

//! Every run within a bound on its choices, and on its deviations from the usual order.

use crate::errand::Errand;
use crate::findings::Findings;
use crate::fingerprint;
use crate::grids::Grids;
use crate::menu::Menu;
use crate::moves::Move;
use crate::run::Run;
use crate::trace::Broken;
use crate::walk::Walker;
use dashmap::DashSet;
use rayon::prelude::*;
use std::ops::Range;

/// Delays and conditions end in every order at no cost, so each one that a walk leaves multiplies the search. Any more than
/// these are ended first.
const MOST_INHERITED: usize = 3;

/// A run that has not come to rest after this many moves of the search is taken for a livelock.
const MOST_MOVES: usize = 1000;
const PROGRESS: &str = "Progress";

/// A choice is an event, a request or an errand. It costs a deviation too, unless all is calm.
/// The other deviation holds up the chore that is due. Ending a delay or a condition costs neither.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Bound {
    pub choices: u8,
    pub deviations: u8,
    /// How many delays and conditions may end before all is calm. None for any number.
    pub early_ends: Option<u8>,
}

impl Bound {
    fn less(self, choice: bool, deviation: bool) -> Option<Bound> {
        let choices = self.choices.checked_sub(choice.into())?;
        Some(Bound { choices, deviations: self.deviations.checked_sub(deviation.into())?, ..self })
    }

    fn less_an_end(self, is_early: bool) -> Option<Bound> {
        let Some(early_ends) = self.early_ends else { return Some(self) };
        Some(Bound { early_ends: Some(early_ends.checked_sub(is_early.into())?), ..self })
    }
}

#[derive(Clone, Copy)]
enum Branch {
    Move(Move),
    Errand(Errand),
}

struct Search<'m> {
    menu: &'m Menu,
    seed: u64,
    /// The most moves that a run may have, with those of the walk.
    longest_run: usize,
    /// The rules that it has said are broken.
    told: DashSet<&'static str>,
    /// The fingerprint of each state with what is left of the bound, and of each trace that has been judged.
    seen: DashSet<u64, foldhash::fast::FixedState>,
}

/// Each seed's search starts where its walk has got to after this many moves.
pub fn search(grids: &Grids, menu: &Menu, seeds: Range<u64>, after: usize, bound: Bound) -> Findings {
    let one = |seed| {
        let arena = grids.arena(seed);
        let mut run = Run::new(&arena, seed);
        let walked = Walker::new(menu, seed).walk(&mut run, after).and_then(|()| {
            run.reliefs().into_iter().skip(MOST_INHERITED).try_for_each(|relief| run.apply(relief))
        });
        Search::new(menu, seed, run.moves.len() + MOST_MOVES).follow(run, bound, walked)
    };
    seeds.into_par_iter().map(one).reduce(Findings::default, Findings::merge)
}

impl<'m> Search<'m> {
    fn new(menu: &'m Menu, seed: u64, longest_run: usize) -> Self {
        Search { menu, seed, longest_run, told: DashSet::new(), seen: DashSet::default() }
    }

    /// Makes the usual moves, and branches off at each.
    fn follow(&self, mut run: Run, left: Bound, mut outcome: Result<(), Broken>) -> Findings {
        let mut findings = Findings::default();
        while outcome.is_ok() && !run.world.field.is_over {
            if run.moves.len() > self.longest_run {
                outcome = Err(Broken { rule: PROGRESS, sentence: "The run never comes to rest.".into() });
                break;
            }
            // Every branch off an endless run may be endless too.
            if self.told.contains(PROGRESS) {
                return findings;
            }
            let chore = run.world.chores().next();
            let is_hashed = chore.is_none() || left.deviations > 0;
            if is_hashed && !self.seen.insert(fingerprint(&(&run.world, &run.errands, left))) {
                // Chores take no time, so they alone can lead back to an earlier state of this very run.
                outcome = run.apply(Move::SETTLE);
                if outcome.is_ok() {
                    return findings;
                }
                break;
            }
            findings.states += u64::from(is_hashed);
            findings.tally.add(std::mem::take(&mut run.world.tally));
            let mut before = run.clone();
            let usual = if is_hashed { run.usual_move() } else { Some(Move::SETTLE) };
            let mut branches = Vec::new();
            if let Some(left) = left.less(true, usual.is_some()) {
                branches.extend(self.choices(&before).into_iter().map(|choice| (choice, left)));
            }
            let delay = chore.map(|chore| Branch::Move(Move::Begin(chore.delay())));
            branches.extend(delay.zip(left.less(false, true)));
            if chore.is_none()
                && !matches!(usual, Some(Move::Request(..)))
                && let Some(left) = left.less_an_end(usual.is_some())
            {
                branches.extend(run.reliefs().into_iter().map(|relief| (Branch::Move(relief), left)));
            }
            before.errands.retain(|errand| !errand.is_over(&before.world));
            let found =
                branches.into_par_iter().map(|(branch, left)| self.branch(before.clone(), branch, left));
            findings = findings.merge(found.reduce(Findings::default, Findings::merge));
            let Some(usual) = usual else { break };
            outcome = run.apply(usual);
        }
        if self.seen.insert(fingerprint(&run.world.field.trace)) {
            outcome = run.world.field.trace.judge().and(outcome);
        }
        if let Some(broken) = outcome.as_ref().err().filter(|broken| self.told.insert(broken.rule)) {
            eprintln!("The search from seed {} has broken {}: {}", self.seed, broken.rule, broken.sentence);
        }
        findings.end_run(self.seed, &run, outcome);
        findings
    }

    fn branch(&self, mut run: Run, branch: Branch, left: Bound) -> Findings {
        let outcome = match branch {
            Branch::Move(next) => run.apply(next),
            Branch::Errand(errand) => {
                run.errands.push(errand);
                Ok(())
            }
        };
        self.follow(run, left, outcome)
    }

    fn choices(&self, Run { world, .. }: &Run) -> Vec<Branch> {
        let mut moves: Vec<_> = self.menu.events(world).into_iter().map(Move::Event).collect();
        for by in world.arena.switches() {
            moves.extend(self.menu.requests(world, by).into_iter().map(|request| Move::Request(by, request)));
        }
        moves
            .into_iter()
            .map(Branch::Move)
            .chain(Errand::all(world).into_iter().map(Branch::Errand))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_that_outlasts_the_cap_is_a_failure() {
        let (arena, menu) = (Grids::named("one-tie", true).unwrap().arena(0), Menu { without: Vec::new() });
        let bound = Bound { choices: 1, deviations: 0, early_ends: None };
        for (longest_run, fails) in [(2, true), (MOST_MOVES, false)] {
            let findings = Search::new(&menu, 0, longest_run).follow(Run::new(&arena, 0), bound, Ok(()));
            assert_eq!(findings.broken.contains_key(PROGRESS), fails);
        }
    }
}

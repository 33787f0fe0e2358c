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

/// A choice is an event, a request or an errand. It costs a deviation too, unless all is calm.
/// The other deviation holds up the chore that is due. Ending a delay or a condition is free.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Bound {
    pub choices: u8,
    pub deviations: u8,
}

impl Bound {
    fn less(self, choice: bool, deviation: bool) -> Option<Bound> {
        let choices = self.choices.checked_sub(choice.into())?;
        Some(Bound { choices, deviations: self.deviations.checked_sub(deviation.into())? })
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
    /// The fingerprint of each state with what is left of the bound, and of each trace that has been judged.
    seen: DashSet<u64, foldhash::fast::FixedState>,
}

/// Each seed's search starts where its walk has got to after this many moves.
pub fn search(grids: &Grids, menu: &Menu, seeds: Range<u64>, after: usize, bound: Bound) -> Findings {
    let one = |seed| {
        let (arena, search) = (grids.arena(seed), Search { menu, seed, seen: DashSet::default() });
        let mut run = Run::new(&arena, seed);
        let walked = Walker::new(menu, seed).walk(&mut run, after).and_then(|()| {
            run.reliefs().into_iter().skip(MOST_INHERITED).try_for_each(|relief| run.apply(relief))
        });
        search.follow(run, bound, walked)
    };
    seeds.into_par_iter().map(one).reduce(Findings::default, Findings::merge)
}

impl Search<'_> {
    /// Makes the usual moves, and branches off at each.
    fn follow(&self, mut run: Run, left: Bound, mut outcome: Result<(), Broken>) -> Findings {
        let mut findings = Findings::default();
        while outcome.is_ok() && !run.world.field.is_over {
            let chore = run.world.chores().next();
            let is_hashed = chore.is_none() || left.deviations > 0;
            if is_hashed && !self.seen.insert(fingerprint(&(&run.world, &run.errands, left))) {
                return findings;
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
            if chore.is_none() && !matches!(usual, Some(Move::Request(..))) {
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

//! Long random runs. Each seed picks its own mix, so that some runs are all of one trouble.

use crate::errand::Errand;
use crate::findings::Findings;
use crate::grids::Grids;
use crate::menu::Menu;
use crate::moves::{Chore, Delay, Move};
use crate::run::Run;
use crate::trace::Broken;
use larkspur_grid::Side;
use larkspur_interlock::Request;
use larkspur_mesh::Flag;
use larkspur_scenario::Action;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::mem::discriminant;
use std::ops::Range;

/// Moves in one walk. Most are the usual ones.
const LENGTH: usize = 600;
const MOST_ERRANDS: usize = 3;
const WAITS_MS: [u16; 5] = [10, 30, 70, 300, 2500];

#[derive(Clone, Copy)]
enum Choice {
    Usual,
    Settle,
    Reorder,
    Wait,
    Errand,
    Request,
    Repair,
    Event,
    Delay,
    Relief,
}

/// Each with its greatest weight.
const CHOICES: [(Choice, f64); 9] = [
    (Choice::Settle, 100.0),
    (Choice::Reorder, 60.0),
    (Choice::Wait, 8.0),
    (Choice::Errand, 15.0),
    (Choice::Request, 40.0),
    (Choice::Repair, 3.0),
    (Choice::Event, 8.0),
    (Choice::Delay, 6.0),
    (Choice::Relief, 12.0),
];

pub struct Walker<'m> {
    menu: &'m Menu,
    rng: ChaCha8Rng,
    choices: Vec<(Choice, f64)>,
    /// Decides which kinds of event and request this walk has.
    taste: u64,
    /// The share of events that happen.
    calm: f64,
    /// The share of errands whose supplier is frozen.
    freezing: f64,
}

pub fn walk(grids: &Grids, menu: &Menu, seeds: Range<u64>) -> Findings {
    let one = |seed| {
        let arena = grids.arena(seed);
        let mut run = Run::new(&arena, seed);
        let outcome = Walker::new(menu, seed).walk(&mut run, LENGTH);
        let mut findings = Findings { states: run.moves.len() as u64, ..Findings::default() };
        findings.end_run(seed, &run, run.world.field.trace.judge().and(outcome));
        findings
    };
    seeds.into_par_iter().map(one).reduce(Findings::default, Findings::merge)
}

impl Walker<'_> {
    pub fn new(menu: &Menu, seed: u64) -> Walker<'_> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut choices =
            CHOICES.map(|(choice, most)| (choice, most * rng.random_range(0.15..1.0_f64).powi(2))).to_vec();
        // A walk with few troubles keeps enough of the grid live to fill its feeders.
        let calm = *[1.0, 1.0, 0.3, 0.05].choose(&mut rng).expect("there are four");
        let freezing = *[0.0, 0.0, 0.3, 1.0].choose(&mut rng).expect("there are four");
        choices.push((Choice::Usual, 100.0));
        Walker { menu, calm, freezing, taste: rng.random(), rng, choices }
    }

    pub fn walk(&mut self, run: &mut Run, length: usize) -> Result<(), Broken> {
        run.apply(Move::SETTLE)?;
        self.wander(run, length)
    }

    /// From wherever the run has got to.
    pub fn wander(&mut self, run: &mut Run, length: usize) -> Result<(), Broken> {
        for _ in 0..length {
            if run.world.field.is_over {
                break;
            }
            let choice =
                self.choices.choose_weighted(&mut self.rng, |choice| choice.1).expect("they are positive").0;
            if let Some(next) = self.choose(run, choice) {
                run.apply(next)?;
            }
        }
        Ok(())
    }

    /// One of a kind that this walk has, with every such kind as likely as another.
    fn pick<T: Copy>(&mut self, all: &[T], is_staple: impl Fn(&T) -> bool) -> Option<T> {
        let mut kinds: Vec<&T> = Vec::new();
        for one in all
            .iter()
            .filter(|one| is_staple(one) || crate::fingerprint(&(self.taste, discriminant(*one))) % 5 < 2)
        {
            if kinds.iter().all(|&kind| discriminant(kind) != discriminant(one)) {
                kinds.push(one);
            }
        }
        let kind = discriminant(*kinds.choose(&mut self.rng)?);
        all.iter().filter(|&one| discriminant(one) == kind).choose(&mut self.rng).copied()
    }

    fn choose(&mut self, run: &mut Run, choice: Choice) -> Option<Move> {
        let (world, rng) = (&run.world, &mut self.rng);
        let by = rng.random_range(world.arena.switches());
        match choice {
            Choice::Usual => run.usual_move().or_else(|| {
                let next =
                    *[Choice::Errand, Choice::Errand, Choice::Event, Choice::Relief].choose(&mut self.rng)?;
                self.choose(run, next)
            }),
            Choice::Settle => world.chores().next().map(|_| Move::SETTLE),
            Choice::Reorder => Some(Move::Chore(match world.chores().choose(rng)? {
                Chore::Hear { link, .. } => Chore::Hear { link, lost: rng.random_range(0..3) },
                chore => chore,
            })),
            Choice::Wait => WAITS_MS.choose(rng).copied().map(Move::Wait),
            Choice::Errand => {
                let errand = *Errand::all(world)
                    .choose_weighted(rng, |errand| errand.weight(world, self.freezing > 0.0))
                    .ok()?;
                let silent = errand.supplier(world).filter(|_| rng.random_bool(self.freezing));
                run.errands.insert(0, errand);
                run.errands.truncate(MOST_ERRANDS);
                silent.map(|by| Move::Begin(Delay::Frozen(by)))
            }
            Choice::Request => {
                let is_staple = |request: &Request| matches!(request, Request::Release);
                Some(Move::Request(by, self.pick(&self.menu.requests(world, by), is_staple)?))
            }
            Choice::Repair => {
                let is_flagged =
                    |&side: &Side| world.field.plant.reading(by).sides[side].flag == Some(Flag::Into);
                Side::BOTH.into_iter().find(is_flagged).map(|side| Move::Request(by, Request::Repaired(side)))
            }
            Choice::Event if !rng.random_bool(self.calm) => None,
            Choice::Event => {
                let has_faults = !self.taste.is_multiple_of(4);
                let is_staple = |event: &Action| match event {
                    Action::Fault { .. } => has_faults,
                    _ => matches!(event, Action::Release { .. }),
                };
                self.pick(&self.menu.events(world), is_staple).map(Move::Event)
            }
            Choice::Delay => {
                let link = rng.random_range(0..world.arena.links.len().max(1));
                let delays = [Delay::Frozen(by), Delay::Commands(by), Delay::Link(link)];
                let due = world.chores().choose(rng).map(Chore::delay).filter(|_| rng.random());
                due.or(delays.choose(rng).copied()).map(Move::Begin)
            }
            Choice::Relief => run.reliefs().choose(rng).copied(),
        }
    }
}

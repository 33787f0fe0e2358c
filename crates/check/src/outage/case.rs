//! Each fault, and the sections that its trip darkened.

use crate::report::{Darkened, FaultStory, Figures, Loss, Spell};
use crate::world::World;
use crate::world::history::State;
use larkspur_grid::Reason;
use rustc_hash::FxHashMap;

pub const ON_TIME_MS: f64 = 5_000.0;

#[derive(Default)]
pub struct Case {
    pub section: usize,
    pub story: FaultStory,
    pub claims: Vec<usize>,
    /// What its sections could draw on, which is what it competes for.
    pub supplies: Vec<Supply>,
    /// When its device locked out, if that had reclosed.
    pub locked_out_at: Option<f64>,
    pub is_gathered: bool,
    /// A reclose cleared it, which is protection's work and not the controllers'.
    pub is_temporary: bool,
    /// The run ended too soon to tell how it went.
    pub is_unfinished: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Supply {
    Breaker(usize),
    Source(usize),
}

/// A section that a fault's trip darkened.
#[derive(Default)]
pub struct Claim {
    pub case: usize,
    pub section: usize,
    /// When it came back, and through which switch's close.
    pub back: Option<(f64, Option<usize>)>,
    pub spells: Vec<Spell>,
    /// When the latest fault that its return depended on began.
    pub waited_for: Option<f64>,
    pub refusal: Option<(Reason, String)>,
    /// The controllers have moved it since it came back.
    pub was_moved: bool,
    /// They dropped it, or moved it more than is allowed.
    pub is_forfeit: bool,
    /// The all-knowing planner restores it.
    pub in_best_plan: bool,
    /// It was dark at the deadline, and would have fitted beside what was live.
    pub left_out: bool,
    /// One path to it lasted 5 s while it was dark.
    pub had_a_path: bool,
    /// The kW that its missing the deadline cost, and what went wrong nearby, if anything.
    pub missed: Option<(f64, Option<Loss>)>,
}

#[derive(Default)]
pub struct Cases {
    pub cases: Vec<Case>,
    pub claims: Vec<Claim>,
    /// For each section, its latest claim.
    pub claim_of: FxHashMap<usize, usize>,
    /// The findings that belong to no one fault.
    pub score: Figures,
}

impl Cases {
    /// The section's claim, while that has not come back.
    pub fn open_claim(&mut self, section: usize) -> Option<&mut Claim> {
        Some(&mut self.claims[*self.claim_of.get(&section)?]).filter(|claim| claim.back.is_none())
    }
}

impl Case {
    /// From its first current, or its lockout, to its deadline.
    pub fn window(&self) -> [f64; 2] {
        let from = self.locked_out_at.or(self.story.first_current_ms).unwrap_or(self.story.at_ms);
        [from, from + ON_TIME_MS]
    }
}

impl Claim {
    pub fn is_on_time(&self, case: &Case) -> bool {
        self.section != case.section
            && !self.is_forfeit
            && self.back.is_some_and(|(at, _)| at <= case.window()[1])
    }

    pub fn tell(&self, world: &World, case: &Case) -> Darkened {
        let section = &world.grid.sections()[self.section];
        let faulted = world.history.touched(
            State::Faulted(self.section),
            [case.window()[0], self.back.map_or(world.now, |back| back.0)],
        );
        Darkened {
            section: section.id.clone(),
            load_kw: section.load_kw,
            customers: section.customers,
            faulted,
            repaired: faulted && !world.is_faulted(self.section),
            spells: self.spells.clone(),
            back_ms: self.back.map(|(at, _)| at),
            through: self
                .back
                .and_then(|(_, through)| through)
                .map(|switch| world.switch_id(switch).to_owned()),
            reason: self.refusal.as_ref().map(|(reason, _)| *reason),
            detail: self.refusal.as_ref().map(|(_, detail)| detail.clone()),
        }
    }
}

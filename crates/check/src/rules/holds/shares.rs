//! A step of planned work ends only its holder's share of a hold, and its close overrules no other hold.

use super::{Hold, Holds};
use crate::docket::Finding;
use crate::rules::request::Asked;
use crate::world::World;
use crate::world::history::{NEVER, State};
use larkspur_grid::{Key, Side};
use std::collections::BTreeSet;

/// The work that an order is a step of.
#[derive(Clone, Copy)]
pub struct Step {
    pub holder: Key,
    pub sides: [bool; 2],
    /// Somebody else's share surely stood when it came, so it can't end the hold.
    pub is_outlasted: bool,
}

/// Whom a hold is for, at the least and at the most.
#[derive(Default)]
pub(super) struct Shares {
    is_by_hand: bool,
    work: BTreeSet<(Side, Key)>,
    may_be_by_hand: bool,
    may_have_work: BTreeSet<(Side, Key)>,
}

impl Shares {
    /// It may have ended, and been set again for anybody.
    pub(super) fn doubt(&mut self) {
        *self = Shares { may_be_by_hand: true, ..Shares::default() };
    }

    pub(super) fn set_by_hand(&mut self) {
        (self.is_by_hand, self.may_be_by_hand) = (true, true);
    }
}

impl Step {
    fn shares(self) -> BTreeSet<(Side, Key)> {
        Side::BOTH.into_iter().filter(|&side| self.sides[side]).map(|side| (side, self.holder)).collect()
    }
}

impl Holds {
    /// Call it as an `open` comes, before its hold may begin. One that stands already may be anybody's.
    pub fn offer_share(&mut self, switch: usize) {
        if let Some(Hold { shares, .. }) = self.holds.get_mut(&switch) {
            shares.may_be_by_hand |= shares.may_have_work.is_empty();
        }
    }

    /// An `open` is over. Unless it `is_served`, it may have taken its share or not.
    pub fn take_share(&mut self, asked: &Asked, is_served: bool) {
        let Some(Hold { shares, .. }) = self.holds.get_mut(&asked.controller) else { return };
        match asked.step {
            Some(step) => {
                shares.may_have_work.extend(step.shares());
                shares.work.extend(step.shares().into_iter().filter(|_| is_served));
            }
            None => (shares.is_by_hand, shares.may_be_by_hand) = (shares.is_by_hand || is_served, true),
        }
    }

    /// Call it as a step comes that would end a share. Returns whether another share surely stands.
    pub fn give_up_share(&mut self, switch: usize, step: Step, is_leaving: bool) -> bool {
        let Some(Hold { shares, .. }) = self.holds.get_mut(&switch) else { return false };
        let (own, others) = (step.shares(), &shares.work - &step.shares());
        let is_outlasted = shares.is_by_hand || !others.is_empty();
        if is_leaving && (shares.may_be_by_hand || !shares.may_have_work.is_subset(&own)) {
            shares.work = others;
        }
        is_outlasted
    }

    /// Whether the step's share is surely there, and the only one. A store that was lost leaves that in doubt.
    pub fn is_only_share(&self, world: &World, switch: usize, step: Step) -> bool {
        let Some(Hold { shares, since: Some(_), .. }) = self.holds.get(&switch) else { return false };
        !shares.may_be_by_hand
            && [&shares.work, &shares.may_have_work] == [&step.shares(); 2]
            && world.history.until(State::StoreLost(switch)) == NEVER
    }

    /// Call it as a step is served that was to leave the hold to others.
    pub fn judge_leaving(&self, world: &World, asked: &Asked) -> Finding {
        let switch = asked.controller;
        let has_ended = self.binds(switch)
            && world.protection.is_hold_latched(switch) == Some(false)
            && world.history.until(State::StoreLost(switch)) < asked.at;
        Finding::broken_by(has_ended.then(|| ended_anothers(world, asked)))
    }

    /// Call it as the close lands, before its hold ends.
    pub fn judge_jobs_close(&self, world: &World, asked: &Asked) -> Finding {
        let is_outlasted = asked.step.is_some_and(|step| step.is_outlasted) && self.binds(asked.controller);
        Finding::broken_by(is_outlasted.then(|| ended_anothers(world, asked)))
    }
}

fn ended_anothers(world: &World, asked: &Asked) -> String {
    format!(
        "{} was a step of planned work, and ended a hold that was also somebody else's.",
        asked.describe(world)
    )
}

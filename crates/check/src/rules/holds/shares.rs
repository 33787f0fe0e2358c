//! A step of planned work ends only its holder's share of a hold, and its close overrules no other hold.

use super::Holds;
use crate::docket::Finding;
use crate::rules::request::Asked;
use crate::world::World;
use crate::world::history::{NEVER, State};
use larkspur_grid::{Key, Side};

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
    /// For each side where work surely has a share, the holders whose that may be.
    work: [Vec<Key>; 2],
    may_be_by_hand: bool,
    may_have_work: [bool; 2],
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
    fn own_sides(self) -> impl Iterator<Item = Side> {
        Side::BOTH.into_iter().filter(move |&side| self.sides[side])
    }
}

impl Holds {
    /// Call it as an `open` comes, before its hold may begin.
    pub fn offer_share(&mut self, switch: usize, step: Option<Step>) {
        let Some(hold) = self.holds.get_mut(&switch) else { return };
        let shares = &mut hold.shares;
        shares.may_be_by_hand |= shares.may_have_work == [false; 2];
        for (side, holder) in step.iter().flat_map(|step| step.own_sides().map(|side| (side, step.holder))) {
            let holders = &mut shares.work[side];
            holders.extend((!holders.is_empty() && !holders.contains(&holder)).then_some(holder));
        }
    }

    /// An `open` is over. Unless it `is_served`, it may have taken its share or not.
    pub fn take_share(&mut self, asked: &Asked, is_served: bool) {
        let Some(hold) = self.holds.get_mut(&asked.controller) else { return };
        let shares = &mut hold.shares;
        let Some(step) = asked.step else {
            return (shares.is_by_hand, shares.may_be_by_hand) = (shares.is_by_hand || is_served, true);
        };
        for side in step.own_sides() {
            shares.may_have_work[side] = true;
            if is_served {
                shares.work[side] = vec![step.holder];
            }
        }
    }

    /// Call it as a step comes that would end a share. Returns whether another share surely stands.
    pub fn give_up_share(&mut self, switch: usize, step: Step, is_leaving: bool) -> bool {
        let Some(hold) = self.holds.get_mut(&switch) else { return false };
        let shares = &mut hold.shares;
        let may_be_own = |side: Side| step.sides[side] && shares.work[side].contains(&step.holder);
        let others = Side::BOTH.map(|side| !shares.work[side].is_empty() && !may_be_own(side));
        let may_be_shared = shares.may_be_by_hand
            || Side::BOTH.into_iter().any(|side| shares.may_have_work[side] && !step.sides[side]);
        for side in step.own_sides().filter(|&side| is_leaving && may_be_shared && !others[side]) {
            shares.work[side].clear();
        }
        shares.is_by_hand || others.contains(&true)
    }

    /// Whether the step's share is surely there, and the only one. A store that was lost leaves that in doubt.
    pub fn is_only_share(&self, world: &World, switch: usize, step: Step) -> bool {
        let Some(hold) = self.holds.get(&switch).filter(|hold| hold.since.is_some()) else { return false };
        let is_as_claimed = |side: Side| match step.sides[side] {
            true => hold.shares.work[side] == [step.holder],
            false => !hold.shares.may_have_work[side],
        };
        !hold.shares.may_be_by_hand
            && Side::BOTH.into_iter().all(is_as_claimed)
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

    /// Call it before [`Holds::circuit_changed`]. Once an operator has fed part of a hold's line, nothing at the switch
    /// shows that the hold still stands, and the step is judged as any other `close`.
    pub fn judge_jobs_close(
        &self,
        world: &World,
        asked: &Asked,
        commanded_at: f64,
        lit: &[usize],
    ) -> Finding {
        let switch = asked.controller;
        let is_outlasted = asked.step.is_some_and(|step| step.is_outlasted) && self.binds(switch);
        let own = Finding::broken_by(is_outlasted.then(|| ended_anothers(world, asked)));
        let binds = |held: usize| !self.holds[&held].is_partly_fed;
        Finding::worst(
            self.judge_feeding(world, switch, false, commanded_at, lit, binds).into_iter().chain([own]),
        )
    }
}

fn ended_anothers(world: &World, asked: &Asked) -> String {
    format!(
        "{} was a step of planned work, and ended a hold that was also somebody else's.",
        asked.describe(world)
    )
}

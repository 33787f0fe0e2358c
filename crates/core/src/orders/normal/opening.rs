//! A closed switch hands its live island over, as a switching order that is prepared before anything opens. That is a
//! tie's part in a return to normal, and all of a transfer.

use super::feeder_of;
use super::receipts::Receipts;
use super::swap::Swap;
use super::ties::Ties;
use crate::capacity::overload::beyond_plan;
use crate::messages::record::State;
use crate::messages::signal::Purpose;
use crate::messages::why::Why;
use crate::orders::waits::{BRANCH_PATIENCE, NEWS_PATIENCE, ON_TRUST_AFTER, RETRY_GAP, ROOM_PATIENCE};
use crate::plan::{Goal, Layout, SwitchingOrder};
use crate::situation::Situation;
use crate::switching::execute::Executor;
use larkspur_grid::{FeederIx, Position, Side};
use larkspur_interlock::Stance;
use larkspur_mesh::Time;
use std::time::Duration;

const MOST_BLINKS: u8 = 2;

/// Where the island is to go.
pub enum Aim<'a> {
    /// The feeder on this side is to be left normal. With true, the wave of that feeder's own order has come.
    Normal(Side, bool, &'a mut Swap, &'a mut Receipts),
    /// All of it to this switch.
    Through(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Opening {
    since: Time,
    next_try: Time,
    /// How often the tie has let go of its island.
    blinks: u8,
    is_letting_go: bool,
    /// The feeder of the section that it last fed.
    fed: Option<Side>,
    /// Why its last try came to nothing.
    failure: Option<Why>,
    /// Its own, or that of a switch which was to take its island. A jam shows only for a moment after each command.
    jam: Option<Why>,
    /// It lacks room, or the way home is not yet normal, so another tie may have to go first.
    awaits_others: bool,
    /// Other ties may have moved for it.
    pub has_awaited_others: bool,
}

impl Opening {
    fn home(&self, at: &Situation) -> Option<FeederIx> {
        feeder_of(at, at.section(self.fed?).index)
    }

    pub fn new(now: Time) -> Opening {
        Opening {
            since: now,
            next_try: now,
            blinks: 0,
            is_letting_go: false,
            fed: None,
            failure: None,
            jam: None,
            awaits_others: false,
            has_awaited_others: false,
        }
    }

    /// For its record.
    pub fn state(&self) -> State {
        if self.awaits_others { State::AWAITS_RETURN } else { State::empty() }
    }

    /// Its handover has prepared, and it has yet to stand open.
    pub fn is_letting_go(&self) -> bool {
        self.is_letting_go
    }

    /// The side whose island it has opened to hand over.
    pub fn has_let_go_of(&self) -> Option<Side> {
        self.fed.filter(|_| self.blinks > 0)
    }

    /// Whether the switch is open and will stay so, or what is in the way.
    pub fn step(&mut self, at: &Situation, mut aim: Aim, executor: &mut Executor) -> Result<bool, Why> {
        self.follow_contacts(at, &aim);
        match (at.stance(), at.lock.feeds()) {
            (Stance::Open, _) => Ok(executor.is_idle() && executor.closer.is_none()),
            _ if let Some(jam) = self.jam => Err(jam),
            (Stance::Closed, Some(fed)) if executor.is_idle() && at.is_live(fed) => {
                if would_open_in_doubt(at, fed) {
                    return Err(Why::OpensInDoubt(at.name()));
                }
                self.fed = Some(fed);
                self.try_handover(at, &mut aim, fed, executor);
                self.obstacle(at, &aim).map_or(Ok(false), Err)
            }
            _ if executor.is_cutting(at) && !at.is_jammed() => {
                (self.is_letting_go, self.failure) = (true, None);
                Ok(false)
            }
            _ => {
                let side = if let Aim::Normal(side, ..) = aim { Some(side) } else { self.fed };
                let silent = side.and_then(|side| at.stranded_by(side)).map(Why::Silent);
                silent.or_else(|| self.obstacle(at, &aim)).map_or(Ok(false), Err)
            }
        }
    }

    fn follow_contacts(&mut self, at: &Situation, aim: &Aim) {
        if at.stance() != Stance::Open {
            self.jam = self.jam.or(at.failed_since(self.since).then_some(Why::Jammed(at.name())));
        } else {
            self.awaits_others = false;
            // If the island comes back to it, whatever sent it back gets time to fail the order.
            if std::mem::take(&mut self.is_letting_go) {
                self.blinks += 1;
                self.next_try = at.clock.now + 2 * BRANCH_PATIENCE;
            }
        }
        if self.blinks > 0 {
            self.jam = self.jam.or_else(|| match *aim {
                Aim::Normal(..) => jam_on(at, self.home(at)?),
                Aim::Through(through) => {
                    let layout = at.layout();
                    layout.has(through, State::JAMMED).then(|| layout.why_stuck(through))
                }
            });
        }
    }

    fn try_handover(&mut self, at: &Situation, aim: &mut Aim, fed: Side, executor: &mut Executor) {
        if let Some(why) = executor.failure.take() {
            (self.next_try, self.failure) = (self.next_try.max(at.clock.now + RETRY_GAP), Some(why));
        }
        // Load that has come back from a transfer is left for the operator to decide on.
        let most_blinks = if matches!(aim, Aim::Through(_)) { 1 } else { MOST_BLINKS };
        if self.blinks >= most_blinks || !at.clock.waited(self.next_try, Duration::ZERO) {
            return;
        }
        let goal = Goal { cut_loose: true, unplanned_watts: beyond_plan(at, fed), ..Goal::restore(fed) };
        let (plan, purpose) = match aim {
            Aim::Normal(side, has_wave, swap, receipts) => {
                let normal = feeder_of(at, at.section(*side).index);
                let plan = self.plan_return(at, Goal { normal, ..goal }, swap);
                plan.iter().for_each(|order| receipts.expect(at, order, normal.filter(|_| *has_wave)));
                (plan, Purpose::ReturnToNormal)
            }
            Aim::Through(through) => {
                (at.layout().after_blink(fed).plan_transfer(goal, *through), Purpose::Transfer)
            }
        };
        match plan {
            Ok(order) => executor.begin(at, fed, order, purpose),
            Err(why) => self.failure = Some(why),
        }
        self.next_try = at.clock.now + RETRY_GAP;
        at.clock.waited(at.clock.now, RETRY_GAP);
    }

    fn plan_return(&mut self, at: &Situation, goal: Goal, swap: &mut Swap) -> Result<SwitchingOrder, Why> {
        let is_waiting = self.failure.is_some_and(may_be_another_tie);
        let has_waited = at.clock.waited(self.since, NEWS_PATIENCE);
        self.awaits_others = is_waiting && has_waited;
        self.has_awaited_others |= self.awaits_others;
        let layout = || at.layout().after_blink(goal.root);
        let mut plan = layout().plan_whole(goal);
        // A part whose normal supply is still dark blinks twice, but only if it must.
        if plan.is_err() && has_waited {
            plan = layout().plan_whole(Goal { keeps_ties: true, ..goal });
            plan = plan.or_else(|why| layout().plan_whole_with_dark(goal).ok_or(why));
        }
        plan.or_else(|why| self.plan_on_trust(at, goal, swap).unwrap_or(Err(why)))
    }

    /// The last resort, if the view allows it. It is an error while its time has not come.
    /// A swap that the other ties never joined is not tried again.
    fn plan_on_trust(
        &self,
        at: &Situation,
        goal: Goal,
        swap: &mut Swap,
    ) -> Option<Result<SwitchingOrder, Why>> {
        if self.is_letting_go {
            return None;
        }
        let layout = at.layout().after_blink(self.fed?);
        let knot = Ties::new(&layout).knot();
        if knot.is_empty() {
            let order = layout.plan_whole_on_trust(goal, &[]).filter(|_| self.blinks == 0)?;
            return Some(at.clock.waited(self.since, ON_TRUST_AFTER).then_some(order).ok_or(Why::Working));
        }
        let order = layout.plan_whole_on_trust(Goal { normal: self.home(at), ..goal }, &knot)?;
        *swap = Swap::Preparing(knot.iter().map(|&tie| at.slice().domain.edges[tie].key).collect());
        Some(Ok(order))
    }

    /// With no cause, it is waiting for the part of the feeder above it. On the ordered feeder that part speaks for itself.
    fn obstacle(&self, at: &Situation, aim: &Aim) -> Option<Why> {
        let why = self.failure?;
        let is_borrowed =
            matches!(*aim, Aim::Normal(side, ..) if self.home(at) != feeder_of(at, at.section(side).index));
        if !is_borrowed || !may_be_another_tie(why) {
            return (why != Why::Working).then_some(why);
        }
        let may_yet_clear = !at.clock.waited(self.since, ROOM_PATIENCE) && awaits_another(&at.layout());
        let doubt = || at.layout().presumed_bar_on_way_home(self.fed?);
        (!may_yet_clear).then(|| doubt().unwrap_or(Why::SoleBackup(at.name())))
    }
}

/// Its last voltage would go as it opened, just as at a trip above, and its fault sensor can't rule a fault out.
fn would_open_in_doubt(at: &Situation, fed: Side) -> bool {
    let has_failed = |side: Side| at.reading.sides[side].voltage_failed;
    at.reading.flags_failed && has_failed(fed.other()) && !has_failed(fed)
}

/// A tie that has let go keeps its room until its island is home, which takes over 2 s where that has generation.
fn awaits_another(layout: &Layout) -> bool {
    Ties::new(layout).has_any_in_the_way()
        || (0..layout.closed.len()).any(|edge| layout.has(edge, State::LET_GO))
}

fn may_be_another_tie(why: Why) -> bool {
    why == Why::Working || why.is_lack_of_room()
}

/// A switch of this feeder that the view shows stuck away from its normal position.
fn jam_on(at: &Situation, feeder: FeederIx) -> Option<Why> {
    let layout = at.layout();
    let is_stuck = |&ix: &usize| {
        let edge = &layout.domain.edges[ix];
        layout.has(ix, State::JAMMED)
            && edge.feeders.contains(&feeder)
            && layout.closed[ix] != (edge.normal == Position::Closed)
    };
    (0..layout.closed.len()).find(is_stuck).map(|edge| layout.why_stuck(edge))
}

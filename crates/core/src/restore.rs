//! When the holder of an island's free key plans, and what it does with the plan.

use crate::Healer;
use crate::closer::{Intent, Motive};
use crate::job::Job;
use crate::mechanism::Stance;
use crate::need::{Bars, Shortfall};
use crate::plan::{Layout, Outcome, Request};
use crate::signal::{Role, Room};
use crate::step::{Step, ms};
use crate::why::Why;
use larkspur_grid::Side;
use larkspur_mesh::Time;
use std::time::Duration;

/// The least time between two plans, so that one burst of news makes one plan.
const PLAN_GAP: Duration = ms(100);
/// How long a switch whose feeding cell has no holder waits for the island to be fed some other way.
const BREAK_AWAY_AFTER: Duration = ms(1500);
/// It waits longer only if its own part would still be back by this time, on links half as fast as usual.
const BREAK_AWAY_BY: Duration = ms(4700);
const BREAK_AWAY_AT_LATEST: Duration = ms(2600);
/// A backup that has said nothing for this long is taken to be out of reach.
const ANSWER_PATIENCE: Duration = ms(2900);
/// How long a denial limits what a tie offers.
const SETBACK_LASTS: Duration = ms(3000);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Planning {
    last: Option<Time>,
    /// What the last plan was made from: the view's count of changes and this controller's own record.
    basis: Option<(u64, crate::Detail)>,
    /// Why the last plan found nothing to do.
    pub verdict: Option<Why>,
    pub awaits_view: bool,
}

/// A denial that the view and the room did not foresee. Asking for less each time finds what does fit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Setback {
    most: Room,
    pub sags: bool,
    /// More room than this means that the backup's load has fallen, and the denial is out of date.
    room_then: u32,
    at: Time,
}

impl Healer {
    /// It holds the free key on this side, or will as soon as it has finished opening.
    pub(crate) fn leads(&self, side: Side) -> bool {
        let freeing = self.feeds == Some(side) && self.detail.state.contains(crate::detail::State::OPENING);
        !self.cells[side].live && (self.holds_free_key(side) || (freeing && !self.mechanism.is_jammed()))
    }

    /// A tripped switch closes with no plan if its old allowance covers what is left below it.
    pub(crate) fn may_reclose(&self, intent: Intent) -> bool {
        let cell = &self.cells[intent.fed];
        let fits = |need: crate::need::Need| {
            let allowance = self.allowance_on(intent.fed.other());
            need.bars.contains(Bars::FAULT)
                || allowance.is_some_and(|has| has.covers(self.carry(intent.fed, need)))
        };
        intent.motive == Motive::Tripped
            && !cell.live
            && !cell.condition.is_unusable()
            && self.cells[intent.fed.other()].live
            && !self.detail.state.intersects(crate::detail::State::HELD | crate::detail::State::JAMMED)
            && !self.touches_hot_line()
            && cell.need().is_some_and(fits)
    }

    /// What this open switch could give its dark side.
    pub(crate) fn offer(&self) -> Option<Room> {
        let supply = Side::BOTH.into_iter().find(|&side| self.cells[side].own_word().curious)?;
        // A standing grant needs no answer from above.
        let room = match (self.cells[supply].room(), self.allowance_on(supply)) {
            (Some(Room::Unreachable), Some(has)) => Some(Room::Watts(has.watts)),
            (room, _) => room,
        };
        match (
            room.filter(|_| self.mechanism.stance == Stance::Open),
            self.setback.map(|setback| setback.most),
        ) {
            (Some(Room::Watts(room)), Some(Room::Watts(most))) => Some(Room::Watts(room.min(most))),
            (None, Some(Room::Unreachable)) => Some(Room::Unreachable),
            (room, _) => room,
        }
    }

    pub(crate) fn room_watts(&self) -> u32 {
        let room = self.cells.iter().find(|cell| cell.live).and_then(|cell| cell.room());
        if let Some(Room::Watts(watts)) = room { watts } else { 0 }
    }

    pub(crate) fn outlive_setback(&mut self, step: &Step) {
        let room = self.room_watts();
        self.setback.take_if(|setback| room > setback.room_then || step.waited(setback.at, SETBACK_LASTS));
    }

    pub(crate) fn end_job(&mut self, step: &mut Step) {
        let Some(job) = self.job.take() else { return };
        self.planning.iter_mut().for_each(|planning| planning.basis = None);
        let (Role::Close { estimate, .. }, Some(closer)) = (job.role, self.closer) else { return };
        let supply = &self.cells[job.near.other()];
        let room = supply.room();
        let (most, sags) = match (closer.failure, room) {
            (Some((asked, Why::Short(_, Shortfall::Watts(_)))), Some(Room::Watts(room)))
                if room < asked.watts =>
            {
                return;
            }
            (Some((asked, Why::Short(_, lack))), _) => {
                step.mark("a denial was not foreseen");
                let tried = asked.watts.min(estimate.watts);
                let less = match lack {
                    Shortfall::Watts(short) => tried.saturating_sub(short),
                    _ => tried / 5 * 4,
                };
                (Room::Watts(less), lack == Shortfall::Voltage)
            }
            (None, None)
                if closer.ask.is_some()
                    && supply.live
                    && step.waited(supply.changed_at.max(job.since), ANSWER_PATIENCE) =>
            {
                (Room::Unreachable, false)
            }
            _ => return,
        };
        self.setback = Some(Setback { most, sags, room_then: self.room_watts(), at: step.now });
    }

    /// An open switch between two dark islands can lead both, so each side is planned for apart.
    pub(crate) fn plan(&mut self, side: Side, step: &mut Step) {
        let breaking_away = !self.leads(side);
        if !self.should_plan(side, step) {
            self.planning[side] = Planning { last: self.planning[side].last, ..Planning::default() };
            return;
        }
        let basis = Some((step.view.changes(), self.detail));
        let planning = &mut self.planning[side];
        planning.awaits_view = true;
        if basis == planning.basis || planning.last.is_some_and(|last| !step.waited(last, PLAN_GAP)) {
            return;
        }
        let first_of_outage = planning.last.is_none_or(|last| last < self.cells[side].changed_at);
        (planning.basis, planning.last) = (basis, Some(step.now));
        let cut_loose = self.feeds == Some(side);
        let beside_fault = first_of_outage && cut_loose && self.cells[side.other()].is_unusable();
        match self.layout(step).plan(Request { root: side, cut_loose, beside_fault }) {
            Outcome::Plan { .. } if self.is_yielding(side) => self.planning[side].verdict = None,
            Outcome::Plan { takes_ms, .. } if breaking_away => {
                // A holder that died in this outage is most likely rebooting, and the island does best if it stays whole.
                let cell = &self.cells[side.other()];
                let slack = BREAK_AWAY_BY.saturating_sub(2 * ms(takes_ms.into()) + self.operate_time());
                if !cell.was_stranded_while_live() && !cell.dark_for(step, slack.min(BREAK_AWAY_AT_LATEST)) {
                    self.planning[side].basis = None;
                    return;
                }
                step.mark("a switch broke away from a stranded cell");
                self.bound_to_open = true;
                self.planning[side] = Planning::default();
            }
            Outcome::Plan { role, tasks, yield_tenths, .. }
                if Side::BOTH.iter().all(|&side| self.accepts(side, &tasks[side])) =>
            {
                let plan = self.new_id();
                self.planning[side].verdict = None;
                self.begin_job(Job {
                    plan,
                    role,
                    near: side,
                    from: None,
                    tasks,
                    yield_tenths,
                    since: step.now,
                });
            }
            Outcome::Plan { .. } => {}
            Outcome::Nothing(why) => self.planning[side].verdict = Some(why).filter(|_| !breaking_away),
        }
    }

    pub(crate) fn layout<'a>(&'a self, step: &Step) -> Layout<'a> {
        Layout::new(&self.slice, step.view, self.mechanism.stance != Stance::Open, self.detail)
    }

    /// A plan has left it with a dark island. It doesn't act until the plan's asks are in, but can say why it is dark.
    fn is_yielding(&self, side: Side) -> bool {
        self.leads(side) && self.job.as_ref().is_some_and(|job| job.concerns(side) && job.leaves_dark(side))
    }

    fn should_plan(&self, side: Side, step: &Step) -> bool {
        let (cell, other) = (&self.cells[side], &self.cells[side.other()]);
        let stranded = || {
            (self.feeds, self.mechanism.stance, self.bound_to_open) == (Some(side), Stance::Closed, false)
                && other.stranded_by().is_some()
                && other.dark_for(step, BREAK_AWAY_AFTER)
        };
        // A switch has one job at a time, but one whose key has left is only passing tasks on and can give way.
        let busy = self
            .job
            .as_ref()
            .is_some_and(|job| !self.is_yielding(side) && (job.concerns(side) || self.leads(side.other())));
        (self.leads(side) || stranded())
            && !busy
            && self.closer.is_none()
            && !self.awaits_normal_switch()
            && cell.behind_hold().is_none()
            && cell.need().is_some_and(|need| !need.bars.intersects(Bars::FAULT | Bars::HELD | Bars::LOCKED))
            && !cell.is_unusable()
            && (cell.summoner().is_none() || !self.leads(side))
    }
}

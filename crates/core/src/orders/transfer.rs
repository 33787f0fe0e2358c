//! An operator's `transfer`: the live load beyond this switch is handed to an open one, as a tie's is in a return to normal.

use super::answer::Change;
use super::normal::{Aim, Opening};
use super::pending::Turn;
use super::{Orders, answer_first};
use crate::messages::signal::Purpose;
use crate::messages::why::Why;
use crate::orders::waits::{DEATH_SHOWS_IN, VIEW_LAGS_BY};
use crate::situation::{Situation, Wishes};
use crate::switching::execute::Executor;
use larkspur_grid::{EdgeIx, Key, Position, Reason, Side};
use larkspur_interlock::{Request, Stance};
use larkspur_mesh::{Cause, Interruption, Motive, Order, Time};

#[derive(Clone, Copy, Debug, Hash)]
pub struct Transfer {
    opening: Opening,
    failing_since: Option<Time>,
    as_asked_since: Option<Time>,
    /// The view has shown the other switch open, so word that it is closed is no older than that.
    has_seen_it_open: bool,
    /// The last thing that was seen to keep the other switch from taking the load, once this one had opened.
    setback: Option<Why>,
    interruption_before: Option<Interruption>,
    /// Something else than its own opening has darkened the load since it was asked.
    has_lost_load: bool,
}

impl Orders {
    /// Serves the first of the long orders, if that is a transfer.
    pub fn serve_transfer(&mut self, at: &Situation, executor: &mut Executor, wishes: &mut Wishes) {
        let Some(pending) = self.normalizing.front() else { return };
        let Order::Transfer(to) = pending.order else { return };
        let transfer = self.transfer.get_or_insert(Transfer::new(at));
        let turn = transfer.step(at, to, executor);
        executor.owes_answer = transfer.has_moved();
        let Some(outcome) = pending.outcome(at, turn, false) else { return };
        answer_first(&mut self.normalizing, outcome, &transfer.changes(at, to), at, wishes);
        (self.transfer, executor.owes_answer) = (None, false);
        executor.withdraw(at, Purpose::Transfer);
    }

    pub fn is_transferring(&self) -> bool {
        self.transfer.is_some()
    }

    /// The log is to show whose order the opening was.
    pub(super) fn sign_transfer(&self, wishes: &mut Wishes) {
        if let Some(pending) = self.normalizing.front().filter(|_| self.is_transferring())
            && wishes.requests.contains(&Request::Open)
            && wishes.motive == Some(Motive::Transfer)
        {
            wishes.motive = Some(Motive::Order(pending.id));
        }
    }
}

impl Transfer {
    fn new(at: &Situation) -> Transfer {
        Transfer {
            opening: Opening::new(at.clock.now),
            failing_since: None,
            as_asked_since: None,
            has_seen_it_open: false,
            setback: None,
            interruption_before: at.reading.interruption,
            has_lost_load: false,
        }
    }

    fn step(&mut self, at: &Situation, to: Key, executor: &mut Executor) -> Turn {
        let Some(through) = place(at, to) else { return Turn::Over(Err(Why::NoWayIn(to))) };
        let since = at.reading.interruption.filter(|&last| Some(last) != self.interruption_before);
        self.has_lost_load |= since.is_some_and(|last| last.cause != Cause::Command);
        let obstacle = self.advance(at, through, executor);
        let shown = at.view.get(through as EdgeIx).map(|known| known.position);
        self.has_seen_it_open |= shown == Some(Position::Open);
        let is_as_asked = at.stance() == Stance::Open && shown == Some(Position::Closed);
        // Unless this order brought that about, the two may never have stood so at once.
        let is_sure = at.clock.lasted(is_as_asked, &mut self.as_asked_since, VIEW_LAGS_BY)
            || (is_as_asked && self.has_seen_it_open && self.opening.has_let_go_of().is_some());
        if is_sure && (self.has_seen_it_open || feeds_a_side(at, through)) {
            return Turn::Over(Ok(()));
        }
        // What is in the way may be old news, and a switch that is travelling has yet to show how the order ends.
        let is_travelling = at.stance() == Stance::Opening && at.reading.overdue.is_none();
        let is_failing = obstacle.is_some() && !is_travelling;
        let has_failed = at.clock.lasted(is_failing, &mut self.failing_since, DEATH_SHOWS_IN);
        match obstacle {
            _ if is_travelling => Turn::Committed,
            Some(why) if has_failed && (is_sure || !is_as_asked) => Turn::Over(Err(why)),
            why => Turn::Waiting(why.unwrap_or(Why::Unanswered)),
        }
    }

    /// Returns what is in the way.
    fn advance(&mut self, at: &Situation, through: usize, executor: &mut Executor) -> Option<Why> {
        // Whoever has just handed this switch its load has yet to hear that it closed.
        let has_yet_to_begin = executor.is_idle() && at.stance() == Stance::Closed && !self.has_moved();
        if has_yet_to_begin && (at.log_failed || at.position_unlogged) {
            return (at.log_failed || at.log_stalled).then_some(Why::LogFailed);
        }
        // Its load has gone dark by itself, so an opening would only cut protection's reclosing short.
        let is_dark = Side::BOTH.into_iter().any(|side| !at.is_live(side));
        if is_dark && at.stance() == Stance::Closed && self.opening.has_let_go_of().is_none() {
            executor.withdraw(at, Purpose::Transfer);
            self.opening = Opening::new(at.clock.now);
            return self.obstacle_at_rest(at, through);
        }
        let progress = self.opening.step(at, Aim::Through(through), executor);
        if let Some(fed) = self.opening.has_let_go_of() {
            let held = at.reading.hold.map(|_| Why::Held(at.name())).filter(|_| !at.is_live(fed));
            let not_taken = at.layout().why_not_taken(fed, through);
            // A silent switch may have closed, whatever else is wrong.
            let silence = not_taken.filter(|why| why.reason() == Reason::Unreachable);
            let cut_off = || at.layout().why_held(at.layout().hold_on_way_in(fed, through)?);
            let cause = silence.or(held).or_else(|| at.why_unusable()).or(not_taken).or_else(cut_off);
            self.setback = cause.or(self.setback);
        }
        match progress {
            Err(why) => Some(why),
            Ok(_) if at.reading.overdue.is_some() => Some(Why::Overdue(at.name())),
            Ok(_) if executor.is_idle() => self.obstacle_at_rest(at, through),
            Ok(_) => None,
        }
    }

    fn has_moved(&self) -> bool {
        self.opening.is_letting_go() || self.opening.has_let_go_of().is_some()
    }

    /// No handover is under way. None while one can still be tried, or while word of its close may be on the way.
    fn obstacle_at_rest(&self, at: &Situation, through: usize) -> Option<Why> {
        if at.reading.reclosing {
            return Some(Why::Reclosing(at.name()));
        }
        let carries_load =
            at.stance() == Stance::Closed && Side::BOTH.into_iter().all(|side| at.is_live(side));
        if let Some(fed) = self.opening.has_let_go_of() {
            let layout = at.layout();
            if layout.details[through].unlogged == Some(Position::Closed) {
                return Some(Why::Unlogged(layout.domain.edges[through].key));
            }
            let is_fed_otherwise = carries_load || (at.is_live(fed) && layout.has_supply(fed));
            let otherwise = if self.has_lost_load { Why::LoadLost(at.name()) } else { Why::Unanswered };
            let obstacle = self.setback.or(is_fed_otherwise.then_some(otherwise))?;
            // Its last word is that it was about to close, so it may have.
            let is_unheard = !layout.closed[through] && layout.details[through].carries.is_some();
            return Some(if is_unheard {
                Why::OutOfStep(layout.domain.edges[through].key)
            } else {
                obstacle
            });
        }
        match at.lock.feeds() {
            _ if !carries_load => Some(Why::FeedsNothing(at.name())),
            // After a restart it has no key until its neighbours have answered.
            None => Side::BOTH.into_iter().find_map(|side| at.stranded_by(side)).map(Why::Silent),
            Some(_) => None,
        }
    }

    fn changes<'a>(&self, at: &'a Situation, to: Key) -> Vec<Change<'a>> {
        let edges = &at.slice().domain.edges;
        let mut changes = Vec::new();
        match at.stance() {
            _ if !self.has_moved() => return changes,
            Stance::Open => changes.push(Change::Moved(&at.slice().edge().id, Position::Open)),
            Stance::Closed if self.opening.has_let_go_of().is_none() => return changes,
            Stance::Closed => changes.push(Change::Moved(&at.slice().edge().id, Position::Closed)),
            _ => changes.push(Change::MoveUnfinished),
        }
        let closed = place(at, to).filter(|&through| at.layout().closed[through]);
        changes.extend(closed.map(|through| Change::Moved(&edges[through].id, Position::Closed)));
        let load = self.opening.has_let_go_of().zip(place(at, to));
        let held = load.and_then(|(fed, through)| at.layout().hold_on_way_in(fed, through));
        changes.extend(held.map(|held| Change::LeftDark(&edges[held].id)));
        changes
    }
}

fn place(at: &Situation, switch: Key) -> Option<usize> {
    at.slice().domain.edges.iter().position(|edge| edge.key == switch && switch != at.name())
}

/// A record that has not been seen to change may be a dead controller's, so the voltage has to bear it out.
fn feeds_a_side(at: &Situation, through: usize) -> bool {
    let is_fed = |side: Side| at.is_live(side) && at.section(side).bus.is_none();
    Side::BOTH.into_iter().any(|side| is_fed(side) && at.layout().is_fed_through(side, through))
}

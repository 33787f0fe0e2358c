//! When a switch that restores load makes room for rivals.
//!
//! It takes a last look before it closes, when it may still leave load dark for more, or more important, load.
//! For some seconds after, it may move that load once to other backups. Load that has been returned to normal is moved only for
//! load that the same return has left dark.

use crate::capacity::overload::beyond_plan;
use crate::messages::signal::Purpose;
use crate::messages::why::Why;
use crate::plan::Gain;
use crate::situation::{Situation, Wishes};
use crate::switching::execute::Executor;
use crate::switching::waits::{
    CEDE_WITHIN, CESSION_GAP, GIVE_WAY_WITHIN, HANDOVER_WAITS_FOR, RIVAL_BOOKS_IN,
};
use crate::waits::RESTORE_BY;
use larkspur_grid::Side;
use larkspur_interlock::Stance;
use larkspur_mesh::{Motive, Time};

/// Each try books room that a dark island may need.
const MOST_CESSIONS: u8 = 3;

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Ceder {
    /// What it feeds, or was last about to.
    load: Option<Load>,
    /// The view's count of changes at its last search, and the time.
    searched: Option<(u64, Time)>,
    tried: u64,
    cessions: u8,
    /// For each side: since when the controllers have been free to restore it.
    restorable_since: [Option<Time>; 2],
    /// And since when no cause has been known for it to stay dark.
    clear_since: [Option<Time>; 2],
    /// Since when a plan has wanted this switch closed, or none has.
    wanted: Option<(bool, Time)>,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Load {
    fed: Side,
    /// The section's count of voltage changes during the outage that this switch ends.
    outage: u32,
    /// When that began, for as long as the load may be moved.
    interrupted_at: Option<Time>,
    is_settled: bool,
    has_given_way: bool,
}

impl Ceder {
    /// Runs before the executor, so that it comes before a close.
    pub fn step(&mut self, at: &Situation, executor: &mut Executor, wishes: &mut Wishes) {
        self.follow_load(at, executor);
        self.follow_plans(at, executor);
        for side in Side::BOTH {
            let is_restorable = !at.must_stay_dark(side) && at.authority().is_some();
            self.restorable_since[side] =
                is_restorable.then(|| self.restorable_since[side].unwrap_or(at.clock.now));
            self.clear_since[side] =
                (!stands_refused(at, side)).then(|| self.clear_since[side].unwrap_or(at.clock.now));
        }
        let Some(Load { fed, interrupted_at, is_settled, has_given_way, .. }) = self.load else { return };
        if at.authority().is_none() {
            return;
        }
        match at.stance() {
            Stance::Open if !has_given_way && !is_settled => self.give_way(at, fed, executor, wishes),
            Stance::Closed
                if let Some(since) = interrupted_at
                    && at.is_live(fed)
                    && executor.is_idle() =>
            {
                if !is_settled {
                    self.cede(at, fed, executor, wishes);
                } else if at.clock.waited(since, HANDOVER_WAITS_FOR)
                    && at.layout().watts_let_go_beside(fed).is_some()
                {
                    self.load.iter_mut().for_each(|load| load.is_settled = false);
                }
            }
            _ => {}
        }
    }

    fn follow_load(&mut self, at: &Situation, executor: &Executor) {
        // A later outage is a new matter.
        self.load.take_if(|load| at.section(load.fed).changes().wrapping_sub(load.outage) > 1);
        let handed_over = Side::BOTH.into_iter().find(|&side| executor.is_handing_over(at, side));
        let closing =
            executor.closer.map(|closer| (closer.intent.fed, closer.intent.motive != Motive::Restoration));
        if let Some((fed, is_settled)) = handed_over.map(|fed| (fed, true)).or(closing)
            && !at.is_live(fed)
            && self.load.is_none_or(|load| load.fed != fed || (is_settled && !load.is_settled))
        {
            let is_returned =
                executor.closer.is_some_and(|closer| closer.intent.motive == Motive::ReturnToNormal);
            let (outage, interrupted_at) =
                (at.section(fed).changes(), (!is_settled || is_returned).then_some(at.peers[fed].changed_at));
            let load = Load { fed, outage, interrupted_at, is_settled, has_given_way: false };
            let Ceder { restorable_since, clear_since, .. } = *self;
            *self = Ceder { load: Some(load), restorable_since, clear_since, ..Ceder::default() };
        }
        if let Some(load) = &mut self.load {
            let is_lost = at.is_live(load.fed) && at.lock.feeds() != Some(load.fed);
            load.interrupted_at.take_if(|since| {
                is_lost || self.cessions >= MOST_CESSIONS || at.clock.waited(*since, CEDE_WITHIN)
            });
        }
    }

    /// A plan that comes long after the last is for room that has come free since, which rivals may want too.
    fn follow_plans(&mut self, at: &Situation, executor: &Executor) {
        let is_wanted = executor.closer.is_some();
        let ended = self.wanted.take_if(|(was_wanted, _)| *was_wanted != is_wanted);
        self.wanted.get_or_insert((is_wanted, at.clock.now));
        if is_wanted && ended.is_some_and(|(_, since)| at.clock.now >= since + RESTORE_BY) {
            self.searched = None;
            self.load.iter_mut().for_each(|load| load.has_given_way = false);
        }
    }

    /// What a close may still be put off for. Late in an outage that is only priority, and only while its way is new.
    fn worthy_gain(&self, at: &Situation, fed: Side) -> Option<Gain> {
        let is_fresh = |since: Time| !at.clock.waited(since, GIVE_WAY_WITHIN);
        if is_fresh(self.restorable_since[fed]?) {
            return Some(Gain::Load);
        }
        self.clear_since[fed].is_none_or(is_fresh).then_some(Gain::Priority)
    }

    fn give_way(&mut self, at: &Situation, fed: Side, executor: &mut Executor, wishes: &mut Wishes) {
        let is_about_to_close =
            executor.closer.is_some_and(|closer| closer.is_ready(at, executor.expects_relief(at, fed)));
        if !is_about_to_close || at.is_live(fed) {
            return;
        }
        if let Some(gain) = self.worthy_gain(at, fed)
            && self.searched.replace((at.view.changes(), at.clock.now)).is_none()
            && let Some(mut order) = at.layout().give_way(fed, gain)
        {
            wishes.mark("a close gave way to a rival");
            order.yield_tenths = order.yield_tenths.max((RIVAL_BOOKS_IN.as_millis() / 100) as u8);
            self.load.iter_mut().for_each(|load| load.has_given_way = true);
            executor.begin(at, fed, order, Purpose::Restoration);
        }
    }

    fn cede(&mut self, at: &Situation, fed: Side, executor: &mut Executor, wishes: &mut Wishes) {
        // Its plan says nothing of what the other backups would then carry.
        if beyond_plan(at, fed) > 0 {
            return;
        }
        let changes = at.view.changes();
        if !self.searched.is_none_or(|(seen, when)| seen != changes && at.clock.waited(when, CESSION_GAP)) {
            return;
        }
        self.searched = Some((changes, at.clock.now));
        if let Some(order) = at.layout().cede(fed, &mut self.tried) {
            wishes.mark("a switch set out to cede its backup");
            (self.cessions, self.tried) = (self.cessions + 1, 0);
            executor.begin(at, fed, order, Purpose::Cession);
        }
    }

    pub fn is_settled(&self) -> bool {
        self.load.is_some_and(|load| load.is_settled)
    }

    pub fn watches_view(&self) -> bool {
        self.load.is_some_and(|load| load.interrupted_at.is_some())
    }
}

/// The holder of the section on this side has found a cause for it to stay dark.
fn stands_refused(at: &Situation, side: Side) -> bool {
    at.peers[side].all.iter().any(|peer| peer.notice.why.is_some_and(|why| why != Why::Working))
}

//! A tie of another feeder sends its island home too, if that is what a return to normal waits for.

use super::opening::{Aim, Opening};
use super::receipts::Receipts;
use super::swap::Swap;
use super::ties::Ties;
use crate::messages::record::{Detail, State};
use crate::orders::waits::RECALL_LASTS;
use crate::situation::Situation;
use crate::switching::execute::Executor;
use larkspur_grid::{EdgeIx, Position, Side};
use larkspur_interlock::Stance;
use larkspur_mesh::{Automation, Time, View};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Recall {
    /// How many records of the view could recall it, which is none unless it is a closed tie.
    watched: EdgeIx,
    /// With the side that it fed. It is kept while any ordered tie waits, so that its blinks are counted.
    opening: Option<(Side, Opening)>,
    /// When a tie last waited for it, if that was lately. One that has let go for a swap still does, and no longer says so.
    called_at: Option<Time>,
    /// It has let go for that tie, and some move of the handover is not known to be logged.
    owes_receipt: bool,
}

impl Recall {
    /// `is_ordered` while one of its own feeders is returning to normal.
    pub fn step(
        &mut self,
        at: &Situation,
        is_ordered: bool,
        executor: &mut Executor,
        swap: &mut Swap,
        receipts: &mut Receipts,
    ) {
        let fed = at.lock.feeds().filter(|_| at.slice().edge().normal == Position::Open);
        let is_concerned = !is_ordered && (fed.is_some() || self.opening.is_some());
        self.watched = if is_concerned { at.slice().domain.edges.len() as EdgeIx } else { 0 };
        let may_be_called = self.watches_view(at.view) && at.mode() == Automation::On;
        if may_be_called && Ties::new(&at.layout()).is_recalled() {
            self.called_at = Some(at.clock.now);
            self.opening = self.opening.or(fed.map(|fed| (fed, Opening::new(at.clock.now))));
        }
        let is_barred = is_ordered || at.mode() != Automation::On;
        self.called_at.take_if(|called| is_barred || at.clock.waited(*called, RECALL_LASTS));
        self.opening.take_if(|_| !may_be_called && self.called_at.is_none());
        if let (Some((side, opening)), Some(_)) = (&mut self.opening, self.called_at) {
            // Nobody waits for its answer. If it fails, the ordered tie does too.
            let _ = opening.step(at, Aim::Normal(*side, false, swap, receipts), executor);
        }
        self.owes_receipt = (self.owes_receipt || self.is_under_way())
            && at.stance() == Stance::Open
            && (at.position_unlogged || receipts.missing().is_some());
    }

    /// The view may be smaller now. The next step counts it again.
    pub fn revise(&mut self) {
        self.watched = 0;
    }

    pub fn is_under_way(&self) -> bool {
        self.called_at.is_some()
    }

    pub fn watches_view(&self, view: &dyn View<Detail>) -> bool {
        let mut records = (0..self.watched).filter_map(|edge| view.get(edge));
        records.any(|known| known.detail.state.contains(State::RETURN_ORDERED))
    }

    /// For its record.
    pub fn state(&self) -> State {
        if self.owes_receipt {
            return State::AWAITS_RETURN;
        }
        self.opening.filter(|_| self.is_under_way()).map(|(_, opening)| opening.state()).unwrap_or_default()
    }
}

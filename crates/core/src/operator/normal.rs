//! The return to normal. As its wave passes, each tie opens, and each normal switch calls for its key and closes.

use super::{Followed, NEWS_PATIENCE};
use crate::Healer;
use crate::cell::Cell;
use crate::closer::{Intent, Motive};
use crate::mechanism::Stance;
use crate::need::{Line, Need};
use crate::plan::{Outcome, Request, Visit, normal_feeders, walk};
use crate::step::{Step, ms};
use crate::why::Why;
use larkspur_grid::{Reason, Side};
use std::time::Duration;

/// How long a tie that has opened leaves its island to the normal switches.
pub(super) const YIELD_FOR: Duration = ms(3000);
/// How long a dark island waits for a normal supply that is dark too, before it may be restored some other way.
const SUPPLY_PATIENCE: Duration = ms(2000);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Closing {
    /// What this switch will draw in the normal layout.
    estimate: Option<Need>,
    asked_again: bool,
}

impl Followed {
    fn fails_after_news(&self, why: Why, step: &Step) -> Result<bool, Why> {
        if step.waited(self.since, NEWS_PATIENCE) { Err(why) } else { Ok(false) }
    }
}

impl Cell {
    fn is_fed_as_normal(&self) -> bool {
        self.bus.is_some() || self.normal_feeder.is_some_and(|feeder| self.members[feeder].word.holds_key)
    }
}

impl Healer {
    /// The wave stops at a switch that can't be closed, so the ties beyond it keep feeding what they feed.
    pub(super) fn close_as_normal(
        &mut self,
        followed: &mut Followed,
        fed: Side,
        intent: &mut Option<Intent>,
        step: &Step,
    ) -> Result<bool, Why> {
        let (cell, supply) = (&self.cells[fed], &self.cells[fed.other()]);
        let wanted = Intent { fed, motive: Motive::Normalize };
        let stance = self.mechanism.stance;
        if stance == Stance::Closed && !step.reading.automation_off && !cell.is_unusable() {
            followed.under_way = true;
            return Ok(!self.wants_open);
        }
        if step.reading.hold.is_some() || step.reading.automation_off {
            return Err(Why::Held(self.name()));
        }
        if supply.bus.is_some() && !supply.live {
            return Err(Why::NoSupply);
        }
        if self.mechanism.failed_since(followed.since) {
            return Err(Why::Jammed(self.name()));
        }
        if let Some(why) = self.closing_barred(fed).or(cell.held_by().map(Why::Held)) {
            return followed.fails_after_news(why, step);
        }
        if let Some(why) = self.closing_failure(wanted) {
            // Until the ties have opened, the feeder may be carrying more than it will. They don't end a hold or a tag.
            let patience = if why.reason() == Reason::HeldOpen { NEWS_PATIENCE } else { YIELD_FOR };
            if step.waited(followed.since, patience) {
                return Err(why);
            }
        }
        followed.under_way = true;
        let patience = if supply.stays_dark() { SUPPLY_PATIENCE } else { YIELD_FOR };
        if !supply.live && cell.dark_for(step, patience) && step.waited(followed.since, patience) {
            return Ok(false);
        }
        // The ask goes up the feeder while the wave goes down to the tie and the key comes back.
        let estimate = *followed.closing.estimate.get_or_insert_with(|| self.normal_draw(fed));
        let asks_ahead = cell.key.is_none() && supply.is_fed_as_normal();
        *intent =
            Some(if asks_ahead { Intent { fed, motive: Motive::Planned { estimate } } } else { wanted });
        // A feeder that can't carry the load twice over has room once the tie is open, and word of that would be slow.
        if let Some(closer) = self.closer.as_mut().filter(|_| !cell.live && !followed.closing.asked_again) {
            // Behind a switch that is still open, asking afresh costs little, and a denial on its way would cost a round trip.
            let is_stale = closer.ask.take_if(|_| !supply.live && cell.key.is_some()).is_some();
            followed.closing.asked_again = closer.failure.take().is_some() || is_stale;
        }
        Ok(false)
    }

    fn normal_draw(&self, fed: Side) -> Need {
        let domain = &self.slice.domain;
        let feeders = normal_feeders(domain);
        let start = Visit { cell: self.cells[fed].index.into(), edge: self.slice.own.into(), from: None };
        let is_fed_so = |_, next: Visit| feeders[next.cell].map(usize::from) == Some(next.edge);
        let mut needs: Vec<Need> = domain.cells.iter().map(|cell| Need::of(&cell.kind)).collect();
        for visit in walk(domain, start, &mut vec![false; needs.len()], is_fed_so).iter().rev() {
            if let Some(from) = visit.from {
                let line = Line::of(&domain.edges[visit.edge]);
                needs[from] = needs[from].plus(line.carry(needs[visit.cell], self.normal_parts_fit));
            }
        }
        self.carry(fed, needs[start.cell])
    }

    pub(super) fn open_as_normal(
        &mut self,
        followed: &mut Followed,
        side: Side,
        step: &mut Step,
    ) -> Result<bool, Why> {
        let fed = match (self.mechanism.stance, self.feeds) {
            (Stance::Open, _) => return Ok(true),
            _ if self.mechanism.failed_since(followed.since) => return Err(Why::Jammed(self.name())),
            (Stance::Closed, Some(fed)) => fed,
            _ => return Ok(false),
        };
        if fed != side && !followed.under_way {
            // A tie within one feeder waits for the wave to reach the end that it feeds.
            if self.slice.edge().feeders.len() == 1 {
                return Ok(false);
            }
            let request = Request { root: fed, cut_loose: true, beside_fault: false };
            if !matches!(self.layout(step).plan(request), Outcome::Plan { whole: true, .. }) {
                return followed.fails_after_news(Why::SoleBackup(self.name()), step);
            }
        }
        followed.under_way = true;
        self.mechanism.open(step);
        if self.mechanism.stance == Stance::Opening {
            self.yielded = Some((step.now + self.operate_time(), fed == side));
        }
        Ok(false)
    }

    pub(super) fn end_yield(&mut self, step: &Step) {
        let called_off = self.waves.iter().all(Option::is_none);
        self.yielded.take_if(|(at, waits)| (*waits && called_off) || step.waited(*at, YIELD_FOR));
    }

    pub(crate) fn awaits_normal_switch(&self) -> bool {
        matches!(self.yielded, Some((_, true)))
    }
}

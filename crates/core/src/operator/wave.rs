//! Orders for a whole feeder. A wave runs down the normal layout from the breaker, and the replies run back up.

use super::{NEWS_PATIENCE, Pending, Progress};
use crate::Healer;
use crate::cell::Cell;
use crate::closer::{Intent, Motive};
use crate::mechanism::Stance;
use crate::need::{Line, Need};
use crate::plan::{Outcome, Request, Visit, normal_feeders, walk};
use crate::signal::{Wave, WaveKind};
use crate::step::{Step, ms};
use crate::why::Why;
use larkspur_grid::{Reason, Side};
use larkspur_mesh::{Command, Order, Time};
use std::time::Duration;

/// How long a tie that has opened leaves its island to the normal switches.
const YIELD_FOR: Duration = ms(3000);
/// How long a dark island waits for a normal supply that is dark too, before it may be restored some other way.
const SUPPLY_PATIENCE: Duration = ms(2000);
/// A long feeder may be back to normal in time and yet be slow to say so.
pub(super) const WAVE_PATIENCE: Duration = ms(8000);

/// A wave as one switch follows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Followed {
    wave: Wave,
    since: Time,
    under_way: bool,
    failure: Option<Why>,
    /// What this switch will draw in the normal layout.
    estimate: Option<Need>,
    asked_again: bool,
    reply: Option<Result<(), Why>>,
}

impl Followed {
    pub fn is_normalizing(&self) -> bool {
        self.wave.kind == WaveKind::Normalize && self.under_way && self.reply.is_none()
    }

    fn fails_after_news(&self, why: Why, step: &Step) -> Result<bool, Why> {
        if step.waited(self.since, NEWS_PATIENCE) { Err(why) } else { Ok(false) }
    }

    pub fn onward(&self) -> Option<Wave> {
        self.under_way.then_some(self.wave)
    }

    pub fn reply(&self) -> Option<(u32, Result<(), Why>)> {
        Some((self.wave.id, self.reply?))
    }
}

impl Cell {
    fn is_fed_as_normal(&self) -> bool {
        self.bus.is_some() || self.normal_feeder.is_some_and(|feeder| self.members[feeder].word.holds_key)
    }
}

impl Healer {
    pub(super) fn set_automation(&mut self, pending: &mut Pending, on: bool, step: &mut Step) -> Progress {
        if step.reading.automation_off == on {
            self.mechanism.send(step, Command::SetAutomationOff(!on));
            pending.undo = (!on).then_some(Command::SetAutomationOff(false));
            Progress::Committed
        } else if self.orders.front().is_some_and(|next| next.order == Order::Automation(!on)) {
            // The next order takes it back, and needs the time for a wave of its own.
            Progress::Over(Ok(()))
        } else {
            self.lead_wave(pending, WaveKind::Automation { on }, step)
        }
    }

    pub(super) fn lead_wave(&mut self, pending: &mut Pending, kind: WaveKind, step: &Step) -> Progress {
        if pending.wave.is_none() {
            pending.setback = pending.setback.or_else(|| self.layout(step).trouble_on_feeder());
        }
        let wave = pending.wave.unwrap_or_else(|| Wave { id: self.new_id(), kind });
        pending.wave = Some(wave);
        match self
            .waves
            .iter()
            .flatten()
            .find(|followed| followed.wave == wave)
            .and_then(|followed| followed.reply)
        {
            Some(outcome) => Progress::Over(outcome),
            None if !self.is_pressed(pending, step) => Progress::Committed,
            None => match self.layout(step).trouble_on_feeder().or(pending.setback) {
                None if kind == WaveKind::Normalize
                    && self.orders.is_empty()
                    && !step.waited(pending.at, WAVE_PATIENCE) =>
                {
                    Progress::Committed
                }
                trouble => Progress::Waiting(trouble.unwrap_or(Why::Working)),
            },
        }
    }

    pub(super) fn follow_waves(&mut self, step: &mut Step) -> Option<Intent> {
        self.copy_automation(step);
        let called_off = self.waves.iter().all(Option::is_none);
        self.yielded.take_if(|(at, waits)| (*waits && called_off) || step.waited(*at, YIELD_FOR));
        let mut intent = None;
        for side in Side::BOTH.into_iter().filter(|&side| self.normal_feed != Some(side)).collect::<Vec<_>>()
        {
            let cell = &self.cells[side];
            let incoming = match cell.normal_feeder {
                Some(feeder) => cell.members[feeder].word.wave.filter(|_| !cell.members[feeder].gone),
                None => self.orders.front().and_then(|pending| pending.wave),
            };
            let fresh = |wave| Followed {
                wave,
                since: step.now,
                under_way: false,
                failure: None,
                estimate: None,
                asked_again: false,
                reply: None,
            };
            self.waves[side] =
                incoming.map(|wave| self.waves[side].filter(|last| last.wave == wave).unwrap_or(fresh(wave)));
            let Some(mut followed) =
                self.waves[side].filter(|followed| !step.waited(followed.since, WAVE_PATIENCE))
            else {
                continue;
            };
            let done = match (followed.failure, followed.wave.kind, self.normal_feed) {
                (Some(why), ..) => Err(why),
                (None, WaveKind::Automation { on }, _) => {
                    followed.under_way = true;
                    let at_rest = matches!(self.mechanism.stance, Stance::Open | Stance::Closed);
                    Ok(on || (step.reading.automation_off && at_rest && !self.mechanism.is_busy(step)))
                }
                (None, WaveKind::Normalize, Some(fed)) => {
                    self.close_as_normal(&mut followed, fed, &mut intent, step)
                }
                (None, WaveKind::Normalize, None) => self.open_as_normal(&mut followed, side, step),
            };
            followed.failure = done.err();
            followed.under_way &= done.is_ok();
            let below = if followed.under_way { self.replies_below(followed, step) } else { Some(Ok(())) };
            followed.reply =
                below.filter(|below| done != Ok(false) || below.is_err()).map(|below| done.and(below));
            self.waves[side] = Some(followed);
        }
        intent
    }

    /// Each switch keeps the breaker's setting in a latch of its own, so that it holds whoever else is down.
    fn copy_automation(&mut self, step: &mut Step) {
        if self.cells.iter().any(|cell| cell.bus.is_some()) && self.normal_feed.is_some() {
            return;
        }
        let above = self
            .cells
            .iter()
            .filter_map(|cell| Some(&cell.members[cell.normal_feeder.filter(|&ix| ix != cell.me)?]));
        let off = above.clone().any(|member| member.word.automation_off);
        if step.reading.automation_off != off && (off || above.clone().all(|member| member.word.number > 0)) {
            self.mechanism.latch(step, Command::SetAutomationOff(off));
        }
    }

    /// A failure ends the wave everywhere, so it is held back a while to let the other branches finish.
    fn replies_below(&self, followed: Followed, step: &Step) -> Option<Result<(), Why>> {
        let (mut outcome, mut complete) = (Ok(()), true);
        for (_, member) in self.normal_feed.into_iter().flat_map(|fed| self.cells[fed].others()) {
            outcome = outcome.and(match member.word.wave_reply {
                Some((id, reply)) if id == followed.wave.id => reply,
                _ if member.gone && step.waited(followed.since, NEWS_PATIENCE) => {
                    Err(Why::Silent(member.name))
                }
                _ => {
                    complete = false;
                    Ok(())
                }
            });
        }
        (complete || (outcome.is_err() && step.waited(followed.since, YIELD_FOR))).then_some(outcome)
    }

    /// The wave stops at a switch that can't be closed, so the ties beyond it keep feeding what they feed.
    fn close_as_normal(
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
        let estimate = *followed.estimate.get_or_insert_with(|| self.normal_draw(fed));
        let asks_ahead = cell.key.is_none() && supply.is_fed_as_normal();
        *intent =
            Some(if asks_ahead { Intent { fed, motive: Motive::Planned { estimate } } } else { wanted });
        // A feeder that can't carry the load twice over has room once the tie is open, and word of that would be slow.
        if let Some(closer) = self.closer.as_mut().filter(|_| !cell.live && !followed.asked_again) {
            // Behind a switch that is still open, asking afresh costs little, and a denial on its way would cost a round trip.
            let is_stale = closer.ask.take_if(|_| !supply.live && cell.key.is_some()).is_some();
            followed.asked_again = closer.failure.take().is_some() || is_stale;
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

    fn open_as_normal(&mut self, followed: &mut Followed, side: Side, step: &mut Step) -> Result<bool, Why> {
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

    pub(crate) fn awaits_normal_switch(&self) -> bool {
        matches!(self.yielded, Some((_, true)))
    }
}

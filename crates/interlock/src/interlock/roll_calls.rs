//! Its part in the roll call that follows a hold. `crate::bars::roll_call` has the rule.

use super::Interlock;
use crate::bars::OpenFor;
use crate::bars::marks::Warned;
use crate::bars::roll_call::{Call, Finding, MOST_CALLS, OwnCalls, PartFed, RollCall, Way, dead_ends};
use crate::evidence::interruption::{is_back_from_loss_of_supply, is_darkened_by_opening, outlasts_supply};
use crate::members::{LEAP, Member};
use crate::need::Blocks;
use crate::switch::Stance;
use larkspur_grid::{Key, Side};
use larkspur_switchgear::{Cause, Interruption, Reading};

impl Interlock {
    /// A hold darkened this side and has ended, and it can't yet tell that no part of that line has been fed.
    pub fn awaits_roll_call(&self, side: Side) -> bool {
        self.bars.own_calls[side].is_some()
    }

    /// The silent controller for which its own roll call on this side is waiting.
    pub fn roll_call_awaits(&self, side: Side) -> Option<Key> {
        let OwnCalls { down, round } = self.bars.own_calls[side]?;
        self.silent_to(side, down, Way::Down).or_else(|| self.silent_to(side.other(), round?, Way::Round))
    }

    /// Live line is not listened to closely, so a call through it would be slow to name a silent controller.
    pub(super) fn is_calling_round(&self) -> bool {
        Side::BOTH.into_iter().any(|side| {
            let mut calls = self.bars.roll_calls[side].calls.iter();
            calls.any(|it| it.way == Way::Round && self.silent_to(side, it.id, it.way).is_none())
        })
    }

    pub(super) fn call_rolls(&mut self, reading: &Reading) {
        for side in Side::BOTH {
            let began_outage = self.bars.marks[side].began_outage || is_darkened_by_opening(reading, side);
            self.bars.marks[side].began_outage =
                began_outage && self.site.slice.has_generation && self.stance() == Stance::Open;
            let has_stood = self.bars.open_for == OpenFor::Long && self.is_unbroken(side, reading);
            self.bars.marks[side].was_supplied = (self.bars.marks[side].was_supplied || has_stood)
                && self.site.slice.has_generation
                && self.stance() == Stance::Open;
        }
        Side::BOTH.into_iter().for_each(|side| self.call_own_roll(side, reading));
        let mut said = Side::BOTH.map(|side| RollCall {
            calls: self.own_calls(side),
            ends_line: self.ends_line(side),
            part_fed: match self.bars.marks[side] {
                marks if marks.was_part_fed => PartFed::LastOutage,
                marks if marks.was_once_part_fed => PartFed::Once,
                _ => PartFed::Never,
            },
            ..RollCall::default()
        });
        for side in Side::BOTH {
            let beyond = side.other();
            for heard in self.calls_heard(side) {
                let onward = self
                    .call_to_pass_on(heard, beyond, reading)
                    .filter(|&call| self.bars.passed_on[beyond].admit(call));
                said[beyond].calls.extend(onward);
                if heard.way == Way::Up {
                    continue;
                }
                if heard.way == Way::Round
                    && is_back_from_loss_of_supply(reading, side)
                    && self.fell_with_source(beyond, heard.id, reading)
                {
                    said[side].settled.push((heard.id, Finding::FellWithSource));
                }
                let was_once_fed = onward.is_some() && self.was_once_part_fed(beyond, heard.id);
                if heard.way == Way::Round && was_once_fed {
                    said[side].settled.push((heard.id, Finding::PartWasOnceFed));
                }
                let is_denied_beyond = (onward.is_some() && self.is_denied(beyond, heard.id))
                    || (was_once_fed && self.has_reclosed_onto(beyond, reading));
                if heard.way == Way::Round && (is_denied_beyond || self.was_part_fed(side)) {
                    said[side].settled.push((heard.id, Finding::PartWasFed));
                } else if onward.is_some() && !self.yet_to_answer(beyond, heard.id, heard.way).is_empty() {
                    said[side].awaited = said[side].awaited.or(self.silent_to(beyond, heard.id, heard.way));
                } else if self.knows_of_no_feed(side, heard.way, reading) {
                    said[side].answered.push(heard.id);
                }
            }
        }
        self.bars.roll_calls = said;
    }

    fn own_calls(&self, side: Side) -> Vec<Call> {
        let down = self.bars.own_calls[side].map(|own| (own.down, Way::Down));
        let round = self.bars.own_calls[side.other()].and_then(|own| Some((own.round?, Way::Round)));
        let up = self.bars.dates.sides[side.other()].call_up.map(|(_, id)| (id, Way::Up));
        down.into_iter().chain(round).chain(up).map(|(id, way)| Call { id, hops: 0, way }).collect()
    }

    /// For a call, or for a closer's question.
    pub(super) fn fresh_id(&mut self, side: Side) -> u32 {
        self.bars.calls_made = self.bars.calls_made.wrapping_add(1);
        self.sections[side].members.fresh_number(self.bars.calls_made)
    }

    /// Only a call that began after the hold's end covers all of the hold. A hold that darkened nothing stops no question,
    /// so the call can't wait for the end of that.
    fn call_own_roll(&mut self, side: Side, reading: &Reading) {
        let is_due = self.bars.marks[side].owes_roll_call
            && self.darkens_nothing(side, reading)
            && !self.is_barred_from_above(side);
        self.bars.own_calls[side] = match self.bars.own_calls[side] {
            _ if !is_due => None,
            Some(own) => Some(own),
            None => Some(self.begin_own_calls(side, reading)),
        };
        let Some(OwnCalls { down, round }) = self.bars.own_calls[side] else { return };
        let was_never_held = outlasts_supply(reading, side)
            && round.is_some_and(|id| self.fell_with_source(side.other(), id, reading));
        let is_answered = self.yet_to_answer(side, down, Way::Down).is_empty()
            && round.is_none_or(|id| self.yet_to_answer(side.other(), id, Way::Round).is_empty());
        let was_fed_before =
            |id| self.has_fallen_again(side.other(), reading) && self.was_once_part_fed(side.other(), id);
        if round.is_some_and(|id| self.is_denied(side.other(), id) || was_fed_before(id)) {
            self.forgo_leave(side);
        } else if was_never_held || is_answered {
            (self.bars.own_calls[side], self.bars.marks[side].owes_roll_call) = (None, false);
        }
    }

    /// Leave that has come through dark line was given after the held switch's own call, which covered every branch.
    fn begin_own_calls(&mut self, side: Side, reading: &Reading) -> OwnCalls {
        let above = &self.sections[side.other()];
        let has_been_lit = above.live
            || self.has_been_live_since_parting(side.other(), reading)
            || self.has_fallen_again(side.other(), reading);
        let calls_round = has_been_lit && above.bus.is_none() && self.was_inside_outage(reading);
        OwnCalls { down: self.fresh_id(side), round: calls_round.then(|| self.fresh_id(side)) }
    }

    /// Its two sides last lost their supply together. The switch whose opening began an outage is the end of that line.
    pub(super) fn was_inside_outage(&self, reading: &Reading) -> bool {
        let began_outage = self.bars.marks.iter().any(|marks| marks.began_outage);
        let fell_together = reading
            .interruption
            .map_or(self.site.normal_feed().is_some() && !began_outage, |it| it.cause == Cause::Supply);
        fell_together || Side::BOTH.into_iter().any(|fed| self.may_have_opened_in_island(fed, reading))
    }

    /// Its own trip gave this side a second outage, and took the place of its record of the first.
    fn has_reclosed_onto(&self, side: Side, reading: &Reading) -> bool {
        self.stance() == Stance::Closed
            && reading.interruption.is_some_and(|it| it.cause == Cause::Protection && it.fed == Some(side))
    }

    /// Its opening darkened this side, and the voltage that it left on the other did not last.
    fn may_have_opened_in_island(&self, fed: Side, reading: &Reading) -> bool {
        // In an island the driver may not know which way the power went.
        let may_have_fed = |it: Interruption| it.fed.map_or(!self.bars.marks[fed].spared, |it| it == fed);
        let has_cut = |it: Interruption| may_have_fed(it) && it.cause != Cause::Protection;
        self.site.slice.has_generation
            && self.stance() == Stance::Open
            && self.sections[fed.other()].bus.is_none()
            && reading.interruption.map_or(self.bars.marks[fed].began_outage, has_cut)
            && !self.bars.marks[fed.other()].was_supplied
            && !self.is_unbroken(fed.other(), reading)
    }

    fn is_unbroken(&self, side: Side, reading: &Reading) -> bool {
        reading.sides[side].live && self.changes_since_interruption(side, reading) == 0
    }

    /// Where the driver has none, it counts from when it first read itself open.
    fn changes_since_interruption(&self, side: Side, reading: &Reading) -> u32 {
        let since = |it: Interruption| reading.sides[side].changes.wrapping_sub(it.counts[side]);
        reading.interruption.map_or(self.bars.watch.changes_since_parting(reading, side), since)
    }

    /// This side has come back since the interruption, and gone dark again. So its last outage is not the one in question.
    fn has_fallen_again(&self, side: Side, reading: &Reading) -> bool {
        let least = 2 + u32::from(reading.sides[side].live);
        (least..LEAP).contains(&self.changes_since_interruption(side, reading))
    }

    /// Its last interruption came from this side, and every switch from there to a source saw that source go.
    fn fell_with_source(&self, side: Side, id: u32, reading: &Reading) -> bool {
        let (section, members) = (&self.sections[side], &self.sections[side].members);
        let says_so = |it: &Member| {
            members.is_current(it) && it.status.roll_call.settled.contains(&(id, Finding::FellWithSource))
        };
        is_back_from_loss_of_supply(reading, side)
            && !reading.event_untold
            && (section.bus.is_some() || members.others().any(|(_, it)| says_so(it)))
    }

    fn is_denied(&self, side: Side, id: u32) -> bool {
        self.sections[side]
            .members
            .others()
            .any(|(_, it)| it.status.roll_call.settled.contains(&(id, Finding::PartWasFed)))
    }

    /// The members say so unasked, so even one whose answer is not needed has told of it.
    fn was_once_part_fed(&self, side: Side, id: u32) -> bool {
        let mut said = self.sections[side].members.others().map(|(_, it)| &it.status.roll_call);
        said.any(|it| it.part_fed != PartFed::Never || it.settled.contains(&(id, Finding::PartWasOnceFed)))
    }

    /// Each call once, as the member that is nearest to its start makes it.
    pub(super) fn calls_heard(&self, side: Side) -> Vec<Call> {
        let mut calls: Vec<Call> = Vec::new();
        for (ix, member) in self.sections[side].members.others() {
            // A dead caller would otherwise keep the line above it alert for ever.
            let stands = |call: &&Call| call.way == Way::Down || !self.bars.is_silent(side, ix);
            calls.extend(member.status.roll_call.calls.iter().filter(stands));
        }
        calls.sort();
        calls.dedup_by_key(|call| call.id);
        calls.truncate(MOST_CALLS);
        calls
    }

    fn call_to_pass_on(&self, heard: Call, beyond: Side, reading: &Reading) -> Option<Call> {
        let (members, own) =
            (&self.sections[beyond].members, Call { hops: heard.hops.saturating_add(1), ..heard });
        let calls_it_better = |(ix, member): (usize, &Member)| {
            let mut calls = member.status.roll_call.calls.iter();
            calls.any(|call| call.id == own.id && (call.hops, ix) < (own.hops, members.me()))
        };
        let is_own = self.own_calls(beyond).iter().any(|call| call.id == heard.id);
        let is_called = is_own || members.others().any(calls_it_better);
        let runs_on = match heard.way {
            Way::Down => self.held_line_runs_on_to(beyond),
            Way::Up => self.may_have_hold_above(beyond.other()),
            Way::Round => {
                let is_joined = self.stance() != Stance::Open && self.sections[beyond].bus.is_none();
                (self.was_inside_outage(reading) || self.has_reclosed_onto(beyond, reading))
                    && (is_joined || self.held_line_runs_on_to(beyond) || self.awaits_roll_call(beyond))
            }
        };
        (runs_on && !is_called).then_some(own)
    }

    /// A hold on its other side may have darkened this side, and that other side is dark.
    pub(super) fn may_have_hold_above(&self, side: Side) -> bool {
        let above = &self.sections[side.other()];
        self.may_be_behind_hold(side) && !above.live && above.bus.is_none()
    }

    /// A hold on its other side may have darkened this side, which is not yet left to an operator.
    fn held_line_runs_on_to(&self, side: Side) -> bool {
        self.may_be_behind_hold(side) && self.bars.marks[side.other()].warned != Warned::WhileOpen
    }

    fn ends_line(&self, side: Side) -> bool {
        self.stance() == Stance::Open
            && self.booking().is_none()
            && !self.held_line_runs_on_to(side.other())
            && !self.bars.marks[side].may_be_part_fed
    }

    fn knows_of_no_feed(&self, side: Side, way: Way, reading: &Reading) -> bool {
        if way == Way::Round && self.sections[side].live {
            return !reading.event_untold;
        }
        let is_feeding = self.stance() != Stance::Open && self.sections[side.other()].live;
        !matches!(self.stance(), Stance::Closing | Stance::Moving)
            && !reading.event_untold
            && !is_feeding
            && !self.is_fed(side, reading)
            && !self.is_part_fed(side)
    }

    fn yet_to_answer(&self, side: Side, id: u32, way: Way) -> Vec<usize> {
        let mut called = self.must_answer(side, way);
        called.retain(|&ix| !self.sections[side].members[ix].status.roll_call.answered.contains(&id));
        called
    }

    /// The members on this side whose answers a call needs.
    pub(super) fn must_answer(&self, side: Side, way: Way) -> Vec<usize> {
        let (section, dead_ends) = (&self.sections[side], dead_ends(&self.site.slice, side));
        let is_excused = |ix: usize, member: &Member| {
            // To feed anything from here it would have had to ask, in the last live spell or of the ledger's holder.
            let since_that_spell = 1 + u32::from(way == Way::Round && section.live);
            let is_last_word = section.members.lag(member).is_some_and(|lag| lag <= since_that_spell)
                || section.ledger().is_some_and(|ledger| {
                    section.members.in_epoch(member) && ledger[ix].number == member.status.number
                });
            let stake = &member.status.stake;
            let has_bar = stake.awaits_leave || stake.blocks.intersects(Blocks::HELD | Blocks::LOCKED);
            let has_more_to_tell = match way {
                Way::Down => false,
                Way::Up => has_bar,
                Way::Round => member.status.roll_call.part_fed == PartFed::LastOutage,
            };
            let is_off_the_line = member.status.roll_call.ends_line && !has_more_to_tell;
            dead_ends.contains(&member.name) || (is_off_the_line && is_last_word)
        };
        section.members.others().filter(|&(ix, member)| !is_excused(ix, member)).map(|(ix, _)| ix).collect()
    }

    /// A controller that keeps this call from being answered, on this side or further on.
    fn silent_to(&self, side: Side, id: u32, way: Way) -> Option<Key> {
        self.yet_to_answer(side, id, way).into_iter().find_map(|ix| {
            let member = &self.sections[side].members[ix];
            if self.bars.is_silent(side, ix) { Some(member.name) } else { member.status.roll_call.awaited }
        })
    }
}

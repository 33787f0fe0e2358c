//! Its part in a call up the line. `crate::bars::dates` has the rule.

use crate::bars::call::{MOST_CALLS, dead_ends};
use crate::bars::dates::Addressee;
use crate::interlock::Interlock;
use crate::members::Member;
use crate::need::Blocks;
use crate::switch::Stance;
use larkspur_grid::Side;

impl Interlock {
    /// For a call, or for a closer's question.
    pub(super) fn fresh_id(&mut self, side: Side) -> u32 {
        self.bars.dates.questions_asked = self.bars.dates.questions_asked.wrapping_add(1);
        self.sections[side].members.fresh_number(self.bars.dates.questions_asked)
    }

    /// Makes on this side its own call for the other, and those that it hears there.
    pub(super) fn make_calls(&mut self, side: Side) {
        let (below, members) = (side.other(), &self.sections[side].members);
        let own = self.bars.dates.sides[below].call_up.map(|(_, call)| call);
        let is_called = |call: &Addressee| {
            let calls_it_better = |(ix, member): (usize, &Member)| {
                let mut calls = member.status.dating.calls.iter();
                calls.any(|it| it.id == call.id && (it.hops, ix) < (call.hops, members.me()))
            };
            own.is_some_and(|own| own.id == call.id) || members.others().any(calls_it_better)
        };
        let leads_up = self.site.normal_feed() == Some(below) && self.sections[side].bus.is_none();
        let goes_on = |call: &Addressee| self.may_have_hold_above(below) || (call.is_far && leads_up);
        let onward = self.calls_heard(below).into_iter().map(|it| {
            let is_far = it.is_far || self.bars.marks[below].is_left;
            Addressee { hops: it.hops.saturating_add(1), is_far, ..it }
        });
        let mut onward = Vec::from_iter(onward.filter(|call| goes_on(call) && !is_called(call)));
        let dates = &mut self.bars.dates.sides[side];
        onward.retain(|&call| dates.passed_on.admit(call));
        dates.calls = own.into_iter().chain(onward).collect();
    }

    /// Each call once, as the member that is nearest to its start makes it. A dead caller's would never end.
    pub(super) fn calls_heard(&self, side: Side) -> Vec<Addressee> {
        let callers = self.sections[side].members.others().filter(|&(ix, _)| !self.bars.is_silent(side, ix));
        let mut calls = Vec::from_iter(callers.flat_map(|(_, it)| it.status.dating.calls.iter().copied()));
        calls.sort();
        calls.dedup_by_key(|call| call.id);
        calls.truncate(MOST_CALLS);
        calls
    }

    /// A hold on its other side may have darkened this side, and that other side is dark.
    pub(super) fn may_have_hold_above(&self, side: Side) -> bool {
        let above = &self.sections[side.other()];
        self.may_be_behind_hold(side) && !above.live && above.bus.is_none()
    }

    pub(in crate::interlock) fn ends_line(&self, side: Side) -> bool {
        self.stance() == Stance::Open && self.booking().is_none() && !self.may_be_behind_hold(side.other())
    }

    /// The members on this side whose answers a call needs.
    pub(super) fn must_answer(&self, side: Side, call: Addressee) -> Vec<usize> {
        let (section, dead_ends) = (&self.sections[side], dead_ends(&self.site.slice, side));
        let is_excused = |ix: usize, member: &Member| {
            // To feed anything from here it would have had to ask, in the last live spell or of the ledger's holder.
            let is_last_word = section.members.lag(member).is_some_and(|lag| lag <= 1)
                || section.ledger().is_some_and(|ledger| {
                    section.members.in_epoch(member) && ledger[ix].number == member.status.number
                });
            let stake = &member.status.stake;
            let has_bar = stake.awaits_leave || stake.blocks.intersects(Blocks::HELD | Blocks::LOCKED);
            dead_ends.contains(&member.name) || (member.status.dating.ends_line && !has_bar && is_last_word)
        };
        let is_needed = |&(ix, member): &(usize, &Member)| {
            let leads_up = call.is_far && self.site.normal_feeders[side] == Some(member.name);
            leads_up || (self.may_have_hold_above(side.other()) && !is_excused(ix, member))
        };
        section.members.others().filter(is_needed).map(|(ix, _)| ix).collect()
    }
}

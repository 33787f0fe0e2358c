//! What the reading and the members' reports show of an outage: its permit, its flags, and when to announce a fault.

use super::Interlock;
use crate::fault::{self, Verdict};
use crate::ledger::Report;
use crate::loan;
use crate::memo::Memo;
use crate::permit::{self, Evidence, fed_last, fell_together};
use crate::request::Output;
use crate::section::Section;
use crate::switch::Latch;
use larkspur_grid::Side;
use larkspur_switchgear::{Cause, Flag, Reading};

impl Interlock {
    pub(super) fn weigh_evidence(&mut self, reading: &Reading, out: &mut Vec<Output>) {
        self.carried_fault =
            fault::carried_fault(reading, self.sections.each_ref().map(|section| &section.members));
        for side in Side::BOTH {
            self.repeat_verdict(side, reading, out);
            let is_cleared = fault::is_cleared_from_above(reading, &self.sections[side.other()].members);
            let Section { memo, live: false, since_change, .. } = &mut self.sections[side] else { continue };
            if self.carried_fault && memo.flag.is_none() && !memo.absolved && since_change.flags_shown {
                memo.flag = fault::implied_flag(reading, side);
                out.extend((memo.flag == Some(Flag::Into)).then_some(Output::FlagsMissed));
            }
            since_change.was_sound |= !reading.flags_failed && since_change.flags_shown;
            memo.absolved |= reading.flags_failed && memo.flag.is_none() && is_cleared;
        }
        let is_tripped = |section: &Section| section.since_change.tripped;
        let is_shared = fell_together(reading) && self.sections.iter().any(is_tripped);
        let has_stand_in = reading.sides.iter().any(|side| side.voltage_failed);
        for side in Side::BOTH {
            let section = &mut self.sections[side];
            if section.live && !self.switch.is_unsure() {
                section.memo.was_fed = has_stand_in && self.switch.feeds() == Some(side);
            }
            section.since_change.tripped |=
                is_shared || (self.carried_fault && fed_last(reading, side).is_some());
            section.memo.lent_round = section.lender.audit.map(|(silent, _)| silent);
        }
        let evidence = Evidence {
            carried_fault: self.carried_fault,
            held: reading.hold.is_some() || self.switch.is_busy(reading),
            stands: self.sections.each_ref().map(|section| section.since_change.outage_stands),
            ridden_through: self.sections.each_ref().map(|section| section.since_change.ridden_through),
            is_source: self.sections.each_ref().map(|section| section.bus.is_some()),
        };
        self.interruptions.follow(reading);
        self.interruptions.issue_permits(
            reading,
            &evidence,
            self.sections.each_mut().map(|section| &mut section.memo),
        );
    }

    /// A crash may have come between the latch and the announcement, so a start in the same outage makes that again.
    fn repeat_verdict(&mut self, side: Side, reading: &Reading, out: &mut Vec<Output>) {
        let (section, stored) = (&self.sections[side], Memo::decode(reading.sides[side].memo));
        let stands = stored.located && stored.flag == Some(Flag::Into) && !stored.absolved;
        if stands && section.members.own().number == 0 && stored.changes == section.changes() {
            self.located[side] = Some(stored.changes);
            out.push(Output::Located(side));
        }
    }

    /// Only the member that is flagged into a section speaks for it, so `Located` and `Cleared` can't cross.
    /// Each is latched before it is announced, and a repair is announced before the flag goes, so no crash loses it.
    pub(super) fn announce(&mut self, side: Side, reading: &Reading, out: &mut Vec<Output>) -> bool {
        let (beyond, above) = (&self.sections[side], &self.sections[side.other()]);
        let fell_with_supply = fed_last(reading, side).is_some_and(|it| it.cause == Cause::Supply);
        let knows_all_draws =
            above.bus.is_some() || loan::is_ruled_out(&beyond.members, &above.members, fell_with_supply);
        let (section, located) = (&mut self.sections[side], &mut self.located[side]);
        let (before, changes, flagged) = (section.memo, section.changes(), section.report() == Report::Into);
        let stored = Memo::decode(reading.sides[side].memo);
        if flagged && before.absolved && stored == before {
            (*located, section.memo.located, section.memo.flag) = (None, false, None);
            out.push(Output::Cleared(side));
            self.switch.latch(Latch::ResetFlag(side, changes), out);
        }
        // Fault current that has since passed right through the section shows that it is healthy, too.
        let is_healthy = match section.live {
            true => !flagged && section.since_change.supply_stands,
            false => {
                section.verdict == Verdict::Sound && section.outage_stands() && section.have_flags_shown()
            }
        };
        if is_healthy && std::mem::take(&mut section.memo.located) {
            *located = None;
            out.push(Output::Cleared(side));
        }
        // A flag outlasts a blip of voltage beyond another fault, and the flag that cleared its section may not.
        let is_spent = flagged && section.verdict == Verdict::Sound && section.outage_stands();
        if is_spent
            && reading.sides[side].flag == Some(Flag::Into)
            && !std::mem::replace(&mut section.since_change.flag_reset, true)
        {
            self.switch.latch(Latch::ResetFlag(side, changes), out);
        }
        let is_certain = section.verdict == Verdict::Faulted { certain: true };
        if (is_certain || matches!(section.verdict, Verdict::Doubtful(_))) && section.is_repaired() {
            section.memo.absolved |= knows_all_draws && section.report().may_be_into();
        } else if is_certain
            && knows_all_draws
            && flagged
            && section.may_announce()
            && !before.absolved
            && stored.at(changes).flag == Some(Flag::Into)
            && *located != Some(changes)
        {
            (*located, section.memo.located) = (Some(changes), true);
            self.switch.remember(side, section.memo.encode(), out);
            out.push(Output::Located(side));
        }
        section.memo != before
    }

    pub(super) fn report(&self, side: Side, reading: &Reading) -> Report {
        let section = &self.sections[side];
        let was_on_source = self.sections.iter().any(|section| section.bus.is_some());
        let may_be_blind = reading.flags_failed
            && !section.since_change.was_sound
            && reading.interruption.is_some_and(|it| it.cause == Cause::Supply)
            && !was_on_source;
        let flags_shown = section.have_flags_shown();
        fault::report(
            reading,
            side,
            section.memo,
            self.carried_fault,
            flags_shown,
            may_be_blind || section.memo.was_blind,
        )
    }

    /// A permit for this side would wait for [`Request::RiddenThrough`].
    pub fn awaits_ride_through(&self, side: Side, reading: &Reading) -> bool {
        let section = &self.sections[side];
        permit::outlasts_supply(reading, side)
            && !section.has_permit()
            && !section.since_change.ridden_through
    }

    /// It has announced a fault on this side, and has not taken that back.
    pub fn has_located(&self, side: Side) -> bool {
        self.sections[side].memo.located
    }

    /// Keeps a flag that may have gone out too soon, for the next incarnation.
    pub fn keep_flag(&mut self, side: Side, flag: Option<Flag>) {
        self.sections[side].memo.unproved = flag;
    }
}

//! Its part in the warning that goes before an operator's close over a bar, and in keeping the rest of that line dark.

use super::Interlock;
use crate::allowance::Booking;
use crate::bars::OpenFor;
use crate::bars::marks::Warned;
use crate::bars::warning::{Heard, HeldBy};
use crate::ledger::Entry;
use crate::members::LEAP;
use crate::message::Ground;
use crate::need::Blocks;
use crate::switch::Stance;
use larkspur_grid::Side;
use larkspur_switchgear::Reading;

impl Interlock {
    /// Call it when nothing else keeps an operator's close from going. Returns whether that may go now.
    pub(super) fn may_overrule_bars(&mut self, fed: Side, reading: &Reading) -> bool {
        // Both go out at once, so that they take one round trip.
        let are_older = self.date_bars(fed);
        let lights_island = self.sections[fed.other()].may_be_live();
        (!lights_island || self.warn_island(fed, reading)) && are_older
    }

    fn warn_island(&mut self, fed: Side, reading: &Reading) -> bool {
        let (has_own_bar, counts) = (self.is_barred_from_above(fed), self.outage_counts(fed, reading));
        let (section, warnings) = (&self.sections[fed], &mut self.bars.warnings[fed]);
        // The switch's own hold ends with the close, and so does its roll call.
        let is_overruled = |(ix, entry): (usize, &Entry)| match ix == section.members.me() {
            true => has_own_bar,
            false => entry.stops_questions(),
        };
        if !section.ledger().unwrap_or_default().iter().enumerate().any(is_overruled) {
            return true;
        }
        if warnings.given.is_none() {
            warnings.give(&section.members, true, counts);
        }
        warnings.is_taken_by_all(&section.members)
    }

    pub(super) fn heed_warnings(&mut self, reading: &Reading) {
        for side in Side::BOTH {
            let is_new = self.hear_warning(side, reading);
            let beyond = side.other();
            let is_fed_beyond =
                self.shows_supply(beyond, reading) || (self.stance() == Stance::Closed && reading.has_load());
            // A free key above shows that the close is not on its way, so it has lit both sides or neither.
            let is_spent = self.may_shake_off_warning(side) && self.has_answer(side, Ground::Dark);
            let is_closed = matches!(self.stance(), Stance::Closed | Stance::Opening) && !reading.reclosing;
            // It had leave when the warning came, and has lost that by a close in the dark. The giver now waits for its mark.
            let has_joined = self.bars.warnings[side].heard.is_some()
                && self.stance() == Stance::Closed
                && self.bars.marks[beyond].awaits_voltage;
            self.bars.marks[side].warned = match self.bars.marks[side].warned {
                _ if is_fed_beyond || is_spent => Warned::No,
                Warned::No if !(is_new || has_joined) || !self.may_owe_leave(beyond) => Warned::No,
                Warned::No | Warned::WhileClosed if is_closed => Warned::WhileClosed,
                _ => Warned::WhileOpen,
            };
            self.pass_warning_on(side, is_new, reading);
            let is_part_of_line = self.bars.warnings[side].heard.is_some() && self.would_tell_of_feed(side);
            if is_part_of_line {
                let counts = self.sections.each_ref().map(|it| it.changes());
                self.bars.expects_feed_beyond[beyond].get_or_insert(counts);
                self.bars.marks[beyond].may_be_part_fed = true;
            }
            let is_saved = || self.switch.has_saved(self.to_save(reading), reading);
            let is_latched = match self.may_owe_leave(beyond) {
                true => self.bars.marks[side].is_warned() && is_saved(),
                false => !is_part_of_line || is_saved(),
            };
            let is_passed_on = match self.leads_on_to(beyond) {
                true => self.bars.warnings[beyond].is_taken_by_all(&self.sections[beyond].members),
                false => self.stance() == Stance::Open,
            };
            if let Some(heard) = &mut self.bars.warnings[side].heard {
                heard.is_taken = is_latched && is_passed_on;
            }
        }
    }

    /// A warning covers all that lies beyond the island. The line between that and the hold stays dark because the held
    /// switch hears of the close, and so is warned too. Call it before the sides are spared.
    pub(super) fn leave_the_rest(&mut self, reading: &Reading) {
        // Word must cross the switch either way before it forgoes its leave, since a warned switch passes none up.
        for side in [Side::A, Side::B, Side::A] {
            let (section, below) = (&self.sections[side], side.other());
            let members = &section.members;
            let is_said = members.others().any(|(_, it)| members.is_current(it) && it.status.is_part_fed);
            // A whole live spell may have passed while it was frozen.
            let has_been_live = self.has_been_live_since_parting(below, reading);
            // A start with no marks lacks leave for a side that has been live all along.
            let has_come_live = self.stance() == Stance::Open
                && !self.sections[below].since_change.is_first
                && (has_been_live || self.is_shown_spared(below, reading));
            let is_passed_up = self.passes_up_word_of(below) && (has_come_live || self.is_part_fed(below));
            let is_seen = self.has_seen_feed_beyond(side, reading);
            // The close may have come and gone while no controller ran.
            let is_recalled = self.bars.marks[side].may_be_part_fed && self.is_first_step();
            if !section.live && section.bus.is_none() && (is_said || is_passed_up || is_seen || is_recalled) {
                self.bars.part_fed_in[side] = Some(section.changes());
            }
        }
        for side in Side::BOTH {
            let by = self.follow_hold(side, reading);
            // Its own close may yet land in the dark, and join the rest to a line that the controllers can feed.
            if self.is_part_fed(side) && (by == Some(HeldBy::Itself) || self.bars.marks[side].owes_roll_call)
            {
                self.forgo_leave(side);
            }
            if let Some(HeldBy::OneAbove(_)) = by {
                self.spread_part_fed(side, reading);
            }
        }
        for side in Side::BOTH {
            if !self.would_tell_of_feed(side.other()) {
                self.bars.expects_feed_beyond[side] = None;
            }
            // A call round the line may yet ask about the outage that this voltage has ended.
            let marks = self.bars.marks[side];
            self.bars.marks[side].was_part_fed = (marks.may_be_part_fed || marks.was_part_fed)
                && self.sections[side].live
                && self.stance() == Stance::Open;
            let is_remembered = marks.was_once_part_fed && !self.is_tie_at_new_hold(side, reading);
            self.bars.marks[side].was_once_part_fed = self.stance() == Stance::Open
                && (is_remembered || self.bars.marks[side].was_part_fed || self.is_part_fed(side));
            self.bars.marks[side].may_be_part_fed =
                self.is_part_fed(side) || self.bars.expects_feed_beyond[side].is_some();
        }
    }

    /// A tie may not close for years, so its word of a part feed lasts only until the next hold darkens that side.
    fn is_tie_at_new_hold(&self, side: Side, reading: &Reading) -> bool {
        let (section, members) = (&self.sections[side], &self.sections[side].members);
        self.site.normal_feed().is_none()
            && !section.live
            && !self.bars.marks[side].may_be_part_fed
            && !self.was_inside_outage(reading)
            && members.others().any(|(_, it)| members.is_current(it) && it.status.warning.was_held.is_some())
    }

    /// The close that gave warning has lit the other side alone. Its own close may be on its way, and yet land in the dark.
    fn has_seen_feed_beyond(&self, side: Side, reading: &Reading) -> bool {
        let Some(counts) = self.bars.expects_feed_beyond[side] else { return false };
        let changes = |side: Side| self.sections[side].changes().wrapping_sub(counts[side]);
        changes(side) == 0 && (1..LEAP).contains(&changes(side.other())) && !reading.has_load()
    }

    fn passes_up_word_of(&self, below: Side) -> bool {
        self.may_be_behind_hold(below) && !self.bars.marks[below.other()].is_warned()
    }

    /// It stands open inside a held line, so it alone could tell the line above that this side has been fed.
    fn would_tell_of_feed(&self, below: Side) -> bool {
        let above = &self.sections[below.other()];
        self.stance() != Stance::Closed && !above.live && above.bus.is_none() && self.passes_up_word_of(below)
    }

    /// Whose hold darkened this side in its present outage.
    fn follow_hold(&mut self, side: Side, reading: &Reading) -> Option<HeldBy> {
        let (section, supply) = (&self.sections[side], &self.sections[side.other()].members);
        let current = supply.others().filter(|(_, it)| supply.is_current(it));
        let said = current.filter_map(|(_, it)| it.status.warning.was_held).next();
        let above = said.filter(|_| self.may_be_behind_hold(side) && !self.saw_trip(reading));
        let known = self.bars.warnings[side].held.filter(|&(_, outage)| outage == section.changes());
        let is_dark = !section.live && section.bus.is_none();
        let is_holding = self.stance() == Stance::Open && !self.darkens_nothing(side, reading);
        let by = if !is_dark {
            None
        } else if is_holding {
            Some(HeldBy::Itself)
        } else {
            known.map(|(by, _)| by).or(above.map(HeldBy::OneAbove))
        };
        let may_be_held = by.is_some() || self.may_have_missed_word_of_hold(side, reading);
        let parts_held_line = self.stance() == Stance::Open && may_be_held && self.lacks_leave(side);
        // Only an operator can have closed it before the roll call was answered. In the dark, that has fed nothing.
        let still_owes = self.bars.marks[side].owes_roll_call
            && (self.stance() != Stance::Closed || self.bars.watch.is_on());
        self.bars.marks[side].owes_roll_call = is_dark && (is_holding || parts_held_line || still_owes);
        self.bars.warnings[side].held = by.map(|by| (by, section.changes()));
        by
    }

    /// For an open switch: its question has gone unanswered for long, or until the voltage came back above it.
    fn may_have_missed_word_of_hold(&self, side: Side, reading: &Reading) -> bool {
        let changes = self.bars.watch.changes_since_parting(reading, side.other());
        let has_come_back = self.sections[side.other()].live && (1..LEAP).contains(&changes);
        let is_on_a_bus = self.sections[side.other()].bus.is_some();
        (has_come_back && !is_on_a_bus)
            || (self.bars.open_for == OpenFor::Long && self.may_have_hold_above(side))
    }

    /// The held switch may have been released, or have set off to close, before it hears that part is fed. So that word
    /// goes to every switch behind the hold, and each keeps its own side dark once it is open.
    fn spread_part_fed(&mut self, side: Side, reading: &Reading) {
        let marks = self.bars.marks[side].or(self.bars.marks_in_hand(side));
        let is_told = Side::BOTH.into_iter().any(|it| self.is_part_fed(it));
        if is_told && !marks.spared {
            if marks.has_leave || self.stance() == Stance::Open {
                self.forgo_leave(side);
            }
            self.bars.part_fed_in[side] = Some(self.sections[side].changes());
            // The word is about one outage, and the line above may be in a later one.
            let above = side.other();
            if !self.sections[above].live && !self.has_been_live_since_parting(above, reading) {
                self.bars.part_fed_in[above] = Some(self.sections[above].changes());
            }
        }
    }

    pub(super) fn has_been_live_since_parting(&self, side: Side, reading: &Reading) -> bool {
        self.stance() == Stance::Open
            && (2..LEAP).contains(&self.bars.watch.changes_since_parting(reading, side))
    }

    pub(super) fn forgo_leave(&mut self, side: Side) {
        self.bars.marks[side].has_leave = false;
        self.bars.marks_before[side].has_leave = false;
        self.bars.marks[side.other()].warned = Warned::WhileOpen;
        self.bars.warnings[side.other()].last_heard = None;
    }

    pub(super) fn is_part_fed(&self, side: Side) -> bool {
        self.bars.part_fed_in[side] == Some(self.sections[side].changes())
    }

    /// In this side's present outage, or its last one if it is live.
    pub(super) fn was_part_fed(&self, side: Side) -> bool {
        let (section, marks) = (&self.sections[side], self.bars.marks[side]);
        self.bars.part_fed_in[side] == Some(section.changes().wrapping_sub(section.live.into()))
            || (section.live && (marks.may_be_part_fed || marks.was_part_fed))
    }

    /// The warning on this side is over, and it has been closed throughout.
    pub(super) fn may_shake_off_warning(&self, side: Side) -> bool {
        self.bars.marks[side].warned == Warned::WhileClosed && self.bars.warnings[side].heard.is_none()
    }

    /// It feeds this side, or has been allowed to join it over a bar in the dark. Such a join gives no warning of its own, and
    /// may land under a close above.
    pub(super) fn leads_on_to(&self, side: Side) -> bool {
        let allowed = self.booking().filter(|it| it.fed == side).and_then(Booking::allowed);
        let may_join = allowed.is_some_and(|it| it.blocks.contains(Blocks::HELD))
            && self.sections[side].has_free_key()
            && !self.sections[side.other()].may_be_live();
        self.feeds() == Some(side) || may_join
    }

    pub(super) fn means_to_close(&self, fed: Side) -> bool {
        self.sections[fed].has_free_key() && self.booking().is_some_and(|it| it.fed == fed)
    }

    /// It lacks leave for this side, or may open and lack it.
    fn may_owe_leave(&self, side: Side) -> bool {
        self.sections[side].bus.is_none() && (self.stance() != Stance::Open || self.lacks_leave(side))
    }

    /// Returns whether the warning on this side is a new one.
    fn hear_warning(&mut self, side: Side, reading: &Reading) -> bool {
        let members = &self.sections[side].members;
        let now = members.others().find_map(|(ix, it)| Some((ix, it.status.warning.given?)));
        let ended = self.bars.warnings[side].heard.take_if(|heard| Some((heard.member, heard.id)) != now);
        // An answer must be newer than the warning to show what came of it.
        self.bars.inquiries[side].own.take_if(|_| ended.is_some());
        let last = ended.or(self.bars.warnings[side].last_heard);
        let withdrawn = last.filter(|it| members[it.member].status.warning.withdrawn == Some(it.id));
        self.bars.warnings[side].last_heard = last.filter(|_| withdrawn.is_none() && now.is_none());
        if let Some(withdrawn) = withdrawn {
            if withdrawn.is_first {
                self.bars.marks[side].warned = Warned::No;
            }
            let counts = self.outage_counts(side.other(), reading);
            let onward = &mut self.bars.warnings[side.other()];
            let has_lit_nothing = withdrawn.is_first && onward.has_relayed_in_this_outage(counts);
            if has_lit_nothing || onward.given.is_some_and(|given| !given.is_own) {
                onward.withdraw();
            }
        }
        let (heard, is_first) = (&mut self.bars.warnings[side].heard, !self.bars.marks[side].is_warned());
        let new = now.filter(|_| heard.is_none());
        *heard = heard.or(new.map(|(member, id)| Heard { member, id, is_first, is_taken: false }));
        new.is_some()
    }

    /// Keeps the warning that it gives beyond in step with the one that it hears on this side, or with its own close.
    fn pass_warning_on(&mut self, side: Side, is_new: bool, reading: &Reading) {
        let (beyond, stance) = (side.other(), self.stance());
        let relays = self.bars.warnings[side].heard.is_some() && self.leads_on_to(beyond);
        let means_to_close = self.means_to_close(beyond);
        let (counts, has_opened_in_the_dark) =
            (self.outage_counts(beyond, reading), self.bars.marks[beyond].was_dark);
        let onward = &mut self.bars.warnings[beyond];
        match onward.given {
            _ if relays && is_new => onward.give(&self.sections[beyond].members, false, counts),
            None if relays => onward.give(&self.sections[beyond].members, false, counts),
            _ if relays => {}
            Some(given) if given.is_own && means_to_close => {}
            Some(given) if given.is_own && stance == Stance::Open => onward.withdraw(),
            _ => onward.end(),
        }
        // It has opened before the close landed, so that can no longer light anything beyond it.
        if !relays && has_opened_in_the_dark && onward.has_relayed_in_this_outage(counts) {
            onward.withdraw();
        }
    }
}

//! The one gate that every open passes, and this switch's part in the notices of `parting`.

use super::Interlock;
use crate::evidence::fault::Verdict;
use crate::evidence::timing::clock::Clock;
use crate::evidence::timing::waits::SHOT_SHOWS_FOR;
use crate::members::Member;
use crate::parting::{Closes, LastClose, PartingNotice};
use crate::request::{Output, Request};
use crate::section::Section;
use crate::switch::Stance;
use larkspur_grid::{Kind, Position, Side};
use larkspur_switchgear::Reading;

impl Interlock {
    /// An open that has to wait gives notice, and must be asked for again. An operator's, which has set a hold, never waits.
    pub(super) fn open(&mut self, reading: &Reading, out: &mut Vec<Output>) {
        if self.stance() != Stance::Closed {
            return;
        }
        let needs_notice = reading.hold.is_none() && !self.sections.iter().any(is_freshly_faulted);
        let exposed = Side::BOTH.map(|side| needs_notice && self.is_exposed(side));
        if Side::BOTH.into_iter().all(|side| !exposed[side] || self.is_notice_answered(side)) {
            self.switch.open(reading, self.sections.iter().any(Section::outage_stands), out);
        }
        // Once it has set off, its travel keeps the notice up.
        let is_waiting = self.stance() == Stance::Closed;
        for (part, is_exposed) in self.partings.sides.iter_mut().zip(exposed) {
            part.is_asked = is_waiting && (part.is_asked || is_exposed);
        }
    }

    /// Returns whether anything changed.
    pub(super) fn follow_partings(&mut self, clock: &Clock, reading: &Reading) -> bool {
        let (before, stance) = (self.partings.sides, self.stance());
        let has_notice = |it: &Section| it.members.others().any(|(_, it)| it.status.stake.parting.is_some());
        let is_awaited = self.sections.iter().any(has_notice);
        self.partings.last_close.follow(stance, clock, is_awaited);
        self.partings.is_open_overdue = reading.overdue == Some(Position::Open)
            || (self.partings.is_open_overdue && stance == Stance::Opening);
        for side in Side::BOTH {
            self.partings.sides[side].is_asked &= stance != Stance::Open;
            self.give_notice(side, clock, reading);
        }
        for side in Side::BOTH {
            let beyond = self.partings.sides[side.other()];
            let awaits_beyond = self.passes_on_from(side) && !beyond.is_answered;
            let awaits_trip = self.partings.last_close != LastClose::Over
                && (self.is_unsure() || self.passes_on_from(side));
            // The switch that gave notice may have no sensor left to show it this dead time.
            let will_reclose = reading.reclosing && self.feeds() == Some(side);
            let part = &mut self.partings.sides[side];
            part.stands_back = !awaits_beyond && !awaits_trip && !will_reclose;
            part.is_held_back = part.hears(Closes::Into, &self.sections[side])
                || beyond.hears(Closes::OutOf, &self.sections[side.other()]);
        }
        self.partings.sides != before
    }

    fn give_notice(&mut self, side: Side, clock: &Clock, reading: &Reading) {
        // However overdue an open is, it may land at any moment.
        let may_part = matches!(self.stance(), Stance::Opening | Stance::Moving)
            || reading.overdue == Some(Position::Open);
        // It would open without waiting, so word of a repair must reach it before any close is made on that word.
        let may_isolate = self.stance() == Stance::Closed
            && self.sections.iter().any(|section| is_freshly_faulted(section) && section.may_be_isolated());
        let is_wanted = self.partings.sides[side].is_asked
            || ((may_part || may_isolate) && self.is_exposed(side))
            || self.passes_on_from(side.other());
        let (stops, section) = (self.crossing_closes(side), &self.sections[side]);
        // The close that brought the voltage may have brought a current too, which a slow or failed sensor doesn't show.
        let has_stood = || !section.live || clock.waited(self.timers.changed_at[side], SHOT_SHOWS_FOR);
        let part = &mut self.partings.sides[side];
        // No switch closes into a source.
        let is_due = is_wanted && section.bus.is_none();
        part.given.take_if(|notice| !is_due || notice.stops != stops);
        if is_due && part.given.is_none() {
            self.partings.notices_given = self.partings.notices_given.wrapping_add(1);
            let id = section.members.fresh_number(self.partings.notices_given);
            part.given = Some(PartingNotice { id, stops });
        }
        part.is_answered = is_wanted
            && has_stood()
            && part.given.is_none_or(|notice| part.do_all_stand_back(notice, section));
    }

    /// The closes on this side whose current would cross the switch.
    fn crossing_closes(&self, side: Side) -> Closes {
        let is_fed = self.feeds().map_or(self.sections[side].live, |fed| fed == side);
        if is_fed { Closes::OutOf } else { Closes::Into }
    }

    /// A notice on this side is about current that would cross this switch too.
    fn passes_on_from(&self, side: Side) -> bool {
        self.feeds().is_some()
            && self.partings.sides[side].hears(self.crossing_closes(side.other()), &self.sections[side])
    }

    /// A close on this side could bring a current that the switch can't break.
    pub fn is_exposed(&self, side: Side) -> bool {
        let could_draw = match self.crossing_closes(side) {
            Closes::Into => !self.sections[side].live,
            Closes::OutOf => self.sections[side].live,
        };
        self.site.slice.edge().kind == Kind::Switch && could_draw
    }

    /// Its open is overdue, so nobody can say how long its notice will stop closes from the live line on this side.
    pub fn withholds_supply(&self, fed: Side) -> bool {
        self.partings.is_open_overdue && self.feeds() == Some(fed) && self.is_exposed(fed)
    }

    /// It has been asked to give notice on this side.
    pub fn gives_notice(&self, side: Side) -> bool {
        self.partings.sides[side].is_asked
    }

    /// What it must be asked for its notices to leave out just the members that are missing.
    pub fn to_go_without(&self, is_missing: impl Fn(Side, usize, &Member) -> bool) -> Vec<Request> {
        let request = |side: Side| {
            let away =
                self.sections[side].members.others().filter(|&(ix, member)| is_missing(side, ix, member));
            let missing = away.map(|(ix, _)| 1 << ix).sum();
            (missing != self.partings.sides[side].missing).then_some(Request::GoWithout(side, missing))
        };
        Side::BOTH.into_iter().filter_map(request).collect()
    }

    /// It has given notice on this side, and all that can be reached there stand back.
    pub fn is_notice_answered(&self, side: Side) -> bool {
        self.partings.sides[side].is_answered
    }

    /// A notice stops it from closing to feed this side.
    pub fn is_held_back(&self, fed: Side) -> bool {
        self.partings.sides[fed].is_held_back
    }

    /// A notice waits on a member, or rests on one, so it must know if that falls silent.
    pub fn has_part_in_a_notice(&self) -> bool {
        self.partings.sides.iter().any(|part| part.given.is_some() || part.is_held_back)
    }
}

/// Nothing closes towards it until it has been repaired, so its boundary opens at once. That is a lease: no repair counts
/// until it has run out, so word of the fault that has lain in a socket opens nothing into a close.
fn is_freshly_faulted(section: &Section) -> bool {
    matches!(section.verdict, Verdict::Faulted { .. })
        && !section.is_repaired()
        && !section.since_change.is_settled
}

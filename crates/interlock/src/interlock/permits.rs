//! What the reading and the members' reports show of an outage's cause, and so its permit.

use super::Interlock;
use crate::evidence::permit::{self, Evidence, fed_last, fell_together};
use crate::members::LEAP;
use crate::request::Output;
use crate::section::Section;
use larkspur_grid::Side;
use larkspur_switchgear::{Cause, Interruption, Reading};

impl Interlock {
    pub(super) fn weigh_evidence(&mut self, reading: &Reading, out: &mut Vec<Output>) {
        self.weigh_faults(reading, out);
        let is_tripped = |section: &Section| section.since_change.tripped;
        let is_shared = fell_together(reading) && self.sections.iter().any(is_tripped);
        let has_stand_in = reading.sides.iter().any(|side| side.voltage_failed);
        for side in Side::BOTH {
            let section = &mut self.sections[side];
            let feeds = self.switch.feeds() == Some(side);
            // A member whose driver lags may be telling of the voltage that this switch's hold has just ended.
            let is_hearsay = section.memo.sensor_failed && reading.hold.is_some();
            if section.live && !self.switch.is_unsure() && !is_hearsay {
                (section.memo.was_fed, section.memo.was_not_fed) = (feeds && has_stand_in, !feeds);
            }
            // A close counts from its command, unless it comes to nothing.
            let is_closing = feeds && reading.sides[side.other()].live;
            section.since_change.is_first_close |= is_closing && section.memo.was_not_fed;
            if section.since_change.is_first_close && !section.live {
                section.memo.was_not_fed = !feeds;
            }
            section.since_change.tripped |=
                is_shared || (self.carried_fault && fed_last(reading, side).is_some());
            section.memo.lent_round = section.lender.lent_round(&section.members);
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

    /// Call it before the sections sense `reading`. A driver can tell of a whole live spell at once, and whatever
    /// voltage a side had while the switch trapped its key came through the switch.
    pub(super) fn note_what_it_fed(&mut self, reading: &Reading) {
        let Some(fed) = self.switch.feeds() else { return };
        let memo = &mut self.sections[fed].memo;
        memo.was_not_fed &= !(1..LEAP).contains(&reading.sides[fed].changes.wrapping_sub(memo.changes));
    }

    /// At its start, or that of a member with no tally, it can't tell whether its sensor has died and missed a live
    /// spell. So it keeps no permit that it only heard of: whoever earned that will say so again.
    pub(super) fn forget_hearsay(&mut self, side: Side, reading: &Reading) {
        let is_on_source = self.sections.iter().any(|section| section.bus.is_some());
        let section = &mut self.sections[side];
        // They may have forgotten an old outage, so one that it latched keeps its permit if a tally can date that.
        let is_dated = section.memo.tally.is_some();
        let saw_cause = |it: &Interruption| it.cause != Cause::Supply || it.after_fault || is_on_source;
        let is_first_hand = reading
            .interruption
            .filter(|it| is_dated || saw_cause(it))
            .is_some_and(|it| it.counts[side] == section.changes());
        if !section.live && !is_first_hand && !section.memo.located {
            section.memo.permits = 0;
        }
    }

    /// A permit for this side would wait for [`Request::RiddenThrough`].
    pub fn awaits_ride_through(&self, side: Side, reading: &Reading) -> bool {
        let section = &self.sections[side];
        permit::outlasts_supply(reading, side)
            && !section.has_permit()
            && !section.since_change.ridden_through
    }
}

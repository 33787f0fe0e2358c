//! When voltage has lasted for longer than any fault would have let it.

use super::scene::Scene;
use super::waits::{CONTRADICTED_FOR, SUPPLY_STANDS_IN};
use crate::evidence::interruption::fed_last;
use crate::evidence::undated::has_no_sensor;
use crate::members::Member;
use crate::switch::Stance;
use larkspur_grid::Side;
use larkspur_switchgear::{Cause, LONGEST_ISLAND, Time};

/// For the section on one side.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Proof {
    /// Since when a stand-in has read live, with a record and no current.
    unproved_since: Option<Time>,
    /// The switch had no sensor of any kind for a time, and the voltage since may have been an island's.
    was_unwatched: bool,
}

impl Proof {
    /// It needs to know that the members whose word its stand-in follows are still there.
    pub fn is_under_way(&self) -> bool {
        self.unproved_since.is_some()
    }

    pub fn was_unwatched(&self) -> bool {
        self.was_unwatched
    }

    /// The switchgear keeps no record of a blind spell on line that it reads as dark, so this stands for one.
    pub fn note_blindness(&mut self, at: &Scene, was_blind: bool) {
        self.was_unwatched = at.slice.has_generation
            && has_no_sensor(at.reading)
            && at.stance != Stance::Open
            && (self.was_unwatched || was_blind);
    }

    /// False unless something is waiting for that.
    pub fn has_supply_stood(&mut self, at: &Scene, side: Side) -> bool {
        let sensed = at.reading.sides[side];
        let has_record = !sensed.record.is_empty() || (self.was_unwatched && !at.reading.flags_failed);
        let has_spent_record = sensed.live && has_record && !sensed.record.flowing;
        // The switchgear ends the record itself if a sound sensor is joined to that side.
        let is_watched = at.stance == Stance::Closed && !at.reading.sides[side.other()].voltage_failed;
        let is_unproved =
            sensed.voltage_failed && !is_watched && has_spent_record && is_vouched_for(at, side);
        let wait = CONTRADICTED_FOR + LONGEST_ISLAND * u32::from(at.slice.has_generation);
        let is_proved = at.clock.lasted(is_unproved, &mut self.unproved_since, wait);
        self.was_unwatched &= !is_proved;
        is_proved
            || (sensed.live && !sensed.voltage_failed && (outlasts_opening(at, side) || is_tried(at, side)))
    }
}

fn outlasts_opening(at: &Scene, supply: Side) -> bool {
    let has_opened = fed_last(at.reading, supply.other()).is_some_and(|it| it.cause != Cause::Supply);
    has_opened && at.dark_for(supply.other(), SUPPLY_STANDS_IN)
}

fn is_tried(at: &Scene, side: Side) -> bool {
    at.sections[side].memo.is_untried
        && Side::BOTH.into_iter().all(|it| at.unchanged_for(it, SUPPLY_STANDS_IN))
}

/// A member with a sound sensor reads voltage on this side, or on one that the switch joins to it, and it is no faulted island's.
fn is_vouched_for(at: &Scene, side: Side) -> bool {
    let is_seen_live = |side: Side| {
        let members = &at.sections[side].members;
        at.answering(side).any(|it| members.is_current(it) && it.status.live && !it.status.sensor_failed)
    };
    // Each reclose renews an island, and a nearer fault keeps those shots from this switch. The record of the switch
    // that feeds it outlasts them, since only full voltage ends that.
    let may_be_an_island = |side: Side| {
        let is_flagged_feeder = |it: &Member| it.holds_key() && it.status.stake.report.may_be_into();
        at.slice.has_generation && at.answering(side).any(is_flagged_feeder)
    };
    let joined = || Side::BOTH.into_iter().filter(|&it| it == side || at.stance == Stance::Closed);
    joined().any(is_seen_live) && !joined().any(may_be_an_island)
}

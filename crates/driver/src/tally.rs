//! Proves that a store is no old copy, by a counter in the relay that no image of the computer covers.
//!
//! The store has the number that the counter is to show. Each change that a crew or a neighbour may rely on raises that
//! number, and the counter follows once the store is saved. So a counter that is ahead of a store has served a later one.

use crate::block::RETRY_EVERY;
use crate::latches::{Latches, Pledges};
use crate::relay::Look;
use larkspur_mesh::Time;

/// A kill leaves the counter behind by the changes of one write at most. One that is further behind has been reset.
const MOST_UNCOUNTED: i16 = 8;

/// What the relay shows of a store that the driver has just read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    Current,
    /// Only a neighbour that has kept running can vouch for it.
    None,
    Old,
}

/// How far `count` is ahead of `other`. Counts wrap.
fn lead(count: u16, other: u16) -> i16 {
    count.wrapping_sub(other) as i16
}

/// `shown` is None unless the driver can both read the counter and raise it.
pub fn prove(latches: &Latches, shown: Option<u16>, is_local: bool) -> Proof {
    match (latches.tally, shown) {
        // The neighbours tell a first store from one that replaces another.
        (_, None) if latches.is_unset() => Proof::Current,
        (_, None) => Proof::None,
        (None, Some(0)) => Proof::Current,
        (None, Some(_)) => Proof::None,
        // A relay that has forgotten its count shows 0.
        (Some(2..), Some(0)) => Proof::None,
        (Some(tally), Some(shown)) if lead(shown, tally) > 0 => Proof::Old,
        (Some(tally), Some(shown)) if lead(tally, shown) > MOST_UNCOUNTED => Proof::None,
        // In local mode a relay may take no control, and so have missed a change.
        (Some(_), Some(_)) if is_local || latches.was_attended => Proof::None,
        (Some(_), Some(_)) => Proof::Current,
    }
}

/// Keeps the relay's counter in step with the store, on one connection.
#[derive(Clone, Copy)]
pub struct Tally {
    /// Those that the store's number stands for.
    pledges: Pledges,
    /// What the counter will show once every pulse has landed.
    pulsed_to: u16,
    pulsed_at: Time,
    shown: u16,
    is_stuck: bool,
}

impl Tally {
    /// A store that the counter has never followed begins above it. A counter that was reset is pulsed up to the store
    /// again, since an old copy would pass for current if the counter came by its number later.
    pub fn begin(latches: &mut Latches, shown: u16, now: Time) -> Tally {
        let can_be_reached = |&tally: &u16| lead(tally, shown) >= 0;
        if latches.tally.filter(can_be_reached).is_none() {
            (latches.tally, latches.era) = (Some(shown.wrapping_add(1)), latches.era.max(shown));
        }
        Tally { pledges: latches.pledges(), pulsed_to: shown, pulsed_at: now, shown, is_stuck: false }
    }

    /// Call it before each save. A move that has ended needs no pulse, since the relay shows that itself.
    pub fn follow(&mut self, latches: &mut Latches) {
        let (now, before) = (latches.pledges(), std::mem::replace(&mut self.pledges, latches.pledges()));
        if now != (Pledges { moving_to: before.moving_to.filter(|_| now.moving_to.is_some()), ..before }) {
            latches.tally = latches.tally.map(|tally| tally.wrapping_add(1));
        }
    }

    /// A pulse that has not shown is due again, and one that has shown twice is taken into the store.
    pub fn observe(&mut self, look: &Look, latches: &mut Latches) {
        let Some(shown) = look.polled.store_count else { return };
        let is_overdue = look.began >= self.pulsed_at + RETRY_EVERY;
        self.is_stuck |= is_overdue && lead(self.pulsed_to, shown) > 0 && !look.polled.sample.local;
        self.is_stuck &= std::mem::replace(&mut self.shown, shown) == shown;
        if lead(shown, self.pulsed_to) > 0 || is_overdue {
            self.pulsed_to = shown;
        }
        if latches.tally.is_some_and(|tally| lead(shown, tally) > 0) {
            latches.tally = Some(shown);
        }
    }

    pub fn is_stuck(&self) -> bool {
        self.is_stuck
    }

    /// Many relays refuse each pulse in local mode, so then it waits for one to show before it sends another.
    pub fn is_due(&self, saved: &Latches) -> bool {
        let must_wait = saved.last.local && self.pulsed_to != self.shown;
        !must_wait && saved.tally.is_some_and(|tally| lead(tally, self.pulsed_to) > 0)
    }

    pub fn note_pulse(&mut self, now: Time) {
        (self.pulsed_to, self.pulsed_at) = (self.pulsed_to.wrapping_add(1), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::relay::Polled;
    use crate::sample::Sample;
    use larkspur_grid::Side;
    use larkspur_switchgear::Command;

    fn look(ms: u64, shown: u16) -> Look {
        let polled = Polled { store_count: Some(shown), ..Polled::default() };
        Look { polled, began: Time(ms * 1000), ended: Time(ms * 1000) }
    }

    fn store(tally: Option<u16>) -> Latches {
        let mut latches = Latches::default();
        latches.tally = tally;
        latches
    }

    #[test]
    fn only_a_counter_that_is_level_with_the_store_or_just_behind_it_proves_it() {
        for (tally, shown, proof) in [
            (Some(7), Some(7), Proof::Current),
            (Some(0), Some(u16::MAX), Proof::Current),
            (Some(7), Some(8), Proof::Old),
            (Some(u16::MAX), Some(3), Proof::Old),
            (Some(700), Some(5), Proof::None),
            (Some(3), Some(0), Proof::None),
            (Some(7), None, Proof::None),
            (None, Some(0), Proof::Current),
            (None, Some(1), Proof::None),
        ] {
            assert_eq!(prove(&store(tally), shown, false), proof, "{tally:?} against {shown:?}");
        }
        assert_eq!(prove(&store(Some(7)), Some(7), true), Proof::None);
    }

    #[test]
    fn a_store_whose_relay_has_been_in_local_mode_since_is_not_proved() {
        let mut latches = store(Some(7));
        [true, false]
            .into_iter()
            .for_each(|local| latches.follow_panel(&Sample { local, ..Sample::default() }));
        assert_eq!(prove(&latches, Some(7), false), Proof::None);
        assert_eq!(prove(&latches, Some(8), false), Proof::Old);
    }

    #[test]
    fn a_change_is_counted_once_it_is_saved_and_again_if_the_relay_missed_the_pulse() {
        let mut latches = store(Some(7));
        let (saved, mut tally) = (latches, Tally::begin(&mut latches, 7, Time(0)));
        latches.obey(Command::SetHotLine(Side::A, true));
        tally.follow(&mut latches);
        assert!(!tally.is_due(&saved) && tally.is_due(&latches));
        tally.note_pulse(Time(0));
        for (ms, shown, is_due) in [(500, 7, false), (1000, 7, true), (1020, 8, false)] {
            tally.observe(&look(ms, shown), &mut latches);
            assert_eq!((tally.is_due(&latches), tally.is_stuck()), (is_due, is_due), "at {ms} ms");
        }
        tally.observe(&look(1040, 9), &mut latches);
        assert_eq!(prove(&latches, Some(9), false), Proof::Current);
    }
}

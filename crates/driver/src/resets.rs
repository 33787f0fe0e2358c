//! A reset of a fault record shows only once it is saved. The neighbours drop their own records on word of it, so a
//! record that a restart brought back would accuse a healthy section.

use crate::latches::Latches;
use larkspur_grid::Side;
use larkspur_switchgear::FaultRecord;

/// Each side's reset that the disk has yet to take.
#[derive(Clone, Copy, Default)]
pub struct Resets([Option<Unsaved>; 2]);

#[derive(Clone, Copy)]
struct Unsaved {
    /// The side's count of voltage changes at the reset.
    count: u32,
    before: FaultRecord,
    after: FaultRecord,
}

impl Unsaved {
    /// These latches have the reset, and nothing has happened on that side since.
    fn is_last_in(&self, latches: &Latches, side: Side) -> bool {
        (latches.counts[side], latches.records[side]) == (self.count, self.after)
    }
}

impl Resets {
    /// Call it after each command, with the records from `before` that.
    pub fn note(&mut self, before: [FaultRecord; 2], latches: &Latches) {
        for side in Side::BOTH.into_iter().filter(|&side| latches.records[side] != before[side]) {
            let (count, after) = (latches.counts[side], latches.records[side]);
            self.0[side] = Some(Unsaved { count, before: before[side], after });
        }
    }

    pub fn forget_saved(&mut self, saved: &Latches) {
        for side in Side::BOTH {
            self.0[side].take_if(|reset| reset.is_last_in(saved, side));
        }
    }

    /// The latches as the port is to show them.
    pub fn undo(&self, mut latches: Latches) -> Latches {
        for side in Side::BOTH {
            if let Some(reset) = self.0[side].filter(|reset| reset.is_last_in(&latches, side)) {
                latches.records[side] = reset.before;
            }
        }
        latches
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use larkspur_switchgear::{Age, Flag, Length};

    const INTO: FaultRecord = FaultRecord {
        seen: Some((Flag::Into, Age { spells: 0, least_ms: 0, most_ms: 5, length: Length::AtLeast(80) })),
        ..FaultRecord::NONE
    };
    const RESET: FaultRecord = FaultRecord { is_reset: true, ..FaultRecord::NONE };

    fn latches(count: u32, record: FaultRecord) -> Latches {
        let mut latches = Latches::default();
        (latches.counts[Side::B], latches.records[Side::B]) = (count, record);
        latches
    }

    fn unsaved_reset() -> Resets {
        let mut resets = Resets::default();
        resets.note(latches(4, INTO).records, &latches(4, RESET));
        resets
    }

    #[test]
    fn a_reset_shows_only_once_the_disk_has_it() {
        let mut resets = unsaved_reset();
        // The second is the reset of an earlier outage.
        for saved in [latches(4, INTO), latches(2, RESET)] {
            resets.forget_saved(&saved);
            assert_eq!(resets.undo(latches(4, RESET)), latches(4, INTO));
        }
        resets.forget_saved(&latches(4, RESET));
        assert_eq!(resets.undo(latches(4, RESET)), latches(4, RESET));
    }

    #[test]
    fn what_the_relay_has_shown_since_waits_for_no_disk() {
        let doubt = FaultRecord { missed_into: Some(Age::default()), ..RESET };
        for newer in [latches(5, RESET), latches(4, doubt)] {
            assert_eq!(unsaved_reset().undo(newer), newer);
        }
    }
}

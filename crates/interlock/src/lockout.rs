//! Word of a lockout, round a silent controller. Without it the switches below wait out the longest dead time.
//!
//! The switch that carried the fault current on from the silent one asks, and the holder of the section above answers
//! once it has its hint. Their messages may take any route and come late, and the two share no clock. So the question
//! names the asker's present outage, and an answer that repeats it was given after the last shot.

use crate::section::Section;
use larkspur_grid::{Key, Slice};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LockoutQuestion {
    /// The silent switch.
    round: Key,
    outage: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LockedOut(LockoutQuestion);

impl LockoutQuestion {
    /// None unless fault current left that section by this switch, and its holder has told nothing of the outage.
    pub fn about(section: &Section, slice: &Slice) -> Option<LockoutQuestion> {
        if section.live
            || section.outage_stands()
            || section.ledger().is_some()
            || !section.report().is_out_of()
        {
            return None;
        }
        let members = &section.members;
        let holder = &members[members.holder()?];
        let edge = slice.neighbours[holder.neighbour?].edge?;
        // A recloser goes through its own sequence with its controller dead.
        let never_recloses = slice.domain.edges[usize::from(edge)].reclose_ms.is_empty();
        (never_recloses && !members.is_current(holder))
            .then(|| LockoutQuestion { round: holder.name, outage: members.fresh_number(section.changes()) })
    }

    /// Only a recent trip counts, because a sensor that has died since would hide a later one.
    pub fn answer(self, above: &Section) -> Option<LockedOut> {
        let is_asked =
            above.ledger().is_some() && above.members.others().any(|(_, member)| member.name == self.round);
        let is_recent_trip = above.was_tripped() && !above.since_change.trip_is_old && !above.is_behind();
        (is_asked && is_recent_trip && above.has_hint()).then_some(LockedOut(self))
    }
}

impl LockedOut {
    pub(crate) fn give_hint(self, section: &mut Section, slice: &Slice) {
        section.since_change.has_hint |= LockoutQuestion::about(section, slice) == Some(self.0);
    }
}

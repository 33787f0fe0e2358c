//! A permit round a closed switch whose controller is silent.
//!
//! While that switch stays closed, its two counts of voltage changes rise together. So a member on one side can name a
//! trip by the switch's own count, and a member on the other can tell whether that is its own outage. A crew could have
//! pulled the handle just before the trip, which only the time between the two rules out.

use crate::members::Members;
use larkspur_grid::Key;
use serde::{Deserialize, Serialize};

/// Protection's trip darkened the section on one side of a switch, at that switch's count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Witness {
    pub round: Key,
    changes: u32,
}

impl Witness {
    pub(crate) fn of(members: &Members, silent: usize) -> Option<Witness> {
        let member = members.get(silent)?;
        Some(Witness {
            round: member.name,
            changes: member.status.changes.wrapping_add(members.lag(member)?),
        })
    }

    /// Whether it is about the present outage of the section that the switch fed. One from below would show nothing,
    /// since the switch may itself have tripped.
    pub(crate) fn is_of_outage(self, members: &Members) -> bool {
        members.holder().filter(|_| members.own().key_moves.is_none()).is_some_and(|holder| {
            let member = &members[holder];
            let beyond = member.status.changes_beyond.zip(members.lag(member));
            member.name == self.round
                && beyond.is_some_and(|(then, since)| then.wrapping_add(since) == self.changes)
        })
    }
}

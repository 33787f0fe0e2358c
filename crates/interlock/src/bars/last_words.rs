//! What the members of a supply section can tell a switch whose store has been lost, and its leave with it.
//!
//! If the switch said that it had leave, and its supply has been live ever since, no hold above has darkened its line.

use crate::members::Members;
use serde::{Deserialize, Serialize};

/// What a member says of the line on its other side.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Beyond {
    #[default]
    Nothing,
    /// It feeds that line, or has leave for it.
    Free,
    /// It has started with no marks, and asks what it last said.
    Forgotten,
}

/// The members that have said [`Beyond::Free`] in the section's present spell of voltage.
#[derive(Clone, Debug, Default, Hash)]
pub struct LastWords {
    /// The count of voltage changes that names the spell. None unless this switch's own sensor shows that.
    spell: Option<u32>,
    were_free: Vec<bool>,
}

impl LastWords {
    pub fn follow(&mut self, members: &Members, spell: Option<u32>) {
        if std::mem::replace(&mut self.spell, spell) != spell {
            self.were_free.clear();
        }
        self.were_free.resize(members.len(), false);
        for (ix, member) in members.others().filter(|(_, it)| spell.is_some() && members.is_current(it)) {
            self.were_free[ix] |= member.status.live && member.status.beyond == Beyond::Free;
        }
    }

    /// It is told only to a member that asks.
    pub fn was_free(&self, members: &Members, member: usize) -> bool {
        members[member].status.beyond == Beyond::Forgotten && self.were_free.get(member) == Some(&true)
    }
}

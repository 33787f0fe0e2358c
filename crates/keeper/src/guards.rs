//! The controller's own note of what protects its switch and sections, which is apart from the switchgear's latches.
//! It holds its neighbours' deposits too.

use crate::holders::Roll;
use crate::mechanism::Mechanism;
use larkspur_grid::{Key, Side};
use larkspur_mesh::{Automation, Incarnation, Order, OrderId, Outage};
use serde::{Deserialize, Serialize};

/// The stores of release 0.7.0 don't say which life made a deposit. No life has this number.
pub const UNKNOWN_LIFE: Incarnation = Incarnation(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guards {
    pub sides: [SideGuards; 2],
    pub mechanism: Mechanism,
    /// Automation off or advise only.
    pub mode: Option<Automation>,
    /// The switchgear's, which rises after each lift, and as its own record of a fault ends. So latches that have a higher one are newer than this note.
    pub watermark: u64,
    pub kept: [Option<Kept>; 16],
    pub kept_orders: [Option<KeptOrder>; 16],
    /// For each neighbour, the watermark that a life may claim to it if the one that it finds is provisional.
    pub claims: [Option<(Key, u64)>; 16],
    /// For each of `sides`, the holders of its tag, in case the store is lost. A note of format 1 ends before this, and reads as having none.
    pub rolls: [Roll; 2],
    /// For each of `sides` that is guarded, its count in an outage which no fault there began. Format 2 ends before this.
    pub cleared_at: [Option<u32>; 2],
    /// The revision at which the switch last joined the grid.
    pub joined_at: u64,
    /// For each of `rolls`, a bit for each place whose tag could not yet be told as done.
    pub unconfirmed: [u16; 2],
    /// For each of `sides`, the revision that last asked for a tag there, which has been hung. Otherwise 0.
    pub tagged_at: [u64; 2],
    /// The holders of the feeder's stops, in case the store is lost.
    pub stops: Roll,
    /// A bit for each of its places whose stop blocks reclosing.
    pub blockers: u16,
}

/// An order that this life of a neighbour acted on, and had not logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptOrder {
    pub owner: Key,
    pub life: Incarnation,
    pub id: OrderId,
    pub order: Order,
}

/// A neighbour's deposit. An empty one says that all before it was lifted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    pub owner: Key,
    pub life: Incarnation,
    pub deposit: Deposit,
}

/// What a switch had latched when its watermark was this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposit {
    pub watermark: u64,
    pub latched: Latched,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latched {
    pub tags: [Option<TagOn>; 2],
    pub mechanism: Mechanism,
    /// At a breaker: automation off or advise only, and whether holders' stops lie over its setting.
    pub mode: Option<Automation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TagOn {
    pub section: Key,
    pub is_inherited: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SideGuards {
    /// A digest of the switches round the section. Names and loads may change, and leave it the same line.
    pub boundary: [u8; 8],
    pub section: Key,
    /// A tag, a hold or a fault stands on it, at any member.
    pub is_guarded: bool,
    pub has_tag: bool,
    /// That tag has been in force.
    pub is_confirmed: bool,
    /// That tag stands for whatever guarded the line before its boundary changed.
    pub is_inherited: bool,
    pub outage: Option<Outage>,
}

impl Latched {
    /// Each tag, with the side on which its owner has that section now. The ends may have been swapped since, or the section renamed.
    pub(crate) fn tags_by_side(self, sections: [Option<Key>; 2]) -> impl Iterator<Item = (Side, TagOn)> {
        Side::BOTH.into_iter().filter_map(move |side_then| {
            let tag = self.tags[side_then]?;
            let side = Side::BOTH.into_iter().find(|&side| sections[side] == Some(tag.section));
            Some((side.unwrap_or(side_then), tag))
        })
    }
}

impl SideGuards {
    pub fn repaired(&self) -> Option<Outage> {
        self.outage.filter(|outage| outage.is_repaired)
    }

    /// The member that had the record of a fault which was never reported repaired.
    pub(crate) fn locator(self) -> Option<Key> {
        let outage = self.outage.filter(|outage| self.is_guarded && !outage.is_repaired)?;
        Some(outage.entry.0)
    }
}

impl Guards {
    /// What the switch's own latches hold.
    pub fn latched(&self) -> [bool; 4] {
        [self.sides[0].has_tag, self.sides[1].has_tag, self.mechanism != Mechanism::Free, self.mode.is_some()]
    }

    pub fn is_empty(&self) -> bool {
        !self.latched().contains(&true)
            && self.sides.iter().all(|side| !side.is_guarded && side.repaired().is_none())
            && self.kept.iter().all(Option::is_none)
            && self.kept_orders.iter().all(Option::is_none)
    }
}

//! What an owner says of its switch, and how that travels.

use crate::Entry;
use crate::counter::tick_of;
use larkspur_grid::{Key, Position};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record<D> {
    /// Odd for closed and even for open, so that no version can stand for two positions. 0 is no position.
    pub version: u64,
    /// How far the owner's counter had moved on from the version's tick. A rewrite needs no sync.
    pub rewrite: u64,
    /// The owner has not logged this version in this incarnation, so it can't be sure that it never wrote a newer one.
    pub provisional: bool,
    /// The owner asks every other owner for a record stamped above this. 0 is no ask.
    pub ask: u64,
    pub detail: D,
    /// How many eras the version lies above its tick.
    pub era: u16,
}

impl<D> Record<D> {
    pub fn rank(&self) -> (u64, u64) {
        (self.version, self.stamp())
    }

    /// Its owner's counter when it took the version.
    pub fn tick(&self) -> u64 {
        tick_of(self.version, self.era)
    }

    /// Its owner's counter when it was written.
    pub fn stamp(&self) -> u64 {
        self.tick().saturating_add(self.rewrite)
    }

    /// In anything that someone is waiting for.
    pub fn differs_from(&self, other: &Self) -> bool
    where
        D: PartialEq,
    {
        self.version != other.version || self.detail != other.detail || self.ask > other.ask
    }

    pub fn entry(&self) -> Option<Entry> {
        let position = if self.version % 2 == 1 { Position::Closed } else { Position::Open };
        (self.version > 0).then_some(Entry { position, version: self.version })
    }
}

/// A record on one hop.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Carried<D> {
    pub name: Name,
    pub record: Record<D>,
    /// In units of 4 ms: how much more delay it may gather before it must hurry.
    pub spare: u16,
    /// For a routine change, one more than the hops' time that it has left. Otherwise 0.
    pub hops_left: u8,
    pub vouch: Vouch,
    /// It is news, which a controller that has just started can't tell from the rest of a view.
    pub is_change: bool,
}

/// What the sender can say of the records of this switch that it has held, in this incarnation or an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Vouch {
    None,
    /// It got no newer one from beyond the sections that it shares with the receiver.
    Beyond,
    /// It never held a newer one.
    Proved,
}

/// How soon a neighbour needs a record from us.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// A change, which goes ahead of a whole view that is on its way.
    First,
    InTurn,
    /// The section mate that told us tells it too, unless it dies or their link is cut.
    Backstop,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Name {
    /// A place among the switches that both ends hold.
    Common(u16),
    /// For ends that disagree on which those are.
    Key(Key),
}

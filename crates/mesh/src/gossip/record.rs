//! What an owner says of its switch, and how that travels.

use crate::Entry;
use larkspur_grid::{Key, Position};
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record<D> {
    /// Odd for closed and even for open, so that no version can stand for two positions. 0 is no position.
    pub version: u64,
    /// Counts the owner's rewrites under one version, which need no sync.
    pub rewrite: u32,
    /// The owner asks every other owner to speak.
    pub ask: Option<Ask>,
    pub detail: D,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    /// Differs from the owner's earlier asks, in this life or another.
    pub number: u32,
    pub haste: Haste,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Haste {
    /// More asks will follow, and no client is waiting.
    MassStart,
    Restart,
    /// The asker has been running so long that its view is owed within 2 s.
    Overdue,
}

impl<D> Record<D> {
    pub fn rank(&self) -> (u64, u32) {
        (self.version, self.rewrite)
    }

    /// In version or in detail: in what a planner or an operator is waiting for.
    pub fn differs_from(&self, other: &Self) -> bool
    where
        D: PartialEq,
    {
        self.version != other.version || self.detail != other.detail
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
    /// In [`UNIT`]s, rounded up, plus one: at most this long ago the owner had nothing newer. 0 if that isn't known.
    pub age: u16,
    /// In [`UNIT`]s: how much more delay it may gather before it must hurry.
    pub spare: u16,
    pub vouch: Vouch,
}

/// What the sender can say of the records of this switch that it has held, in this life or an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Vouch {
    None,
    /// It got no newer one from beyond the cells that it shares with the receiver.
    Beyond,
    /// It never held a newer one.
    Proved,
}

pub const UNIT: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Name {
    /// A place among the switches that both ends hold.
    Common(u16),
    /// For ends that disagree on which those are.
    Key(Key),
}

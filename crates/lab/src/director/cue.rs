use crate::{LinkChange, Strike};
use larkspur_grid::Slice;
use larkspur_mesh::{Order, OrderId};
use larkspur_scenario::{Disk, Ev};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// What the director wants done. The driver carries these out in order.
///
/// A controller's cues are always sensible: `Kill` comes only to one that is running or paused, `Pause` and
/// `Resume` alternate, and `Restart` follows `Kill` once nothing keeps it down.
#[derive(Clone, Debug, PartialEq)]
pub enum Cue {
    Record(Ev),
    Plant(Strike),
    Deliver(Delivery),
    Kill {
        switch: usize,
    },
    Restart {
        switch: usize,
        disk: Disk,
        clock_back: Duration,
    },
    Pause {
        switch: usize,
    },
    Resume {
        switch: usize,
    },
    /// The whole of a new slice has reached a running controller.
    Push {
        switch: usize,
        slice: Arc<Slice>,
        tagged_at: BTreeMap<String, u64>,
    },
}

/// A cue that is carried out where the controller is, and neither starts nor stops it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Delivery {
    Link(LinkChange),
    Disk {
        switch: usize,
        health: DiskHealth,
    },
    /// Never for a dead controller. A paused one gets it when it resumes.
    Order {
        switch: usize,
        id: OrderId,
        order: Order,
        /// How long ago it was first asked.
        age: Duration,
    },
}

impl Delivery {
    /// For a link, its sender.
    pub fn switch(self) -> usize {
        match self {
            Delivery::Link(LinkChange { from: switch, .. })
            | Delivery::Disk { switch, .. }
            | Delivery::Order { switch, .. } => switch,
        }
    }
}

/// It outlasts the controller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskHealth {
    /// Added to every sync.
    pub delay: Duration,
    pub full: bool,
}

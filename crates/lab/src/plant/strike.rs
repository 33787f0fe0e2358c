use super::gear::Sensor;
use larkspur_grid::Side;
use std::time::Duration;

/// What the weather and the crews do to the plant.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Strike {
    Fault {
        section: usize,
        present: bool,
    },
    Supply {
        source: usize,
        on: bool,
    },
    Handle {
        switch: usize,
        down: bool,
    },
    Jam {
        switch: usize,
        jammed: bool,
    },
    /// Moves that are commanded from now on land this much later.
    Sluggish {
        switch: usize,
        delay: Duration,
    },
    /// A fault that is gone after this many trips, unless its device locks out first.
    TemporaryFault {
        section: usize,
        trips: u32,
    },
    /// Its panel, load shedding or the like opens the switch.
    Trip {
        switch: usize,
    },
    FlagSensor {
        switch: usize,
        health: Sensor,
    },
    VoltageSensor {
        switch: usize,
        side: Side,
        health: Sensor,
    },
    /// Its driver's store is replaced, by a new one or by a copy from time 0.
    Store {
        switch: usize,
        is_old: bool,
    },
    FlagReset {
        switch: usize,
    },
    Load {
        section: usize,
        kw: f64,
    },
    /// The relay's own hot-line tag.
    RelayTag {
        switch: usize,
        hung: bool,
    },
    /// The section generates this, and holds up any island that it is in for this long.
    Solar {
        section: usize,
        kw: f64,
        island: Duration,
    },
    /// A crew locks the mechanism and blocks the protection, or undoes that.
    Lock {
        switch: usize,
        locked: bool,
    },
    Local {
        switch: usize,
        on: bool,
    },
}

impl Strike {
    /// A fault changes none: the load flows on until something opens.
    pub(super) fn changes_flows(self) -> bool {
        matches!(
            self,
            Strike::Supply { .. }
                | Strike::Handle { down: true, .. }
                | Strike::Trip { .. }
                | Strike::Load { .. }
                | Strike::Solar { .. }
        )
    }
}

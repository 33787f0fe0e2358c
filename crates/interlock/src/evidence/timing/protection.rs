//! What a switch tells the section that it feeds of the reclosing above.

use super::waits::ms;
use larkspur_grid::{Edge, Kind};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A longer sequence is not counted, and its lockout is known by its hint.
pub const MOST_SHOTS: usize = 4;

/// The protective devices between a section and its source. A dark one has none if none of them is going to reclose.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Protection {
    /// The nearest one's dead times, and then zeros.
    pub nearest_ms: [u32; MOST_SHOTS],
    /// The longest dead time of them all.
    pub longest_ms: u32,
}

impl Protection {
    pub const NONE: Protection = Protection { nearest_ms: [0; MOST_SHOTS], longest_ms: 0 };

    pub fn through(self, switch: &Edge) -> Protection {
        if switch.kind == Kind::Switch {
            return self;
        }
        let dead_ms = || switch.reclose_ms.iter().map(|&dead_ms| (dead_ms.ceil() as u32).max(1));
        let mut counted = dead_ms().filter(|_| switch.reclose_ms.len() <= MOST_SHOTS);
        let nearest_ms = std::array::from_fn(|_| counted.next().unwrap_or(0));
        let longest_ms = dead_ms().fold(self.longest_ms, u32::max);
        Protection { nearest_ms, longest_ms }
    }

    pub fn dead_time(self, shot: usize) -> Option<Duration> {
        self.nearest_ms.get(shot).filter(|&&dead_ms| dead_ms > 0).map(|&dead_ms| ms(dead_ms.into()))
    }
}

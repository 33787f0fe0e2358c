//! Measured real power, which has a direction.

use serde::{Deserialize, Serialize};
use std::ops::Neg;

/// Real power that flows one stated way. Below 0 it flows the other way, as when a feeder exports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Watts(pub i64);

impl Watts {
    pub fn from_kw(kw: f64) -> Watts {
        Watts((kw * 1e3) as i64)
    }

    /// Its size whichever way it flows, rounded down.
    pub fn size_kw(self) -> u32 {
        (self.0.unsigned_abs() / 1000).try_into().unwrap_or(u32::MAX)
    }

    /// What it takes of a rating, in watts. Export takes nothing, and earns nothing: the sun may go in.
    pub fn as_load(self) -> u32 {
        self.0.max(0).try_into().unwrap_or(u32::MAX)
    }
}

impl Neg for Watts {
    type Output = Watts;

    fn neg(self) -> Watts {
        Watts(self.0.saturating_neg())
    }
}

//! One line of the operations log.

use super::former;
use super::ring::{Contents, Record};
use crate::operator_name::OperatorName;
use larkspur_grid::Key;
use larkspur_mesh::{Entry, Motive};
use serde::{Deserialize, Serialize};
use std::fs::File;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    pub entry: Entry,
    /// Microseconds since 1970, on the controller's clock.
    pub at_us: u64,
    pub why: Why,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Why {
    /// Release 0.3.0 wrote it, or the protocol gave no motive.
    Unrecorded,
    /// The controller saw no move. It logs the position at each start.
    Found,
    /// The name is that of whoever gave the order, and is empty if there was none or it was given elsewhere.
    Moved(Motive, OperatorName),
}

impl Record for Operation {
    const FILE: &str = "operations.log";
    const FORMAT: u8 = 2;
    const SLOTS: u64 = 4096;
    const SLOT_BYTES: usize = 128;

    fn scan_former(file: &File, owner: Key) -> Option<Contents<Self>> {
        former::operations(file, owner)
    }
}

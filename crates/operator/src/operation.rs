//! One line of the operations log.

use crate::OperatorName;
use larkspur_mesh::{Entry, Motive};
use serde::{Deserialize, Serialize};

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
    /// A trip or a reclose that was too brief for any reading. It has the time when the switchgear's count showed it.
    Counted,
}

//! Why a switch moves.

use crate::OrderId;
use serde::{Deserialize, Serialize};

/// It is stored in the operations log, so new variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Motive {
    /// To cut a faulted section off.
    Isolation,
    /// To feed healthy sections again, or to part them so that they can be fed.
    Restoration,
    /// To cut a feeder off from a source that has failed.
    LostSource,
    ReturnToNormal,
    /// To move live load to another supply.
    Transfer,
    Order(OrderId),
    /// This and the next two are read from the switchgear. A protocol states only the last, for an open that is owed.
    Protection,
    Handle,
    /// Its panel, load shedding, bus protection or anything else.
    Other,
    /// To give up picked-up load, because its supply is overloaded.
    Overload,
}

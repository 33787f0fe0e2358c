//! What is told of a switch or a section, whatever the protocol that tells it.

use larkspur_grid::Key;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Position,
    Held,
    Command,
    Live,
    Faulted,
    Refusal,
    Current,
    AutomationOff,
    AdviseOnly,
    HandleDown,
    OpenedElsewhere,
    Reclosing,
    Local,
    SensorFailed,
    Tagged,
    /// Of the source: events have been lost.
    EventsLost,
    RecloseBlocked,
    BatteryLow,
}

impl Kind {
    pub const OF_SWITCH: [Kind; 13] = [
        Kind::Position,
        Kind::Held,
        Kind::Command,
        Kind::Current,
        Kind::AutomationOff,
        Kind::AdviseOnly,
        Kind::HandleDown,
        Kind::OpenedElsewhere,
        Kind::Reclosing,
        Kind::Local,
        Kind::SensorFailed,
        Kind::RecloseBlocked,
        Kind::BatteryLow,
    ];
    pub const OF_SECTION: [Kind; 4] = [Kind::Live, Kind::Faulted, Kind::Refusal, Kind::Tagged];
}

/// One thing that is told of, or done to, the switch or section with this key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Point {
    pub of: Key,
    pub kind: Kind,
}

//! A relay's own log of dated changes, as any protocol reads it.

use larkspur_grid::Side;
use larkspur_mesh::Time;
use larkspur_switchgear::HoldCause;
use serde::{Deserialize, Serialize};

/// A point that is on or off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    Closed,
    Open,
    Local,
    Live(Side),
    VoltageFailed(Side),
    FaultCurrent,
    FaultTowards(Side),
    FlagsFailed,
    Reclosing,
    HandleDown,
    HotLine,
    Sagged(Side),
}

impl Status {
    /// Each with its name in a point map.
    pub const ALL: [(&str, Status); 16] = [
        ("closed", Status::Closed),
        ("open", Status::Open),
        ("local", Status::Local),
        ("source_live", Status::Live(Side::A)),
        ("load_live", Status::Live(Side::B)),
        ("source_sagged", Status::Sagged(Side::A)),
        ("load_sagged", Status::Sagged(Side::B)),
        ("source_voltage_failed", Status::VoltageFailed(Side::A)),
        ("load_voltage_failed", Status::VoltageFailed(Side::B)),
        ("fault_current", Status::FaultCurrent),
        ("fault_towards_source", Status::FaultTowards(Side::A)),
        ("fault_towards_load", Status::FaultTowards(Side::B)),
        ("flags_failed", Status::FlagsFailed),
        ("reclosing", Status::Reclosing),
        ("handle_down", Status::HandleDown),
        ("hot_line", Status::HotLine),
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Status(Status, bool),
    /// Overcurrent protection has tripped it.
    Trip,
    /// Anything but the driver or overcurrent protection has asked for an open.
    PanelOpen,
    /// The relay has started, so it logged nothing for a while.
    Start,
}

impl Change {
    /// The hold that it calls for, if it is a person's act.
    pub(crate) fn hold(self) -> Option<HoldCause> {
        match self {
            Change::Status(Status::HandleDown, true) => Some(HoldCause::Handle),
            Change::PanelOpen => Some(HoldCause::Other),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// On the relay's own clock. No two relays' stamps are ever compared.
    pub stamp: Time,
    pub change: Change,
}

/// The last entry that has been read. Its stamp tells it from one that has the same number in a later log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// 0 if the log was empty.
    pub number: u32,
    pub stamp: Time,
}

/// One reading of the relay's clock, and then of its log to the end.
#[derive(Clone, Debug)]
pub struct Excerpt {
    pub clock: Time,
    /// The clock was read between these two times on the driver's.
    pub between: [Time; 2],
    /// In any order, but for each point's own. Entries about other things are left out.
    pub entries: Vec<Entry>,
    pub mark: Mark,
}

/// What is left of a log that may have a gap.
#[derive(Clone, Debug)]
pub struct Salvage {
    /// A [`Change::Start`] also stands wherever entries may have been lost.
    pub changes: Vec<Change>,
    pub mark: Mark,
}

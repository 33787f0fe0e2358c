//! All that a driver for the switchgear port does, whatever protocol its relay speaks. A protocol supplies a [`Connect`].
//!
//! Everywhere but at the port itself, side A is the relay's source terminal and side B its load terminal.

mod audit;
mod block;
mod cabinet;
mod check;
mod clock;
mod controls;
mod driver;
mod error;
mod fitness;
mod group;
mod latches;
mod lease;
mod log;
mod map;
mod pace;
mod playback;
mod point;
mod relay;
mod resets;
mod sample;
mod saver;
mod session;
mod setup;
mod sight;
mod site;
mod store;
mod tally;
mod watch;

pub use check::{Report, check};
pub use driver::Driver;
pub use error::{Error, Failure};
pub use fitness::Lack;
pub use group::Groups;
pub use lease::Lease;
pub use log::{Change, Entry, Excerpt, Mark, Salvage, Status};
pub use map::{MapLog, Meanings, PointMap};
pub use point::{MapPoint, Role, Way, check_fields, never_null};
pub use relay::{Answer, Connect, Control, Look, MOST_SKEW, Model, Omitted, Polled, Power, Relay};
pub use sample::{Counters, Sample};
pub use site::{Settings, commission, end_move, has_store, trust_log};

/// The driver's loop, which has no I/O and no clock of its own, for the simulator to run against its plant.
pub mod logic {
    pub use crate::latches::Latches;
    pub use crate::session::{Host, Memory, Session};
    pub use crate::setup::Setup;
    pub use crate::sight::Bookmark;
    pub use crate::tally::Proof;
}

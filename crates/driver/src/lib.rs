//! All that a driver for the switchgear port does, whatever protocol its relay speaks. A protocol supplies a [`Connect`].
//!
//! Everywhere but at the port itself, side A is the relay's source terminal and side B its load terminal.

mod block;
mod controls;
mod driver;
mod error;
mod latches;
mod lease;
mod log;
mod relay;
mod sample;
mod saver;
mod session;
mod setup;
mod store;
mod watch;

pub use driver::Driver;
pub use error::{Error, Failure};
pub use lease::Lease;
pub use relay::{Answer, Connect, Control, Look, MOST_SKEW, Model, Polled, Relay};
pub use sample::{Counters, Sample};
pub use setup::{Settings, commission, end_move};

/// The driver's decisions, with no I/O and no clock, for the simulator to run against its plant.
pub mod logic {
    pub use crate::controls::Controls;
    pub use crate::latches::{Latches, Reply};
    pub use crate::log::{Change, Entry, Playback};
    pub use crate::watch::{Timing, Watch};
}

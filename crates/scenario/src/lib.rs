//! The scenario and trace files.
//!
//! In memory a switch, section or source is its index in the grid, and a controller is its switch's
//! index. Ids appear only in the files, so reading and writing take the grid.

mod action;
mod action_json;
mod event;
mod field;
mod object;
mod record;
mod record_field;
mod scenario;
mod trace;
mod trigger;
mod work;

pub use action::{Action, Disk, DiskState, Request};
pub use event::Event;
pub use field::Value;
pub use record::{Cause, Ev, Latch, OrderNumber, Record, Refusal, SensorReport, Stats};
pub use scenario::{Lines, Network, Scenario};
pub use trace::{TraceReader, TraceWriter};
pub use trigger::Trigger;
pub use work::Work;

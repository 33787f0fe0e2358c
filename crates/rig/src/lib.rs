//! Runs a grid's controllers as real processes, on one machine or many.
//!
//! The [`Lab`] has the plant, the scenario and the trace. Each [`Host`] has some of the controllers and carries their
//! datagrams, straight to the other hosts. A run on one machine is a lab with one host in its own process.

mod access;
mod channel;
mod clock;
pub mod cluster;
mod error;
mod host;
mod lab;
mod messages;
mod out_folder;
mod tally;
mod threads;

pub use access::AccessKey;
pub use error::Error;
pub use host::{Host, field_program};
pub use lab::{Handle, Hosts, Lab, Progress, Settings, Status, Summary, TRACE_FILE};
pub use out_folder::{check_results, claim};
pub use tally::{Spread, Tally, Usage};
pub use threads::Stop;

//! A driver for the switchgear port that works a relay over Modbus TCP. It has been tried only on simulated relays.
//!
//! Everywhere but at the port itself, side A is the relay's source terminal and side B its load terminal.

mod block;
mod driver;
mod error;
mod latches;
mod map;
mod point;
mod relay;
mod sample;
mod saver;
mod session;
mod setup;
mod store;
mod watch;

pub use driver::Driver;
pub use error::Error;
pub use setup::{Settings, commission, end_move};

//! The switchgear port: one page of shared memory between a controller and the program that drives its switch.
//!
//! Readings and commands both live in the page, so neither can be lost. A doorbell datagram only says "look".
//! docs/developers/switchgear-port.md gives the layout and the rules.

pub mod clock;
mod controller;
mod error;
mod gear;
mod page;
mod registers;

pub use controller::Port;
pub use error::Error;
pub use gear::{Gear, Lease, Progress};
pub use registers::DiskFault;

use larkspur_grid::Key;

const DOORBELL: u8 = 0xD0;

/// The datagram that either end sends the other after it has written to this switch's page.
pub fn doorbell(switch: Key) -> [u8; 7] {
    let [a, b, c, d, e, f] = switch.0;
    [DOORBELL, a, b, c, d, e, f]
}

/// The switch that a datagram rings for, if it is a doorbell.
pub fn rung_for(datagram: &[u8]) -> Option<Key> {
    Some(Key(datagram.strip_prefix(&[DOORBELL])?.try_into().ok()?))
}

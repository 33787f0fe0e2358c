//! DNP3 (IEEE 1815) in both roles. It has been tried against other stacks, but on no real relay.
//!
//! A [`Master`] and an [`Outstation`] do no I/O and read no clock. Bytes and the time go in through `handle_*`, and
//! bytes, deadlines and news come out through `poll_*`. Every queue is bounded. [`mod@line`] carries either over TCP,
//! TLS or a serial line.
//!
//! Secure Authentication, file transfer, data sets, freezes and analog commands are left out.

mod control;
pub mod line;
pub mod master;
pub mod outstation;
mod point;
mod wire;

pub use control::{Action, Control, Status};
pub use larkspur_mesh::Time;
pub use master::Master;
pub use outstation::Outstation;
pub use point::{Class, DoubleBit, Flags, Kind, Measurement, PointId, Stamp, Value};
pub use wire::{AddressError, Addresses, Iin, Noise, ParseError};

/// What a line needs of either role.
pub trait Station {
    /// Takes bytes from the line, cut anywhere.
    fn handle_bytes(&mut self, now: Time, bytes: &[u8]);

    /// Does what has come due. It is harmless to call it early.
    fn handle_timeout(&mut self, now: Time);

    /// Bytes for the line. They count as sent at `now`, so ask only when the line can take them.
    fn poll_transmit(&mut self, now: Time) -> Option<Vec<u8>>;

    /// When to call [`Station::handle_timeout`] and [`Station::poll_transmit`] next. Any other call may change it.
    fn poll_timeout(&self) -> Option<Time>;
}

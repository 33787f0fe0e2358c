//! A driver for the switchgear port that works a relay over DNP3. It has been tried only on simulated relays.
//!
//! A relay forgets an event once it is confirmed, so the driver first copies it to a spool of its own. That makes
//! the queue a log, which `larkspur-driver` plays as it does any other. See journal/dnp3-driver.md.

mod connection;
mod exchange;
mod link;
mod map;
mod point;
mod spool;

pub use link::{Link, Options, Route};

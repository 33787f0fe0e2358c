//! The operator's protocol: questions and orders to one controller, in authenticated datagrams.
//!
//! A request counts only with a recent ticket from the controller's present life, and an order's id is on disk
//! before the order is acted on. So a recorded datagram is of no use, and a repeated order acts once.

mod client;
mod dating;
mod desk;
mod forwarder;
mod messages;
mod repeat;
mod roster;
mod switchboard;
#[cfg(test)]
mod tests;
mod wire;

pub use crate::contact::Contact;
pub use crate::operator_name::OperatorName;
pub use client::{Client, caller_address};
pub use dating::FirstAsked;
pub(crate) use desk::{Caller, Desk};
pub use forwarder::Forwarder;
pub use messages::{Answer, KnownOrder, NeighbourStatus, Outcome, Request, SideStatus, Status, ViewAnswer};
pub use repeat::GivenId;
pub use roster::{ROSTER_FILE, Roster};
pub use switchboard::{CallId, Switchboard};
pub(crate) use wire::is_call;
pub use wire::is_reply;

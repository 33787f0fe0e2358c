//! The operator's protocol: questions and orders to one controller, in authenticated datagrams.
//!
//! A request counts only with a recent ticket from the controller's present life, and an order's id is on disk
//! before the order is acted on. So a recorded datagram is of no use, and a repeated order acts once.

mod client;
mod dating;
mod error;
pub mod fleet;
mod forwarder;
mod happening;
mod history;
pub mod inquiry;
mod messages;
mod name;
mod operation;
mod outlets;
pub mod record;
mod repeat;
mod roster;
pub mod seal;
mod subscription;
mod switchboard;
pub mod watch;
pub mod wire;

pub use client::{Client, caller_address};
pub use dating::FirstAsked;
pub use error::Error;
pub use forwarder::Forwarder;
pub use happening::{Annals, Ending, Happening, LONGEST_UNLOGGED_LAPSE, Standing, What};
pub use history::{Change, History, Signs, Update};
pub use larkspur_files::{Badge, Contact, Role};
pub use messages::{
    Answer, GuardsGiven, Hail, KnownOrder, NeighbourStatus, Outcome, Request, SideStatus, Status, Stops,
    Survey, ViewAnswer,
};
pub use name::{Giver, OperatorName};
pub use operation::{Operation, Why};
pub use outlets::Outlets;
pub use repeat::GivenId;
pub use roster::{GRID_FILE, ROSTER_FILE, Roster};
pub use subscription::{Gist, Meters, Seen, Subscribers, Watcher};
pub use switchboard::{CallId, Switchboard};

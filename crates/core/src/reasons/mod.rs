//! Why a section is dark.

pub mod account;
pub mod explain;
mod search;
mod sightings;
mod teller;
mod waits;

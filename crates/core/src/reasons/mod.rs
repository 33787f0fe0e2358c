//! Why a section is dark.

pub mod account;
pub mod explain;
mod obstacles;
mod prior;
mod search;
mod sightings;
mod silence;
mod teller;
mod waits;

//! Why a section is dark.

pub mod account;
pub mod explain;
mod waits;

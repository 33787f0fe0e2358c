//! Searches for broken promises in the simulator: the seeded swarm, the crash sweep and the hard cases.

pub mod cases;
mod findings;
mod luck;
mod remedy;
mod shrink;
pub mod swarm;
pub mod sweep;
mod threads;
mod trial;

pub use findings::{Example, Findings};
pub use luck::Luck;
pub use remedy::try_presumed_reasons;
pub use shrink::shrink;
pub use threads::with_threads;
pub use trial::{Failure, Flaw, Gravity, Outcome, Trial};

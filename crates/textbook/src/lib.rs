//! The poll, lock and close protocol that Larkspur is measured against. It runs only in the simulator.
//!
//! A fault is located and isolated in one hop. Each open switch beside a dark island works out the same plan from
//! its view. One that has a part in it polls its region and its backup, locks them, and closes.
//!
//! It knows nothing of restarts, impedances or phases, and refuses hot-line tags, automation off and
//! returns to normal.

mod attempt;
mod capacity;
mod cells;
mod limit;
mod mechanism;
mod orders;
mod picture;
mod plan;
mod polls;
mod protocol;
mod refusal;
mod words;

pub use protocol::Poller;

/// Polls, then locks: two round trips.
pub type Textbook = Poller<true>;
/// Trusts its view in place of the first poll, and locks at once: one round trip.
pub type OnePass = Poller<false>;

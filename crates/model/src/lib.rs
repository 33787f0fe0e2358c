//! A model checker that drives the field program's own protocol, with no network or timing beneath it.
//!
//! | module | job |
//! | --- | --- |
//! | `grids`, `arena` | a small grid with its slices and links |
//! | `moves`, `world`, `station`, `shared` | the state, and all that can happen to it |
//! | `schedule` | the default next move, and the alternatives |
//! | `judge` | the promises, tested on the plant's truth |
//! | `search`, `plot`, `walk` | every run within a bound; every timing of one run; long random runs |
//! | `script`, `findings` | replaying, shrinking and telling a counterexample |

mod arena;
mod findings;
mod grids;
mod judge;
mod moves;
mod plot;
mod schedule;
mod script;
mod search;
mod shared;
mod station;
mod walk;
mod world;

pub use findings::Findings;
pub use grids::Grids;
pub use judge::Promise;
pub use plot::Plot;
pub use search::{Bound, search};
pub use walk::walk;

use arena::Arena;
use std::hash::{BuildHasher, Hash};

fn fingerprint(value: &impl Hash) -> u64 {
    foldhash::quality::FixedState::with_seed(0).hash_one(value)
}

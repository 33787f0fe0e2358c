//! Generates utilities and storms. The same seed always gives the same file.

mod dice;
mod lines;
mod small;
mod solar;
mod storm;
mod utility;

pub use small::small_grid;
pub use storm::{Contest, Gust, Storm, StormSpec, add_bypasses, long_storm, mixed_storm, storm};
pub use utility::{UtilitySpec, utility};

/// The contest that a utility is built with, and that a storm looks for: three such islands, and one such backup.
const CONTEST_ISLAND_KW: f64 = 2000.0;
const CONTEST_SPARE_KW: f64 = 4000.0;

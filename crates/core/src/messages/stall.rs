//! What holds up a close that has had neither its key and allowance nor a denial.

use super::why::Why;
use larkspur_grid::Key;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stall {
    For(Why),
    /// This open switch holds the island's free key, and is itself waiting to join another dark island.
    Behind(Key),
}

impl Stall {
    pub fn cause(self) -> Option<Why> {
        if let Stall::For(why) = self { Some(why) } else { None }
    }
}

//! Making switching orders, and carrying them out.
//!
//! | module | job |
//! | --- | --- |
//! | `restore` | The holder of a dark island's free key makes a switching order from its view |
//! | `cede` | A switch that restores load makes room for other dark islands, before its close or just after |
//! | `execute` | Carries out every switching order: prepare, open, move the key, close |
//! | `lateness` | Leaves a switch open for a minute after a move of it was overdue, beside load above its plan |
//! | `offer` | What a tie tells planners that it could give |
//! | `stall` | What holds up a close that is waiting |

mod awaited;
pub mod cede;
pub mod execute;
pub mod lateness;
pub mod offer;
pub mod restore;
mod stall;
mod waits;

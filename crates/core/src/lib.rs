//! Restoration: what a controller asks of its interlock. It has no clock, socket or file of its own.
//!
//! Views plan; the interlock permits. Each part below reads a `Situation` and makes requests, so a mistake here can
//! cost time but can't close a switch unsafely.
//!
//! | module | job |
//! | --- | --- |
//! | `liveness` | Gives up members that don't answer |
//! | `reclosing` | Counts protection's shots, to know when it has locked out |
//! | `flags` | Waits where a sensor may have missed a fault current, or the voltage that ends its record |
//! | `isolate` | Opens the boundary of a section that is faulted, or can't be shown not to be |
//! | `sensors` | Tells the operators of a sensor that is wrong |
//! | `restore`, `plan` | The holder of a dark island's free key makes a switching order from its view |
//! | `cede` | A switch that restores load makes room for other dark islands, before its close or just after |
//! | `execute` | Carries out every switching order: prepare, open, move the key, close |
//! | `detour` | Carries grants and permits round a silent controller |
//! | `escrow` | Holds a feeder's spare capacity near its ties |
//! | `unplanned`, `overload` | Books load that exceeds its plan, and gives up picked-up load if it must |
//! | `offer` | What a tie tells planners that it could give |
//! | `orders` | Turns operators' orders into requests and goals, and answers them |
//! | `account`, `explain`, `publish` | Refusals, and the record that goes into every view |
//!
//! `healer` runs them in turn. `signal` and `record` are what is sent, and `waits` has every wait.

mod account;
mod cede;
mod clock;
mod detour;
mod escrow;
mod execute;
mod explain;
mod flags;
mod healer;
mod isolate;
mod late_hold;
mod liveness;
mod offer;
mod orders;
mod overload;
mod patience;
mod plan;
mod publish;
mod reclosing;
mod record;
mod restore;
mod sensors;
mod signal;
mod situation;
mod unplanned;
mod waits;
mod why;

pub use healer::Healer;
pub use record::Detail;
pub use signal::{Letter, Signal};

//! When an outage counts, and when a switch opens of its own accord.
//!
//! | module | job |
//! | --- | --- |
//! | `reclosing` | Counts protection's shots, to know when it has locked out |
//! | `flags` | Waits where a sensor may have missed a fault current, or the voltage that ends its record |
//! | `isolate` | Opens the boundary of a section that is faulted, or can't be shown not to be |
//! | `late_hold` | Opens to keep a section dark that was held after its key had left |
//! | `sensors` | Tells the operators of a sensor that is wrong |

pub mod flags;
pub mod isolate;
pub mod late_hold;
pub mod leave;
pub mod reclosing;
pub mod sensors;
mod waits;

//! When a switch opens of its own accord, and what is wrong with its sensors.
//!
//! | module | job |
//! | --- | --- |
//! | `isolate` | Opens the boundary of a section that is faulted, or can't be shown not to be |
//! | `late_hold` | Opens to keep a section dark that was held after its key had left |
//! | `sensors` | Tells the operators of a sensor that is wrong |
//! | `slow` | Opens in the place of a switch that isolates too slowly |

pub mod isolate;
pub mod late_hold;
pub mod sensors;
pub mod slow;
pub mod suspicion;

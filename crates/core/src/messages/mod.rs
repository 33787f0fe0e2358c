//! What controllers tell each other, and put in their records.

pub mod automation;
pub mod load;
pub mod origin;
pub mod record;
pub mod signal;
pub mod stall;
pub mod why;

//! What controllers tell each other, and put in their records.

pub mod automation;
pub mod jam;
pub mod load;
pub mod origin;
pub mod presumption;
pub mod record;
pub mod signal;
pub mod stall;
pub mod why;

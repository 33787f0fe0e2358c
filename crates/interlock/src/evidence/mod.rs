//! What is known of a line: its voltage, the fault currents that it has carried, and why it went dark.

pub mod alibi;
pub mod announcement;
pub mod fall_at_trip;
pub mod fault;
pub mod held_up;
pub mod interruption;
pub mod island;
pub mod memo;
pub mod tally;
pub mod timing;
pub mod undated;
pub mod voltage;

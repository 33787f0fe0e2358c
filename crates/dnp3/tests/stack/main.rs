//! Both roles in virtual time, and the lines on loopback. `../interop/` tries them against other stacks.

mod arbitrary;
mod bad_line;
mod framing;
mod fuzz;
mod lines;
mod link;
mod master_commands;
mod master_events;
mod outstation_commands;
mod outstation_reads;
mod revocations;
mod scripted;

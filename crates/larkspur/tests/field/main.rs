//! The field program as a utility runs it: from provisioned folders, with no launcher and no relay.

mod bad_datagrams;
mod disks;
mod gateway;
mod lost_latches;
mod modbus;
mod orders;
mod questions;
mod rack;
mod real_switchgear;
mod repairs;
mod repeats;
mod rolling_change;
mod sections;
mod switchgear;
mod system_calls;

//! The drivers alone, for a pole. Its package installs this program as `larkspur`, so the manual's commands work there.

use clap::Parser;
use larkspur::commands::{dnp3, modbus};
use larkspur_node::memory::{ExitWhenFull, keep_one_arena};
use std::alloc::System;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: ExitWhenFull<System> = ExitWhenFull(System);

/// Larkspur's drivers, for a pole. The other commands are in the control room's `larkspur`.
#[derive(Parser)]
#[command(name = "larkspur", version)]
enum Command {
    /// Drive a controller's switchgear through a relay, over DNP3
    Dnp3(Box<dnp3::Args>),
    /// Drive a controller's switchgear through a relay, over Modbus TCP
    Modbus(Box<modbus::Args>),
}

fn main() -> ExitCode {
    keep_one_arena();
    larkspur::finish(match Command::parse() {
        Command::Dnp3(args) => dnp3::run(*args),
        Command::Modbus(args) => modbus::run(*args),
    })
}

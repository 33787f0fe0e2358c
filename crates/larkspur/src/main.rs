//! The `larkspur` command line.

use clap::Parser;
use larkspur::commands;
use larkspur_node::memory::{ExitWhenFull, keep_one_arena};
use std::process::ExitCode;

/// It asks for huge pages, which spare a large simulation most of its address-translation misses.
#[global_allocator]
static ALLOCATOR: ExitWhenFull<mimalloc::MiMalloc> = ExitWhenFull(mimalloc::MiMalloc);

/// Masterless self-healing for distribution feeders.
///
/// Exit status: 0 every promise held, 1 one did not, 2 bad input or the run could not be made.
#[derive(Parser)]
#[command(name = "larkspur", version)]
enum Command {
    /// Run a storm on real processes and tell what happened
    Demo(commands::demo::Args),
    /// Run a scenario with one process for each controller, and check it
    Run(commands::run::Args),
    /// Run a scenario in virtual time, and check it
    Sim(commands::sim::Args),
    /// Judge a trace against every promise
    Check(commands::check::Args),
    /// Turn a utility's network model into a grid file
    Import(commands::import::Args),
    /// Make up a utility, or a storm for one
    Generate(commands::generate::Args),
    /// Fault each section in turn and rank the weak spots
    Study(commands::study::Args),
    /// Start a grid that stays up, strike it and stop it
    Cluster(commands::cluster::Args),
    /// Question the fleet or one controller, or give an order
    Ask(commands::ask::Args),
    /// Serve the dispatcher's page for a fleet
    Console(commands::console::Args),
    /// Serve a substation to SCADA
    Gateway(commands::gateway::Args),
    /// Drive a controller's switchgear through a relay, over DNP3
    Dnp3(commands::dnp3::Args),
    /// Drive a controller's switchgear through a relay, over Modbus TCP
    Modbus(commands::modbus::Args),
    /// Write each controller's folder
    Provision(commands::provision::Args),
    /// Issue and revoke operators' keys, revoke a stolen controller, and rotate the secrets
    Keys(commands::keys::Args),
    /// Start and stop controllers on this machine for a lab on another
    Host(commands::host::Args),
    /// Search for broken promises: random runs, a crash at every point, and the hard cases
    Verify(commands::verify::Args),
    /// Measure the published figures
    Bench(commands::bench::Args),
}

fn main() -> ExitCode {
    keep_one_arena();
    larkspur::finish(match Command::parse() {
        Command::Demo(args) => commands::demo::run(args),
        Command::Run(args) => commands::run::run(args),
        Command::Sim(args) => commands::sim::run(args),
        Command::Check(args) => commands::check::run(args),
        Command::Import(args) => commands::import::run(args),
        Command::Generate(args) => commands::generate::run(args),
        Command::Study(args) => commands::study::run(args),
        Command::Cluster(args) => commands::cluster::run(args),
        Command::Ask(args) => commands::ask::run(args),
        Command::Console(args) => commands::console::run(args),
        Command::Gateway(args) => commands::gateway::run(args),
        Command::Dnp3(args) => commands::dnp3::run(args),
        Command::Modbus(args) => commands::modbus::run(args),
        Command::Provision(args) => commands::provision::run(args),
        Command::Keys(args) => commands::keys::run(args),
        Command::Host(args) => commands::host::run(args),
        Command::Verify(args) => commands::verify::run(args),
        Command::Bench(args) => commands::bench::run(args),
    })
}

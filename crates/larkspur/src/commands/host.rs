use crate::output::print_line;
use larkspur_rig::{AccessKey, Host, Stop, field_program};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// The folder for the controllers' disks
    #[arg(long, value_name = "DIR", required_unless_present = "new_key", requires = "key")]
    dir: Option<PathBuf>,
    /// Only a lab with a copy of this key file is obeyed
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// TCP from the lab, and UDP from the other hosts
    #[arg(long, value_name = "NAME:PORT", default_value = "127.0.0.1:7400", value_parser = super::run::resolve)]
    listen: SocketAddr,
    /// Write a new key file and exit
    #[arg(long, value_name = "FILE", exclusive = true)]
    new_key: Option<PathBuf>,
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    if let Some(path) = args.new_key {
        AccessKey::random().write(&path)?;
        print_line(format_args!("Wrote {}. Give the lab and each host a copy.", path.display()))?;
    } else if let Some((dir, key)) = args.dir.zip(args.key) {
        let host = Host::bind(args.listen, AccessKey::read(&key)?, &dir, field_program()?)?;
        let stop = Stop::on_signals()?;
        print_line(format_args!("Listening on {}", host.address()))?;
        host.serve(&stop, |line| drop(print_line(line)))?;
    }
    Ok(ExitCode::SUCCESS)
}

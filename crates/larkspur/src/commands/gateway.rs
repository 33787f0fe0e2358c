use crate::output::print_line;
use larkspur_operator::Roster;
use larkspur_scada::{Gateway, Settings, Timers};
use miette::IntoDiagnostic;
use std::net::{AddrParseError, IpAddr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Args {
    /// A running cluster's directory, or a provisioned fleet's
    dir: PathBuf,
    /// The substation, by the id of its source
    source: String,
    /// The point list (CSV). If it exists, its addresses are kept and new points are added
    #[arg(long, value_name = "FILE")]
    points: PathBuf,
    /// The TCP address for masters to connect to
    #[arg(long, default_value = "127.0.0.1:2404", value_name = "ADDRESS")]
    listen: SocketAddr,
    /// The station's common address
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = clap::value_parser!(u16).range(1..0xFFFF))]
    common_address: u16,
    /// Take select-before-operate commands from the master at this address. May be repeated
    #[arg(long, value_name = "IP")]
    commands_from: Vec<IpAddr>,
    /// Addresses that one master and its standbys use, and no other client. It is then sent fewer events twice. May be repeated
    #[arg(long, value_name = "IP,IP", value_parser = addresses)]
    same_master: Vec<Addresses>,
    /// How often each controller is asked
    #[arg(long, default_value_t = 1000, value_name = "MS", value_parser = clap::value_parser!(u64).range(50..=60_000))]
    poll_ms: u64,
    /// How long a master may take to acknowledge a frame or a test. It must exceed the master's t2
    #[arg(long, default_value_t = 15, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=255))]
    t1: u64,
    /// How long a connection may be idle before it is tested
    #[arg(long, default_value_t = 20, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=172_800))]
    t3: u64,
    /// The most frames that may await a master's acknowledgement. It must be at least the master's w
    #[arg(long, default_value_t = 12, value_name = "FRAMES", value_parser = clap::value_parser!(u16).range(1..=32_767))]
    k: u16,
}

/// An alias, since clap would take a nested `Vec` for one value in each occurrence.
type Addresses = Vec<IpAddr>;

fn addresses(list: &str) -> Result<Addresses, AddrParseError> {
    list.split(',').map(|address| Ok(address.trim().parse::<IpAddr>()?.to_canonical())).collect()
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let Args { dir, source, points, listen, common_address, commands_from, same_master, poll_ms, t1, t3, k } =
        args;
    let poll_period = Duration::from_millis(poll_ms);
    let timers = Timers { k, t1: Duration::from_secs(t1), t3: Duration::from_secs(t3) };
    let settings = Settings {
        source,
        listen,
        common_address,
        point_list: points,
        commands_from,
        same_masters: same_master,
        poll_period,
        timers,
    };
    let gateway = Gateway::new(&Roster::read(&dir).into_diagnostic()?, settings).into_diagnostic()?;
    print_line(format_args!("Serving IEC 60870-5-104 on {}", gateway.address().into_diagnostic()?))?;
    let Err(error) = gateway.run();
    Err(error).into_diagnostic()
}

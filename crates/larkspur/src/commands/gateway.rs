use crate::output::print_line;
use larkspur_dnp3::line::{Protection, TlsFiles, TlsServer, read_certificate};
use larkspur_grid::Label;
use larkspur_scada::{Gateway, Identity, Protocol, Settings, Timers};
use miette::{IntoDiagnostic, ensure};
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
    /// What the masters speak
    #[arg(long, value_enum, default_value_t = Spoken::Iec104)]
    protocol: Spoken,
    /// The TCP address for masters to connect to [default: 127.0.0.1, with port 2404, or 20000 for DNP3, or 19999 with TLS]
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// The holder of the tags that masters hang. They can lift no other's
    #[arg(long, default_value = "SCADA", value_name = "NAME")]
    tag_holder: Label,
    /// Take select-before-operate commands from the master at this address. May be repeated
    #[arg(long, value_name = "IP")]
    commands_from: Vec<IpAddr>,
    // It spares a master the repeats after a reconnection or a changeover. It is off because a wrong list lets another
    // client take a master's events. Turn it on once the masters' addresses are fixed. See journal/events-that-wait.md.
    /// Addresses that one master and its standbys use, and no other client. It is then sent fewer events twice. May be repeated
    #[arg(long, value_name = "IP,IP", value_parser = addresses)]
    same_master: Vec<Addresses>,
    /// How often each controller is asked
    #[arg(long, default_value_t = 1000, value_name = "MS", value_parser = clap::value_parser!(u64).range(50..=60_000))]
    poll_ms: u64,
    #[command(flatten)]
    iec104: Iec104,
    #[command(flatten)]
    dnp3: Dnp3,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Spoken {
    Iec104,
    Dnp3,
}

#[derive(clap::Args, Default, PartialEq)]
#[command(next_help_heading = "IEC 60870-5-104")]
struct Iec104 {
    /// The station's common address [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..0xFFFF))]
    common_address: Option<u16>,
    /// How long a master may take to acknowledge a frame or a test. It must exceed the master's t2 [default: 15]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=255))]
    t1: Option<u64>,
    /// How long a connection may be idle before it is tested [default: 20]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=172_800))]
    t3: Option<u64>,
    /// The most frames that may await a master's acknowledgement. It must be at least the master's w [default: 12]
    #[arg(long, value_name = "FRAMES", value_parser = clap::value_parser!(u16).range(1..=32_767))]
    k: Option<u16>,
}

#[derive(clap::Args, Default, PartialEq)]
#[command(next_help_heading = "DNP3")]
struct Dnp3 {
    /// The outstation's link address. A master may have any other [default: 10]
    #[arg(long, value_name = "N")]
    link_address: Option<u16>,
    // It saves half a poll period on each event. It is off because it needs the master's addresses, and shows that
    // master a restart at each connection. Turn it on for a master that polls seldom.
    // See journal/scada-in-two-protocols.md.
    /// Let the master with these IP and link addresses turn on unsolicited responses. May be repeated
    #[arg(long, value_name = "IP=LINK", value_parser = both_addresses)]
    unsolicited_to: Vec<(IpAddr, u16)>,
    /// Use TLS, with these PEM files: the authority that signs masters' certificates, and the gateway's certificate and key
    #[arg(long, num_args = 3, action = clap::ArgAction::Set, value_names = ["AUTHORITY", "CERTIFICATE", "KEY"])]
    tls: Vec<PathBuf>,
    /// Take commands from the master that has this certificate. May be repeated
    #[arg(long, value_name = "FILE", requires = "tls")]
    commands_from_certificate: Vec<PathBuf>,
    // It serves masters that have no TLS. It is off because a forged command can close a switch. Turn it on only inside
    // a VPN or on a closed network. See journal/scada-in-two-protocols.md.
    /// Listen beyond loopback with no TLS. Anyone on that network can then read and forge messages
    #[arg(long, conflicts_with = "tls")]
    plain_text: bool,
}

/// An alias, since clap would take a nested `Vec` for one value in each occurrence.
type Addresses = Vec<IpAddr>;

fn addresses(list: &str) -> Result<Addresses, AddrParseError> {
    list.split(',').map(|address| Ok(address.trim().parse::<IpAddr>()?.to_canonical())).collect()
}

fn both_addresses(text: &str) -> Result<(IpAddr, u16), &'static str> {
    let parse =
        |(host, link): (&str, &str)| Some((host.parse::<IpAddr>().ok()?.to_canonical(), link.parse().ok()?));
    text.split_once('=').and_then(parse).ok_or("give an IP address and a link address, such as 127.0.0.1=1")
}

impl Iec104 {
    fn protocol(&self) -> Protocol {
        let [t1, t3] = [self.t1.unwrap_or(15), self.t3.unwrap_or(20)].map(Duration::from_secs);
        let timers = Timers { k: self.k.unwrap_or(12), t1, t3 };
        Protocol::Iec104 { common_address: self.common_address.unwrap_or(1), timers }
    }
}

impl Dnp3 {
    fn protocol(&self) -> miette::Result<Protocol> {
        let protection = match <[PathBuf; 3]>::try_from(self.tls.clone()) {
            Ok([trusted, certificate, key]) => {
                Protection::Tls(TlsServer::new(&TlsFiles { trusted, certificate, key }).into_diagnostic()?)
            }
            Err(_) if self.plain_text => Protection::PlainTextAnywhere,
            Err(_) => Protection::Loopback,
        };
        Ok(Protocol::Dnp3 {
            link_address: self.link_address.unwrap_or(10),
            protection,
            unsolicited: self.unsolicited_to.clone(),
        })
    }
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let (name, port, protocol) = match args.protocol {
        Spoken::Iec104 => {
            ensure!(args.dnp3 == Dnp3::default(), "DNP3's options need --protocol dnp3; see --help");
            ("IEC 60870-5-104", 2404, args.iec104.protocol())
        }
        Spoken::Dnp3 => {
            ensure!(
                args.iec104 == Iec104::default(),
                "--common-address, --t1, --t3 and --k are not for DNP3"
            );
            ("DNP3", if args.dnp3.tls.is_empty() { 20000 } else { 19999 }, args.dnp3.protocol()?)
        }
    };
    let mut commanders =
        Vec::from_iter(args.commands_from.iter().map(|it| Identity::Address(it.to_canonical())));
    for file in &args.dnp3.commands_from_certificate {
        commanders.push(Identity::Certificate(read_certificate(file).into_diagnostic()?));
    }
    let settings = Settings {
        source: args.source,
        listen: args.listen.unwrap_or(([127, 0, 0, 1], port).into()),
        point_list: args.points,
        commanders,
        same_masters: args.same_master,
        tag_holder: args.tag_holder,
        poll_period: Duration::from_millis(args.poll_ms),
    };
    let gateway = Gateway::new(&args.dir, protocol, settings).into_diagnostic()?;
    print_line(format_args!("Serving {name} on {}", gateway.address()))?;
    let Err(error) = gateway.run();
    Err(error).into_diagnostic()
}

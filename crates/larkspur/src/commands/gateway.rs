use crate::output::print_line;
use larkspur_dnp3::line::{self, Protection, RevocationFiles, TlsFiles, TlsServer, read_certificate};
use larkspur_grid::Label;
use larkspur_scada::{Commander, Gateway, Identity, Masters, NamedMaster, Protocol, Settings, Timers};
use miette::{IntoDiagnostic, WrapErr, bail, ensure};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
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
    /// The TCP address for masters to connect to [default: 127.0.0.1, with port 2404, or 19998 with TLS; for DNP3 20000, or 19999 with TLS]
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// The file that keeps the events until the masters have had them [default: the point list's name and .events]
    #[arg(long, value_name = "FILE")]
    events: Option<PathBuf>,
    /// Name a master, by the IP addresses or certificate files that only it and its standbys use. It is then sent each
    /// event once, and hangs tags in that name. May be repeated
    #[arg(long, alias = "same-master", value_name = "NAME=WHO,WHO")]
    master: Vec<String>,
    /// The holder of the tags that a master with no name hangs. It can lift no other's
    #[arg(long, default_value = "SCADA", value_name = "NAME")]
    tag_holder: Label,
    /// Take select-before-operate commands from the master with this name, or at this IP address. May be repeated
    #[arg(long, value_name = "WHO")]
    commands_from: Vec<String>,
    /// How often each controller is asked
    #[arg(long, default_value_t = 1000, value_name = "MS", value_parser = clap::value_parser!(u64).range(50..=60_000))]
    poll_ms: u64,
    #[command(flatten)]
    security: Security,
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
}

#[derive(clap::Args)]
#[command(next_help_heading = "TLS")]
struct Security {
    /// Use TLS, with these PEM files: the authority that signs masters' certificates, and the gateway's certificate and key
    #[arg(long, num_args = 3, action = clap::ArgAction::Set, value_names = ["AUTHORITY", "CERTIFICATE", "KEY"])]
    tls: Vec<PathBuf>,
    /// The authority's list of revoked certificates (PEM or DER). A change takes effect within a second
    #[arg(long, value_name = "FILE", requires = "tls")]
    revoked: Option<PathBuf>,
    /// Take commands from the master that has this certificate. May be repeated
    #[arg(long, value_name = "FILE", requires = "tls")]
    commands_from_certificate: Vec<PathBuf>,
    // It serves masters that have no TLS. It is off because a forged command can close a switch. Turn it on only inside
    // a VPN or on a closed network. See journal/scada-in-two-protocols.md.
    /// Listen beyond loopback with no TLS. Anyone on that network can then read and forge messages
    #[arg(long, conflicts_with = "tls")]
    plain_text: bool,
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
    fn protocol(&self) -> Protocol {
        Protocol::Dnp3 {
            link_address: self.link_address.unwrap_or(10),
            unsolicited: self.unsolicited_to.clone(),
        }
    }
}

impl Security {
    fn protection(&self, event_file: &Path) -> miette::Result<Protection> {
        let Ok([trusted, certificate, key]) = <[PathBuf; 3]>::try_from(self.tls.clone()) else {
            return Ok(if self.plain_text { Protection::PlainTextAnywhere } else { Protection::Loopback });
        };
        let kept = event_file.with_added_extension("revoked");
        let revocations = self.revoked.clone().map(|published| RevocationFiles { published, kept });
        let server = TlsServer::new(&TlsFiles { trusted, certificate, key }, revocations);
        server.map(Protection::Tls).into_diagnostic()
    }
}

impl Args {
    fn masters(&self) -> miette::Result<Masters> {
        let mut named = Vec::new();
        for text in &self.master {
            named.push(self.named_master(text).wrap_err_with(|| format!("--master {text}"))?);
        }
        let mut commanders = Vec::new();
        for who in &self.commands_from {
            commanders.push(match address(who) {
                Some(address) => Commander::Showing(address),
                None => Commander::Named(who.parse().into_diagnostic().wrap_err("--commands-from")?),
            });
        }
        for file in &self.security.commands_from_certificate {
            commanders.push(Commander::Showing(certificate(file)?));
        }
        Masters::new(named, commanders, self.tag_holder).into_diagnostic()
    }

    /// Without a name, its first address keeps its place, and it has the common holder.
    fn named_master(&self, text: &str) -> miette::Result<NamedMaster> {
        let (name, list) = text.split_once('=').map_or((None, text), |(name, list)| (Some(name), list));
        let list = Vec::from_iter(list.split(',').map(str::trim));
        let mut identities = Vec::new();
        for who in &list {
            identities.push(match address(who) {
                Some(address) => address,
                None => {
                    ensure!(
                        !self.security.tls.is_empty(),
                        "{who:?} is no IP address, and a certificate needs --tls"
                    );
                    certificate(Path::new(who))?
                }
            });
        }
        ensure!(name.is_some() || address(list[0]).is_some(), "give the master a name, as in East={text}");
        let label: Label = name.unwrap_or(list[0]).parse().into_diagnostic()?;
        let holder = if name.is_some() { label } else { self.tag_holder };
        Ok(NamedMaster { name: label, holder, identities })
    }
}

fn address(text: &str) -> Option<Identity> {
    text.parse::<IpAddr>().ok().map(|address| Identity::Address(address.to_canonical()))
}

fn certificate(file: &Path) -> miette::Result<Identity> {
    read_certificate(file).map(Identity::Certificate).into_diagnostic()
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let has_tls = !args.security.tls.is_empty();
    let (name, port, protocol) = match args.protocol {
        Spoken::Iec104 => {
            ensure!(args.dnp3 == Dnp3::default(), "DNP3's options need --protocol dnp3; see --help");
            ("IEC 60870-5-104", if has_tls { 19998 } else { 2404 }, args.iec104.protocol())
        }
        Spoken::Dnp3 => {
            ensure!(
                args.iec104 == Iec104::default(),
                "--common-address, --t1, --t3 and --k are not for DNP3"
            );
            ("DNP3", if has_tls { 19999 } else { 20000 }, args.dnp3.protocol())
        }
    };
    let event_file = args.events.clone().unwrap_or_else(|| args.points.with_added_extension("events"));
    let settings = Settings {
        masters: args.masters()?,
        protection: args.security.protection(&event_file)?,
        source: args.source,
        listen: args.listen.unwrap_or(([127, 0, 0, 1], port).into()),
        event_file,
        point_list: args.points,
        poll_period: Duration::from_millis(args.poll_ms),
    };
    let gateway = match Gateway::new(&args.dir, protocol, settings) {
        Err(error @ larkspur_scada::Error::Line(line::Error::NeedsTls(_))) => {
            bail!(help = "Give --tls, or --plain-text inside a VPN or on a closed network.", "{error}")
        }
        gateway => gateway.into_diagnostic()?,
    };
    print_line(format_args!("Serving {name} on {}", gateway.address()))?;
    let Err(error) = gateway.run();
    Err(error).into_diagnostic()
}

use super::driver::{self, LinkArgs};
use larkspur_dnp3::Addresses;
use larkspur_dnp3::line::{RevocationFiles, SerialParity, SerialSettings, TlsClient, TlsFiles};
use larkspur_dnp3_driver::{Link, Options, Route};
use larkspur_driver::Connect;
use miette::IntoDiagnostic;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

pub use driver::run;

pub type Args = driver::Args<Dnp3>;

#[derive(clap::Args)]
pub struct Dnp3 {
    /// The relay's address, for TCP or TLS
    #[arg(long, value_name = "IP:PORT", required_unless_present = "device", conflicts_with = "device")]
    relay: Option<SocketAddr>,
    /// The relay's DNP3 address
    #[arg(long, value_name = "N")]
    outstation: u16,
    /// The DNP3 address that the relay knows this driver by. No other master may use it
    #[arg(long, value_name = "N")]
    master: u16,
    /// What this switch's relay has at the map's `serial` point
    #[arg(long, value_name = "TEXT")]
    serial: Option<String>,
    /// Use TLS, and trust the authorities in this PEM file
    #[arg(long, value_name = "FILE", conflicts_with = "device", requires_all = ["tls_certificate", "tls_key"])]
    tls_trust: Option<PathBuf>,
    /// The driver's own certificate
    #[arg(long, value_name = "FILE", conflicts_with = "device", requires = "tls_trust")]
    tls_certificate: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "FILE", conflicts_with = "device", requires = "tls_trust")]
    tls_key: Option<PathBuf>,
    /// The authority's list of revoked certificates (PEM or DER). A change takes effect within a second
    #[arg(long, value_name = "FILE", conflicts_with = "device", requires = "tls_trust")]
    tls_revoked: Option<PathBuf>,
    /// The name in the relay's certificate, if that is not its IP address
    #[arg(long, value_name = "NAME", conflicts_with = "device", requires = "tls_trust")]
    tls_name: Option<String>,
    /// The serial line to the relay, in place of --relay
    #[arg(long, value_name = "PATH")]
    device: Option<PathBuf>,
    /// The serial line's speed
    #[arg(long, value_name = "N", default_value_t = 9600, conflicts_with = "relay")]
    #[arg(value_parser = clap::value_parser!(u32).range(9600..))]
    baud: u32,
    /// The serial line's parity
    #[arg(long, default_value = "none", conflicts_with = "relay")]
    parity: Parity,
    /// The serial line has two stop bits
    #[arg(long, conflicts_with = "relay")]
    two_stop_bits: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Parity {
    None,
    Even,
    Odd,
}

impl Dnp3 {
    fn route(&self, state: &Path) -> miette::Result<Route> {
        if let Some(relay) = self.relay {
            let name = self.tls_name.clone().unwrap_or_else(|| relay.ip().to_string());
            let kept = state.join("revoked.der");
            let revocations = self.tls_revoked.clone().map(|published| RevocationFiles { published, kept });
            let tls = self.tls_files().map(|files| TlsClient::new(&files, &name, revocations));
            return Ok(Route::Network(relay, tls.transpose().into_diagnostic()?));
        }
        let parity = match self.parity {
            Parity::None => None,
            Parity::Even => Some(SerialParity::Even),
            Parity::Odd => Some(SerialParity::Odd),
        };
        let settings = SerialSettings { baud: self.baud, parity, two_stop_bits: self.two_stop_bits };
        Ok(Route::Serial(self.device.clone().expect("it is required without --relay"), settings))
    }

    fn tls_files(&self) -> Option<TlsFiles> {
        let (certificate, key) = (self.tls_certificate.clone()?, self.tls_key.clone()?);
        Some(TlsFiles { trusted: self.tls_trust.clone()?, certificate, key })
    }
}

impl LinkArgs for Dnp3 {
    const STATE: &'static str = "/var/lib/larkspur-dnp3";

    fn link(self, map: PathBuf, state: &Path, read_only: bool) -> miette::Result<impl Connect> {
        let addresses = Addresses::new(self.master, self.outstation).into_diagnostic()?;
        let (route, state) = (self.route(state)?, state.to_owned());
        Ok(Link::new(Options { route, addresses, serial: self.serial, map, state, read_only }))
    }
}

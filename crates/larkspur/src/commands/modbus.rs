use super::driver::{self, LinkArgs};
use larkspur_driver::Connect;
use larkspur_modbus::Link;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

pub use driver::run;

pub type Args = driver::Args<Modbus>;

#[derive(clap::Args)]
pub struct Modbus {
    #[arg(long, value_name = "IP:PORT")]
    relay: SocketAddr,
    /// The relay's Modbus unit identifier. Some relays answer only to 255
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = unit)]
    unit: u8,
    /// What this switch's relay has at the map's `serial` point
    #[arg(long, value_name = "N")]
    serial: Option<u32>,
    // It gives dated events, and shots too brief for a poll. It is off because it is a write where none was promised.
    // Turn it on once the relay's owner allows that write. See journal/a-log-on-trial.md.
    /// In a check or with --read-only, allow the one write that reading the log needs: that of its selection register
    #[arg(long)]
    read_log: bool,
}

fn unit(text: &str) -> Result<u8, String> {
    match text.parse() {
        Ok(0) => Err("unit 0 is the broadcast, which would work every relay behind a gateway".into()),
        parsed => parsed.map_err(|_| "a unit is a number from 1 to 255".into()),
    }
}

impl LinkArgs for Modbus {
    const STATE: &'static str = "/var/lib/larkspur-modbus";

    fn link(self, map: PathBuf, _state: &Path, read_only: bool) -> miette::Result<impl Connect> {
        Ok(Link::new(self.relay, self.unit, self.serial, map, self.read_log || !read_only))
    }
}

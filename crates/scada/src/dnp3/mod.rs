//! DNP3. Each connection has an outstation of its own, which is given the events that its master is owed.

pub mod link;
pub mod station;

use crate::gateway::Door;
use crate::kind::{Form, Kind};
use crate::masters::Master;
use crate::points::Numbering;
use crate::station::Terms;
use larkspur_dnp3::line::{Line, Stream};
use larkspur_dnp3::outstation::Config;
use larkspur_dnp3::{AddressError, Addresses};
use larkspur_operator::watch;
use std::collections::BTreeMap;
use std::net::IpAddr;

pub const NUMBERING: Numbering = Numbering {
    protocol: "DNP3",
    addresses: 0..=0xFFFF,
    series: |kind| types(kind)[0],
    type_names: |kind| types(kind).map(String::from),
    served_as,
};

fn types(kind: Kind) -> [&'static str; 2] {
    match kind.form() {
        Some(Form::Single | Form::Double) => ["binary_input", "class_1"],
        Some(Form::Code) => ["analog_input", "class_1"],
        Some(Form::Measurement) => ["analog_input", "class_2"],
        None => ["binary_output", ""],
    }
}

fn served_as(kind: Kind) -> Vec<Kind> {
    match kind {
        // Level 2 has no double bits.
        Kind::POSITION => Kind::CONTACTS.into(),
        // The overflow bit says so.
        Kind::Watched(watch::Kind::EventsLost) => Vec::new(),
        _ => vec![kind],
    }
}

pub struct Port {
    polled: Config,
    /// Such a master may connect and say nothing, so its link address must be known beforehand.
    unsolicited: BTreeMap<IpAddr, Config>,
}

impl Port {
    pub fn new(own: u16, unsolicited: &[(IpAddr, u16)]) -> Result<Self, AddressError> {
        let config = |master| Ok(Config { any_master: true, ..Config::new(Addresses::new(master, own)?) });
        let subscriber =
            |&(host, master): &(IpAddr, u16)| Ok((host, Config { unsolicited: true, ..config(master)? }));
        let unsolicited = unsolicited.iter().map(subscriber).collect::<Result<_, AddressError>>()?;
        // Any master's address will do, since the first poll replaces it.
        Ok(Self { polled: config(u16::from(own == 0))?, unsolicited })
    }
}

impl Door for Port {
    type Station = station::Station;

    async fn serve(&self, stream: Box<dyn Stream>, master: Master, terms: Terms<Self::Station>) {
        let config = self.unsolicited.get(&master.address).unwrap_or(&self.polled);
        link::serve(Line::over(stream), master, terms, config.clone()).await;
    }
}

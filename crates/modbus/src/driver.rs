//! The port's end: the page, its lease and the doorbell, through one connection after another.

use crate::error::{Error, Failure};
use crate::map::Map;
use crate::relay::Relay;
use crate::session::{POLL_EVERY, Session};
use crate::store::Store;
use larkspur_grid::{InputError, Key, Side};
use larkspur_mesh::{Command, Reading, Time};
use larkspur_node::clock::boottime;
use larkspur_node::folder::Folder;
use larkspur_node::port::{Gear, doorbell};
use std::convert::Infallible;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::Duration;

const RECONNECT_AFTER: Duration = Duration::from_millis(100);
/// Added to twice the switch's `operate_ms`. A move that takes longer has failed.
const TRAVEL_MARGIN: Duration = Duration::from_millis(500);

pub struct Settings {
    /// The controller's provisioned folder.
    pub folder: PathBuf,
    /// Where the latches are kept.
    pub state: PathBuf,
    pub map: PathBuf,
    pub relay: SocketAddr,
    pub unit: u8,
    /// The id of the section or source at the relay's source terminal.
    pub source_side: String,
    pub page: PathBuf,
}

/// Makes a new switch's latches: no hold, no tag, automation on.
pub fn commission(folder: &Path, state: &Path) -> Result<(), Error> {
    Ok(Store::create(state, &Folder::read(folder)?.links.id)?)
}

pub struct Driver {
    settings: Settings,
    map: Map,
    store: Store,
    travel_time: Duration,
    wiring: Wiring,
    /// Why the relay was last lost, until it is back.
    trouble: Option<String>,
}

/// How the driver is joined to its controller.
struct Wiring {
    switch: Key,
    /// The relay's source terminal is the port's side B.
    crossed: bool,
    bell: UdpSocket,
}

impl Driver {
    pub fn new(settings: Settings) -> Result<Driver, Error> {
        let Folder { slice, links } = Folder::read(&settings.folder)?;
        let switch = slice.edge();
        let [a, b] = switch.ends.map(|end| &slice.domain.cells[usize::from(end)].id);
        if ![a, b].contains(&&settings.source_side) {
            let cause = format!("{:?} joins {a:?} and {b:?}, not {:?}", switch.id, settings.source_side);
            return Err(InputError::new("the source side", cause).into());
        }
        let loopback: IpAddr =
            if links.listen.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() };
        let bell = UdpSocket::bind((loopback, 0)).map_err(Error::Socket)?;
        bell.set_read_timeout(Some(POLL_EVERY)).map_err(Error::Socket)?;
        Ok(Driver {
            map: Map::read(&settings.map, switch)?,
            store: Store::open(&settings.state, &switch.id)?,
            travel_time: Duration::from_secs_f64(2.0 * switch.operate_ms / 1e3) + TRAVEL_MARGIN,
            wiring: Wiring { switch: switch.key, crossed: settings.source_side == *b, bell },
            trouble: None,
            settings,
        })
    }

    pub fn run(mut self) -> Result<Infallible, Error> {
        loop {
            let Err(failure) = self.connect_and_serve();
            match failure {
                Failure::Fatal(error) => return Err(error),
                Failure::Lost(cause) if self.trouble.as_ref() == Some(&cause) => {}
                Failure::Lost(cause) => {
                    eprintln!("The relay at {} is lost: {}", self.settings.relay, self.trouble.insert(cause));
                }
            }
            std::thread::sleep(RECONNECT_AFTER);
        }
    }

    fn connect_and_serve(&mut self) -> Result<Infallible, Failure> {
        let Settings { relay: address, unit, ref page, .. } = self.settings;
        let relay = Relay::connect(&self.map, address, unit)?;
        let counted = self.map.counters_outlast_restart;
        let mut session = Session::begin(relay, &mut self.store, self.travel_time, counted)?;
        // Making the page anew shuts out the controller's present incarnation, with any command that it has left.
        let (wiring, bell) = (&self.wiring, self.wiring.bell.local_addr().map_err(Error::Socket)?);
        let mut gear = Gear::create(page, wiring.switch, bell, wiring.to_port(session.reading()))?;
        gear.restore_watermark(session.latches.watermark);
        eprintln!("Connected to the {:?} at {address}", self.map.model);
        self.trouble = None;
        let failure = wiring.serve(&mut session, &mut gear);
        gear.lease_until(Time(1));
        wiring.ring(&gear);
        failure
    }
}

impl Wiring {
    fn serve(&self, session: &mut Session, gear: &mut Gear) -> Result<Infallible, Failure> {
        let mut published = None;
        loop {
            session.latches.watermark = gear.watermark();
            session.tend_relay()?;
            gear.confirm_watermark(session.latches.watermark);
            let (reading, lease) = (self.to_port(session.reading()), session.lease());
            let news = Some((reading, gear.progress()));
            gear.publish(reading);
            gear.lease_until(lease);
            if std::mem::replace(&mut published, news) != news {
                self.ring(gear);
            }
            // A doorbell only ends the wait early.
            let _ = self.bell.recv(&mut [0; 8]);
            session.refresh()?;
            if boottime() > lease {
                return Err(Failure::Lost("it or the driver was so slow that the reading lapsed".into()));
            }
            while let Some(command) = gear.take(boottime()) {
                session.obey(self.to_relay(command))?;
            }
        }
    }

    fn ring(&self, gear: &Gear) {
        if let Some(controller) = gear.controller() {
            // The controller also looks unasked, so a lost doorbell only costs time.
            let _ = self.bell.send_to(&doorbell(self.switch), controller);
        }
    }

    fn cross(&self, side: Side) -> Side {
        if self.crossed { side.other() } else { side }
    }

    fn to_port(&self, mut reading: Reading) -> Reading {
        reading.sides = Side::BOTH.map(|side| reading.sides[self.cross(side)]);
        if let Some(interruption) = &mut reading.interruption {
            interruption.counts = Side::BOTH.map(|side| interruption.counts[self.cross(side)]);
            interruption.fed = interruption.fed.map(|side| self.cross(side));
        }
        reading
    }

    fn to_relay(&self, mut command: Command) -> Command {
        if let Command::ResetFlag(side, _) | Command::Remember(side, _) | Command::SetHotLine(side, _) =
            &mut command
        {
            *side = self.cross(*side);
        }
        command
    }
}

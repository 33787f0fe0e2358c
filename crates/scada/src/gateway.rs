//! The gateway's settings, its start, and its loop.

mod doorway;
mod hub;
#[cfg(test)]
mod tests;

pub use doorway::Door;

use crate::commands::Control;
use crate::conditions::Conditions;
use crate::database::Database;
use crate::event_file::{Contents, EventFile};
use crate::events::EVENTS_KEPT;
use crate::masters::Masters;
use crate::orders::Orders;
use crate::points::{Numbering, PointList};
use crate::station::{Station, Terms};
use crate::substation::Substation;
use crate::{Error, Timers, dnp3, iec104};
use doorway::Doorway;
use hub::Hub;
use larkspur_dnp3::line::{Listener, Protection};
use larkspur_files::notice;
use larkspur_operator::fleet::ROLL_CALL_EVERY;
use larkspur_operator::watch::{Field, Sockets, TICK, Termination};
use larkspur_operator::{GRID_FILE, Roster};
use larkspur_port::clock::monotonic;
use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Runtime;
use tokio::sync::mpsc::{self, UnboundedReceiver};

pub struct Settings {
    /// The substation's bus.
    pub source: String,
    pub listen: SocketAddr,
    pub protection: Protection,
    pub point_list: PathBuf,
    pub event_file: PathBuf,
    pub masters: Masters,
    pub poll_period: Duration,
}

pub enum Protocol {
    Iec104 {
        common_address: u16,
        timers: Timers,
    },
    /// `unsolicited` has the IP and link addresses of each master that may turn on unsolicited responses.
    Dnp3 {
        link_address: u16,
        unsolicited: Vec<(IpAddr, u16)>,
    },
}

/// A gateway that has its port and its file of events, and has written its point list.
pub struct Gateway {
    address: SocketAddr,
    serving: Pin<Box<dyn Future<Output = Result<Infallible, Error>>>>,
    runtime: Runtime,
}

impl Gateway {
    /// `fleet` is what [`Roster::read`] takes.
    pub fn new(fleet: &Path, protocol: Protocol, settings: Settings) -> Result<Self, Error> {
        let roster = Roster::read(fleet)?;
        let grid = fleet.join(GRID_FILE).exists().then(|| Roster::read_grid(fleet)).transpose()?;
        let substation = Substation::new(&settings.source, roster, grid)?;
        if substation.grid.is_none() {
            notice!(
                "No alarm that needs the grid is served: {} has no {GRID_FILE}. Provision the fleet again.",
                fleet.display()
            );
        }
        for holder in settings.masters.holders().into_iter().filter(|&it| settings.masters.is_shared(it)) {
            notice!(
                "Several masters would share the tags of {:?}, so none of them may hang or lift one. Name each with --master.",
                holder.as_str()
            );
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(Error::while_doing("start the gateway"))?;
        let listener = runtime.block_on(Listener::bind(settings.listen, settings.protection.clone()))?;
        let address = listener.address();
        let open = |numbering: &'static Numbering| -> Result<_, Error> {
            let points = PointList::update(&settings.point_list, numbering, &substation)?;
            let events = EventFile::open(&settings.event_file, numbering.protocol, &settings.source)?;
            Ok((Database::new(points), events))
        };
        let serving: Pin<Box<dyn Future<Output = _>>> = match protocol {
            Protocol::Iec104 { common_address, timers } => {
                let (database, events) = open(&iec104::NUMBERING)?;
                let station = iec104::station::Station::new(common_address, database);
                Box::pin(serve(listener, iec104::Port { timers }, station, events, substation, settings))
            }
            Protocol::Dnp3 { link_address, unsolicited } => {
                let port = dnp3::Port::new(link_address, &unsolicited)?;
                let (database, events) = open(&dnp3::NUMBERING)?;
                Box::pin(serve(
                    listener,
                    port,
                    dnp3::station::Station(database),
                    events,
                    substation,
                    settings,
                ))
            }
        };
        Ok(Self { address, serving, runtime })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Serves until the process ends.
    pub fn run(self) -> Result<Infallible, Error> {
        self.runtime.block_on(self.serving)
    }
}

/// Also returns where the orders' terminations come.
fn join<S: Station>(
    station: S,
    substation: Substation,
    settings: &Settings,
    past: &Contents,
) -> (Hub<S>, UnboundedReceiver<(Control, Termination)>) {
    let mut field = Field::new(substation.watched().cloned().collect(), settings.poll_period, monotonic());
    for neighbour in substation.controllers.len()..substation.watched().count() {
        field.slow_down(neighbour, ROLL_CALL_EVERY);
    }
    let (endings, ended) = mpsc::unbounded_channel();
    let orders = Orders { roster: substation.roster.clone(), endings };
    let conditions = Conditions::new(Arc::new(substation), settings.masters.holders());
    (Hub::new(station, field, conditions, orders, past), ended)
}

async fn serve<D: Door>(
    listener: Listener,
    door: D,
    mut station: D::Station,
    events: EventFile,
    substation: Substation,
    settings: Settings,
) -> Result<Infallible, Error> {
    let ((notify, mut notices), (arrive, mut arrivals)) = (mpsc::channel(64), mpsc::channel(64));
    let sockets = Sockets::open(&Vec::from_iter(substation.watched().cloned()), arrive).await;
    let sockets = sockets.map_err(Error::while_doing("open the sockets for the controllers"))?;
    let queue_length = 4 * EVENTS_KEPT + station.database().points.with_retired().count();
    let (mut hub, mut ended) = join(station, substation, &settings, events.contents());
    let (tell_written, mut written) = mpsc::unbounded_channel();
    let disk = events.start_writing(tell_written);
    tokio::spawn(Doorway::keep(listener, door, settings.masters, Terms { queue_length, notices: notify }));
    let mut ticks = tokio::time::interval(TICK);
    loop {
        tokio::select! {
            Some((master, notice)) = notices.recv() => hub.handle(master, notice),
            Some(datagram) = arrivals.recv() => hub.field.receive(monotonic(), &datagram),
            Some((control, termination)) = ended.recv() => hub.finish(control, termination),
            Some(next) = written.recv() => hub.outbox.release(next),
            _ = ticks.tick() => {
                if !arrivals.is_empty() {
                    hub.field.note_unread();
                }
                hub.field.tick(monotonic());
                hub.outbox.release_overdue(monotonic());
            }
        }
        hub.spread_news();
        hub.field.transmit(monotonic(), |address, bytes| sockets.send(address, bytes));
        let entries = hub.outbox.take_unwritten();
        if !entries.is_empty() {
            disk.send(entries).expect("the writer runs for as long as the gateway");
        }
    }
}

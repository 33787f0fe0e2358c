//! Joins the masters' connections, the station and the controllers.

#[cfg(test)]
mod tests;

use crate::link::{Link, Notice, Terms, Timers};
use crate::outbox::{EVENTS_KEPT, Outbox};
use crate::station::{Master, Station};
use crate::{Error, Kind, PointList};
use larkspur_files::notice;
use larkspur_grid::json::nearest;
use larkspur_operator::watch::{Field, News, Sockets, TICK};
use larkspur_operator::{Contact, Roster};
use larkspur_port::clock::monotonic;
use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

const MAX_MASTERS: usize = 8;

pub struct Settings {
    /// The substation's bus.
    pub source: String,
    pub listen: SocketAddr,
    pub common_address: u16,
    pub point_list: PathBuf,
    /// The masters that may give commands.
    pub commands_from: Vec<IpAddr>,
    /// Each lists the addresses of one master and its standbys.
    pub same_masters: Vec<Vec<IpAddr>>,
    pub poll_period: Duration,
    pub timers: Timers,
}

/// A gateway that has its port and has written its point list.
pub struct Gateway {
    listener: std::net::TcpListener,
    controllers: Vec<Contact>,
    timers: Timers,
    /// Room for the events that are kept, and an interrogation or two.
    queue_length: usize,
    hub: Hub,
}

struct Hub {
    station: Station,
    field: Field,
    outbox: Outbox,
    commands_from: Vec<IpAddr>,
    connected: usize,
    connections_ever: u64,
}

impl Gateway {
    pub fn new(roster: &Roster, settings: Settings) -> Result<Self, Error> {
        let Settings {
            source,
            listen,
            common_address,
            point_list,
            commands_from,
            same_masters,
            poll_period,
            timers,
        } = settings;
        let controllers: Vec<Contact> =
            roster.contacts().iter().filter(|contact| contact.sources.contains(&source)).cloned().collect();
        if controllers.is_empty() {
            let sources = roster.contacts().iter().flat_map(|contact| &contact.sources).map(String::as_str);
            let nearest = nearest(&source, sources).unwrap_or_default();
            return Err(Error::Invalid(format!("there is no source {source:?}; the nearest is {nearest:?}")));
        }
        let listener =
            std::net::TcpListener::bind(listen).map_err(Error::while_doing(format!("listen on {listen}")))?;
        let points = PointList::update(&point_list, &source, &controllers)?;
        let queue_length = 3 * EVENTS_KEPT + points.iter().count();
        let (station, mut outbox) = (Station::new(common_address, points), Outbox::new(same_masters));
        // Whatever an earlier gateway had not delivered is gone.
        outbox.event(station.end_of_initialization());
        let hub = Hub {
            station,
            field: Field::new(controllers.clone(), poll_period, monotonic()),
            outbox,
            commands_from,
            connected: 0,
            connections_ever: 0,
        };
        Ok(Self { listener, controllers, timers, queue_length, hub })
    }

    pub fn address(&self) -> Result<SocketAddr, Error> {
        self.listener.local_addr().map_err(Error::while_doing("read the gateway's address"))
    }

    /// Serves until the process ends.
    pub fn run(self) -> Result<Infallible, Error> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime
            .and_then(|runtime| runtime.block_on(self.serve()))
            .map_err(Error::while_doing("run the gateway"))
    }

    async fn serve(self) -> io::Result<Infallible> {
        let Self { listener, controllers, timers, queue_length, mut hub } = self;
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        let ((notify, mut notices), (arrive, mut arrivals)) = (mpsc::channel(64), mpsc::channel(64));
        let sockets = Sockets::open(&controllers, arrive).await?;
        let terms = Terms { timers, queue_length, notices: notify };
        let mut ticks = tokio::time::interval(TICK);
        loop {
            tokio::select! {
                Ok((stream, peer)) = listener.accept() => hub.admit(stream, peer.ip().to_canonical(), &terms),
                Some((master, notice)) = notices.recv() => hub.handle(master, notice),
                Some(datagram) = arrivals.recv() => hub.field.receive(monotonic(), &datagram),
                _ = ticks.tick() => hub.field.tick(monotonic()),
            }
            hub.field.transmit(monotonic(), |address, bytes| sockets.send(address, bytes));
            hub.spread_news();
        }
    }
}

impl Hub {
    fn admit(&mut self, stream: TcpStream, address: IpAddr, terms: &Terms) {
        if self.connected >= MAX_MASTERS {
            return notice!("Turned away {address}: {MAX_MASTERS} masters are connected already.");
        }
        self.connected += 1;
        self.connections_ever += 1;
        let may_command = self.commands_from.contains(&address);
        tokio::spawn(Link::serve(
            stream,
            Master { id: self.connections_ever, address, may_command },
            terms.clone(),
        ));
    }

    fn handle(&mut self, master: Master, notice: Notice) {
        let now = monotonic();
        match notice {
            Notice::Started(queue) => {
                let lost = self.outbox.start(now, master, queue, self.station.loss_of_events());
                if lost > 0 {
                    notice!(
                        "The master at {} has missed {lost} events that are no longer kept.",
                        master.address
                    );
                }
                self.station.commands().start(master);
            }
            Notice::Acknowledged(event) => self.outbox.acknowledged(master, event),
            Notice::Request(request) => {
                let response = self.station.handle(now, master, request);
                response.replies.into_iter().for_each(|reply| self.outbox.reply(master, reply));
                if let Some(errand) = response.order {
                    self.field.order(now, errand);
                }
            }
            Notice::Ended => {
                self.outbox.end(now, master);
                self.station.commands().forget(master);
            }
            Notice::Gone => self.connected -= 1,
        }
    }

    fn spread_news(&mut self) {
        for news in std::mem::take(&mut self.field.news) {
            match news {
                News::Value(point, code, moment) => match self.station.set(point, code, moment) {
                    Some(unit) if point.kind == Kind::Current => self.outbox.measurement(unit),
                    Some(unit) => self.outbox.event(unit),
                    None => {}
                },
                News::Status(_) => {}
                News::OrderOver { switch, done } => {
                    // As an event, since another connection may have taken over from the one that gave the command.
                    if let Some(termination) = self.station.commands().terminate(switch, done) {
                        self.outbox.event(termination);
                    }
                }
            }
        }
    }
}

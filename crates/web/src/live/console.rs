//! The live page for a provisioned fleet. Its picture is what the controllers say, and there is no plant behind it.

use super::board::Board;
use super::guard::{Access, Guard};
use super::logins::Logins;
use super::metrics;
use super::server::{Server, Tls};
use super::signs::Signs;
use super::{Cluster, Current, Origin};
use crate::Error;
use larkspur_files::notice;
use larkspur_mesh::Time;
use larkspur_operator::fleet::Monitor;
use larkspur_port::clock::steady;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, Sender, channel};

pub struct ConsoleSettings {
    pub listen: SocketAddr,
    /// The certificate chain and its key, in PEM.
    pub tls: Option<(PathBuf, PathBuf)>,
    pub users: Option<PathBuf>,
}

/// Asks that the picture show what these switches' controllers say after `since`.
pub(super) struct Refresh {
    pub switches: Vec<usize>,
    pub since: Time,
    pub done: Sender<()>,
}

pub struct FleetConsole {
    monitor: Monitor,
    current: Current,
    refreshes: (Sender<Refresh>, Receiver<Refresh>),
    access: Access,
    server: Server,
}

impl FleetConsole {
    pub fn open(
        directory: &Path,
        ConsoleSettings { listen, tls, users }: ConsoleSettings,
    ) -> Result<Self, Error> {
        if !listen.ip().is_loopback() && (tls.is_none() || users.is_none()) {
            return Err(Error::Unprotected(listen));
        }
        let tls = tls.map(|(certificate, key)| Tls::read(&certificate, &key)).transpose()?;
        let access =
            users.map(Logins::open).transpose()?.map_or_else(Access::token, |it| Access::Logins(it.into()));
        let (monitor, refreshes) = (Monitor::open(directory)?, channel());
        let current = Current::new(cluster(&monitor, &refreshes.0, Board::new()));
        let guard = Guard { access: access.clone(), on_loopback: listen.ip().is_loopback() };
        let server = Server::start(listen, tls, current.clone(), guard)?;
        Ok(Self { monitor, current, refreshes, access, server })
    }

    /// The address to open. Without logins it holds a token, and whoever has it can give orders.
    pub fn url(&self) -> &str {
        &self.server.url
    }

    pub fn run(mut self) -> Result<Infallible, Error> {
        let (mut signs, mut waiting) = (Signs::default(), Vec::new());
        let mut unreadable = None;
        loop {
            if let Access::Logins(logins) = &self.access {
                logins.follow_file();
            }
            waiting.extend(self.refreshes.1.try_iter());
            let provisioned = self.monitor.follow_provisioning();
            if let Ok(true) = provisioned {
                let (old, grid) = (self.current.get(), &self.monitor.fleet.grid);
                (signs, waiting, self.refreshes) = (signs.successor(&old.grid, grid), Vec::new(), channel());
                let board = old.board().successor(&old.grid, grid);
                self.current.set(cluster(&self.monitor, &self.refreshes.0, board));
            }
            let complaint = provisioned.err().map(|error| error.to_string());
            if complaint != unreadable {
                complaint
                    .iter()
                    .for_each(|it| notice!("Not live until the fleet's folder can be read: {it}"));
                unreadable = complaint;
            }
            self.monitor.fleet.test_link(steady());
            let (began, look) = (steady(), self.monitor.look());
            let fleet = &mut self.monitor.fleet;
            let Some(picture) = fleet.picture() else { continue };
            let (changes, lines) = signs.tell(&fleet.survey(), picture, look);
            let (cluster, age) = (self.current.get(), fleet.age(began));
            cluster.scrapes.answer(|| metrics::render(&fleet.survey(), picture));
            cluster.board().post(changes, lines);
            // The grid that is shown may no longer be the fleet's.
            if unreadable.is_none() {
                cluster.board().catch_up((steady() - began) + age);
            }
            for refresh in waiting.extract_if(.., |it| fleet.refresh(&it.switches, it.since)) {
                let _ = refresh.done.send(());
            }
        }
    }
}

fn cluster(monitor: &Monitor, refreshes: &Sender<Refresh>, board: Board) -> Cluster {
    let origin = Origin::Field(refreshes.clone());
    Cluster::new(monitor.fleet.grid.clone(), monitor.roster.clone(), origin, board.for_field())
}

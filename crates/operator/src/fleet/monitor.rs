//! Gives a [`Fleet`] its sockets and its clock.

use super::{Fleet, FleetReport, Look};
use crate::watch::{Field, Sockets, TICK};
use crate::{Error, GRID_FILE, ROSTER_FILE, Roster};
use larkspur_files::Revisions;
use larkspur_port::clock::steady;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A provisioning writes its two files one after the other, so they may disagree for this many looks.
const LOOKS_AT_A_PROVISIONING: u32 = 100;
const ARRIVALS_AT_ONCE: usize = 1024;
/// In a flood, the ticks go on after this many tries at reading all.
const MOST_READINGS: usize = 64;

pub struct Monitor {
    pub fleet: Fleet,
    pub roster: Arc<Roster>,
    revisions: Revisions,
    directory: PathBuf,
    provisioned: [Option<SystemTime>; 2],
    failed_openings: u32,
    sockets: Sockets,
    arrivals: mpsc::Receiver<Vec<u8>>,
    runtime: Runtime,
}

impl Monitor {
    /// `directory` is a provisioned fleet's, or a cluster's.
    pub fn open(directory: &Path) -> Result<Self, Error> {
        let provisioned = provisioned(directory);
        let roster = Arc::new(Roster::read(directory)?);
        let fleet = Fleet::new(Arc::new(Roster::read_grid(directory)?), &roster, steady())?;
        // A large fleet takes more sockets than the usual soft limit. If it can't be raised, opening them says so.
        let files = getrlimit(Resource::Nofile);
        let _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(Error::Socket)?;
        let (arrive, arrivals) = mpsc::channel(ARRIVALS_AT_ONCE);
        let sockets = runtime.block_on(Sockets::open(roster.contacts(), arrive)).map_err(Error::Socket)?;
        Ok(Self {
            fleet,
            roster,
            revisions: Revisions::read(directory)?,
            directory: directory.into(),
            provisioned,
            failed_openings: 0,
            sockets,
            arrivals,
            runtime,
        })
    }

    /// Asks everyone afresh if the fleet has been provisioned again, and says whether it has. No condition ends by that.
    pub fn follow_provisioning(&mut self) -> Result<bool, Error> {
        if provisioned(&self.directory) == self.provisioned {
            return Ok(false);
        }
        match Self::open(&self.directory) {
            Ok(mut revised) => {
                revised.fleet.inherited = self.fleet.take_picture().carried_to(&revised.fleet.grid);
                *self = revised;
            }
            Err(_) if self.failed_openings < LOOKS_AT_A_PROVISIONING => self.failed_openings += 1,
            Err(error) => return Err(error),
        }
        Ok(self.failed_openings == 0)
    }

    /// Watches for a tenth of a second. The fleet is watched only during these calls.
    pub fn look(&mut self) -> Look {
        let (field, until, mut datagrams) = (&mut self.fleet.field, steady() + LOOK_EVERY, Vec::new());
        self.runtime.block_on(async {
            while steady() < until {
                let mut next_tick = std::pin::pin!(tokio::time::sleep(TICK));
                read_all(field, &mut self.arrivals).await;
                field.tick(steady());
                loop {
                    field.transmit(steady(), |address, bytes| self.sockets.send(address, bytes));
                    tokio::select! {
                        () = &mut next_tick => break,
                        1.. = self.arrivals.recv_many(&mut datagrams, ARRIVALS_AT_ONCE) => {}
                    }
                    datagrams.drain(..).for_each(|datagram| field.receive(steady(), &datagram));
                }
            }
        });
        self.fleet.look(steady())
    }

    /// Waits until every controller has answered or had its time.
    pub fn report(&mut self) -> FleetReport {
        loop {
            self.look();
            if let Some(picture) = self.fleet.picture() {
                let mut report = FleetReport::new(&self.fleet.grid, picture);
                let is_key = self.roster.contacts().iter().any(|contact| contact.badge.is_some());
                self.fleet.survey().add_upkeep(&self.revisions, is_key, &mut report.conditions);
                return report;
            }
        }
    }

    /// Every tag, once each controller has answered or had its time.
    pub fn tags(&mut self) -> crate::inquiry::TagsReport {
        self.report();
        self.fleet.survey().tags()
    }
}

/// Reads until two turns of the runtime bring nothing: one finds the sockets that are ready, and the next reads them.
async fn read_all(field: &mut Field, arrivals: &mut mpsc::Receiver<Vec<u8>>) {
    let mut empty_turns = 0;
    for _ in 0..MOST_READINGS {
        tokio::task::yield_now().await;
        empty_turns = if arrivals.is_empty() { empty_turns + 1 } else { 0 };
        if empty_turns == 2 {
            return;
        }
        while let Ok(datagram) = arrivals.try_recv() {
            field.receive(steady(), &datagram);
        }
    }
    field.note_unread();
}

fn provisioned(directory: &Path) -> [Option<SystemTime>; 2] {
    [ROSTER_FILE, GRID_FILE].map(|file| directory.join(file).metadata().and_then(|it| it.modified()).ok())
}

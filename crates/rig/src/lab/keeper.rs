//! Keeps the lab connected to one host, and installs its controllers each time that it joins.

use super::handle::Input;
use super::line::Line;
use super::placement::Placement;
use crate::access::AccessKey;
use crate::channel::{Channel, Closer, Receiver};
use crate::clock::Clock;
use crate::error::Error;
use crate::messages::{Addresses, FromHost, HostIx, Outbox, Plan, Route, Station, ToHost, collect, post};
use crate::threads::Stop;
use crossbeam_channel::Sender;
use larkspur_files::folder::Keyring;
use larkspur_grid::Grid;
use larkspur_mesh::Time;
use parking_lot::Mutex;
use rayon::prelude::*;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread::Scope;
use std::time::{Duration, Instant};

const STATIONS_AT_ONCE: usize = 500;
const RETRY_EVERY: Duration = Duration::from_millis(100);
/// At the start, a host may still be coming up or clearing the last run away.
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
const INSTALL_PATIENCE: Duration = Duration::from_secs(120);
/// A host that lost power closes nothing, so after this much silence the lab also calls it afresh.
const SUSPECT_AFTER: Duration = Duration::from_secs(1);

pub struct Keeper<'a> {
    pub grid: &'a Grid,
    pub placement: &'a Placement,
    pub keyring: &'a Keyring,
    pub key: &'a AccessKey,
    pub plan: Plan,
    pub clock: Arc<Clock>,
    pub inputs: Sender<Input>,
    /// No more joining.
    pub stop: &'a Stop,
    pub joining: Mutex<Option<Closer>>,
    pub heard_us: AtomicU64,
}

impl Keeper<'_> {
    pub fn keep<'s>(&'s self, scope: &'s Scope<'s, '_>) {
        let (started, mut lines) = (Instant::now(), 0);
        while !self.stop.is_raised() {
            if lines == 0 || self.clock.now() - Time(self.heard_us.load(SeqCst)) > SUSPECT_AFTER {
                match self.join(scope, lines) {
                    Ok(()) => lines += 1,
                    Err(cause) if lines == 0 && !(may_pass(&cause) && started.elapsed() < FIRST_PATIENCE) => {
                        let error = Error(cause.to_string());
                        return drop(self.inputs.send(Input::Unusable(self.plan.host, error)));
                    }
                    Err(_) => {}
                }
                self.hang_up();
            }
            std::thread::sleep(RETRY_EVERY);
        }
    }

    /// Ends a joining that is under way.
    pub fn hang_up(&self) {
        self.joining.lock().take();
    }

    fn join<'s>(&'s self, scope: &'s Scope<'s, '_>, number: u32) -> io::Result<()> {
        let host = self.plan.host;
        let Channel { mut sender, mut receiver } = Channel::connect(self.plan.borders[host], self.key)?;
        *self.joining.lock() = Some(sender.closer()?);
        if self.stop.is_raised() {
            return Err(ErrorKind::Interrupted.into());
        }
        receiver.set_patience(Some(INSTALL_PATIENCE))?;
        post(&mut sender, &self.clock, vec![ToHost::Open(self.plan.clone().into())])?;
        let addresses = self.await_answer(&mut receiver, |answer| match answer {
            FromHost::Opened(addresses) if !addresses.shards.is_empty() => Some(addresses),
            _ => None,
        })?;
        let mut contacts = Vec::new();
        let installed = self.placement.switches_on(host).chunks(STATIONS_AT_ONCE).try_for_each(|switches| {
            let stations = self.stations(switches, &addresses);
            contacts.extend(stations.iter().map(|station| station.contact.clone()));
            post(&mut sender, &self.clock, vec![ToHost::Install(stations)])
        });
        // If sending failed, the host's last message says why.
        let _ = installed.and_then(|()| post(&mut sender, &self.clock, vec![ToHost::Commission]));
        let (disks_kept, cores) = self.await_answer(&mut receiver, |answer| match answer {
            FromHost::Commissioned { disks_kept, cores } => Some((disks_kept, cores)),
            _ => None,
        })?;
        receiver.set_patience(None)?;
        let closer = self.joining.lock().take().ok_or(ErrorKind::Interrupted)?;
        let (outbox, deliver) = Outbox::new(sender, self.clock.clone(), Duration::ZERO);
        scope.spawn(deliver);
        self.heard_us.store(self.clock.now().0, SeqCst);
        let line = Line {
            number,
            outbox,
            waiting: Vec::new(),
            disks_kept,
            cores,
            addresses,
            contacts,
            _closer: closer,
        };
        let _ = self.inputs.send(Input::Joined(host, line));
        scope.spawn(move || self.listen(receiver, host, number));
        Ok(())
    }

    fn await_answer<T>(
        &self,
        receiver: &mut Receiver,
        wanted: impl Fn(FromHost) -> Option<T>,
    ) -> io::Result<T> {
        loop {
            for message in collect(receiver, &self.clock)? {
                match message {
                    FromHost::Busy => {
                        return Err(io::Error::new(ErrorKind::ResourceBusy, "another run is using it"));
                    }
                    FromHost::Failed(cause) => return Err(io::Error::other(cause)),
                    message => {
                        if let Some(answer) = wanted(message) {
                            return Ok(answer);
                        }
                    }
                }
            }
        }
    }

    fn stations(&self, switches: &[usize], addresses: &Addresses) -> Vec<Station> {
        let station = |(slice, &switch): (larkspur_grid::Slice, &usize)| {
            let route = |neighbour: &larkspur_grid::Neighbour| {
                let switch = self.grid.switch_index(&neighbour.id).expect("a neighbour is in the grid");
                Route {
                    key: neighbour.key,
                    switch,
                    host: self.placement.host_of(switch),
                    comms: neighbour.comms,
                }
            };
            let routes = slice.peers().map(route).collect();
            let folder = addresses.folder(switch, Arc::new(slice), self.keyring);
            Station { switch, files: folder.files(), contact: folder.contact(), routes }
        };
        self.grid.slices_of(switches.iter().copied()).into_par_iter().zip(switches).map(station).collect()
    }

    fn listen(&self, mut receiver: Receiver, host: HostIx, line: u32) {
        crate::threads::run_ahead();
        while let Ok(messages) = collect(&mut receiver, &self.clock) {
            let at = self.clock.now();
            self.heard_us.store(at.0, SeqCst);
            let _ = self.inputs.send(Input::Heard { host, line, at, messages });
        }
        let _ = self.inputs.send(Input::Left { host, line });
    }
}

fn may_pass(cause: &io::Error) -> bool {
    matches!(cause.kind(), ErrorKind::ConnectionRefused | ErrorKind::ResourceBusy | ErrorKind::TimedOut)
}

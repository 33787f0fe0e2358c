//! The centre of a run: the plant, the scenario and the trace. No controller's datagram passes through it.

mod account;
mod attendance;
mod downlink;
mod fleet;
mod keeper;
mod placement;
mod receipts;
mod scribe;
mod start_up;
mod status;
mod story;
mod summary;
mod waves;
mod world;

pub use status::Status;
pub use summary::Summary;

use crate::clock::Clock;
use crate::error::{Context, Error, Result};
use crate::host::LOOPBACK;
use crate::messages::{FromHost, HostIx, Plan};
use crate::threads::RaiseOnDrop;
use crate::{AccessKey, Host, Stop, field_program};
use crossbeam_channel::{Receiver, Sender, bounded, unbounded};
use keeper::{Keeper, Line};
use larkspur_grid::Grid;
use larkspur_mesh::Time;
use larkspur_node::folder::Keyring;
use larkspur_node::operator::ROSTER_FILE;
use larkspur_scenario::{Event, Record, Scenario, TraceWriter};
use placement::Placement;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use story::Story;
use world::World;

pub const TRACE_FILE: &str = "trace.jsonl";
const MAX_HOSTS: usize = 250;

/// Other machines, each running a [`Host`].
pub struct Hosts {
    addresses: Vec<SocketAddr>,
    key: AccessKey,
}

impl Hosts {
    pub fn new(addresses: Vec<SocketAddr>, key: AccessKey) -> Result<Hosts> {
        if !(1..=MAX_HOSTS).contains(&addresses.len()) {
            return Err(Error(format!("a run takes 1 to {MAX_HOSTS} hosts, not {}", addresses.len())));
        }
        for (place, address) in addresses.iter().enumerate() {
            if addresses[..place].contains(address) {
                return Err(Error(format!("host {address} is named twice")));
            }
            if address.ip().is_loopback() != addresses[0].ip().is_loopback() {
                let first = addresses[0];
                return Err(Error(format!(
                    "hosts {first} and {address} can't reach each other: one is on loopback"
                )));
            }
        }
        Ok(Hosts { addresses, key })
    }
}

pub struct Settings {
    /// With none, the controllers run on this machine.
    pub hosts: Option<Hosts>,
    pub stop: Stop,
}

impl Settings {
    /// This machine. Until they are dropped, Ctrl-C ends a run in good order.
    pub fn local() -> Result<Settings> {
        Ok(Settings { hosts: None, stop: Stop::on_signals()? })
    }
}

impl Drop for Settings {
    fn drop(&mut self) {
        self.stop.raise();
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Progress {
    Starting { ready: usize, total: usize },
    Running { t_ms: f64, duration_ms: f64 },
    Stopping,
}

enum Input {
    Joined(HostIx, Line),
    Unusable(HostIx, Error),
    Heard { host: HostIx, line: u32, at: Time, messages: Vec<FromHost> },
    Left { host: HostIx, line: u32 },
    Strike(Event),
    Status(Sender<Status>),
}

/// Reaches a running lab from any thread.
#[derive(Clone)]
pub struct Handle(Sender<Input>);

impl Handle {
    /// Makes an event happen now, whatever its `at_ms`.
    pub fn strike(&self, event: Event) -> Result<()> {
        self.status()?.t_ms.ok_or_else(|| Error("the controllers are still starting".into()))?;
        self.0.send(Input::Strike(event)).map_err(|_| stopped())
    }

    pub fn status(&self) -> Result<Status> {
        let (answer, answers) = bounded(1);
        self.0.send(Input::Status(answer)).map_err(|_| stopped())?;
        answers.recv_timeout(Duration::from_secs(10)).map_err(|_| stopped())
    }
}

fn stopped() -> Error {
    Error("the lab has stopped".into())
}

pub struct Lab<'a> {
    grid: &'a Grid,
    scenario: &'a Scenario,
    out: &'a Path,
    settings: &'a Settings,
    /// The one host of a run on this machine.
    own_host: Option<Host>,
    key: AccessKey,
    inputs: Receiver<Input>,
    handle: Handle,
}

/// Runs a scenario and writes its trace in `out`.
pub fn run(
    grid: &Grid,
    scenario: &Scenario,
    out: &Path,
    settings: &Settings,
    progress: &(dyn Fn(Progress) + Sync),
) -> Result<Summary> {
    Lab::open(grid, scenario, out, settings)?.run(progress, |_| {})
}

impl<'a> Lab<'a> {
    /// With an infinite `duration_ms` it runs until it is stopped.
    pub fn open(
        grid: &'a Grid,
        scenario: &'a Scenario,
        out: &'a Path,
        settings: &'a Settings,
    ) -> Result<Lab<'a>> {
        let (key, own_host) = match &settings.hosts {
            Some(hosts) => (hosts.key.clone(), None),
            None => {
                let key = AccessKey::random();
                (key.clone(), Some(Host::bind(LOOPBACK, key, out, field_program()?)?))
            }
        };
        let (sender, inputs) = unbounded();
        Ok(Lab { grid, scenario, out, settings, own_host, key, inputs, handle: Handle(sender) })
    }

    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// `follow` is given each record as it is written. No controller is left when this returns.
    pub fn run(
        &self,
        progress: &(dyn Fn(Progress) + Sync),
        follow: impl FnMut(&Record) + Send,
    ) -> Result<Summary> {
        let path = self.out.join(TRACE_FILE);
        let trace = TraceWriter::new(File::create(&path).about(path.display())?, self.grid);
        let (clock, placement) = (Arc::new(Clock::new()), Placement::new(self.grid, self.host_count()));
        let (keyring, no_more_joining, over) = (Keyring::random(), Stop::default(), Stop::default());
        let plan = self.plan();
        let keeper = |host| Keeper {
            grid: self.grid,
            placement: &placement,
            keyring: &keyring,
            key: &self.key,
            plan: Plan { host, controllers: placement.switches_on(host).len(), ..plan.clone() },
            clock: clock.clone(),
            inputs: self.handle.0.clone(),
            stop: &no_more_joining,
            joining: Default::default(),
            heard_us: 0.into(),
        };
        let keepers: Vec<Keeper> = (0..self.host_count()).map(keeper).collect();
        let outcome = std::thread::scope(|scope| {
            let _stops = (RaiseOnDrop(&no_more_joining), RaiseOnDrop(&over));
            if let Some(host) = &self.own_host {
                scope.spawn(|| host.serve(&over, |_| {}));
            }
            let joiners: Vec<_> = keepers.iter().map(|keeper| scope.spawn(|| keeper.keep(scope))).collect();
            let (sheaves, arrivals) = unbounded();
            let scribe = scope.spawn(|| scribe::transcribe(arrivals, trace, follow));
            let world = World::new(self, &placement, &clock, Story::new(self.grid, sheaves));
            let ending = || {
                no_more_joining.raise();
                keepers.iter().for_each(Keeper::hang_up);
            };
            // On a thread of its own, because it raises its priority.
            let outcome = scope.spawn(move || world.run(progress, ending)).join();
            ending();
            joiners.into_iter().for_each(|joiner| drop(joiner.join()));
            // A host that joined too late has a line waiting here, which must be closed.
            self.inputs.try_iter().for_each(drop);
            let outcome = outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            scribe.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)).about(path.display())?;
            outcome
        });
        if self.own_host.is_some() {
            let _ = fs::remove_file(self.out.join(ROSTER_FILE));
        }
        outcome
    }

    fn plan(&self) -> Plan {
        let remote = self.settings.hosts.iter().flat_map(|hosts| hosts.addresses.iter().copied());
        Plan {
            run: rand::random(),
            host: 0,
            borders: remote.chain(self.own_host.iter().map(Host::address)).collect(),
            border_secret: rand::random(),
            controllers: 0,
            network: self.scenario.network,
            seed: self.scenario.seed,
        }
    }

    fn host_count(&self) -> usize {
        self.settings.hosts.as_ref().map_or(1, |hosts| hosts.addresses.len())
    }

    fn host_name(&self, host: HostIx) -> String {
        self.settings
            .hosts
            .as_ref()
            .map_or("this machine".into(), |hosts| format!("host {}", hosts.addresses[host]))
    }

    fn is_endless(&self) -> bool {
        self.scenario.duration_ms.is_infinite()
    }
}

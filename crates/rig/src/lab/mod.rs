//! The centre of a run: the plant, the scenario and the trace. No controller's datagram passes through it.

mod account;
mod attendance;
mod downlink;
mod fleet;
mod handle;
mod keeper;
mod line;
mod placement;
mod protections;
mod receipts;
mod scribe;
mod setup;
mod start_up;
mod status;
mod story;
mod summary;
mod waves;
mod world;

pub use handle::Handle;
pub use setup::{Hosts, Progress, Settings};
pub use status::Status;
pub use summary::Summary;

use crate::access::AccessKey;
use crate::clock::Clock;
use crate::error::{Context, Result};
use crate::host::{Host, LOOPBACK, field_program};
use crate::messages::Plan;
use crate::out_folder::{ROSTER_MARK, check_controllers, check_results, check_working_files, claim};
use crate::threads::{RaiseOnDrop, Stop};
use crossbeam_channel::{Receiver, unbounded};
use handle::Input;
use keeper::Keeper;
use larkspur_files::folder::Keyring;
use larkspur_grid::Grid;
use larkspur_mesh::Secret;
use larkspur_operator::ROSTER_FILE;
use larkspur_scenario::{Record, Scenario, TraceWriter};
use placement::Placement;
use setup::Setup;
use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use story::Story;
use world::World;

pub const TRACE_FILE: &str = "trace.jsonl";

pub struct Lab<'a> {
    setup: Setup<'a>,
    /// The one host of a run on this machine.
    own_host: Option<Host>,
    /// Its lock on `out`, unless that host holds it.
    _locked: Option<File>,
    key: AccessKey,
    inputs: Receiver<Input>,
    handle: Handle,
}

impl<'a> Lab<'a> {
    /// With an infinite `duration_ms` it runs until it is stopped.
    pub fn open(
        grid: &'a Grid,
        scenario: &'a Scenario,
        out: &'a Path,
        settings: &'a Settings,
    ) -> Result<Lab<'a>> {
        if scenario.skew_ms.is_some() {
            return Err(crate::Error("the scenario has skew_ms, which only sim can play".into()));
        }
        let (key, own_host) = match &settings.hosts {
            Some(hosts) => (hosts.key.clone(), None),
            None => {
                let key = AccessKey::random();
                (key.clone(), Some(Host::bind(LOOPBACK, key, out, field_program()?)?))
            }
        };
        let (sender, inputs) = unbounded();
        let _locked = own_host.is_none().then(|| claim(out)).transpose()?;
        if own_host.is_some() {
            check_controllers(out)?;
        }
        check_working_files(out)?;
        check_results(out)?;
        Ok(Lab {
            setup: Setup { grid, scenario, out, settings },
            own_host,
            _locked,
            key,
            inputs,
            handle: Handle(sender),
        })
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
        self.run_live(progress, follow, &|_| {})
    }

    /// As [`Lab::run`], and keeps telling `behind` how far `follow` is behind the plant. A silent host holds it back.
    pub fn run_live(
        &self,
        progress: &(dyn Fn(Progress) + Sync),
        follow: impl FnMut(&Record) + Send,
        behind: &(dyn Fn(Duration) + Sync),
    ) -> Result<Summary> {
        let path = self.setup.out.join(TRACE_FILE);
        let trace = TraceWriter::new(File::create(&path).about(path.display())?, self.setup.grid);
        let mark = self.setup.out.join(ROSTER_MARK);
        File::create(&mark).about(mark.display())?;
        let (clock, placement) =
            (Arc::new(Clock::new()), Placement::new(self.setup.grid, self.setup.host_count()));
        let (keyring, no_more_joining, over) = (Keyring::random(), Stop::default(), Stop::default());
        let plan = self.plan();
        let keeper = |host| Keeper {
            grid: self.setup.grid,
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
        let keepers: Vec<Keeper> = (0..self.setup.host_count()).map(keeper).collect();
        let outcome = std::thread::scope(|scope| {
            let _stops = (RaiseOnDrop(&no_more_joining), RaiseOnDrop(&over));
            if let Some(host) = &self.own_host {
                scope.spawn(|| host.serve(&over, |_| {}));
            }
            let joiners: Vec<_> = keepers.iter().map(|keeper| scope.spawn(|| keeper.keep(scope))).collect();
            let (sheaves, arrivals) = unbounded();
            let scribe = scope.spawn(|| {
                scribe::transcribe(arrivals, trace, follow, |settled| behind(clock.now() - settled))
            });
            let world = World::new(
                self.setup,
                &self.inputs,
                &placement,
                &clock,
                &keyring,
                Story::new(self.setup.grid, sheaves),
            );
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
        let _ = fs::remove_file(self.setup.out.join(ROSTER_FILE));
        let _ = fs::remove_file(mark);
        outcome
    }

    fn plan(&self) -> Plan {
        let remote = self.setup.settings.hosts.iter().flat_map(|hosts| hosts.addresses.iter().copied());
        Plan {
            run: rand::random(),
            host: 0,
            borders: remote.chain(self.own_host.iter().map(Host::address)).collect(),
            border_secret: Secret(rand::random()),
            is_remote: self.own_host.is_none(),
            controllers: 0,
            network: self.setup.scenario.network,
            seed: self.setup.scenario.seed,
        }
    }
}

//! The whole lab in one thread and virtual time.

mod disk;
mod fleet;
mod folder;
mod machine;
mod narrate;
mod recorder;
mod stage;
mod watch;
mod world;

pub use fleet::{Fleet, Started};
pub use folder::Push;
pub use recorder::Recorder;

use larkspur_grid::Grid;
use larkspur_mesh::Protocol;
use larkspur_scenario::{Record, Scenario};

/// Hears a run as it goes. Times are milliseconds since time 0.
pub trait Observer {
    fn record(&mut self, record: Record);

    /// A controller reached a rare branch.
    fn mark(&mut self, _name: &'static str) {}

    /// From time 0 on: a controller is about to send, write, command or report. A `kill` or `pause` at `t` comes
    /// just before that, and one a microsecond later just after.
    fn acts(&mut self, _t: f64, _by: usize) {}

    /// From time 0 on: a controller wakes, and takes in all that has come.
    fn wakes(&mut self) {}

    /// From time 0 on: a write to a controller's log of operations, or to its note, has ended.
    fn syncs(&mut self) {}

    /// At the end of a run: each settings group that a relay has been in.
    fn group(&mut self, _change: crate::GroupChange) {}

    /// Whether to take [`Observer::note`]s on this controller.
    fn watches(&self, _switch: usize) -> bool {
        false
    }

    /// A change in a watched controller's reading or signals, or any controller's warning.
    fn note(&mut self, _t: f64, _by: usize, _text: String) {}
}

impl Observer for Vec<Record> {
    fn record(&mut self, record: Record) {
        self.push(record);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SimError {
    #[error("time 0 did not come within {seconds} s of virtual time: {missing}")]
    NoStart { seconds: u64, missing: String },
    #[error("controller {0:?} keeps asking to be woken at once, and does nothing")]
    Spins(String),
}

/// Runs a scenario on a fleet that is already chosen.
pub type Player<'a> = dyn Fn(&Scenario, &mut dyn Observer) -> Result<(), SimError> + 'a;

/// Makes any number of runs with the player that it is given.
type Session<'a> = dyn FnMut(&Player) + 'a;

/// A [`Fleet`]'s ways to run for some protocol, so that the choice can be made at run time.
#[derive(Clone, Copy)]
pub struct Engine {
    pub run: fn(&Fleet, &Scenario, &mut dyn Observer) -> Result<(), SimError>,
    pub after_start_up: fn(&Fleet, &Scenario, &mut Session),
}

pub fn engine<P: Protocol + Clone>() -> Engine {
    Engine {
        run: |fleet, scenario, observer| fleet.run::<P>(scenario, observer),
        after_start_up: |fleet, like, play| {
            fleet.after_start_up::<P, _>(like, |started| {
                play(&|scenario, observer| started.run(scenario, observer))
            })
        },
    }
}

/// See [`Fleet::approving_all`].
pub fn engine_approving_all<P: Protocol + Clone>() -> Engine {
    Engine {
        run: |fleet, scenario, observer| fleet.clone().approving_all().run::<P>(scenario, observer),
        after_start_up: |fleet, like, play| {
            (engine::<P>().after_start_up)(&fleet.clone().approving_all(), like, play)
        },
    }
}

/// Runs a scenario and returns its whole trace. For big grids, or many runs on one, use a [`Fleet`].
pub fn simulate<P: Protocol>(grid: &Grid, scenario: &Scenario) -> Result<Vec<Record>, SimError> {
    let mut records = Vec::new();
    Fleet::new(grid).run::<P>(scenario, &mut records)?;
    Ok(records)
}

//! What reaches the lab's thread of control from the others.

use super::line::Line;
use super::status::Status;
use crate::error::{Error, Result};
use crate::messages::{FromHost, HostIx};
use crossbeam_channel::{Sender, bounded};
use larkspur_files::folder::Folder;
use larkspur_grid::Grid;
use larkspur_mesh::Time;
use larkspur_scenario::Event;
use std::time::Duration;

pub enum Input {
    Joined(HostIx, Line),
    Unusable(HostIx, Error),
    Heard {
        host: HostIx,
        line: u32,
        at: Time,
        messages: Vec<FromHost>,
    },
    Left {
        host: HostIx,
        line: u32,
    },
    /// With when it was asked, on CLOCK_MONOTONIC. The answer is whether it happens.
    Strike(Event, Option<Time>, Sender<Result<()>>),
    Loads(Box<Grid>, Sender<Result<Vec<Folder>>>),
    Status(Sender<Status>),
}

/// Reaches a running lab from any thread.
#[derive(Clone)]
pub struct Handle(pub(super) Sender<Input>);

impl Handle {
    /// Makes an event happen now, whatever its `at_ms`.
    pub fn strike(&self, event: Event) -> Result<()> {
        self.strike_dated(event, None)
    }

    /// The same, unless it would end a fault or a hold that came after it was `asked`, on CLOCK_MONOTONIC.
    pub fn strike_dated(&self, event: Event, asked: Option<Time>) -> Result<()> {
        if event.action.needs_driver() {
            return Err(Error(format!("{} needs a driver, which only sim can play", event.action.name())));
        }
        self.status()?.t_ms.ok_or_else(|| Error("the controllers are still starting".into()))?;
        let (answer, answers) = bounded(1);
        self.0.send(Input::Strike(event, asked, answer)).map_err(|_| stopped())?;
        answers.recv().map_err(|_| stopped())?
    }

    /// Makes a revision with this grid's loads, and returns every controller's folder for the caller to push.
    pub fn revise_loads(&self, grid: Grid) -> Result<Vec<Folder>> {
        let (answer, answers) = bounded(1);
        self.0.send(Input::Loads(Box::new(grid), answer)).map_err(|_| stopped())?;
        answers.recv().map_err(|_| stopped())?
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

//! An operator's questions and orders, in the grid's own names. Every report prints as text and as JSON.

mod agreement;
mod block_gaps;
mod bypass;
mod covers;
mod everywhere;
mod kept_blocks;
mod links;
mod log;
mod open_point;
mod orders;
mod section;
mod section_orders;
mod stops;
mod switch;
mod tags;
mod testimony;
pub(crate) mod text;
mod topology;
mod view;
pub mod work;

pub use agreement::{Agreement, Difference};
pub use block_gaps::BlockGaps;
pub use bypass::{Inspection, Legacy};
pub use everywhere::EverywhereReport;
pub use links::{LinkRow, LinksReport};
pub use log::LogReport;
pub(crate) use log::LogRow;
pub use open_point::OpenPoint;
pub use orders::{OrderReport, OrdersReport};
pub(crate) use section::wrong_sensors;
pub use section::{SectionReport, SectionState};
pub use stops::{StopRow, StopsReport};
pub use switch::SwitchReport;
pub use tags::{TagRow, TagsReport, Whose};
pub use testimony::{Testimony, Witness};
pub use topology::{Fed, Feeder, Island, Mesh, Supply, Tie, Topology};
pub use view::{Owner, ViewReport, ViewRow};

use crate::Error;
use crate::{Client, Contact, FirstAsked, OperatorName, Roster};
use larkspur_grid::Grid;
use larkspur_grid::json::nearest;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

/// The controllers that an operator may reach, and the means to reach them.
pub struct Console {
    roster: Arc<Roster>,
    client: Client,
    /// Where a copy of the grid may be.
    directory: Option<PathBuf>,
    /// One that its caller already has.
    grid: Option<Arc<Grid>>,
}

impl Console {
    /// `path` is what [`Roster::read`] takes.
    pub fn open(path: &Path, patience: Duration) -> Result<Self, Error> {
        Ok(Self { directory: Some(path.into()), ..Self::new(Arc::new(Roster::read(path)?), patience)? })
    }

    pub fn new(roster: Arc<Roster>, patience: Duration) -> Result<Self, Error> {
        Ok(Self { client: Client::new(roster.contacts(), patience)?, roster, directory: None, grid: None })
    }

    /// For one that has no directory. It then knows which switches are a feeder's reclosers.
    pub fn with_grid(self, grid: Arc<Grid>) -> Self {
        Self { grid: Some(grid), ..self }
    }

    /// Names whoever gives its orders, for the operations log.
    pub fn signed(mut self, name: OperatorName) -> Self {
        self.client.sign(name);
        self
    }

    /// Whether its calls carry a badge, whose name the controllers verify.
    pub fn has_key(&self) -> bool {
        self.roster.is_a_key()
    }

    /// Says when its orders were first asked, such as the moment of select. Otherwise each is asked when it is given.
    pub fn dated(mut self, asked: FirstAsked) -> Self {
        self.client.date(Some(asked));
        self
    }

    /// These are dropped once its order has its place in the queue, so that another console's can follow.
    pub fn holding(mut self, turns: Vec<Sender<()>>) -> Self {
        self.client.hold_turns(turns);
        self
    }

    /// Says that its orders' ids may have been given before, by a caller whose first asking is not known.
    pub fn repeating(mut self, may_repeat: bool) -> Self {
        self.client.may_repeat = may_repeat;
        self
    }

    /// The id may be left out when there is only one controller.
    pub fn contact(&self, id: Option<&str>) -> Result<Contact, Error> {
        match (id, self.roster.contacts()) {
            (None, [only]) => Ok(only.clone()),
            (None, all) => Err(Error::Invalid(format!("name one of the {} switches", all.len()))),
            (Some(id), all) => {
                let found = self.roster.find(id).cloned();
                found.ok_or_else(|| match self.grid().is_some_and(|grid| grid.manual_switch(id).is_some()) {
                    true => manual(id),
                    false => unknown("switch", id, all.iter().map(|contact| &contact.id)),
                })
            }
        }
    }

    fn grid(&self) -> Option<Arc<Grid>> {
        self.grid.clone().or_else(|| Roster::read_grid(self.directory.as_ref()?).ok().map(Arc::new))
    }

    pub fn boundary(&self, section: &str) -> Result<Vec<Contact>, Error> {
        let boundary: Vec<Contact> = self.roster.around(section).cloned().collect();
        if boundary.is_empty() {
            // The nearest name may be another line's, which must not get this crew's tag.
            if let Some(grid) = self.grid()
                && let Some(merged) = grid.section_holding(section).map(|merged| &grid.sections()[merged].id)
            {
                return Err(part_of(section, merged));
            }
            return Err(unknown(
                "section",
                section,
                self.roster.contacts().iter().flat_map(|one| &one.sections),
            ));
        }
        Ok(boundary)
    }
}

fn manual(switch: &str) -> Error {
    Error::Invalid(format!("{switch:?} is manual or bypassed, so only a crew can see or move it"))
}

fn part_of(section: &str, merged: &str) -> Error {
    Error::Invalid(format!(
        "{section:?} is part of the section {merged:?}, across a manual or bypassed switch; name {merged:?}"
    ))
}

fn unknown<'a>(noun: &str, id: &str, known: impl Iterator<Item = &'a String>) -> Error {
    let nearest = nearest(id, known.map(String::as_str)).unwrap_or_default();
    Error::Invalid(format!("no {noun} {id:?} is within reach from here; the nearest is {nearest:?}"))
}

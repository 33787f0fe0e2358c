//! What one controller believes of each switch in its domain, and whether each switch's own controller still answers.

use super::{Console, text};
use crate::Error;
use crate::{Contact, ViewAnswer};
use larkspur_grid::{Position, Slice};
use serde::Serialize;
use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

/// How long a dead controller holds up a view. It allows two round trips of a second each.
const OWNER_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ViewReport {
    pub by: String,
    /// In order of id.
    pub switches: Vec<ViewRow>,
}

/// Position and version are None while the controller doesn't know them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ViewRow {
    pub switch: String,
    pub position: Option<Position>,
    pub version: Option<u64>,
    pub normal: Position,
    pub owner: Owner,
}

/// A view keeps a dead controller's last word, and its switch may have moved since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Owner {
    Heard,
    Silent,
    /// This client has no secret for it, and it is no neighbour of the controller that was asked.
    Unchecked,
}

/// One controller's view, and who stands behind it.
pub(super) struct Survey {
    pub slice: Arc<Slice>,
    pub view: ViewAnswer,
    owners: HashMap<String, Owner>,
}

impl Survey {
    pub fn owner(&self, switch: &str) -> Owner {
        self.owners.get(switch).copied().unwrap_or(Owner::Unchecked)
    }
}

impl Console {
    pub fn view(&mut self, contact: &Contact) -> Result<ViewReport, Error> {
        let survey = self.survey(contact)?;
        let mut report = ViewReport::new(&survey.slice, &survey.view);
        report.switches.iter_mut().for_each(|row| row.owner = survey.owner(&row.switch));
        Ok(report)
    }

    pub fn unchecked_view(&mut self, contact: &Contact) -> Result<ViewReport, Error> {
        Ok(ViewReport::new(&*self.client.slice(contact)?, &self.client.view(contact)?))
    }

    /// Owners are called directly. A link's health is slower to show a death, so it only speaks for the rest.
    pub(super) fn survey(&mut self, contact: &Contact) -> Result<Survey, Error> {
        let slice = self.client.slice(contact)?;
        let owner = |heard| if heard { Owner::Heard } else { Owner::Silent };
        let mut owners = HashMap::new();
        if slice.neighbours.iter().any(|neighbour| self.roster.find(&neighbour.id).is_none()) {
            let neighbours = self.client.status(contact)?.neighbours.into_iter();
            owners.extend(neighbours.map(|neighbour| (neighbour.id.clone(), owner(neighbour.is_up()))));
        }
        let others = slice.domain.edges.iter().filter(|edge| edge.id != contact.id);
        let contacts: Vec<&Contact> = others.filter_map(|edge| self.roster.find(&edge.id)).collect();
        let answers = contacts.iter().zip(self.client.roll_call(&contacts, OWNER_PATIENCE));
        owners.extend(answers.map(|(contact, heard)| (contact.id.clone(), owner(heard))));
        owners.insert(contact.id.clone(), Owner::Heard);
        // Last, so that the wait for the silent doesn't age it.
        Ok(Survey { view: self.client.view(contact)?, slice, owners })
    }
}

impl ViewReport {
    /// Every owner is unchecked.
    pub fn new(slice: &Slice, view: &ViewAnswer) -> Self {
        let rows = slice.domain.edges.iter().map(|edge| {
            let (position, version) =
                view.of(edge.key).flatten().map(|entry| (entry.position, entry.version)).unzip();
            ViewRow {
                switch: edge.id.clone(),
                position,
                version,
                normal: edge.normal,
                owner: Owner::Unchecked,
            }
        });
        let mut switches: Vec<ViewRow> = rows.collect();
        switches.sort_by(|one, other| one.switch.cmp(&other.switch));
        Self { by: slice.edge().id.clone(), switches }
    }
}

impl fmt::Display for ViewReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.switches.iter().map(|row| {
            let off_normal = row.position.is_some_and(|position| position != row.normal);
            let was = if row.owner == Owner::Silent && row.position.is_some() { "last known " } else { "" };
            let controller = match row.owner {
                Owner::Heard => "up",
                Owner::Silent => "SILENT",
                Owner::Unchecked => "not checked",
            };
            [
                row.switch.clone(),
                format!("{was}{}", text::position(row.position)),
                row.version.map(|version| version.to_string()).unwrap_or_default(),
                controller.into(),
                if off_normal { "off normal".into() } else { String::new() },
            ]
        });
        let header = ["switch", "position", "version", "controller", ""].map(String::from);
        text::table(f, [header].into_iter().chain(rows))
    }
}

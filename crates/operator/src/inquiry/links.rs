//! The state of every link, as the controller at its receiving end sees it.

use super::switch::NeighbourReport;
use super::{Console, text};
use crate::{Answer, Request};
use serde::Serialize;
use std::cmp::Reverse;
use std::fmt;

#[derive(Clone, Debug, Serialize)]
pub struct LinksReport {
    /// The worst first. Each link is there once for each end that answers.
    pub links: Vec<LinkRow>,
    /// The controllers that didn't answer.
    pub silent: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct LinkRow {
    pub at: String,
    #[serde(flatten)]
    pub from: NeighbourReport,
}

impl Console {
    pub fn links(&mut self) -> LinksReport {
        let roster = self.roster.clone();
        let contacts = Vec::from_iter(roster.contacts());
        let (mut links, mut silent) = (Vec::new(), Vec::new());
        for (contact, answer) in contacts.iter().zip(self.client.ask_all(&contacts, Request::Status)) {
            let Some(Answer::Status(status)) = answer else {
                silent.push(contact.id.clone());
                continue;
            };
            let row = |link| LinkRow { at: contact.id.clone(), from: NeighbourReport::new(link) };
            links.extend(status.neighbours.iter().map(row));
        }
        links.sort_by_key(|LinkRow { from, .. }| {
            Reverse((from.link != "up", from.poor, from.loss_percent, from.round_trip_ms))
        });
        LinksReport { links, silent }
    }
}

impl fmt::Display for LinksReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.links.iter().map(|LinkRow { at, from }| {
            [
                at.clone(),
                from.switch.clone(),
                from.state(),
                from.loss_percent.map_or("too few to tell".into(), |percent| format!("{percent}%")),
                from.round_trip_ms.map_or("unknown".into(), |ms| format!("{ms} ms")),
            ]
        });
        let heading = ["at", "from", "link", "loss", "round trip"].map(String::from);
        text::table(f, [heading].into_iter().chain(rows))?;
        if !self.silent.is_empty() {
            writeln!(f, "No answer came from {}.", text::list(&self.silent))?;
        }
        Ok(())
    }
}

//! "Why is this section dark?", put to every controller on its boundary.

use super::{Console, text};
use crate::Error;
use crate::operator::{Contact, Status};
use larkspur_grid::{Reason, Side};
use serde::Serialize;
use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SectionReport {
    pub section: String,
    pub state: SectionState,
    /// Why a healthy section is left dark, once the controllers have given up on it.
    pub reason: Option<Reason>,
    /// The answer in words.
    pub detail: String,
    /// The controller whose word this is.
    pub by: String,
    /// The controllers that hold a hot-line tag on it.
    pub tagged_at: Vec<String>,
    /// What the controllers on its boundary have found wrong with their sensors.
    pub wrong_sensors: Vec<String>,
    /// The controllers on its boundary that didn't answer.
    pub silent: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SectionState {
    Live,
    Dark,
    Faulted,
    /// No controller that answered has a sound voltage sensor on it.
    Unknown,
}

/// A controller on a section's boundary that has answered.
pub(super) struct Witness {
    pub contact: Contact,
    pub side: Side,
    pub status: Status,
}

impl Witness {
    /// None if its sensor is known to have failed.
    fn voltage(&self) -> Option<bool> {
        let side = self.status.reading.sides[self.side];
        (!side.voltage_failed).then_some(side.live)
    }

    pub fn holds_tag(&self) -> bool {
        self.status.reading.sides[self.side].is_tagged()
    }
}

impl Console {
    /// Those who answer, of whom there is at least one, and those who don't. Both are in order of id.
    pub(super) fn witnesses(&mut self, section: &str) -> Result<(Vec<Witness>, Vec<Contact>), Error> {
        let boundary = self.boundary(section)?;
        let statuses = self.client.statuses(&boundary.iter().collect::<Vec<_>>());
        let (mut witnesses, mut silent) = (Vec::new(), Vec::new());
        for (contact, status) in boundary.into_iter().zip(statuses) {
            match status.zip(contact.side_at(section)) {
                Some((status, side)) => witnesses.push(Witness { contact, side, status }),
                None => silent.push(contact),
            }
        }
        if witnesses.is_empty() { Err(self.client.silence(&silent[0])) } else { Ok((witnesses, silent)) }
    }

    pub fn why(&mut self, section: &str) -> Result<SectionReport, Error> {
        let (witnesses, silent) = self.witnesses(section)?;
        // A failed sensor may read dead unawares, so one that sees voltage is believed over those that don't.
        let knows = |witness: &&Witness| {
            let side = &witness.status.sides[witness.side];
            (side.faulted, witness.voltage() == Some(true), side.insight(), witness.voltage().is_some())
        };
        let best = witnesses.iter().rev().max_by_key(knows).expect("there is a witness");
        let side = &best.status.sides[best.side];
        let (state, reason, detail) = match &side.why_dark {
            _ if side.faulted => {
                (SectionState::Faulted, None, "It is confirmed as faulted, and awaits repair.")
            }
            _ if best.voltage() == Some(true) => (SectionState::Live, None, "It has supply."),
            _ if witnesses.iter().all(|witness| witness.voltage().is_none()) => {
                (SectionState::Unknown, None, "Its voltage sensors have failed, so treat it as live.")
            }
            Some(why) => (SectionState::Dark, Some(why.reason), why.detail.as_str()),
            None => (SectionState::Dark, None, "No controller on its boundary has given up on it yet."),
        };
        let tagged = witnesses.iter().filter(|witness| witness.holds_tag());
        Ok(SectionReport {
            section: section.to_owned(),
            state,
            reason,
            detail: detail.to_owned(),
            by: best.contact.id.clone(),
            tagged_at: tagged.map(|witness| witness.contact.id.clone()).collect(),
            wrong_sensors: witnesses
                .iter()
                .flat_map(|witness| witness.status.wrong_sensors.clone())
                .collect(),
            silent: silent.into_iter().map(|contact| contact.id).collect(),
        })
    }
}

impl fmt::Display for SectionReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let state = match self.state {
            SectionState::Live => "live",
            SectionState::Dark | SectionState::Faulted => "dark",
            SectionState::Unknown => "in an unknown state",
        };
        writeln!(
            f,
            "{}",
            text::plain(&format!("{} is {state}, says {}. {}", self.section, self.by, self.detail))
        )?;
        if !self.tagged_at.is_empty() {
            writeln!(f, "A hot-line tag hangs on it at {}.", text::list(&self.tagged_at))?;
        }
        self.wrong_sensors.iter().try_for_each(|sentence| writeln!(f, "{}", text::plain(sentence)))?;
        if !self.silent.is_empty() {
            writeln!(f, "No answer came from {}.", text::list(&self.silent))?;
        }
        Ok(())
    }
}

//! "Why is this section dark?", put to every controller on its boundary.

use super::everywhere::is_at_source;
use super::{Console, OpenPoint, StopRow, TagRow, Testimony, Witness, text};
use crate::Error;
use crate::{Contact, Status};
use larkspur_grid::Reason;
use larkspur_mesh::{Refusal, SensorFault, Tag};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SectionReport {
    pub section: String,
    pub state: SectionState,
    /// It may hold a fault, and waits for a repair report, whatever else keeps it dark.
    pub suspect: bool,
    /// Why a healthy section is left dark, once the controllers have given up on it.
    pub reason: Option<Reason>,
    /// The controllers have not seen that cause, and only can't rule it out.
    pub presumed: bool,
    /// The answer in words.
    pub detail: String,
    #[serde(skip)]
    pub has_advice: bool,
    /// The controller whose word this is.
    pub by: String,
    /// The controllers that hold a hot-line tag that is in force on it, or a copy of one.
    pub tagged_at: Vec<String>,
    /// Those that hold one which is not known to be in force.
    pub unconfirmed_at: Vec<String>,
    /// Each holder's tag.
    pub tags: Vec<TagRow>,
    /// The holders' stops on the feeder whose setting keeps it dark. Only [`Console::why`] asks for them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub stops: Vec<StopRow>,
    /// Where the line seems to be open, in this section or on its way from the source.
    pub open_point: Option<OpenPoint>,
    /// What the controllers on its boundary have found wrong with their sensors.
    pub wrong_sensors: Vec<String>,
    /// The controllers on its boundary that didn't answer.
    pub silent: Vec<String>,
    /// Those that answered, but run a revision of the grid that has no section by this name.
    pub other_revision: Vec<String>,
    /// Those that this client has no secret for.
    pub unasked: Vec<String>,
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

/// Answers that waited longer than this for another are fetched again.
const FRESH_FOR: Duration = Duration::from_millis(250);

/// The roster's boundary of a section, in order of id, with the status of each controller that answered.
pub(super) struct Round {
    pub contacts: Vec<Contact>,
    pub statuses: Vec<Option<Status>>,
}

impl Round {
    pub fn testimony(&self, section: &str) -> Testimony<'_> {
        let ids = self.contacts.iter().map(|contact| contact.id.as_str());
        Testimony::new(section, ids.zip(self.statuses.iter().map(Option::as_ref)))
    }

    pub fn tags_under_other_names(&self, section: &str) -> Vec<TagRow> {
        let members = self.contacts.iter().zip(&self.statuses).filter_map(|(contact, status)| {
            Some(Witness { id: &contact.id, status: status.as_ref()?, side: contact.side_at(section)? })
        });
        members.flat_map(|it| it.tags_under_another_name(section)).collect()
    }
}

/// Rounds, by their sections.
struct Region(BTreeMap<String, Round>);

impl Region {
    fn testimony(&self, section: &str) -> Testimony<'_> {
        self.0.get(section).map_or_else(|| Testimony::new(section, []), |round| round.testimony(section))
    }
}

impl Console {
    pub(super) fn fresh_round(&mut self, section: &str) -> Result<Round, Error> {
        let contacts = self.boundary(section)?;
        let mut statuses = vec![None; contacts.len()];
        let (mut places, mut is_first): (Vec<usize>, _) = ((0..contacts.len()).collect(), true);
        loop {
            let (began, asked) = (Instant::now(), places.len());
            let answers =
                self.client.statuses(&places.iter().map(|&place| &contacts[place]).collect::<Vec<_>>());
            places.iter().zip(answers).for_each(|(&place, answer)| statuses[place] = answer);
            places.retain(|&place| statuses[place].is_some());
            // On slow links a second round is as fresh as any can be.
            if began.elapsed() < FRESH_FOR || (places.len() == asked && !is_first) {
                return Ok(Round { contacts, statuses });
            }
            is_first = false;
        }
    }

    /// Why this member of the roster's boundary is no witness.
    pub(super) fn unheard(&self, round: &Round, section: &str, id: &str) -> Error {
        let place = round.contacts.iter().position(|contact| contact.id == id);
        match place.map(|place| (&round.contacts[place], &round.statuses[place])) {
            Some((contact, None)) => self.client.silence(contact),
            Some(_) => Error::Invalid(format!(
                "{id:?} is not on the boundary of {section:?} in the revision of the grid that it is running"
            )),
            None => Error::Invalid(format!(
                "{id:?} is on the boundary of {section:?}, and is not within reach from here"
            )),
        }
    }

    pub fn why(&mut self, section: &str) -> Result<SectionReport, Error> {
        let region = self.region(section)?;
        let round = &region.0[section];
        let mut report = SectionReport::new(section, &|section| region.testimony(section))
            .ok_or_else(|| self.unheard(round, section, &round.contacts[0].id))?;
        let others = round.tags_under_other_names(section);
        report.unconfirmed_at.extend(others.iter().map(|tag| tag.switch.clone()));
        report.unconfirmed_at.dedup();
        report.tags.extend(others);
        report.stops = self.stops_named_in(&report.detail);
        Ok(report)
    }

    /// Only a breaker knows of its feeder's stops, so the controller that gave this reason could not name them.
    fn stops_named_in(&mut self, detail: &str) -> Vec<StopRow> {
        let roster = self.roster.clone();
        let is_named = |breaker: &&Contact| {
            [". ", " is "].iter().any(|rest| detail.contains(&format!("feeder of {}{rest}", breaker.id)))
        };
        let breakers = roster.contacts().iter().filter(|it| is_at_source(it)).filter(is_named);
        breakers.flat_map(|breaker| self.stops_at(breaker).stops).filter(StopRow::has_holder).collect()
    }

    /// The section's round. Where equipment is blamed, also those of the sections that closed and dead switches lead to,
    /// and where a tag is handed on, those of the sections that it comes through.
    fn region(&mut self, section: &str) -> Result<Region, Error> {
        let (mut rounds, mut unheard) = (BTreeMap::new(), vec![section.to_owned()]);
        let mut blames_equipment = None;
        while let Some(section) = unheard.pop() {
            if rounds.contains_key(&section) {
                continue;
            }
            let round = self.fresh_round(&section)?;
            let testimony = round.testimony(&section);
            let mut beyond = testimony.handed_on_from();
            if *blames_equipment.get_or_insert_with(|| testimony.blames_equipment()) {
                let dead = testimony.witnesses.iter().filter(|witness| witness.is_dead_throughout());
                beyond.extend(dead.map(|witness| witness.status.sides[witness.side.other()].id.clone()));
            }
            unheard.extend(beyond.into_iter().filter(|section| self.roster.around(section).next().is_some()));
            rounds.insert(section, round);
        }
        Ok(Region(rounds))
    }
}

impl SectionReport {
    /// `hear` gives any section's testimony. None if this one has no witness.
    pub fn new<'a>(section: &str, hear: &impl Fn(&str) -> Testimony<'a>) -> Option<Self> {
        let (testimony, open_point) = (&hear(section), OpenPoint::of(section, hear));
        let Testimony { witnesses, silent, of_other_revision, unasked } = testimony;
        let knows = |witness: &&Witness| {
            (witness.voltage() == Some(true), witness.says().insight(), witness.voltage().is_some())
        };
        let has_sound_sensor = |it: &Witness| {
            let reading = &it.status.reading;
            !reading.sides[it.side].voltage_failed && !it.says().is_unproven && !reading.is_old()
        };
        let best = witnesses.iter().rev().max_by_key(knows)?;
        let (state, reason, detail) = match (testimony.live(), testimony.faulted(), &best.says().why_dark) {
            (Some(true), Some(true), _) => {
                (SectionState::Live, None, "It has supply, though a controller still has it as faulted.")
            }
            (Some(true), _, Some(advice)) if best.voltage() == Some(true) => {
                (SectionState::Live, None, advice.detail.as_str())
            }
            (Some(true), ..) if open_point.is_some() => {
                (SectionState::Live, None, "Only a part of it has supply.")
            }
            (Some(true), ..) => (SectionState::Live, None, "It has supply."),
            (_, Some(true), _) => {
                (SectionState::Faulted, None, "It is confirmed as faulted, and awaits repair.")
            }
            _ if open_point.is_some() => (SectionState::Dark, None, "No switch has cut it off."),
            (None, ..) if witnesses.iter().any(has_sound_sensor) => (
                SectionState::Unknown,
                None,
                "Its voltage sensors read dead, but a switch last measured load current. Treat it as live, and ask again.",
            ),
            (None, ..) => (
                SectionState::Unknown,
                None,
                "None of its voltage sensors can be trusted, so treat it as live.",
            ),
            (_, _, Some(why)) => (SectionState::Dark, Some(why.reason), why.detail.as_str()),
            (_, _, None) => (SectionState::Dark, None, "No controller that answered has given up on it yet."),
        };
        let mut tags = testimony.tags();
        tags.iter_mut().for_each(|tag| tag.trace(hear));
        let is_untraced = |witness: &Witness| {
            let mut own = tags.iter().filter(|tag| tag.switch == witness.id).peekable();
            own.peek().is_some() && own.all(|tag| tag.handed_on && !tag.confirmed)
        };
        let binds = |witness: &&Witness| {
            testimony.tagged() == Some(true)
                && witness.says().tag != Some(Tag::Unconfirmed)
                && !is_untraced(witness)
        };
        let (tagged, unconfirmed): (Vec<_>, Vec<_>) =
            witnesses.iter().filter(|witness| witness.says().tag.is_some()).partition(binds);
        let ids = |witnesses: Vec<&Witness>| witnesses.iter().map(|witness| witness.id.to_owned()).collect();
        Some(SectionReport {
            section: section.to_owned(),
            state,
            suspect: testimony.suspect() == Some(true),
            reason,
            presumed: reason.is_some() && best.says().why_dark.as_ref().is_some_and(Refusal::is_presumed),
            detail: detail.to_owned(),
            has_advice: best.says().has_advice
                && best.says().why_dark.as_ref().is_some_and(|why| why.detail == detail),
            by: best.id.to_owned(),
            tagged_at: ids(tagged),
            unconfirmed_at: ids(unconfirmed),
            tags,
            stops: Vec::new(),
            open_point,
            wrong_sensors: witnesses.iter().flat_map(|witness| wrong_sensors(witness, hear)).collect(),
            silent: silent
                .iter()
                .filter(|id| !of_other_revision.contains(id))
                .map(|&id| id.to_owned())
                .collect(),
            other_revision: of_other_revision.iter().map(|&id| id.to_owned()).collect(),
            unasked: unasked.iter().map(|&id| id.to_owned()).collect(),
        })
    }
}

/// The sentences for those of a controller's sensors that no open point explains.
pub(crate) fn wrong_sensors<'a>(witness: &Witness<'a>, hear: &impl Fn(&str) -> Testimony<'a>) -> Vec<String> {
    let is_explained = |fault: SensorFault| {
        let SensorFault::Voltage(side) = fault else { return false };
        let witness = Witness { side, ..*witness };
        // A closed switch's two sides are cut off by the same point.
        let sides = if witness.is_dead_throughout() { vec![side, side.other()] } else { vec![side] };
        let mut points =
            sides.into_iter().filter_map(|side| OpenPoint::of(&witness.status.sides[side].id, hear));
        points.any(|point| point.explains(&witness))
    };
    let wrong = witness.status.wrong_sensors.iter().filter(|&&(fault, _)| !is_explained(fault));
    wrong.map(|(_, sentence)| sentence.clone()).collect()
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
        for stop in &self.stops {
            writeln!(f, "The feeder of {} is stopped by {stop}.", text::plain(&stop.breaker))?;
        }
        if !self.stops.is_empty() {
            writeln!(f, "No approval or `automation on` feeds it until each holder has lifted their stop.")?;
        }
        if self.suspect && self.reason != Some(Reason::Unsafe) {
            writeln!(f, "A fault is suspected in it too, so it waits for a repair report.")?;
        }
        if let Some(point) = &self.open_point {
            writeln!(f, "{}", text::plain(&point.sentence()))?;
        }
        if !self.tagged_at.is_empty() {
            writeln!(f, "A hot-line tag hangs on it at {}.", text::list(&self.tagged_at))?;
        }
        if !self.unconfirmed_at.is_empty() {
            let at = text::list(&self.unconfirmed_at);
            writeln!(f, "A hot-line tag at {at} is NOT CONFIRMED. Don't rely on it until a `tag` is done.")?;
        }
        if !self.tags.is_empty() {
            writeln!(f, "It is tagged by {}.", TagRow::list(&self.tags))?;
        }
        self.wrong_sensors.iter().try_for_each(|sentence| writeln!(f, "{}", text::plain(sentence)))?;
        if !self.silent.is_empty() {
            writeln!(f, "No answer came from {}.", text::list(&self.silent))?;
        }
        if !self.other_revision.is_empty() {
            let at = text::list(&self.other_revision);
            writeln!(
                f,
                "Another revision of the grid runs at {at}, so a tag or a fault may be missing here."
            )?;
        }
        if !self.unasked.is_empty() {
            writeln!(
                f,
                "Not asked, and so a tag or a fault may be missing here: {}.",
                text::list(&self.unasked)
            )?;
        }
        Ok(())
    }
}

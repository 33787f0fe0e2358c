//! The part of a fleet that one gateway serves, and the points that it has.

use crate::Error;
use crate::kind::{Kind, Verb};
use larkspur_grid::json::nearest;
use larkspur_grid::{Grid, Side};
use larkspur_operator::fleet::{self, Subject};
use larkspur_operator::{Contact, Roster, watch};
use std::collections::BTreeSet;
use std::sync::Arc;

pub struct Substation {
    pub source: String,
    pub roster: Arc<Roster>,
    /// None in a directory that has only the roster. No condition can then be judged.
    pub grid: Option<Grid>,
    /// Of its feeders and their ties.
    pub controllers: Vec<Contact>,
    /// Of the feeders beyond those ties, which a parallel would run through.
    pub neighbours: Vec<Contact>,
    pub sections: BTreeSet<String>,
}

impl Substation {
    pub fn new(source: &str, roster: Roster, grid: Option<Grid>) -> Result<Self, Error> {
        let is_own = |contact: &&Contact| contact.sources.iter().any(|it| it == source);
        let controllers = Vec::from_iter(roster.contacts().iter().filter(is_own).cloned());
        if controllers.is_empty() {
            let sources = roster.contacts().iter().flat_map(|contact| &contact.sources).map(String::as_str);
            let nearest = nearest(source, sources).unwrap_or_default();
            return Err(Error::Invalid(format!("there is no source {source:?}; the nearest is {nearest:?}")));
        }
        let ends =
            controllers.iter().flat_map(|it| Side::BOTH.map(|side| (&it.sections[side], &it.sources[side])));
        let sections = ends
            .filter(|&(end, fed_from)| fed_from == source && end != source)
            .map(|(end, _)| end.clone())
            .collect();
        let near = BTreeSet::from_iter(grid.iter().flat_map(|grid| {
            let feeders = grid.feeders().iter().filter(|feeder| grid.sources()[feeder.source].id == source);
            feeders.flat_map(|feeder| grid.domain_switches(feeder.breaker)).map(|it| &grid.switches()[it].id)
        }));
        let neighbours =
            near.into_iter().filter_map(|id| roster.find(id)).filter(|it| !is_own(it)).cloned().collect();
        Ok(Self { source: source.into(), roster: Arc::new(roster), grid, controllers, neighbours, sections })
    }

    /// In the order of the field's watches.
    pub fn watched(&self) -> impl Iterator<Item = &Contact> {
        self.controllers.iter().chain(&self.neighbours)
    }

    /// In the order in which a new list numbers them.
    pub fn points(&self) -> Vec<(&str, Kind)> {
        let switches = Vec::from_iter(self.controllers.iter().map(|contact| &*contact.id));
        let sections = Vec::from_iter(self.sections.iter().map(String::as_str));
        let breakers = self.controllers.iter().filter(|contact| contact.sections.contains(&self.source));
        let breakers = Vec::from_iter(breakers.map(|contact| &*contact.id));
        fn each<'a>(ids: &[&'a str], kinds: &[Kind]) -> Vec<(&'a str, Kind)> {
            ids.iter().flat_map(|&id| kinds.iter().map(move |&kind| (id, kind))).collect()
        }
        let watched = switches.iter().flat_map(|&id| watch::Kind::OF_SWITCH.map(|kind| (id, kind)));
        let mut watched = Vec::from_iter(watched);
        watched.extend(sections.iter().flat_map(|&id| watch::Kind::OF_SECTION.map(|kind| (id, kind))));
        watched.push((&self.source, watch::Kind::EventsLost));
        // The basic points come first, so a master that maps only those has one unbroken range.
        watched.sort_by_key(|&(_, kind)| kind > watch::Kind::Refusal);
        let mut points = [
            watched.into_iter().map(|(id, kind)| (id, kind.into())).collect(),
            self.conditions().into_iter().map(|(id, _, kind)| (id, Kind::Condition(kind))).collect(),
            each(&sections, &[Kind::OwnTag]),
            each(&switches, &[Kind::Control(Verb::Release)]),
            each(&breakers, &Verb::OF_BREAKER.map(Kind::Control)),
            each(&sections, &Verb::OF_SECTION.map(Kind::Control)),
        ]
        .concat();
        let outcomes = Vec::from_iter(points.iter().filter_map(|&(id, kind)| match kind {
            Kind::Control(verb) => Some((id, Kind::Outcome(verb))),
            _ => None,
        }));
        points.extend(outcomes);
        // They come last, so that a list which is made afresh has the earlier points where they were.
        points.extend(each(&breakers, &Kind::OF_STOPS));
        points.extend(each(&breakers, &Verb::OF_STOPS.map(Kind::Control)));
        points.extend(each(&breakers, &Verb::OF_STOPS.map(Kind::Outcome)));
        points
    }

    /// Those of one subject are together.
    pub fn conditions(&self) -> Vec<(&str, Subject, fleet::Kind)> {
        let Some(grid) = &self.grid else { return Vec::new() };
        let mut subjects: Vec<(&str, Subject, &[fleet::Kind])> = Vec::new();
        for Contact { id, sections, .. } in &self.controllers {
            let Some(switch) = grid.switch_index(id) else { continue };
            subjects.push((id, Subject::Switch(switch), &Kind::OF_SWITCH));
            if !grid.is_normally_closed(switch) {
                subjects.push((id, Subject::Switch(switch), &Kind::OF_TIE));
            }
            if sections.contains(&self.source) {
                subjects.push((id, Subject::Feeder(switch), &Kind::OF_BREAKER));
            }
        }
        for id in &self.sections {
            subjects.extend(
                grid.section_index(id).map(|it| (&**id, Subject::Section(it), &Kind::OF_SECTION[..])),
            );
        }
        let source = grid.source_index(&self.source).map(Subject::Source);
        subjects.extend(source.map(|it| (&*self.source, it, &Kind::OF_SOURCE[..])));
        subjects
            .into_iter()
            .flat_map(|(id, subject, kinds)| kinds.iter().map(move |&it| (id, subject, it)))
            .collect()
    }
}

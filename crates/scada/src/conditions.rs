//! The points that are judged from several controllers' statuses: the conditions of `ask status`, and SCADA's own tags.

use crate::kind::{Kind, Point};
use crate::substation::Substation;
use larkspur_grid::{End, Holder, Key, Label, Position};
use larkspur_mesh::Time;
use larkspur_operator::fleet::{self, Condition, Passing, Ring, Sighting, Subject, Survey};
use larkspur_operator::inquiry::{BlockGaps, Testimony, Witness};
use larkspur_operator::watch::{Field, Moment};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// It bounds the work that a storm causes.
const LOOKS_APART: Duration = Duration::from_millis(100);

pub struct Conditions {
    substation: Arc<Substation>,
    /// Of the masters.
    holders: BTreeSet<Label>,
    /// The watch of each of the grid's switches.
    watches: Vec<Option<usize>>,
    /// The switches round each section, with their watches.
    boundaries: BTreeMap<String, Vec<(String, usize)>>,
    rings: BTreeMap<Ring, Sighting>,
    passing: Passing,
    /// The points whose last value was known. Nothing dates the value that is next found for any other.
    known: BTreeSet<Point>,
    is_outdated: bool,
    next_look: Time,
}

impl Conditions {
    pub fn new(substation: Arc<Substation>, holders: BTreeSet<Label>) -> Self {
        let grid = substation.grid.as_ref();
        let mut watches = vec![None; grid.map_or(0, |grid| grid.switches().len())];
        let mut boundaries: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (watch, contact) in substation.watched().enumerate() {
            if let Some(switch) = grid.and_then(|grid| grid.switch_index(&contact.id)) {
                watches[switch] = Some(watch);
            }
            for section in contact.sections.iter().filter(|&it| substation.sections.contains(it)) {
                boundaries.entry(section.clone()).or_default().push((contact.id.clone(), watch));
            }
        }
        Self {
            substation,
            holders,
            watches,
            boundaries,
            rings: BTreeMap::new(),
            passing: Passing::default(),
            known: BTreeSet::new(),
            is_outdated: true,
            next_look: Time(0),
        }
    }

    /// A status has changed.
    pub fn outdate(&mut self) {
        self.is_outdated = true;
    }

    /// The points' values, if any may have changed. None means that one is not known.
    pub fn look(&mut self, now: Time, field: &mut Field) -> Vec<(Point, Option<bool>)> {
        if !self.is_outdated || now < self.next_look || !field.has_polled_all() {
            return Vec::new();
        }
        let substation = self.substation.clone();
        let seen = survey(&substation, &self.watches, field).map(|it| it.rings()).unwrap_or_default();
        self.rings = Sighting::follow(&self.rings, seen, now, |ring, since| {
            let watches = ring.iter().filter_map(|&switch| self.watches[switch]);
            watches.filter(|&watch| !field.refresh(watch, since)).count() == 0
        });
        self.is_outdated = self.rings.values().any(|&sighting| sighting != Sighting::Confirmed);
        self.next_look = now + LOOKS_APART;
        let mut values = survey(&substation, &self.watches, field)
            .map(|it| self.judge(now, &it, field))
            .unwrap_or_default();
        for (section, boundary) in &self.boundaries {
            let testimony =
                Testimony::new(section, boundary.iter().map(|(id, watch)| (&**id, field.status(*watch))));
            for &holder in &self.holders {
                let point = Point { of: Key::of(section), kind: Kind::TagOf(holder) };
                values.push((point, has_tag_of(Holder::Named(holder).key(), &testimony)));
            }
        }
        for (watch, contact) in substation.watched().enumerate() {
            if contact.sections.contains(&substation.source) {
                values.extend(self.stops(Key::of(&contact.id), watch, field));
            }
        }
        values
    }

    /// The points of one breaker's stops.
    fn stops(&self, of: Key, watch: usize, field: &Field) -> Vec<(Point, Option<bool>)> {
        let status = field.status(watch).filter(|it| it.knows_its_stops());
        let stops = status.map(|it| it.stops.clone().unwrap_or_default());
        let has = |holder| stops.as_ref().map(|stops| stops.cards.iter().any(|card| card.holder == holder));
        let may_be_lost = has(Holder::Unknown) == Some(true);
        let own = self.holders.iter().map(|&name| {
            (Kind::StopOf(name), has(Holder::Named(name).key()).filter(|&has| has || !may_be_lost))
        });
        let is_blocked = match stops.as_ref().map(|it| it.is_block_confirmed) {
            Some(true) => self.is_still_blocked(watch, field),
            other => other,
        };
        let all = [
            (Kind::Condition(fleet::Kind::Stopped), stops.as_ref().map(|it| !it.cards.is_empty())),
            (Kind::NoReclose, is_blocked),
        ];
        own.chain(all).map(|(kind, value)| (Point { of, kind }, value)).collect()
    }

    /// Whether every relay of this breaker's feeder still confirms its block. None if one can't say.
    fn is_still_blocked(&self, breaker: usize, field: &Field) -> Option<bool> {
        let switch = self.watches.iter().position(|&watch| watch == Some(breaker));
        let gaps = match self.substation.grid.as_ref().zip(switch) {
            Some((grid, switch)) => BlockGaps::of_feeder(grid, switch, |it| field.status(self.watches[it]?)),
            None => BlockGaps::of_source(
                self.substation.watched().nth(breaker)?,
                self.substation.watched().enumerate().map(|(watch, contact)| (contact, field.status(watch))),
            ),
        };
        match gaps.unblocked.is_empty() {
            true => gaps.unseen.is_empty().then_some(true),
            false => Some(false),
        }
    }

    /// The time of a value that a look has just found.
    pub fn date(&mut self, point: Point, value: Option<bool>) -> Moment {
        let was_known = match value {
            Some(_) => !self.known.insert(point),
            None => self.known.remove(&point),
        };
        Moment { valid: was_known, ..Moment::now() }
    }

    fn judge(&mut self, now: Time, survey: &Survey, field: &Field) -> Vec<(Point, Option<bool>)> {
        let rings = self.rings.iter().flat_map(|(ring, &sighting)| {
            survey.of_ring(ring).into_iter().map(move |it| (it.subject, (it.kind, sighting)))
        });
        let (rings, mut values) = (BTreeMap::from_iter(rings), Vec::new());
        for points in self.substation.conditions().chunk_by(|one, other| one.1 == other.1) {
            let standing = survey.conditions(points[0].1);
            let is_block_too_new =
                self.passing.too_new(now, points[0].1, &standing).contains(&fleet::Kind::RecloseBlocked);
            self.is_outdated |= is_block_too_new;
            let has_lapsed = match points[0].1 {
                Subject::Switch(switch) => self.watches[switch].is_some_and(|watch| field.has_lapsed(watch)),
                _ => false,
            };
            for &(id, subject, kind) in points {
                let value = match rings.get(&subject).filter(|_| Kind::OF_TIE.contains(&kind)) {
                    Some(&(found, Sighting::Confirmed)) => Some(found == kind),
                    // Its switches are being asked again.
                    Some(_) => continue,
                    None if has_lapsed && kind == fleet::Kind::Silent => None,
                    None if is_block_too_new && kind == fleet::Kind::RecloseBlocked => continue,
                    None if standing.iter().any(|it| it.kind == kind) => Some(true),
                    None => is_ruled_out(survey, subject, kind).then_some(false),
                };
                values.push((Point { of: Key::of(id), kind: Kind::Condition(kind) }, value));
            }
        }
        values
    }
}

fn survey<'a>(substation: &'a Substation, watches: &[Option<usize>], field: &'a Field) -> Option<Survey<'a>> {
    let statuses = watches.iter().map(|&watch| field.status(watch?)).collect();
    Some(Survey { grid: substation.grid.as_ref()?, statuses })
}

/// Whether there is evidence against a condition that doesn't show.
fn is_ruled_out(survey: &Survey, subject: Subject, kind: fleet::Kind) -> bool {
    let switches = match subject {
        Subject::Switch(tie) if Kind::OF_TIE.contains(&kind) => {
            let [one, other] = survey.grid.ends(tie);
            let may_ring =
                || may_lead_round(survey, tie, one, other) && may_lead_round(survey, tie, other, one);
            return survey.position(tie) == Some(Position::Open) || !may_ring();
        }
        Subject::Section(section) => survey.ids(survey.grid.members(End::Section(section))),
        _ => Vec::new(),
    };
    survey.has_ended(&Condition { switches, ..Condition::new(survey.grid, kind, subject, "") })
}

/// Whether switches that are not known to be open lead from one end of a tie to a source, or to its other end.
fn may_lead_round(survey: &Survey, tie: usize, from: End, other: End) -> bool {
    let (mut ends, mut crossed) = (vec![from], BTreeSet::from([tie]));
    while let Some(end) = ends.pop() {
        if end == other || end.section().is_none() {
            return true;
        }
        for &switch in survey.grid.members(end) {
            if survey.position(switch) != Some(Position::Open) && crossed.insert(switch) {
                ends.push(survey.grid.across(switch, end));
            }
        }
    }
    false
}

fn has_tag_of(holder: Holder<Key>, testimony: &Testimony) -> Option<bool> {
    let has = |witness: &Witness, holder| witness.says().holders.iter().any(|card| card.holder == holder);
    let mut witnesses = testimony.witnesses.iter();
    if witnesses.clone().any(|it| has(it, holder) && it.says().confirms(holder)) {
        return Some(true);
    }
    (testimony.is_whole() && !witnesses.any(|it| has(it, holder) || has(it, Holder::Unknown)))
        .then_some(false)
}

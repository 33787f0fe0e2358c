//! One picture of a whole fleet, made of what its controllers say. It decides nothing, and the fleet heals without it.

mod condition;
mod groups;
mod lost_blocks;
mod monitor;
mod passing;
mod picture;
mod readiness;
mod report;
mod rings;
mod stops;
mod survey;
#[cfg(test)]
mod tests;
mod unlocated;
mod upkeep;

pub use condition::{Condition, Event, Kind, Load, Subject, Turn};
pub use monitor::Monitor;
pub use passing::Passing;
pub use picture::Picture;
pub use report::FleetReport;
pub use rings::{Ring, Sighting};
pub use survey::Survey;

use crate::watch::{self, Field, News, Point, position_code};
use crate::{Error, Roster};
use jiff::Timestamp;
use larkspur_grid::{Grid, Key, Position};
use larkspur_mesh::Time;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

/// How often a controller that gives no notice is asked whether it is still there. It sets the radio's load at rest.
pub const ROLL_CALL_EVERY: Duration = Duration::from_secs(6);

pub struct Fleet {
    pub grid: Arc<Grid>,
    /// Its watches are in the order of the grid's switches.
    field: Field,
    switches: HashMap<Key, usize>,
    /// The last position that each switch has logged.
    logged: Vec<Option<Position>>,
    /// The feeders that have news which the picture lacks.
    outdated: BTreeSet<usize>,
    rings: BTreeMap<Ring, Sighting>,
    /// None until every controller has answered or had its time.
    picture: Option<Picture>,
    /// What stood before the last provisioning. The first picture begins from it.
    inherited: Picture,
}

/// What one look at the fleet has found.
#[derive(Default)]
pub struct Look {
    /// All that has been judged anew.
    pub subjects: BTreeSet<Subject>,
    pub events: Vec<Event>,
}

impl Fleet {
    fn new(grid: Arc<Grid>, roster: &Roster, now: Time) -> Result<Self, Error> {
        let contact = |id: &String| {
            let lacking = || {
                Error::Invalid(format!(
                    "the grid has a switch {id:?} that the roster lacks; provision the fleet again"
                ))
            };
            roster.find(id).cloned().ok_or_else(lacking)
        };
        let contacts: Vec<_> =
            grid.switches().iter().map(|switch| contact(&switch.id)).collect::<Result<_, _>>()?;
        Ok(Self {
            switches: contacts.iter().map(|contact| contact.key).zip(0..).collect(),
            logged: vec![None; contacts.len()],
            field: Field::new(contacts, ROLL_CALL_EVERY, now),
            outdated: (0..grid.feeders().len()).collect(),
            rings: BTreeMap::new(),
            picture: None,
            inherited: Picture::default(),
            grid,
        })
    }

    pub fn picture(&self) -> Option<&Picture> {
        self.picture.as_ref()
    }

    pub fn survey(&self) -> Survey<'_> {
        Survey {
            grid: &self.grid,
            statuses: (0..self.logged.len()).map(|switch| self.field.status(switch)).collect(),
        }
    }

    /// How far the picture may be behind the controllers. It stays low only while [`Fleet::test_link`] is being called.
    pub fn age(&self, now: Time) -> Duration {
        self.field.age(now)
    }

    pub fn test_link(&mut self, now: Time) {
        self.field.test_link(now);
    }

    /// Whether each of these controllers is silent or has answered a poll made after `since`. The others are asked now.
    pub fn refresh(&mut self, switches: &[usize], since: Time) -> bool {
        switches.iter().filter(|&&switch| !self.field.refresh(switch, since)).count() == 0
    }

    fn look(&mut self, now: Time) -> Look {
        let mut turns = self.take_news();
        if self.picture.is_none() && !self.field.has_polled_all() {
            return Look::default();
        }
        let are_rings_settled = self.follow_rings(now);
        if self.outdated.is_empty() || (self.picture.is_none() && !are_rings_settled) {
            return Look::default();
        }
        let (subjects, is_first) = (self.take_outdated(), self.picture.is_none());
        let mut picture = self.take_picture();
        let rings = Vec::from_iter(self.rings.keys().filter(|&ring| self.rings[ring] == Sighting::Confirmed));
        turns.extend(picture.revise(&self.survey(), &subjects, &rings, (!is_first).then_some(now)));
        self.outdated
            .extend(picture.take_unsettled().into_iter().flat_map(|switch| self.grid.feeders_of(switch)));
        if is_first {
            turns.retain(|turn| matches!(turn, Turn::Ended(_)));
            turns.extend(picture.all().cloned().map(Turn::Found).chain([Turn::Watching]));
        }
        self.picture = Some(picture);
        let at = Timestamp::now();
        Look { subjects, events: turns.into_iter().map(|turn| Event { at, turn }).collect() }
    }

    fn take_picture(&mut self) -> Picture {
        self.picture.take().unwrap_or_else(|| std::mem::take(&mut self.inherited))
    }

    /// Returns the moves among it.
    fn take_news(&mut self) -> Vec<Turn> {
        let mut moves = Vec::new();
        for news in self.field.news.drain(..) {
            match news {
                News::Status(key) => self.outdated.extend(self.grid.domain_feeders(self.switches[&key])),
                News::Value(Point { of, kind: watch::Kind::Position }, Some(code), _) => {
                    let switch = self.switches[&of];
                    if let Some(position) =
                        [Position::Open, Position::Closed].into_iter().find(|&it| position_code(it) == code)
                        && self.logged[switch].replace(position).is_some_and(|before| before != position)
                    {
                        moves.push(Turn::Moved { id: self.grid.switches()[switch].id.clone(), position });
                    }
                }
                _ => {}
            }
        }
        moves
    }

    /// Returns whether no ring waits to be confirmed.
    fn follow_rings(&mut self, now: Time) -> bool {
        let seen = if self.outdated.is_empty() {
            self.rings.keys().cloned().collect()
        } else {
            self.survey().rings()
        };
        let rings = Sighting::follow(&self.rings.clone(), seen, now, |ring, since| self.refresh(ring, since));
        if rings != self.rings {
            let switches = rings.keys().chain(self.rings.keys()).flatten();
            self.outdated.extend(switches.flat_map(|&switch| self.grid.feeders_of(switch)));
            self.rings = rings;
        }
        self.rings.values().all(|&sighting| sighting == Sighting::Confirmed)
    }

    fn take_outdated(&mut self) -> BTreeSet<Subject> {
        let mut subjects = BTreeSet::new();
        for feeder in
            std::mem::take(&mut self.outdated).into_iter().map(|feeder| &self.grid.feeders()[feeder])
        {
            subjects.extend([Subject::Source(feeder.source), Subject::Feeder(feeder.breaker)]);
            subjects.extend(feeder.sections.iter().copied().map(Subject::Section));
            subjects.extend(feeder.switches.iter().copied().map(Subject::Switch));
        }
        // A ring that is only the last word may be ended by a switch on any feeder.
        let rings = self
            .picture
            .iter()
            .flat_map(Picture::all)
            .filter(|it| matches!(it.kind, Kind::Parallel | Kind::Loop));
        subjects.extend(rings.map(|ring| ring.subject));
        subjects
    }
}

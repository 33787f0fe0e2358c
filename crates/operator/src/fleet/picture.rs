//! The conditions that stand. One ends only when a controller shows that it has, and never because nobody answers.

use super::rings::Ring;
use super::{Condition, Kind, Passing, Subject, Survey, Turn};
use larkspur_grid::{End, Grid};
use larkspur_mesh::{Incarnation, Time};
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Picture {
    conditions: BTreeMap<Subject, Vec<Condition>>,
    /// For each tagged section, the switches whose last word was that they have a tag on it, each with the life that said so.
    hung_at: BTreeMap<Subject, BTreeMap<String, Option<Incarnation>>>,
    passing: Passing,
    /// The switches with a condition that was too new to show.
    unsettled: Vec<usize>,
}

impl Picture {
    pub fn of(&self, subject: Subject) -> &[Condition] {
        self.conditions.get(&subject).map_or(&[], Vec::as_slice)
    }

    pub fn all(&self) -> impl Iterator<Item = &Condition> {
        self.conditions.values().flatten()
    }

    /// The same last words, for another revision of the grid. It goes by ids, since the numbers may have changed.
    pub(super) fn carried_to(mut self, grid: &Grid) -> Picture {
        let mut carried = Picture::default();
        for (old, conditions) in self.conditions {
            let id = &conditions[0].id;
            let subject = match (old, grid.end(id), grid.switch_index(id)) {
                (Subject::Source(_), Some(End::Source(source)), _) => Subject::Source(source),
                (Subject::Section(_), Some(End::Section(section)), _) => Subject::Section(section),
                (Subject::Switch(_), _, Some(switch)) => Subject::Switch(switch),
                // A feeder's readiness is always judged afresh.
                _ => continue,
            };
            carried.hung_at.extend(self.hung_at.remove(&old).map(|switches| (subject, switches)));
            let conditions = conditions.into_iter().map(|it| Condition { subject, ..it });
            carried.conditions.insert(subject, conditions.collect());
        }
        carried
    }

    /// The switches that must be judged again even if they have no news.
    pub(super) fn take_unsettled(&mut self) -> Vec<usize> {
        std::mem::take(&mut self.unsettled)
    }

    /// A first look has no `time`, and holds nothing back, since it can't know how long anything has stood.
    pub(super) fn revise(
        &mut self,
        survey: &Survey,
        subjects: &BTreeSet<Subject>,
        rings: &[&Ring],
        time: Option<Time>,
    ) -> Vec<Turn> {
        let mut of_rings = BTreeMap::from_iter(
            rings.iter().flat_map(|ring| survey.of_ring(ring)).map(|it| (it.subject, it)),
        );
        let gains = LazyCell::new(|| survey.gains_of_bypasses());
        let mut turns = Vec::new();
        for &subject in subjects {
            let before = self.conditions.remove(&subject).unwrap_or_default();
            let mut now = survey.conditions(subject);
            if let (Subject::Switch(switch), Some(time)) = (subject, time) {
                let mut too_new = self.passing.too_new(time, subject, &now);
                too_new.retain(|&kind| !before.iter().any(|it| it.kind == kind));
                now.retain(|it| !too_new.contains(&it.kind));
                self.unsettled.extend((!too_new.is_empty()).then_some(switch));
            }
            now.extend(of_rings.remove(&subject));
            if let Some(silent) = now.iter_mut().find(|it| it.kind == Kind::Silent && it.switches.is_empty())
                && let Some(gain) = gains.get(&silent.id)
            {
                silent.detail += &format!(" {gain}");
            }
            let may_be_tagged = self.follow_tags(survey, subject, &now);
            for new in &now {
                match before.iter().find(|old| old.kind == new.kind) {
                    None => turns.push(Turn::Raised(new.clone())),
                    Some(old) if old != new => turns.push(Turn::Changed(new.clone())),
                    Some(_) => {}
                }
            }
            for mut old in before {
                if now.iter().any(|new| new.kind == old.kind) {
                    continue;
                }
                let was_known = std::mem::take(&mut old.known);
                if survey.has_ended(&old) || (is_tag(&old) && !may_be_tagged) {
                    turns.push(Turn::Ended(Condition { known: true, ..old }));
                } else {
                    turns.extend(was_known.then(|| Turn::Unknown(old.clone())));
                    now.push(old);
                }
            }
            if !now.is_empty() {
                self.conditions.insert(subject, now);
            }
        }
        turns
    }

    /// Returns whether any switch's last word is of a tag. One that fell silent with none keeps no other's tag standing.
    fn follow_tags(&mut self, survey: &Survey, subject: Subject, now: &[Condition]) -> bool {
        let mut hung_at = self.hung_at.remove(&subject).unwrap_or_default();
        // A later life may have lost the tag, and get it back from a member that is silent now.
        hung_at.retain(|id, life| !survey.status_of(id).is_some_and(|it| it.ready && Some(it.life) == *life));
        let switches = now.iter().filter(|it| is_tag(it)).flat_map(|it| &it.switches);
        hung_at.extend(switches.map(|id| (id.clone(), survey.status_of(id).map(|status| status.life))));
        if hung_at.is_empty() || survey.is_untagged(subject) {
            return false;
        }
        self.hung_at.insert(subject, hung_at);
        true
    }
}

fn is_tag(condition: &Condition) -> bool {
    matches!(condition.kind, Kind::Tagged | Kind::TagUnconfirmed)
}

//! The conditions that stand. One ends only when a controller shows that it has, and never because nobody answers.

use super::rings::Ring;
use super::{Condition, Subject, Survey, Turn};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Picture(BTreeMap<Subject, Vec<Condition>>);

impl Picture {
    pub fn of(&self, subject: Subject) -> &[Condition] {
        self.0.get(&subject).map_or(&[], Vec::as_slice)
    }

    pub fn all(&self) -> impl Iterator<Item = &Condition> {
        self.0.values().flatten()
    }

    pub(super) fn revise(
        &mut self,
        survey: &Survey,
        subjects: &BTreeSet<Subject>,
        rings: &[&Ring],
    ) -> Vec<Turn> {
        let mut of_rings = BTreeMap::from_iter(
            rings.iter().flat_map(|ring| survey.of_ring(ring)).map(|it| (it.subject, it)),
        );
        let mut turns = Vec::new();
        for &subject in subjects {
            let before = self.0.remove(&subject).unwrap_or_default();
            let mut now = survey.conditions(subject);
            now.extend(of_rings.remove(&subject));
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
                if survey.has_ended(&old) {
                    turns.push(Turn::Ended(Condition { known: true, ..old }));
                } else {
                    turns.extend(was_known.then(|| Turn::Unknown(old.clone())));
                    now.push(old);
                }
            }
            if !now.is_empty() {
                self.0.insert(subject, now);
            }
        }
        turns
    }
}

//! Holds back the conditions that ordinary switching passes through, until they have stood long enough to be real.

use super::{Condition, Kind, Subject};
use larkspur_mesh::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// A relay is unblocked only after its tag or hold has gone, and each move leaves a position unknown for a moment.
const STEADY_FOR: [(Kind, Duration); 2] =
    [(Kind::RecloseBlocked, Duration::from_secs(3)), (Kind::Unknown, Duration::from_secs(1))];

/// Since when each has stood.
#[derive(Default)]
pub struct Passing(BTreeMap<(Subject, Kind), Time>);

impl Passing {
    /// Takes what stands at a switch now, and returns the kinds that are too new to tell of.
    pub fn too_new(&mut self, now: Time, subject: Subject, standing: &[Condition]) -> Vec<Kind> {
        let mut kinds = Vec::new();
        for (kind, steady_for) in STEADY_FOR {
            if !standing.iter().any(|it| it.kind == kind) {
                self.0.remove(&(subject, kind));
            } else if now - *self.0.entry((subject, kind)).or_insert(now) < steady_for {
                kinds.push(kind);
            }
        }
        kinds
    }
}

//! The pushes that are due.

use super::{Condition, Kind, Subject, Survey};
use larkspur_files::{Edition, Revisions};

impl Survey<'_> {
    /// Whether its folder is from a copy of the fleet that this one has not overruled. None if it is silent.
    fn runs_another_copy(&self, switch: usize, revisions: &Revisions) -> Option<bool> {
        let (status, newest) = (self.statuses[switch]?, revisions.of(&self.grid.switches()[switch].id));
        Some(
            status.revision > newest
                || !revisions.may_replace(Edition { revision: status.revision, stamp: status.stamp }),
        )
    }

    /// `is_key` if the revisions are from a key's folder, which knows of none since it was handed out.
    pub(super) fn add_upkeep(&self, revisions: &Revisions, is_key: bool, conditions: &mut Vec<Condition>) {
        for (switch, status) in self.statuses.iter().enumerate() {
            let newest = revisions.of(&self.grid.switches()[switch].id);
            let Some(status) = status else { continue };
            let runs = status.revision;
            if is_key && runs > revisions.newest {
                continue;
            }
            let detail = if runs < newest {
                format!("It runs revision {runs} of the grid, and should run {newest}. Push again.")
            } else if self.runs_another_copy(switch, revisions) == Some(true) {
                format!(
                    "It runs a revision {runs} that this folder did not make. Push again, and do as the refusal says."
                )
            } else {
                continue;
            };
            conditions.push(Condition::new(self.grid, Kind::Behind, Subject::Switch(switch), detail));
        }
    }
}

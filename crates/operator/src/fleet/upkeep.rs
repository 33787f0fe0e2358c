//! The pushes that are due.

use super::{Condition, Kind, Subject, Survey};
use larkspur_files::Revisions;

impl Survey<'_> {
    pub(super) fn add_upkeep(&self, revisions: &Revisions, conditions: &mut Vec<Condition>) {
        for (switch, status) in self.statuses.iter().enumerate() {
            let newest = revisions.of(&self.grid.switches()[switch].id);
            if let Some(runs) = status.map(|status| status.revision).filter(|&runs| runs < newest) {
                let detail =
                    format!("It runs revision {runs} of the grid, and should run {newest}. Push again.");
                conditions.push(Condition::new(self.grid, Kind::Behind, Subject::Switch(switch), detail));
            }
        }
    }
}

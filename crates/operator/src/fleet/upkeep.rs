//! The pushes and bypasses that are due.

use super::{Condition, Kind, Subject, Survey};
use larkspur_files::Revisions;

impl Survey<'_> {
    /// `conditions` are all that stand, in their order.
    pub(super) fn add_upkeep(&self, revisions: &Revisions, conditions: &mut Vec<Condition>) {
        let due = self.grid.bypasses_due(|switch| self.statuses[switch].is_none());
        for silent in conditions.iter_mut().filter(|it| it.kind == Kind::Silent) {
            if let Some(bypass) = due.iter().find(|bypass| bypass.switch == silent.id && bypass.kw > 0.0) {
                silent.detail += &format!(" {bypass}");
            }
        }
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

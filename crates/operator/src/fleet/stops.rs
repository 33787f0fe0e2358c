//! Who has stopped a feeder's automation.

use super::{Condition, Kind, Subject, Survey};
use crate::inquiry::StopRow;

impl Survey<'_> {
    /// A feeder that is off with no holder shows only as not ready.
    pub(super) fn stoppage(&self, breaker: usize) -> Option<Condition> {
        let status = self.statuses[breaker].filter(|status| status.reading.automation.has_stops())?;
        let rows = StopRow::all_at(&self.grid.switches()[breaker].id, status);
        let mut sentences = Vec::from_iter(rows.iter().map(|row| format!("It is stopped by {row}.")));
        let members = &self.grid.feeders()[self.grid.feeders_of(breaker)[0]].switches;
        let is_unblocked =
            |&switch: &usize| self.statuses[switch].is_some_and(|it| it.reading.reclose_unblocked);
        let unblocked = Vec::from_iter(members.iter().copied().filter(is_unblocked));
        if status.reading.automation.blocks_reclosing() && !unblocked.is_empty() {
            sentences.push(format!("Reclosing is NOT BLOCKED at {}.", self.list(&unblocked)));
        }
        Some(Condition::new(self.grid, Kind::Stopped, Subject::Feeder(breaker), sentences.join(" ")))
    }
}

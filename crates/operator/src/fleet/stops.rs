//! Who has stopped a feeder's automation.

use super::{Condition, Kind, Subject, Survey};
use crate::inquiry::{BlockGaps, StopRow, text};

impl Survey<'_> {
    /// A feeder that is off with no holder shows only as not ready.
    pub(super) fn stoppage(&self, breaker: usize) -> Option<Condition> {
        let status = self.statuses[breaker].filter(|status| status.reading.automation.has_stops())?;
        let gaps = match status.reading.automation.blocks_reclosing() {
            true => BlockGaps::of_feeder(self.grid, breaker, |switch| self.statuses[switch]),
            false => BlockGaps::default(),
        };
        let rows = StopRow::all_at(&self.grid.switches()[breaker].id, status, &gaps);
        let mut sentences = Vec::from_iter(rows.iter().map(|row| format!("It is stopped by {row}.")));
        if !gaps.unblocked.is_empty() {
            sentences.push(format!("Reclosing is NOT BLOCKED at {}.", text::list(&gaps.unblocked)));
        }
        if !gaps.unseen.is_empty() {
            let unseen = text::list(&gaps.unseen);
            sentences
                .push(format!("These MAY RECLOSE, since they are silent, manual or bypassed: {unseen}."));
        }
        Some(Condition::new(self.grid, Kind::Stopped, Subject::Feeder(breaker), sentences.join(" ")))
    }
}

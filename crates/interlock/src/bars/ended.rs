//! A bar may have ended because its owner has seen the line live. A holder whose reading is older would still take the
//! section for dark, and answer that no hold darkened it. So a bar stops questions until the holder's reading is as new as its end.

use crate::evidence::timing::clock::Clock;
use crate::evidence::timing::heard::Heard;
use crate::ledger::Entry;
use std::time::Duration;

/// For each member: that it has no bar in the ledger.
#[derive(Clone, Debug, Default, Hash)]
pub struct EndedBars(Vec<Heard<()>>);

impl EndedBars {
    /// `ledger` is empty unless it holds the key. The reading covers all but the last `behind`.
    pub fn follow(&mut self, ledger: &[Entry], clock: &Clock, behind: Duration) {
        self.0.resize(ledger.len(), Heard::long_ago(()));
        for (heard, entry) in self.0.iter_mut().zip(ledger) {
            heard.follow((!entry.stops_questions()).then_some(()), clock, behind);
        }
    }

    pub fn is_newer_than_reading(&self, member: usize) -> bool {
        self.0.get(member).is_some_and(|heard| !heard.is_covered())
    }
}

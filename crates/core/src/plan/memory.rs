//! The advice that a controller last worked out, so that it plans again only when something has changed.
//!
//! Every controller of a feeder that only advises needs its advice, for each side and for several purposes, and each reason
//! that another publishes changes the view. A plan takes some 10 ms, and depends on none of those reasons.

use super::advice::Advice;
use super::layout::Layout;
use crate::messages::record::Detail;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Mutex;

/// A feeder seldom has more dark islands, counted again after each round of closes.
const MOST_KEPT: usize = 16;

/// Each island's moves, by a hash of all that they were planned from. It changes no answer, so it is no part of the state.
#[derive(Debug, Default)]
pub struct PlanMemory(Mutex<Vec<(u64, Advice)>>);

impl PlanMemory {
    /// `question` is all else that `plan` depends on.
    pub(super) fn recall(
        &self,
        layout: &Layout,
        question: impl Hash,
        plan: impl FnOnce() -> Advice,
    ) -> Advice {
        let mut hasher = DefaultHasher::new();
        (question, &layout.closed, &layout.unheard, &layout.marks, &layout.export_rooms).hash(&mut hasher);
        for &detail in &layout.details {
            Detail { accounts: [None; 2], detour: None, overtaken: [None; 2], ..detail }.hash(&mut hasher);
        }
        let basis = hasher.finish();
        let mut kept = self.0.lock().expect("a plan has panicked");
        if let Some((_, moves)) = kept.iter().find(|(known, _)| *known == basis) {
            return moves.clone();
        }
        let moves = plan();
        kept.insert(0, (basis, moves.clone()));
        kept.truncate(MOST_KEPT);
        moves
    }
}

impl Clone for PlanMemory {
    fn clone(&self) -> PlanMemory {
        PlanMemory::default()
    }
}

impl Hash for PlanMemory {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

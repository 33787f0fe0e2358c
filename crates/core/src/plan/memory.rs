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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::messages::record::{Account, Room};
    use crate::messages::why::Why;
    use larkspur_grid::{EdgeIx, Grid};
    use larkspur_mesh::{Known, View};

    struct NothingHeard;

    impl View<Detail> for NothingHeard {
        fn get(&self, _: EdgeIx) -> Option<Known<'_, Detail>> {
            None
        }

        fn changes(&self) -> u64 {
            0
        }
    }

    #[test]
    fn a_new_reason_makes_no_new_plan_but_a_move_or_new_room_does() {
        let grid = r#"{"sources": [{"id": "S"}], "sections": [{"id": "a", "load_kw": 1}],
            "switches": [{"id": "B", "ends": ["S", "a"], "kind": "breaker", "normal": "closed", "rating_kw": 9}]}"#;
        let slice = Grid::from_json(grid).unwrap().slices().remove(0);
        let memory = PlanMemory::default();
        let plans = |is_closed: bool, detail: Detail| {
            let (layout, mut has_planned) =
                (Layout::new(&slice, &NothingHeard, is_closed, detail, &memory), false);
            memory.recall(&layout, (), || {
                has_planned = true;
                Advice::default()
            });
            has_planned
        };
        assert!(plans(true, Detail::default()));
        let accounts = [Some(Account { bar: Some(Why::Faulted), ..Account::default() }), None];
        assert!(!plans(true, Detail { accounts, ..Detail::default() }));
        assert!(plans(false, Detail::default()));
        assert!(plans(true, Detail { room: Some(Room::Watts(1)), ..Detail::default() }));
    }
}

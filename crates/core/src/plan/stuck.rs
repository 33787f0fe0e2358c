//! A closed switch that can't open, as in local mode, can still turn round: that moves only its key.

use super::layout::Layout;
use super::region::{Goal, Region};
use super::search;
use super::tasks::{self, SwitchingOrder};
use crate::record::State;
use larkspur_grid::walk::{Visit, side_at};

impl Layout<'_> {
    /// A plan that feeds the island backwards through such switches, and asks nothing else of them.
    pub(super) fn plan_through_stuck(&self, goal: Goal) -> Option<SwitchingOrder> {
        let mut stuck = self.island(goal.root);
        stuck.retain(|visit| visit.from.is_some() && self.has(visit.edge, State::JAMMED));
        while !stuck.is_empty() {
            let layout = self.with_freed(&stuck);
            let region = Region::new(&layout, goal);
            let best = search::best(&region);
            let tried = stuck.len();
            stuck
                .retain(|visit| visit.from.and_then(|from| best.loading.feeder_of(from)) == Some(visit.edge));
            if stuck.len() == tried {
                return Some(tasks::of(&region, &best));
            }
        }
        None
    }

    /// What lies beyond each is then planned section by section, and is no fixed load of the section above.
    fn with_freed(&self, stuck: &[Visit]) -> Self {
        let mut layout = self.clone();
        for visit in stuck {
            layout.details[visit.edge].state -= State::JAMMED;
        }
        for above in stuck.iter().filter_map(|visit| visit.from) {
            let is_fixed = |edge: usize| self.closed[edge] && layout.has(edge, State::JAMMED | State::UNSURE);
            if self.silence_in(above).is_none() && !self.members(above).any(is_fixed) {
                for member in self.members(above) {
                    layout.details[member].fixed_watts[side_at(&self.domain.edges[member], above)] = 0;
                }
            }
        }
        layout
    }
}

//! The planner: from the view alone, which ties should feed a dark island, and where it must be cut.
//!
//! A plan is advice. If the view was stale, a task is declined or an ask is denied, and whoever is left with the free
//! key plans again.

mod diagnose;
mod layout;
mod loading;
mod region;
mod search;
mod tasks;

pub use layout::{Layout, Visit, across, is_section, normal_feeders, walk};

use crate::need::{Line, Need};
use crate::signal::{Role, Task};
use crate::why::Why;
use larkspur_grid::Side;
use region::Region;
use std::sync::Arc;

#[derive(Clone, Copy, Debug)]
pub struct Request {
    /// The planner's side that the island is on.
    pub root: Side,
    /// The planner's switch is closed, but is to be counted as open.
    pub cut_loose: bool,
    /// The fault is on its other side. Each island that the fault leaves has a planner, and they all plan for all of
    /// those islands in the same way, so that they don't go for the same capacity.
    pub beside_fault: bool,
}

#[derive(Debug)]
pub enum Outcome {
    Plan {
        role: Role,
        tasks: [Vec<(u8, Arc<Task>)>; 2],
        /// It feeds all of the island.
        whole: bool,
        yield_tenths: u8,
        /// How long it should take on ordinary radios.
        takes_ms: u32,
    },
    Nothing(Why),
}

impl Layout<'_> {
    /// An equal part, among the ties of the feeder on this side, of what the view shows it to have spare.
    pub fn part_of_spare(&self, supply: Side) -> Option<Need> {
        let region =
            Region::new(self, Request { root: supply.other(), cut_loose: false, beside_fault: false });
        let whole =
            region.cells.iter().map(|visit| region.loads[visit.cell]).fold(Need::default(), Need::plus);
        let near = self.across(self.own, region.root);
        region.base.feeder_of(near)?;
        let mut seen = vec![false; self.domain.cells.len()];
        let tree =
            walk(self.domain, Visit { cell: near, edge: self.own, from: None }, &mut seen, |_, next| {
                self.closed[next.edge]
            });
        let ties =
            tree.iter().flat_map(|visit| self.members(visit.cell)).filter(|&edge| !self.closed[edge]).count();
        let part = region.base.spare_watts(near) / ties.max(1) as u32;
        let most = Line::of(&self.domain.edges[self.own]).rating_watts.min(part);
        (most >= region.loads[region.root].watts).then(|| whole.at_most(most))
    }

    pub fn plan(mut self, request: Request) -> Outcome {
        if request.cut_loose {
            self.open_own_switch();
        }
        let region = Region::new(&self, request);
        let best = search::best(&region);
        // With nothing to feed, a part that lies in another domain is still cut loose, in case it finds a supply there.
        match tasks::of(&region, &best) {
            Outcome::Plan { role: Role::Pass, tasks, .. }
                if best.picks.is_empty() && tasks.iter().all(Vec::is_empty) =>
            {
                Outcome::Nothing(diagnose::why_not(&region))
            }
            plan => plan,
        }
    }
}

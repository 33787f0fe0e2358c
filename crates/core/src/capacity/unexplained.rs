//! Flow that may be load above its plan, at a switch that has restarted and has yet to measure that.
//!
//! Such load may have stood since long before the restart. A worst case or a fresh grant in the ledger hides it, and
//! one can follow another with no gap. The view has neither, so until the ledger is at rest the flow is compared with
//! both. A stale view can only make an ask wait.

use crate::capacity::generation;
use crate::capacity::waits::LOAD_FALLS_IN;
use crate::situation::Situation;
use crate::situation::patience::slowest_move;
use larkspur_grid::Side;
use larkspur_mesh::Time;
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Unexplained {
    by_ledger: ByLedger,
    by_view: ByView,
}

/// What one step finds.
#[derive(Clone, Copy)]
pub struct Measure {
    /// The side whose load the switch carries.
    pub fed: Option<Side>,
    /// What the ledger shows to be flowing.
    pub booked_watts: u32,
    /// The flow beyond that, and as much of it as has stood.
    pub excess_watts: u32,
    pub stood_watts: u32,
}

impl Unexplained {
    /// Returns the excess that has yet to stand or to go.
    pub fn follow(&mut self, at: &Situation, measure: Measure) -> u32 {
        let watts = self.by_ledger.follow(at, measure).max(self.by_view.follow(at, measure));
        watts.saturating_sub(measure.stood_watts)
    }
}

/// By then a grant flows or has been told as idle, and what it hid has stood.
pub fn grant_shows_in(at: &Situation) -> Duration {
    LOAD_FALLS_IN + slowest_move(at.slice())
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct ByLedger {
    /// It has had a ledger to compare its flow with, and any excess has had time to stand.
    is_done: bool,
    /// Until then: the most that it has carried beyond its ledger, and since when that has not shown.
    most_watts: u32,
    gone_since: Option<Time>,
}

impl ByLedger {
    fn follow(&mut self, at: &Situation, Measure { fed, excess_watts, stood_watts, .. }: Measure) -> u32 {
        if !self.is_done && !at.lock.is_unsure() {
            self.most_watts = if fed.is_some() { self.most_watts.max(excess_watts) } else { 0 };
            self.is_done = self.most_watts <= stood_watts
                || at.clock.lasted(excess_watts <= stood_watts, &mut self.gone_since, grant_shows_in(at));
        }
        if self.is_done { 0 } else { self.most_watts.max(excess_watts) }
    }
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct ByView {
    /// The ledger has been at rest with no worst case in it.
    is_done: bool,
    /// What the ledger shows to be flowing, and since when.
    booked: Option<(u32, Time)>,
}

impl ByView {
    fn follow(&mut self, at: &Situation, Measure { fed, booked_watts, .. }: Measure) -> u32 {
        self.booked.take_if(|&mut (watts, _)| fed.is_none() || watts != booked_watts);
        let Some(fed) = fed.filter(|_| !self.is_done) else { return 0 };
        let (_, since) = *self.booked.get_or_insert((booked_watts, at.clock.now));
        if at.clock.waited(since, grant_shows_in(at)) {
            // A worst case books all that it hides, but only for as long as it stays.
            self.is_done = at.draw(fed).is_some_and(|draw| !draw.guessed);
            return 0;
        }
        let planned_watts = at.layout().connected_beyond(fed).watts;
        let (seen_watts, due_watts) =
            generation::discount(at, fed, planned_watts, generation::told_watts(at, fed));
        seen_watts.saturating_sub(due_watts)
    }
}

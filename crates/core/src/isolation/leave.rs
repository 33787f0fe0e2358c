//! Tells the interlock what time has shown about leave: how long the switch has stood open, and when a trip is old.

use crate::isolation::waits::{DRIVER_TELLS_IN, LEAVE_IS_LATE_AFTER, TRIP_GIVES_LEAVE_FOR};
use crate::situation::{Situation, Wishes};
use crate::waits::ms;
use larkspur_grid::Side;
use larkspur_interlock::{OpenFor, Request, Stance};
use larkspur_mesh::Time;

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct LeaveTimer {
    open_since: Option<Time>,
}

impl LeaveTimer {
    pub fn count(&mut self, at: &Situation, wishes: &mut Wishes) {
        let is_open = at.stance() == Stance::Open;
        for (open_for, wait) in [(OpenFor::UntilTold, DRIVER_TELLS_IN), (OpenFor::Long, LEAVE_IS_LATE_AFTER)] {
            if at.clock.lasted(is_open, &mut self.open_since, wait) && at.lock.open_for() < open_for {
                wishes.request(Request::OpenFor(open_for));
            }
        }
        let longest_dead = ms(at.slice().domain.longest_dead_ms.ceil() as u64);
        for side in Side::BOTH.into_iter().filter(|&side| at.section(side).was_tripped()) {
            // Load that outlasts the voltage shows that only the sensors went.
            let is_old = || {
                at.dark_for(side, longest_dead + TRIP_GIVES_LEAVE_FOR)
                    || (at.reading.has_load() && at.dark_for(side, DRIVER_TELLS_IN))
            };
            if !at.section(side).is_trip_old() && is_old() {
                wishes.request(Request::TripIsOld(side));
            }
        }
    }
}

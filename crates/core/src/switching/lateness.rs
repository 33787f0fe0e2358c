//! Beside load above its plan, a switch whose move has been overdue is left open for a minute.
//!
//! Nobody can say when its next close would land. An allowance answers for planned load however late that is, but not for
//! load that only a measurement shows. An operator may still close the switch.

use crate::capacity::lately::Lately;
use crate::switching::waits::OVERDUE_REMEMBERED;
use larkspur_interlock::Clock;

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Lateness {
    overdue: Lately,
    above_plan: Lately,
}

impl Lateness {
    pub fn follow(&mut self, is_overdue: bool, is_above_plan: bool, clock: &Clock) {
        self.overdue.follow(is_overdue, OVERDUE_REMEMBERED, clock);
        self.above_plan.follow(is_above_plan, OVERDUE_REMEMBERED, clock);
    }

    pub fn keeps_it_open(self) -> bool {
        self.overdue.was_so() && self.above_plan.was_so()
    }
}

//! Beside load above its plan, a switch whose move has been overdue is left open for a minute.
//!
//! Nobody can say when its next close would land. An allowance answers for planned load however late that is, but not for
//! load that only a measurement shows. An operator may still close the switch.

use crate::switching::waits::OVERDUE_REMEMBERED;
use larkspur_interlock::Clock;
use larkspur_mesh::Time;

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Lateness {
    overdue: Lately,
    above_plan: Lately,
}

/// Whether something has been so within the last minute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Lately {
    #[default]
    No,
    Now,
    Until(Time),
}

impl Lately {
    fn follow(&mut self, is_so: bool, clock: &Clock) {
        if is_so {
            *self = Lately::Now;
        } else if *self == Lately::Now {
            *self = Lately::Until(clock.now);
        }
        if matches!(*self, Lately::Until(then) if clock.waited(then, OVERDUE_REMEMBERED)) {
            *self = Lately::No;
        }
    }
}

impl Lateness {
    pub fn follow(&mut self, is_overdue: bool, is_above_plan: bool, clock: &Clock) {
        self.overdue.follow(is_overdue, clock);
        self.above_plan.follow(is_above_plan, clock);
    }

    pub fn keeps_it_open(self) -> bool {
        self.overdue != Lately::No && self.above_plan != Lately::No
    }
}

//! Whether something is so, or was a short while ago.

use larkspur_interlock::Clock;
use larkspur_mesh::Time;
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Lately {
    #[default]
    No,
    Now,
    Until(Time),
}

impl Lately {
    pub fn follow(&mut self, is_so: bool, remembered_for: Duration, clock: &Clock) {
        if is_so {
            *self = Lately::Now;
        } else if *self == Lately::Now {
            *self = Lately::Until(clock.now);
        }
        if matches!(*self, Lately::Until(then) if clock.waited(then, remembered_for)) {
            *self = Lately::No;
        }
    }

    pub fn was_so(self) -> bool {
        self != Lately::No
    }
}

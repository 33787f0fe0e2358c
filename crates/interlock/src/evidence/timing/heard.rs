//! A reading says nothing of the time since it was complete, so it answers nothing that a member has said since.

use super::clock::Clock;
use larkspur_switchgear::Time;
use std::time::Duration;

/// Something that a member has said.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Heard<T> {
    what: Option<T>,
    /// When it came, until this switch's reading covers that moment.
    uncovered: Option<Time>,
}

impl<T: Copy + PartialEq> Heard<T> {
    pub fn long_ago(what: T) -> Heard<T> {
        Heard { what: Some(what), uncovered: None }
    }

    /// The reading covers all but the last `behind`.
    pub fn follow(&mut self, what: Option<T>, clock: &Clock, behind: Duration) {
        if self.what != what {
            *self = Heard { what, uncovered: what.map(|_| clock.now) };
        }
        self.uncovered.take_if(|came_at| clock.waited(*came_at, behind));
    }

    pub fn is_covered(&self) -> bool {
        self.uncovered.is_none()
    }
}

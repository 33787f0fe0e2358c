//! The letters that a close waits on at every hop: its task, its key, its ask and the answer.
//!
//! They get the radio first. Any more would only delay these, as journal/awaited-signals.md shows.

use crate::messages::signal::Letter;
use larkspur_interlock::Member;

impl Letter {
    pub(crate) fn is_awaited(&self, by: &Member, earlier: &Letter) -> bool {
        (self.brief.task.is_some() && self.brief.order != earlier.brief.order)
            || self.interlock.gives_more_than(&earlier.interlock)
            || (by.holds_key() && self.interlock.asks_more_than(&earlier.interlock))
    }
}

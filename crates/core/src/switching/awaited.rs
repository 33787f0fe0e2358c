//! The letters that a close waits on at every hop: its task, its key, its ask, its hail and their answers.
//!
//! They get the radio first. Any more would only delay these, as journal/awaited-signals.md shows.

use crate::messages::signal::Letter;
use larkspur_interlock::Member;

impl Letter {
    pub(crate) fn is_awaited(&self, by: &Member, earlier: &Letter) -> bool {
        let hail_id = |letter: &Letter| letter.brief.hail.hail.map(|hail| hail.id);
        (self.brief.task.is_some() && self.brief.order != earlier.brief.order)
            || (self.brief.hail.hail.is_some() && hail_id(self) != hail_id(earlier))
            || self.brief.hail.answer != earlier.brief.hail.answer
            || self.interlock.gives_more_than(&earlier.interlock)
            || (by.holds_key() && self.interlock.asks_more_than(&earlier.interlock))
    }
}

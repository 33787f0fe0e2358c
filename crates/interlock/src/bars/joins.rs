//! What a member knows of the closes in the dark that have joined a held section to another outage.
//!
//! Each join has an id, since line may be joined more than once in one outage, and a switch may open between two joins.

use crate::evidence::timing::clock::Clock;
use crate::evidence::timing::heard::Heard;
use crate::members::Members;
use std::time::Duration;

/// A status lists no more than this. A full list may have left some out, so no switch counts as closed through it.
const MOST_JOINS: usize = 8;

#[derive(Clone, Debug, Default, Hash)]
pub struct Joins {
    /// Those since the section was last live, in order.
    ids: Vec<u32>,
    /// Those from before, which a member still tells of.
    spent: Vec<u32>,
    /// It has set off to close over its own hold, or has restarted and lost the ids. It adds one once it is at rest.
    pub is_one_owed: bool,
    /// How many there were at the last look.
    heard: Heard<usize>,
    /// How many there were when a reading that is as new as all of them last showed the switch closed.
    closed_through: usize,
}

impl Joins {
    pub fn ids(&self) -> &[u32] {
        &self.ids
    }

    pub fn is_empty(&self) -> bool {
        self.ids.is_empty() && !self.is_one_owed
    }

    /// Returns whether that is news.
    pub fn add(&mut self, id: u32) -> bool {
        let place = self.ids.binary_search(&id).err().filter(|_| self.ids.len() < MOST_JOINS);
        place.inspect(|&at| self.ids.insert(at, id)).is_some()
    }

    /// Returns whether there is news. A member that has missed a spell of voltage can still tell of a new join.
    pub fn listen(&mut self, members: &Members) -> bool {
        self.spent.retain(|id| members.others().any(|(_, it)| it.status.joins.contains(id)));
        let mut is_news = false;
        for (_, member) in members.others() {
            for &id in &member.status.joins {
                let is_stale = members.is_out_of_date(member) && self.spent.contains(&id);
                is_news |= !is_stale && self.add(id);
            }
        }
        is_news
    }

    /// The section has been live.
    pub fn end(&mut self) {
        let mut spent = [std::mem::take(&mut self.spent), std::mem::take(&mut self.ids)].concat();
        spent.sort_unstable();
        spent.dedup();
        *self = Joins { spent, ..Joins::default() };
    }

    /// The reading covers all but the last `behind`. Word of a join is sent only after it has landed.
    pub fn follow_contacts(&mut self, is_closed: bool, clock: &Clock, behind: Duration) {
        let count = self.ids.len();
        self.heard.follow((count > 0).then_some(count), clock, behind);
        if is_closed && self.heard.is_covered() && count < MOST_JOINS {
            self.closed_through = count;
        }
    }

    /// The switch may have stood open as one of them landed.
    pub fn may_have_missed_one(&self) -> bool {
        self.closed_through < self.ids.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use larkspur_switchgear::Time;

    #[test]
    fn a_reading_from_before_word_of_a_join_does_not_show_that_the_switch_was_closed_for_it() {
        let behind = Duration::from_millis(100);
        for stays_closed in [false, true] {
            let mut joins = Joins::default();
            joins.add(7);
            joins.follow_contacts(true, &Clock::new(Time(0)), behind);
            assert!(joins.may_have_missed_one());
            joins.follow_contacts(stays_closed, &Clock::new(Time(0) + behind), behind);
            assert_eq!(joins.may_have_missed_one(), !stays_closed);
        }
    }
}

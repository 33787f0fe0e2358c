//! How old the statuses may be. Silence means that nothing has changed only while the link is known to work.

use super::{Field, Poll};
use crate::Status;
use crate::inquiry::Witness;
use larkspur_grid::{Key, Side};
use larkspur_mesh::Time;
use std::mem::take;
use std::time::Duration;

const TEST_LINK_EVERY: Duration = Duration::from_millis(200);
/// A group goes unasked for twice this at most.
const TEST_GROUPS_EVERY: Duration = Duration::from_millis(600);
/// A notice may be repeated for under 3 s, and its last few copies may be lost.
const NOTICES_OUTLAST: Duration = Duration::from_secs(2);
/// A fit relay's reading is up to 600 ms old when the next comes: its skew, and two polls of a serial line.
const NEXT_READING_WITHIN: Duration = Duration::from_millis(750);

impl Field {
    /// A reading that has aged only while it waits for the next is no news, unless anything hints at a change.
    pub(super) fn bridge_readings(&self, watch: usize, status: &mut Status) {
        let Some(last) = self.status(watch).filter(|last| last.life == status.life) else { return };
        let reading = status.reading;
        let is_waiting = reading.is_old() && reading.behind() < NEXT_READING_WITHIN;
        let is_disputed = |side: Side| {
            let differs = |witness: &Witness| witness.voltage() == Some(!reading.sides[side].live);
            self.testimony(&status.sides[side].id).witnesses.iter().any(differs)
        };
        let is_quiet = !reading.event_untold && reading.basis() == last.reading.basis();
        if is_waiting && is_quiet && !Side::BOTH.into_iter().any(is_disputed) {
            status.reading.behind_ms = last.reading.behind_ms;
        }
    }

    /// Each change that is older than this has been fetched, or its controller is silent.
    pub fn age(&self, now: Time) -> Duration {
        let unfetched =
            self.watches.iter().filter(|it| it.status.is_some()).filter_map(|it| it.changed_since);
        (now - unfetched.fold(self.heard_up_to, Time::min)).max(self.backlog(now))
    }

    /// Asks one controller out of its turn if none has been heard lately, as between a small fleet's roll calls.
    pub fn test_link(&mut self, now: Time) {
        self.test_groups(now);
        let tested = *self.link_tested.get_or_insert(self.heard_up_to);
        if now < self.heard_up_to.max(tested) + TEST_LINK_EVERY {
            return;
        }
        self.link_tested = Some(now);
        let idle = self.watches.iter_mut().filter(|watch| matches!(watch.poll, Poll::Due(_)));
        if let Some(watch) = idle.min_by_key(|watch| (watch.status.is_none(), watch.asked)) {
            watch.poll_by(now);
        }
    }

    /// A controller that restarts forgets its watchers, and only a neighbour that has kept running tells of that. So in
    /// each group that links join, one is asked out of its turn unless another has been lately.
    fn test_groups(&mut self, now: Time) {
        if now < self.groups_tested + TEST_GROUPS_EVERY {
            return;
        }
        self.groups_tested = now;
        let mut is_ungrouped = Vec::from_iter(self.watches.iter().map(|watch| watch.status.is_some()));
        for first in 0..self.watches.len() {
            let (mut group, mut walked) =
                (Vec::from_iter(take(&mut is_ungrouped[first]).then_some(first)), 0);
            while let Some(&member) = group.get(walked) {
                let links = self.watches[member].status.iter().flat_map(|status| &status.neighbours);
                let others =
                    links.filter(|link| link.is_up()).filter_map(|link| self.by_key.get(&Key::of(&link.id)));
                group.extend(others.filter(|&&other| take(&mut is_ungrouped[other])));
                walked += 1;
            }
            let asked = |&member: &usize| self.watches[member].asked;
            if group.iter().all(|member| asked(member) + TEST_GROUPS_EVERY <= now)
                && let Some(member) = group.into_iter().min_by_key(asked)
            {
                self.watches[member].poll_by(now);
            }
        }
    }

    pub(super) fn note_round_trip(&mut self, now: Time, watch: usize) {
        // Unless the link is being tested, a small fleet is as quiet as that between its polls.
        if self.link_tested.is_some() && now - self.heard_up_to > NOTICES_OUTLAST {
            self.suspect_lost_notices(now);
        }
        let watch = &mut self.watches[watch];
        watch.one_way = (now - watch.asked) / 2;
        self.heard_up_to = self.heard_up_to.max(now.before(watch.one_way));
    }

    fn suspect_lost_notices(&mut self, now: Time) {
        for watch in self.watches.iter_mut().filter(|watch| watch.status.is_some()) {
            watch.changed_since.get_or_insert(self.heard_up_to);
            watch.is_polled_with_all = true;
            watch.poll_by(now);
        }
    }
}

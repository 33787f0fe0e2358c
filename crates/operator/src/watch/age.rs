//! How old the statuses may be. Silence means that nothing has changed only while the link is known to work.

use super::{Field, Poll};
use larkspur_mesh::Time;
use std::time::Duration;

const TEST_LINK_EVERY: Duration = Duration::from_millis(200);
/// A notice may be repeated for under 3 s, and its last few copies may be lost.
const NOTICES_OUTLAST: Duration = Duration::from_secs(2);

impl Field {
    /// Each change that is older than this has been fetched, or its controller is silent.
    pub fn age(&self, now: Time) -> Duration {
        let unfetched =
            self.watches.iter().filter(|it| it.status.is_some()).filter_map(|it| it.changed_since);
        (now - unfetched.fold(self.heard_up_to, Time::min)).max(self.backlog(now))
    }

    /// Asks one controller out of its turn if none has been heard lately, as between a small fleet's roll calls.
    pub fn test_link(&mut self, now: Time) {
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

//! What a tie's backup has spare. Once a poll or a lock has shown that, the tie keeps polling until the outage ends.

use crate::polls::{Polls, Scene};
use crate::words::{Claim, NO_ANSWER_KW, PollId, Reply};
use larkspur_grid::{Reason, Side};

#[derive(Clone, Copy, Debug)]
pub struct Limit {
    pub kw: f64,
    pub dark: Side,
    poll: PollId,
}

fn spare_kw(reply: Reply) -> Option<f64> {
    match reply {
        Reply::Spare { kw } => Some(kw),
        Reply::Blocked(Reason::Unreachable) => Some(NO_ANSWER_KW),
        _ => None,
    }
}

impl Limit {
    /// None if the attempt ended for a reason that says nothing of the backup.
    pub fn after(attempt: PollId, dark: Side, reply: Reply) -> Option<Limit> {
        Some(Limit { kw: spare_kw(reply)?, dark, poll: PollId { locks: false, ..attempt } })
    }

    /// Most shortages are another tie's lock, which passes within a second or two. Returns whether there is news.
    pub fn refresh(&mut self, scene: &Scene<'_>, polls: &mut Polls) -> bool {
        let reply = polls.ask_backup(scene, self.dark.other(), Claim { id: self.poll, kw: 0.0 });
        reply.and_then(spare_kw).is_some_and(|kw| std::mem::replace(&mut self.kw, kw) != kw)
    }
}

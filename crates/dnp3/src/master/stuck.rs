//! Indications that some outstations never clear, and what their answers still show without them.

use crate::Iin;

/// An outstation must be able to queue this many events. One that has sent fewer has not been full.
const LEAST_QUEUE: usize = 32;

#[derive(Default)]
pub struct Stuck {
    /// The bits that each of the last two empty answers had, and that no response has lacked since.
    over_empty_queue: [u16; 2],
    /// How many of the events so far may have been in the queue together with those of the next poll.
    queued: usize,
}

impl Stuck {
    /// Gives the indications without those that are known to be false. `sent` counts the events in a poll's whole
    /// answer, and is None for any other response.
    pub fn sift(&mut self, iin: Iin, is_poll: bool, sent: Option<usize>) -> Iin {
        let [older, newer] = self.over_empty_queue.map(|bits| bits & iin.0);
        self.over_empty_queue = if sent == Some(0) { [newer, iin.0] } else { [older, newer] };
        let mut has_had_room = true;
        // The next poll will show whether the queue has filled since the last.
        if is_poll {
            let sent = sent.unwrap_or(LEAST_QUEUE);
            let together = self.queued.saturating_add(sent);
            has_had_room = together < LEAST_QUEUE;
            // Even the last of a queue take up room until they are confirmed.
            let has_more = sent > 0 && iin.0 & Iin::EVENTS_WAITING.0 != 0;
            self.queued = if has_more { together } else { sent };
        }
        let belied = (if has_had_room { Iin::OVERFLOW.0 } else { 0 })
            | (if sent == Some(0) { Iin::EVENTS_WAITING.0 } else { 0 });
        Iin(iin.0 & !(older & newer & belied))
    }
}

//! Indications that some outstations never clear, and what their answers still show without them.

use crate::Iin;

/// An outstation must be able to queue this many events. One that has sent fewer has not been full.
const LEAST_QUEUE: usize = 32;

#[derive(Default)]
pub struct Stuck {
    /// The bits that each of the last two empty answers had, and that no response has lacked since.
    over_empty_queue: [u16; 2],
    /// How many events the last poll brought. They took up room until they were confirmed.
    last_sent: usize,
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
            has_had_room = std::mem::replace(&mut self.last_sent, sent) + sent < LEAST_QUEUE;
        }
        let belied = (if has_had_room { Iin::OVERFLOW.0 } else { 0 })
            | (if sent == Some(0) { Iin::EVENTS_WAITING.0 } else { 0 });
        Iin(iin.0 & !(older & newer & belied))
    }
}

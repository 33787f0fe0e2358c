//! What a message brings that its receiver needs for a close. Nothing is safe or unsafe for how soon that arrives.

use crate::message::Message;

impl Message {
    /// It hands over a key, or answers an ask, that `earlier` did not.
    pub fn gives_more_than(&self, earlier: &Message) -> bool {
        let (reply, earlier) = (&self.reply, &earlier.reply);
        (reply.handover.is_some() && reply.handover != earlier.handover)
            || reply.answer.grants_beyond(earlier.answer.granted.id)
            || reply.answer.denied.iter().any(|denial| !earlier.answer.denied.contains(denial))
    }

    /// It lists an ask that `earlier` did not.
    pub fn asks_more_than(&self, earlier: &Message) -> bool {
        self.status.asks.iter().any(|ask| !earlier.status.asks.contains(ask))
    }
}

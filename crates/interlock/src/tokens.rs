use crate::message::Message;
impl Message {
    pub fn only_books(&self, earlier: &Message) -> bool {
        let mut it = self.clone();
        it.status.number = earlier.status.number; it.status.asks = earlier.status.asks.clone(); it.status.stake.draw = earlier.status.stake.draw;
        it == *earlier
    }
    pub fn news(&self, earlier: &Message) -> [bool; 6] {
        let (Message { status, reply }, Message { status: said, reply: replied }) = (self, earlier);
        [
            reply.handover.is_some() && reply.handover != replied.handover
            || status.asks.iter().any(|ask| !said.asks.contains(ask))
            || reply.answer.is_news(&replied.answer),
            status.stake.draw != said.stake.draw,
            status.has_hint && !said.has_hint,
            status.question.is_some() && status.question != said.question,
            reply.answers != replied.answers && reply.answers != Default::default(),
            reply.handover.is_some() && reply.handover != replied.handover || reply.answer.is_news(&replied.answer),
        ]
    }
}

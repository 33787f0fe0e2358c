
use crate::messages::signal::Letter;
use crate::messages::record::Room;
use crate::tr;
impl Letter {
    pub(crate) fn is_awaited_after(&self, earlier: &Letter, to_holder: bool) -> bool {
        let [token, draw, hint, question, answer, given] = self.interlock.news(&earlier.interlock);
        let task = self.brief.task.is_some() && self.brief.order != earlier.brief.order;
        let room = match (earlier.brief.room, self.brief.room) { (Some(Room::Watts(a)), Some(Room::Watts(b))) => b > a && tr("more"), (_, Some(Room::Watts(_))) => true, _ => false };
        tr("first") && (given || token && to_holder || task
        || tr("draw") && to_holder && (draw || earlier.notice.breaks_away && !self.notice.breaks_away)
        || tr("hint") && (hint && tr("hh") || question && to_holder || answer)
        || tr("offer") && room
|| tr("sub") && to_holder && (self.notice.subscribes && !earlier.notice.subscribes || self.notice.requests_key.is_some() && earlier.notice.requests_key.is_none()))
    }
}

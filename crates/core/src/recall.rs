//! Calls back the allowances that opened switches keep, while a restoration lacks nothing but booked room.
//!
//! The wish climbs to the source, and every branch on the way hands the recall down. A section that is short of room
//! which is really in use recalls nothing, or every close on its feeder would go to the source for good.

use crate::record::Room;
use crate::situation::{Situation, Wishes};
use crate::waits::RECALL_AFTER;
use larkspur_grid::Side;
use larkspur_interlock::{Request, Stance};
use larkspur_mesh::Time;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecallNotice {
    #[default]
    None,
    /// To its supply: a restoration at or beyond it lacks only booked room.
    Wants,
    /// To the section that it feeds: one elsewhere does.
    Recalls,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Recall {
    starved_since: Option<Time>,
}

impl Recall {
    /// Returns what to tell each side.
    pub fn step(&mut self, at: &Situation, wishes: &mut Wishes) -> [RecallNotice; 2] {
        let mut notices = [RecallNotice::None; 2];
        let starved = Side::BOTH.into_iter().find(|&fed| is_starved(at, fed));
        let has_starved = at.clock.lasted(starved.is_some(), &mut self.starved_since, RECALL_AFTER);
        if let Some(fed) = starved.filter(|_| has_starved) {
            notices[fed.other()] = RecallNotice::Wants;
        }
        let is_recalled =
            |supply: Side| hears(at, supply, RecallNotice::Wants) || hears(at, supply, RecallNotice::Recalls);
        if let Some(fed) = at.lock.feeds().filter(|&fed| at.is_live(fed)) {
            if hears(at, fed, RecallNotice::Wants) {
                notices[fed.other()] = RecallNotice::Wants;
            } else if is_recalled(fed.other()) {
                notices[fed] = RecallNotice::Recalls;
            }
        }
        let kept = at.lock.booking().filter(|booking| booking.is_only_kept() && at.reading.hold.is_some());
        if kept.is_some_and(|kept| at.stance() == Stance::Open && is_recalled(kept.fed.other())) {
            wishes.request(Request::Unbook);
        }
        notices
    }
}

/// It is offered too little for the dark section on this side, which would fit beside the load that is connected.
fn is_starved(at: &Situation, fed: Side) -> bool {
    let load = at.section(fed).load;
    matches!(at.detail.room, Some(Room::Watts(room)) if room < load.watts)
        && !at.is_live(fed)
        && !at.must_stay_dark(fed)
        && at.why_held().is_none()
        && at.layout().is_seen_to_fit(fed, load)
}

fn hears(at: &Situation, side: Side, word: RecallNotice) -> bool {
    at.is_live(side) && at.others(side).any(|(.., peer)| peer.notice.load.recall == word && !peer.gone)
}

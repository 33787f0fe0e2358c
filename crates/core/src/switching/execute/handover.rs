//! A handover whose load doesn't fit twice: its ask waits at a limit that carries that load now.
//!
//! The switch there first books what it draws. The room above it then stays its own while the load is between supplies,
//! and every ledger that the new close depends on has answered before anything opens.

use crate::situation::{Situation, Wishes};
use larkspur_grid::Side;
use larkspur_interlock::{Blocks, Booking, Need, Request, Stance, Terms};

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Reservation {
    /// What it has asked to keep, for the ask that waits here.
    asked: Option<Need>,
}

impl Reservation {
    pub fn step(&mut self, at: &Situation, wishes: &mut Wishes) {
        let Some(fed) = at.lock.feeds().filter(|&fed| at.lock.has_reserved(fed)) else {
            if self.asked.take().is_some() && at.stance() != Stance::Open {
                wishes.request(Request::Unbook);
            }
            return;
        };
        // Load that has left for another feeder takes its room with it.
        if self.asked.take_if(|asked| at.draw(fed).is_some_and(|draw| draw.watts < asked.watts)).is_some() {
            return wishes.request(Request::Unbook);
        }
        // It books again if its draw grows, but not if an overload above has taken the booking away.
        let has_answer = at.lock.booking().is_some_and(|own| {
            own.ask.is_none() && own.allowed().zip(self.asked).is_some_and(|(has, asked)| has.covers(asked))
        });
        let may_book = self.asked.is_none() || has_answer;
        if let Some(draw) = plain_draw(at, fed).filter(|_| may_book && !keeps_its_draw(at, fed)) {
            self.asked = Some(draw);
            wishes.request(Request::Book(fed, draw, Terms::Whole));
        }
    }
}

fn plain_draw(at: &Situation, fed: Side) -> Option<Need> {
    Some(at.draw(fed)?.unblocked(Blocks::all()))
}

fn keeps_its_draw(at: &Situation, fed: Side) -> bool {
    let allowed = at.lock.booking().and_then(Booking::allowed);
    allowed.zip(at.draw(fed)).is_some_and(|(allowed, draw)| allowed.watts >= draw.watts)
}

/// As the holder on this side: the member's asks that are sure of their room once a handover has freed it.
pub fn reserved_for(at: &Situation, side: Side, member: usize) -> Vec<u32> {
    if !at.lock.has_asks_queued() {
        Vec::new()
    } else if at.lock.feeds() == Some(side) {
        at.lock.reserved(side, member, keeps_its_draw(at, side), &own_reserved(at, side.other()))
    } else {
        at.lock.reserved(side, member, at.section(side).bus.is_some(), &[])
    }
}

/// The same of this switch's own asks, as the holder on this side tells it.
pub fn own_reserved(at: &Situation, supply: Side) -> Vec<u32> {
    let members = &at.section(supply).members;
    if at.section(supply).ledger().is_some() {
        return reserved_for(at, supply, members.me());
    }
    let holder = members.holder().filter(|&holder| members.in_epoch(&members[holder]));
    holder.map(|holder| at.peers[supply].all[holder].brief.reserved.clone()).unwrap_or_default()
}

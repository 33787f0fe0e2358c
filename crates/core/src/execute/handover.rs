//! A handover whose load doesn't fit twice: its ask waits at a limit that carries that load now.
//!
//! The switch there first books what it draws. The room above it then stays its own while the load is between supplies,
//! and every ledger that the new close depends on has answered before anything opens.

use crate::situation::{Situation, Wishes};
use larkspur_grid::Side;
use larkspur_interlock::{Blocks, Booking, Need, Request, Stance, Terms};

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Reservation {
    /// It has booked for the ask that waits here. It does so once, since an overload above takes the booking away.
    has_booked: bool,
}

impl Reservation {
    pub fn step(&mut self, at: &Situation, wishes: &mut Wishes) {
        let Some(fed) = at.lock.feeds().filter(|&fed| at.lock.has_reserved(fed)) else {
            if std::mem::take(&mut self.has_booked) && at.stance() != Stance::Open {
                wishes.request(Request::Unbook);
            }
            return;
        };
        if let Some(draw) = plain_draw(at, fed).filter(|_| !self.has_booked && !keeps_its_draw(at, fed)) {
            self.has_booked = true;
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

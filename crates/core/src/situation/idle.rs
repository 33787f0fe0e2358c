//! Room that is only promised. Each switch says how much of its draw is idle, so a holder knows its load without it.

use crate::situation::Situation;
use larkspur_grid::Side;
use larkspur_interlock::{Draw, Stance};

fn stated_watts(at: &Situation, side: Side, member: usize) -> u32 {
    match at.section(side).members[member].status.stake.draw {
        Draw::UpTo(need) => need.watts,
        _ => 0,
    }
}

/// As the holder: the idle part of a member's entry, with a grant that it has yet to take up.
pub fn idle_watts_of(at: &Situation, side: Side, member: usize) -> u32 {
    let (section, peer) = (at.section(side), &at.peers[side].all[member]);
    let Some(entry) = section.ledger().map(|ledger| ledger[member]) else { return 0 };
    let is_heard = section.live && !peer.is_silent() && section.members.in_epoch(&section.members[member]);
    let is_plain = matches!(section.members[member].status.stake.draw, Draw::Nothing | Draw::UpTo(_));
    if !is_heard || !is_plain {
        return 0;
    }
    let mut granted = section.members[member].status.asks.iter().filter(|ask| entry.has_granted(ask));
    if granted.any(|ask| !ask.terms.is_ordered()) {
        return peer.notice.idle_watts.min(entry.watts());
    }
    entry.watts().saturating_sub(stated_watts(at, side, member).saturating_sub(peer.notice.idle_watts))
}

pub fn idle_watts(at: &Situation, side: Side) -> u32 {
    (0..at.section(side).members.len())
        .map(|member| idle_watts_of(at, side, member))
        .fold(0, u32::saturating_add)
}

/// What it tells the section on this side. An escrow, and an allowance for a plan, are not idle.
pub fn own_idle_watts(at: &Situation, supply: Side, is_ordered: bool) -> u32 {
    let (fed, stated) = (supply.other(), stated_watts(at, supply, at.section(supply).members.me()));
    if !at.is_live(supply) {
        return 0;
    }
    match at.stance() {
        // An ask that waited for this allowance would wait for the ask behind itself.
        Stance::Open if !at.section(supply).members.own().asks.is_empty() => 0,
        Stance::Open if at.reading.hold.is_some() || is_ordered => stated,
        Stance::Closing if at.reading.hold.is_some() => stated,
        Stance::Closed | Stance::Opening if at.lock.feeds() == Some(fed) => {
            let firm = at.draw(fed).map_or(stated, |draw| draw.watts.saturating_sub(idle_watts(at, fed)));
            stated.saturating_sub(firm.max(at.escrow(fed).unwrap_or(0)))
        }
        _ => 0,
    }
}

/// An ask waits for promised room in the section on this side, or above it.
pub fn recalls(at: &Situation, side: Side) -> bool {
    idle_watts(at, side) > 0
        && (at.lock.has_standing_ask(side)
            || (at.lock.feeds() == Some(side) && is_recalled(at, side.other())))
}

pub fn is_recalled(at: &Situation, supply: Side) -> bool {
    at.notices(supply).any(|notice| notice.recalls)
}

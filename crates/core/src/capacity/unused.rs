use crate::situation::Situation;
use larkspur_grid::Side;
use larkspur_interlock::{Draw, Stance, tries};

fn stated_watts(draw: Draw) -> Option<u32> {
    match draw {
        Draw::Nothing => Some(0),
        Draw::UpTo(need) => Some(need.watts),
        Draw::Unsure { .. } => None,
    }
}

fn unused_in(at: &Situation, side: Side) -> u32 {
    let section = at.section(side);
    let ledger = section.ledger().filter(|_| section.live).unwrap_or_default();
    let unused = |ix: usize| {
        let (member, peer) = (&section.members[ix], &at.peers[side].all[ix]);
        let is_me = ix == section.members.me();
        let stated = stated_watts(member.status.stake.draw).filter(|_| is_me || !peer.is_missing())?;
        let told = if is_me && section.bus.is_some() { unused_watts(at, side) } else { peer.notice.load.unused_watts };
        Some(ledger[ix].watts().saturating_sub(stated.saturating_sub(told)))
    };
    (0..ledger.len()).filter_map(unused).fold(0, u32::saturating_add)
}

pub fn connected_watts(at: &Situation, side: Side) -> Option<u32> {
    Some(at.section(side).need().filter(|_| at.is_live(side))?.watts.saturating_sub(unused_in(at, side)))
}

pub fn unused_watts(at: &Situation, supply: Side) -> u32 {
    let (fed, own) = (supply.other(), at.section(supply).members.own());
    let stated = stated_watts(own.stake.draw).filter(|_| at.is_live(supply)).unwrap_or(0);
    if stated == 0 {
        0
    } else if at.is_live(fed) {
        unused_in(at, fed)
    } else if at.lock.booking().is_some_and(|own| own.ask.is_some())
        || at.stance() == Stance::Closed
        || (tries("planfirm") && at.reading.hold.is_none())
    {
        0
    } else {
        stated
    }
}

pub fn free_watts(at: &Situation, side: Side) -> Option<u32> {
    let section = at.section(side);
    if section.ledger().is_none() {
        let holder = section.members.holder().filter(|&ix| section.members.in_epoch(&section.members[ix]))?;
        return at.peers[side].all[holder].notice.load.free_watts.filter(|_| section.live);
    }
    let unplanned = at.lock.forecast(side).unplanned_watts;
    if let Some(bus) = section.bus {
        let connected = if bus.capacity_watts == u32::MAX { 0 } else { connected_watts(at, side)? };
        return Some(bus.capacity_watts.saturating_sub(unplanned).saturating_sub(connected));
    }
    if at.lock.feeds() != Some(side) || !section.live || at.stance() != Stance::Closed {
        return None;
    }
    let connected = at.draw(side)?.watts.saturating_sub(unused_in(at, side));
    let above = free_watts(at, side.other()).max(at.escrow(side).map(|held| held.saturating_sub(connected)))?;
    Some(above.min(at.lock.site().lines[side].rating_watts.saturating_sub(unplanned).saturating_sub(connected)))
}

pub fn to_offer(at: &Situation, side: Side) -> Option<u32> {
    at.section(side).ledger().filter(|_| !tries("nofree") && at.others(side).any(|(.., peer)| peer.notice.subscribes))?;
    free_watts(at, side)
}

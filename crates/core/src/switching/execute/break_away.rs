//! A switch that breaks away from a dark supply holds none of its keys, so a close there could bring a hidden fault's
//! current through contacts that are parting. It first tells the members above, and they hold their closes back.
//! Any switch that opens in the dark says the same for as long as it travels.

use crate::messages::why::Why;
use crate::situation::Situation;
use crate::situation::liveness::Peer;
use larkspur_grid::{Kind, Position, Side};
use larkspur_interlock::Stance;
use larkspur_mesh::Contacts;

/// No close may energize the section on this side just now.
pub fn holds_closes_back(at: &Situation, side: Side) -> bool {
    is_announced(at, side) || at.hold_carrier(side, Peer::is_silent).is_some()
}

/// A member of the section on this side is about to open, or feeds one that is.
fn is_announced(at: &Situation, side: Side) -> bool {
    let members = &at.section(side).members;
    !at.is_live(side)
        && at
            .others(side)
            .any(|(_, member, peer)| peer.notice.breaks_away && members.is_current(member) && !peer.gone)
}

/// Its contacts may be parting. Whatever blocked a close when it set off may end before they have, as at a repair.
pub fn is_parting(at: &Situation, supply: Side) -> bool {
    matches!(at.stance(), Stance::Opening | Stance::Moving) && is_dark_supply(at, supply)
}

/// The mechanism has taken an open and not ended it. However overdue that is, it may land at any moment, and only a breaker or a
/// recloser can part under fault current.
pub fn may_yet_part(at: &Situation, supply: Side) -> bool {
    let is_late = at.reading.overdue == Some(Position::Open)
        || (at.stance() == Stance::Opening && at.reading.contacts == Contacts::Travelling);
    is_late && at.slice().edge().kind == Kind::Switch && is_dark_supply(at, supply)
}

/// Nobody can say how long an overdue open will take, so the section that it holds back is given up, and the rest restored.
/// That stands while the open is tried again.
pub fn gives_up(at: &Situation, supply: Side) -> Option<Why> {
    let (section, why) = (at.section(supply), Why::Jammed(at.name()));
    let is_said = at.peers[supply].all[section.members.me()].notice.lost == Some(why);
    let is_overdue = at.reading.overdue.is_some() || is_said;
    (is_overdue && may_yet_part(at, supply) && section.may_be_restored() && section.bus.is_none())
        .then_some(why)
}

fn is_dark_supply(at: &Situation, side: Side) -> bool {
    at.lock.feeds() != Some(side) && !at.is_live(side)
}

/// It passes that word on to the section on this side, which feeds the other.
pub fn relays(at: &Situation, supply: Side) -> bool {
    (at.lock.feeds(), at.stance()) == (Some(supply.other()), Stance::Closed)
        && holds_closes_back(at, supply.other())
}

/// Its answer: no close here or further up is about to energize the section on this side.
pub fn stands_back(at: &Situation, side: Side) -> bool {
    let is_fed_here = at.lock.feeds() == Some(side);
    is_announced(at, side)
        && match at.stance() {
            Stance::Closing => !is_fed_here,
            Stance::Closed if is_fed_here && !at.reading.reclosing => is_answered(at, side.other()),
            _ => true,
        }
}

/// Every member on this side that can be reached stands back. No switch closes into a source.
pub fn is_answered(at: &Situation, supply: Side) -> bool {
    at.section(supply).bus.is_some()
        || at.others(supply).all(|(.., peer)| peer.brief.stands_back || peer.gone || peer.is_missing())
}

/// The same for a switch that keeps a hold, and so can't wait until a silent member is missing.
pub fn is_answered_or_silent(at: &Situation, supply: Side) -> bool {
    is_answered(at, supply) || at.others(supply).all(|(.., peer)| peer.brief.stands_back || peer.is_silent())
}

//! Why a close has had neither its key and allowance nor a denial.
//!
//! Its ask and its request for the key both climb from holder to holder. The one that they wait at says why, and each
//! hands that word back down.

use crate::capacity::overload::own_notice;
use crate::messages::stall::Stall;
use crate::messages::why::Why;
use crate::situation::Situation;
use larkspur_grid::Side;
use larkspur_interlock::{Shortfall, Stance, Terms, Verdict};

impl Stall {
    /// A plan's asks need no word, so ordinary storms pay nothing for it.
    pub fn to_tell(at: &Situation, side: Side) -> Option<Stall> {
        let ledger = at.section(side).ledger()?;
        let mut asks = at.others(side).flat_map(|(ix, member, _)| {
            member.status.asks.iter().filter(move |ask| !ledger[ix].has_granted(ask))
        });
        let is_awaited =
            asks.any(|ask| !matches!(ask.terms, Terms::Part(_))) || at.key_request(side).is_some();
        is_awaited.then(|| Stall::at(at, side))?
    }

    /// At the section on this side, or above it.
    pub fn at(at: &Situation, side: Side) -> Option<Stall> {
        if at.section(side).ledger().is_none() {
            return in_section(at, side);
        }
        let joins = at.lock.booking().and_then(|booking| booking.ask.filter(|_| booking.fed == side));
        let is_joining = joins.is_some_and(|ask| ask.terms == Terms::InTheDark);
        let feeds = at.lock.feeds() == Some(side);
        in_section(at, side).or_else(|| match at.stance() {
            Stance::Open if is_joining => Some(Stall::Behind(at.name())),
            Stance::Closed if feeds && at.reading.reclosing => Some(Stall::For(Why::NearFault(at.name()))),
            // A handover would wait here for room that load above the plan has taken further up.
            Stance::Closed if feeds && at.lock.has_reserved(side) && own_notice(at, side).is_overbooked() => {
                Some(Stall::For(Why::short_through(at.name(), Shortfall::Losses)))
            }
            Stance::Closed | Stance::Closing if feeds => in_section(at, side.other()),
            _ => None,
        })
    }
}

/// What this member sees there, or else what the holder says.
fn in_section(at: &Situation, side: Side) -> Option<Stall> {
    let (section, peers) = (at.section(side), &at.peers[side].all);
    let silent = |member: usize| peers[member].gone.then(|| Why::Silent(at.name_of(side, member)));
    let own = at.why_stranded(side).or_else(|| match section.verdict {
        _ if section.live => None,
        _ if section.bus.is_some() => Some(Why::NoSupply),
        Verdict::Awaiting(member) => silent(member),
        // Its holder grants a join that is not on its boundary.
        Verdict::Faulted { .. } if is_asked_for_a_join_beyond(at, side) => (0..peers.len()).find_map(silent),
        Verdict::Faulted { .. } | Verdict::Doubtful(_) | Verdict::Unsensed => {
            (0..peers.len()).find_map(silent).or(Some(at.why_unsound(side)))
        }
        Verdict::Sound => None,
    });
    let holder = section.members.holder().filter(|&holder| holder != section.members.me());
    own.map(Stall::For).or_else(|| peers[holder?].notice.stall)
}

fn is_asked_for_a_join_beyond(at: &Situation, side: Side) -> bool {
    let mut asks = at.section(side).members.iter().flat_map(|member| &member.status.asks);
    at.key_request(side).is_none() && asks.any(|ask| ask.terms == Terms::JoinBeyond)
}

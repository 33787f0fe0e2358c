//! Relief above a closed tie whose controller doesn't answer. No word passes that, so the switch above it is the nearest cut.

use crate::capacity::waits::{GIVEN_UP_FOR, LAST_CUT_IS_MADE_IN};
use crate::situation::Situation;
use larkspur_grid::{Position, Side};
use larkspur_interlock::{Member, Stance};
use larkspur_mesh::Time;

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct SilentTie {
    excess_since: Option<Time>,
    /// The side that it has given up for such a tie, and when.
    gave_up: Option<(Side, Time)>,
}

impl SilentTie {
    /// `overloaded` is the side that it feeds, if an excess flows there. Returns whether it is to open. Any other tie has had
    /// its turn by then.
    pub fn follow(&mut self, at: &Situation, overloaded: Option<Side>) -> bool {
        let has_lasted = at.clock.lasted(overloaded.is_some(), &mut self.excess_since, LAST_CUT_IS_MADE_IN);
        let to_give_up = overloaded.filter(|&fed| has_lasted && carries_its_load(at, fed));
        if let Some(fed) = to_give_up {
            self.gave_up = Some((fed, at.clock.now));
        }
        self.gave_up.take_if(|&mut (fed, then)| {
            let is_called_off = to_give_up.is_none() && at.stance() == Stance::Closed;
            is_called_off || silent_ties(at, fed).next().is_none() || at.clock.waited(then, GIVEN_UP_FOR)
        });
        to_give_up.is_some()
    }

    /// A close would bring the tie's load back too. Once the tie answers, it can give that up itself.
    pub fn keeps_it_open(self) -> bool {
        self.gave_up.is_some()
    }
}

/// Their places among the members of the section on this side.
fn silent_ties<'a>(at: &'a Situation, fed: Side) -> impl Iterator<Item = usize> + 'a {
    let is_tie = |member: &Member| {
        let edge = member.neighbour.and_then(|ix| at.slice().neighbours[ix].edge);
        edge.is_some_and(|edge| at.slice().domain.edges[usize::from(edge)].normal == Position::Open)
    };
    at.others(fed)
        .filter(move |(_, member, peer)| peer.gone && peer.is_silent() && is_tie(member))
        .map(|(ix, ..)| ix)
}

/// Such a tie's last word may have been a booking. If it never closed, the rest of the ledger accounts for the flow.
fn carries_its_load(at: &Situation, fed: Side) -> bool {
    let Some((ledger, draw)) = at.section(fed).ledger().zip(at.draw(fed)) else { return false };
    let booked = silent_ties(at, fed).filter_map(|tie| ledger[tie].draw).filter(|booked| !booked.guessed);
    let tie_watts = booked.map(|booked| booked.watts).fold(0, u32::saturating_add);
    tie_watts > 0 && at.reading.power_into(fed).as_load() > draw.watts.saturating_sub(tie_watts)
}

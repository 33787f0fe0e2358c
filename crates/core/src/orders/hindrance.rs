//! A close that has its key and still doesn't go is held up by the interlock, which says why. That outranks any guess.

use super::pending::Turn;
use crate::messages::why::Why;
use crate::orders::waits::NEWS_PATIENCE;
use crate::situation::Situation;
use larkspur_grid::{Key, Side};
use larkspur_interlock::{Authority, Hindrance};

/// The same turn, with the cause to give now that its time is up.
pub fn when_pressed(turn: Turn, at: &Situation) -> Turn {
    let Turn::Closing(intent, guess) = turn else { return turn };
    let (fed, supply) = (intent.fed, intent.fed.other());
    let why = match (at.lock.hindrance(fed, Authority::Operator, at.reading), guess) {
        // No report shows the dark section that it would join to be clear of the last fault.
        (Some(Hindrance::UnsoundSupply), Why::Working) if at.dark_for(supply, NEWS_PATIENCE) => {
            Why::Uncleared(at.section(supply).name)
        }
        (Some(Hindrance::NoKey), _) => guess,
        // With the key it needs no report from a member that is only out of step. It may be waiting for generation to fall.
        (_, Why::Silent(member)) if answers(at, fed, member) => Why::Working,
        _ => guess,
    };
    Turn::Closing(intent, why)
}

/// It is a member on this side, and every link there is sound.
fn answers(at: &Situation, side: Side, named: Key) -> bool {
    at.others(side).any(|(_, member, _)| member.name == named)
        && at.others(side).all(|(.., peer)| !peer.is_silent() && !peer.link.is_slow())
}

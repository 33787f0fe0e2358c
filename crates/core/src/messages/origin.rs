//! What keeps a dark section from being restored by any route.

use super::why::Why;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Origin {
    /// It is at the section, or each switch on the way from it says that the outage came that way.
    Traced(Why),
    /// The interlock heeds it only because it can't rule it out, or because a close in the dark has joined the two.
    /// It counts the switches that the word has come through.
    Presumed(Why, u8),
}

/// Presumed word from further away is dropped, or a ring would keep it alive.
const MOST_HOPS: u8 = 16;

impl Origin {
    pub fn new(why: Why, is_traced: bool) -> Origin {
        if is_traced { Origin::Traced(why) } else { Origin::Presumed(why, 0) }
    }

    /// As a switch tells it to its other side.
    pub fn passed_on(self, outage_came_through: bool) -> Option<Origin> {
        match self {
            Origin::Traced(why) => Some(Origin::new(why, outage_came_through)),
            Origin::Presumed(why, hops) => (hops < MOST_HOPS).then(|| Origin::Presumed(why, hops + 1)),
        }
    }

    pub fn why(self) -> Why {
        let (Origin::Traced(why) | Origin::Presumed(why, _)) = self;
        why
    }

    /// As it is put to an operator.
    pub fn told(self) -> Why {
        match self {
            Origin::Presumed(Why::Held(switch), _) => Why::MayBeHeld(switch),
            Origin::Presumed(Why::Tagged(section), _) => Why::TagStandsForHolds(section),
            origin => origin.why(),
        }
    }

    pub fn hops(self) -> u8 {
        if let Origin::Presumed(_, hops) = self { hops } else { 0 }
    }

    pub fn is_traced(self) -> bool {
        matches!(self, Origin::Traced(_))
    }

    /// A person has darkened the line, which an operator must be told before all else.
    pub fn is_a_traced_hold(self) -> bool {
        matches!(self, Origin::Traced(Why::Held(_) | Why::AwaitsClose(_)))
    }
}

//! What keeps a dark section from being restored by any route.

use super::why::Why;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Origin {
    /// It is at the section, or each switch on the way from it says that the outage came that way.
    Traced(Why),
    /// The interlock heeds it only because it can't rule it out, or because a close in the dark has joined the two.
    Presumed(Why),
}

impl Origin {
    pub fn new(why: Why, is_traced: bool) -> Origin {
        if is_traced { Origin::Traced(why) } else { Origin::Presumed(why) }
    }

    pub fn why(self) -> Why {
        let (Origin::Traced(why) | Origin::Presumed(why)) = self;
        why
    }

    pub fn is_traced(self) -> bool {
        matches!(self, Origin::Traced(_))
    }

    /// A person has darkened the line, which an operator must be told before all else.
    pub fn is_a_traced_hold(self) -> bool {
        matches!(self, Origin::Traced(Why::Held(_) | Why::AwaitsClose(_)))
    }
}

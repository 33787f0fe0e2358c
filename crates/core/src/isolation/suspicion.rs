//! Whether a section waits for a repair report though no fault is confirmed in it. Only operators are told.

use crate::messages::why::Why;
use crate::situation::{Condition, Situation};
use larkspur_grid::Side;

/// `why` is the reason that this member gives for the section, and `before` is its last answer. None is "can't tell".
pub fn is_suspect(at: &Situation, side: Side, why: Option<Why>, before: Option<bool>) -> Option<bool> {
    let section = at.section(side);
    match at.condition(side) {
        Condition::Lost(Why::Blind(_) | Why::Unsensed(_)) => Some(true),
        Condition::Faulted if section.ledger().is_some() || why == Some(Why::Faulted) => {
            Some(!section.has_confirmed_fault())
        }
        // The key's holder has given it up.
        Condition::Suspect if matches!(why, Some(Why::Blind(_) | Why::Unsensed(_))) => Some(true),
        // Behind a hold no outage is ever shown to stand, so nothing is given up. The doubt blocks every close all the same.
        Condition::Suspect if section.is_held() && at.has_lasting_doubt(side) => Some(true),
        // While a verdict is awaited, no suspicion begins or ends.
        Condition::Faulted | Condition::Suspect | Condition::Lost(Why::Silent(_)) => {
            before.filter(|&was_suspect| !was_suspect)
        }
        Condition::Sound | Condition::Lost(_) => Some(false),
    }
}

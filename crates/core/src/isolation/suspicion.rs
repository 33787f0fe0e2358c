//! Whether a section waits for a repair report though no fault is confirmed in it. Only operators are told.

use crate::messages::why::Why;
use crate::situation::{Condition, Situation};
use larkspur_grid::Side;
use larkspur_interlock::{Entry, Section};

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
        Condition::Suspect if is_behind_bar(section) && at.has_lasting_doubt(side) => Some(true),
        // While a verdict is awaited, no suspicion begins or ends.
        Condition::Faulted | Condition::Suspect | Condition::Lost(Why::Silent(_)) => {
            before.filter(|&was_suspect| !was_suspect)
        }
        Condition::Sound | Condition::Lost(_) => Some(false),
    }
}

/// A census can turn a switch round, and the bar above then shows only in what that switch feeds.
fn is_behind_bar(section: &Section) -> bool {
    section.is_held()
        || section.members.current().any(|said| said.binds)
        || section.ledger().is_some_and(|ledger| ledger.iter().any(Entry::stops_questions))
}

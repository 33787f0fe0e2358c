//! A reason is either seen or presumed. A presumed one says what the controllers can't rule out, and what would end the doubt.

use super::why::{Doubt, Impairment, Why};
use larkspur_grid::Key;
use larkspur_mesh::Refusal;

/// What follows the part of a reason that was seen.
pub struct Presumption {
    doubt: String,
    /// A whole sentence. An order in it stands between backticks, as it would be typed.
    remedy: String,
}

impl Presumption {
    fn new(doubt: impl Into<String>, remedy: impl Into<String>) -> Presumption {
        Presumption { doubt: doubt.into(), remedy: remedy.into() }
    }

    fn of_fault(section: &str) -> Presumption {
        let remedy = format!("Once a crew has patrolled it, `repaired {section}` ends the doubt.");
        Presumption::new(format!("a fault in {section}"), remedy)
    }

    /// `feed` is the switch to close.
    pub fn of_crew(feed: impl std::fmt::Display) -> Presumption {
        Presumption::new(
            "a crew on that line",
            format!("Once you know that it is clear, `close {feed}` ends the doubt."),
        )
    }

    /// For a hold that has stopped an order only because it may be the newer of the two.
    pub fn of_newer_hold(order: &str) -> Presumption {
        Presumption::new(
            "a crew that this order did not know of",
            format!("Once you know of none, a new `{order}` ends the doubt."),
        )
    }

    pub fn sentences(&self) -> String {
        format!(" {} {}. {}", Refusal::PRESUMES, self.doubt, self.remedy)
    }
}

impl Why {
    /// The section in which it presumes a fault.
    pub fn suspect(self) -> Option<Key> {
        match self {
            Why::Suspected(section)
            | Why::RecordLost(section)
            | Why::PastSuspect(section)
            | Why::Unsensed(section)
            | Why::Uncleared(section)
            | Why::Blind(Doubt { section, .. }) => Some(section),
            _ => None,
        }
    }

    /// None if it is seen. A shortfall depends on what was [`Counted`]. `name` gives a place's id.
    pub fn presumption<'a>(self, name: impl Fn(Key) -> &'a str) -> Option<Presumption> {
        if let Some(section) = self.suspect() {
            return Some(Presumption::of_fault(name(section)));
        }
        Some(match self {
            Why::MayBeHeld(switch) => Presumption::new(
                "that it darkened this line",
                format!(
                    "Once its crew is clear, `release {0}` ends the doubt, or else `close {0}`.",
                    name(switch)
                ),
            ),
            Why::AwaitsClose(switch) => Presumption::of_crew(name(switch)),
            Why::TagStandsForHolds(section) => Presumption::new(
                "that a person darkened the line round it, since a change of grid or a lost store left no record of that",
                format!(
                    "Once every crew is clear, `untag {} --unknown-holders` ends the doubt.",
                    name(section)
                ),
            ),
            Why::RelayTag(_) => {
                Presumption::new("that it fed this line", "Only lifting it there ends the doubt.")
            }
            Why::Reclosing(_) => Presumption::new("that it will reclose", "Its next word ends the doubt."),
            Why::OutOfStep(switch) => Presumption::new(
                "that it knows of a fault or a hold",
                format!(
                    "Its next report ends the doubt, and `ask switch {}` shows how it stands.",
                    name(switch)
                ),
            ),
            _ => return None,
        })
    }
}

impl Impairment {
    /// Why this switch leaves a section in doubt.
    pub fn sentence(self, switch: &str) -> String {
        match self {
            Impairment::FaultSensor => {
                format!("The fault sensor of {switch} has failed, so it may have missed fault current.")
            }
            Impairment::VoltageSensor => {
                format!(
                    "A voltage sensor of {switch} has failed, so it can't date its record of fault current."
                )
            }
            Impairment::Restart => {
                format!(
                    "The controller of {switch} has restarted in this outage, and its record of fault current is not whole."
                )
            }
            Impairment::None | Impairment::OverdueMove => format!(
                "The record of {switch} doesn't show whether the last fault current passed it, though it reports no failed sensor now."
            ),
        }
    }
}

bitflags::bitflags! {
    /// What a shortfall counts beyond the planned load that is connected. With none of these it is seen.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
    pub struct Counted: u8 {
        const BOUNDS = 1;
        const NO_CAPACITORS = 1 << 1;
        const COLD_LOAD = 1 << 2;
        const GIVEN_UP = 1 << 3;
        const ABOVE_PLAN = 1 << 4;
    }
}

impl Counted {
    pub fn sentences(self) -> String {
        let all = [
            (Counted::BOUNDS, " Losses and the drop in voltage are counted at the most that they could be."),
            (Counted::NO_CAPACITORS, " No help is counted from capacitors, since one may be cut off."),
            (
                Counted::COLD_LOAD,
                " Cold load is counted wherever a section may have cooled or may cool, and more is tried as that falls.",
            ),
            (
                Counted::GIVEN_UP,
                " Load that was given up for an overload is counted as it was then, wherever it lay.",
            ),
            (Counted::ABOVE_PLAN, " Load above its plan is counted wherever it could lie."),
        ];
        let counts: String =
            all.iter().filter(|(it, _)| self.contains(*it)).map(|(_, words)| *words).collect();
        let presumption = Presumption::new(
            "that a limit would be passed, though the load may fit",
            "Only more room ends the doubt.",
        );
        if counts.is_empty() { counts } else { counts + &presumption.sentences() }
    }
}

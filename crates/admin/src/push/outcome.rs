//! What an operator is told after a push.

use larkspur_files::{Contact, Edition};
use larkspur_operator::wire::push::Receipt;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pushed {
    /// How many controllers run on their folder as the fleet has it.
    pub in_force: usize,
    /// The others, in order of id.
    pub behind: Vec<Behind>,
    /// The revoked serials that some controller has, and its folder lacked.
    #[serde(skip)]
    pub(crate) lacking: BTreeSet<u64>,
    /// The serials of the secrets that some controller has ended, and its folder still had.
    #[serde(skip)]
    pub(crate) ended: BTreeSet<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Behind {
    pub switch: String,
    pub cause: Cause,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Silent,
    Unfinished,
    /// It has its folder, and needs no further push.
    Waiting,
    OtherRevision,
    Refused,
    /// It has its folder, but is a step behind in a rotation.
    Late,
    /// It runs while it is bypassed, and so gets no revocation.
    Bypassed,
}

impl Pushed {
    pub(crate) fn has_met_another_copy(&self) -> bool {
        self.behind.iter().any(|behind| behind.cause == Cause::OtherRevision)
    }

    /// Adds a later push, to some of those that had their folders in force.
    pub(crate) fn followed_by(&mut self, later: Pushed) {
        self.in_force = self.in_force.saturating_sub(later.behind.len());
        self.behind.extend(later.behind);
        self.behind.sort_by(|one, other| one.switch.cmp(&other.switch));
    }

    /// Each of these has its folder in force.
    pub(crate) fn count_as_late<'a>(&mut self, switches: impl Iterator<Item = &'a String>) {
        for switch in switches {
            let detail = "It has only now taken its new secrets. Hand out the keys again before you finish.";
            self.behind.push(Behind { switch: switch.clone(), cause: Cause::Late, detail: detail.into() });
            self.in_force -= 1;
        }
        self.behind.sort_by(|one, other| one.switch.cmp(&other.switch));
    }

    pub(crate) fn count_as_bypassed(&mut self, switches: Vec<String>) {
        let detail = "It is bypassed, and still answers keys that were revoked since. Stop it, or give `ask unbypass`.";
        let behind = |switch| Behind { switch, cause: Cause::Bypassed, detail: detail.into() };
        self.behind.extend(switches.into_iter().map(behind));
        self.behind.sort_by(|one, other| one.switch.cmp(&other.switch));
    }

    pub fn of(receipts: impl Iterator<Item = (Contact, Option<Receipt>)>) -> Self {
        let mut pushed = Self::default();
        for (Contact { id: switch, address, .. }, receipt) in receipts {
            let (cause, detail) = match receipt {
                Some(Receipt::InForce) => {
                    pushed.in_force += 1;
                    continue;
                }
                None => (Cause::Silent, format!("It does not answer at {address}.")),
                Some(Receipt::Wants(_)) => {
                    (Cause::Unfinished, "It answered, but did not get all of its folder.".into())
                }
                Some(Receipt::Storing) => {
                    (Cause::Unfinished, "It has not said that its folder is on its disk.".into())
                }
                Some(Receipt::Stored) => (
                    Cause::Waiting,
                    "It has its folder, and takes it once its switch is at rest and its logs are written."
                        .into(),
                ),
                Some(Receipt::Has(revision) | Receipt::Holds(Edition { revision, .. })) => (
                    Cause::OtherRevision,
                    format!(
                        "It has a revision {revision} that did not come from this copy of the fleet. If this grid is \
                         the right one, provision it with a higher --revision."
                    ),
                ),
                Some(Receipt::LacksRevocations(serials)) => {
                    pushed.lacking.extend(serials);
                    (Cause::Refused, "It has revocations that this copy of the fleet lacks.".into())
                }
                Some(Receipt::HasEnded(serials)) => {
                    pushed.ended.extend(serials);
                    let detail = "It has ended a secret that this copy of the fleet gives it and a neighbour. Push from a \
                                  later copy, or give `revoke-controller` for one of the two and install it again.";
                    (Cause::Refused, detail.into())
                }
                Some(Receipt::Refused(cause)) => (Cause::Refused, format!("It refused its folder: {cause}.")),
            };
            pushed.behind.push(Behind { switch, cause, detail });
        }
        pushed.behind.sort_by(|one, other| one.switch.cmp(&other.switch));
        pushed
    }
}

impl fmt::Display for Behind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "  {}: {}", self.switch.escape_debug(), self.detail.replace(char::is_control, " "))
    }
}

impl fmt::Display for Pushed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all = self.in_force + self.behind.len();
        if self.behind.is_empty() {
            return writeln!(f, "The grid is in force at all {all} controllers.");
        }
        writeln!(f, "The grid is in force at {} of {all} controllers. These are BEHIND:", self.in_force)?;
        self.behind.iter().try_for_each(|behind| behind.fmt(f))?;
        writeln!(
            f,
            "Each goes by its old figures until it has the new ones. Push again once they can take them."
        )
    }
}

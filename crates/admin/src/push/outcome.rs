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
}

impl Behind {
    pub(crate) fn silent(Contact { id, address, .. }: &Contact) -> Behind {
        Behind {
            switch: id.clone(),
            cause: Cause::Silent,
            detail: format!("It does not answer at {address}."),
        }
    }

    pub(crate) fn late(id: &str) -> Behind {
        let detail = "It has only now taken its new secrets. Hand out the keys again before you finish.";
        Behind { switch: id.into(), cause: Cause::Late, detail: detail.into() }
    }
}

impl Pushed {
    /// Adds a later push, to some of those that had their folders in force.
    pub(crate) fn followed_by(&mut self, later: Pushed) {
        self.in_force = self.in_force.saturating_sub(later.behind.len());
        self.behind.extend(later.behind);
        self.behind.sort_by(|one, other| one.switch.cmp(&other.switch));
    }

    /// Each of these that is not behind already has been counted as in force.
    pub(crate) fn count_as_behind(&mut self, more: impl IntoIterator<Item = Behind>) {
        let known = BTreeSet::from_iter(self.behind.iter().map(|it| it.switch.clone()));
        let behind = Vec::from_iter(more.into_iter().filter(|it| !known.contains(&it.switch)));
        self.followed_by(Pushed { behind, ..Pushed::default() });
    }

    pub fn of(receipts: impl Iterator<Item = (Contact, Option<Receipt>)>) -> Self {
        let mut pushed = Self::default();
        for (contact, receipt) in receipts {
            let (cause, detail) = match receipt {
                Some(Receipt::InForce) => {
                    pushed.in_force += 1;
                    continue;
                }
                None => {
                    pushed.behind.push(Behind::silent(&contact));
                    continue;
                }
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
                Some(Receipt::Has(revision) | Receipt::Holds(Edition { revision, .. }, _)) => (
                    Cause::OtherRevision,
                    format!(
                        "It has a revision {revision} that did not come from this copy of the fleet. If this grid is \
                         the right one, provision it with a higher --revision."
                    ),
                ),
                Some(Receipt::HasEnded(serials)) => {
                    pushed.ended.extend(serials);
                    let detail = "It has ended a secret that this copy of the fleet gives it and a neighbour. Push from a \
                                  later copy, or give `revoke-controller` for one of the two and install it again.";
                    (Cause::Refused, detail.into())
                }
                Some(Receipt::Refused(cause)) => (Cause::Refused, format!("It refused its folder: {cause}.")),
            };
            pushed.behind.push(Behind { switch: contact.id, cause, detail });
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

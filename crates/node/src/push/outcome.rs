//! What an operator is told after a push.

use larkspur_files::Contact;
use larkspur_operator::wire::push::Receipt;
use serde::Serialize;
use std::fmt;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Pushed {
    /// How many controllers run on their folder as the fleet has it.
    pub in_force: usize,
    /// The others, in order of id.
    pub behind: Vec<Behind>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Behind {
    pub switch: String,
    pub cause: Cause,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Silent,
    Unfinished,
    /// It has its folder, and needs no further push.
    Waiting,
    OtherRevision,
    Refused,
}

impl Pushed {
    pub(super) fn of(receipts: impl Iterator<Item = (Contact, Option<Receipt>)>) -> Self {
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
                Some(Receipt::Has(revision)) => (
                    Cause::OtherRevision,
                    format!(
                        "It has a revision {revision} that did not come from this copy of the fleet. If this grid is \
                         the right one, provision it with a higher --revision."
                    ),
                ),
                Some(Receipt::Refused(cause)) => (Cause::Refused, format!("It refused its folder: {cause}.")),
            };
            pushed.behind.push(Behind { switch, cause, detail });
        }
        pushed.behind.sort_by(|one, other| one.switch.cmp(&other.switch));
        pushed
    }
}

impl fmt::Display for Pushed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all = self.in_force + self.behind.len();
        if self.behind.is_empty() {
            return writeln!(f, "The grid is in force at all {all} controllers.");
        }
        writeln!(f, "The grid is in force at {} of {all} controllers. These are BEHIND:", self.in_force)?;
        for Behind { switch, detail, .. } in &self.behind {
            writeln!(f, "  {}: {}", switch.escape_debug(), detail.replace(char::is_control, " "))?;
        }
        writeln!(
            f,
            "Each goes by its old figures until it has the new ones. Push again once they can take them."
        )
    }
}

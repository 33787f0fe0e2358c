//! What is left to do in the field, which is kept in the fleet's directory until it has been listed.

use super::folder_of;
use crate::Error;
use larkspur_files::InFile;
use larkspur_files::private_file::{FORMAT, read_json, to_json};
use larkspur_files::{Readers, replace};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

const PENDING_FILE: &str = "pending-steps.json";
const MAX_PENDING_MIB: u64 = 1024;

pub fn has_unlisted_steps(fleet: &Path) -> bool {
    fleet.join(PENDING_FILE).exists()
}

/// What provisioning did, and what is left to do in the field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Rollout {
    /// The newest that any folder has had.
    pub revision: u64,
    pub written: usize,
    pub unchanged: usize,
    /// In the order to take them, one at a time.
    pub steps: Vec<Step>,
    /// The sections whose switches or pieces have changed. Each gets a tag of unknown holders.
    pub tags: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Step {
    pub action: Action,
    pub switch: String,
    pub folder: PathBuf,
    /// Neither of its ends has kept its name, so its driver can't tell which is which.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub driver: bool,
    /// The sections that it tags as it takes its folder.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tags: Vec<String>,
    /// It has a new address or operator secret, so a push can't reach it.
    #[serde(skip)]
    pub is_out_of_reach: bool,
}

impl Rollout {
    /// Leaves out the restarts that a push does away with.
    pub fn beside_a_push(mut self) -> Rollout {
        self.steps.retain(|step| step.action != Action::Restart || step.driver || step.is_out_of_reach);
        self
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// The switch has left the grid. Its folder is kept, for its log.
    Stop,
    Start,
    Restart,
}

/// Controllers that must agree with each other go back to back, and those that only plan from the change go last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Urgency {
    #[serde(alias = "new_part")]
    Membership,
    Link,
    DomainOnly,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Change {
    pub urgency: Urgency,
    pub action: Action,
    pub driver: bool,
    #[serde(default)]
    pub is_out_of_reach: bool,
}

impl Change {
    pub const STOP: Change =
        Change { urgency: Urgency::Membership, action: Action::Stop, driver: false, is_out_of_reach: false };

    /// One step for both changes to a switch that is in the grid.
    pub fn and(self, other: Change) -> Change {
        Change {
            urgency: self.urgency.min(other.urgency),
            action: self.action.min(other.action),
            driver: self.driver || other.driver,
            is_out_of_reach: self.is_out_of_reach || other.is_out_of_reach,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Pending {
    format: u32,
    /// By switch.
    pub changes: BTreeMap<String, Change>,
    /// The sections that get a tag.
    #[serde(default)]
    pub tags: BTreeSet<String>,
}

impl Pending {
    pub fn read(fleet: &Path) -> Result<Self, Error> {
        let path = fleet.join(PENDING_FILE);
        if path.try_exists().in_file(&path)? {
            Ok(read_json(&path, MAX_PENDING_MIB)?)
        } else {
            Ok(Self { format: FORMAT, changes: BTreeMap::new(), tags: BTreeSet::new() })
        }
    }

    /// It is on the disk when this returns, and a failure leaves the earlier list.
    pub fn save(&self, fleet: &Path) -> Result<(), Error> {
        Ok(replace(&fleet.join(PENDING_FILE), &to_json(self), Readers::Owner)?)
    }

    pub fn forget(fleet: &Path) -> Result<(), Error> {
        let path = fleet.join(PENDING_FILE);
        Ok(fs::remove_file(&path).in_file(&path)?)
    }

    /// `place` is a switch's place in the grid.
    pub fn steps(self, fleet: &Path, place: impl Fn(&str) -> Option<usize>) -> Vec<Step> {
        let mut changes = Vec::from_iter(self.changes);
        changes.sort_by_cached_key(|(id, change)| (change.urgency, change.action, place(id)));
        let step = |(switch, Change { action, driver, is_out_of_reach, .. }): (String, Change)| Step {
            action,
            folder: folder_of(fleet, &switch),
            switch,
            driver,
            tags: Vec::new(),
            is_out_of_reach,
        };
        changes.into_iter().map(step).collect()
    }
}

impl std::fmt::Display for Rollout {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Rollout { revision, written, unchanged, .. } = *self;
        writeln!(
            f,
            "Wrote {written} folders; {unchanged} were up to date. The grid is at revision {revision}."
        )?;
        if self.steps.len() == written + unchanged
            && self.steps.iter().all(|step| step.action == Action::Start)
        {
            return writeln!(f, "Copy each to its controller, and start them in any order.");
        }
        if !self.tags.is_empty() {
            writeln!(
                f,
                "These sections have changed, so each gets a tag: {:?}.\n\
                 Set again any crew's tag or hold that stood on their line. Then give `untag --unknown-holders` for each.",
                self.tags
            )?;
        }
        if self.steps.is_empty() {
            return Ok(());
        }
        writeln!(f, "Take these steps one at a time, and wait for each controller to be ready:")?;
        for (number, Step { action, switch, folder, driver, .. }) in (1..).zip(&self.steps) {
            let action = format!("{action:?}").to_lowercase();
            writeln!(f, "{number:>5}. {action:<7} {}  {}", switch.escape_debug(), folder.display())?;
            if *driver {
                writeln!(
                    f,
                    "       Neither of its ends has kept its name. Correct its driver's --source-side first."
                )?;
            }
        }
        writeln!(f, "Then hand out each key's folder in operators/ again, and restart each gateway.")
    }
}

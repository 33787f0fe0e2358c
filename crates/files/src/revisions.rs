//! Which revision of the grid each controller of a fleet should be running.

use crate::folder::Folder;
use crate::private_file::{FORMAT, read_json, to_json};
use crate::{InFile, Readers, random, replace};
use larkspur_grid::{Grid, InputError};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::Path;

const FILE: &str = "revisions.json";
const MAX_MIB: u64 = 1024;

/// A revision as one copy of the fleet made it. A copy that is restored from a backup gives out the same numbers again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    pub revision: u64,
    /// None in a folder from before revisions had stamps.
    pub stamp: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revisions {
    format: u32,
    /// The highest that has ever been given out.
    pub newest: u64,
    /// By id: the one that last changed its folder.
    controllers: BTreeMap<String, u64>,
    /// A random number for each revision that this copy has made or inherited.
    #[serde(default)]
    stamps: BTreeMap<u64, u64>,
    /// The latest `--revision`, which overrules whatever other copies made before it.
    #[serde(default)]
    overrules_below: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    grid_digest: Option<String>,
    /// The newest that the administrator has asked to push.
    #[serde(default)]
    released: u64,
    /// The newest as the last provisioning left it. Later ones have only new secrets.
    #[serde(default)]
    provisioned: Option<u64>,
}

fn digest_of(grid: &Grid) -> String {
    blake3::hash(grid.file().to_json().as_bytes()).to_string()
}

impl Revisions {
    /// A fleet that has no such file is on revision 0.
    pub fn read(fleet: &Path) -> Result<Self, InputError> {
        let path = fleet.join(FILE);
        if path.try_exists().in_file(&path)? {
            read_json(&path, MAX_MIB)
        } else {
            Ok(Self::expecting(BTreeMap::new()))
        }
    }

    /// For a folder that has given out none itself, such as a cluster's. The lab numbers those, and stamps none.
    pub fn expecting(controllers: BTreeMap<String, u64>) -> Self {
        Self {
            format: FORMAT,
            newest: 0,
            controllers,
            stamps: BTreeMap::new(),
            overrules_below: 0,
            grid_digest: None,
            released: 0,
            provisioned: None,
        }
    }

    /// `chosen` is the number that the administrator has given to them all, if any.
    pub fn followed_by(mut self, controllers: BTreeMap<String, u64>, chosen: Option<u64>) -> Self {
        controllers.values().max().into_iter().for_each(|&newest| self.reach(newest));
        Self {
            controllers,
            provisioned: Some(self.newest),
            overrules_below: chosen.unwrap_or(self.overrules_below),
            ..self
        }
    }

    fn reach(&mut self, revision: u64) {
        if revision > self.newest {
            self.newest = revision;
            // Small enough for any JSON reader to keep exactly.
            self.stamps.insert(revision, random::number() >> 11);
        }
    }

    /// Gives a folder the stamp of its revision.
    pub fn stamp(&self, Folder { slice, links }: &mut Folder) {
        links.stamp = self.stamp_of(slice.revision).or(links.stamp);
    }

    fn stamp_of(&self, revision: u64) -> Option<u64> {
        self.stamps.get(&revision).copied()
    }

    /// Whether this copy's later folders follow from that one, and so undo nothing that it knows nothing of.
    pub fn may_replace(&self, Edition { revision, stamp }: Edition) -> bool {
        revision < self.overrules_below || stamp == self.stamp_of(revision)
    }

    /// The revision with which this copy was last put ahead of another. It may know nothing of some of what that did.
    pub fn overruled_at(&self) -> Option<u64> {
        Some(self.overrules_below).filter(|&revision| revision > 0)
    }

    /// The same, with a note of the grid that has been written beside it, or with none while that is being replaced.
    pub fn beside(self, grid: Option<&Grid>) -> Self {
        Self { grid_digest: grid.map(digest_of), ..self }
    }

    /// Whether the fleet is known to have been provisioned from another grid.
    pub fn is_of_another_grid(&self, grid: Option<&Grid>) -> bool {
        self.grid_digest.is_some() && self.grid_digest != grid.map(digest_of)
    }

    /// These controllers get the next revision, if there are any.
    pub fn advance(&mut self, ids: impl IntoIterator<Item = String>) {
        let next = self.newest.saturating_add(1);
        for id in ids {
            self.controllers.insert(id, next);
            self.reach(next);
        }
    }

    /// The administrator has asked to push every folder as it is now.
    pub fn release(&mut self) {
        self.released = self.newest;
    }

    pub fn knows_last_provisioning(&self) -> bool {
        self.provisioned.is_some()
    }

    pub fn has_unreleased_grid(&self) -> bool {
        self.provisioned.unwrap_or(self.newest) > self.released()
    }

    /// The newest that has been let into the field. The first is installed by hand.
    pub fn released(&self) -> u64 {
        self.released.max(1)
    }

    pub fn write(&self, fleet: &Path) -> Result<(), InputError> {
        replace(&fleet.join(FILE), &to_json(self), Readers::Anyone)
    }

    pub fn of(&self, id: &str) -> u64 {
        self.controllers.get(id).copied().unwrap_or(0)
    }
}

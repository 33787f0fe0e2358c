//! A controller notes its revocations on its disk, so that a folder which is copied in by hand takes none back.

use super::note::{Note, fleet_of};
use larkspur_files::folder::Links;
use larkspur_mesh::Time;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::Path;

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Noted {
    /// Each that the fleet has gone by, since a rotation gives it another.
    fleets: BTreeSet<String>,
    revoked: BTreeSet<u64>,
}

pub struct RevocationNote {
    note: Note,
    noted: Noted,
    /// The revision whose revocations it has added.
    revision: Option<u64>,
}

impl RevocationNote {
    /// A note that can't be read knows nothing, as a new disk does.
    pub fn read(disk: &Path, links: &Links) -> Self {
        let note = Note::new(disk, "revoked");
        let noted = note.read().ok().and_then(|text| serde_json::from_str::<Noted>(&text).ok());
        Self {
            note,
            noted: noted.filter(|it| it.fleets.contains(&fleet_of(links))).unwrap_or_default(),
            revision: None,
        }
    }

    pub fn revoked(&self) -> &BTreeSet<u64> {
        &self.noted.revoked
    }

    /// Returns a warning if a write has failed.
    pub fn keep(&mut self, now: Time, links: &Links, revision: u64) -> Option<String> {
        if self.revision.replace(revision) != Some(revision) {
            let fleets = &self.noted.fleets | &BTreeSet::from([fleet_of(links)]);
            let noted = Noted { fleets, revoked: &self.noted.revoked | &links.revoked };
            if noted != self.noted {
                self.noted = noted;
                // Most controllers never have any, and need no file.
                if !self.noted.revoked.is_empty() {
                    self.note.set(serde_json::to_string(&self.noted).expect("plain data always encodes"));
                }
            }
        }
        let cause = self.note.advance(now).err()?;
        Some(format!(
            "It can't note its revocations, and would lose them to a folder from an older copy: {cause}"
        ))
    }
}

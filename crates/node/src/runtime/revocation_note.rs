//! A controller notes its revocations on its disk, so that a folder which is copied in by hand takes none back.

use super::note::{Note, fleet_of};
use larkspur_files::folder::Links;
use larkspur_mesh::Time;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::Path;

#[derive(Default, Serialize, Deserialize)]
struct Noted {
    fleet: String,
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
            noted: noted.filter(|it| it.fleet == fleet_of(links)).unwrap_or_default(),
            revision: None,
        }
    }

    pub fn revoked(&self) -> &BTreeSet<u64> {
        &self.noted.revoked
    }

    /// Returns a warning if a write has failed.
    pub fn keep(&mut self, now: Time, links: &Links, revision: u64) -> Option<String> {
        if self.revision.replace(revision) != Some(revision) {
            let (fleet, revoked) = (fleet_of(links), &self.noted.revoked | &links.revoked);
            if !revoked.is_empty() && (&fleet, &revoked) != (&self.noted.fleet, &self.noted.revoked) {
                self.noted = Noted { fleet, revoked };
                self.note.set(serde_json::to_string(&self.noted).expect("plain data always encodes"));
            }
        }
        let cause = self.note.advance(now).err()?;
        Some(format!(
            "It can't note its revocations, and would lose them to a folder from an older copy: {cause}"
        ))
    }
}

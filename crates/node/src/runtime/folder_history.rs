//! The driver's store records which folder has run, and whether it was bypassed. Unlike a note on the controller's disk,
//! that record is proved current, or else its loss tags the switch's sections.

use larkspur_files::codec::{digest, encode_onto};
use larkspur_files::folder::Links;
use larkspur_keeper::FolderRecord;

/// Only an `unbypass` brings a folder that ends the bypass of this earlier revision.
pub fn ends_bypass(links: &Links, revision: u64, bypassed: u64) -> bool {
    revision > bypassed && links.rejoined_at.is_some_and(|at| at > bypassed)
}

/// A rotation replaces the first, and a restored copy of the fleet may replace the second.
fn fleet_of(links: &Links) -> [Option<[u8; 8]>; 2] {
    let keys =
        [Some(links.operator_secret.0.to_vec()), links.authority.map(|it| encode_onto(Vec::new(), &it))];
    keys.map(|key| digest(&key?).first_chunk().copied())
}

pub struct FolderHistory {
    /// As the keeper has it.
    record: FolderRecord,
    /// The revision and the bypass that it was last brought up to date with.
    followed: Option<(u64, bool)>,
}

impl FolderHistory {
    /// The record of another fleet counts for nothing.
    pub fn new(found: FolderRecord, links: &Links) -> Self {
        let is_own =
            found.fleet.into_iter().zip(fleet_of(links)).any(|(then, now)| now.is_some() && then == now);
        Self { record: if is_own { found } else { FolderRecord::default() }, followed: None }
    }

    pub fn is_bypassed(&self, links: &Links, revision: u64) -> bool {
        self.record.is_bypassed && !ends_bypass(links, revision, self.record.revision)
    }

    /// The later revision that has run here, if this one is old.
    pub fn later_than(&self, revision: u64) -> Option<u64> {
        Some(self.record.revision).filter(|&reached| reached > revision)
    }

    /// Returns the record if it may have changed. An old folder changes nothing.
    pub fn follow(&mut self, links: &Links, revision: u64, is_bypassed: bool) -> Option<FolderRecord> {
        let now = Some((revision, is_bypassed));
        if std::mem::replace(&mut self.followed, now) == now || self.later_than(revision).is_some() {
            return None;
        }
        self.record = FolderRecord { fleet: fleet_of(links), revision, is_bypassed };
        Some(self.record)
    }
}

//! Replacing a running controller's two files as one.

use super::{Files, LINKS_FILE, SLICE_FILE};
use crate::codec::{checked, encode_onto, with_checksum};
use crate::durable::sync_entry;
use crate::private_file::read_limited;
use crate::{InFile, Readers, replace};
use larkspur_grid::InputError;
use std::fs;
use std::path::Path;

/// Holds both new files, for as long as only one of them may be in place.
pub const PUSHED_FILE: &str = "pushed.bin";

pub(super) fn read(folder: &Path) -> Option<Files> {
    postcard::from_bytes(checked(&read_limited(&folder.join(PUSHED_FILE)).ok()?)?).ok()
}

/// Ends a [`Files::install`] that was cut short, if there was one.
pub fn finish_install(folder: &Path) -> Result<(), InputError> {
    let path = folder.join(PUSHED_FILE);
    if path.exists() {
        let files = super::Folder::read(folder)?.files();
        replace(&folder.join(LINKS_FILE), &files.links, Readers::Owner)?;
        replace(&folder.join(SLICE_FILE), &files.slice, Readers::Owner)?;
        fs::remove_file(&path).and_then(|()| sync_entry(&path)).in_file(&path)?;
    }
    Ok(())
}

impl Files {
    /// Whatever fails meanwhile, the folder reads as it did or as these. They are on the disk when this returns.
    pub fn install(&self, folder: &Path) -> Result<(), InputError> {
        finish_install(folder)?;
        if read_limited(&folder.join(LINKS_FILE)).is_ok_and(|links| links == self.links) {
            return replace(&folder.join(SLICE_FILE), &self.slice, Readers::Owner);
        }
        replace(&folder.join(PUSHED_FILE), &with_checksum(encode_onto(Vec::new(), self)), Readers::Owner)?;
        finish_install(folder)
    }
}

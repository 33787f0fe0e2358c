//! Writes that outlast a loss of supply.

use crate::InFile;
use larkspur_grid::InputError;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{self, Path};

/// Who may read a file. The umask may narrow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readers {
    Owner,
    Anyone,
}

/// Whatever fails meanwhile, `path` is the old file or the whole new one. The new one is on the disk when this returns.
///
/// Only one program may replace a given file at a time, since its draft has a fixed name: `path` and `.new`.
pub fn replace(path: &Path, bytes: &[u8], readers: Readers) -> Result<(), InputError> {
    let draft = path.with_added_extension("new");
    // One left by a crash is removed, not reused: its mode may have been changed since.
    let _ = fs::remove_file(&draft);
    if let Err(cause) = write_synced(&draft, bytes, readers) {
        let _ = fs::remove_file(&draft);
        return Err(cause).in_file(&draft);
    }
    fs::rename(&draft, path).and_then(|()| sync_entry(path)).in_file(path)
}

/// Makes a folder, and any that are missing above it, for their owner alone. They are on the disk when this returns.
pub fn make_private_folder(path: &Path) -> Result<(), InputError> {
    let make = || match DirBuilder::new().mode(0o700).create(path) {
        Err(_) if path.is_dir() => Ok(()),
        outcome => outcome,
    };
    match (make(), path.parent()) {
        (Err(cause), Some(parent)) if cause.kind() == ErrorKind::NotFound => {
            make_private_folder(parent)?;
            make().in_file(path)?;
        }
        (outcome, _) => outcome.in_file(path)?,
    }
    match sync_entry(path) {
        // Somebody else's folder holds it, which may be passed through and not read.
        Err(cause) if cause.kind() == ErrorKind::PermissionDenied => Ok(()),
        outcome => outcome.in_file(path),
    }
}

fn write_synced(path: &Path, bytes: &[u8], readers: Readers) -> io::Result<()> {
    let mode = match readers {
        Readers::Owner => 0o600,
        Readers::Anyone => 0o666,
    };
    let mut file = File::options().write(true).create_new(true).mode(mode).open(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

/// A name is on the disk only once the folder that holds it has been synced.
pub(crate) fn sync_entry(path: &Path) -> io::Result<()> {
    path::absolute(path)?.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

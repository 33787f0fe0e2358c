//! A folder in memory, for the switchgear pages and the event files.

use crate::error::{Context, Result};
use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

const PREFIX: &str = "larkspur-rig-";
const LOCK_FILE: &str = "lock";
const EVENT_FOLDER: &str = "events";

pub struct Scratch {
    folder: TempDir,
    _locked: File,
}

impl Scratch {
    pub fn create() -> Result<Scratch> {
        let memory = Path::new("/dev/shm");
        let parent = if memory.is_dir() { memory.to_owned() } else { std::env::temp_dir() };
        remove_abandoned(&parent);
        let folder = tempfile::Builder::new()
            .prefix(PREFIX)
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(&parent)
            .about(parent.display())?;
        let path = folder.path().join(LOCK_FILE);
        let mut lock = File::create(&path).about(path.display())?;
        lock.lock().and_then(|()| lock.write_all(b"locked")).about(path.display())?;
        fs::create_dir(folder.path().join(EVENT_FOLDER)).about(folder.path().display())?;
        Ok(Scratch { folder, _locked: lock })
    }

    pub fn page(&self, switch: usize) -> PathBuf {
        self.folder.path().join(switch.to_string())
    }

    pub fn event_folder(&self) -> PathBuf {
        self.folder.path().join(EVENT_FOLDER)
    }

    pub fn events(&self, switch: usize) -> PathBuf {
        self.event_folder().join(switch.to_string())
    }
}

/// A run that was killed leaves its folder, with a lock that was once taken and is now free.
fn remove_abandoned(parent: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        let path = entry.path().join(LOCK_FILE);
        if entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes())
            && fs::symlink_metadata(&path).is_ok_and(|lock| lock.is_file() && lock.len() > 0)
            && File::open(&path).is_ok_and(|lock| lock.try_lock().is_ok())
        {
            let _ = fs::remove_dir_all(entry.path());
        }
    }
}

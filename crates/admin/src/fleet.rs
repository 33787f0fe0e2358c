//! A fleet's directory, which one command at a time reads, changes and pushes.

use crate::Error;
use larkspur_files::InFile;
use larkspur_files::make_private_folder;
use std::fs::File;
use std::path::{Path, PathBuf};

/// Keeps every other provisioning, push, bypass, change of keys or run out until it is dropped.
///
/// A command takes it before it reads anything that it may write back, and keeps it until its push is over.
pub struct Fleet {
    path: PathBuf,
    lock: File,
}

impl Fleet {
    pub fn lock(path: &Path) -> Result<Self, Error> {
        let directory = File::open(path).in_file(path)?;
        let busy = "it is in use by a provisioning, a bypass, a change of keys or a run; try again once that has ended";
        directory.try_lock().map_err(|_| Error::file(path, busy))?;
        Ok(Self { path: path.to_owned(), lock: directory })
    }

    /// Makes the directory if it is missing.
    pub fn make_and_lock(path: &Path) -> Result<Self, Error> {
        make_private_folder(path)?;
        Self::lock(path)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Fleet {
    /// Closing is not enough while another thread is starting a program, which has a copy of the descriptor until then.
    fn drop(&mut self) {
        _ = self.lock.unlock();
    }
}

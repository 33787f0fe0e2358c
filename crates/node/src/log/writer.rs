//! Appending to one log: a record is written, then synced, and only then counted.

use super::directory::{Directory, set_aside};
use super::ring::{self, Damage, Record};
use super::syncer::Syncer;
use crate::Error;
use crate::port::DiskFault;
use larkspur_grid::Key;
use larkspur_mesh::Time;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

pub struct Log<R> {
    directory: Directory,
    path: PathBuf,
    owner: Key,
    /// None while it can't be opened. Each append tries again.
    file: Option<File>,
    synced_records: u64,
    append: Append<R>,
    failing: bool,
    /// What the file held, if it could not be opened at the start.
    pub read_late: Option<Vec<R>>,
}

enum Append<R> {
    None,
    Due(R, Time),
    Syncing(R),
    Over(R, io::Result<()>),
}

impl<R: Record> Log<R> {
    /// Returns the `newest` records too. A corrupt or unreadable file is set aside, with a warning, and the log starts
    /// empty.
    pub fn open(
        directory: &Directory,
        owner: Key,
        newest: usize,
        warnings: &mut Vec<String>,
    ) -> Result<(Self, Vec<R>), Error> {
        let (path, directory) = (directory.path().join(R::FILE), directory.clone());
        let mut log = Self {
            directory,
            path,
            owner,
            file: None,
            synced_records: 0,
            append: Append::None,
            failing: false,
            read_late: None,
        };
        match log.recover(newest, warnings) {
            Ok(records) => Ok((log, records)),
            // It is another program's, so it is neither overwritten nor ignored.
            Err(damage @ (Damage::OtherFormat(_) | Damage::InUse)) => Err(Error::file(&log.path, damage)),
            Err(damage) => {
                warnings.push(log.about(damage));
                Ok((log, Vec::new()))
            }
        }
    }

    fn scan(&self, newest: usize) -> Result<(File, ring::Contents<R>), Damage> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(&self.path);
        let file = file.map_err(|cause| {
            // Want of room or of descriptors is no fault of the file's.
            let is_the_file = matches!(cause.kind(), ErrorKind::PermissionDenied | ErrorKind::IsADirectory)
                || cause.raw_os_error() == Some(libc::EIO);
            if is_the_file && self.path.exists() { Damage::Unreadable(cause) } else { cause.into() }
        })?;
        let contents = ring::scan(&file, self.owner, newest)?;
        Ok((file, contents))
    }

    fn recover(&mut self, newest: usize, warnings: &mut Vec<String>) -> Result<Vec<R>, Damage> {
        self.directory.claim()?;
        R::upgrade(&self.path, self.owner)?;
        let (file, contents) = match self.scan(newest) {
            Err(damage @ (Damage::Corrupt(_) | Damage::Unreadable(_))) => {
                let aside = set_aside(&self.path)?;
                warnings.push(
                    self.about(format!("{damage}; starting empty, and keeping it as {}", aside.display())),
                );
                self.scan(newest)?
            }
            scanned => scanned?,
        };
        if contents.torn {
            warnings.push(self.about("its last write is unfinished or corrupt, and is ignored"));
        }
        // The last life may have died before a sync, and a new file's name must last as long as its records.
        file.sync_data()?;
        self.directory.sync()?;
        (self.file, self.synced_records) = (Some(file), contents.next_number);
        Ok(contents.records)
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.append, Append::None)
    }

    pub fn is_syncing(&self) -> bool {
        matches!(self.append, Append::Syncing(_))
    }

    /// The last append failed.
    pub fn is_failing(&self) -> bool {
        self.failing
    }

    /// The record is written by the first [`Log::advance`] at or after `due`.
    pub fn append(&mut self, record: R, due: Time) {
        assert!(self.is_idle(), "one append at a time");
        self.append = Append::Due(record, due);
    }

    pub fn next_wake(&self) -> Option<Time> {
        match self.append {
            Append::Due(_, due) => Some(due),
            Append::Over(..) => Some(Time(0)),
            Append::None | Append::Syncing(_) => None,
        }
    }

    pub fn owns(&self, file: RawFd) -> bool {
        self.file.as_ref().is_some_and(|own| own.as_raw_fd() == file)
    }

    pub fn handle_sync(&mut self, outcome: io::Result<()>) {
        if let Append::Syncing(record) = self.append {
            self.append = Append::Over(record, outcome);
        }
    }

    /// Returns a record whose append is over, and whether it is on the disk.
    pub fn advance(
        &mut self,
        now: Time,
        fault: DiskFault,
        syncer: Option<&Syncer>,
        warnings: &mut Vec<String>,
    ) -> Option<(R, bool)> {
        if let Append::Due(record, due) = self.append
            && due <= now
        {
            self.append = match self.write(&record, fault, warnings) {
                Ok(file) if syncer.is_some_and(|syncer| syncer.start(file)) => Append::Syncing(record),
                written => Append::Over(record, written.and_then(File::sync_data)),
            };
        }
        let Append::Over(record, outcome) = &self.append else { return None };
        let (record, synced) = (*record, outcome.is_ok());
        match outcome {
            Ok(()) => self.synced_records += 1,
            Err(cause) if !self.failing => warnings.push(self.about(cause)),
            Err(_) => {}
        }
        (self.append, self.failing) = (Append::None, !synced);
        Some((record, synced))
    }

    fn write(&mut self, record: &R, fault: DiskFault, warnings: &mut Vec<String>) -> io::Result<&File> {
        if fault.full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if self.file.is_none() {
            self.read_late = Some(self.recover(usize::MAX, warnings).map_err(io::Error::other)?);
        }
        let file = self.file.as_ref().expect("it has just been opened");
        ring::write(file, self.owner, self.synced_records, record)?;
        Ok(file)
    }

    /// At most the `newest` records that have been synced, oldest first.
    pub fn read(&self, newest: usize) -> Result<Vec<R>, String> {
        let file = self.file.as_ref().ok_or_else(|| self.about("it can't be opened"))?;
        let mut contents = ring::scan(file, self.owner, newest + 1).map_err(|damage| self.about(damage))?;
        if contents.next_number > self.synced_records {
            contents.records.pop();
        }
        Ok(contents.records.split_off(contents.records.len().saturating_sub(newest)))
    }

    fn about(&self, cause: impl std::fmt::Display) -> String {
        Error::file(&self.path, cause).to_string()
    }
}

//! What controllers tell a test bench. They append to a file, best kept in memory (tmpfs).
//!
//! A batch is one `write`, made before the datagrams and commands that follow from it. So it outlives a SIGKILL,
//! it is never dropped for want of buffer space, and the file's order respects cause and effect.

use crate::Error;
use crate::error::InFile;
use larkspur_files::codec::{checked, encode_onto, with_checksum};
use larkspur_grid::Key;
use larkspur_mesh::{Entry, Incarnation, Order, OrderId, Refusal};
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Report {
    /// The first report of each life.
    Started {
        life: Incarnation,
        listen: SocketAddr,
    },
    /// The newest operation read back from the log at the start.
    Recovered(Option<Entry>),
    Ready,
    View(Key, Entry),
    Unsure(Key),
    /// The log's sync of this operation has returned.
    Synced(Entry),
    Ack(Entry),
    Located(Key),
    Cleared(Key),
    Refused(Vec<Key>, Refusal),
    Served(OrderId, Result<(), Refusal>),
    Mark(String),
    Sensor(String),
    Warning(String),
    /// The controller is about to act on an order, whoever gave it, which was first asked at most this long ago.
    Taken(OrderId, Order, Duration),
    /// What it has stored in the switchgear's page.
    Watermark(u64),
    /// Since its last step it has waited this long for a core.
    Starved(Duration),
    /// It has started on this revision of the grid, or has taken it.
    Provisioned(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub by: Key,
    /// Microseconds on CLOCK_MONOTONIC, read just before the write.
    pub at_us: u64,
    pub reports: Vec<Report>,
}

pub struct EventWriter {
    file: File,
    path: PathBuf,
}

impl EventWriter {
    pub fn open(path: &Path) -> Result<Self, Error> {
        let file = File::options().append(true).create(true).open(path).in_file(path)?;
        Ok(Self { file, path: path.to_owned() })
    }

    pub fn write(&mut self, batch: &Batch) -> Result<(), Error> {
        // A zero on both sides: a write cut short by SIGKILL then spoils no other batch.
        let mut frame = vec![0];
        frame.extend(cobs::encode_vec(&with_checksum(encode_onto(Vec::new(), batch))));
        frame.push(0);
        self.file.write_all(&frame).in_file(&self.path)
    }
}

/// Follows the file, and gives the space of what it has read back to the system. It keeps no file open, so
/// each of a large fleet can have one.
pub struct EventReader {
    path: PathBuf,
    unfinished: Vec<u8>,
    read_bytes: u64,
    freed_bytes: u64,
    torn: u64,
}

const CHUNK_BYTES: usize = 1 << 13;
const PAGE_BYTES: u64 = 1 << 12;

impl EventReader {
    /// Makes the file, empty.
    pub fn create(path: &Path) -> Result<Self, Error> {
        File::create(path).in_file(path)?;
        Ok(Self { path: path.to_owned(), unfinished: Vec::new(), read_bytes: 0, freed_bytes: 0, torn: 0 })
    }

    /// Hands over every batch written so far, in the file's order. It never waits.
    pub fn poll(&mut self, mut each: impl FnMut(Batch)) -> Result<(), Error> {
        let file = File::options().read(true).write(true).open(&self.path).in_file(&self.path)?;
        let mut chunk = [0; CHUNK_BYTES];
        loop {
            let read = file.read_at(&mut chunk, self.read_bytes).in_file(&self.path)?;
            self.unfinished.extend(&chunk[..read]);
            self.read_bytes += read as u64;
            let whole = self.unfinished.iter().rposition(|&byte| byte == 0).unwrap_or(0);
            for frame in
                self.unfinished[..whole].split_mut(|&byte| byte == 0).filter(|frame| !frame.is_empty())
            {
                match decode(frame) {
                    Some(batch) => each(batch),
                    None => self.torn += 1,
                }
            }
            self.unfinished.drain(..whole);
            if read < CHUNK_BYTES {
                self.free_what_was_read(&file);
                return Ok(());
            }
        }
    }

    /// How many batches were cut short by their writer's death. Nothing that followed from one was ever done.
    pub fn torn(&self) -> u64 {
        self.torn
    }

    fn free_what_was_read(&mut self, file: &File) {
        let whole_pages = self.read_bytes / PAGE_BYTES * PAGE_BYTES;
        if std::mem::replace(&mut self.freed_bytes, whole_pages) < whole_pages {
            // A file system that can't punch holes only uses more space.
            let _ = fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, whole_pages);
        }
    }
}

fn decode(frame: &mut [u8]) -> Option<Batch> {
    let length = cobs::decode_in_place(frame).ok()?;
    postcard::from_bytes(checked(&frame[..length])?).ok()
}

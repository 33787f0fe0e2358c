//! The events log: verdicts, advice, orders, holds and tags. Nothing waits for it, and no decision rests on it.

use super::passenger::{Passenger, Platform};
use super::ring::{Contents, Record};
use super::{Bell, Directory, Haste, Log, RETRY_GAP, former};
use crate::Error;
use crate::port::DiskFault;
use larkspur_grid::Key;
use larkspur_mesh::Time;
use larkspur_operator::{Happening, Standing, What};
use std::fs::File;
use std::time::Duration;

/// While the disk fails, this many wait in memory.
const MOST_UNWRITTEN: usize = 256;

impl Record for Happening {
    const FILE: &str = "events.log";
    const FORMAT: u8 = 2;
    const SLOTS: u64 = 2048;
    const SLOT_BYTES: usize = 512;
    const IS_AWAITED: bool = false;

    fn scan_former(file: &File, owner: Key) -> Option<Contents<Self>> {
        former::happenings(file, owner)
    }
}

pub struct HappeningLog {
    log: Log<Happening>,
    /// The first may be on its way to the disk.
    pub unwritten: Platform,
    standing: Standing,
}

impl HappeningLog {
    /// `passengers` are those that the other logs have.
    pub fn open(
        directory: &Directory,
        owner: Key,
        bell: Option<Bell>,
        passengers: &[Passenger],
    ) -> Result<Self, Error> {
        let (mut log, earlier) = Log::<Happening>::open(directory, owner, 1, bell)?;
        // A start may have no event to log, and a sound log then costs it no sync.
        log.sync_past();
        if log.has_been_damaged() {
            log.begin(None, Time(0));
        }
        // A log that can't be read for now may well have them.
        let unwritten = Platform::new(earlier.last(), if log.is_read() { passengers } else { &[] });
        let standing = unwritten.events().last().or(earlier.last()).map(|it| it.standing).unwrap_or_default();
        Ok(Self { log, unwritten, standing })
    }

    pub fn standing(&self) -> Standing {
        self.standing
    }

    pub fn stand(&mut self, at_us: u64, standing: Standing, has_watched: bool) {
        if std::mem::replace(&mut self.standing, standing) != standing {
            self.push(at_us, if has_watched { What::Changed } else { What::Found });
        }
    }

    pub fn push(&mut self, at_us: u64, what: What) {
        let is_full = self.unwritten.events().len() >= MOST_UNWRITTEN;
        let what = match is_full.then(|| self.unwritten.pop_newest()).flatten().map(|last| last.what) {
            None => what,
            Some(What::Lost(count)) => What::Lost(count.saturating_add(1)),
            Some(_) => What::Lost(2),
        };
        self.unwritten.push(Happening { at_us, standing: self.standing, what });
    }

    pub fn advance(&mut self, now: Time, fault: DiskFault, warnings: &mut Vec<String>) {
        loop {
            // A job that is under way may yet leave its event unsynced.
            if self.log.is_idle() && self.unwritten.take_sync_due() {
                self.log.hasten();
            }
            if self.log.is_idle()
                && let Some((next, is_carried)) = self.unwritten.begin_write()
            {
                let due = if self.log.is_failing() { now + RETRY_GAP } else { now };
                self.log.begin_with(
                    if is_carried { Haste::Soon } else { Haste::AtOnce },
                    Some(next),
                    due + fault.delay,
                );
            }
            let Some(ended) = self.log.advance(now, fault, warnings) else { return };
            self.log.take_read_late();
            if ended.is_synced && ended.record.is_some() {
                self.unwritten.note_written();
            }
        }
    }

    /// Whether [`HappeningLog::read`] would not wait for the disk. If it would, the records are being fetched.
    pub fn is_at_hand(&mut self) -> bool {
        self.log.fetch(Happening::SLOTS as usize)
    }

    /// Oldest first, with those that the disk has yet to take. If the file can't be read, it also says why.
    pub fn read(&mut self) -> (Vec<Happening>, Option<String>) {
        let written = self.log.read(Happening::SLOTS as usize);
        (written.iter().flatten().chain(self.unwritten.events()).copied().collect(), written.err())
    }

    pub fn loss(&self, span: Duration) -> Option<String> {
        self.log.loss(span)
    }

    pub fn has_unwritten(&self) -> bool {
        self.unwritten.events().next().is_some()
    }

    pub fn next_wake(&self) -> Option<Time> {
        self.log.next_wake()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::FileExt;

    #[test]
    fn a_full_disk_loses_only_what_memory_cannot_hold_and_says_how_much() {
        let (folder, owner) = (tempfile::tempdir().unwrap(), Key::of("T"));
        let open = || HappeningLog::open(&Directory::new(folder.path()), owner, None, &[]).unwrap();
        let (mut log, held) = (open(), Standing { held: true, ..Standing::default() });
        for at_us in 0..299 {
            log.push(at_us, What::Located(owner));
            log.advance(Time(0), DiskFault { full: true, ..DiskFault::default() }, &mut Vec::new());
        }
        log.stand(299, held, true);
        log.advance(Time(0) + RETRY_GAP, DiskFault::default(), &mut Vec::new());
        drop(log);
        let (all, trouble) = open().read();
        assert!(all.iter().map(|it| it.at_us).eq((0..255).chain([299])));
        assert_eq!((all[255].what, open().standing(), trouble), (What::Lost(45), held, None));
    }

    #[test]
    fn a_log_that_has_rotted_gives_its_sound_records_before_any_new_event() {
        for is_rotten_at_start in [false, true] {
            let (folder, owner) = (tempfile::tempdir().unwrap(), Key::of("T"));
            let open = || HappeningLog::open(&Directory::new(folder.path()), owner, None, &[]).unwrap();
            let path = folder.path().join(Happening::FILE);
            let rot = || File::options().write(true).open(&path).unwrap().write_all_at(b"rot", 20).unwrap();
            let mut log = open();
            (0..3).for_each(|at_us| log.push(at_us, What::Located(owner)));
            log.advance(Time(0), DiskFault::default(), &mut Vec::new());
            drop(log);
            is_rotten_at_start.then(rot);
            let mut log = open();
            log.advance(Time(0), DiskFault::default(), &mut Vec::new());
            assert_eq!(path.with_extension("corrupt").exists(), is_rotten_at_start);
            (!is_rotten_at_start).then(rot);
            assert!(log.is_at_hand() || log.is_at_hand());
            let (sound, trouble) = log.read();
            assert_eq!((Vec::from_iter(sound.iter().map(|it| it.at_us)), trouble), (vec![1, 2], None));
            assert!(log.loss(Duration::from_secs(60)).is_some());
        }
    }
}

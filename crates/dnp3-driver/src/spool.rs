//! The relay's last events and the gaps between them, numbered and kept on disk.

use larkspur_dnp3::{Flags, Measurement, Stamp, Time, Value};
use larkspur_driver::{Change, Entry, Failure, Mark, Meanings};
use larkspur_files::{Readers, notice, random, replace};
use larkspur_grid::{InputError, json};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::fs::File;
use std::path::Path;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;

/// Format 1 lacks only what was dropped.
const FORMAT: u32 = 2;
const MAX_MIB: u64 = 1;
/// More than one fragment holds, so that every event that the relay may repeat is known.
const KEPT: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    format: u32,
    /// The newest record's number.
    newest: u32,
    /// Oldest first.
    records: VecDeque<Record>,
    /// The last of each kind among the events that made room. One that was never played may be a person's act.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    dropped: Vec<Dropped>,
    /// The number of the last gap that lost events, among the records that made room.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    dropped_loss: Option<u32>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Dropped {
    number: u32,
    index: u16,
    is_on: bool,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Record {
    Event {
        index: u16,
        is_on: bool,
        ms: u64,
    },
    /// Its `token` tells it from a gap that has the same number in another spool.
    Gap {
        cause: String,
        token: u32,
        /// No event was lost in it.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_only_misdated: bool,
    },
}

impl Record {
    fn stamp(&self) -> Time {
        match *self {
            Record::Event { ms, .. } => time(Stamp(ms)),
            Record::Gap { token, .. } => Time(token.into()),
        }
    }
}

pub fn time(stamp: Stamp) -> Time {
    Time(stamp.0.saturating_mul(1000))
}

/// What a gap puts in doubt.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Doubt {
    None,
    Dates,
    Events,
}

pub struct Spool {
    contents: Contents,
    /// The newest record that is on disk.
    saved: u32,
    /// The newest that was there when it was opened.
    found: u32,
    /// The worst gap since a mark was last given out. Another like it would tell nothing, and only wear the disk.
    doubt: Doubt,
    /// None in a check of a switch that has no state folder here.
    writer: Option<Writer>,
}

/// A thread of its own, so that a slow disk holds up no poll.
struct Writer {
    _lock: File,
    to_disk: Sender<Contents>,
    from_disk: Receiver<Result<u32, InputError>>,
    is_busy: bool,
}

impl Spool {
    /// It saves nothing.
    pub fn in_memory() -> Spool {
        let contents = Contents {
            format: FORMAT,
            newest: 0,
            records: VecDeque::new(),
            dropped: Vec::new(),
            dropped_loss: None,
        };
        let mut spool = Spool { contents, saved: 0, found: 0, doubt: Doubt::None, writer: None };
        spool.add_gap("the driver has no record of its earlier events".into());
        spool
    }

    /// A file that is lost or damaged costs a gap, and nothing else.
    pub fn open(folder: &Path) -> Result<Spool, InputError> {
        let error = |cause: String| InputError::new("", cause).in_file(folder);
        let _lock = File::create(folder.join("events.lock")).map_err(|cause| error(cause.to_string()))?;
        _lock.try_lock().map_err(|_| error("another driver is using it".into()))?;
        let (path, mut spool) = (folder.join("events.json"), Spool::in_memory());
        match path.exists().then(|| json::read::<Contents>(&path, MAX_MIB)) {
            Some(Ok(contents)) if (1..=FORMAT).contains(&contents.format) && !contents.records.is_empty() => {
                spool = Spool {
                    saved: contents.newest,
                    found: contents.newest,
                    contents,
                    doubt: Doubt::None,
                    writer: None,
                };
            }
            Some(_) => notice!("{} can't be read, so the relay's events are taken up anew", path.display()),
            None => {}
        }
        let ((to_disk, work), (done, from_disk)) = (channel::<Contents>(), channel());
        std::thread::spawn(move || {
            work.into_iter().try_for_each(|contents| {
                let bytes = serde_json::to_vec(&contents).expect("plain data always encodes");
                done.send(replace(&path, &bytes, Readers::Owner).map(|()| contents.newest))
            })
        });
        Ok(Spool { writer: Some(Writer { _lock, to_disk, from_disk, is_busy: false }), ..spool })
    }

    pub fn is_on_disk(&self) -> bool {
        self.writer.is_some()
    }

    pub fn add_event(&mut self, index: u16, is_on: bool, stamp: Stamp) {
        self.add(Record::Event { index, is_on, ms: stamp.0 });
    }

    pub fn add_gap(&mut self, cause: String) {
        self.begin_gap(cause, Doubt::Events);
    }

    /// Every event is there, but their stamps can't be compared across it.
    pub fn add_gap_in_dates(&mut self, cause: String) {
        self.begin_gap(cause, Doubt::Dates);
    }

    fn begin_gap(&mut self, cause: String, doubt: Doubt) {
        if doubt > self.doubt {
            self.doubt = doubt;
            let is_only_misdated = doubt == Doubt::Dates;
            self.add(Record::Gap { cause, token: random::number() as u32, is_only_misdated });
        }
    }

    fn add(&mut self, record: Record) {
        let Contents { format, newest, records, dropped, dropped_loss } = &mut self.contents;
        *newest = newest.wrapping_add(1);
        records.push_back(record);
        *format = FORMAT;
        while records.len() > KEPT {
            let oldest = records.pop_front();
            let number = newest.wrapping_sub(records.len() as u32);
            match oldest {
                Some(Record::Event { index, is_on, .. }) => {
                    dropped.retain(|earlier| (earlier.index, earlier.is_on) != (index, is_on));
                    dropped.push(Dropped { number, index, is_on });
                }
                Some(Record::Gap { is_only_misdated: false, .. }) => *dropped_loss = Some(number),
                _ => {}
            }
        }
    }

    /// Waits for each write for no longer than `patience`. Returns whether every record is on disk.
    pub fn save(&mut self, patience: Duration) -> Result<bool, InputError> {
        let Some(writer) = &mut self.writer else { return Ok(false) };
        while self.saved != self.contents.newest {
            if !std::mem::replace(&mut writer.is_busy, true) {
                writer.to_disk.send(self.contents.clone()).expect("the thread outlasts its sender");
            }
            match writer.from_disk.recv_timeout(patience) {
                Ok(written) => {
                    writer.is_busy = false;
                    self.saved = written?;
                }
                Err(RecvTimeoutError::Timeout) => return Ok(false),
                Err(RecvTimeoutError::Disconnected) => panic!("the thread that saves has ended"),
            }
        }
        Ok(true)
    }

    /// The relay sends again those whose confirm it never had.
    pub fn events(&self) -> Vec<Measurement> {
        let event = |record: &Record| match *record {
            Record::Event { index, is_on, ms } => Some(Measurement {
                index,
                value: Value::Binary(is_on),
                flags: Flags::ONLINE,
                stamp: Some(Stamp(ms)),
            }),
            Record::Gap { .. } => None,
        };
        self.contents.records.iter().filter_map(event).collect()
    }

    pub fn mark(&mut self) -> Mark {
        self.doubt = Doubt::None;
        let newest = self.contents.records.back().expect("it begins with a gap");
        Mark { number: self.contents.newest, stamp: newest.stamp() }
    }

    fn place_of(&self, number: u32) -> Option<usize> {
        let Contents { newest, records, .. } = &self.contents;
        (records.len() - 1).checked_sub(newest.wrapping_sub(number) as usize)
    }

    fn find(&self, mark: Mark) -> Option<usize> {
        self.place_of(mark.number).filter(|&place| self.contents.records[place].stamp() == mark.stamp)
    }

    /// All that may have come after the mark, across any gap. A start stands for events that may have been lost.
    pub fn changes_after(&self, mark: Mark, meanings: &Meanings) -> Vec<Change> {
        // An earlier run may have played further than it had saved.
        let was_unsaved = (1..KEPT).contains(&(mark.number.wrapping_sub(self.found) as usize));
        let place = self.find(mark).or(self.place_of(self.found).filter(|_| was_unsaved));
        let change = |record: &Record| match *record {
            Record::Event { index, is_on, .. } => meanings.change(index.into(), is_on),
            Record::Gap { is_only_misdated, .. } => (!is_only_misdated).then_some(Change::Start),
        };
        let kept = self.contents.records.range(place.map_or(0, |place| place + 1)..).filter_map(change);
        let age = |number: u32| self.contents.newest.wrapping_sub(number);
        let dropped = self.contents.dropped.iter();
        let is_unplayed = |number: u32| place.is_none() && age(number) < age(mark.number);
        let unplayed = dropped.filter(|it| is_unplayed(it.number));
        let unplayed = unplayed.filter_map(|it| meanings.change(it.index.into(), it.is_on));
        let loss = self.contents.dropped_loss.is_some_and(is_unplayed).then_some(Change::Start);
        loss.into_iter().chain(unplayed).chain(kept).collect()
    }

    pub fn entries_after(&self, mark: Mark, meanings: &Meanings) -> Result<Vec<Entry>, Failure> {
        let Some(place) = self.find(mark) else {
            return Err(Failure::Gap("the driver no longer has the last event that it played".into()));
        };
        let mut entries = Vec::new();
        for record in self.contents.records.range(place + 1..) {
            match record {
                Record::Gap { cause, .. } => return Err(Failure::Gap(cause.clone())),
                &Record::Event { index, is_on, .. } => {
                    let change = meanings.change(index.into(), is_on);
                    entries.extend(change.map(|change| Entry { stamp: record.stamp(), change }));
                }
            }
        }
        Ok(entries)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_whole_after(spool: &Spool, mark: Mark) -> bool {
        spool.entries_after(mark, &Meanings::default()).is_ok()
    }

    #[test]
    fn events_and_gaps_outlast_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let mut spool = Spool::open(folder.path()).unwrap();
        let before_gap = spool.mark();
        spool.add_gap("overflow".into());
        let after_gap = spool.mark();
        spool.add_event(3, true, Stamp(7));
        assert!(spool.save(Duration::MAX).unwrap() && Spool::open(folder.path()).is_err());
        let events = spool.events();
        drop(spool);
        let spool = Spool::open(folder.path()).unwrap();
        assert!(
            spool.events() == events
                && is_whole_after(&spool, after_gap)
                && !is_whole_after(&spool, before_gap)
        );
    }

    #[test]
    fn only_a_gap_that_may_have_lost_events_is_salvaged_as_a_start() {
        let mut spool = Spool::in_memory();
        let mark = spool.mark();
        spool.add_gap_in_dates("step".into());
        assert!(!is_whole_after(&spool, mark) && spool.changes_after(mark, &Meanings::default()).is_empty());
        spool.add_gap("overflow".into());
        assert_eq!(spool.changes_after(mark, &Meanings::default()), [Change::Start]);
        let after_loss = spool.mark();
        (0..2 * KEPT).for_each(|_| spool.add_event(3, true, Stamp(7)));
        assert_eq!(spool.changes_after(mark, &Meanings::default()), [Change::Start]);
        assert_eq!(spool.changes_after(after_loss, &Meanings::default()), []);
    }

    #[test]
    fn a_file_of_format_1_is_read_whole() {
        let folder = tempfile::tempdir().unwrap();
        let text = r#"{"format":1,"newest":9,"records":[{"event":{"index":3,"is_on":true,"ms":7}}]}"#;
        std::fs::write(folder.path().join("events.json"), text).unwrap();
        assert!(is_whole_after(&Spool::open(folder.path()).unwrap(), Mark { number: 9, stamp: Time(7000) }));
    }

    #[test]
    fn a_full_file_of_format_1_notes_the_first_event_that_it_drops() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("events.json");
        let file_of = |count: usize| {
            let records = vec![r#"{"event":{"index":3,"is_on":true,"ms":7}}"#; count].join(",");
            format!(r#"{{"format":1,"newest":{count},"records":[{records}]}}"#)
        };
        std::fs::write(&path, file_of(KEPT)).unwrap();
        let after_adding = |count: usize| {
            let mut spool = Spool::open(folder.path()).unwrap();
            (0..count).for_each(|_| spool.add_event(3, true, Stamp(7)));
            assert!(spool.save(Duration::MAX).unwrap());
            std::fs::read_to_string(&path).unwrap()
        };
        let raised: Contents = serde_json::from_str(&after_adding(1)).unwrap();
        assert_eq!((raised.format, raised.records.len(), raised.dropped.len()), (FORMAT, KEPT, 1));
    }

    #[test]
    fn a_write_that_has_failed_is_made_again_and_not_awaited() {
        let folder = tempfile::tempdir().unwrap();
        let mut spool = Spool::open(folder.path()).unwrap();
        folder.close().unwrap();
        for _ in 0..2 {
            assert!(spool.save(Duration::from_secs(30)).is_err());
        }
    }

    #[test]
    fn a_damaged_file_is_a_gap_though_the_numbers_agree() {
        let folder = tempfile::tempdir().unwrap();
        let mark = Spool::open(folder.path()).unwrap().mark();
        std::fs::write(folder.path().join("events.json"), "{").unwrap();
        let mut spool = Spool::open(folder.path()).unwrap();
        assert!(spool.mark().number == mark.number && !is_whole_after(&spool, mark));
    }

    #[test]
    fn a_place_that_was_played_but_not_saved_is_found_once_the_relay_repeats_it() {
        let (mut first, mut second) = (Spool::in_memory(), Spool::in_memory());
        first.add_event(3, true, Stamp(7));
        assert!(!is_whole_after(&second, first.mark()));
        second.add_event(3, true, Stamp(7));
        assert!(is_whole_after(&second, first.mark()));
    }

    #[test]
    fn a_place_that_has_been_dropped_is_a_gap() {
        let mut spool = Spool::in_memory();
        let mark = spool.mark();
        for count in 1..=KEPT {
            spool.add_event(3, count % 2 == 0, Stamp(7));
            assert_eq!(is_whole_after(&spool, mark), count < KEPT);
        }
    }
}

//! The file that keeps the events, and each named master's place among them, across restarts.
//!
//! A line is a checksum, a space and some JSON. Lines are only added, until the file is written afresh.
//! A file can't show that it has lost its end, so the count of its events is kept in another beside it.

use crate::Error;
use crate::events::{EVENTS_KEPT, Event, EventNumber};
use jiff::Timestamp;
use larkspur_files::codec::digest;
use larkspur_files::{InFile, Readers, file_error, notice, replace};
use larkspur_grid::{InputError, Label};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::fs::{File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;
use tokio::sync::mpsc::UnboundedSender;

const FORMAT: u32 = 1;
const COUNT_EXTENSION: &str = "count";
const MOST_LINES_ADDED: usize = 4 * EVENTS_KEPT;
const TRY_AGAIN_EVERY: Duration = Duration::from_secs(1);

/// The first line. The protocols' points differ, so one can't serve the other's events.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct Heading {
    gateway_events: u32,
    protocol: String,
    source: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    Event(EventNumber, Event),
    /// This master has acknowledged every event before that one.
    Place(Label, EventNumber),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Contents {
    /// Oldest first, and fewer than twice [`EVENTS_KEPT`].
    pub events: VecDeque<(EventNumber, Event)>,
    pub places: BTreeMap<Label, EventNumber>,
    /// The number of the next event.
    pub next: EventNumber,
}

impl Contents {
    /// Some event is missing between two others, and no later one tells of a loss.
    fn has_untold_gap(&self) -> bool {
        let pairs = self.events.iter().zip(self.events.iter().skip(1));
        let mut since_loss = pairs.rev().take_while(|(_, (_, later))| !matches!(later, Event::Loss { .. }));
        since_loss.any(|((earlier, _), (later, _))| earlier + 1 != *later)
    }

    pub fn add(&mut self, entry: Entry) {
        match entry {
            Entry::Event(number, event) => {
                self.events.push_back((number, event));
                self.next = self.next.max(number + 1);
                if self.events.len() == 2 * EVENTS_KEPT {
                    self.events.pop_front();
                }
            }
            Entry::Place(master, place) => {
                self.places.insert(master, place);
                self.next = self.next.max(place);
            }
        }
    }
}

pub struct EventFile {
    path: PathBuf,
    heading: Heading,
    contents: Contents,
    /// Since the file was written afresh. None while it may differ from `contents`, or end in half a line.
    lines_added: Option<usize>,
    /// Of the file, as it was last written.
    length: usize,
    /// While this is open, no other gateway uses the file.
    _in_use: File,
}

impl EventFile {
    /// A file that has never been written has no events. One that is not this gateway's is refused, and left alone.
    pub fn open(path: &Path, protocol: &str, source: &str) -> Result<Self, Error> {
        let refuse = |why: &str| Error::from(file_error(path, format!("{why}; name another with --events")));
        let lock_path = path.with_added_extension("lock");
        let lock = File::create(&lock_path).in_file(&lock_path)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(refuse("has a running gateway's events")),
            Err(TryLockError::Error(cause)) => return Err(file_error(&lock_path, cause).into()),
        }
        let bytes = read_if_any(path)?;
        let heading = Heading { gateway_events: FORMAT, protocol: protocol.into(), source: source.into() };
        let count =
            decode::<(Heading, EventNumber)>(&read_if_any(&path.with_added_extension(COUNT_EXTENSION))?);
        let count = count.filter(|(found, _)| *found == heading).map(|(_, count)| count);
        match bytes.split_inclusive(|&byte| byte == b'\n').next().map(decode::<Heading>) {
            None => {}
            Some(Some(found)) if found == heading => {}
            Some(Some(Heading { gateway_events: FORMAT, protocol, source })) => {
                return Err(refuse(&format!("has the events of {source:?} for {protocol}")));
            }
            // The count shows whose file it is.
            Some(None) if count.is_some() => {}
            Some(_) => return Err(refuse("doesn't begin as this release's file of events does")),
        }
        let (mut contents, mut is_damaged) = (Contents::default(), false);
        for line in bytes.split_inclusive(|&byte| byte == b'\n') {
            match decode(line) {
                Some(entry) => contents.add(entry),
                None => is_damaged |= decode::<Heading>(line).is_none(),
            }
        }
        let written = count.unwrap_or(0);
        if is_damaged || contents.has_untold_gap() || contents.next < written {
            notice!(
                "{}: it is damaged or cut short. The masters are told that events are lost.",
                path.display()
            );
            contents.next = contents.next.max(written);
            contents.add(Entry::Event(contents.next, Event::Loss { at: Timestamp::now() }));
        }
        Ok(Self { path: path.into(), heading, contents, lines_added: None, length: 0, _in_use: lock })
    }

    pub fn contents(&self) -> &Contents {
        &self.contents
    }

    /// Writes what it is sent on a thread of its own, so that a slow disk holds up no poll and no command. After
    /// each try, `tried` is given the number of the next event.
    pub fn start_writing(self, tried: UnboundedSender<EventNumber>) -> mpsc::Sender<Vec<Entry>> {
        let (sender, entries) = mpsc::channel();
        std::thread::spawn(move || self.keep_writing(&entries, &tried));
        sender
    }

    fn keep_writing(mut self, entries: &Receiver<Vec<Entry>>, tried: &UnboundedSender<EventNumber>) {
        let mut is_failing = false;
        loop {
            let first = match entries.recv_timeout(TRY_AGAIN_EVERY) {
                Ok(first) => first,
                Err(RecvTimeoutError::Timeout) if is_failing => Vec::new(),
                Err(RecvTimeoutError::Timeout) => continue,
                Err(RecvTimeoutError::Disconnected) => return,
            };
            let written = self.write(first.into_iter().chain(entries.try_iter().flatten()).collect());
            match &written {
                Err(error) if !is_failing => {
                    notice!("Events can't be saved, so a restart would lose those that wait: {error}");
                }
                Ok(()) if is_failing => notice!("Events are saved again, with all that were kept meanwhile."),
                _ => {}
            }
            is_failing = written.is_err();
            // It fails only when the gateway itself is ending.
            let _ = tried.send(self.contents.next);
        }
    }

    /// They are on the disk when this succeeds, with any that an earlier call failed to write.
    pub fn write(&mut self, entries: Vec<Entry>) -> Result<(), InputError> {
        self.write_entries(entries)?;
        // In place and with no sync. It only grows, and one that a loss of power leaves behind raises no false alarm.
        let path = self.path.with_added_extension(COUNT_EXTENSION);
        let count = encode(&(&self.heading, self.contents.next));
        let mut file = File::options().write(true).create(true).truncate(false).open(&path).in_file(&path)?;
        file.write_all(&count).and_then(|()| file.set_len(count.len() as u64)).in_file(&path)
    }

    fn write_entries(&mut self, entries: Vec<Entry>) -> Result<(), InputError> {
        let (bytes, count) = (Vec::from_iter(entries.iter().flat_map(encode)), entries.len());
        entries.into_iter().for_each(|entry| self.contents.add(entry));
        if let Some(added) = self.lines_added.take().filter(|&added| added < MOST_LINES_ADDED)
            && self.append(&bytes).is_ok()
        {
            (self.lines_added, self.length) = (Some(added + count), self.length + bytes.len());
            return Ok(());
        }
        let Contents { events, places, .. } = &self.contents;
        let events = events.iter().map(|(number, event)| Entry::Event(*number, event.clone()));
        let places = places.iter().map(|(&master, &place)| Entry::Place(master, place));
        let mut whole = encode(&self.heading);
        whole.extend(events.chain(places).flat_map(|entry| encode(&entry)));
        replace(&self.path, &whole, Readers::Anyone)?;
        (self.lines_added, self.length) = (Some(0), whole.len());
        Ok(())
    }

    /// By its path each time, so that a file which somebody has removed, cut or replaced is written afresh.
    fn append(&self, bytes: &[u8]) -> std::io::Result<()> {
        let mut file = File::options().append(true).open(&self.path)?;
        if file.metadata()?.len() != self.length as u64 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        file.write_all(bytes)?;
        file.sync_data()
    }
}

fn read_if_any(path: &Path) -> Result<Vec<u8>, InputError> {
    match std::fs::read(path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        read => read.in_file(path),
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    let json = serde_json::to_string(value).expect("plain data always encodes");
    format!("{} {json}\n", hex::encode(digest(json.as_bytes()))).into_bytes()
}

fn decode<T: DeserializeOwned>(line: &[u8]) -> Option<T> {
    let (checksum, json) = str::from_utf8(line).ok()?.strip_suffix('\n')?.split_once(' ')?;
    (checksum == hex::encode(digest(json.as_bytes()))).then(|| serde_json::from_str(json).ok())?
}

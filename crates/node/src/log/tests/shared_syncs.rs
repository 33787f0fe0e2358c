//! Records that nothing waits for share a later sync: what that saves, and what a kill or a power cut then leaves.

use super::failures::{Card, on};
use super::{OWNER, SLOT_BYTES, Short, image, open_as};
use crate::log::directory::Device;
use crate::log::ring::{self, Record};
use crate::log::writer::SYNC_WITHIN;
use crate::log::{Directory, GuardLog, HappeningLog, Haste, Line, Log, OrderLog, OrderRecord, lay_out};
use crate::port::DiskFault;
use larkspur_keeper::Guards;
use larkspur_mesh::{Order, OrderId, Time};
use larkspur_operator::{Ending, Standing, What};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tempfile::{TempDir, tempdir};

const SOUND: DiskFault = DiskFault { full: false, delay: Duration::ZERO };

/// As a note is.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Newest(u64);

impl Record for Newest {
    const FILE: &str = "newest.log";
    const FORMAT: u8 = 1;
    const SLOTS: u64 = 3;
    const SLOT_BYTES: usize = 4096;
    const SUPERSEDES: bool = true;
}

/// Whether the job that this began or ended was carried out.
fn advance<R: Record>(log: &mut Log<R>, now: Time) -> bool {
    log.advance(now, SOUND, &mut Vec::new()).is_some_and(|ended| ended.is_synced)
}

/// Appends with and without haste while each call fails in turn, and cuts the power after each append. `is_kept` is given
/// what is then read, and the values that must not have been lost.
fn fail_each_call<R: Record>(bytes: &[u8], record: fn(u64) -> R, is_kept: fn(&[R], &[u64]) -> bool) {
    for (restarts, writes_back) in [(false, false), (false, true), (true, false), (true, true)] {
        for failing_call in 1.. {
            let disk = tempdir().unwrap();
            let card = Card::holding(&disk.path().join(R::FILE), bytes, failing_call);
            let start = || {
                let (mut log, records) =
                    Log::<R>::open(&on(card.clone(), disk.path()), OWNER, 99, None).unwrap();
                log.sync_past();
                advance(&mut log, Time(0));
                (log, records)
            };
            let cut_power = |owed: &[u64]| {
                let (_, records, warnings) =
                    open_as::<R>(&Directory::new(card.after_power_cut().path()), OWNER);
                let is_sound = !warnings.concat().contains("it is corrupt");
                assert!(is_sound && is_kept(&records, owed), "call {failing_call}, {owed:?}: {warnings:?}");
            };
            let (mut log, mut written, mut synced, mut refused) = (start().0, Vec::new(), 0, 0);
            for value in 1000..1012 {
                let haste = if value % 4 == 2 { Haste::AtOnce } else { Haste::Soon };
                log.begin_with(haste, Some(record(value)), Time(0));
                let is_taken = advance(&mut log, Time(0));
                written.extend(is_taken.then_some(value));
                refused += usize::from(!is_taken);
                if is_taken && haste == Haste::AtOnce {
                    synced = written.len();
                }
                if writes_back && value % 3 == 0 {
                    card.write_back();
                }
                cut_power(&written[..synced]);
                if restarts && (!is_taken || value % 7 == 3) {
                    // The write that failed may have torn the unsynced note whose slot it took.
                    if R::SUPERSEDES && !is_taken {
                        written.truncate(synced);
                    }
                    drop(log);
                    let found;
                    (log, found) = start();
                    assert!(is_kept(&found, &written), "a kill has lost one, at call {failing_call}");
                }
            }
            // The first try may be the call that fails.
            for tries in 1..=2 {
                advance(&mut log, Time(0) + SYNC_WITHIN * tries);
            }
            assert!(refused <= 1 && log.next_wake().is_none());
            cut_power(&written);
            if !card.has_failed() {
                break;
            }
        }
    }
}

#[test]
fn whichever_call_fails_a_sync_covers_all_before_it_and_the_rest_is_synced_in_time() {
    // New; about to begin a block; and about to go round.
    for bytes in [vec![], image(60), image(123)] {
        fail_each_call(&bytes, Short, |found, owed| owed.iter().all(|&value| found.contains(&Short(value))));
    }
}

#[test]
fn whichever_call_fails_no_note_older_than_the_last_that_was_synced_comes_back() {
    fail_each_call(&[], Newest, |found, owed| found.last().map(|it| it.0) >= owed.last().copied());
}

#[test]
fn a_write_of_several_records_torn_at_any_byte_loses_no_earlier_one() {
    for count in [0, 3, 64, 128, 300] {
        let (mut before, after) = (image(count), image(count + 4));
        before.resize(after.len(), 0);
        let start = (count % Short::SLOTS) as usize * SLOT_BYTES;
        for cut in start..start + 4 * SLOT_BYTES {
            let kept = Vec::from_iter((count.saturating_sub(124)..count).map(Short));
            // Only a disk that lands the end without the start may have it called corrupt.
            for (first, second, may_be_corrupt) in [(&after, &before, false), (&before, &after, true)] {
                let file = tempfile::NamedTempFile::new().unwrap();
                fs::write(file.path(), [&first[..cut], &second[cut..]].concat()).unwrap();
                let found = ring::scan::<Short>(file.as_file(), OWNER, usize::MAX).unwrap();
                assert!(kept.iter().all(|it| found.records.contains(it)), "{count} {cut}");
                assert!(may_be_corrupt || found.damage.is_none(), "{count} {cut}");
            }
        }
    }
}

#[derive(Default)]
struct Counter(AtomicUsize);

impl Device for Counter {
    fn sync_data(&self, _: &File) -> io::Result<()> {
        self.sync_names(Path::new(""))
    }

    fn sync_names(&self, _: &Path) -> io::Result<()> {
        self.0.fetch_add(1, Relaxed);
        Ok(())
    }
}

/// The logs that an order writes, but for the move's own line and the note.
struct Logs {
    orders: OrderLog,
    events: HappeningLog,
    syncs: Arc<Counter>,
}

impl Logs {
    fn start(folder: &TempDir) -> Self {
        let syncs = Arc::<Counter>::default();
        let directory = on(syncs.clone(), &folder.path().join("disk"));
        let orders = OrderLog::open(&directory, OWNER, None).unwrap().0;
        Self { orders, events: HappeningLog::open(&directory, OWNER, None).unwrap(), syncs }
    }

    fn laid_out() -> (TempDir, Self) {
        let folder = tempdir().unwrap();
        lay_out(folder.path()).unwrap();
        let mut logs = Self::start(&folder);
        assert_eq!(logs.syncs_at(Time(0)), 2, "the folder's names, and its own");
        (folder, logs)
    }

    /// Since the last call.
    fn syncs_at(&mut self, now: Time) -> usize {
        while self.orders.advance(now, SOUND, &mut Vec::new()).is_some() {}
        self.events.advance(now, SOUND, &mut Vec::new());
        self.syncs.0.swap(0, Relaxed)
    }

    /// The syncs as the order is taken, as its hold changes, and as it is done.
    fn order(&mut self, id: u64, order: Order) -> [usize; 3] {
        let (id, by, writing) = (OrderId(id), Default::default(), Default::default());
        self.orders.push(OrderRecord::Taken(id, order), Time(0));
        self.events.push(0, What::Ordered { id, order, section: None, by, writing });
        let taken = self.syncs_at(Time(0));
        self.events.stand(0, Standing { held: order == Order::Open, ..Standing::default() }, true);
        let held = self.syncs_at(Time(0));
        self.orders.push(OrderRecord::Served(id, Ok(())), Time(0));
        self.events.push(0, What::Ended(id, Ending::Done));
        [taken, held, self.syncs_at(Time(0))]
    }
}

#[test]
fn two_orders_take_one_sync_each_and_one_more_for_each_log() {
    let (_folder, mut logs) = Logs::laid_out();
    assert_eq!([logs.order(1, Order::Open), logs.order(2, Order::Close)], [[1, 0, 0]; 2]);
    assert_eq!(logs.syncs_at(Time(0) + SYNC_WITHIN / 2), 0);
    assert!(logs.orders.next_wake().is_some() && logs.events.next_wake().is_some());
    assert_eq!(logs.syncs_at(Time(0) + SYNC_WITHIN), 2);
    assert_eq!([logs.orders.next_wake(), logs.events.next_wake()], [None; 2]);
}

#[test]
fn an_event_that_no_other_record_bears_out_is_synced_at_once() {
    let (_folder, mut logs) = Logs::laid_out();
    for what in [What::Found, What::Located(OWNER), What::Unwatched { since_us: 0 }, What::LogLost] {
        logs.events.push(0, what);
        assert_eq!(logs.syncs_at(Time(0)), 1, "{what:?}");
    }
    logs.events.stand(0, Standing { source_off: true, ..Standing::default() }, true);
    assert_eq!(logs.syncs_at(Time(0)), 1);
}

#[test]
fn events_are_synced_before_they_are_shown_though_an_earlier_life_wrote_them() {
    for restarts in [false, true] {
        let (folder, mut logs) = Logs::laid_out();
        logs.order(1, Order::Open);
        if restarts {
            drop(logs);
            logs = Logs::start(&folder);
        }
        assert!(!logs.events.is_at_hand() && !logs.events.is_at_hand());
        assert_eq!(logs.events.next_wake(), Some(Time(0)));
        // A start syncs the folder's names, its own, and the orders too.
        assert_eq!(logs.syncs_at(Time(0)), if restarts { 4 } else { 1 });
        assert!(logs.events.is_at_hand() || logs.events.is_at_hand());
        assert_eq!(logs.events.read().0.len(), 3);
    }
}

#[test]
fn a_reader_of_events_waits_half_a_second_at_most_for_a_disk_that_stalls() {
    let (_folder, Logs { mut events, .. }) = Logs::laid_out();
    let stalled = DiskFault { delay: Duration::from_secs(30), ..SOUND };
    events.push(0, What::Found);
    let mut is_answered_at = |ms: u64| {
        events.advance(Time(ms * 1000), stalled, &mut Vec::new());
        events.is_at_hand() || events.is_at_hand()
    };
    assert_eq!([0, 0, 499, 500, 501].map(&mut is_answered_at), [false, false, false, true, true]);
}

#[test]
fn a_start_syncs_each_log_that_it_writes_once_and_its_folder_once() {
    let (folder, mut logs) = Logs::laid_out();
    logs.order(1, Order::Open);
    logs.syncs_at(Time(0) + SYNC_WITHIN);
    drop(logs);
    let syncs = Arc::<Counter>::default();
    let directory = on(syncs.clone(), &folder.path().join("disk"));
    open_as::<OrderRecord>(&directory, OWNER);
    open_as::<Line>(&directory, OWNER);
    GuardLog::open(&directory, OWNER, None).unwrap().advance(Time(0), SOUND, &mut Vec::new());
    HappeningLog::open(&directory, OWNER, None).unwrap().advance(Time(0), SOUND, &mut Vec::new());
    assert_eq!(syncs.0.swap(0, Relaxed), 3);
    // A file that it makes needs its name synced.
    open_as::<Short>(&directory, OWNER);
    open_as::<Guards>(&directory, OWNER);
    assert_eq!(syncs.0.load(Relaxed), 1);
}

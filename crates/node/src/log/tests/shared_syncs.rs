//! Records that leave their sync for later: what a kill or a power cut then leaves.

use super::failures::{Card, Unsynced, on};
use super::{OWNER, SLOT_BYTES, Short, image, open_as};
use crate::log::ring::{self, Record};
use crate::log::writer::SYNC_WITHIN;
use crate::log::{Haste, Log};
use crate::port::DiskFault;
use larkspur_mesh::Time;
use serde::{Deserialize, Serialize};
use std::fs;
use std::sync::Arc;
use std::time::Duration;
use tempfile::tempdir;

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
                    open_as::<R>(&on(Arc::new(Unsynced), card.after_power_cut().path()), OWNER);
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

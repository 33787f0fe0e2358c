mod failures;
mod orders;
mod passengers;
mod shared_syncs;

use super::ring::{self, Damage, Record};
use super::{Directory, Log, Operation, OrderRecord};
use crate::port::DiskFault;
use larkspur_grid::{Key, Position, Reason, Side};
use larkspur_keeper::Guards;
use larkspur_mesh::{Entry, Motive, Order, OrderId, Time};
use larkspur_operator::Why;
use proptest::prelude::*;
use serde::{Deserialize, Serialize};
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use tempfile::tempdir;

const SLOT_BYTES: usize = Short::SLOT_BYTES;
const OWNER: Key = Key(*b"switch");

/// A log that goes round its circle soon.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Short(u64);

impl Record for Short {
    const FILE: &str = "short.log";
    const FORMAT: u8 = 1;
    const SLOTS: u64 = 128;
    const SLOT_BYTES: usize = 64;
}

/// Opens and settles it.
fn open_as<R: Record>(directory: &Directory, owner: Key) -> (Log<R>, Vec<R>, Vec<String>) {
    let ((mut log, records), mut warnings) =
        (Log::open(directory, owner, usize::MAX, None).unwrap(), Vec::new());
    log.begin(None, Time(0));
    log.advance(Time(0), DiskFault::default(), &mut warnings).unwrap();
    (log, records, warnings)
}

fn open(disk: &Path) -> (Log<Short>, Vec<u64>, Vec<String>) {
    let (log, records, warnings) = open_as::<Short>(&Directory::new(disk), OWNER);
    (log, records.into_iter().map(|record| record.0).collect(), warnings)
}

fn append(log: &mut Log<Short>, value: u64, fault: DiskFault) -> bool {
    log.begin(Some(Short(value)), Time(0));
    log.advance(Time(0), fault, &mut Vec::new()).unwrap().is_synced
}

fn write<R: Record>(file: &fs::File, owner: Key, number: u64, record: &R) {
    let (bytes, at) = ring::place(owner, number, &[*record]);
    file.write_all_at(&bytes, at).unwrap();
}

/// The file after `count` appends of 0, 1, 2 and so on.
fn image(count: u64) -> Vec<u8> {
    let file = tempfile::NamedTempFile::new().unwrap();
    (0..count).for_each(|number| write(file.as_file(), OWNER, number, &Short(number)));
    fs::read(file.path()).unwrap()
}

fn scan(bytes: &[u8]) -> Result<Vec<u64>, Damage> {
    let mut file = tempfile::tempfile().unwrap();
    std::io::Write::write_all(&mut file, bytes).unwrap();
    let contents = ring::scan::<Short>(&file, OWNER, usize::MAX).unwrap();
    contents.damage.map_or(Ok(contents.records.into_iter().map(|record| record.0).collect()), Err)
}

#[test]
fn the_file_stops_growing_and_keeps_the_newest_records_across_restarts() {
    let disk = tempdir().unwrap();
    for life in 0..3 {
        let (mut log, records, warnings) = open(disk.path());
        assert_eq!(records, Vec::from_iter((life * 100u64).saturating_sub(128)..life * 100));
        assert_eq!(warnings, [""; 0]);
        assert!((life * 100..life * 100 + 100).all(|value| append(&mut log, value, DiskFault::default())));
    }
    assert_eq!(fs::metadata(disk.path().join(Short::FILE)).unwrap().len(), 128 * 64);
}

#[test]
fn a_write_torn_at_any_byte_loses_no_earlier_record() {
    for count in [0, 1, 63, 64, 127, 128, 129, 300] {
        let (before, after) = (image(count), image(count + 1));
        let start = (count % Short::SLOTS) as usize * SLOT_BYTES;
        for cut in start..start + SLOT_BYTES {
            let head_only = [&after[..cut], before.get(cut..).unwrap_or_default()].concat();
            let mut tail_only = before.clone();
            tail_only.resize(after.len(), 0);
            tail_only[cut + 1..].copy_from_slice(&after[cut + 1..]);
            for torn in [head_only, tail_only] {
                let records = scan(&torn).unwrap();
                let kept: Vec<u64> = (count.saturating_sub(127)..count).collect();
                assert!(records.strip_suffix(&[count]).unwrap_or(&records).ends_with(&kept), "{count} {cut}");
            }
        }
    }
}

#[test]
fn a_torn_write_is_reported_and_then_overwritten() {
    let disk = tempdir().unwrap();
    fs::write(disk.path().join(Short::FILE), &image(4)[..3 * SLOT_BYTES + 20]).unwrap();
    let (mut log, records, warnings) = open(disk.path());
    assert_eq!(records, [0, 1, 2]);
    assert!(warnings[0].contains("unfinished"));
    assert!(append(&mut log, 9, DiskFault::default()));
    drop(log);
    let (_, records, warnings) = open(disk.path());
    assert_eq!((records, warnings.len()), (vec![0, 1, 2, 9], 0));
}

#[test]
fn any_flipped_bit_before_the_newest_record_is_found() {
    let clean = image(4);
    for bit in 0..3 * SLOT_BYTES * 8 {
        let mut bytes = clean.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert!(matches!(scan(&bytes), Err(Damage::Corrupt(_))), "bit {bit}");
    }
}

#[test]
fn a_corrupt_log_is_reported_and_set_aside_and_its_sound_records_are_kept() {
    let disk = tempdir().unwrap();
    let mut bytes = image(5);
    bytes[70] ^= 1;
    fs::write(disk.path().join(Short::FILE), &bytes).unwrap();
    let (mut log, records, warnings) = open(disk.path());
    assert!(records == [0, 2, 3, 4] && warnings[0].contains("short.log: it is corrupt"), "{warnings:?}");
    assert_eq!(fs::read(disk.path().join("short.corrupt")).unwrap(), bytes);
    assert!(append(&mut log, 7, DiskFault::default()));
    drop(log);
    assert_eq!(open(disk.path()).1, [0, 2, 3, 4, 7]);
}

#[test]
fn a_torn_write_of_a_new_block_loses_no_earlier_record() {
    for (count, first_spoilt) in [(64, 4096), (65, 4096 + 512)] {
        let disk = tempdir().unwrap();
        let mut bytes = image(65);
        bytes[first_spoilt..].fill(0xFF);
        fs::write(disk.path().join(Short::FILE), bytes).unwrap();
        let (mut log, records, warnings) = open(disk.path());
        assert_eq!(records, Vec::from_iter(0..count));
        assert!(warnings.len() == 1 && warnings[0].contains("unfinished"), "{warnings:?}");
        assert!((count..count + 2).all(|value| append(&mut log, value, DiskFault::default())));
        drop(log);
        let (_, records, warnings) = open(disk.path());
        assert_eq!((records, warnings), (Vec::from_iter(0..count + 2), vec![]));
    }
}

#[test]
fn the_loss_of_a_whole_newest_block_does_not_pass_for_a_torn_write() {
    let disk = tempdir().unwrap();
    let (mut log, ..) = open(disk.path());
    assert!((0..70).all(|value| append(&mut log, value, DiskFault::default())));
    drop(log);
    fs::write(disk.path().join(Short::FILE), [image(64), vec![0xFF; 4096]].concat()).unwrap();
    assert!(open(disk.path()).2[0].contains("its newest records are missing"));
}

#[test]
fn rot_in_the_newest_record_does_not_lose_it() {
    let disk = tempdir().unwrap();
    let (mut log, ..) = open(disk.path());
    assert!((0..3).all(|value| append(&mut log, value, DiskFault::default())));
    drop(log);
    let mut bytes = image(3);
    bytes[2 * SLOT_BYTES + 9] ^= 1;
    fs::write(disk.path().join(Short::FILE), bytes).unwrap();
    assert_eq!(open(disk.path()).1, [0, 1, 2]);
    assert_eq!(fs::read(disk.path().join(Short::FILE)).unwrap(), image(3));
}

#[test]
fn another_switchs_log_is_not_believed() {
    let file = tempfile::tempfile().unwrap();
    write(&file, Key(*b"other!"), 0, &Short(1));
    let contents = ring::scan::<Short>(&file, OWNER, 1).unwrap();
    assert!(contents.records.is_empty() && matches!(contents.damage, Some(Damage::Corrupt(_))));
}

#[test]
fn a_log_in_a_newer_format_stops_the_start_and_is_left_alone() {
    let disk = tempdir().unwrap();
    let newer = larkspur_files::codec::with_checksum([&[2][..], &[0; 55]].concat());
    fs::write(disk.path().join(Short::FILE), &newer).unwrap();
    let error = Log::<Short>::open(&Directory::new(disk.path()), OWNER, 1, None).err().unwrap();
    assert!(error.to_string().contains("format 2"));
    assert_eq!(fs::read(disk.path().join(Short::FILE)).unwrap(), newer);
}

#[test]
fn a_failed_append_is_not_counted_and_leaves_no_gap() {
    let disk = tempdir().unwrap();
    let (mut log, ..) = open(disk.path());
    assert!(!append(&mut log, 1, DiskFault { full: true, ..DiskFault::default() }) && log.is_failing());
    assert!(append(&mut log, 2, DiskFault::default()) && !log.is_failing());
    drop(log);
    assert_eq!(open(disk.path()).1, [2]);
}

#[test]
fn a_disk_that_cannot_be_opened_fails_appends_until_it_can() {
    let folder = tempdir().unwrap();
    let disk = folder.path().join("disk");
    fs::write(&disk, "a file is in the way").unwrap();
    let (mut log, _, warnings) = open(&disk);
    assert!(warnings.len() == 1 && !append(&mut log, 1, DiskFault::default()));
    fs::remove_file(&disk).unwrap();
    assert!(append(&mut log, 2, DiskFault::default()));
}

#[test]
fn a_folder_that_is_moved_away_is_made_again_with_its_log_and_its_lock() {
    let folder = tempdir().unwrap();
    let disk = folder.path().join("disk");
    let (mut log, ..) = open(&disk);
    assert!(append(&mut log, 1, DiskFault::default()));
    fs::rename(&disk, folder.path().join("archive")).unwrap();
    assert!(append(&mut log, 2, DiskFault::default()));
    assert!(Log::<Short>::open(&Directory::new(&disk), OWNER, 1, None).is_err());
    drop(log);
    assert_eq!(open(&disk).1, [1, 2]);
}

#[test]
fn a_second_writer_is_turned_away_until_the_first_has_gone() {
    let disk = tempdir().unwrap();
    let (mut first, ..) = open(disk.path());
    let second = Log::<Short>::open(&Directory::new(disk.path()), OWNER, 1, None);
    assert!(second.err().unwrap().to_string().contains("another controller is running from this folder"));
    assert!(append(&mut first, 1, DiskFault::default()));
    drop(first);
    assert_eq!(open(disk.path()).1, [1]);
}

#[test]
fn an_unreadable_log_is_set_aside_beside_an_earlier_one() {
    let disk = tempdir().unwrap();
    fs::write(disk.path().join("short.corrupt"), "earlier").unwrap();
    fs::create_dir(disk.path().join(Short::FILE)).unwrap();
    let (mut log, _, warnings) = open(disk.path());
    assert!(
        warnings[0].contains("it can't be read") && warnings[0].ends_with("short.2.corrupt"),
        "{warnings:?}"
    );
    assert!(append(&mut log, 1, DiskFault::default()));
    assert_eq!(fs::read(disk.path().join("short.corrupt")).unwrap(), b"earlier");
}

/// Release 0.3.0 wrote these for N1 of the two-feeder example.
fn disk_of_0_3_0() -> tempfile::TempDir {
    let disk = tempdir().unwrap();
    fs::write(disk.path().join(Operation::FILE), include_bytes!("fixtures/operations-0.3.0.bin")).unwrap();
    fs::write(disk.path().join(OrderRecord::FILE), include_bytes!("fixtures/orders-0.3.0.bin")).unwrap();
    disk
}

fn read_n1<R: Record>(disk: &Path) -> (Vec<R>, Vec<String>) {
    let (_, records, warnings) = open_as(&Directory::new(disk), Key::of("N1"));
    (records, warnings)
}

fn operations_of_n1(disk: &Path) -> (Vec<Operation>, Vec<String>) {
    let (lines, warnings) = read_n1::<super::Line>(disk);
    (lines.into_iter().map(|line| line.operation).collect(), warnings)
}

#[test]
fn the_logs_of_0_3_0_open_whole() {
    let disk = disk_of_0_3_0();
    let operations = [
        (Position::Closed, 3_598_419_029_735, 1_799_209_514_867_259),
        (Position::Open, 3_598_419_032_802, 1_799_209_516_401_197),
        (Position::Closed, 3_598_419_035_697, 1_799_209_517_848_404),
    ]
    .map(|(position, version, at_us)| Operation {
        entry: Entry { position, version },
        at_us,
        why: Why::Unrecorded,
    });
    for _before_and_after_the_upgrade in 0..2 {
        assert_eq!(operations_of_n1(disk.path()), (operations.to_vec(), vec![]));
    }
    let (tag, untag) = (Order::HotLine(Side::B, true), Order::HotLine(Side::B, false));
    let orders = [(1, Order::Open), (2, Order::Release), (5, tag), (6, untag), (7, Order::Close)].map(
        |(id, order)| [OrderRecord::Taken(OrderId(id), order), OrderRecord::Served(OrderId(id), Ok(()))],
    );
    for _before_and_after_the_upgrade in 0..2 {
        assert_eq!(read_n1::<OrderRecord>(disk.path()), (orders.concat(), vec![]));
    }
}

#[test]
fn the_guards_of_0_5_0_open_whole() {
    let disk = tempdir().unwrap();
    fs::write(disk.path().join(Guards::FILE), include_bytes!("fixtures/guards-0.5.0.bin")).unwrap();
    for _before_and_after_the_upgrade in 0..2 {
        let (notes, warnings) = read_n1::<Guards>(disk.path());
        let newest = notes.last().unwrap();
        assert_eq!((newest.latched(), warnings), ([false, true, false, false], vec![]));
        assert_eq!((newest.sides[1].section, newest.rolls), (Key::of("n2"), Default::default()));
    }
    assert_eq!(fs::read(disk.path().join(Guards::FILE)).unwrap()[0], Guards::FORMAT);
}

#[test]
fn the_events_of_0_6_0_open_whole() {
    use larkspur_operator::{Happening, Standing};
    let (disk, bytes) = (tempdir().unwrap(), include_bytes!("fixtures/events-0.6.0.bin"));
    fs::write(disk.path().join(Happening::FILE), bytes).unwrap();
    let written = bytes.chunks(Happening::SLOT_BYTES).filter(|slot| slot[0] == 1).count();
    let held_and_tagged = Standing { held: true, tagged: [None, Some(Key::of("n2"))], ..Standing::default() };
    for _before_and_after_the_upgrade in 0..2 {
        let (lines, warnings) = read_n1::<Happening>(disk.path());
        assert_eq!(
            (lines.len(), lines.last().unwrap().standing, warnings),
            (written, held_and_tagged, vec![])
        );
        assert!(format!("{lines:?}").contains("WO-1"));
    }
    assert_eq!(fs::read(disk.path().join(Happening::FILE)).unwrap()[0], Happening::FORMAT);
}

#[test]
fn the_guards_of_0_6_0_open_whole() {
    let disk = tempdir().unwrap();
    fs::write(disk.path().join(Guards::FILE), include_bytes!("fixtures/guards-0.6.0.bin")).unwrap();
    for _before_and_after_the_upgrade in 0..2 {
        let (notes, warnings) = read_n1::<Guards>(disk.path());
        let newest = notes.last().unwrap();
        assert_eq!((newest.latched(), warnings), ([false, true, true, false], vec![]));
        assert!(format!("{:?}", newest.rolls[1]).contains("Named"));
        assert!(
            newest
                .kept
                .iter()
                .flatten()
                .any(|it| it.owner == Key::of("N2") && it.deposit.latched != Default::default())
        );
        assert_eq!((newest.cleared_at, newest.joined_at), ([None; 2], 0));
    }
    assert_eq!(fs::read(disk.path().join(Guards::FILE)).unwrap()[0], Guards::FORMAT);
}

#[test]
fn the_logs_of_0_4_0_open_whole() {
    let disk = tempdir().unwrap();
    fs::write(disk.path().join(Operation::FILE), include_bytes!("fixtures/operations-0.4.0.bin")).unwrap();
    fs::write(disk.path().join(OrderRecord::FILE), include_bytes!("fixtures/orders-0.4.0.bin")).unwrap();
    let by_ana = |id| Why::Moved(Motive::Order(OrderId(id)), "Ana".parse().unwrap());
    let orders = [
        (1, Order::Open, Ok(())),
        (2, Order::HotLine(Side::B, true), Ok(())),
        (3, Order::Close, Err(Reason::HeldOpen)),
        (4, Order::HotLine(Side::B, false), Ok(())),
        (5, Order::Repaired(Side::B), Ok(())),
        (6, Order::Close, Ok(())),
    ]
    .map(|(id, order, result)| {
        [OrderRecord::Taken(OrderId(id), order), OrderRecord::Served(OrderId(id), result)]
    });
    for _before_and_after_the_upgrade in 0..2 {
        let (operations, warnings) = operations_of_n1(disk.path());
        let lines = Vec::from_iter(operations.iter().map(|it| (it.entry.version, it.why)));
        assert_eq!((lines, warnings), (vec![(3, Why::Found), (6, by_ana(1)), (15, by_ana(6))], vec![]));
        assert_eq!(read_n1::<OrderRecord>(disk.path()), (orders.concat(), vec![]));
    }
}

#[test]
fn a_log_whose_upgrade_fails_is_read_all_the_same_and_left_for_the_next_try() {
    let disk = disk_of_0_3_0();
    fs::create_dir(disk.path().join("operations.new")).unwrap();
    let (records, warnings) = operations_of_n1(disk.path());
    assert_eq!((records.len(), warnings.len()), (3, 1));
    fs::remove_dir(disk.path().join("operations.new")).unwrap();
    assert_eq!(operations_of_n1(disk.path()).0.len(), 3);
}

#[test]
fn the_record_format_is_fixed() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let why = Why::Moved(Motive::Order(OrderId(7)), "Al".parse().unwrap());
    let operation = Operation { entry: Entry { position: Position::Closed, version: 300 }, at_us: 5, why };
    write(file.as_file(), OWNER, 0, &super::Line { operation, trips: Some(9) });
    let bytes = fs::read(file.path()).unwrap();
    assert_eq!(bytes[..21], *b"\x03switch\x00\x01\xac\x02\x05\x02\x05\x07\x02Al\x01\x09\x00");
    assert_eq!(bytes[120..128], blake3::hash(&bytes[..120]).as_bytes()[..8]);
}

#[test]
fn the_largest_operation_fits_in_its_slot() {
    let why = Why::Moved(Motive::Order(OrderId(u64::MAX)), "é".repeat(32).parse().unwrap());
    let operation =
        Operation { entry: Entry { position: Position::Closed, version: u64::MAX }, at_us: u64::MAX, why };
    ring::encode(OWNER, u64::MAX, &super::Line { operation, trips: Some(u8::MAX) });
}

proptest! {
    #[test]
    fn damage_never_makes_up_a_record(
        count in 0..300u64,
        smears in prop::collection::vec((any::<prop::sample::Index>(), prop::collection::vec(any::<u8>(), 1..200)), 1..4),
        length in 0..9000usize,
    ) {
        let mut bytes = image(count);
        bytes.resize(length, 0);
        for (place, smear) in smears {
            bytes.iter_mut().skip(place.index(length + 1)).zip(smear).for_each(|(byte, noise)| *byte = noise);
        }
        if let Ok(records) = scan(&bytes) {
            prop_assert!(records.windows(2).all(|pair| pair[0] + 1 == pair[1]) && records.iter().all(|&value| value < count));
        }
    }
}

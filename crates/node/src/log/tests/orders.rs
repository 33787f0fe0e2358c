//! When an order may be acted on, and what a restart remembers of it.

use super::OWNER;
use crate::log::{Directory, OrderLog, OrderRecord, Turn};
use crate::port::DiskFault;
use larkspur_grid::Side;
use larkspur_mesh::{Order, OrderId, Time};
use std::fs;
use std::path::Path;
use std::time::Duration;
use tempfile::tempdir;

const SOUND: DiskFault = DiskFault { full: false, delay: Duration::ZERO };
const FULL: DiskFault = DiskFault { full: true, ..SOUND };

fn open(disk: &Path) -> (OrderLog, Vec<OrderRecord>) {
    let (log, earlier, _) = OrderLog::open(&Directory::new(disk), OWNER, None).unwrap();
    (log, earlier)
}

fn taken(id: u64, order: Order) -> OrderRecord {
    OrderRecord::Taken(OrderId(id), order)
}

fn served(id: u64) -> OrderRecord {
    OrderRecord::Served(OrderId(id), Ok(()))
}

fn turns(log: &mut OrderLog, ms: u64, fault: DiskFault) -> Vec<String> {
    let word = |turn| match turn {
        Turn::Act(id, _) => format!("act {}", id.0),
        Turn::Refuse(id, _, refusal) => format!("{} {}", refusal.reason, id.0),
        Turn::Recall(records) => format!("recall {}", records.len()),
    };
    std::iter::from_fn(|| log.advance(Time(ms * 1000), fault, &mut Default::default(), &mut Vec::new()))
        .map(word)
        .collect()
}

#[test]
fn on_a_full_disk_a_guard_acts_and_a_lift_is_refused_and_both_are_logged_once_there_is_room() {
    let disk = tempdir().unwrap();
    let (mut log, _) = open(disk.path());
    let records = [taken(1, Order::Open), taken(2, Order::Close), served(1)];
    records.into_iter().for_each(|record| log.push(record, Time(0)));
    assert_eq!(turns(&mut log, 0, FULL), ["act 1", "switch_failed 2"]);
    assert!(log.is_failing() && log.next_wake() == Some(Time(250_000)));
    assert!(turns(&mut log, 250, SOUND).is_empty());
    assert!(!log.is_failing() && log.next_wake().is_none());
    drop(log);
    assert_eq!(open(disk.path()).1, records);
}

#[test]
fn on_a_slow_disk_a_guard_waits_half_a_second_and_a_lift_for_its_record() {
    let disk = tempdir().unwrap();
    let ((mut log, _), slow) = (open(disk.path()), DiskFault { delay: Duration::from_secs(2), ..SOUND });
    log.push(taken(1, Order::Release), Time(0));
    log.push(taken(2, Order::Automation(false)), Time(0));
    assert!(turns(&mut log, 0, slow).is_empty());
    assert_eq!(log.next_wake(), Some(Time(500_000)));
    assert_eq!(turns(&mut log, 500, slow), ["act 2"]);
    assert_eq!(turns(&mut log, 2_000, slow), ["act 1"]);
    assert!(turns(&mut log, 4_000, slow).is_empty());
}

#[test]
fn no_lift_acts_until_the_orders_of_earlier_lives_have_been_read() {
    let folder = tempdir().unwrap();
    let (disk, away) = (folder.path().join("disk"), folder.path().join("away"));
    let (mut log, _) = open(&disk);
    log.push(taken(77, Order::Close), Time(0));
    assert_eq!(turns(&mut log, 0, SOUND), ["act 77"]);
    drop(log);

    fs::rename(&disk, &away).and_then(|()| fs::write(&disk, "in the way")).unwrap();
    let (mut log, earlier) = open(&disk);
    assert!(earlier.is_empty() && turns(&mut log, 0, SOUND).is_empty());
    fs::remove_file(&disk).and_then(|()| fs::rename(&away, &disk)).unwrap();
    log.push(taken(77, Order::Close), Time(1));
    assert_eq!(turns(&mut log, 1, SOUND), ["unreachable 77", "recall 1"]);
}

#[test]
fn the_last_256_orders_are_kept_though_63_were_under_way_before_the_first() {
    let disk = tempdir().unwrap();
    let (mut log, _) = open(disk.path());
    let waiting = (0..64).map(|id| taken(id, Order::Open)).chain((0..64).map(served));
    for record in waiting.chain((64..64 + 255).flat_map(|id| [taken(id, Order::Open), served(id)])) {
        log.push(record, Time(0));
        turns(&mut log, 0, SOUND);
    }
    drop(log);
    assert!(open(disk.path()).1.contains(&taken(63, Order::Open)));
}

const STALLED: DiskFault = DiskFault { delay: Duration::from_secs(30), ..SOUND };

#[test]
fn a_lift_whose_record_is_not_synced_in_time_is_refused_and_never_acts() {
    for is_frozen_meanwhile in [false, true] {
        let disk = tempdir().unwrap();
        let (mut log, _) = open(disk.path());
        log.push(taken(1, Order::Close), Time(0));
        assert!(turns(&mut log, 0, STALLED).is_empty());
        assert_eq!(log.next_wake(), Some(Time(4_000_000)));
        let woken_ms = if is_frozen_meanwhile { 30_000 } else { 4_000 };
        assert_eq!(turns(&mut log, woken_ms, STALLED), ["switch_failed 1"]);
        assert!(turns(&mut log, 30_000, SOUND).is_empty());
    }
}

#[test]
fn a_guard_that_goes_ahead_cancels_the_earlier_lifts_of_its_protection_and_no_others() {
    let disk = tempdir().unwrap();
    let (mut log, _) = open(disk.path());
    let orders = [Order::Close, Order::HotLine(Side::A, false), Order::Open, Order::Release];
    (1..).zip(orders).for_each(|(id, order)| log.push(taken(id, order), Time(0)));
    let slow = DiskFault { delay: Duration::from_secs(1), ..SOUND };
    assert!(turns(&mut log, 0, slow).is_empty());
    assert_eq!(turns(&mut log, 500, slow), ["held_open 1", "act 3"]);
    assert_eq!(turns(&mut log, 1_000, SOUND), ["act 2", "act 4"]);
}

#[test]
fn lifts_act_again_after_a_stall_in_which_more_records_came_than_the_log_keeps() {
    let disk = tempdir().unwrap();
    let (mut log, _) = open(disk.path());
    [1, 2].into_iter().for_each(|id| log.push(taken(id, Order::Release), Time(0)));
    turns(&mut log, 0, STALLED);
    (3..600).flat_map(|id| [taken(id, Order::Open), served(id)]).for_each(|record| log.push(record, Time(0)));
    turns(&mut log, 500, STALLED);
    turns(&mut log, 30_000, SOUND);
    log.push(taken(600, Order::Close), Time(31_000_000));
    assert_eq!(turns(&mut log, 31_000, SOUND), ["act 600"]);
}

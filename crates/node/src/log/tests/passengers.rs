//! Events that ride with other logs' records: the syncs that this saves, and that a power cut takes none of them.

use super::failures::{Card, Unsynced, on};
use super::{OWNER, Short, open_as};
use crate::log::ring::Record;
use crate::log::writer::SYNC_WITHIN;
use crate::log::{Directory, GuardLog, HappeningLog, Line, OrderLog, OrderRecord};
use crate::port::DiskFault;
use larkspur_grid::Reason;
use larkspur_keeper::{Guards, Mechanism};
use larkspur_mesh::{Order, OrderId, Time};
use larkspur_operator::{Ending, Happening, Standing, What};
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tempfile::{TempDir, tempdir};

const SOUND: DiskFault = DiskFault { full: false, delay: Duration::ZERO };

/// The logs that an order writes, but for the move's own line.
struct Logs {
    orders: OrderLog,
    guards: GuardLog,
    events: HappeningLog,
    earlier: Vec<OrderRecord>,
}

/// Of each order.
const STEPS: u64 = 3;

impl Logs {
    fn start(directory: &Directory) -> Self {
        let (orders, earlier, with_orders) = OrderLog::open(directory, OWNER, None).unwrap();
        let (guards, with_notes) = GuardLog::open(directory, OWNER, None).unwrap();
        let events = HappeningLog::open(directory, OWNER, None, &[with_orders, with_notes].concat()).unwrap();
        let mut logs = Self { orders, guards, events, earlier };
        logs.advance(Time(0));
        logs
    }

    fn on_card(failing_call: usize) -> (TempDir, Arc<Card>, Self) {
        let disk = tempdir().unwrap();
        for name in [OrderRecord::FILE, Guards::FILE] {
            fs::write(disk.path().join(name), []).unwrap();
        }
        let card = Card::holding(&disk.path().join(Happening::FILE), &[], failing_call);
        let logs = Self::start(&on(card.clone(), disk.path()));
        (disk, card, logs)
    }

    fn advance(&mut self, now: Time) {
        self.guards.advance(now, SOUND, &mut self.events.unwritten, &mut Vec::new());
        while self.orders.advance(now, SOUND, &mut self.events.unwritten, &mut Vec::new()).is_some() {}
        self.events.advance(now, SOUND, &mut Vec::new());
    }

    fn note(&mut self, watermark: u64, mechanism: Mechanism) {
        let blank: Guards = postcard::from_bytes(&[0; 4096]).unwrap();
        self.guards.notes.set(Guards { mechanism, watermark, ..blank });
    }

    /// Orders open and close in turn. Each is taken, changes its hold and ends. The clock is set back at each step.
    fn step(&mut self, step: u64, by: &str, now: Time) {
        let (id, at_us, held) =
            (OrderId(u64::MAX - step / STEPS), (1 << 51) - step, (step / STEPS).is_multiple_of(2));
        let (order, by) = (if held { Order::Open } else { Order::Close }, by.parse().unwrap());
        match step % STEPS {
            0 => {
                self.orders.push(OrderRecord::Taken(id, order), now);
                self.events
                    .push(at_us, What::Ordered { id, order, section: None, by, writing: Default::default() });
            }
            1 => {
                self.note(step, if held { Mechanism::Held } else { Mechanism::Free });
                self.events.stand(at_us, Standing { held, ..Standing::default() }, true);
            }
            _ => {
                let refusal = (!held).then_some(Reason::Busy);
                self.orders.push(OrderRecord::Served(id, refusal.map_or(Ok(()), Err)), now);
                self.events.push(at_us, What::Ended(id, refusal.map_or(Ending::Done, Ending::Refused)));
            }
        }
        self.advance(now);
    }
}

/// All that a start finds on a copy of this disk. A second start must find the same.
fn found_on(disk: &Path) -> (Vec<OrderRecord>, Option<Guards>, Vec<Happening>, Standing) {
    let copy = tempdir().unwrap();
    for file in fs::read_dir(disk).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    let [first, second] = [(); 2].map(|()| {
        let mut logs = Logs::start(&on(Arc::new(Unsynced), copy.path()));
        let (events, trouble) = logs.events.read();
        assert_eq!((trouble, logs.events.loss(Duration::MAX)), (None, None));
        (logs.earlier, logs.guards.notes.newest(), events, logs.events.standing())
    });
    assert!(first == second);
    first
}

#[test]
fn an_order_takes_one_sync_for_each_of_its_steps_and_its_events_share_one() {
    let (_disk, card, mut logs) = Logs::on_card(usize::MAX);
    assert_eq!(card.take_syncs(), 2, "the folder's names, and its own");
    for step in 0..2 * STEPS {
        logs.step(step, "Ana Lopez at the north desk", Time(0));
        assert_eq!(card.take_syncs(), 1, "step {step}");
    }
    logs.advance(Time(0) + SYNC_WITHIN / 2);
    assert!(card.take_syncs() == 0 && logs.events.next_wake().is_some());
    logs.advance(Time(0) + SYNC_WITHIN);
    assert_eq!((card.take_syncs(), logs.events.next_wake()), (1, None));
    logs.events.push(0, What::Located(OWNER));
    logs.advance(Time(0) + SYNC_WITHIN);
    assert_eq!(card.take_syncs(), 1, "nothing carries this one");
}

#[test]
fn a_start_after_a_power_cut_finds_just_what_it_would_without_whichever_call_has_failed() {
    for failing_call in 1.. {
        let (disk, card, mut logs) = Logs::on_card(failing_call);
        for step in 0..4 * STEPS {
            // The third order's name leaves its event no room in the slot.
            let (by, now) =
                (if step / STEPS == 2 { "é".repeat(32) } else { "Ana".into() }, Time(step * 300_000));
            logs.step(step, &by, now);
            // What has failed is tried again.
            logs.advance(now + Duration::from_millis(250));
            let found = found_on(disk.path());
            assert_eq!(found.2.len() as u64, step + 1, "call {failing_call}");
            assert!(found_on(card.after_power_cut().path()) == found, "call {failing_call}, step {step}");
        }
        if !card.has_failed() {
            break;
        }
    }
}

#[test]
fn an_event_whose_carrier_fails_is_synced_by_itself() {
    let (_disk, card, mut logs) = Logs::on_card(usize::MAX);
    logs.orders.push(OrderRecord::Taken(OrderId(1), Order::Open), Time(0));
    logs.events.push(1, What::Found);
    let slow_and_full = DiskFault { full: true, delay: Duration::from_millis(1) };
    for now in [Time(0), Time(1000)] {
        logs.orders.advance(now, slow_and_full, &mut logs.events.unwritten, &mut Vec::new());
        logs.events.advance(now, SOUND, &mut Vec::new());
    }
    assert_eq!(found_on(card.after_power_cut().path()).2.len(), 1);
}

#[test]
fn an_event_is_synced_before_later_notes_take_the_slot_of_its_copy() {
    let (_disk, card, mut logs) = Logs::on_card(usize::MAX);
    logs.step(1, "Ana", Time(0));
    for watermark in 2..2 + Guards::SLOTS {
        logs.note(watermark, Mechanism::Held);
        logs.advance(Time(0));
    }
    assert_eq!(found_on(card.after_power_cut().path()).2.len(), 1);
}

#[test]
fn a_log_that_rots_after_its_passengers_are_synced_costs_no_event() {
    let (_disk, card, mut logs) = Logs::on_card(usize::MAX);
    (0..STEPS).for_each(|step| logs.step(step, "Ana", Time(0)));
    logs.advance(Time(0) + SYNC_WITHIN);
    let cut = card.after_power_cut();
    for name in [OrderRecord::FILE, Guards::FILE] {
        fs::write(cut.path().join(name), [0x5A; 4096]).unwrap();
    }
    assert_eq!(Logs::start(&Directory::new(cut.path())).events.read().0.len(), 3);
}

#[test]
fn a_reader_that_knows_no_passengers_finds_every_order_and_note() {
    let (disk, _card, mut logs) = Logs::on_card(usize::MAX);
    (0..STEPS).for_each(|step| logs.step(step, "Ana", Time(0)));
    drop(logs);
    let ((orders, note, ..), directory) = (found_on(disk.path()), Directory::new(disk.path()));
    assert_eq!((orders.len(), open_as::<OrderRecord>(&directory, OWNER).1), (2, orders));
    assert_eq!(open_as::<Guards>(&directory, OWNER).1, [note.unwrap()]);
}

#[test]
fn a_start_syncs_each_log_that_it_writes_once_and_its_folder_once() {
    let (disk, card, mut logs) = Logs::on_card(usize::MAX);
    (0..STEPS).for_each(|step| logs.step(step, "Ana", Time(0)));
    logs.advance(Time(0) + SYNC_WITHIN);
    drop(logs);
    fs::write(disk.path().join(Line::FILE), []).unwrap();
    card.take_syncs();
    let directory = on(card.clone(), disk.path());
    let _logs = (Logs::start(&directory), open_as::<Line>(&directory, OWNER));
    assert_eq!(card.take_syncs(), 3);
    // A file that it makes needs its name synced.
    open_as::<Short>(&directory, OWNER);
    assert_eq!(card.take_syncs(), 1);
}

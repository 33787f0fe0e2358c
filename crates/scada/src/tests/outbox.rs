use super::{master, named, second};
use crate::event_file::Entry;
use crate::events::{EVENTS_KEPT, Event};
use crate::masters::Master;
use crate::outbox::Message;
use tokio::sync::mpsc::{self, Receiver};

type Outbox = crate::outbox::Outbox<&'static str>;
type Outgoing = crate::outbox::Outgoing<&'static str>;

fn outbox() -> Outbox {
    Outbox::new(Default::default(), Default::default(), 0)
}

fn start(outbox: &mut Outbox, master: Master) -> Receiver<Outgoing> {
    let (sender, queue) = mpsc::channel(4 * EVENTS_KEPT);
    outbox.start(master, sender, vec!["loss"]);
    queue
}

fn unwritten_event(outbox: &mut Outbox, at: u64, holder: Option<&str>) -> u64 {
    let message = Message { units: vec!["event"], holder: holder.map(|it| it.parse().unwrap()) };
    outbox.event(
        second(at),
        larkspur_operator::FirstAsked::now(),
        Event::Restart { at: Default::default() },
        message,
    )
}

fn events(outbox: &mut Outbox, count: usize) {
    for _ in 0..count {
        let number = unwritten_event(outbox, 0, None);
        outbox.release(number + 1);
    }
}

fn sent(queue: &mut Receiver<Outgoing>) -> Vec<u64> {
    std::iter::from_fn(|| queue.try_recv().ok()).map(|outgoing| outgoing.event.unwrap()).collect()
}

/// East has acknowledged event 0, and West all three.
fn with_east_behind() -> (Outbox, [Receiver<Outgoing>; 2]) {
    let mut outbox = outbox();
    let queues = [named(1, "East"), named(3, "West")].map(|master| start(&mut outbox, master));
    events(&mut outbox, 3);
    outbox.acknowledged(named(1, "East"), 0);
    outbox.acknowledged(named(3, "West"), 2);
    (outbox, queues)
}

#[test]
fn a_standby_gets_what_a_dead_connection_did_not_acknowledge_before_or_after_it_is_dropped() {
    for dropped in [false, true] {
        let (mut outbox, _queues) = with_east_behind();
        if dropped {
            outbox.end(named(1, "East"));
        }
        assert_eq!(sent(&mut start(&mut outbox, named(2, "East"))), [1, 2]);
        assert_eq!(sent(&mut start(&mut outbox, named(4, "West"))), [0; 0]);
    }
}

#[test]
fn a_client_with_no_name_takes_no_event_from_any_other_even_at_its_address() {
    let mut outbox = outbox();
    events(&mut outbox, 2);
    for id in 0..3 {
        let client = Master { id, ..master(1) };
        assert_eq!(sent(&mut start(&mut outbox, client)), [0, 1]);
        outbox.acknowledged(client, 1);
        outbox.end(client);
    }
    assert_eq!(sent(&mut start(&mut outbox, named(1, "East"))), [0, 1]);
}

#[test]
fn a_place_is_written_down_and_a_lagging_connection_never_moves_it_back() {
    let (mut outbox, _queues) = with_east_behind();
    let _standby = start(&mut outbox, named(2, "East"));
    outbox.take_unwritten();
    outbox.acknowledged(named(2, "East"), 2);
    outbox.acknowledged(named(1, "East"), 1);
    assert_eq!(outbox.take_unwritten(), [Entry::Place("East".parse().unwrap(), 3)]);
}

#[test]
fn an_event_is_sent_once_it_is_written_or_after_a_second_of_a_stalled_disk() {
    let mut outbox = outbox();
    let mut early = start(&mut outbox, master(1));
    [0, 0, 1].into_iter().for_each(|at| _ = unwritten_event(&mut outbox, at, None));
    let mut late = start(&mut outbox, master(2));
    outbox.release_overdue(second(0));
    assert_eq!(sent(&mut early), [0; 0]);
    outbox.release(1);
    assert_eq!(sent(&mut early), [0]);
    outbox.release_overdue(second(1));
    assert_eq!(sent(&mut early), [1]);
    outbox.release(3);
    assert_eq!(sent(&mut late), [0, 1, 2]);
}

#[test]
fn a_holders_tag_is_told_only_to_the_masters_with_that_holder() {
    let mut outbox = outbox();
    let mut east = start(&mut outbox, named(1, "East"));
    ["East", "West"].into_iter().for_each(|holder| _ = unwritten_event(&mut outbox, 0, Some(holder)));
    outbox.release(2);
    assert_eq!(sent(&mut east), [0]);
    assert_eq!(sent(&mut start(&mut outbox, named(2, "West"))), [1]);
}

#[test]
fn a_master_is_told_of_a_loss_until_it_has_acknowledged_that_and_no_other_is() {
    let ((mut outbox, _queues), east, west) = (with_east_behind(), named(1, "East"), named(3, "West"));
    events(&mut outbox, 2 * EVENTS_KEPT);
    outbox.acknowledged(west, 2 * EVENTS_KEPT as u64 + 1);
    let is_told = |(master, acknowledges)| {
        let Outgoing { unit, event } = start(&mut outbox, master).try_recv().unwrap();
        if acknowledges {
            outbox.acknowledged(master, event.unwrap());
        }
        outbox.end(master);
        unit == "loss"
    };
    let visits = [(west, false), (east, false), (east, true), (east, true)];
    assert_eq!(visits.map(is_told), [false, true, true, false]);
}

#[test]
fn the_newest_events_are_kept_and_measurements_push_none_out() {
    let mut outbox = outbox();
    events(&mut outbox, 2 * EVENTS_KEPT);
    outbox.broadcast(&Message { units: vec!["current"], holder: None });
    let mut queue = start(&mut outbox, master(1));
    assert_eq!(queue.try_recv().unwrap().unit, "loss");
    assert_eq!(sent(&mut queue), Vec::from_iter(EVENTS_KEPT as u64..2 * EVENTS_KEPT as u64));
}

#[test]
fn a_master_that_is_still_connected_loses_nothing_in_a_failover_however_far_behind() {
    for behind in [EVENTS_KEPT + 1, 2 * EVENTS_KEPT - 1, 2 * EVENTS_KEPT] {
        let mut outbox = outbox();
        let slow = start(&mut outbox, named(1, "East"));
        events(&mut outbox, behind);
        let taken_over = sent(&mut start(&mut outbox, named(2, "East"))).len();
        assert!(slow.is_closed() || taken_over == behind, "{behind}");
    }
}

use super::{master, second};
use crate::asdu::Unit;
use crate::outbox::{EVENTS_KEPT, Outbox, Outgoing};
use crate::station::Master;
use tokio::sync::mpsc::{self, Receiver};

const ACTIVE: Master = master(1);
const STANDBY: Master = master(2);
const OTHER: Master = master(3);

fn start(outbox: &mut Outbox, at: u64, master: Master) -> Receiver<Outgoing> {
    let (sender, queue) = mpsc::channel(3 * EVENTS_KEPT);
    outbox.start(second(at), master, sender);
    queue
}

fn events(outbox: &mut Outbox, count: usize) {
    (0..count).for_each(|_| outbox.event(Unit::new(&[0; 6]).unwrap()));
}

fn sent(mut queue: Receiver<Outgoing>) -> Vec<u64> {
    std::iter::from_fn(|| queue.try_recv().ok()).map(|outgoing| outgoing.event.unwrap()).collect()
}

/// The active connection acknowledges event 0, and is last heard at 1 s. Another master acknowledges all three.
fn with_a_dead_connection() -> (Outbox, [Receiver<Outgoing>; 2]) {
    let mut outbox = Outbox::default();
    let queues = [ACTIVE, OTHER].map(|master| start(&mut outbox, 0, master));
    events(&mut outbox, 3);
    outbox.acknowledged(ACTIVE, 0);
    outbox.acknowledged(OTHER, 2);
    (outbox, queues)
}

#[test]
fn a_standby_gets_what_a_dead_connection_did_not_acknowledge_before_or_after_it_is_dropped() {
    for dropped in [false, true] {
        let (mut outbox, _queues) = with_a_dead_connection();
        if dropped {
            outbox.end(second(16), ACTIVE);
        }
        assert_eq!(sent(start(&mut outbox, 17, STANDBY)), [1, 2]);
    }
}

#[test]
fn a_dead_connections_events_are_on_offer_for_a_minute_and_no_longer() {
    let (mut outbox, _queues) = with_a_dead_connection();
    outbox.end(second(16), ACTIVE);
    for (at, later) in [(17, STANDBY), (75, master(4))] {
        assert_eq!(sent(start(&mut outbox, at, later)), [1, 2]);
        outbox.acknowledged(later, 2);
        outbox.end(second(at), later);
    }
    assert_eq!(sent(start(&mut outbox, 76, master(5))), [0; 0]);
}

#[test]
fn what_another_master_has_acknowledged_waits_for_a_minute_and_the_rest_for_good() {
    let (mut outbox, _queues) = with_a_dead_connection();
    for master in [ACTIVE, OTHER] {
        outbox.end(second(16), master);
    }
    events(&mut outbox, 1);
    assert_eq!(sent(start(&mut outbox, 86_400, STANDBY)), [3]);
}

#[test]
fn a_stop_leaves_its_events_to_the_next_start_though_another_master_on_that_host_carries_on() {
    for carrying_on in [Master { id: 9, ..ACTIVE }, OTHER] {
        let mut outbox = Outbox::default();
        let _queues = [ACTIVE, carrying_on].map(|master| start(&mut outbox, 0, master));
        events(&mut outbox, 2);
        outbox.end(second(1), ACTIVE);
        outbox.acknowledged(carrying_on, 1);
        assert_eq!(sent(start(&mut outbox, 2, ACTIVE)), [0, 1]);
    }
}

#[test]
fn the_newest_events_are_kept_and_measurements_push_none_out() {
    let mut outbox = Outbox::default();
    events(&mut outbox, 2 * EVENTS_KEPT);
    outbox.measurement(Unit::new(&[0; 6]).unwrap());
    assert_eq!(
        sent(start(&mut outbox, 0, ACTIVE)),
        Vec::from_iter(EVENTS_KEPT as u64..2 * EVENTS_KEPT as u64)
    );
}

#[test]
fn an_ended_connections_events_wait_for_it_whoever_else_connects_before_or_after() {
    for other_starts_at in [5, 17] {
        let mut outbox = Outbox::default();
        let _active = start(&mut outbox, 0, ACTIVE);
        let early = (other_starts_at < 16).then(|| start(&mut outbox, other_starts_at, OTHER));
        outbox.end(second(16), ACTIVE);
        let _other = early.unwrap_or_else(|| start(&mut outbox, other_starts_at, OTHER));
        events(&mut outbox, 3);
        outbox.acknowledged(OTHER, 2);
        assert_eq!(sent(start(&mut outbox, 19, ACTIVE)), [0, 1, 2], "{other_starts_at}");
    }
}

#[test]
fn a_master_that_is_still_connected_loses_nothing_in_a_failover_however_far_behind() {
    for behind in [EVENTS_KEPT + 1, 2 * EVENTS_KEPT - 1, 2 * EVENTS_KEPT] {
        let mut outbox = Outbox::default();
        let slow = start(&mut outbox, 0, ACTIVE);
        events(&mut outbox, behind);
        assert!(slow.is_closed() || sent(start(&mut outbox, 1, STANDBY)).len() == behind, "{behind}");
    }
}

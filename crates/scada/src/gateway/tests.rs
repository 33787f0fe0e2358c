use super::*;
use crate::Point;
use crate::asdu::Unit;
use crate::outbox::Outgoing;
use crate::tests::{contact, master};
use larkspur_grid::Key;
use larkspur_operator::watch::Moment;
use tokio::sync::mpsc::Receiver;

const ACTIVE: Master = master(1);
const STANDBY: Master = master(2);
const SELECT_OPEN: u8 = 0x81;
const OPEN: u8 = 0x01;
const CONFIRMED: u8 = 7;
const REFUSED: u8 = 0x47;
const TERMINATED: u8 = 10;

/// Switch B is reachable, and its command has address 3.
fn hub() -> Hub {
    let (list, controllers) = (tempfile::tempdir().unwrap(), vec![contact("B")]);
    let points = PointList::update(&list.path().join("points.csv"), "North", &controllers).unwrap();
    let mut station = Station::new(1, points);
    station.set(Point { of: Key::of("B"), kind: Kind::Held }, Some(0), Moment::now());
    let field = Field::new(controllers, Duration::from_secs(1), monotonic());
    Hub {
        station,
        field,
        outbox: Outbox::default(),
        commands_from: vec![],
        connected: 0,
        connections_ever: 0,
    }
}

impl Hub {
    fn start(&mut self, master: Master) -> Receiver<Outgoing> {
        let (sender, queue) = mpsc::channel(99);
        self.handle(master, Notice::Started(sender));
        queue
    }

    fn command(&mut self, master: Master, qualifier: u8) {
        self.handle(master, Notice::Request(Unit::new(&[46, 1, 6, 0, 1, 0, 3, 0, 0, qualifier]).unwrap()));
    }
}

fn causes(queue: &mut Receiver<Outgoing>) -> Vec<u8> {
    std::iter::from_fn(|| queue.try_recv().ok()).map(|outgoing| outgoing.unit.bytes()[2]).collect()
}

#[test]
fn a_connection_that_starts_after_a_select_can_take_the_switch_over() {
    let mut hub = hub();
    let [mut active, mut earlier] = [ACTIVE, master(3)].map(|master| hub.start(master));
    hub.command(ACTIVE, SELECT_OPEN);
    let mut standby = hub.start(STANDBY);
    for (master, qualifier) in
        [(master(3), SELECT_OPEN), (STANDBY, OPEN), (STANDBY, SELECT_OPEN), (ACTIVE, OPEN), (STANDBY, OPEN)]
    {
        hub.command(master, qualifier);
    }
    assert_eq!(causes(&mut earlier), [REFUSED]);
    assert_eq!(causes(&mut standby), [REFUSED, CONFIRMED, CONFIRMED]);
    assert_eq!(causes(&mut active), [CONFIRMED, REFUSED]);
}

#[test]
fn a_start_alone_ends_no_selection() {
    let mut hub = hub();
    let mut active = hub.start(ACTIVE);
    hub.command(ACTIVE, SELECT_OPEN);
    let _other = hub.start(STANDBY);
    hub.command(ACTIVE, OPEN);
    assert_eq!(causes(&mut active), [CONFIRMED, CONFIRMED]);
}

#[test]
fn a_standby_gets_the_termination_whenever_it_starts() {
    for (starts_first, is_dropped) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut hub = hub();
        let _active = hub.start(ACTIVE);
        [SELECT_OPEN, OPEN].into_iter().for_each(|qualifier| hub.command(ACTIVE, qualifier));
        if is_dropped {
            hub.handle(ACTIVE, Notice::Ended);
        }
        let early = starts_first.then(|| hub.start(STANDBY));
        hub.field.news.push(News::OrderOver { switch: Key::of("B"), done: true });
        hub.spread_news();
        let mut standby = early.unwrap_or_else(|| hub.start(STANDBY));
        assert_eq!(causes(&mut standby), [TERMINATED], "{starts_first} {is_dropped}");
    }
}

mod outstation;

use super::*;
use crate::iec104::asdu::Unit;
use crate::kind::Point;
use crate::masters::Master;
use crate::outbox::Outgoing;
use crate::station::Notice;
use crate::tests::{contact, master, named, substation};
use larkspur_grid::Key;
use larkspur_operator::FirstAsked;
use larkspur_operator::watch::{Kind, Moment, News};
use tokio::sync::mpsc::Receiver;

const SELECT_OPEN: u8 = 0x81;
const OPEN: u8 = 0x01;
const CONFIRMED: u8 = 7;
const REFUSED: u8 = 0x47;
const TERMINATED: u8 = 10;
const RESTART: (u8, u8) = (70, 0);
const POSITION: u8 = 31;
const OUTCOME: u8 = 35;

/// Switch B is reachable.
fn hub_of<S: Station>(
    numbering: &'static Numbering,
    station: impl Fn(Database) -> S,
    past: &Contents,
) -> Hub<S> {
    let (list, substation) = (tempfile::tempdir().unwrap(), substation(&[contact("B")]));
    let settings = Settings {
        source: "North".into(),
        listen: ([127, 0, 0, 1], 0).into(),
        protection: Protection::Loopback,
        point_list: list.path().join("points.csv"),
        event_file: list.path().join("events"),
        masters: Masters::new(vec![], vec![], "SCADA".parse().unwrap()).unwrap(),
        poll_period: Duration::from_secs(1),
    };
    let mut station =
        station(Database::new(PointList::update(&settings.point_list, numbering, &substation).unwrap()));
    station.set(Point { of: Key::of("B"), kind: Kind::Held.into() }, Some(0), Moment::now());
    join(station, substation, &settings, past).0
}

/// B's command has address 3.
fn hub_after(past: &Contents) -> Hub<iec104::station::Station> {
    let mut hub = hub_of(&iec104::NUMBERING, |database| iec104::station::Station::new(1, database), past);
    hub.outbox.release(u64::MAX);
    hub
}

fn hub() -> Hub<iec104::station::Station> {
    hub_after(&Contents::default())
}

impl<S: Station> Hub<S> {
    fn hear(&mut self, kind: Kind, code: u32, moment: Moment) {
        let point = larkspur_operator::watch::Point { of: Key::of("B"), kind };
        self.field.news.push(News::Value(point, Some(code), moment));
        self.spread_news();
        self.outbox.release(u64::MAX);
    }

    fn written(&mut self) -> Contents {
        let mut contents = Contents::default();
        self.outbox.take_unwritten().into_iter().for_each(|entry| contents.add(entry));
        contents
    }
}

impl Hub<iec104::station::Station> {
    fn start(&mut self, master: Master) -> Receiver<Outgoing<Unit>> {
        let (sender, queue) = mpsc::channel(99);
        self.handle(master, Notice::Started(sender));
        queue
    }

    fn command(&mut self, master: Master, qualifier: u8) {
        self.handle(master, Notice::Request(Unit::new(&[46, 1, 6, 0, 1, 0, 3, 0, 0, qualifier]).unwrap()));
        self.spread_news();
        self.outbox.release(u64::MAX);
    }
}

/// The type of each unit, and the first byte of its value.
fn values(queue: &mut Receiver<Outgoing<Unit>>) -> Vec<(u8, u8)> {
    std::iter::from_fn(|| queue.try_recv().ok()).map(|it| (it.unit.bytes()[0], it.unit.bytes()[9])).collect()
}

/// Of the replies to commands.
fn causes(queue: &mut Receiver<Outgoing<Unit>>) -> Vec<u8> {
    let units = std::iter::from_fn(|| queue.try_recv().ok()).map(|outgoing| outgoing.unit);
    units.filter(|unit| unit.bytes()[0] == 46).map(|unit| unit.bytes()[2]).collect()
}

#[test]
fn a_connection_that_starts_after_a_select_can_take_the_switch_over() {
    let mut hub = hub();
    let [mut active, mut earlier] = [master(1), master(3)].map(|master| hub.start(master));
    hub.command(master(1), SELECT_OPEN);
    let mut standby = hub.start(master(2));
    for (master, qualifier) in [
        (master(3), SELECT_OPEN),
        (master(2), OPEN),
        (master(2), SELECT_OPEN),
        (master(1), OPEN),
        (master(2), OPEN),
    ] {
        hub.command(master, qualifier);
    }
    assert_eq!(causes(&mut earlier), [REFUSED]);
    assert_eq!(causes(&mut standby), [REFUSED, CONFIRMED, CONFIRMED]);
    assert_eq!(causes(&mut active), [CONFIRMED, REFUSED]);
}

#[test]
fn a_start_alone_ends_no_selection() {
    let mut hub = hub();
    let mut active = hub.start(master(1));
    hub.command(master(1), SELECT_OPEN);
    let _other = hub.start(master(2));
    hub.command(master(1), OPEN);
    assert_eq!(causes(&mut active), [CONFIRMED, CONFIRMED]);
}

#[test]
fn a_standby_gets_the_termination_whenever_it_starts() {
    for (starts_first, is_dropped) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut hub = hub();
        let _active = hub.start(master(1));
        [SELECT_OPEN, OPEN].into_iter().for_each(|qualifier| hub.command(master(1), qualifier));
        if is_dropped {
            hub.handle(master(1), Notice::Ended);
        }
        let early = starts_first.then(|| hub.start(master(2)));
        hub.field.news.push(News::OrderOver { switch: Key::of("B"), termination: Termination::Done });
        hub.spread_news();
        hub.outbox.release(u64::MAX);
        let mut standby = early.unwrap_or_else(|| hub.start(master(2)));
        assert_eq!(causes(&mut standby), [TERMINATED], "{starts_first} {is_dropped}");
    }
}

#[test]
fn a_condition_that_is_found_after_an_invalid_spell_has_an_invalid_time() {
    let (mut hub, point) = (hub(), Point { of: Key::of("n1"), kind: crate::kind::Kind::OwnTag });
    let values = [Some(false), Some(true), None, Some(false), Some(true)];
    assert_eq!(values.map(|value| hub.conditions.date(point, value).valid), [false, true, true, false, true]);
}

#[test]
fn a_restart_keeps_the_events_that_wait_and_tells_what_changed_meanwhile() {
    let (mut first, east) = (hub(), named(1, "East"));
    let _queue = first.start(east);
    [2, 1].into_iter().for_each(|code| first.hear(Kind::Position, code, Moment::now()));
    first.handle(east, Notice::Acknowledged(1));
    first.hear(Kind::Position, 2, Moment::now());
    let past = first.written();
    for (found, is_news) in [(2, false), (1, true)] {
        let mut second = hub_after(&past);
        let mut queue = second.start(east);
        assert_eq!(values(&mut queue), [(POSITION, 2), RESTART]);
        second.hear(Kind::Position, found, Moment::now());
        let has_invalid_time = queue.try_recv().ok().map(|it| it.unit.bytes()[12] & 0x80 != 0);
        assert_eq!(has_invalid_time, is_news.then_some(true));
    }
}

#[test]
fn a_refusal_and_an_unknown_outcome_have_values_of_their_own() {
    for (termination, code) in [(Termination::Done, 2), (Termination::Refused, 3), (Termination::Unknown, 4)]
    {
        let mut hub = hub();
        let mut queue = hub.start(master(1));
        [SELECT_OPEN, OPEN].into_iter().for_each(|qualifier| hub.command(master(1), qualifier));
        hub.finish((Key::of("B"), crate::kind::Verb::Command), termination);
        hub.outbox.release(u64::MAX);
        assert_eq!(values(&mut queue)[3..], [(OUTCOME, 1), (OUTCOME, code), (46, OPEN)]);
    }
}

#[test]
fn a_command_that_the_gateways_restart_interrupts_has_an_unknown_outcome() {
    let mut first = hub();
    let _queue = first.start(master(1));
    [SELECT_OPEN, OPEN].into_iter().for_each(|qualifier| first.command(master(1), qualifier));
    let told = values(&mut hub_after(&first.written()).start(master(1)));
    assert_eq!(told, [RESTART, (OUTCOME, 1), RESTART, (OUTCOME, 4)]);
}

#[test]
fn the_outcome_of_an_earlier_gateways_command_never_passes_for_that_of_the_last() {
    let mut first = hub();
    let _queue = first.start(master(1));
    [SELECT_OPEN, OPEN].into_iter().for_each(|qualifier| first.command(master(1), qualifier));
    first.finish((Key::of("B"), crate::kind::Verb::Command), Termination::Refused);
    let past = first.written();
    // This one acts, and is never written down.
    [SELECT_OPEN, OPEN].into_iter().for_each(|qualifier| first.command(master(1), qualifier));
    let told = values(&mut hub_after(&past).start(master(1)));
    assert_eq!(told, [RESTART, (OUTCOME, 1), (OUTCOME, 3), RESTART, (OUTCOME, 0)]);
}

fn a_moment() -> FirstAsked {
    std::thread::sleep(Duration::from_millis(1));
    let moment = FirstAsked::now();
    std::thread::sleep(Duration::from_millis(1));
    moment
}

/// The last date is also that of a select which waited inside its master, and which looks the same.
#[test]
fn a_master_is_up_to_date_only_as_far_as_it_has_answered_and_has_acknowledged_every_event() {
    let (start, mut hub) = (a_moment(), hub());
    let _queues = [1, 2].map(|id| hub.start(master(id)));
    let before_hold = a_moment();
    hub.handle(master(1), Notice::Reached(before_hold));
    assert!(hub.outbox.up_to_date(master(1)) < start, "it has yet to hear of the restart");
    hub.handle(master(1), Notice::Acknowledged(0));
    assert_eq!(hub.outbox.up_to_date(master(1)), before_hold);

    hub.hear(Kind::Held, 1, Moment::now());
    let after_hold = a_moment();
    hub.handle(master(2), Notice::Acknowledged(1));
    hub.handle(master(1), Notice::Reached(after_hold));
    assert_eq!(hub.outbox.up_to_date(master(1)), before_hold);
    assert!(hub.outbox.up_to_date(master(2)) < after_hold, "an acknowledgement may have waited too");
    hub.handle(master(1), Notice::Acknowledged(1));
    assert_eq!(hub.outbox.up_to_date(master(1)), after_hold);
}

use super::*;
use larkspur_grid::Position;
use larkspur_mesh::{Contacts, Reading, Secret, Tag};
use larkspur_node::operator::SideStatus;

/// Section n1 lies between A and B.
const ENDS: [(&str, [&str; 2]); 2] = [("A", ["North", "n1"]), ("B", ["n1", "n2"])];
const A: usize = 0;
const B: usize = 1;

fn field() -> Field {
    let contact = |(id, ends): (&str, [&str; 2])| Contact {
        id: id.into(),
        key: Key::of(id),
        address: ([127, 0, 0, 1], 1).into(),
        secret: Secret([0; 32]),
        sections: ends.map(String::from),
        sources: ["North"; 2].map(String::from),
    };
    Field::new(ENDS.map(contact).into(), Duration::from_secs(60), Time(0))
}

fn status(watch: usize, live: bool) -> Status {
    let side =
        |id: &str| SideStatus { id: id.into(), faulted: false, why_dark: None, tag: None, members: vec![] };
    Status {
        life: Incarnation(1),
        ready: true,
        own: None,
        wall_clock_us: 0,
        reading: Reading::resting(Contacts::At(Position::Closed), live),
        sides: ENDS[watch].1.map(side),
        neighbours: Vec::new(),
        wrong_sensors: Vec::new(),
        log_failed: false,
        ignored_datagrams: 0,
    }
}

/// Ends a poll of each in turn, and returns the last value that is told of this point.
fn told(field: &mut Field, polls: Vec<(usize, Option<Status>)>, of: &str, kind: Kind) -> Option<u32> {
    for ((watch, status), second) in polls.into_iter().zip(1..) {
        let now = Time(0) + Duration::from_secs(second);
        let waiting = Waiting { watch, until: now + POLL_PATIENCE, purpose: Purpose::Status };
        field.conclude(now, waiting, status.map(|status| Answer::Status(Box::new(status))));
    }
    let value = |news: &News| match *news {
        News::Value(point, code, _) if point == Point { of: Key::of(of), kind } => Some(code),
        _ => None,
    };
    field.news.iter().rev().find_map(value).unwrap()
}

#[test]
fn a_section_is_live_while_any_sensor_sees_voltage() {
    let polls = vec![(A, Some(status(A, true))), (B, Some(status(B, false)))];
    assert_eq!(told(&mut field(), polls, "n1", Kind::Live), Some(1));
}

#[test]
fn one_members_loss_of_voltage_has_the_others_asked_at_once() {
    let mut field = field();
    let polls = [(A, true), (B, true), (A, false)].map(|(watch, live)| (watch, Some(status(watch, live))));
    told(&mut field, polls.into(), "n1", Kind::Live);
    field.tick(Time(0) + Duration::from_secs(3));
    assert_eq!(field.calls.values().map(|waiting| waiting.watch).collect::<Vec<_>>(), [B]);
}

#[test]
fn a_fault_alarm_does_not_clear_when_its_controller_falls_silent() {
    let mut locator = status(A, false);
    locator.sides[1].faulted = true;
    let mut field = field();
    let polls = vec![(A, Some(locator)), (B, Some(status(B, false)))];
    assert_eq!(told(&mut field, polls, "n1", Kind::Faulted), Some(1));
    assert_eq!(told(&mut field, vec![(A, None)], "n1", Kind::Faulted), None);
}

#[test]
fn a_controller_that_has_moved_to_another_section_says_nothing_of_its_old_one() {
    let mut moved = status(B, true);
    (moved.sides[0].id, moved.sides[0].tag) = ("n1b".into(), Some(Tag::InForce));
    for (kind, value) in [(Kind::Live, Some(0)), (Kind::Tagged, None)] {
        let polls = vec![(A, Some(status(A, false))), (B, Some(moved.clone()))];
        assert_eq!(told(&mut field(), polls, "n1", kind), value, "{kind:?}");
    }
}

#[test]
fn a_tag_that_is_not_in_force_is_invalid() {
    for (tag, value) in [(Tag::InForce, Some(1)), (Tag::Unconfirmed, None)] {
        let mut holder = status(A, false);
        holder.sides[1].tag = Some(tag);
        let polls = vec![(A, Some(holder)), (B, Some(status(B, false)))];
        assert_eq!(told(&mut field(), polls, "n1", Kind::Tagged), value, "{tag:?}");
    }
}

#[test]
fn a_sensor_that_the_controllers_find_wrong_raises_its_alarm() {
    let mut blind = status(A, true);
    blind.wrong_sensors.push("Fault current passed A, and its flags missed it.".into());
    assert_eq!(told(&mut field(), vec![(A, Some(blind))], "A", Kind::SensorFailed), Some(1));
}

#[test]
fn an_unknown_current_is_invalid_and_contacts_that_never_rest_are_indeterminate() {
    let mut stuck = status(A, true);
    stuck.reading.contacts = Contacts::Travelling;
    (stuck.reading.overdue, stuck.reading.amps_unknown) = (Some(Position::Open), true);
    for (kind, value) in [(Kind::Current, None), (Kind::Position, Some(3))] {
        assert_eq!(told(&mut field(), vec![(A, Some(stuck.clone()))], "A", kind), value, "{kind:?}");
    }
}

#[test]
fn a_sensor_that_reads_dark_while_its_switch_carries_load_is_not_believed() {
    let mut feeding = status(B, false);
    feeding.reading.load_amps = 19;
    assert_eq!(told(&mut field(), vec![(B, Some(feeding))], "n2", Kind::Live), None);
}

//! Values, events and their confirms, asked for and unsolicited.

use crate::framing::addresses;
use crate::scripted::Scripted;
use larkspur_dnp3::outstation::{Config, ConfigError, Point, Refusal};
use larkspur_dnp3::{Flags, Kind, Outstation, PointId, Stamp, Value};

const ON_AT_1: &str = "0000 81 010000000000";
const OFF_AT_2: &str = "0000 01 020000000000";

#[test]
fn events_come_in_order_across_classes_and_before_the_values() {
    let mut outstation = Scripted::outstation(|_| {});
    outstation.set(300, Value::Analog(6.0), 0);
    outstation.set(0, Value::Binary(true), 1);
    outstation.set(0, Value::Binary(true), 2);
    let events = format!("200128 0100 2c01 01 06000000  020228 0100 {ON_AT_1}");
    let values = "010200 0001 81 81  0a0200 0707 01  1e0101 2c01 2c01 01 06000000";
    outstation.answers("c1 01 3c0106 3c0206 3c0306", &format!("e1 81 0000 {events} {values}"));
}

#[test]
fn an_event_stays_until_its_own_fragment_is_confirmed() {
    let mut outstation = Scripted::outstation(|_| {});
    outstation.set(0, Value::Binary(true), 1);
    let first = format!("e1 81 0000 020228 0100 {ON_AT_1}");
    outstation.answers("c1 01 3c0206", &first);
    outstation.set(0, Value::Binary(false), 2);
    outstation.answers("c1 01 3c0206", &first);
    outstation.hears("c2 00");
    outstation.hears("d1 00");
    outstation.answers("c2 01 3c0207 01", &format!("e2 81 0200 020228 0100 {ON_AT_1}"));
    outstation.hears("c2 00");
    outstation.answers("c3 01 3c0206", &format!("e3 81 0000 020228 0100 {OFF_AT_2}"));
}

#[test]
fn the_overflow_bit_stands_until_a_confirm_covers_the_last_loss() {
    let mut outstation = Scripted::outstation(|config| config.events_per_class = 1);
    outstation.set(0, Value::Binary(true), 1);
    outstation.set(300, Value::Analog(6.0), 0);
    outstation.set(300, Value::Analog(7.0), 0);
    outstation.answers("c1 01 3c0206", &format!("e1 81 0408 020228 0100 {ON_AT_1}"));
    outstation.set(300, Value::Analog(8.0), 0);
    outstation.hears("c1 00");
    outstation.answers("c2 01 3c0206", "e2 81 0408");
    outstation.hears("c2 00");
    outstation.answers("c3 01 3c0206", "c3 81 0400");
}

#[test]
fn a_variation_with_no_flags_never_hides_a_bad_value() {
    let mut outstation = Scripted::outstation(|_| {});
    outstation.answers("c1 01 010106 1e0406", "c1 81 0000 010100 0001 02  1e0401 2c01 2c01 0500");
    outstation.station.update(1, Value::Binary(true), Flags::COMM_LOST, Stamp(0)).unwrap();
    outstation.set(300, Value::Analog(1e6), 0);
    outstation.answers(
        "c2 01 010106 1e0406",
        "c2 81 0600 010100 0000 00  010200 0101 84  1e0201 2c01 2c01 21 ff7f",
    );
}

#[test]
fn relative_times_start_afresh_when_they_would_not_fit() {
    let mut outstation = Scripted::outstation(|_| {});
    for (is_on, stamp) in [(true, 1), (false, 0x10000), (true, 0x10001), (false, 0)] {
        outstation.set(0, Value::Binary(is_on), stamp);
    }
    let runs = "330107 01 010000000000 020328 0200 0000 81 0000 0000 01 ffff \
                330107 01 010001000000 020328 0100 0000 81 0000 \
                330107 01 000000000000 020328 0100 0000 01 0000";
    outstation.answers("c1 01 020306", &format!("e1 81 0000 {runs}"));
}

#[test]
fn a_read_gets_what_exists_and_is_told_of_the_rest() {
    let mut outstation = Scripted::outstation(|config| config.serial_number = Some("A42".into()));
    outstation.answers("c1 01 010000 0102", "c1 81 0004 010200 0101 81");
    assert_eq!(outstation.refusal(), Refusal::NoSuchPoint { group: 1 });
    outstation.answers("c2 01 6e0006 010017 01 00", "c2 81 0002 010200 0000 01");
    outstation.answers("c3 01 00f800 0000", "c3 81 0000 00f800 0000 01 03 413432");
    outstation.answers("c4 01 500100 000f", "c4 81 0000 500100 000f 0000");
    outstation.answers(&format!("c5 01 {}", "3c0106".repeat(600)), "c5 81 0004");
}

#[test]
fn a_read_that_comes_too_soon_waits() {
    let mut outstation = Scripted::outstation(|_| {});
    outstation.answers("c1 01 3c0206", "c1 81 0000");
    outstation.hears("c2 01 3c0206");
    outstation.sends(&[]);
    outstation.wait_ms(5);
    outstation.sends(&["c2 81 0000"]);
}

#[test]
fn a_master_that_never_confirms_the_empty_unsolicited_response_is_served() {
    let mut outstation = Scripted::outstation(|config| config.unsolicited = true);
    outstation.answers("c0 15 3c0206", "c0 81 0000");
    outstation.answers("c1 01 010206", "c1 81 0000 010200 0001 01 81");
    outstation.wait_ms(4980);
    outstation.sends(&["f1 82 0000"]);
}

#[test]
fn unsolicited_events_need_enabling_are_repeated_unchanged_and_hold_up_a_read() {
    let mut outstation = Scripted::outstation(|config| config.unsolicited = true);
    outstation.hears("d0 00");
    outstation.set(0, Value::Binary(true), 1);
    outstation.sends(&[]);
    outstation.hears("c1 14 3c0206");
    let first = format!("f1 82 0000 020228 0100 {ON_AT_1}");
    outstation.sends(&["c1 81 0200", &first]);
    outstation.set(0, Value::Binary(false), 2);
    outstation.wait_ms(5000);
    outstation.sends(&[&first]);
    outstation.hears("c2 01 3c0206");
    outstation.sends(&[]);
    outstation.hears("d1 00");
    outstation.sends(&[&format!("e2 81 0000 020228 0100 {OFF_AT_2}")]);
    // That goes unconfirmed, so it is sent unsolicited, and then in answer to a read that has outwaited it.
    outstation.wait_ms(5000);
    outstation.sends(&[&format!("f2 82 0000 020228 0100 {OFF_AT_2}")]);
    outstation.hears("c3 01 3c0206");
    outstation.wait_ms(5000);
    outstation.sends(&[&format!("e3 81 0000 020228 0100 {OFF_AT_2}")]);
}

#[test]
fn a_bad_list_of_points_is_refused_by_name() {
    let (point, id) =
        (Point::new(3, Value::Binary(true), Flags::ONLINE, None), PointId { kind: Kind::Binary, index: 3 });
    let error = |points: &[Point]| Outstation::new(Config::new(addresses()), points.to_vec()).err();
    assert_eq!(error(&[point, point]), Some(ConfigError::Duplicate(id)));
    assert_eq!(error(&[Point { event_variation: 9, ..point }]), Some(ConfigError::EventVariation(id, 9)));
}

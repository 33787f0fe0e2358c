//! What the Modbus driver refuses before it connects. `.ci/checks/modbus.sh` runs it against relays.

use crate::rack::Rack;
use serde_json::{Value, json};
use std::fs;
use std::net::TcpListener;

const COMMISSION: &str = "modbus commission fleet/controllers/T --state state";

fn example() -> Value {
    serde_json::from_str(include_str!("../../../../examples/recloser.modbus.json")).unwrap()
}

fn refusal(rack: &Rack, map: impl ToString, switch: &str, source_side: &str) -> String {
    refusal_with(rack, map, switch, &format!("--source-side {source_side} --serial 7"))
}

fn refusal_with(rack: &Rack, map: impl ToString, switch: &str, options: &str) -> String {
    fs::write(rack.directory.path().join("map.json"), map.to_string()).unwrap();
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let (status, text) = rack.larkspur(&format!(
        "modbus run fleet/controllers/{switch} --state state --map map.json {options} \
         --switchgear page --relay {}",
        relay.local_addr().unwrap()
    ));
    assert_eq!(status, 2, "{text}");
    text
}

#[test]
fn a_bad_map_names_the_point_and_the_cause() {
    let rack = Rack::provisioned();
    let register = |address: u32| json!({"table": "input_register", "address": address});
    for (name, point, expected) in [
        ("closd", register(20), "points.closd: unknown point; the nearest known one is `closed`"),
        ("closed", register(20), "points.closed: a status in a register needs a `bit`"),
        ("closed", Value::Null, "points.closed: is missing, and every relay needs it"),
        ("trips", Value::Null, "points.trips: is missing, and a breaker or a recloser needs it"),
        ("block_reclosing", Value::Null, "a relay that recloses needs it"),
        ("trips", register(4), "points.trips: it is in the same place as `openings`"),
        ("trips", register(0), "points.trips: it is in the same place as `fault_current`"),
        ("open", json!({"table": "discrete_input", "address": 0, "invert": true}), "one auxiliary contact"),
        ("kw", json!({"table": "input_register", "address": 20, "scale": null}), "points.kw.scale"),
        ("serial", Value::Null, "points.serial: is missing, and --serial needs it"),
        ("trips", register(70_000), "points.trips.address"),
        ("trips", json!({"table": "coil", "address": 20}), "must lie in a register"),
        ("trips", json!({"table": "input_register", "address": 20, "scale": 2}), "`scale` has no meaning"),
        ("kw", json!({"table": "input_register", "address": 65_535, "coding": "f32"}), "past address 65535"),
        ("kw", json!({"table": "input_register", "adress": 9}), "address"),
        ("do_close", register(20), "points.do_close: only a coil or a holding register can be written"),
        ("do_close", json!({"table": "coil", "address": 0}), "same place as `do_close`"),
    ] {
        let mut map = example();
        let points = map["points"].as_object_mut().unwrap();
        points.insert(name.into(), point);
        points.retain(|_, point| !point.is_null());
        let text = refusal(&rack, map, "T", "s1");
        assert!(text.contains("map.json") && text.contains(expected), "{text}");
    }
}

#[test]
fn the_example_s_map_works_no_relay_until_it_is_told_which() {
    let text = refusal_with(&Rack::provisioned(), example(), "T", "--source-side s1");
    assert!(text.contains("points.serial: needs --serial"), "{text}");
}

#[test]
fn a_point_that_is_given_twice_is_named() {
    let map = example().to_string().replace(r#""hot_line""#, r#""handle_down""#);
    let text = refusal(&Rack::provisioned(), map, "T", "s1");
    assert!(text.contains(r#""handle_down" is given twice"#), "{text}");
}

#[test]
fn latches_that_are_missing_damaged_or_another_switch_s_are_never_replaced_unasked() {
    let rack = Rack::provisioned();
    assert!(refusal(&rack, example(), "T", "s1").contains("the driver's `commission`"));
    assert_eq!([0, 1].map(|_| rack.larkspur(COMMISSION).0), [0, 2]);
    assert!(refusal(&rack, example(), "BS", "s1").contains(r#"the latches of "T", not of "BS""#));
    assert!(refusal(&rack, example(), "T", "n1").contains(r#"joins "n2" and "s1", not "n1""#));
    let latches = rack.directory.path().join("state/latches.json");
    fs::write(&latches, "{\"format\": 1,").unwrap();
    assert!(refusal(&rack, example(), "T", "s1").contains("latches.json"));
    assert_eq!(fs::read_to_string(latches).unwrap(), "{\"format\": 1,");
}

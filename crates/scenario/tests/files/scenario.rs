use crate::grid;
use larkspur_scenario::{Action, Disk, Network, Record, Request, Scenario};

pub const EVERY_EVENT: &str = r#"{"format": 1, "seed": 18446744073709551615, "duration_ms": 12000.5,
  "network": {"loss": 0.05, "radio_ms": [5, 50]},
  "events": [
    {"at_ms": 1, "on": {"ev": "command", "switch": "T"}, "after_ms": 3, "do": "kill", "switch": "T", "for_ms": 15},
    {"at_ms": 1, "do": "tag", "section": "n2"},
    {"at_ms": 1, "do": "untag", "section": "n2", "switch": "T"},
    {"at_ms": 1, "do": "fault", "section": "<b>\"=1+1"},
    {"at_ms": 1, "do": "repair", "section": "n1"},
    {"at_ms": 1, "do": "source_off", "source": "North"},
    {"at_ms": 1, "do": "open", "switch": "N1"},
    {"at_ms": 1, "do": "close", "switch": "N1"},
    {"at_ms": 1, "do": "release", "switch": "N1"},
    {"at_ms": 1, "do": "hand_open", "switch": "N1"},
    {"at_ms": 1, "do": "normalize", "switch": "BN"},
    {"at_ms": 1, "do": "automation_off", "switch": "BN"},
    {"at_ms": 1, "do": "automation_on", "switch": "BN"},
    {"at_ms": 1, "do": "jam", "switch": "T", "for_ms": 0.25},
    {"at_ms": 1, "do": "kill", "switch": "T", "clock_back_ms": 9},
    {"at_ms": 1, "do": "kill", "switch": "T", "disk": "corrupt"},
    {"at_ms": 1, "do": "kill", "switch": "T", "disk": "empty", "clock_back_ms": 5},
    {"at_ms": 1, "do": "fault", "section": "n1", "trips": 2},
    {"at_ms": 1, "do": "trip", "switch": "N1"},
    {"at_ms": 1, "do": "blind", "switch": "N1", "known": true, "for_ms": 5},
    {"at_ms": 1, "do": "flag_reset", "switch": "N1"},
    {"at_ms": 1, "do": "load", "section": "n1", "kw": 1200.5},
    {"at_ms": 1, "do": "dead_voltage_sensor", "switch": "T", "section": "n2", "for_ms": 5},
    {"at_ms": 1, "do": "local", "switch": "T", "for_ms": 5},
    {"at_ms": 1, "do": "advise_only", "switch": "BN"},
    {"at_ms": 1, "do": "approve", "switch": "BN"},
    {"at_ms": 1, "do": "pause", "switch": "T"},
    {"at_ms": 1, "do": "cut", "between": ["T", "N1"], "one_way": true},
    {"at_ms": 1, "do": "slow", "between": ["T", "BS"], "delay_ms": 800},
    {"at_ms": 1, "do": "lossy", "between": ["T", "BS"], "loss": 0.3, "burst_ms": 50},
    {"at_ms": 1, "do": "disk", "switch": "T", "state": "slow", "delay_ms": 20},
    {"at_ms": 1, "do": "disk", "switch": "T", "state": "full"}
  ]}"#;

#[test]
fn every_event_is_written_as_it_was_read() {
    let scenario = Scenario::parse(EVERY_EVENT, &grid()).unwrap();
    assert_eq!(Scenario::parse(&scenario.to_json(&grid()), &grid()), Ok(scenario));
}

#[test]
fn what_is_left_out_takes_its_default() {
    let scenario = Scenario::parse(EVERY_EVENT, &grid()).unwrap();
    assert_eq!(scenario.network, Network { loss: 0.05, radio_ms: [5.0, 50.0], ..Network::default() });
    assert_eq!(scenario.events[0].action, Action::Kill { switch: 2, disk: Disk::Kept, clock_back_ms: 0.0 });
    assert_eq!(scenario.events[1].action.request(&grid()), Some((Request::Tag, 1)));
}

#[test]
fn on_matches_only_a_record_with_all_its_values() {
    let scenario = Scenario::parse(EVERY_EVENT, &grid()).unwrap();
    let matches = |line| {
        scenario.events[0].on.as_ref().unwrap().matches(&Record::parse(line, &grid()).unwrap().unwrap())
    };
    assert!(matches(r#"{"t": 5, "ev": "command", "switch": "T", "to": "open"}"#));
    assert!(!matches(r#"{"t": 5, "ev": "command", "switch": "N1", "to": "open"}"#));
    assert!(!matches(r#"{"t": 5, "ev": "event", "do": "jam", "switch": "T"}"#));
}

#[test]
fn a_bad_event_s_error_names_the_place_and_the_cause() {
    for (event, message) in [
        (
            r#""do": "falt", "section": "n1""#,
            r#"line 2, events[0].do: unknown event "falt"; the nearest known one is "fault""#,
        ),
        (r#""do": "fault", "secton": "n1""#, r#"unknown field "secton"; the nearest known one is "section""#),
        (
            r#""do": "jam", "switch": "T", "for": 5"#,
            r#"unknown field "for"; the nearest known one is "for_ms""#,
        ),
        (
            r#""do": "fault", "section": "N2""#,
            r#"events[0].section: unknown section "N2"; the nearest known one is "n2""#,
        ),
        (r#""do": "fault", "section": "n1", "for_ms": 5"#, r#"unknown field "for_ms""#),
        (r#""do": "fault""#, r#"the field "section" is missing"#),
        (r#""do": "jam", "switch": "T", "switch": "N1""#, "given twice"),
        (r#""do": "jam", "switch": "T", "for_ms": -1"#, "expected a number from 0"),
        (r#""do": "jam", "switch": "T", "for_ms": "5""#, r#"expected a number, found "5""#),
        (r#""do": "kill", "switch": "T", "disk": "emtpy""#, r#"the nearest known one is "empty""#),
        (r#""do": "fault", "section": "n1", "trips": 0"#, "a whole number from 1 to 100"),
        (r#""do": "load", "section": "n1", "kw": -1"#, "expected a number from 0"),
        (r#""do": "dead_voltage_sensor", "section": "n1", "switch": "T""#, "on the section's boundary"),
        (r#""do": "approve", "switch": "T""#, "expected a breaker"),
        (r#""do": "normalize", "switch": "T""#, "expected a breaker"),
        (r#""do": "cut", "between": ["BN", "BS"]"#, "share a section or a source"),
        (r#""do": "tag", "section": "n1", "switch": "T""#, "on the section's boundary"),
        (r#""do": "open", "switch": "T", "holder": "Ana", "sections": ["n1"]"#, "beside the switch"),
        (r#""do": "close", "switch": "T", "holder": "Ana""#, "sections"),
        (
            r#""do": "jam", "switch": "T", "on": {"ev": "comand"}"#,
            r#"events[0].on.ev: unknown record "comand""#,
        ),
        (r#""do": "jam", "switch": "T","#, "line 2, column 41: not valid JSON"),
    ] {
        let text = format!("{{\"duration_ms\": 10, \"events\": [\n{{\"at_ms\": 1, {event}}}]}}");
        let error = Scenario::parse(&text, &grid()).unwrap_err().to_string();
        assert!(error.contains(message), "{error}");
    }
}

#[test]
fn a_bad_setting_s_error_names_the_place_and_the_cause() {
    for (text, message) in [
        (
            r#"{"duration_ms": 1, "network": {"loss": 5}}"#,
            "network.loss: expected a number from 0 to 1, found 5",
        ),
        (r#"{"duration_ms": 1, "network": {"radio_ms": [9, 1]}}"#, "low at most high"),
        (r#"{"duration_ms": 1, "evnts": []}"#, r#"the nearest known one is "events""#),
        (r#"{"format": 2, "duration_ms": 1}"#, "expected format 1"),
        ("[]", "expected an object"),
    ] {
        let error = Scenario::parse(text, &grid()).unwrap_err().to_string();
        assert!(error.contains(message), "{error}");
    }
}

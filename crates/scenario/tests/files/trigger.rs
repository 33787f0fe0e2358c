use crate::grid;
use crate::scenario::EVERY_EVENT;
use crate::trace::EVERY_RECORD;
use larkspur_scenario::{Ev, Event, Record, Scenario};

fn waiting_on(on: &str) -> Result<Event, String> {
    Event::parse(&format!(r#"{{"do": "jam", "switch": "T", "on": {on}}}"#), &grid())
        .map_err(|error| error.to_string())
}

#[test]
fn on_can_name_every_field_of_every_record() {
    let grid = grid();
    let events = Scenario::parse(EVERY_EVENT, &grid).unwrap().events.into_iter();
    let records: Vec<Record> =
        (EVERY_RECORD.lines().map(|line| Record::parse(line, &grid).unwrap().unwrap()))
            .chain(events.map(|event| Record { t: 1.0, ev: Ev::Event(Box::new(event)) }))
            .collect();
    for record in &records {
        let event = waiting_on(&record.to_json(&grid)).unwrap();
        assert_eq!(Event::parse(&event.to_json(&grid), &grid).as_ref(), Ok(&event));
        let matched = records.iter().filter(|other| event.on.as_ref().unwrap().matches(other));
        assert_eq!(matched.collect::<Vec<_>>(), [record]);
    }
}

#[test]
fn a_bad_on_s_error_names_the_place_and_the_cause() {
    let nested = |depth: usize| format!("{}{{}}{}", r#"{"on": "#.repeat(depth - 1), "}".repeat(depth - 1));
    assert!(waiting_on(&nested(8)).is_ok());
    for (on, message) in [
        (r#"{"burst": 5}"#, r#"on: unknown field "burst"; the nearest known one is "burst_ms""#),
        (r#"{"on": {"swich": "T"}}"#, r#"on.on: unknown field "swich"; the nearest known one is "switch""#),
        (r#"{"loss": 30}"#, "on.loss: expected a number from 0 to 1"),
        (r#"{"differs": 1}"#, "on.differs: expected true or false"),
        (&nested(100_000), "nested more than 8 deep"),
    ] {
        let error = waiting_on(on).unwrap_err();
        assert!(error.contains(message), "{error}");
    }
}

mod common;

use larkspur_grid::{NeighbourIx, Position, Side, Slice};
use larkspur_lab::{Fleet, SimError, simulate};
use larkspur_mesh::{
    Asked, Command, Contacts, Effect, Incarnation, Inputs, Order, OrderId, Pace, Protocol, Refusal, Time,
};
use larkspur_scenario::{Action, Ev, Event, Record, Scenario};
use std::sync::Arc;

/// Opens its switch, once, when both sides are dark.
#[derive(Clone)]
struct OpensWhenDark {
    commanded: bool,
}

impl Protocol for OpensWhenDark {
    type Signal = bool;
    type Detail = ();
    fn start(_: Arc<Slice>, _: Incarnation, _: Time) -> Self {
        OpensWhenDark { commanded: false }
    }
    fn hear(&mut self, _: NeighbourIx, _: Incarnation, _: bool) {}
    fn order(&mut self, _: Time, _: OrderId, _: Order, _: Asked) {}
    fn step(&mut self, inputs: &Inputs<'_, ()>, effects: &mut Vec<Effect>) -> Pace {
        let closed = inputs.reading.contacts == Contacts::At(Position::Closed);
        if closed && !self.commanded && inputs.reading.sides.iter().all(|side| !side.live) {
            self.commanded = true;
            effects.push(Effect::Command(Command::Move(Position::Open)));
        }
        Pace { caught_up: true, ..Pace::default() }
    }
    fn signal(&self, _: NeighbourIx) -> bool {
        self.commanded
    }
    fn detail(&self) {}
    fn why_dark(&self, _: Side) -> Option<Refusal> {
        None
    }
}

const N3: usize = 3;

fn try_run(seed: u64, loss: f64, more_events: &str) -> Result<Vec<Record>, SimError> {
    let grid = common::grid();
    let text = format!(
        r#"{{"seed": {seed}, "duration_ms": 6000, "network": {{"loss": {loss}, "late_share": 0.1}},
        "events": [{{"at_ms": 100, "do": "fault", "section": "n3"}} {more_events}]}}"#
    );
    simulate::<OpensWhenDark>(&grid, &Scenario::parse(&text, &grid).unwrap())
}

fn run(more_events: &str) -> Vec<Record> {
    try_run(1, 0.05, more_events).unwrap()
}

fn time_of(records: &[Record], wanted: impl Fn(&Ev) -> bool) -> f64 {
    records.iter().find(|record| record.t >= 0.0 && wanted(&record.ev)).unwrap().t
}

fn command_time(records: &[Record]) -> f64 {
    time_of(records, |ev| matches!(ev, Ev::Command { switch: N3, .. }))
}

#[test]
fn the_same_seed_gives_the_same_trace_and_another_does_not() {
    assert_eq!(try_run(5, 0.2, ""), try_run(5, 0.2, ""));
    assert_ne!(try_run(5, 0.2, ""), try_run(6, 0.2, ""));
}

#[test]
fn a_shared_start_up_gives_the_same_traces_as_separate_ones() {
    let grid = common::grid();
    let fault = |seed, section| Scenario {
        seed,
        events: vec![Event::at(0.0, Action::fault(section))],
        ..Scenario::quiet(2000.0)
    };
    Fleet::new(&grid).after_start_up::<OpensWhenDark, _>(&fault(1, 0), |started| {
        for scenario in [fault(1, 2), fault(1, 0), fault(2, 2)] {
            let mut records = Vec::new();
            started.run(&scenario, &mut records).unwrap();
            assert_eq!(records, simulate::<OpensWhenDark>(&grid, &scenario).unwrap());
        }
    });
}

#[test]
fn time_zero_comes_when_all_are_ready_and_show_every_switch() {
    let records = run("");
    let early = || records.iter().filter(|record| record.t < 0.0);
    assert_eq!(early().filter(|record| matches!(record.ev, Ev::Ready { .. })).count(), 7);
    let shown = early().filter_map(|record| {
        if let Ev::View { by, switch, .. } = record.ev { Some((by, switch)) } else { None }
    });
    assert_eq!(shown.collect::<std::collections::BTreeSet<_>>().len(), 7 * 7);
    assert!(records.is_sorted_by(|a, b| a.t <= b.t));
    assert_eq!(records.last(), Some(&Record { t: 6000.0, ev: Ev::Done }));
}

#[test]
fn a_network_that_carries_nothing_never_reaches_time_zero() {
    assert!(matches!(try_run(1, 1.0, ""), Err(SimError::NoStart { .. })));
}

#[test]
fn a_pause_can_fall_between_a_reading_and_its_command() {
    let dip = r#", {"at_ms": 10, "do": "source_off", "source": "North", "for_ms": 20},
        {"at_ms": 100, "do": "repair", "section": "n3"}"#;
    let at = command_time(&run(dip));
    let others =
        ["BN", "N1", "R"].map(|id| format!(r#", {{"at_ms": 0, "do": "jam", "switch": "{id}"}}"#)).concat();
    let paused_for = |ms: u32| {
        let pause = format!(r#", {{"at_ms": {at}, "do": "pause", "switch": "N3", "for_ms": {ms}}}"#);
        run(&[dip, &others, &pause].concat())
    };
    assert!((command_time(&paused_for(10)) - at - 10.0).abs() < 0.01);
    // The section is live again before these pauses end, so the move lapses.
    for ms in [50, 1000] {
        assert!(!paused_for(ms).iter().any(|record| matches!(record.ev, Ev::Command { switch: N3, .. })));
    }
}

#[test]
fn each_kind_of_disk_gives_back_what_it_should() {
    let recovered = |disk: &str| {
        let records = run(&format!(
            r#", {{"at_ms": 2000, "do": "kill", "switch": "N3", "for_ms": 100, "disk": "{disk}"}}"#
        ));
        records.iter().find_map(|record| {
            if let Ev::Recovered { version, .. } = record.ev { Some(version) } else { None }
        })
    };
    let records = run("");
    let synced_by = |t: f64| {
        let earlier = records.iter().rev().filter(|record| record.t < t);
        earlier.into_iter().find_map(|record| {
            if let Ev::Synced { by: N3, version } = record.ev { Some(version) } else { None }
        })
    };
    assert!(synced_by(2000.0) > synced_by(0.0));
    assert_eq!(
        ["kept", "old", "empty", "corrupt"].map(recovered),
        [synced_by(2000.0), synced_by(0.0), Some(0), Some(0)]
    );
}

#[test]
fn a_slow_or_full_disk_holds_back_the_sync() {
    let synced = |disk: &str| {
        let records =
            run(&format!(r#", {{"at_ms": 0, "do": "disk", "switch": "N3", "for_ms": 3000, {disk}}}"#));
        time_of(&records, |ev| matches!(ev, Ev::Synced { by: N3, .. }))
    };
    assert!((1580.0..1620.0).contains(&synced(r#""state": "slow", "delay_ms": 1000"#)));
    assert_eq!(synced(r#""state": "slow", "delay_ms": 9000"#), 3000.0);
    assert!(synced(r#""state": "full""#) > 3000.0);
}

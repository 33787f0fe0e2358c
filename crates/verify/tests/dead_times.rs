//! Dead times of devices in series can follow each other with no voltage below. The checker doesn't see a switch move in them.

use larkspur_core::Healer;
use larkspur_grid::Grid;
use larkspur_lab::Fleet;
use larkspur_scenario::{Cause, Ev, Scenario};

const BELOW_W: &str = r#"{"at_ms": 3000, "do": "fault", "section": "a3"}"#;
const ABOVE_R: &str = r#"{"at_ms": 3100, "do": "fault", "section": "a1", "trips": 2}"#;

/// How long after the last reclose of B or R the load-break switch W is told to open.
fn opens_after_ms(events: &[&str]) -> f64 {
    let grid = Grid::from_json(
        r#"{"format": 1, "sources": [{"id": "A"}],
        "sections": [{"id": "a1", "load_kw": 600}, {"id": "a2", "load_kw": 600}, {"id": "a3", "load_kw": 600}],
        "switches": [
            {"id": "B", "ends": ["A", "a1"], "kind": "breaker", "normal": "closed", "rating_kw": 8000, "reclose_ms": [470, 1000]},
            {"id": "R", "ends": ["a1", "a2"], "kind": "recloser", "normal": "closed", "reclose_ms": [800]},
            {"id": "W", "ends": ["a2", "a3"], "kind": "switch", "normal": "closed"}]}"#,
    )
    .unwrap();
    let text = format!(
        r#"{{"format": 1, "seed": 1, "duration_ms": 14000, "skew_ms": 100, "stamp_ms": 4, "events": [{}]}}"#,
        events.join(",")
    );
    let scenario = Scenario::parse(&text, &grid).unwrap();
    let mut trace = Vec::new();
    Fleet::new(&grid).run::<Healer>(&scenario, &mut trace).unwrap();
    assert_eq!(larkspur_check::check(&grid, &scenario, &trace).broken().count(), 0);
    let w = grid.switch_index("W").unwrap();
    let told = trace.iter().find(|it| matches!(it.ev, Ev::Command { switch, .. } if switch == w));
    let reclosed = trace.iter().rfind(|it| matches!(it.ev, Ev::Position { cause: Cause::Reclose, .. }));
    told.expect("W opens").t - reclosed.expect("protection recloses").t
}

#[test]
fn a_switch_stays_closed_through_two_devices_dead_times() {
    let after_ms = opens_after_ms(&[BELOW_W, ABOVE_R]);
    assert!(after_ms > 0.0, "{after_ms}");
}

#[test]
fn it_needs_no_word_from_the_recloser_to_stay_closed() {
    let after_ms = opens_after_ms(&[r#"{"at_ms": 2990, "do": "kill", "switch": "R"}"#, BELOW_W, ABOVE_R]);
    assert!(after_ms > 0.0, "{after_ms}");
}

#[test]
fn it_stays_closed_though_a_restart_has_lost_what_is_above() {
    let kill = r#"{"at_ms": 2990, "do": "kill", "switch": "W", "for_ms": 210}"#;
    let after_ms = opens_after_ms(&[kill, BELOW_W, ABOVE_R]);
    assert!(after_ms > 0.0, "{after_ms}");
}

#[test]
fn a_lockout_that_is_told_waits_for_no_dead_time() {
    let after_ms = opens_after_ms(&[BELOW_W]);
    assert!((0.0..800.0).contains(&after_ms), "{after_ms}");
}

/// When the fault beyond W is located, and when B last trips, if W's controller restarts in B's first dead time.
fn located_and_last_trip_ms(trips: u32, seed: u64) -> (Vec<f64>, f64) {
    let grid = Grid::from_json(
        r#"{"format": 1, "sources": [{"id": "A"}], "sections": [{"id": "a1", "load_kw": 600}, {"id": "a2", "load_kw": 600}],
        "switches": [
            {"id": "B", "ends": ["A", "a1"], "kind": "breaker", "normal": "closed", "rating_kw": 8000, "reclose_ms": [5000, 8000]},
            {"id": "W", "ends": ["a1", "a2"], "kind": "switch", "normal": "closed"}]}"#,
    )
    .unwrap();
    let text = format!(
        r#"{{"format": 1, "seed": {seed}, "duration_ms": 25000, "events": [
            {{"at_ms": 3000, "do": "fault", "section": "a2", "trips": {trips}}},
            {{"at_ms": 3500, "do": "kill", "switch": "W", "for_ms": 500}}]}}"#
    );
    let scenario = Scenario::parse(&text, &grid).unwrap();
    let mut trace = Vec::new();
    Fleet::new(&grid).run::<Healer>(&scenario, &mut trace).unwrap();
    assert_eq!(larkspur_check::check(&grid, &scenario, &trace).broken().count(), 0);
    let located = trace.iter().filter(|it| matches!(it.ev, Ev::Located { .. }));
    let tripped = trace.iter().rfind(|it| matches!(it.ev, Ev::Position { cause: Cause::Trip, .. }));
    (located.map(|it| it.t).collect(), tripped.expect("B trips").t)
}

#[test]
fn a_restart_in_a_dead_time_locates_a_fault_only_at_the_lockout() {
    for seed in 0..20 {
        for trips in [1, 2] {
            assert_eq!(located_and_last_trip_ms(trips, seed).0, [0.0; 0], "{trips} trips, seed {seed}");
        }
        let (located, lockout) = located_and_last_trip_ms(3, seed);
        assert!(
            matches!(located[..], [t] if (lockout..lockout + 1000.0).contains(&t)),
            "{located:?}, seed {seed}"
        );
    }
}

//! A switch's record of one fault current clears its section of no later one.

use larkspur_core::Healer;
use larkspur_grid::{Grid, Position};
use larkspur_lab::simulate;
use larkspur_scenario::{Cause, Ev, Scenario};
use serde_json::{Value, json};

/// S -B- c1 -W2- c2 -W3- c3
fn line(flag_ms: [u32; 2], reclose_ms: &[u32]) -> Grid {
    let file = json!({
        "sources": [{"id": "S"}],
        "sections": (["c1", "c2", "c3"].map(|id| json!({"id": id, "load_kw": 100}))),
        "switches": [
            {"id": "B", "ends": ["S", "c1"], "kind": "breaker", "normal": "closed", "rating_kw": 2000,
                "flag_ms": flag_ms[0], "reclose_ms": reclose_ms},
            {"id": "W2", "ends": ["c1", "c2"], "kind": "switch", "normal": "closed", "flag_ms": flag_ms[1]},
            {"id": "W3", "ends": ["c2", "c3"], "kind": "switch", "normal": "closed"},
        ],
    });
    Grid::from_json(&file.to_string()).unwrap()
}

/// With faults in c1 and c3, with and without a driver.
fn assert_nothing_closes_and_c2_is_not_located(grid: &Grid, events: &[Value]) {
    let mut events = events.to_vec();
    events.sort_by_key(|event| event["at_ms"].as_u64());
    for seed in 0..6 {
        let mut scenario = json!({"format": 1, "seed": seed, "duration_ms": 12_000, "events": events});
        if seed % 2 == 1 {
            (scenario["skew_ms"], scenario["stamp_ms"]) = (100.into(), 4.into());
        }
        let trace = simulate::<Healer>(grid, &Scenario::parse(&scenario.to_string(), grid).unwrap()).unwrap();
        let wrong = trace.iter().find(|record| match record.ev {
            Ev::Position { to: Position::Closed, cause: Cause::Command, .. } => true,
            Ev::Located { section, .. } => grid.sections()[section].id == "c2",
            _ => false,
        });
        assert!(wrong.is_none(), "{wrong:?} in {scenario} on {:?}", grid.switches());
    }
}

fn fault(section: &str, at_ms: u32) -> Value {
    json!({"at_ms": at_ms, "do": "fault", "section": section})
}

fn dead_sensor(section: &str, at_ms: u32, known: bool) -> Value {
    json!({"at_ms": at_ms, "do": "dead_voltage_sensor", "switch": "W2", "section": section, "known": known})
}

#[test]
fn though_dead_voltage_sensors_hide_the_reclose_between_them() {
    for (flag_ms, dead_ms) in [(0, 300), (0, 2000), (400, 300), (400, 2000)] {
        for dies_ms in [990, 1040, 1200] {
            for [above, below] in [[false, false], [true, false], [false, true], [true, true]] {
                let sensors = [dead_sensor("c1", dies_ms, above), dead_sensor("c2", dies_ms, below)];
                let events = [sensors, [fault("c3", 1000), fault("c1", 1250)]].concat();
                assert_nothing_closes_and_c2_is_not_located(&line([flag_ms; 2], &[dead_ms]), &events);
            }
        }
    }
}

#[test]
fn though_a_restart_then_lines_the_counts_up() {
    for switch in ["B", "W2"] {
        for at_ms in [3000, 3400, 4300] {
            let restart = json!({"at_ms": at_ms, "do": "kill", "switch": switch, "for_ms": 300});
            let [above, below] = ["c1", "c2"].map(|section| dead_sensor(section, 1200, false));
            let events = [fault("c3", 1000), above, below, fault("c1", 1250), restart];
            assert_nothing_closes_and_c2_is_not_located(&line([0; 2], &[2000]), &events);
        }
    }
}

#[test]
fn though_both_are_too_brief_to_poll_and_a_slow_indicator_dates_neither() {
    let order = |what: &str, switch: &str, at_ms: u32| json!({"at_ms": at_ms, "do": what, "switch": switch});
    for flag_ms in [[400, 400], [400, 0], [0, 400]] {
        for second_ms in [1050, 1150, 1300] {
            let first = [fault("c3", 1000), order("trip", "W3", 1001)];
            let second =
                [fault("c1", second_ms), order("trip", "B", second_ms + 6), order("close", "B", 5000)];
            assert_nothing_closes_and_c2_is_not_located(&line(flag_ms, &[]), &[&first[..], &second].concat());
        }
    }
}

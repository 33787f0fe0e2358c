mod common;

use larkspur_grid::Grid;
use larkspur_lab::{Cue, Delivery, Director, News, Plant, Sensor, Strike};
use larkspur_mesh::{Order, Time};
use larkspur_scenario::{Disk, Ev, Record, Scenario};
use std::time::Duration;

const N1: usize = 1;
const R: usize = 2;
const L: usize = 4;

/// Every cue but the records, with its time in ms. `told` are the controllers' records.
fn cues(grid: &Grid, events: &str, told: &[(u64, Ev)]) -> Vec<(u64, Cue)> {
    let scenario =
        Scenario::parse(&format!(r#"{{"duration_ms": 3000, "events": [{events}]}}"#), grid).unwrap();
    let (mut director, mut plant) = (Director::new(grid, &scenario, Time(0)), Plant::new(grid, 0));
    let (mut all, mut cues) = (Vec::new(), Vec::new());
    for ms in 0..=3000 {
        let now = Time(ms * 1000);
        plant.advance(now, &mut News::default());
        for (_, ev) in told.iter().filter(|(at, _)| *at == ms) {
            director.observe(now, &Record { t: ms as f64, ev: ev.clone() });
        }
        while director.poll(now, plant.circuit(), &mut cues) {
            for cue in cues.drain(..).filter(|cue| !matches!(cue, Cue::Record(_))) {
                if let Cue::Plant(strike) = cue {
                    plant.strike(now, strike, &mut News::default());
                }
                all.push((ms, cue));
            }
        }
    }
    all
}

fn orders(cues: Vec<(u64, Cue)>) -> Vec<(u64, usize, Order)> {
    let order = |(ms, cue)| {
        if let Cue::Deliver(Delivery::Order { switch, order, .. }) = cue {
            Some((ms, switch, order))
        } else {
            None
        }
    };
    cues.into_iter().filter_map(order).collect()
}

#[test]
fn overlapping_kills_and_pauses_make_one_restart_when_the_last_ends() {
    let events = r#"{"at_ms": 100, "do": "kill", "switch": "R", "for_ms": 500, "disk": "empty"},
        {"at_ms": 200, "do": "kill", "switch": "R", "for_ms": 100, "clock_back_ms": 9},
        {"at_ms": 500, "do": "pause", "switch": "R", "for_ms": 400}"#;
    let restart = Cue::Restart { switch: R, disk: Disk::Empty, clock_back: Duration::from_millis(9) };
    assert_eq!(cues(&common::grid(), events, &[]), [(100, Cue::Kill { switch: R }), (900, restart)]);
}

#[test]
fn a_cut_lasts_until_the_later_end_in_each_direction() {
    let events = r#"{"at_ms": 0, "do": "cut", "between": ["N1", "R"], "for_ms": 500},
        {"at_ms": 100, "do": "cut", "between": ["R", "N1"], "one_way": true, "for_ms": 900}"#;
    let healed = cues(&common::grid(), events, &[]).into_iter().filter_map(|(ms, cue)| match cue {
        Cue::Deliver(Delivery::Link(change)) if !change.cut => Some((ms, change.from)),
        _ => None,
    });
    assert_eq!(healed.collect::<Vec<_>>(), [(500, N1), (1000, R)]);
}

#[test]
fn a_triggered_event_happens_once_after_the_first_match_from_its_time() {
    let events =
        r#"{"at_ms": 500, "on": {"ev": "ready", "by": "R"}, "after_ms": 30, "do": "open", "switch": "L"}"#;
    let told = [(400, R), (600, N1), (700, R), (900, R)].map(|(ms, by)| (ms, Ev::Ready { by }));
    assert_eq!(orders(cues(&common::grid(), events, &told)), [(730, L, Order::Open)]);
}

#[test]
fn the_crew_repeats_a_repair_to_running_controllers_until_it_is_cleared() {
    let grid = common::grid();
    let events = r#"{"at_ms": 0, "do": "fault", "section": "n2"}, {"at_ms": 0, "do": "kill", "switch": "N1"},
        {"at_ms": 0, "do": "pause", "switch": "R"}, {"at_ms": 1000, "do": "repair", "section": "n2"}"#;
    let cleared = Ev::Cleared { by: L, section: grid.section_index("n2").unwrap(), age_ms: 0.0 };
    let repaired = Order::Repaired(larkspur_grid::Side::A);
    assert_eq!(
        orders(cues(&grid, events, &[(1600, cleared)])),
        [1000, 1250, 1500].map(|ms| (ms, L, repaired))
    );
}

#[test]
fn a_section_that_is_live_only_beyond_another_fault_has_its_repair_reported() {
    let events = r#"{"at_ms": 0, "do": "fault", "section": "n4"}, {"at_ms": 10, "do": "fault", "section": "n1"},
        {"at_ms": 20, "do": "repair", "section": "n4"}"#;
    assert!(orders(cues(&common::grid(), events, &[])).iter().any(|(ms, ..)| *ms > 1000));
}

#[test]
fn nobody_is_told_of_the_repair_of_a_live_section() {
    assert_eq!(orders(cues(&common::grid(), r#"{"at_ms": 0, "do": "repair", "section": "n2"}"#, &[])), []);
}

#[test]
fn a_release_raises_the_handle_even_when_its_request_is_lost_on_a_dead_controller() {
    let events = r#"{"at_ms": 0, "do": "kill", "switch": "L"}, {"at_ms": 5, "do": "release", "switch": "L"}"#;
    let raised = Cue::Plant(Strike::Handle { switch: L, down: false });
    assert_eq!(cues(&common::grid(), events, &[]), [(0, Cue::Kill { switch: L }), (5, raised)]);
}

#[test]
fn a_sensor_is_known_to_have_failed_while_any_event_says_so_and_is_sound_after_the_last() {
    let events = r#"{"at_ms": 0, "do": "blind", "switch": "R", "for_ms": 500, "known": true},
        {"at_ms": 100, "do": "blind", "switch": "R", "for_ms": 900}"#;
    let health = |health| Cue::Plant(Strike::FlagSensor { switch: R, health });
    let [known, unknown] = [true, false].map(|known| health(Sensor::Failed { known }));
    let expected = [(0, known.clone()), (100, known), (500, unknown), (1000, health(Sensor::Sound))];
    assert_eq!(cues(&common::grid(), events, &[]), expected);
}

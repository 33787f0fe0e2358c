//! What real switchgear does that no controller asked for.

mod record;

use crate::rack::{Rack, eventually, two_feeders};
use larkspur_grid::Position::{Closed, Open};
use larkspur_grid::{Key, Side, Switch};
use larkspur_lab::{Sensor, Strike};
use larkspur_node::events::Report;
use std::time::Duration;

/// Longer than the controllers may take to restore. A slow machine can only make a wrong move less likely.
fn wait_for_wrong_moves() {
    std::thread::sleep(Duration::from_secs(6));
}

fn closes(rack: &Rack) -> Vec<&str> {
    rack.commands().into_iter().filter(|&(_, to)| to == Closed).map(|(switch, _)| switch).collect()
}

fn rack_with(id: &str, change: impl Fn(&mut Switch)) -> Rack {
    let mut file = two_feeders();
    file.switches.iter_mut().filter(|switch| switch.id == id).for_each(change);
    let mut rack = Rack::install(file.clone());
    rack.provision(&file);
    rack.start_all();
    rack
}

fn section(id: &str) -> usize {
    two_feeders().sections.iter().position(|section| section.id == id).unwrap()
}

fn await_state(rack: &Rack, section: &str, state: &str) {
    eventually(|| rack.ask(&format!("why {section}"))["state"] == state);
}

#[test]
fn a_breaker_that_its_panel_opens_stays_open_and_its_feeder_dark_until_a_release() {
    let rack = Rack::up();
    rack.strike(Strike::Trip { switch: rack.index("BN") });
    eventually(|| rack.ask("why n2")["reason"] == "held_open");
    wait_for_wrong_moves();
    assert_eq!(rack.commands(), []);
    assert_eq!(rack.order("release BN"), "done");
    eventually(|| rack.ask("why n2")["state"] == "live");
}

#[test]
fn a_breaker_that_trips_with_no_flag_is_closed_onto_its_fault_once_at_most() {
    for known in [false, true] {
        let rack = Rack::up();
        rack.strike(Strike::FlagSensor { switch: rack.index("BN"), health: Sensor::Failed { known } });
        rack.fault("n1", true);
        wait_for_wrong_moves();
        let closes = closes(&rack);
        assert!(closes.iter().filter(|&&switch| switch != "T").count() <= usize::from(!known), "{closes:?}");
        assert!(closes.iter().filter(|&&switch| switch == "T").count() <= 1, "{closes:?}");
        assert_eq!(rack.position("BN"), "open");
    }
}

#[test]
fn a_flag_that_resets_on_its_timer_is_no_repair_even_to_a_restarted_controller() {
    let mut rack = Rack::up();
    rack.fault("n1", true);
    eventually(|| rack.position("T") == "closed");
    assert_eq!(rack.commands(), [("N1", Open), ("T", Closed)]);
    rack.strike(Strike::FlagReset { switch: rack.index("BN") });
    wait_for_wrong_moves();
    rack.restart("BN");
    wait_for_wrong_moves();
    assert_eq!(rack.commands(), []);
    rack.fault("n1", false);
    eventually(|| rack.order("repaired n1") == "done" && rack.ask("why n1")["state"] == "live");
}

#[test]
fn a_fault_is_healed_after_a_unit_is_swapped_for_one_with_other_counts() {
    for swapped in ["BN", "N1", "T"] {
        let mut rack = Rack::up();
        rack.kill(swapped);
        rack.shift_counts(swapped, [4_000, 0x9000_0001]);
        rack.start_all();
        rack.fault("n1", true);
        eventually(|| rack.position("T") == "closed");
        assert_eq!(rack.commands(), [("N1", Open), ("T", Closed)], "{swapped}");
    }
}

#[test]
fn a_flag_that_shows_late_is_waited_for() {
    let rack = rack_with("N1", |switch| switch.flag_ms = 600.0);
    rack.fault("n2", true);
    await_state(&rack, "n2", "faulted");
    await_state(&rack, "n1", "live");
    wait_for_wrong_moves();
    assert_eq!(rack.commands(), [("N1", Open), ("BN", Closed)]);
}

#[test]
fn a_flag_that_missed_the_fault_costs_one_close_and_is_named_to_the_operator() {
    let rack = Rack::up();
    rack.strike(Strike::FlagSensor { switch: rack.index("N1"), health: Sensor::Failed { known: false } });
    rack.fault("n2", true);
    await_state(&rack, "n2", "faulted");
    eventually(|| rack.ask("why n1")["wrong_sensors"].to_string().contains("flags of N1 may have missed"));
    wait_for_wrong_moves();
    assert_eq!(closes(&rack), ["T"]);
    eventually(|| rack.order("repaired n1") == "done" && rack.ask("why n1")["state"] == "live");
    assert_eq!(rack.ask("why n2")["state"], "faulted");
    eventually(|| !rack.ask("why n1")["wrong_sensors"].to_string().contains("both count as faulted"));
}

#[test]
fn a_temporary_fault_costs_no_operation() {
    let rack = rack_with("BN", |switch| switch.reclose_ms = vec![2000.0]);
    rack.strike(Strike::TemporaryFault { section: section("n2"), trips: 1 });
    wait_for_wrong_moves();
    await_state(&rack, "n2", "live");
    assert_eq!(rack.ask("switch BN")["last_interruption"]["after_fault"], true);
    assert_eq!(rack.commands(), []);
}

#[test]
fn a_load_break_switch_stays_closed_until_protection_has_locked_out() {
    let rack = rack_with("BN", |switch| switch.reclose_ms = vec![350.0, 20_000.0]);
    rack.fault("n2", true);
    wait_for_wrong_moves();
    assert_eq!(rack.commands(), []);
    eventually(|| rack.position("N1") == "open");
    await_state(&rack, "n1", "live");
    assert_eq!(rack.commands(), [("N1", Open), ("BN", Closed)]);
}

#[test]
fn a_backup_that_measures_more_than_its_rating_picks_up_nothing() {
    let rack = Rack::up();
    rack.strike(Strike::Load { section: section("s1"), kw: 8600.0 });
    wait_for_wrong_moves();
    rack.fault("n1", true);
    eventually(|| rack.ask("why n2")["reason"] == "no_capacity");
    wait_for_wrong_moves();
    assert_eq!(rack.commands(), [("N1", Open)]);
    rack.strike(Strike::Load { section: section("s1"), kw: 700.0 });
    await_state(&rack, "n2", "live");
}

#[test]
fn an_overloaded_backup_gives_up_what_it_picked_up_and_logs_why() {
    let rack = Rack::up();
    rack.fault("n1", true);
    await_state(&rack, "n1", "faulted");
    eventually(|| rack.position("T") == "closed");
    rack.strike(Strike::Load { section: section("s1"), kw: 3700.0 });
    eventually(|| rack.ask("log T").to_string().contains("overload"));
    eventually(|| rack.ask("why n2")["reason"] == "no_capacity");
    assert_eq!(rack.commands(), [("N1", Open), ("T", Closed), ("T", Open)]);
}

#[test]
fn a_dead_voltage_sensor_is_reported_and_its_section_is_not_called_dark() {
    for known in [false, true] {
        let rack = Rack::up();
        let health = Sensor::Failed { known };
        rack.strike(Strike::VoltageSensor { switch: rack.index("T"), side: Side::A, health });
        eventually(|| rack.ask("switch T")["sides"][0]["voltage_sensor_failed"] == true);
        let why = rack.ask("why n2");
        assert_eq!((&why["state"], &why["silent"]), (&"live".into(), &serde_json::json!([])));
        // At an open switch, a sensor that reports no failure reads just as it would beyond a broken jumper.
        let doubt = if known { "" } else { ", or the line is open on its way there" };
        assert_eq!(why["wrong_sensors"][0], format!("The voltage sensor of T on n2 has failed{doubt}."));
        let (_, text) = rack.larkspur("ask fleet switch T --wait-ms 30000");
        assert_eq!(text.contains("voltage sensor failed, or line open"), !known, "{text}");
        rack.fault("n1", true);
        eventually(|| rack.position("T") == "closed");
        assert_eq!(rack.commands(), [("N1", Open), ("T", Closed)]);
    }
}

#[test]
fn a_controller_that_wakes_before_its_driver_states_no_position_until_the_driver_has_read_the_switch() {
    let mut rack = Rack::up();
    rack.freeze_driver(Some("N1"));
    rack.signal("N1", "STOP");
    rack.pull_handle("N1");
    // A pause shows only if it outlasts the controller's longest sleep.
    std::thread::sleep(Duration::from_secs(2));
    let earlier = rack.reports("N1").len();
    rack.signal("N1", "CONT");
    let (_, answer) = rack.larkspur("ask fleet switch N1 --json --wait-ms 1000");
    assert!(!answer.contains("closed"), "{answer}");
    eventually(|| rack.reports("N1")[earlier..].contains(&Report::Unsure(Key::of("N1"))));
    rack.freeze_driver(None);
    eventually(|| rack.position("N1") == "open");
}

#[test]
fn a_controller_shows_its_switch_again_after_a_pause_in_which_nothing_moved() {
    let mut rack = Rack::up();
    rack.signal("N1", "STOP");
    std::thread::sleep(Duration::from_secs(2));
    let earlier = rack.reports("N1").len();
    rack.signal("N1", "CONT");
    let is_own = |report: &Report| matches!(report, Report::View(key, _) if *key == Key::of("N1"));
    eventually(|| rack.reports("N1")[earlier..].iter().any(is_own));
    assert_eq!(rack.position("N1"), "closed");
    assert_eq!(rack.order("open N1"), "done");
}

#[test]
fn a_move_in_a_pause_is_an_event_with_its_cause_and_is_not_timed() {
    let rack = Rack::up();
    rack.signal("N1", "STOP");
    rack.pull_handle("N1");
    std::thread::sleep(Duration::from_secs(2));
    rack.signal("N1", "CONT");
    let opening = || {
        let events = rack.ask("events")["events"].take();
        events.as_array()?.iter().find(|it| it["switch"] == "N1" && it["event"] == "opened").cloned()
    };
    eventually(|| opening().is_some());
    let event = opening().unwrap();
    assert!(event["detail"] == "handle" && event["timed"] == false, "{event}");
}

#[test]
fn shots_that_the_driver_never_showed_are_in_the_log() {
    let rack = rack_with("BN", |breaker| breaker.reclose_ms = vec![300.0, 300.0]);
    rack.freeze_driver(Some("BN"));
    rack.fault("n2", true);
    // Longer than the whole sequence. A slow machine can only let the controller see more of it.
    std::thread::sleep(Duration::from_secs(2));
    rack.freeze_driver(None);
    let shots = || {
        let log = rack.ask("log BN")["operations"].as_array().unwrap().clone();
        Vec::from_iter(log.iter().filter(|it| it["why"] == "protection").map(|it| it["position"].clone()))
    };
    eventually(|| shots().len() >= 5);
    assert_eq!(shots(), ["open", "closed", "open", "closed", "open"]);
}

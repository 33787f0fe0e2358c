use crate::rack::{Rack, eventually, two_feeders};
use larkspur_grid::Side;
use larkspur_lab::{Sensor, Strike};
use larkspur_node::port::DiskFault;
use serde_json::json;

#[test]
fn a_controller_tells_its_switch_view_topology_and_log() {
    let rack = Rack::up();
    let own = rack.ask("switch N1");
    assert_eq!((&own["position"], &own["sides"][1]["live"]), (&json!("closed"), &json!(true)));
    let expected = json!({"switch": "N1", "position": "closed", "version": own["version"], "normal": "closed", "owner": "heard"});
    assert_eq!(rack.ask("view BS")["switches"][2], expected);
    assert_eq!(rack.ask("log N1 --last 1")["operations"][0]["version"], own["version"]);
    assert_eq!(rack.ask("why n2")["state"], "live");
    let (status, text) = rack.larkspur("ask fleet/controllers/T topology --wait-ms 30000");
    assert!(
        status == 0 && text.starts_with("BN from North: 1500 of 4000 kW\n  BN > n1 (900 kW)\n"),
        "{text}"
    );
}

#[test]
fn a_dead_controller_and_a_misspelt_one_are_named() {
    let mut rack = Rack::up();
    rack.kill("N1");
    let (status, text) = rack.larkspur("ask fleet switch N1 --wait-ms 100");
    assert!(status == 2 && text.contains("\"N1\"") && text.contains("no answer"), "{text}");
    eventually(|| {
        rack.larkspur("ask fleet agree T --wait-ms 500")
            == (
                1,
                "The 3 controllers that answered in the domain of T agree.\nNo answer came from N1.\n".into(),
            )
    });
    let (status, text) = rack.larkspur("ask fleet view n1");
    assert!(status == 2 && text.contains("the nearest is \"N1\""), "{text}");
}

#[test]
fn why_a_section_is_dark_comes_with_numbers() {
    let mut file = two_feeders();
    file.switches[3].rating_kw = Some(1000.0);
    let mut rack = Rack::install(file.clone());
    rack.provision(&file);
    rack.start_all();
    rack.fault("n1", true);
    eventually(|| rack.ask("why n1")["state"] == "faulted");
    eventually(|| rack.ask("why n2")["reason"] == "no_capacity");
    let detail = rack.ask("why n2")["detail"].to_string();
    assert!(detail.contains("300") && detail.contains("BS"), "{detail}");
}

#[test]
fn a_source_that_is_off_is_said_to_be_off() {
    let rack = Rack::up();
    rack.strike(Strike::Supply { source: 0, on: false });
    eventually(|| rack.ask("why North")["detail"].to_string().contains("North is off"));
}

#[test]
fn a_dead_controllers_position_is_shown_as_last_known() {
    let mut rack = Rack::up();
    rack.kill("N1");
    rack.pull_handle("N1");
    let row = rack.ask("view BS")["switches"][2].take();
    assert_eq!((&row["position"], &row["owner"]), (&json!("closed"), &json!("silent")));
    let (_, text) = rack.larkspur("ask fleet view BS --wait-ms 30000");
    assert!(text.contains("last known closed") && text.contains("SILENT"), "{text}");
    eventually(|| rack.ask("topology BS")["silent"] == json!(["N1"]));
    // With one controller's secret alone, its links speak for its neighbours and nothing does for the rest.
    eventually(|| {
        let (_, text) = rack.larkspur("ask fleet/controllers/T topology --wait-ms 30000");
        text.ends_with("may have moved: N1\nController not checked: BN\n")
    });
}

#[test]
fn a_switch_that_has_moved_and_cannot_log_it_is_unknown_to_the_others() {
    let rack = Rack::up();
    let shown = || rack.ask("view BS")["switches"][3]["position"].take();
    rack.set_disk("T", DiskFault { full: true, ..DiskFault::default() });
    rack.fault("n1", true);
    eventually(|| shown().is_null());
    assert!(!rack.larkspur("ask fleet topology BS --wait-ms 30000").1.contains("Dark: n2"));
    rack.set_disk("T", DiskFault::default());
    eventually(|| shown() == "closed");
}

#[test]
fn failed_sensors_and_local_mode_are_shown_and_one_dead_reading_does_not_darken_a_section() {
    let rack = Rack::up();
    let sensor = |id, side, known| {
        rack.strike(Strike::VoltageSensor { switch: rack.index(id), side, health: Sensor::Failed { known } })
    };
    sensor("N1", Side::B, true);
    assert_eq!(rack.ask("why n2")["state"], "live");
    sensor("T", Side::A, true);
    assert_eq!(rack.ask("why n2")["state"], "unknown");
    sensor("BS", Side::B, false);
    assert_eq!(rack.ask("why s1")["state"], "live");
    rack.strike(Strike::Local { switch: rack.index("T"), on: true });
    let (_, text) = rack.larkspur("ask fleet switch T --wait-ms 30000");
    assert!(text.contains("in local mode") && text.contains("voltage sensor failed"), "{text}");
}

#[test]
fn the_log_says_why_each_move_was_made() {
    let mut rack = Rack::up();
    let await_last = |rack: &Rack, id: &str, why: &str| {
        eventually(|| rack.ask(&format!("log {id} --last 1"))["operations"][0]["why"] == why)
    };
    rack.fault("s1", true);
    await_last(&rack, "BS", "protection");
    rack.pull_handle("N1");
    await_last(&rack, "N1", "handle");
    rack.restart("N1");
    await_last(&rack, "N1", "found_so");
}

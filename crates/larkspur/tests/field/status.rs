//! The questions and the order that are for a whole fleet.

use crate::rack::{Rack, eventually, two_feeders};
use larkspur_lab::Strike;
use serde_json::{Value, json};
use std::fs::{self, File};
use std::process::Command;

/// Waits until `status` shows it, and returns it.
#[track_caller]
fn shown(rack: &Rack, kind: &str, id: &str, words: &str) -> Value {
    let mut found = None;
    eventually(|| {
        let status = rack.ask("status");
        let is_it = |it: &&Value| {
            it["kind"] == kind && it["id"] == id && it["detail"].as_str().unwrap().contains(words)
        };
        found = status["conditions"].as_array().unwrap().iter().find(is_it).cloned();
        found.is_some()
    });
    found.unwrap()
}

#[test]
fn status_shows_advice_and_then_the_outage_that_is_left() {
    let rack = Rack::up();
    eventually(|| rack.ask("status")["conditions"] == json!([]));
    assert_eq!(rack.order("automation advise BN"), "done");
    shown(&rack, "not_ready", "BN", "only advises");
    rack.fault("n1", true);
    shown(&rack, "advice", "n2", "close T");
    assert_eq!(rack.order("approve BN"), "done");
    shown(&rack, "off_normal", "T", "closed");
    assert_eq!(shown(&rack, "faulted", "n1", "awaits repair")["kw"], 900.0);
    eventually(|| rack.ask("status")["dark"]["kw"] == 900.0);
}

#[test]
fn watch_tells_each_change_and_begins_again_after_a_provisioning() {
    let mut rack = Rack::up();
    let path = rack.directory.path().join("watch.jsonl");
    let mut watch = Command::new(env!("CARGO_BIN_EXE_larkspur"));
    watch.arg("ask").arg(rack.fleet()).args(["watch", "--json"]).stdout(File::create(&path).unwrap());
    rack.start_as("watch", &mut watch);
    let count = |wanted: Value| {
        let text = fs::read_to_string(&path).unwrap();
        let lines = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        lines
            .filter(|line| wanted.as_object().unwrap().iter().all(|(key, value)| line[key] == *value))
            .count()
    };
    eventually(|| count(json!({"event": "watching"})) == 1);
    rack.fault("n1", true);
    eventually(|| count(json!({"event": "moved", "id": "T", "position": "closed"})) == 1);
    eventually(|| count(json!({"event": "raised", "kind": "faulted", "id": "n1", "feeder": "BN"})) == 1);
    ["BN", "N1"].into_iter().for_each(|id| rack.kill(id));
    eventually(|| count(json!({"event": "unknown", "kind": "dark", "id": "n1"})) > 0);
    assert_eq!(count(json!({"event": "ended", "kind": "dark", "id": "n1"})), 0);
    rack.provision(&two_feeders());
    eventually(|| count(json!({"event": "found", "kind": "silent", "id": "N1"})) > 0);
}

#[test]
fn one_order_stops_automation_everywhere_and_names_whoever_did_not_confirm() {
    let mut rack = Rack::up();
    assert_eq!(rack.order("automation advise BS"), "done");
    let report = rack.ask("automation off --all");
    assert_eq!((&report["done"], &report["left_advising"]), (&json!(true), &json!(["BS"])), "{report}");
    assert_eq!([&rack.ask("switch N1")["automation_off"], &rack.ask("switch BS")["advise_only"]], [true; 2]);

    let report = rack.ask("automation on --all");
    assert_eq!(report["done"], true, "{report}");
    rack.kill("BN");
    let (status, text) = rack.larkspur("ask fleet automation off --all --wait-ms 4000");
    assert_eq!(status, 1);
    assert!(text.contains("Confirmed by 3 of 4") && text.contains("silent: BN."), "{text}");
    assert_eq!(rack.ask("switch N1")["automation_off"], true);
    rack.start("BN");
    rack.await_ready("BN");
    eventually(|| rack.ask("switch BN")["automation_off"] == true);
}

#[test]
fn a_switch_that_is_only_off_has_not_confirmed_advise_only() {
    let mut rack = Rack::up();
    assert_eq!(rack.ask("automation off --all")["done"], true);
    rack.kill("BN");
    let (status, text) = rack.larkspur("ask fleet automation advise --all --wait-ms 4000");
    assert_eq!(status, 1);
    assert!(text.contains("still as they were: N1.") && text.contains("silent: BN."), "{text}");
}

#[test]
fn an_order_for_all_is_not_done_while_a_breaker_cannot_confirm_its_feeder() {
    let rack = Rack::up();
    rack.strike(Strike::Sluggish { switch: rack.index("T"), delay: std::time::Duration::from_secs(600) });
    rack.fault("n1", true);
    eventually(|| rack.commands().iter().any(|&(id, _)| id == "T"));
    let (status, text) = rack.larkspur("ask fleet automation off --all");
    assert_eq!(status, 1);
    assert!(text.contains("BN: ") && text.contains("T: ") && text.contains("Outcome unknown"), "{text}");
}

#[test]
fn a_stop_of_all_automation_from_one_controllers_folder_is_not_done() {
    let rack = Rack::up();
    let (status, text) = rack.larkspur("ask fleet/controllers/BN automation off --all");
    assert_eq!(status, 1, "{text}");
    assert!(text.contains("NOT ASKED, among others: N1."), "{text}");
    assert_eq!(rack.ask("switch N1")["automation_off"], true);
}

#[test]
fn on_for_all_leaves_a_feeder_off_that_was_turned_off_by_itself_and_says_so() {
    let rack = Rack::up();
    assert_eq!(rack.order("automation off BN"), "done");
    assert_eq!(rack.ask("automation off --all")["done"], true);
    std::thread::sleep(std::time::Duration::from_millis(500));
    let report = rack.ask("automation on --all");
    let is_off = |id: &str| rack.ask(&format!("switch {id}"))["automation_off"] == true;
    assert_eq!(["BN", "N1", "T", "BS"].map(is_off), [true, true, true, false]);
    assert_eq!((&report["done"], &report["left_off"]), (&json!(true), &json!(["BN"])), "{report}");
}

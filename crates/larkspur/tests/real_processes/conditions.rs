//! What a controller has found reaches the control room, and outlasts a restart, a tag and a freeze.

use crate::cluster::Cluster;
use crate::support::*;
use serde_json::{Value, json};

fn report(cluster: &Cluster, question: &str) -> Value {
    let words = Vec::from_iter(["ask", "c", "--json"].into_iter().chain(question.split(' ')));
    serde_json::from_slice(&larkspur(cluster.0.path(), &words).output().unwrap().stdout).unwrap_or_default()
}

fn lists(list: &Value, fields: Value) -> bool {
    list.as_array().is_some_and(|all| all.iter().any(|it| has(it, &fields)))
}

#[track_caller]
fn await_condition(cluster: &Cluster, kind: &str, id: &str) {
    eventually(kind, || lists(&report(cluster, "status")["conditions"], json!({"kind": kind, "id": id})));
}

fn restart(cluster: &Cluster, switch: &str) {
    let ready = json!({"ev": "ready", "by": switch});
    let starts = lines(&cluster.out()).iter().filter(|it| has(it, &ready)).count();
    cluster.strike(json!({"do": "kill", "switch": switch, "for_ms": 500}));
    cluster.await_records(starts + 1, ready);
}

#[test]
fn a_restart_forgets_no_dead_voltage_sensor_and_shows_no_live_line_as_dark() {
    let cluster = Cluster::up(&["--no-web"]);
    cluster.strike(json!({"do": "dead_voltage_sensor", "switch": "T", "section": "n2", "for_ms": 600_000}));
    await_condition(&cluster, "sensor_failed", "T");
    cluster.strike(json!({"do": "kill", "switch": "N1", "for_ms": 600_000}));
    restart(&cluster, "T");
    await_condition(&cluster, "unknown", "n2");
    await_condition(&cluster, "sensor_failed", "T");
}

#[test]
fn a_suspect_is_one_still_under_a_tag_and_after_a_restart() {
    let cluster = Cluster::up(&["--no-web"]);
    cluster.strike(json!({"do": "blind", "switch": "N1", "known": true, "for_ms": 600_000}));
    await_condition(&cluster, "sensor_failed", "N1");
    cluster.order("fault", &["n2"]);
    await_condition(&cluster, "suspect", "n2");
    eventually("the tag", || report(&cluster, "tag n2")["done"] == true);
    restart(&cluster, "N1");
    eventually("the tag as the reason", || report(&cluster, "why n2")["reason"] == "held_open");
    await_condition(&cluster, "suspect", "n2");
}

#[test]
fn a_feeder_is_not_ready_once_a_switch_has_ignored_its_open() {
    let cluster = Cluster::up(&["--no-web"]);
    cluster.strike(json!({"do": "jam", "switch": "N1", "for_ms": 600_000}));
    let ignored = json!({"kind": "not_ready", "detail": "The switch has ignored a command at N1."});
    cluster.order("fault", &["n1"]);
    eventually("the cause", || lists(&report(&cluster, "status")["conditions"], ignored.clone()));
}

#[test]
fn the_log_does_not_call_a_trip_in_a_freeze_timed() {
    let cluster = Cluster::up(&["--no-web"]);
    cluster.strike(json!({"do": "pause", "switch": "BN", "for_ms": 15_000}));
    cluster.order("fault", &["n1"]);
    let untimed = json!({"why": "protection", "timed": false});
    eventually("the trip", || lists(&report(&cluster, "log BN")["operations"], untimed.clone()));
}

#[test]
fn a_cluster_calls_behind_only_the_controller_that_a_push_has_missed() {
    let cluster = Cluster::up(&["--no-web"]);
    let behind = || {
        let conditions = report(&cluster, "status")["conditions"].as_array().cloned().unwrap();
        Vec::from_iter(conditions.iter().filter(|it| it["kind"] == "behind").map(|it| it["id"].clone()))
    };
    let mut grid: Value = serde_json::from_slice(&std::fs::read(TWO_FEEDERS).unwrap()).unwrap();
    grid["sections"][0]["load_kw"] = json!(899);
    std::fs::write(cluster.0.path().join("loads.json"), grid.to_string()).unwrap();
    let push = || larkspur(cluster.0.path(), &["cluster", "push", "c", "loads.json"]).output().unwrap();

    cluster.strike(json!({"do": "kill", "switch": "N1", "for_ms": 15_000}));
    // On a crowded machine, N1 may be back before the push has given it up.
    let missed = if push().status.success() { vec![] } else { vec!["N1"] };
    cluster.await_records(2, json!({"ev": "ready", "by": "N1"}));
    eventually("nobody else is behind", || behind() == missed);

    eventually("the push", || push().status.success());
    eventually("nobody is behind", || behind().is_empty());

    cluster.strike(json!({"do": "kill", "switch": "N1", "for_ms": 600_000}));
    eventually("the bypass", || report(&cluster, "bypass N1")["done"] == true);
    await_condition(&cluster, "bypassed", "n1");
    eventually("nobody is behind after the bypass", || behind().is_empty());
}

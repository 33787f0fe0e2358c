//! `larkspur ask` against a running cluster.

use crate::cluster::Cluster;
use crate::support::*;
use serde_json::{Value, json};
use std::fs::{self, File};
use std::process::{Output, Stdio};

fn batch(cluster: &Cluster, calls: &[Value], output: Stdio) -> Output {
    let path = cluster.0.path().join("calls");
    fs::write(&path, calls.iter().map(|call| format!("{call}\n")).collect::<String>()).unwrap();
    let mut command = larkspur(cluster.0.path(), &["ask", "c", "batch"]);
    command.stdin(File::open(path).unwrap()).stdout(output).output().unwrap()
}

fn call(at_ms: f64, ask: &str, switch: &str, id: u64) -> Value {
    json!({"at_ms": at_ms, "ask": ask, "switch": switch, "section": "n2", "id": id, "wait_ms": 30_000})
}

fn soon(cluster: &Cluster) -> f64 {
    cluster.order("status", &[])["t_ms"].as_f64().unwrap() + 500.0
}

#[test]
fn a_batch_gives_its_orders_in_order_of_time_and_then_of_its_lines() {
    let cluster = Cluster::up(&["--no-web"]);
    let (at_ms, verbs) = (soon(&cluster), ["release", "open"].repeat(10));
    let mut calls = vec![call(at_ms + 500.0, "close", "T", 99)];
    calls.extend((0..).zip(&verbs).map(|(id, verb)| call(at_ms, verb, "T", id)));
    assert!(batch(&cluster, &calls, Stdio::null()).status.success());
    cluster.await_records(1, json!({"ev": "event", "do": "close"}));
    let trace = fs::read_to_string(cluster.out().join("trace.jsonl")).unwrap();
    let records = trace.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let taken: Vec<Value> = records.filter(|it| it["ev"] == "event").map(|mut it| it["do"].take()).collect();
    assert_eq!(taken, [verbs, vec!["close"]].concat());
}

#[test]
fn a_batch_untags_a_whole_section_and_owns_up_to_orders_that_it_could_not_print() {
    let cluster = Cluster::up(&["--no-web"]);
    let at_ms = soon(&cluster);
    let full = File::options().write(true).open("/dev/full").unwrap();
    let error =
        String::from_utf8(batch(&cluster, &[call(at_ms, "tag", "T", 1)], full.into()).stderr).unwrap();
    assert!(error.contains("can't be written") && !error.contains("not made"), "{error}");
    assert!(batch(&cluster, &[call(soon(&cluster), "untag", "", 2)], Stdio::null()).status.success());
    assert!(!succeed(cluster.0.path(), &["ask", "c", "why", "n2", "--wait-ms", "30000"]).contains("tag"));
}

#[test]
fn untag_is_not_done_while_a_recloser_keeps_its_copy() {
    let cluster = Cluster(tempdir().unwrap());
    let mut grid: Value = serde_json::from_str(&fs::read_to_string(TWO_FEEDERS).unwrap()).unwrap();
    let mut switches = grid["switches"].as_array_mut().unwrap().iter_mut();
    switches.find(|switch| switch["id"] == "T").unwrap()["reclose_ms"] = json!([500]);
    fs::write(cluster.0.path().join("grid.json"), grid.to_string()).unwrap();
    succeed(cluster.0.path(), &["cluster", "up", "grid.json", "c", "--no-web"]);
    succeed(cluster.0.path(), &["ask", "c", "tag", "n2", "--at", "N1"]);
    cluster.strike(json!({"do": "cut", "between": ["N1", "T"]}));
    cluster.await_records(1, json!({"ev": "event", "do": "cut"}));
    let untag = larkspur(cluster.0.path(), &["ask", "c", "untag", "n2"]).output().unwrap();
    let text = String::from_utf8(untag.stdout).unwrap();
    assert!(untag.status.code() == Some(1) && text.contains("keeps its copy"), "{text}");
}

#[test]
fn a_batchs_open_waits_for_no_dead_controller_that_it_is_not_for() {
    let cluster = Cluster::up(&["--no-web"]);
    cluster.strike(json!({"do": "kill", "switch": "T"}));
    let at_ms = soon(&cluster);
    let mut calls = [call(at_ms, "open", "T", 1), call(at_ms, "untag", "", 2), call(at_ms, "open", "N1", 3)];
    calls.iter_mut().for_each(|call| call["wait_ms"] = json!(5000));
    batch(&cluster, &calls, Stdio::null());
    cluster.await_records(1, json!({"ev": "served", "by": "N1", "do": "open"}));
}

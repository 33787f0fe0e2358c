use crate::support::*;
use larkspur_check::Promise;
use larkspur_grid::Grid;
use larkspur_scenario::Scenario;
use serde_json::{Value, json};
use std::fs;
use std::path::PathBuf;

/// The two-feeder example, left running by `cluster up`.
pub struct Cluster(pub Workspace);

impl Cluster {
    pub fn up(options: &[&str]) -> Cluster {
        let cluster = Cluster(tempdir().unwrap());
        succeed(cluster.0.path(), &[&["cluster", "up", TWO_FEEDERS, "c"], options].concat());
        cluster
    }

    pub fn out(&self) -> PathBuf {
        self.0.path().join("c")
    }

    pub fn order(&self, verb: &str, words: &[&str]) -> Value {
        serde_json::from_str(&succeed(self.0.path(), &[&["cluster", verb, "c", "--json"], words].concat()))
            .unwrap()
    }

    pub fn strike(&self, event: Value) {
        self.order("event", &[&event.to_string()]);
    }

    #[track_caller]
    pub fn await_records(&self, at_least: usize, fields: Value) {
        eventually(&fields.to_string(), || count(&self.out(), fields.clone()) >= at_least);
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = larkspur(self.0.path(), &["cluster", "down", "c"]).output();
    }
}

#[test]
fn the_fleet_heals_with_no_page_no_gateway_and_no_client() {
    let cluster = Cluster::up(&["--no-web"]);
    fs::remove_file(cluster.out().join("operator.json")).unwrap();
    assert_eq!(cluster.order("fault", &["n1"])["page"], Value::Null);
    cluster.await_records(1, json!({"ev": "position", "switch": "T", "to": "closed"}));
    let status = cluster.order("status", &[]);
    assert!(
        has(&status, &json!({"faulted": ["n1"], "dark": ["n1"], "off_normal": ["BN", "N1", "T"]})),
        "{status}"
    );
    cluster.order("repair", &["n1"]);
    eventually("n1 live again", || cluster.order("status", &[])["dark"] == json!([]));
}

#[test]
fn a_clients_orders_are_in_the_trace_so_the_checker_knows_their_holds() {
    let cluster = Cluster::up(&["--no-web"]);
    let dir = cluster.0.path();
    for order in [["open", "N1"], ["tag", "n2"], ["untag", "n2"], ["close", "N1"]] {
        succeed(dir, &[&["ask", "c"], &order[..]].concat());
        // An untag goes to both controllers round the section.
        let takers = if order[0] == "untag" { 2 } else { 1 };
        cluster.await_records(takers, json!({"ev": "served", "do": order[0]}));
        assert_eq!(count(&cluster.out(), json!({"ev": "event", "do": order[0]})), takers);
    }
    cluster.strike(json!({"do": "release", "switch": "N1"}));
    cluster.await_records(1, json!({"ev": "served", "do": "release"}));
    cluster.order("down", &[]);
    assert_eq!(count(&cluster.out(), json!({"ev": "event"})), 6, "the lab's own order is recorded once");

    let grid = Grid::load(TWO_FEEDERS).unwrap();
    let scenario = Scenario::parse(r#"{"duration_ms": 1, "events": []}"#, &grid).unwrap();
    let report = larkspur_check::check(&grid, &scenario, &records(&cluster.out(), &grid));
    assert!(report.wrong().all(|promise| promise == Promise::Harness), "{report}");
    assert!(report.verdict(Promise::Holds).held > 0, "{report}");
}

#[test]
fn a_cluster_serves_its_page_on_loopback_and_leaves_nothing_when_it_is_down() {
    let cluster = Cluster::up(&[]);
    let dir = cluster.0.path();
    assert!(cluster.order("status", &[])["page"].as_str().unwrap().starts_with("http://127.0.0.1:"));
    assert!(refusal(dir, &["cluster", "up", TWO_FEEDERS, "c"]).contains("already running"));
    assert_eq!(controllers(dir).len(), 4);
    cluster.order("down", &[]);
    assert!(controllers(dir).is_empty());
    assert_eq!(lines(&cluster.out()).last().unwrap()["ev"], "done");
    assert!(refusal(dir, &["cluster", "status", "c"]).contains("no cluster is running"));
}

#[test]
fn a_bad_event_or_a_wrong_key_changes_nothing() {
    let cluster = Cluster::up(&["--no-web"]);
    let dir = cluster.0.path();
    assert!(refusal(dir, &["cluster", "fault", "c", "n9"]).contains("n9"));
    assert!(refusal(dir, &["cluster", "cut", "c", "BN", "BS"]).contains("share a section"));
    fs::create_dir(dir.join("other")).unwrap();
    fs::copy(cluster.out().join("cluster.address"), dir.join("other/cluster.address")).unwrap();
    succeed(dir, &["host", "--new-key", "other/cluster.key"]);
    assert!(refusal(dir, &["cluster", "fault", "other", "n1"]).contains("refused this key"));
    cluster.order("down", &[]);
    assert_eq!(count(&cluster.out(), json!({"ev": "event"})), 0);
}

#[test]
fn a_cluster_that_cannot_start_says_why() {
    let dir = tempdir().unwrap();
    assert!(refusal(dir.path(), &["cluster", "up", "missing.json", "c"]).contains("missing.json"));
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = taken.local_addr().unwrap().to_string();
    assert!(refusal(dir.path(), &["cluster", "up", TWO_FEEDERS, "c", "--web", &address]).contains(&address));
    assert!(controllers(dir.path()).is_empty());
}

#[test]
fn a_controller_that_is_paused_as_up_returns_is_not_hung_up_on() {
    let scenario = tempfile::NamedTempFile::new().unwrap();
    fs::write(&scenario, r#"{"duration_ms": 9, "events": [{"at_ms": 0, "do": "pause", "switch": "T"}]}"#)
        .unwrap();
    let cluster = Cluster::up(&["--no-web", "--scenario", scenario.path().to_str().unwrap()]);
    // The trace passes a time only once the host has reported up to it.
    cluster.strike(json!({"do": "jam", "switch": "BS", "for_ms": 500}));
    cluster.await_records(1, json!({"ev": "end", "do": "jam"}));
    assert!(has(&cluster.order("status", &[]), &json!({"paused": ["T"], "dead": []})));
}

#[test]
fn a_cluster_heals_across_a_bypassed_controller() {
    let cluster = Cluster::up(&["--no-web"]);
    cluster.strike(json!({"do": "kill", "switch": "N1"}));
    assert!(succeed(cluster.0.path(), &["ask", "c", "bypass", "N1"]).contains("is bypassed"));
    cluster.await_records(2, json!({"ev": "recovered"}));
    cluster.strike(json!({"do": "source_off", "source": "North"}));
    cluster.await_records(1, json!({"ev": "position", "switch": "T", "to": "closed"}));
}

use crate::cluster::Cluster;
use crate::support::*;
use larkspur_grid::{Grid, Position};
use larkspur_scenario::Ev;
use serde_json::json;
use std::fs;

#[test]
fn a_restart_finds_the_disk_that_the_event_names() {
    let cluster = Cluster::up(&["--no-web"]);
    let newest = |ev: &str| {
        let found = lines(&cluster.out()).into_iter().rfind(|line| has(line, &json!({"ev": ev, "by": "N1"})));
        found.unwrap()["version"].as_u64().unwrap()
    };
    cluster.await_records(1, json!({"ev": "synced", "by": "N1"}));
    let at_time_zero = newest("synced");
    cluster.strike(json!({"do": "hand_open", "switch": "N1"}));
    cluster.await_records(1, json!({"ev": "ack", "by": "N1", "position": "open"}));
    let opened = newest("synced");
    assert!(opened > at_time_zero);
    for (restarts, (disk, expected)) in
        (1..).zip([("kept", opened), ("old", at_time_zero), ("corrupt", 0), ("empty", 0)])
    {
        cluster.order("kill", &["N1", "--for-ms", "1", "--disk", disk]);
        cluster.await_records(1 + restarts, json!({"ev": "ready", "by": "N1"}));
        assert_eq!(newest("recovered"), expected, "{disk}");
    }
}

#[test]
fn a_killed_controller_has_no_process_and_a_paused_one_is_stopped() {
    let cluster = Cluster::up(&["--no-web"]);
    cluster.strike(json!({"do": "kill", "switch": "BS"}));
    cluster.strike(json!({"do": "pause", "switch": "T"}));
    cluster.await_records(2, json!({"ev": "event"}));
    let processes = controllers(cluster.0.path());
    assert_eq!(processes.len(), 3);
    assert_eq!(processes.iter().filter(|process| is_stopped(process)).count(), 1);
    assert!(has(&cluster.order("status", &[]), &json!({"dead": ["BS"], "paused": ["T"]})));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_paused_or_cut_off_controller_learns_nothing_until_the_end_is_recorded() {
    for condition in [
        json!({"do": "pause", "switch": "BS", "for_ms": 1500}),
        json!({"do": "cut", "between": ["T", "BS"], "one_way": true, "for_ms": 1500}),
    ] {
        let cluster = Cluster::up(&["--no-web"]);
        cluster.strike(json!({"do": "hand_open", "switch": "N1", "on": {"ev": "event"}, "after_ms": 100}));
        cluster.strike(condition);
        let news = json!({"ev": "view", "by": "BS", "switch": "N1", "position": "open"});
        cluster.await_records(1, news.clone());
        let trace = lines(&cluster.out());
        let place = |fields| trace.iter().position(|line| has(line, &fields)).unwrap();
        assert!(place(json!({"ev": "end"})) < place(news));
    }
}

#[test]
fn nothing_is_acknowledged_while_the_disk_is_full() {
    let cluster = Cluster::up(&["--no-web"]);
    cluster.strike(json!({"do": "hand_open", "switch": "N1", "on": {"ev": "event"}}));
    cluster.strike(json!({"do": "disk", "switch": "N1", "state": "full", "for_ms": 1000}));
    let ack = json!({"ev": "ack", "by": "N1", "position": "open"});
    cluster.await_records(1, ack.clone());
    let trace = lines(&cluster.out());
    let place = |fields| trace.iter().position(|line| has(line, &fields)).unwrap();
    assert!(place(json!({"ev": "end"})) < place(ack));
}

#[test]
fn an_operators_request_reaches_the_controller() {
    let cluster = Cluster::up(&["--no-web"]);
    cluster.strike(json!({"do": "open", "switch": "N1"}));
    cluster.await_records(1, json!({"ev": "served", "by": "N1", "do": "open"}));
    assert_eq!(cluster.order("status", &[])["dark"], json!(["n2"]));
}

/// South has 1,000 kW to spare, which each section fills as it comes back beside the warm ones before it.
#[test]
#[ignore = "slow"]
fn a_cold_island_comes_back_in_steps() {
    let folder = tempdir().unwrap();
    let dir = folder.path();
    let loads = [("n1", 100), ("n2", 125), ("n3", 250), ("n4", 500), ("s1", 500)];
    let switch = |id, a, b, normal| json!({"id": id, "ends": [a, b], "kind": "switch", "normal": normal});
    let breaker = |id, a, b| json!({"id": id, "ends": [a, b], "kind": "breaker", "normal": "closed", "rating_kw": 1500});
    let grid = json!({
        "cold_load": {"after_ms": 0, "factor": 2, "for_ms": 3000},
        "sources": [{"id": "North"}, {"id": "South"}],
        "sections": loads.map(|(id, kw)| json!({"id": id, "load_kw": kw})),
        "switches": [
            breaker("BN", "North", "n1"),
            switch("N1", "n1", "n2", "closed"),
            switch("N2", "n2", "n3", "closed"),
            switch("N3", "n3", "n4", "closed"),
            switch("T", "n4", "s1", "open"),
            breaker("BS", "South", "s1"),
        ],
    });
    let scenario =
        json!({"seed": 1, "duration_ms": 20_000, "events": [{"at_ms": 500, "do": "fault", "section": "n1"}]});
    fs::write(dir.join("grid.json"), grid.to_string()).unwrap();
    fs::write(dir.join("scenario.json"), scenario.to_string()).unwrap();

    run_soundly(dir);

    let grid = Grid::load(dir.join("grid.json")).unwrap();
    let closes = records(&dir.join("out"), &grid).into_iter().filter_map(|record| match record.ev {
        Ev::Position { switch, to: Position::Closed, .. } => Some(grid.switches()[switch].id.as_str()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(closes), ["T", "N3", "N2"]);
}

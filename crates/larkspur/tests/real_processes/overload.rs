//! What the lab measures of its own machine.

use crate::support::*;
use serde_json::Value;
use std::fs;

#[test]
fn the_mean_wait_for_a_core_counts_the_turns_of_a_controller_that_has_died() {
    let dir = tempdir().unwrap();
    let kills =
        ["BN", "N1", "T", "BS"].map(|it| format!(r#"{{"at_ms": 2500, "do": "kill", "switch": "{it}"}}"#));
    let scenario = format!(r#"{{"duration_ms": 3500, "events": [{}]}}"#, kills.join(","));
    fs::write(dir.path().join("s.json"), scenario).unwrap();
    let output = larkspur(dir.path(), &["run", TWO_FEEDERS, "s.json", "--out", "out"]).output().unwrap();
    assert!(complaint(&output).contains("ms for a core on average"), "{}", complaint(&output));
    let harness: Value =
        serde_json::from_slice(&fs::read(dir.path().join("out/harness.json")).unwrap()).unwrap();
    assert!(harness["usage"]["turns"]["count"].as_u64() >= Some(4), "{harness}");
}

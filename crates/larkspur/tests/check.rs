//! `larkspur check`, on files that an outside tool might write.

use std::process::Command;

const GRID: &str = r#"{"format": 1, "name": "two feeders", "sources": [{"id": "North"}, {"id": "South"}],
  "sections": [{"id": "n", "load_kw": 900}, {"id": "s", "load_kw": 700}],
  "switches": [
    {"id": "BN", "ends": ["North", "n"], "kind": "breaker", "normal": "closed", "rating_kw": 4000},
    {"id": "T", "ends": ["n", "s"], "kind": "recloser", "normal": "open"},
    {"id": "BS", "ends": ["South", "s"], "kind": "breaker", "normal": "closed", "rating_kw": 4000}]}"#;
const DONE: &str = r#"{"t": 1000, "ev": "done"}"#;
const PARALLEL: &str = r#"{"t": 900, "ev": "command", "switch": "T", "to": "closed"}
{"t": 960, "ev": "position", "switch": "T", "to": "closed", "cause": "command"}"#;

fn check(trace: &str, options: &[&str]) -> (Option<i32>, String) {
    check_as("trace.jsonl", trace, options)
}

fn check_as(trace_argument: &str, trace: &str, options: &[&str]) -> (Option<i32>, String) {
    let folder = tempfile::tempdir().unwrap();
    let files = [("grid.json", GRID), ("scenario.json", r#"{"duration_ms": 1000}"#), ("trace.jsonl", trace)];
    files.iter().for_each(|(name, text)| std::fs::write(folder.path().join(name), text).unwrap());
    let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
    let output = command
        .current_dir(&folder)
        .arg("check")
        .args(["grid.json", "scenario.json", trace_argument])
        .args(options)
        .output()
        .unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn a_trace_that_keeps_every_promise_exits_0() {
    let (status, text) = check(DONE, &[]);
    assert!(status == Some(0) && text.ends_with("Every promise held.\n"), "{text}");
}

#[test]
fn a_runs_folder_stands_for_its_trace() {
    assert_eq!(check_as(".", DONE, &[]), check(DONE, &[]));
}

#[test]
fn a_broken_promise_exits_1_and_says_when_and_where() {
    let (status, text) = check(&format!("{PARALLEL}\n{DONE}"), &[]);
    assert!(status == Some(1) && text.contains(r#"960.0 ms  One source: After "T" closed"#), "{text}");
}

#[test]
fn json_holds_the_same_findings() {
    let (status, text) = check(&format!("{PARALLEL}\n{DONE}"), &["--json"]);
    let report: serde_json::Value = serde_json::from_str(&text).unwrap();
    assert_eq!((status, &report["exit_status"]), (Some(1), &1.into()));
    assert_eq!(report["violations"][0]["promise"], "one_source");
}

#[test]
fn a_trace_that_is_cut_short_or_unreadable_exits_2() {
    assert_eq!(check("", &[]).0, Some(2));
    let (status, text) = check("not a trace", &[]);
    assert!(status == Some(2) && text.contains("trace.jsonl: line 1"), "{text}");
}

#[test]
fn records_of_unknown_kinds_are_counted() {
    let (status, text) = check(&format!("{{\"t\": 1, \"ev\": \"VIEW\"}}\n{DONE}"), &[]);
    assert!(status == Some(0) && text.contains("which were ignored: 1"), "{text}");
}

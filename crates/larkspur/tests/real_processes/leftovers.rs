use crate::support::*;
use std::fs;
use std::process::{Command, Stdio};

/// A run that would last an hour, once one of its four controllers is paused.
fn long_run() -> (Workspace, Running) {
    let dir = tempdir().unwrap();
    let scenario = r#"{"duration_ms": 3600000, "events": [{"at_ms": 0, "do": "pause", "switch": "T"}]}"#;
    fs::write(dir.path().join("s.json"), scenario).unwrap();
    let mut run = larkspur(dir.path(), &["run", TWO_FEEDERS, "s.json", "--out", "out"]);
    let run = Running(run.stderr(Stdio::null()).spawn().unwrap());
    eventually("a pause", || controllers(dir.path()).iter().any(|process| is_stopped(process)));
    assert_eq!(controllers(dir.path()).len(), 4);
    (dir, run)
}

#[test]
fn ctrl_c_leaves_no_process_and_no_secret() {
    let (dir, mut run) = long_run();
    signal("INT", run.0.id().into());
    assert_eq!(run.0.wait().unwrap().code(), Some(2));
    assert!(controllers(dir.path()).is_empty());
    assert!(!dir.path().join("out/controllers").exists() && !dir.path().join("out/operator.json").exists());
}

#[test]
fn killing_the_lab_kills_every_controller_even_a_paused_one() {
    let (dir, run) = long_run();
    drop(run);
    eventually("the controllers' end", || controllers(dir.path()).is_empty());
}

#[test]
fn a_controller_that_dies_by_itself_ends_the_run() {
    let (dir, mut run) = long_run();
    let victim = controllers(dir.path()).pop().unwrap();
    signal("KILL", victim.file_name().unwrap().to_str().unwrap().parse().unwrap());
    assert_eq!(run.0.wait().unwrap().code(), Some(2));
    assert!(controllers(dir.path()).is_empty());
}

#[test]
fn a_folder_that_is_in_use_is_refused() {
    let (dir, _run) = long_run();
    assert!(
        refusal(dir.path(), &["run", TWO_FEEDERS, "s.json", "--out", "out"])
            .contains("another run is using it")
    );
    assert_eq!(controllers(dir.path()).len(), 4);
}

#[test]
fn files_that_no_run_made_are_never_deleted() {
    let dir = tempdir().unwrap();
    fs::write(dir.path().join("s.json"), r#"{"duration_ms": 0}"#).unwrap();
    fs::create_dir_all(dir.path().join("out/controllers/mine")).unwrap();
    assert!(refusal(dir.path(), &["run", TWO_FEEDERS, "s.json", "--out", "out"]).contains("no run made"));
    assert!(dir.path().join("out/controllers/mine").exists());
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_run_needs_fewer_open_files_than_it_has_controllers() {
    let dir = tempdir().unwrap();
    succeed(dir.path(), &["generate", "utility", "--controllers", "120", "--out", "g.json"]);
    fs::write(dir.path().join("s.json"), r#"{"duration_ms": 100}"#).unwrap();
    let script = r#"ulimit -n 64 && exec "$0" run g.json s.json --out out"#;
    let output =
        Command::new("sh").args(["-c", script, &program()]).current_dir(dir.path()).output().unwrap();
    assert_eq!(
        count(&dir.path().join("out"), serde_json::json!({"ev": "done"})),
        1,
        "{}",
        complaint(&output)
    );
}

#[test]
fn no_command_replaces_a_file_that_no_run_made() {
    let run = ["run", TWO_FEEDERS, "s.json", "--out", "out"];
    let sim = ["sim", TWO_FEEDERS, "s.json", "--out", "out"];
    let (up, demo) = (["cluster", "up", TWO_FEEDERS, "out"], ["demo", "--controllers", "60", "--out", "out"]);
    let results = ["trace.jsonl", "report.html", "events.csv"];
    let cases: [(&[&str], &[&str]); 5] = [
        (&run, &["operator.json", "harness.json", "controllers/mine"]),
        (&run, &results),
        (&sim, &results),
        (&up, &["operator.json", "cluster.key", "revisions.json"]),
        (&demo, &["grid.json", "scenario.json", "operator.json"]),
    ];
    for (command, name) in
        cases.into_iter().flat_map(|(command, names)| names.iter().map(move |name| (command, name)))
    {
        let dir = tempdir().unwrap();
        let (out, mine) = (dir.path().join("out"), dir.path().join("out").join(name));
        fs::write(dir.path().join("s.json"), r#"{"duration_ms": 0}"#).unwrap();
        fs::create_dir_all(mine.parent().unwrap()).and_then(|()| fs::write(&mine, "mine")).unwrap();
        refusal(dir.path(), command);
        assert_eq!(fs::read_to_string(&mine).unwrap(), "mine", "{command:?} {name}");
        assert_eq!(fs::read_dir(out).unwrap().count(), 1, "{command:?} {name}");
    }
}

#[test]
fn a_run_replaces_what_an_earlier_one_left_even_if_that_was_killed() {
    let (dir, run) = long_run();
    let sim = ["sim", TWO_FEEDERS, "s.json", "--out", "out"];
    fs::write(dir.path().join("s.json"), r#"{"duration_ms": 0}"#).unwrap();
    assert!(refusal(dir.path(), &sim).contains("another run is using it"));
    drop(run);
    eventually("the controllers' end", || controllers(dir.path()).is_empty());
    for _ in 0..2 {
        let output = larkspur(dir.path(), &["run", TWO_FEEDERS, "s.json", "--out", "out"]).output().unwrap();
        assert!(complaint(&output).contains("4 processes"), "{}", complaint(&output));
    }
    succeed(dir.path(), &sim);
}

#[test]
fn a_closed_pipe_costs_neither_the_report_nor_the_exit_status() {
    let dir = tempdir().unwrap();
    fs::write(dir.path().join("s.json"), r#"{"duration_ms": 0}"#).unwrap();
    let unread = |scenario| {
        let (_, pipe) = std::io::pipe().unwrap();
        let mut run = larkspur(dir.path(), &["run", TWO_FEEDERS, scenario, "--out", "out"]);
        run.stdout(pipe.try_clone().unwrap()).stderr(pipe).status().unwrap().code()
    };
    assert_eq!(unread("missing.json"), Some(2));
    assert!(matches!(unread("s.json"), Some(0 | 2)) && dir.path().join("out/report.html").exists());
}

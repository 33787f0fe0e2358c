use std::fs;
use std::path::Path;
use std::process::{Command, Output};

const CASES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../verify/cases");

fn larkspur(dir: &Path, args: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_larkspur")).current_dir(dir).args(args).output().unwrap()
}

fn sim(dir: &Path, more: &[&str]) -> Output {
    let (grid, scenario) =
        (format!("{CASES}/grids/one-tie.json"), format!("{CASES}/one-fault/scenario.json"));
    larkspur(dir, &[&["sim", &grid, &scenario], more].concat())
}

fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

#[test]
fn sim_gives_the_same_bytes_watched_or_not_and_other_bytes_for_another_seed() {
    let dir = tempfile::tempdir().unwrap();
    let runs = [&["--out", "a"][..], &["--out", "b", "--watch", "T"], &["--out", "c", "--seed", "99"]];
    let outputs = runs.map(|args| sim(dir.path(), args));
    assert!(outputs.iter().all(|output| output.status.success()), "{}", text(&outputs[0]));
    let [a, b, c] = ["a", "b", "c"].map(|out| fs::read(dir.path().join(out).join("trace.jsonl")).unwrap());
    assert!(a == b && a != c);
    assert!(text(&outputs[1]).contains("T reads Travelling") && text(&outputs[1]).contains("T to \"A3\""));
    assert!(dir.path().join("a/report.html").exists() && dir.path().join("a/events.csv").exists());
}

#[test]
fn sim_names_a_bad_input_and_leaves_an_earlier_trace_alone() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("trace.jsonl"), "earlier").unwrap();
    fs::write(dir.path().join("bad.json"), r#"{"duration_ms": 9, "events": [{"at_ms": 1, "do": "falt"}]}"#)
        .unwrap();
    let bad_scenario =
        larkspur(dir.path(), &["sim", &format!("{CASES}/grids/one-tie.json"), "bad.json", "--out", "."]);
    let bad_watch = sim(dir.path(), &["--out", ".", "--watch", "nobody"]);
    for (output, named) in [(bad_scenario, "falt"), (bad_watch, "nobody")] {
        assert!(output.status.code() == Some(2) && text(&output).contains(named), "{}", text(&output));
    }
    assert_eq!(fs::read_to_string(dir.path().join("trace.jsonl")).unwrap(), "earlier");
}

#[test]
fn shrink_prints_a_command_that_replays_the_failure() {
    let dir = tempfile::tempdir().unwrap();
    let (grid, scenario) =
        (format!("{CASES}/grids/one-tie.json"), format!("{CASES}/hot-line-tag/scenario.json"));
    // The rival takes no tags.
    let shrunk = larkspur(dir.path(), &["verify", "shrink", &grid, &scenario, "--protocol", "textbook"]);
    let printed = text(&shrunk);
    assert!(shrunk.status.code() == Some(1) && printed.contains("With 1 switches and 1 events"), "{printed}");
    let replay: Vec<&str> = printed.lines().last().unwrap().split_whitespace().skip(1).collect();
    assert_eq!(larkspur(dir.path(), &replay).status.code(), Some(1));
}

#[test]
fn verify_runs_each_search_and_refuses_an_unknown_case() {
    let dir = tempfile::tempdir().unwrap();
    for args in [&["swarm", "--seeds", "10"][..], &["sweep", "--stride", "100"], &["cases", "one-fault"]] {
        let output = larkspur(dir.path(), &[&["verify"], args].concat());
        assert!(output.status.success() && text(&output).contains("\n0 of "), "{}", text(&output));
    }
    let output = larkspur(dir.path(), &["verify", "cases", "one-falt"]);
    assert!(output.status.code() == Some(2) && text(&output).contains("one-fault"));
}

#[test]
fn the_tutorial_shows_what_its_simulation_prints() {
    let (project, out) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."), tempfile::tempdir().unwrap());
    let page = fs::read_to_string(project.join("docs/try-it.md")).unwrap();
    let session = page.split("$ larkspur sim ").nth(1).unwrap().split("```").next().unwrap();
    let (command, shown) = session.split_once('\n').unwrap();
    let inputs: Vec<&str> = command.split(' ').collect();
    let printed =
        text(&larkspur(&project, &["sim", inputs[0], inputs[1], "--out", out.path().to_str().unwrap()]));
    let printed = printed.replace(out.path().to_str().unwrap(), "out");
    let words = |text: &str| text.split_whitespace().collect::<Vec<_>>().join(" ");
    for part in shown.lines().flat_map(|line| line.split("...")) {
        assert!(words(&printed).contains(&words(part)), "{part:?} is not in:\n{printed}");
    }
}

use std::path::Path;
use std::process::Command;

/// The exit status, and all that it printed with its lines unwrapped.
fn larkspur(folder: &Path, command: &str) -> (i32, String) {
    let mut program = Command::new(env!("CARGO_BIN_EXE_larkspur"));
    let output = program.args(command.split(' ')).current_dir(folder).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap().replace('│', " ");
    (output.status.code().unwrap(), text.split_whitespace().collect::<Vec<_>>().join(" "))
}

fn succeeds(folder: &Path, command: &str) -> String {
    let (status, text) = larkspur(folder, command);
    assert_eq!(status, 0, "{command}: {text}");
    text
}

#[test]
fn a_generated_utility_is_struck_healed_and_studied() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    assert!(
        succeeds(folder, "generate utility --controllers 300 --out grid.json")
            .contains("15 feeders, 300 controllers")
    );
    assert!(succeeds(folder, "generate storm grid.json --out storm.json").contains("10 faults"));
    succeeds(folder, "sim grid.json storm.json --out run");
    assert!(succeeds(folder, "study grid.json").contains("274 faults, one at a time"));
    assert_eq!(std::fs::read_to_string(folder.join("study/faults.csv")).unwrap().lines().count(), 275);
}

#[test]
fn bad_requests_exit_2_and_lose_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    succeeds(folder, "generate small --out grid.json");
    std::fs::write(folder.join("case.m"), "mpc.baseMVA = 10;").unwrap();
    let grid = std::fs::read(folder.join("grid.json")).unwrap();
    for (command, expected) in [
        ("generate storm grid.json --out ./grid.json", "would overwrite the grid"),
        ("generate storm grid.json --dead 2 --out storm.json", "dead: is 2, and must be from 0 to 1"),
        ("generate storm grid.json --faults 18446744073709551615 --out storm.json", "faults: is"),
        ("generate utility --controllers 99999999999 --out grid.json", "must be from 20 to 2400000"),
        ("study missing.json", "missing.json: can't be read"),
        ("study case.m", "`larkspur import` makes a grid file"),
        ("import tabels --out new.json", "tabels: can't be read"),
        ("study grid.json --out grid.json", "cannot make the folder grid.json"),
        ("generate storm grid.json --blind 2 --out storm.json", "blind: is 2"),
        ("generate utility --reach 3 --out grid.json", "reach is 3"),
        ("bench quick --program missing", "--program: cannot find missing"),
        ("bench --controllers 3", "controllers: is 3"),
    ] {
        let (status, text) = larkspur(folder, command);
        assert!(status == 2 && text.contains(expected), "{command}: {text}");
    }
    assert_eq!(std::fs::read(folder.join("grid.json")).unwrap(), grid);
}

#[test]
fn a_reader_that_has_gone_costs_neither_the_files_nor_the_exit_status() {
    let folder = tempfile::tempdir().unwrap();
    for command in ["generate small --out grid.json", "study grid.json", "verify cases one-fault --seeds 1"] {
        let (reader, closed_pipe) = std::io::pipe().unwrap();
        drop(reader);
        let mut program = Command::new(env!("CARGO_BIN_EXE_larkspur"));
        let status = program.args(command.split(' ')).current_dir(&folder).stdout(closed_pipe).status();
        assert_eq!(status.unwrap().code(), Some(0), "{command}");
    }
    assert!(folder.path().join("study/faults.csv").is_file());
}

#[test]
fn the_benchmark_prints_its_tables_and_draws_its_plots() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let text = succeeds(
        folder,
        "bench storms limits scale --ideal --rows faults,dead --controllers 60 --faults 5 --runs 1 --largest 600 --seed 1",
    );
    for expected in ["promises, all storms | at most 0 | 0 | yes |", "| dead, textbook |", "| sim | 600 |"] {
        assert!(text.contains(expected), "{expected}: {text}");
    }
    let plot = std::fs::read_to_string(folder.join("bench/loss.svg")).unwrap();
    assert!(plot.contains("datagrams lost") && plot.contains("textbook"));
}

#[test]
fn the_ordinary_relay_is_the_default_and_slower_than_ideal_switchgear() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    succeeds(folder, "generate small --out grid.json");
    let median_s = |options: &str| -> f64 {
        let text = succeeds(folder, &format!("study grid.json{options}"));
        text.split("median ").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap()
    };
    assert!(median_s("") > median_s(" --ideal") + 0.1);
    for (option, has_relays) in [("", true), (" --ideal", false)] {
        succeeds(folder, &format!("bench inputs --rows dead --controllers 60 --runs 1 --seed 1{option}"));
        let scenario = std::fs::read_to_string(folder.join("bench/inputs/dead-1/scenario.json")).unwrap();
        assert_eq!(scenario.contains(r#""skew_ms": 100, "stamp_ms": 35"#), has_relays);
    }
}

#[test]
fn another_build_is_judged_on_the_same_inputs_and_the_worst_case_replays() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_larkspur"), folder.join("other")).unwrap();
    let options = "--rows faults --controllers 600 --runs 1 --seed 1";
    let here = succeeds(folder, &format!("bench quick {options} --worst 1"));
    assert_eq!(succeeds(folder, &format!("bench quick {options} --worst 1 --program other")), here);
    succeeds(folder, here.split("`larkspur ").nth(1).unwrap().split('`').next().unwrap());

    succeeds(folder, &format!("bench inputs {options}"));
    let read =
        |part: &str| std::fs::read(folder.join("bench").join(part).join("faults-1/grid.json")).unwrap();
    assert_eq!(read("inputs"), read("worst"));
}

use larkspur_core::Healer;
use larkspur_lab::{engine, engine_approving_all};
use larkspur_verify::{Luck, Trial};
use rayon::prelude::*;
use std::path::Path;

/// A change to the controller moves the timing that a failure was found with, so other seeds are tried too.
const SEEDS: u64 = 5;
/// These miss Locate on many seeds. journal/second-reading-of-the-gate.md has the counts.
const OFTEN_LATE: [&str; 1] = ["a-fault-is-located-late-on-an-ordinary-line"];

fn failure(dir: &Path) -> Option<String> {
    let trial = Trial::read(&dir.join(Trial::GRID_FILE), &dir.join(Trial::SCENARIO_FILE)).unwrap();
    let luck = if OFTEN_LATE.iter().any(|name| dir.ends_with(name)) { Luck::Poor } else { Luck::Good };
    // Otherwise nothing would move behind relays with no log.
    let unlucky = match trial.holds_but_for_luck(engine_approving_all::<Healer>(), SEEDS, luck) {
        Ok(unlucky) => unlucky?,
        Err(failure) => return Some(format!("{} {failure}", dir.display())),
    };
    // CI replays it with `sim`, which approves nothing.
    if unlucky.run(engine::<Healer>()).failure.is_some() {
        unlucky.set_aside(&dir.file_name().unwrap().to_string_lossy()).unwrap();
    }
    None
}

#[test]
fn no_failure_that_the_swarm_once_found_comes_back() {
    let folders = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/regressions")).unwrap();
    // This variable names one folder to play alone.
    let only = std::env::var("LARKSPUR_REGRESSION").unwrap_or_default();
    let folders: Vec<_> =
        folders.map(|entry| entry.unwrap().path()).filter(|dir| dir.ends_with(&only)).collect();
    assert!(!folders.is_empty());
    let failures: Vec<_> = folders.par_iter().filter_map(|dir| failure(dir)).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

//! Runs that once gave a false answer. Their load may still stay dark, or their orders go undone, for a true reason.

use larkspur_core::Healer;
use larkspur_lab::engine;
use larkspur_scenario::Ev;
use larkspur_verify::{Gravity, Trial};
use rayon::prelude::*;
use std::path::Path;

/// A change to the controller moves the timing that an answer was found with, so other seeds are tried too.
const OTHER_SEEDS: u64 = 30;

fn false_answer(folder: &Path) -> Option<String> {
    let mut trial = Trial::read(&folder.join(Trial::GRID_FILE), &folder.join(Trial::SCENARIO_FILE)).unwrap();
    [trial.scenario.seed].into_iter().chain(1..=OTHER_SEEDS).find_map(|seed| {
        trial.scenario.seed = seed;
        let failure =
            trial.run(engine::<Healer>()).failure.filter(|it| it.flaw.gravity() != Gravity::Deadline)?;
        Some(format!("{} --seed {seed}: {failure}", folder.display()))
    })
}

#[test]
fn no_false_answer_that_was_once_given_comes_back() {
    let folders = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/true-answers")).unwrap();
    let folders = Vec::from_iter(folders.map(|entry| entry.unwrap().path()));
    assert!(!folders.is_empty());
    let failures: Vec<_> = folders.par_iter().filter_map(|folder| false_answer(folder)).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_close_is_refused_for_the_hold_that_followed_the_outage_and_not_for_the_one_that_caused_it() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("true-answers/a-close-is-refused-for-the-older-of-two-holds");
    let mut trial = Trial::read(&folder.join(Trial::GRID_FILE), &folder.join(Trial::SCENARIO_FILE)).unwrap();
    let mut refusals = Vec::new();
    for seed in [trial.scenario.seed].into_iter().chain(1..=OTHER_SEEDS) {
        trial.scenario.seed = seed;
        refusals.extend(trial.run(engine::<Healer>()).records.into_iter().filter_map(
            |record| match record.ev {
                Ev::Refused(refusal) if refusal.request.is_some() => Some(refusal.detail),
                _ => None,
            },
        ));
    }
    assert!(!refusals.is_empty() && refusals.iter().all(|it| it.starts_with("Y is held")), "{refusals:?}");
}

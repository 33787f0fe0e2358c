use larkspur_check::Promise;
use larkspur_core::Healer;
use larkspur_generate::{StormSpec, UtilitySpec, storm, utility};
use larkspur_lab::engine;
use larkspur_scenario::{Action, Ev, Event, Record, Request};
use larkspur_verify::{Gravity, Luck, Trial};
use std::sync::Arc;

/// The `release` of known-issues/interlock/a-release-is-refused-in-doubt, in the storm on 12,000 controllers.
const KNOWN_MISS: (&str, f64) = ("S4F7-W21", 10_817.0);

fn storm_on(controllers: usize, faults: usize) -> Trial {
    let grid = utility(&UtilitySpec::new(controllers, 1)).unwrap();
    let scenario = storm(&grid, &StormSpec::new(&grid, faults, 1)).unwrap().scenario;
    Trial { grid: Arc::new(grid), scenario }
}

fn assert_heals(trial: &Trial, faults: usize) {
    let outcome = trial.run(engine::<Healer>());
    if outcome.failure.is_some() {
        let unlucky =
            trial.holds_but_for_luck(engine::<Healer>(), 1, Luck::Poor).unwrap().expect("it failed");
        unlucky.set_aside(&format!("storm-on-{}", trial.grid.switches().len())).unwrap();
    }
    let figures = outcome.report.figures;
    assert!(
        figures.faults_restored_through_a_tie * 2 >= faults as u64,
        "{}",
        figures.faults_restored_through_a_tie
    );
    assert!(
        outcome.records.iter().filter(|record| matches!(record.ev, Ev::Recovered { .. })).count() >= faults
    );
}

#[test]
fn ten_faults_on_600_controllers_are_healed_through_reboots() {
    assert_heals(&storm_on(600, 10), 10);
}

/// Without the one order that the next test is about, so that nothing needs an excuse, here or in CI's retry.
#[test]
#[ignore = "takes a minute"]
fn forty_faults_on_12000_controllers_are_healed_through_reboots() {
    let mut trial = storm_on(12_000, 40);
    let switch = trial.grid.switch_index(KNOWN_MISS.0).unwrap();
    let known = Event::at(KNOWN_MISS.1, Action::Release { switch });
    let place = trial.scenario.events.iter().position(|event| *event == known).unwrap();
    trial.scenario.events.remove(place);
    assert_heals(&trial, 40);
}

/// It shows on nine network seeds in ten. Once it is cured, give the order back to the test above, and delete this.
#[test]
#[ignore = "takes a minute"]
fn expected_to_fail_a_release_in_that_storm_is_refused_with_a_true_reason() {
    let mut trial = storm_on(12_000, 40);
    let (switch, first_seed) = (trial.grid.switch_index(KNOWN_MISS.0).unwrap(), trial.scenario.seed);
    let is_refusal = |record: &&Record| match &record.ev {
        Ev::Refused(it) => it.by == switch && it.request == Some(Request::Release),
        _ => false,
    };
    let shows = (first_seed..first_seed + 5).any(|seed| {
        trial.scenario.seed = seed;
        let outcome = trial.run(engine::<Healer>());
        if let Some(failure) = &outcome.failure {
            assert_ne!(failure.flaw.gravity(), Gravity::Always, "--seed {seed}: {failure}");
        }
        let Some(refusal) = outcome.records.iter().find(is_refusal) else { return false };
        let mut misses = outcome.report.violations.iter().filter(|it| it.promise == Promise::Operator);
        let Some(miss) = misses.find(|it| it.t_ms == refusal.t) else { return false };
        assert!(miss.late, "--seed {seed}: {}", miss.sentence);
        true
    });
    assert!(shows, "the known miss shows on none of five seeds");
}

/// On real processes these decide how many controllers a machine carries. journal/fewer-wake-ups.md has the budgets.
#[test]
fn a_storm_keeps_to_its_budget_of_datagrams_wake_ups_and_syncs() {
    let mut spent = [0; 3];
    for seed in 1..=4 {
        let grid = utility(&UtilitySpec::new(600, seed)).unwrap();
        let scenario = storm(&grid, &StormSpec::new(&grid, 2, seed)).unwrap().scenario;
        let outcome = Trial { grid: Arc::new(grid), scenario }.rehearse(engine::<Healer>());
        let stats = outcome.records.iter().find_map(|record| match &record.ev {
            Ev::Stats(stats) => Some(stats),
            _ => None,
        });
        let cost = [stats.unwrap().datagrams, outcome.wake_ups, outcome.syncs];
        spent.iter_mut().zip(cost).for_each(|(spent, cost)| *spent += cost);
    }
    let budget: [u64; 3] = [500_000, 630_000, 8_300];
    // A budget that is far too high holds nothing.
    let fits = |(&spent, budget): (&u64, u64)| (budget / 2..=budget).contains(&spent);
    assert!(spent.iter().zip(budget).all(fits), "it spent {spent:?} of {budget:?}");
}

use larkspur_check::Promise;
use larkspur_core::Healer;
use larkspur_generate::{StormSpec, UtilitySpec, storm, utility};
use larkspur_lab::engine;
use larkspur_scenario::Ev;
use larkspur_verify::{Flaw, Luck, Trial};
use std::sync::Arc;

/// `known_miss` names one order that a known issue keeps from being done.
fn assert_heals(controllers: usize, faults: usize, known_miss: Option<&str>) {
    let grid = utility(&UtilitySpec::new(controllers, 1)).unwrap();
    let scenario = storm(&grid, &StormSpec::new(&grid, faults, 1)).unwrap().scenario;
    let trial = Trial { grid: Arc::new(grid), scenario };
    let outcome = trial.run(engine::<Healer>());
    let is_known = |flaw| match &outcome.report.violations[..] {
        [only] => {
            flaw == Flaw::Late(Promise::Operator)
                && known_miss.is_some_and(|order| only.sentence.contains(order))
        }
        _ => false,
    };
    if outcome.failure.as_ref().is_some_and(|failure| !is_known(failure.flaw)) {
        let unlucky =
            trial.holds_but_for_luck(engine::<Healer>(), 1, Luck::Poor).unwrap().expect("it failed");
        unlucky.set_aside(&format!("storm-on-{controllers}")).unwrap();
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
    assert_heals(600, 10, None);
}

#[test]
#[ignore = "takes a minute"]
fn forty_faults_on_12000_controllers_are_healed_through_reboots() {
    // known-issues/interlock/a-release-is-refused-in-doubt
    assert_heals(12_000, 40, Some(r#""S4F7-W21" at 10817 ms (release)"#));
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
    let budget: [u64; 3] = [1, 1, 1];
    // A budget that is far too high holds nothing.
    let fits = |(&spent, budget): (&u64, u64)| (budget / 2..=budget).contains(&spent);
    assert!(spent.iter().zip(budget).all(fits), "it spent {spent:?} of {budget:?}");
}

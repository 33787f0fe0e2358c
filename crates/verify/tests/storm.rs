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

use larkspur_core::Healer;
use larkspur_generate::{StormSpec, UtilitySpec, storm, utility};
use larkspur_lab::engine;
use larkspur_scenario::Ev;
use larkspur_verify::{Luck, Trial};
use std::sync::Arc;

fn assert_heals(controllers: usize, faults: usize) {
    let grid = utility(&UtilitySpec::new(controllers, 1)).unwrap();
    let scenario = storm(&grid, &StormSpec::new(&grid, faults, 1)).unwrap().scenario;
    let trial = Trial { grid: Arc::new(grid), scenario };
    let outcome = trial.run(engine::<Healer>());
    if outcome.failure.is_some() {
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
    assert_heals(600, 10);
}

#[test]
#[ignore = "takes a minute"]
fn forty_faults_on_12000_controllers_are_healed_through_reboots() {
    assert_heals(12_000, 40);
}

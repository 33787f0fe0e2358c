use larkspur_generate::{UtilitySpec, mixed_storm, small_grid, utility};
use larkspur_scenario::{Action, Scenario};
use std::collections::BTreeSet;

#[test]
fn many_switches_are_opened_behind_one_that_is_open_already() {
    let grid = utility(&UtilitySpec::default()).unwrap();
    let storm = mixed_storm(&grid, 20, 1);
    let (mut open, mut faults, mut jobs, mut nested) = (BTreeSet::new(), 0, 0, 0);
    for event in &storm.scenario.events {
        match event.action {
            Action::Fault { .. } => faults += 1,
            Action::Open { switch } | Action::HandOpen { switch } => {
                assert!(grid.feeders_of(switch).iter().all(|feeder| storm.area.contains(feeder)));
                let sections = grid.ends(switch).into_iter().filter_map(|end| end.section());
                let mut above = sections.flat_map(|section| grid.ancestry(section));
                nested +=
                    usize::from(above.any(|section| open.contains(&grid.normal_branch(section).switch)));
                jobs += usize::from(open.insert(switch));
            }
            Action::Close { switch } => _ = open.remove(&switch),
            Action::Release { .. } => {}
            other => panic!("{other:?} is no part of this storm"),
        }
    }
    assert!((20..=22).contains(&faults), "{faults} faults");
    assert!(jobs > 200 && nested > jobs / 20, "{nested} of {jobs} jobs");
}

#[test]
fn one_on_any_small_grid_is_a_valid_scenario() {
    for seed in 0..2000 {
        let grid = small_grid(seed);
        let scenario = mixed_storm(&grid, 1 + seed as usize % 5, seed).scenario;
        assert_eq!(Scenario::parse(&scenario.to_json(&grid), &grid).unwrap(), scenario);
    }
}

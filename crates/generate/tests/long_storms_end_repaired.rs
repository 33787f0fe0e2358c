use larkspur_generate::{UtilitySpec, long_storm, utility};
use larkspur_scenario::{Action, Scenario};
use std::collections::BTreeSet;

#[test]
fn waves_overlap_the_repairs_and_nothing_is_left_faulted_or_tagged() {
    let grid = utility(&UtilitySpec { reclosing: true, ..UtilitySpec::new(2000, 3) }).unwrap();
    let made = long_storm(&grid, 30, 3).scenario;
    let scenario = Scenario::parse(&made.to_json(&grid), &grid).unwrap();
    let (mut faulted, mut tagged, mut killed) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    let (mut faults_beside_crews, mut later_deaths, mut last_fault_ms) = (0, 0, 0.0);
    for event in &scenario.events {
        match event.action {
            Action::Fault { section, .. } => {
                assert!(faulted.insert(section));
                faults_beside_crews += usize::from(!tagged.is_empty());
                last_fault_ms = event.at_ms;
            }
            Action::Tag { section, .. } => assert!(faulted.contains(&section) && tagged.insert(section)),
            Action::Untag { section, .. } => assert!(tagged.remove(&section)),
            Action::Repair { section } => assert!(faulted.remove(&section) && !tagged.contains(&section)),
            Action::Kill { switch, .. } => {
                assert!(killed.insert(switch));
                later_deaths += usize::from(event.at_ms > 0.0);
            }
            _ => {}
        }
    }
    assert!(faulted.is_empty() && tagged.is_empty());
    assert_eq!(killed.len() - later_deaths, 50);
    assert!(later_deaths > 5 && faults_beside_crews > 50 && last_fault_ms > 585_000.0);
}

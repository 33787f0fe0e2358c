mod common;

use larkspur_grid::Position;
use larkspur_lab::Muster;
use larkspur_scenario::Ev;

#[test]
fn time_0_comes_though_a_stalled_controller_turned_unsure_of_a_version_that_was_not_counted() {
    let grid = common::grid();
    let (mut muster, all) = (Muster::new(&grid), 0..grid.switches().len());
    let view = |by, switch, version| Ev::View { by, switch, position: Position::Closed, version };
    for by in all.clone() {
        muster.observe(&Ev::Ready { by });
        all.clone().for_each(|switch| muster.observe(&view(by, switch, 3)));
    }
    all.skip(1).for_each(|by| muster.observe(&view(by, 0, 5)));
    for _stall in 0..2 {
        (0..2).for_each(|_| muster.observe(&Ev::Unsure { by: 0, switch: 0 }));
        assert!(!muster.is_complete());
        muster.observe(&view(0, 0, 5));
        assert!(muster.is_complete(), "{}", muster.missing(&grid));
    }
}

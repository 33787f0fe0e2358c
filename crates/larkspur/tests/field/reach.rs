//! Radios that skip a hop, given to a running fleet.

use crate::pushes::{NOBODY, all_up, push};
use crate::rack::{eventually, two_feeders};
use larkspur_grid::Position::Closed;
use larkspur_grid::{Kind, Section, Switch};

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_pushed_reach_lets_a_tie_draw_through_a_dead_controller() {
    let mut file = two_feeders();
    file.switches[2].ends[1] = "s3".into();
    for (id, ends) in [("S1", ["s1", "s2"]), ("S2", ["s2", "s3"])] {
        file.sections.push(Section::new(ends[1], 1.0));
        file.switches.push(Switch::new(id, ends, Kind::Switch, Closed));
    }
    let mut rack = all_up(file.clone(), &file);

    for switch in file.switches.iter_mut().filter(|switch| ["BS", "S2"].contains(&switch.id.as_str())) {
        switch.reach = Some(2);
    }
    rack.provision(&file);
    assert_eq!(push(&rack, ""), NOBODY);
    rack.kill("S1");
    rack.fault("n1", true);
    eventually(|| rack.position("T") == "closed");
}

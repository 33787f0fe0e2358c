use crate::pushes::lift_changes;
use crate::rack::{Rack, eventually, two_feeders};
use larkspur_grid::Position::{Closed, Open};
use larkspur_grid::{Kind, Section, Switch};
use serde_json::Value;

fn take(rack: &mut Rack, step: &Value) {
    let id = step["switch"].as_str().unwrap();
    if step["action"] == "restart" {
        rack.kill(id);
    }
    rack.start(id);
    rack.await_ready(id);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_switch_is_added_one_controller_at_a_time_and_then_takes_part_in_healing() {
    let mut grown = two_feeders();
    grown.sections[0].load_kw = 800.0;
    grown.sections.push(Section::new("n1b", 100.0));
    grown.switches[1].ends[0] = "n1b".into();
    grown.switches.push(Switch::new("NEW", ["n1", "n1b"], Kind::Switch, Closed));
    let mut rack = Rack::install(grown.clone());
    rack.provision(&two_feeders());
    rack.start_all();

    let steps = rack.provision(&grown);
    assert_eq!(steps.len(), 5);
    steps.iter().for_each(|step| take(&mut rack, step));
    eventually(|| rack.ask("agree T")["agrees"] == true);
    assert_eq!(rack.commands(), []);
    lift_changes(&rack, &["n1", "n1b"]);

    rack.fault("n1", true);
    eventually(|| rack.ask("why n1")["state"] == "faulted" && rack.ask("why n1b")["state"] == "live");
    assert_eq!(rack.commands(), [("NEW", Open), ("T", Closed)]);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn neighbours_that_differ_on_a_sections_shape_say_so_and_do_not_close_on_each_others_word() {
    let mut rack = Rack::up();
    // A shape that comes back is a new one. The section keeps its switches, and so gets no tag.
    let mut turned = two_feeders();
    (turned.switches[1].normal, turned.switches[2].normal) = (Open, Closed);
    rack.provision(&turned);
    let steps = rack.provision(&two_feeders());
    let (first, rest): (Vec<_>, Vec<_>) = steps.iter().partition(|step| step["switch"] != "T");
    first.into_iter().filter(|step| step["switch"] != "BS").for_each(|step| take(&mut rack, step));
    eventually(|| rack.stderr("T").contains("neighbour \"N1\" was provisioned from another revision"));
    assert!(rack.ask("switch N1")["neighbours"].to_string().contains("other_revision"));

    rack.fault("n1", true);
    eventually(|| rack.ask("why n2")["reason"] == "unreachable");
    assert!(rack.commands().iter().all(|&(_, to)| to == Open));
    rest.into_iter().for_each(|step| take(&mut rack, step));
    rack.restart("BS");
    eventually(|| rack.position("T") == "closed");
}

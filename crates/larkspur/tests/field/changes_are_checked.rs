//! However a change of the grid is repeated, overlapped or reached, it gets the same checks.

use crate::keys::{hand_out, hears, says};
use crate::pushes::{ALL, PUSH, install, is_tagged_at, lift_changes, pole, start, up, with_load_on_s1};
use crate::rack::{Rack, eventually, two_feeders};
use larkspur_grid::{GridFile, Position, Section, Switch};
use larkspur_operator::Roster;
use std::net::UdpSocket;
use std::process::Command;
use std::time::Duration;

fn with_manual_n1() -> GridFile {
    let mut file = two_feeders();
    file.switches[1].manual = true;
    file
}

pub fn bypass(rack: &mut Rack, id: &str) {
    rack.kill(id);
    let command = format!("ask fleet bypass {id} --yes --wait-ms 2000");
    eventually(|| rack.larkspur(&command).0 == 0);
}

pub fn put_back(rack: &mut Rack, id: &str) {
    start(rack, id);
    eventually(|| rack.stderr(id).contains("has been bypassed"));
    says(rack, &format!("ask fleet unbypass {id} --yes"), 0, "has its controller again");
    rack.await_ready(id);
}

fn open_n1(rack: &Rack) {
    assert_eq!(rack.order("open N1"), "done");
    eventually(|| rack.ask("agree T")["agrees"] == true);
}

#[test]
fn a_switch_whose_controller_runs_is_made_manual_by_no_command() {
    let rack = up(two_feeders());
    open_n1(&rack);
    // An interrupted bypass leaves the fleet's files like this too.
    rack.provision(&with_manual_n1());
    says(&rack, PUSH, 2, "still has a running controller");
    says(&rack, "keys fleet push", 2, "No folder was sent");
    says(&rack, "ask fleet bypass N1 --yes --made-safe", 1, "not silent");
    assert_eq!(rack.ask("switch T")["revision"], 1);

    says(&rack, "ask fleet unbypass N1 --yes", 0, "has its controller again");
    rack.await_ready("N1");
    assert_eq!(rack.position("N1"), "open");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_manual_switch_that_was_last_heard_in_its_other_position_needs_a_crews_word() {
    let mut rack = up(two_feeders());
    open_n1(&rack);
    rack.kill("N1");
    rack.provision(&with_manual_n1());
    says(&rack, PUSH, 2, "was last heard open");
    eventually(|| !hears(&rack, "T", "N1") && !hears(&rack, "BN", "N1"));
    says(&rack, "ask fleet bypass N1 --yes --wait-ms 3000", 1, "not in its normal position");
    assert_eq!(rack.ask("switch T")["revision"], 1);
    says(&rack, "ask fleet bypass N1 --yes --made-safe --wait-ms 3000", 0, "is bypassed");
}

#[test]
fn nothing_else_changes_the_fleet_while_a_bypass_inspects_the_field() {
    let rack = Rack::provisioned();
    let dead = UdpSocket::bind(Roster::read(&rack.fleet()).unwrap().find("N1").unwrap().address).unwrap();
    dead.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
    command.arg("ask").arg(rack.fleet()).args(["bypass", "N1", "--wait-ms", "60000"]);
    let mut waiting = command.spawn().unwrap();
    let is_asked = dead.recv(&mut [0; 1500]).is_ok();
    std::fs::write(rack.directory.path().join("grid.json"), with_load_on_s1(800.0).to_json()).unwrap();
    let others = [PUSH.trim_end_matches(" --push"), "ask fleet bypass T --wait-ms 100", "keys fleet list"];
    let answers = others.map(|command| rack.larkspur(command));
    waiting.kill().unwrap();
    waiting.wait().unwrap();
    assert!(is_asked);
    assert!(answers.iter().all(|(status, text)| *status == 2 && text.contains("in use")), "{answers:?}");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_controller_remembers_its_bypass_when_it_restarts_alone() {
    let mut rack = up(two_feeders());
    bypass(&mut rack, "N1");
    start(&mut rack, "N1");
    eventually(|| pole(&rack, "N1").join("disk/bypassed").exists());
    ["N1", "BN", "T"].into_iter().for_each(|id| rack.kill(id));
    start(&mut rack, "N1");
    says(&rack, "ask poles/N1 switch N1 --wait-ms 30000", 0, "N1");
    eventually(|| rack.larkspur("ask poles/N1 open N1").1.contains("has been bypassed"));
    assert_eq!(rack.commands(), []);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_spur_is_told_of_its_bypass_by_a_neighbour_that_was_put_back_and_returns_only_when_closed() {
    let mut file = two_feeders();
    for (id, from, to) in [("L", "n1", "lateral"), ("P", "lateral", "spur")] {
        file.sections.push(Section { id: to.into(), load_kw: 50.0, ..file.sections[0].clone() });
        file.switches.push(Switch {
            id: id.into(),
            ends: [from, to].map(Into::into),
            ..file.switches[1].clone()
        });
    }
    let mut rack = Rack::install(file.clone());
    rack.provision(&file);
    file.switches.iter().for_each(|switch| install(&mut rack, &switch.id));
    rack.start_all();
    bypass(&mut rack, "P");
    bypass(&mut rack, "L");
    put_back(&mut rack, "L");

    rack.pull_handle("P");
    start(&mut rack, "P");
    says(&rack, "ask fleet unbypass P --yes", 1, "normal position");
    eventually(|| rack.stderr("P").contains("has been bypassed"));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_key_with_another_boundary_for_a_section_gives_no_order_about_it() {
    let mut rack = up(two_feeders());
    bypass(&mut rack, "N1");
    hand_out(&rack, "Ada", "operator");
    put_back(&mut rack, "N1");
    for order in ["tag n1 --holder crew", "tag n1 --holder crew --at BN", "repaired n1 --yes"] {
        says(&rack, &format!("ask Ada {order} --wait-ms 30000"), 1, "different revisions");
    }
    assert!(!rack.larkspur("ask fleet tags").1.contains("\"crew\""));
    says(&rack, "ask Ada tag s1 --wait-ms 30000", 0, "done");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn an_unbypass_that_a_failed_write_cuts_short_is_finished_by_its_repeat() {
    let mut rack = up(two_feeders());
    for draft in ["fleet.grid.json.new", "operator.json.new"] {
        bypass(&mut rack, "N1");
        start(&mut rack, "N1");
        eventually(|| rack.stderr("N1").contains("has been bypassed"));
        std::fs::create_dir(rack.fleet().join(draft)).unwrap();
        says(&rack, "ask fleet unbypass N1 --yes", 2, "exists");
        std::fs::remove_dir(rack.fleet().join(draft)).unwrap();
        says(&rack, "ask fleet unbypass N1 --yes", 0, "in force at all 4");
        eventually(|| hears(&rack, "T", "N1") && hears(&rack, "BN", "N1"));
    }
}

#[test]
fn no_order_about_a_section_goes_by_a_name_that_has_passed_to_the_next() {
    let rack = up(two_feeders());
    let renumbered = two_feeders().to_json().replace("n2", "n3").replace("n1", "n2");
    rack.provision(larkspur_grid::Grid::from_json(&renumbered).unwrap().file());
    for order in ["tag n2", "repaired n2 --yes"] {
        says(&rack, &format!("ask fleet {order} --wait-ms 30000"), 1, "different revisions");
    }
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn no_bypass_or_rotation_pushes_a_grid_that_was_only_provisioned() {
    let mut rack = up(two_feeders());
    rack.provision(&with_load_on_s1(800.0));
    rack.kill("N1");
    eventually(|| !hears(&rack, "T", "N1") && !hears(&rack, "BN", "N1"));
    for command in ["ask fleet bypass N1 --yes --wait-ms 3000", "keys fleet rotate"] {
        says(&rack, command, 2, "provisioned and not pushed");
    }
    assert_eq!(rack.ask("switch T")["revision"], 1);
    says(&rack, PUSH, 1, "N1");
    says(&rack, "ask fleet bypass N1 --yes --wait-ms 3000", 0, "is bypassed");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_fleet_that_is_provisioned_afresh_has_no_bypassed_controller() {
    let mut rack = up(two_feeders());
    bypass(&mut rack, "N1");
    start(&mut rack, "N1");
    eventually(|| pole(&rack, "N1").join("disk/bypassed").exists());
    rack.kill("N1");
    std::fs::remove_dir_all(rack.fleet()).unwrap();
    rack.provision(&two_feeders());
    install(&mut rack, "N1");
    rack.await_ready("N1");
    assert!(!rack.stderr("N1").contains("has been bypassed"));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn two_neighbours_that_are_made_manual_at_once_are_both_checked() {
    let (mut rack, mut file) = (up(two_feeders()), with_manual_n1());
    open_n1(&rack);
    assert_eq!(rack.order("close T"), "done");
    eventually(|| rack.ask("agree T")["agrees"] == true);
    ["N1", "T"].into_iter().for_each(|id| rack.kill(id));
    file.switches[2].manual = true;
    rack.provision(&file);
    eventually(|| !hears(&rack, "BN", "N1"));
    says(&rack, "ask fleet bypass N1 --yes --made-safe --wait-ms 3000", 2, "provisioned and not pushed");
    says(&rack, PUSH, 2, "was last heard open");
    file.switches[1].normal = larkspur_grid::Position::Open;
    file.switches.push(Switch {
        id: "jumper".into(),
        normal: larkspur_grid::Position::Closed,
        ..file.switches[1].clone()
    });
    file.switches[4].ends = ["n2", "s1"].map(Into::into);
    rack.provision(&file);
    says(&rack, PUSH, 2, "\"T\" as manual and open, and it was last heard closed");
}

#[test]
fn undoing_a_bypass_that_was_never_pushed_keeps_a_tags_holder() {
    let rack = up(two_feeders());
    assert_eq!(rack.order("tag n2 --holder Ada --at N1"), "done");
    rack.provision(&with_manual_n1());
    says(&rack, "ask fleet unbypass N1 --yes", 0, "has its controller again");
    rack.await_ready("N1");
    eventually(|| rack.larkspur("ask fleet tags").1.contains("\"Ada\""));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_tag_that_a_bypass_hung_stays_lifted_at_the_next_bypass() {
    let mut rack = up(two_feeders());
    assert_eq!(rack.order("tag n2 --holder Ada --at N1"), "done");
    bypass(&mut rack, "N1");
    eventually(|| rack.larkspur("ask fleet untag n1 --unknown-holders").0 == 0);
    let is_tagged = |rack: &Rack| rack.larkspur("ask fleet tags").1.contains("n1");
    eventually(|| !is_tagged(&rack));
    rack.kill("T");
    eventually(|| rack.larkspur("ask fleet bypass T --made-safe --wait-ms 2000").0 == 0);
    rack.await_ready("BN");
    assert!(!is_tagged(&rack));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_bypassed_controller_that_runs_gets_a_revocation() {
    let mut rack = up(two_feeders());
    hand_out(&rack, "Ada", "operator");
    bypass(&mut rack, "N1");
    start(&mut rack, "N1");
    eventually(|| rack.stderr("N1").contains("has been bypassed"));
    says(&rack, "keys fleet revoke Ada", 0, "All 3");
    says(&rack, "ask Ada log N1 --wait-ms 1000", 2, "no answer");
}

#[test]
fn a_push_that_changes_sections_lists_the_tags_that_stood() {
    let rack = up(two_feeders());
    assert_eq!(rack.order("tag n2 --holder Ada"), "done");
    for file in ["grid.json", "addresses.csv"].map(|name| rack.directory.path().join(name)) {
        let renamed = std::fs::read_to_string(&file).unwrap().replace("N1", "X1").replace('T', "X2");
        std::fs::write(file, renamed).unwrap();
    }
    // It is then refused, since the old controllers still run.
    says(&rack, PUSH, 2, "\"Ada\"");
}

#[test]
fn an_old_folder_is_shunned_by_a_neighbour_that_has_restarted_since() {
    let mut rack = up(two_feeders());
    let old_image = larkspur_files::folder::Folder::read(&pole(&rack, "T")).unwrap().files();
    rack.provision(&with_load_on_s1(701.0));
    says(&rack, PUSH, 0, "in force at all 4");
    let note = pole(&rack, "N1").join("disk/neighbours");
    eventually(|| std::fs::read_to_string(&note).is_ok_and(|text| text.contains(r#""T":2"#)));
    ["T", "N1"].into_iter().for_each(|id| rack.kill(id));
    old_image.write(&pole(&rack, "T")).unwrap();
    ["T", "N1"].into_iter().for_each(|id| start(&mut rack, id));
    let shuns = |rack: &Rack| rack.ask("switch N1")["neighbours"].to_string().contains("other_revision");
    eventually(|| shuns(&rack));
    says(&rack, PUSH, 0, "in force at all 4");
    eventually(|| !shuns(&rack));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn the_end_of_a_bypass_tags_both_sections_once() {
    let mut rack = up(two_feeders());
    bypass(&mut rack, "N1");
    says(&rack, "ask fleet tags", 0, "No tag hangs");
    put_back(&mut rack, "N1");
    eventually(|| is_tagged_at(&rack, "n1", "N1") && is_tagged_at(&rack, "n2", "N1"));
    lift_changes(&rack, &["n1", "n2"]);
    bypass(&mut rack, "N1");
    ["BN", "T"].into_iter().for_each(|id| rack.await_ready(id));
    says(&rack, "ask fleet tags", 0, "No tag hangs");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_controller_that_has_lost_its_disk_knows_of_its_bypass_from_its_drivers_store() {
    let mut rack = up(two_feeders());
    bypass(&mut rack, "N1");
    start(&mut rack, "N1");
    eventually(|| rack.larkspur("ask poles/N1 open N1").1.contains("has been bypassed"));
    eventually(|| pole(&rack, "N1").join("disk/bypassed").exists());
    ["N1", "BN", "T"].into_iter().for_each(|id| rack.kill(id));
    std::fs::remove_dir_all(pole(&rack, "N1").join("disk")).unwrap();
    rack.commands();
    start(&mut rack, "N1");
    says(&rack, "ask poles/N1 open N1 --wait-ms 30000", 1, "has been bypassed");
    assert_eq!(rack.commands(), []);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn an_old_folder_is_shunned_though_every_neighbour_has_lost_its_disk() {
    let mut rack = up(two_feeders());
    let old_image = larkspur_files::folder::Folder::read(&pole(&rack, "T")).unwrap().files();
    rack.provision(&with_load_on_s1(1400.0));
    says(&rack, PUSH, 0, "in force at all 4");
    ALL.into_iter().for_each(|id| rack.kill(id));
    ALL.into_iter().for_each(|id| std::fs::remove_dir_all(pole(&rack, id).join("disk")).unwrap());
    old_image.write(&pole(&rack, "T")).unwrap();
    ALL.into_iter().for_each(|id| start(&mut rack, id));
    let shuns = |rack: &Rack| rack.ask("switch N1")["neighbours"].to_string().contains("other_revision");
    eventually(|| shuns(&rack) && rack.stderr("T").contains("this switch has run 2"));
    says(&rack, PUSH, 0, "in force at all 4");
    eventually(|| !shuns(&rack) && hears(&rack, "N1", "T"));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn no_switch_joins_a_feeder_with_a_laxer_automation_setting() {
    let rack = up(two_feeders());
    let mut moved = two_feeders();
    (moved.switches[1].normal, moved.switches[2].normal) = (Position::Open, Position::Closed);
    let mut moved_back = two_feeders();
    moved_back.name = "back".into();
    assert_eq!(rack.order("automation off BS"), "done");
    eventually(|| rack.ask("switch T")["automation_off"] == true);
    // North's n2 joins South, which is stricter.
    rack.write_inputs(&moved, |id| id);
    says(&rack, PUSH, 0, "in force at all 4");
    rack.write_inputs(&moved_back, |id| id);
    for command in [PUSH.trim_end_matches(" --push"), PUSH] {
        says(&rack, command, 2, "would lose that on the feeder that they join: \"N1\"");
    }
    assert_eq!(rack.order("automation on BS"), "done");
    eventually(|| rack.ask("switch N1")["automation_off"] == false);
    rack.provision(&moved_back);
    assert_eq!(rack.order("automation off BS"), "done");
    eventually(|| rack.ask("switch N1")["automation_off"] == true);
    says(&rack, PUSH, 2, "would lose that");
    assert_eq!(rack.order("automation off BN"), "done");
    says(&rack, PUSH, 0, "in force at all 4");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn folders_that_an_earlier_release_never_pushed_are_not_called_a_new_grid() {
    let rack = up(two_feeders());
    // That release's `keys revoke` gave every folder the next revision, and left no note of the last provisioning.
    says(&rack, &PUSH.replace("--push", "--revision 2"), 0, "");
    let path = rack.fleet().join("revisions.json");
    let mut revisions: serde_json::Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    revisions.as_object_mut().unwrap().remove("provisioned").unwrap();
    std::fs::write(&path, revisions.to_string()).unwrap();
    for command in ["keys fleet push", "keys fleet rotate"] {
        says(&rack, command, 2, "may or may not hold another grid");
    }
    says(&rack, PUSH, 0, "in force at all 4");
    says(&rack, "keys fleet push", 0, "Nobody is behind");
}

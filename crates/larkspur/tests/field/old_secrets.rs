//! A secret that a rotation or a revocation has ended never counts again.

use crate::changes_are_checked::{bypass, put_back};
use crate::keys::{hand_out, hears, is_shut_out, keys, says, secrets};
use crate::pushes::{ALL, NOBODY, PUSH, install, pole, push, start, up, with_load_on_s1};
use crate::rack::{Rack, eventually, two_feeders};
use larkspur_node::folder::Links;
use larkspur_node::port::DiskFault;
use std::fs;
use std::process::Command;

pub fn back_up(rack: &Rack) {
    let copy = rack.directory.path().join("copy");
    assert!(Command::new("cp").arg("-a").arg(rack.fleet()).arg(copy).status().unwrap().success());
}

pub fn restore(rack: &Rack) {
    fs::remove_dir_all(rack.fleet()).unwrap();
    fs::rename(rack.directory.path().join("copy"), rack.fleet()).unwrap();
}

fn rotate(rack: &Rack) {
    assert_eq!(["rotate", "rotate --finish"].map(|verb| keys(rack, verb)), [NOBODY; 2]);
}

#[track_caller]
fn a_rotation_leaves_no_old_secret(rack: &Rack) {
    let old = ALL.map(|id| secrets(rack, id)).concat();
    rotate(rack);
    assert!(ALL.iter().flat_map(|id| secrets(rack, id)).all(|secret| !old.contains(&secret)));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_controller_comes_back_from_a_bypass_with_none_of_its_old_secrets() {
    let mut rack = up(two_feeders());
    hand_out(&rack, "Ada", "operator");
    let old = secrets(&rack, "N1");
    bypass(&mut rack, "N1");
    rotate(&rack);
    put_back(&mut rack, "N1");
    says(&rack, "ask Ada open N1 --wait-ms 1000", 2, "no answer");
    assert!(ALL.iter().flat_map(|id| secrets(&rack, id)).all(|secret| !old.contains(&secret)));
    eventually(|| hears(&rack, "T", "N1") && hears(&rack, "BN", "N1"));
    says(&rack, "ask fleet/operators/Ada open N1 --wait-ms 30000", 0, "done");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_rotation_covers_a_controller_that_was_bypassed_as_the_last_one_finished() {
    let mut rack = up(two_feeders());
    assert_eq!(keys(&rack, "rotate"), NOBODY);
    bypass(&mut rack, "N1");
    assert_eq!(keys(&rack, "rotate --finish"), NOBODY);
    put_back(&mut rack, "N1");
    a_rotation_leaves_no_old_secret(&rack);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_rotation_covers_a_controller_that_was_down_as_the_last_one_finished() {
    let mut rack = up(two_feeders());
    assert_eq!(keys(&rack, "rotate"), NOBODY);
    rack.kill("N1");
    assert_eq!(keys(&rack, "rotate --finish"), ["N1 silent"]);
    start(&mut rack, "N1");
    rack.await_ready("N1");
    a_rotation_leaves_no_old_secret(&rack);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_switch_that_was_out_of_the_grid_through_a_rotation_returns_with_a_new_secret() {
    let mut rack = up(two_feeders());
    let (old, mut without_tie) = (secrets(&rack, "T"), two_feeders());
    without_tie.switches.remove(2);
    rack.kill("T");
    rack.provision(&without_tie);
    assert_eq!(push(&rack, ""), NOBODY);
    rotate(&rack);
    rack.provision(&two_feeders());
    assert!(Links::read(&rack.folder("T")).unwrap().operator_secrets().all(|secret| !old.contains(&secret)));
}

#[test]
fn an_old_copy_of_the_fleet_learns_of_a_revoked_key_from_the_controllers() {
    let rack = up(two_feeders());
    hand_out(&rack, "Ada", "operator");
    back_up(&rack);
    hand_out(&rack, "Bo", "operator");
    assert_eq!([keys(&rack, "revoke Ada"), keys(&rack, "revoke Bo")], [NOBODY; 2]);
    restore(&rack);
    assert_eq!(push(&rack, " --revision 50"), NOBODY);
    ["Ada", "Bo"].into_iter().for_each(|key| is_shut_out(&rack, key));
    says(&rack, "keys fleet list", 0, "Ada: operator, revoked");
    assert!(!rack.fleet().join("operators/Ada").exists());
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn an_old_copy_of_the_fleet_ends_no_bypass() {
    let mut rack = up(two_feeders());
    back_up(&rack);
    bypass(&mut rack, "N1");
    restore(&rack);
    says(&rack, &format!("{PUSH} --revision 50"), 2, "other switches round these sections");
}

/// Ada's key is revoked after a backup, which is then restored and installed by hand.
fn with_old_folders_copied_in(meanwhile: fn(&Rack)) -> Rack {
    let mut rack = up(two_feeders());
    hand_out(&rack, "Ada", "operator");
    back_up(&rack);
    assert_eq!(keys(&rack, "revoke Ada"), NOBODY);
    meanwhile(&rack);
    copy_old_folders_in(&mut rack, &ALL);
    rack
}

fn copy_old_folders_in(rack: &mut Rack, ids: &[&str]) {
    eventually(|| ids.iter().all(|id| pole(rack, id).join("disk/revoked").exists()));
    restore(rack);
    // It is refused if the copy can reach no controller.
    rack.larkspur(&PUSH.replace("--push", "--revision 50"));
    for id in ids {
        rack.kill(id);
        install(rack, id);
    }
    ids.iter().for_each(|id| rack.await_ready(id));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_push_shuts_out_the_stolen_controller_that_old_folders_let_back_in() {
    let (mut rack, others) = (up(two_feeders()), ["BN", "T", "BS"]);
    let stolen = secrets(&rack, "N1");
    back_up(&rack);
    assert_eq!(keys(&rack, "revoke-controller N1"), NOBODY);
    copy_old_folders_in(&mut rack, &others);
    assert_eq!(push(&rack, ""), ["N1 silent"]);
    assert!(others.iter().flat_map(|id| secrets(&rack, id)).all(|secret| !stolen.contains(&secret)));
}

#[test]
fn an_old_copy_whose_folders_were_copied_in_by_hand_issues_a_key_that_works() {
    let rack = with_old_folders_copied_in(|_| {});
    assert_eq!(keys(&rack, "push"), NOBODY);
    hand_out(&rack, "Ada", "operator");
    says(&rack, "ask Ada open N1 --wait-ms 30000", 0, "done");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_folder_from_before_a_rotation_that_is_copied_in_by_hand_undoes_no_revocation() {
    is_shut_out(&with_old_folders_copied_in(rotate), "Ada");
}

#[test]
fn a_folder_from_an_old_copy_that_is_copied_in_by_hand_undoes_no_revocation() {
    let rack = with_old_folders_copied_in(|_| {});
    is_shut_out(&rack, "Ada");
    assert_eq!(push(&rack, " --revision 51"), NOBODY);
    says(&rack, "keys fleet list", 0, "Ada: operator, revoked");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn an_old_copy_of_the_fleet_lets_no_stolen_controller_back_in() {
    let rack = up(two_feeders());
    let stolen = secrets(&rack, "N1");
    back_up(&rack);
    assert_eq!(keys(&rack, "revoke-controller N1"), NOBODY);
    restore(&rack);
    assert_eq!(push(&rack, " --revision 50"), ["N1 silent"]);
    let in_use = ["BN", "T", "BS"].map(|id| secrets(&rack, id)).concat();
    assert!(in_use.iter().all(|secret| !stolen.contains(secret)));
}

#[test]
fn the_steps_hand_out_keys_and_not_the_fleets_own_secrets() {
    let (rack, mut file) = (Rack::provisioned(), two_feeders());
    file.switches[1].operate_ms = Some(123.0);
    fs::write(rack.directory.path().join("grid.json"), file.to_json()).unwrap();
    let (_, text) = rack.larkspur(PUSH.trim_end_matches(" --push"));
    assert!(text.contains("hand out each key") && !text.contains("operator.json"), "{text}");
}

#[test]
fn an_old_copy_of_the_fleet_overrules_nothing_however_many_revisions_it_makes() {
    let rack = up(two_feeders());
    back_up(&rack);
    rack.provision(&with_load_on_s1(800.0));
    assert_eq!(push(&rack, ""), NOBODY);
    restore(&rack);
    [710.0, 720.0, 730.0].into_iter().for_each(|kw| drop(rack.provision(&with_load_on_s1(kw))));
    assert_eq!(push(&rack, ""), ["BN", "BS", "N1", "T"].map(|id| format!("{id} other_revision")));
    assert_eq!(push(&rack, " --revision 50"), NOBODY);
}

#[test]
fn a_key_that_an_old_copy_of_the_fleet_issues_again_is_revoked_with_its_first_issue() {
    let rack = up(two_feeders());
    back_up(&rack);
    hand_out(&rack, "Ada", "operator");
    restore(&rack);
    says(&rack, "keys fleet issue Ada --role viewer", 0, "Ada");
    assert_eq!(keys(&rack, "revoke Ada"), NOBODY);
    is_shut_out(&rack, "Ada");
}

#[test]
fn revoking_a_controller_says_that_each_key_must_be_handed_out_again() {
    says(&up(two_feeders()), "keys fleet revoke-controller N1", 0, "hand out each key");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn an_unbypass_with_no_rotation_meanwhile_changes_no_secret() {
    let mut rack = up(two_feeders());
    let old = secrets(&rack, "N1");
    bypass(&mut rack, "N1");
    put_back(&mut rack, "N1");
    assert_eq!(secrets(&rack, "N1"), old);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_bypassed_controller_that_nobody_can_tell_hinders_no_revocation() {
    let mut rack = up(two_feeders());
    hand_out(&rack, "Ada", "operator");
    bypass(&mut rack, "N1");
    ["BN", "T"].into_iter().for_each(|id| rack.kill(id));
    start(&mut rack, "N1");
    says(&rack, "ask poles/N1 switch N1 --wait-ms 30000", 0, "N1");
    assert_eq!(keys(&rack, "revoke Ada"), ["BN silent", "T silent"]);
    is_shut_out(&rack, "Ada");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn any_push_that_finishes_an_unbypass_ends_the_old_secrets() {
    let mut rack = up(two_feeders());
    let old = secrets(&rack, "N1");
    bypass(&mut rack, "N1");
    rotate(&rack);
    start(&mut rack, "N1");
    eventually(|| rack.stderr("N1").contains("has been bypassed"));
    rack.set_disk("N1", DiskFault { full: true, ..DiskFault::default() });
    says(&rack, "ask fleet unbypass N1 --yes", 1, "BEHIND");
    rack.set_disk("N1", DiskFault::default());
    assert_eq!(push(&rack, ""), NOBODY);
    assert!(secrets(&rack, "N1").iter().all(|secret| !old.contains(secret)));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_copy_from_the_middle_of_a_rotation_brings_no_ended_secret_back() {
    let rack = up(two_feeders());
    hand_out(&rack, "Ada", "operator");
    let old = ALL.map(|id| secrets(&rack, id)).concat();
    assert_eq!(keys(&rack, "rotate"), NOBODY);
    back_up(&rack);
    assert_eq!(keys(&rack, "rotate --finish"), NOBODY);
    restore(&rack);
    assert_eq!(push(&rack, " --revision 50"), NOBODY);
    is_shut_out(&rack, "Ada");
    assert!(ALL.iter().flat_map(|id| secrets(&rack, id)).all(|secret| !old.contains(&secret)));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn an_old_copy_revokes_the_key_that_a_name_has_been_given_since() {
    let rack = up(two_feeders());
    hand_out(&rack, "Ada", "operator");
    back_up(&rack);
    assert_eq!(keys(&rack, "revoke Ada"), NOBODY);
    hand_out(&rack, "Ada", "operator");
    restore(&rack);
    assert_eq!(keys(&rack, "revoke Ada"), NOBODY);
    is_shut_out(&rack, "Ada");
}

//! Revocations are one list that only grows, which neighbours pass on.

use crate::keys::{hand_out, hears, is_shut_out, keys, says};
use crate::old_secrets::{back_up, restore};
use crate::pushes::{NOBODY, PUSH, install, pole, start, up, with_load_on_s1};
use crate::rack::{Rack, eventually, two_feeders};
use serde_json::Value;
use std::fs;

#[track_caller]
fn opens_nothing(rack: &Rack, key: &str, id: &str) {
    says(rack, &format!("ask {key} open {id} --wait-ms 5000"), 2, "no answer");
    assert_eq!(rack.commands(), []);
}

fn lose_disk(rack: &mut Rack, id: &str) {
    rack.kill(id);
    fs::remove_dir_all(pole(rack, id)).unwrap();
    install(rack, id);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_controller_that_was_down_hears_of_a_revocation_from_its_neighbours() {
    let mut rack = up(two_feeders());
    ["Ada", "Bo"].into_iter().for_each(|name| hand_out(&rack, name, "operator"));
    rack.kill("N1");
    assert_eq!(keys(&rack, "revoke Ada"), ["N1 silent"]);
    start(&mut rack, "N1");
    opens_nothing(&rack, "Ada", "N1");
    says(&rack, "ask Bo open N1 --wait-ms 30000", 0, "done");
}

#[test]
fn an_old_folder_on_a_new_disk_lets_no_revoked_key_in() {
    let mut rack = up(two_feeders());
    hand_out(&rack, "Ada", "operator");
    back_up(&rack);
    assert_eq!(keys(&rack, "revoke Ada"), NOBODY);
    restore(&rack);
    lose_disk(&mut rack, "N1");
    opens_nothing(&rack, "Ada", "N1");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_controller_that_has_heard_no_neighbour_takes_from_a_key_only_what_protects() {
    let mut rack = up(two_feeders());
    hand_out(&rack, "Ada", "operator");
    ["BN", "N1", "T"].into_iter().for_each(|id| rack.kill(id));
    start(&mut rack, "N1");
    says(&rack, "ask Ada close N1 --wait-ms 30000", 1, "can't tell whether this key is revoked");
    says(&rack, "ask Ada switch N1 --wait-ms 30000", 0, "N1");
    assert_eq!(rack.commands(), []);
    says(&rack, "ask Ada open N1 --wait-ms 30000", 0, "done");
    says(&rack, "ask Ada release N1 --wait-ms 30000", 1, "can't tell whether this key is revoked");
    assert_eq!(keys(&rack, "push"), ["BN silent", "T silent"]);
    let answer = rack.larkspur("ask Ada release N1 --wait-ms 30000");
    assert!(!format!("{answer:?}").contains("this key is revoked"), "{answer:?}");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_key_and_a_computer_are_revoked_at_once_beside_a_waiting_grid_which_stays_unpushed() {
    let rack = up(two_feeders());
    hand_out(&rack, "Ada", "operator");
    rack.provision(&with_load_on_s1(800.0));
    assert_eq!(keys(&rack, "revoke Ada"), NOBODY);
    is_shut_out(&rack, "Ada");
    says(&rack, "keys fleet revoke-controller N1", 2, "in force at 3 controllers");
    eventually(|| !hears(&rack, "T", "N1") && !hears(&rack, "BN", "N1") && hears(&rack, "T", "BS"));
    assert_eq!(rack.ask("switch T")["revision"], 1);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn old_folders_that_are_installed_by_hand_let_no_stolen_computer_back() {
    let mut rack = up(two_feeders());
    back_up(&rack);
    assert_eq!(keys(&rack, "revoke-controller N1"), NOBODY);
    restore(&rack);
    says(&rack, &PUSH.replace("--push", "--revision 50"), 0, "");
    rack.kill("BN");
    install(&mut rack, "BN");
    // It can learn only from BS.
    lose_disk(&mut rack, "T");
    ["BN", "T"].into_iter().for_each(|id| rack.await_ready(id));
    eventually(|| hears(&rack, "T", "BS") && !hears(&rack, "T", "N1"));
    assert!(!hears(&rack, "BN", "N1"));
}

#[test]
fn the_record_names_whoever_lifted_another_crews_tag() {
    let rack = up(two_feeders());
    ["Ada", "Bo"].into_iter().for_each(|name| hand_out(&rack, name, "operator"));
    says(&rack, "ask Ada tag n2 --holder crew --wait-ms 30000", 0, "done");
    says(&rack, "ask Bo untag n2 --holder crew --wait-ms 30000", 0, "done");
    eventually(|| {
        let is_the_lift = |it: &Value| {
            let detail = it["detail"].as_str().unwrap_or_default();
            detail.starts_with("untag") && it.to_string().contains("crew") && it["verified"] == "Bo"
        };
        rack.ask("events")["events"].as_array().is_some_and(|all| all.iter().any(is_the_lift))
    });
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_controller_that_missed_the_revocation_of_a_fleet_with_no_signing_key_takes_no_key() {
    let mut rack = up(two_feeders());
    ["Ada", "Bo"].into_iter().for_each(|name| hand_out(&rack, name, "operator"));
    // A copy from release 0.7.0 has none.
    fs::remove_file(rack.fleet().join("revocations.json")).unwrap();
    rack.kill("N1");
    assert_eq!(keys(&rack, "revoke Ada"), ["N1 silent"]);
    start(&mut rack, "N1");
    says(&rack, "ask Ada open N1 --wait-ms 30000", 1, "has a revocation that this one can't check");
    assert_eq!(keys(&rack, "push"), NOBODY);
    opens_nothing(&rack, "Ada", "N1");
    says(&rack, "ask Bo open N1 --wait-ms 30000", 0, "done");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn two_neighbours_that_missed_a_revocation_take_only_what_protects_while_they_hear_only_each_other() {
    let mut rack = up(two_feeders());
    ["Ada", "Bo"].into_iter().for_each(|name| hand_out(&rack, name, "operator"));
    ["BN", "N1"].into_iter().for_each(|id| rack.kill(id));
    assert_eq!(keys(&rack, "revoke Ada"), ["BN silent", "N1 silent"]);
    rack.kill("T");
    ["BN", "N1"].into_iter().for_each(|id| start(&mut rack, id));
    for id in ["BN", "N1"] {
        says(
            &rack,
            &format!("ask Ada close {id} --wait-ms 30000"),
            1,
            "can't tell whether this key is revoked",
        );
    }
    // They can't tell Ada's key from Bo's.
    for key in ["Ada", "Bo"] {
        says(&rack, &format!("ask {key} open BN --wait-ms 30000"), 0, "done");
    }
    start(&mut rack, "T");
    eventually(|| rack.larkspur("ask Ada switch N1 --wait-ms 1000").0 == 2);
    says(&rack, "ask Ada open N1 --wait-ms 5000", 2, "no answer");
    assert!(rack.commands().iter().all(|&(switch, _)| switch == "BN"));
    eventually(|| rack.larkspur("ask Bo open N1 --wait-ms 30000").0 == 0);
}

//! What a backup of the fleet's directory can and can't do to controllers that have gone on without it.

use crate::changes_are_checked::bypass;
use crate::keys::{hand_out, hears, is_shut_out, keys, says, secrets};
use crate::old_secrets::{back_up, restore};
use crate::pushes::with_load_on_s1;
use crate::pushes::{
    ALL, NOBODY, PUSH, all_up, fed_from, install, is_tagged_at, lift_changes, pole, push, start, up,
};
use crate::rack::{Rack, eventually, two_feeders};
use larkspur_grid::GridFile;
use larkspur_node::folder::{Folder, Keyring};
use serde_json::{Value, json};
use std::fs;
use std::sync::Arc;

fn all_are(cause: &str) -> [String; 4] {
    ["BN", "BS", "N1", "T"].map(|id| format!("{id} {cause}"))
}

/// Rewrites the fleet as 0.6.0 kept it, with no stamps, and new secrets for these pairs with no record of the old.
fn write_as_0_6_0(rack: &Rack, revision: u64, renewed: &[[&str; 2]]) {
    let keyring = Keyring::random();
    for id in ALL {
        let Folder { mut slice, mut links } = Folder::read(&rack.folder(id)).unwrap();
        (Arc::make_mut(&mut slice).revision, links.stamp, links.inherited_from) = (revision, None, None);
        for (link, neighbour) in links.neighbours.iter_mut().zip(slice.contacts()) {
            (link.inherited_from, link.made_for) = (None, None);
            if renewed.iter().any(|pair| pair.contains(&id) && pair.contains(&link.id.as_str())) {
                link.secret = keyring.pair(slice.edge().key, neighbour.key);
            }
        }
        Folder { slice, links }.files().write(&rack.folder(id)).unwrap();
    }
    let controllers = Value::from_iter(ALL.map(|id| (id, revision)));
    let revisions = json!({"format": 1, "newest": revision, "controllers": controllers});
    fs::write(rack.fleet().join("revisions.json"), revisions.to_string()).unwrap();
}

/// The backup is from before 0.6.0 renewed those pairs, and so is the folder of each controller that `missed_it`.
fn upgraded(renewed: &[[&str; 2]], missed_it: &[&str]) -> Rack {
    let mut rack = Rack::provisioned();
    write_as_0_6_0(&rack, 1, &[]);
    back_up(&rack);
    ALL.iter().for_each(|id| install(&mut rack, id));
    ALL.iter().for_each(|id| rack.await_ready(id));
    eventually(|| rack.ask("agree T")["agrees"] == true);
    write_as_0_6_0(&rack, 2, renewed);
    for id in ALL.iter().filter(|id| !missed_it.contains(id)) {
        rack.kill(id);
        install(&mut rack, id);
    }
    ALL.iter().for_each(|id| says(&rack, &format!("ask fleet switch {id} --wait-ms 30000"), 0, id));
    rack
}

const PAIRS_OF_N1: [[&str; 2]; 2] = [["N1", "BN"], ["N1", "T"]];

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_computer_that_was_revoked_before_the_upgrade_stays_shut_out() {
    let rack = upgraded(&PAIRS_OF_N1, &["N1"]);
    restore(&rack);
    assert_eq!(push(&rack, " --revision 50"), ["N1 silent"]);
    let (stolen, in_use) = (secrets(&rack, "N1"), ["BN", "T", "BS"].map(|id| secrets(&rack, id)).concat());
    assert!(in_use.iter().all(|secret| !stolen.contains(secret)));
}

/// Pushes a backup from before N1's bypass, which made BN and T neighbours. 0.6.0 wrote both it and the later fleet.
/// If that `has_revoked` the computer at BN in between, the revoked one is there again. Returns who is left behind.
fn push_from_before_a_bypass(has_revoked: bool) -> (Rack, Vec<String>) {
    let mut rack = Rack::provisioned();
    write_as_0_6_0(&rack, 1, &[]);
    back_up(&rack);
    let first_computer = Folder::read(&rack.folder("BN")).unwrap().files();
    if has_revoked {
        fs::remove_dir_all(rack.folder("BN")).unwrap();
        rack.provision(&two_feeders());
    }
    write_as_0_6_0(&rack, 2, &[]);
    ALL.iter().for_each(|id| install(&mut rack, id));
    ALL.iter().for_each(|id| rack.await_ready(id));
    eventually(|| rack.ask("agree T")["agrees"] == true);
    bypass(&mut rack, "N1");
    if has_revoked {
        rack.kill("BN");
        first_computer.write(&pole(&rack, "BN")).unwrap();
        start(&mut rack, "BN");
    }
    restore(&rack);
    says(&rack, "ask fleet switch BN --wait-ms 30000", 0, "BN");
    let mut bypassed = two_feeders();
    bypassed.switches.iter_mut().for_each(|switch| switch.manual = switch.id == "N1");
    rack.write_inputs(&bypassed, |id| id);
    let behind = push(&rack, " --revision 50");
    (rack, behind)
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn such_a_computer_stays_shut_out_though_its_only_neighbour_has_been_bypassed_since() {
    let (rack, behind) = push_from_before_a_bypass(true);
    let (stolen, in_use) = (secrets(&rack, "BN"), ["T", "BS"].map(|id| secrets(&rack, id)).concat());
    assert!(in_use.iter().all(|secret| !stolen.contains(secret)));
    assert_eq!(behind, ["BN silent"]);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_computer_that_was_never_revoked_takes_a_new_neighbour_from_such_a_copy() {
    let (rack, behind) = push_from_before_a_bypass(false);
    assert_eq!(behind, NOBODY);
    eventually(|| hears(&rack, "T", "BN"));
}

#[test]
fn a_neighbour_that_missed_a_revocation_before_the_upgrade_takes_the_replacements_secret() {
    let rack = upgraded(&PAIRS_OF_N1, &["BN"]);
    assert_eq!(push(&rack, " --revision 50"), NOBODY);
    eventually(|| hears(&rack, "BN", "N1"));
    assert!(rack.provision(&two_feeders()).is_empty());
}

#[test]
fn a_fleet_with_secrets_from_0_6_0_takes_no_new_grid_until_it_has_rotated() {
    let rack = upgraded(&[], &[]);
    rack.write_inputs(&with_load_on_s1(701.0), |id| id);
    says(&rack, PUSH, 2, "keys rotate");
    assert_eq!(keys(&rack, "rotate"), NOBODY);
    says(&rack, PUSH, 2, "keys rotate");
    assert_eq!(keys(&rack, "rotate --finish"), NOBODY);
    assert_eq!(push(&rack, ""), NOBODY);
    // So a copy from before the upgrade reaches nobody.
    restore(&rack);
    says(&rack, &format!("{PUSH} --revision 50"), 2, "no controller answers");
}

#[test]
fn two_neighbours_that_have_both_ended_a_secret_keep_their_later_one() {
    let rack = upgraded(&[["N1", "BN"]], &[]);
    let later = ALL.map(|id| secrets(&rack, id));
    restore(&rack);
    assert_eq!(push(&rack, " --revision 50"), ["BN refused", "N1 refused"]);
    assert_eq!(ALL.map(|id| secrets(&rack, id)), later);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_copy_from_before_an_open_rotation_cuts_off_no_key_until_it_rotates_itself() {
    let rack = up(two_feeders());
    back_up(&rack);
    assert_eq!(keys(&rack, "rotate"), NOBODY);
    hand_out(&rack, "Ada", "operator");
    restore(&rack);
    let behind = push(&rack, " --revision 50");
    says(&rack, "ask Ada switch T --wait-ms 10000", 0, "T");
    assert_eq!(behind, all_are("refused"));

    says(&rack, "keys fleet rotate", 0, "Hand out each key");
    hand_out(&rack, "Ada", "operator");
    assert_eq!(keys(&rack, "rotate --finish"), NOBODY);
    says(&rack, "ask Ada switch T --wait-ms 30000", 0, "T");
    eventually(|| hears(&rack, "BN", "N1"));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn no_ended_secret_comes_back_beside_a_controller_that_is_silent() {
    let mut rack = up(two_feeders());
    let old = ALL.map(|id| secrets(&rack, id)).concat();
    assert_eq!(keys(&rack, "rotate"), NOBODY);
    back_up(&rack);
    assert_eq!(keys(&rack, "rotate --finish"), NOBODY);
    restore(&rack);
    rack.kill("N1");
    assert_eq!(push(&rack, " --revision 50"), ["N1 silent"]);
    assert!(ALL.iter().flat_map(|id| secrets(&rack, id)).all(|secret| !old.contains(&secret)));
    start(&mut rack, "N1");
    rack.await_ready("N1");
    assert_eq!(push(&rack, ""), NOBODY);
    eventually(|| hears(&rack, "N1", "BN"));
}

/// Since the backup, Ada's key has been issued, revoked and issued again.
fn restored_after_a_second_key() -> Rack {
    let rack = up(two_feeders());
    back_up(&rack);
    hand_out(&rack, "Ada", "operator");
    assert_eq!(keys(&rack, "revoke Ada"), NOBODY);
    hand_out(&rack, "Ada", "operator");
    restore(&rack);
    says(&rack, "keys fleet issue Ada --role operator", 0, "Ada");
    rack
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_names_later_key_is_revoked_though_the_copy_was_never_refused_for_it() {
    for option in [" --push", ""] {
        let rack = restored_after_a_second_key();
        let provision = "provision grid.json addresses.csv --out fleet --accept unstated-flag-ms,unstated-reclose-ms --revision 50";
        says(&rack, &format!("{provision}{option}"), 0, "");
        assert_eq!(keys(&rack, "revoke Ada"), NOBODY);
        is_shut_out(&rack, "Ada");
        hand_out(&rack, "Ada", "operator");
        assert_eq!(push(&rack, ""), NOBODY);
        says(&rack, "ask Ada switch T --wait-ms 30000", 0, "T");
    }
}

#[test]
fn a_fleet_is_provisioned_from_its_own_copy_of_the_grid_unless_that_makes_a_new_guess() {
    let (rack, mut file) = (Rack::provisioned(), two_feeders());
    let again = "provision fleet/fleet.grid.json addresses.csv --out fleet";
    file.switches[1].flag_ms = 600.0;
    rack.provision(&file);
    says(&rack, again, 0, "");
    says(&rack, "provision grid.json addresses.csv --out fleet", 2, "flag_ms");
    fs::write(rack.fleet().join("fleet.grid.json"), two_feeders().to_json()).unwrap();
    says(&rack, again, 2, r#"for "N1"."#);
}

#[test]
fn a_copy_of_the_grid_that_was_edited_in_place_does_not_pass_for_the_last_grid() {
    let (rack, mut file) = (Rack::provisioned(), two_feeders());
    let copy = rack.fleet().join("fleet.grid.json");
    let again = "provision fleet/fleet.grid.json addresses.csv --out fleet";
    file.sections[0].load_kw += 1.0;
    fs::write(&copy, file.to_json()).unwrap();
    says(&rack, again, 2, "edited");
    fs::write(&copy, two_feeders().to_json()).unwrap();
    says(&rack, again, 0, "");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_copy_that_has_caught_up_spares_the_key_that_replaced_a_revoked_one() {
    let mut rack = up(two_feeders());
    assert_eq!(push(&rack, " --revision 5"), NOBODY);
    hand_out(&rack, "Ada", "operator");
    ALL.iter().for_each(|id| rack.kill(id));
    says(&rack, "keys fleet revoke Ada", 1, "");
    hand_out(&rack, "Ada", "operator");
    ALL.iter().for_each(|id| start(&mut rack, id));
    ALL.iter().for_each(|id| rack.await_ready(id));
    assert_eq!(keys(&rack, "push"), NOBODY);
    says(&rack, "ask Ada switch T --wait-ms 10000", 0, "T");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_copy_from_between_two_keys_of_a_name_revokes_the_second() {
    let rack = up(two_feeders());
    hand_out(&rack, "Ada", "operator");
    assert_eq!(keys(&rack, "revoke Ada"), NOBODY);
    back_up(&rack);
    hand_out(&rack, "Ada", "operator");
    restore(&rack);
    assert_eq!(keys(&rack, "revoke Ada"), NOBODY);
    is_shut_out(&rack, "Ada");
}

/// A piece of line hangs from n1, with no jumper to s1.
fn with_no_jumper() -> GridFile {
    let mut file = fed_from(0);
    file.switches.pop();
    file
}

#[test]
fn a_copy_that_overrules_another_tags_each_section_that_the_other_has_changed_and_no_more() {
    let mut installed = fed_from(0);
    installed.switches.iter_mut().for_each(|switch| switch.manual = false);
    let rack = all_up(installed, &with_no_jumper());
    back_up(&rack);
    rack.provision(&fed_from(1));
    assert_eq!(push(&rack, ""), NOBODY);
    lift_changes(&rack, &["n1", "s1"]);
    assert_eq!(rack.order("tag s1 --holder Ada"), "done");
    // The jumper comes out again, and takes Ada's piece back to n1.
    restore(&rack);
    rack.write_inputs(&with_no_jumper(), |id| id);
    says(&rack, &format!("{PUSH} --revision 50"), 0, r#"each gets a tag: ["n1", "s1"]"#);
    eventually(|| is_tagged_at(&rack, "n1", "BN"));
    assert!(!is_tagged_at(&rack, "n2", "T"));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_copy_overrules_nothing_while_no_controller_beside_a_switch_answers() {
    let mut rack = up(two_feeders());
    back_up(&rack);
    bypass(&mut rack, "N1");
    ["BN", "T"].into_iter().for_each(|id| rack.kill(id));
    // It has not been told of its bypass.
    start(&mut rack, "N1");
    restore(&rack);
    says(&rack, &format!("{PUSH} --revision 50"), 2, "may have been bypassed");
    assert_eq!(rack.ask("switch BS")["revision"], 2);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_push_from_a_copy_that_knows_of_no_bypass_does_not_wake_the_bypassed_controller() {
    let mut rack = up(two_feeders());
    back_up(&rack);
    bypass(&mut rack, "N1");
    start(&mut rack, "N1");
    eventually(|| rack.stderr("N1").contains("has been bypassed"));
    restore(&rack);
    rack.write_inputs(&with_load_on_s1(701.0), |id| id);
    assert!(push(&rack, "").contains(&"N1 refused".to_owned()));
    says(&rack, "ask poles/N1 open N1", 1, "has been bypassed");
    assert_eq!(rack.commands(), []);
}

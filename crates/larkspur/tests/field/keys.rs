//! `larkspur keys`, with each controller on a copy of its folder as in the field.

use crate::pushes::{ALL, NOBODY, install, left_behind, lives, pole, push, start, up, with_load_on_s1};
use crate::rack::{Rack, eventually, two_feeders};
use larkspur_grid::Position::{Closed, Open};
use larkspur_mesh::Secret;
use larkspur_node::folder::Links;
use larkspur_operator::Roster;
use serde_json::{Value, json};
use std::fs;

pub fn keys(rack: &Rack, verb: &str) -> Vec<String> {
    left_behind(rack, &format!("keys fleet {verb}"))
}

#[track_caller]
pub fn says(rack: &Rack, command: &str, status: i32, words: &str) {
    let answer = rack.larkspur(command);
    assert!(answer.0 == status && answer.1.contains(words), "{answer:?}");
}

/// Its bearer gets a copy of the key, in a folder of that name.
pub fn hand_out(rack: &Rack, name: &str, role: &str) {
    let (status, folder) = rack.larkspur(&format!("keys fleet issue {name} --role {role}"));
    assert_eq!(status, 0, "{folder}");
    let (from, to) = (rack.directory.path().join(folder.trim()), rack.directory.path().join(name));
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-aT").arg(from).arg(to).status().unwrap().success());
}

#[track_caller]
fn is_let_in(rack: &Rack, key: &str) {
    says(rack, &format!("ask {key} switch T --wait-ms 30000"), 0, "T");
}

#[track_caller]
pub fn is_shut_out(rack: &Rack, key: &str) {
    says(rack, &format!("ask {key} open BS --wait-ms 1000"), 2, "no answer");
}

pub fn secrets(rack: &Rack, id: &str) -> Vec<Secret> {
    let links = Links::read(&pole(rack, id)).unwrap();
    let of_pairs = links.neighbours.iter().map(|link| link.secret);
    links.operator_secrets().chain(of_pairs).chain(links.spares().into_iter().flatten()).collect()
}

pub fn hears(rack: &Rack, id: &str, neighbour: &str) -> bool {
    let roster = Roster::read(&rack.folder(id)).unwrap();
    let mut client =
        larkspur_operator::Client::new(roster.contacts(), std::time::Duration::from_secs(30)).unwrap();
    client.status(&roster.contacts()[0]).unwrap().neighbours.iter().any(|it| it.id == neighbour && it.is_up())
}

#[test]
fn a_key_does_what_its_role_allows_under_its_own_name_until_it_is_revoked() {
    let mut rack = up(two_feeders());
    hand_out(&rack, "Ada", "operator");
    hand_out(&rack, "Vic", "viewer");
    for order in
        ["open N1", "tag n2", "untag n2", "repaired n2 --yes", "automation off BN", "automation on --all"]
    {
        says(&rack, &format!("ask Vic {order} --as Ada --wait-ms 30000"), 1, "the role viewer");
    }
    says(&rack, "ask Ada open N1 --wait-ms 30000", 0, "done");
    says(&rack, "ask Ada tag n2 --as Bo --wait-ms 30000", 0, "done");
    says(&rack, "ask Vic log N1 --wait-ms 30000", 0, "by Ada (verified)\n");
    eventually(|| {
        let (_, text) = rack.larkspur("ask Vic events --json");
        let record: Value = serde_json::Deserializer::from_str(&text).into_iter().next().unwrap().unwrap();
        let told = |it: &Value| json!([it["detail"], it["ordered_by"], it["verified"]]);
        record["events"].as_array().unwrap().iter().any(|it| told(it) == json!(["tag", "Bo", "Ada"]))
    });
    for command in ["keys Ada issue Eve --role operator", "ask Ada bypass N1"] {
        says(&rack, command, 2, "fleet's own directory");
    }
    says(&rack, "keys fleet issue Vic --role operator", 2, "revoke that first");
    says(&rack, "keys fleet revoke Adda", 2, "the nearest is \"Ada\"");

    assert_eq!([keys(&rack, "revoke Ada"), keys(&rack, "revoke Ada")], [NOBODY; 2]);
    is_shut_out(&rack, "Ada");
    fs::remove_file(rack.fleet().join("keys.json")).unwrap();
    assert_eq!(push(&rack, ""), NOBODY);
    is_shut_out(&rack, "Ada");
    is_let_in(&rack, "Vic");
    hand_out(&rack, "Ada", "operator");
    is_let_in(&rack, "Ada");
    assert_eq!(rack.commands(), [("N1", Open)]);
    assert_eq!(lives(&mut rack), [1; 4]);
}

#[test]
fn a_fault_heals_in_the_middle_of_a_rotation_which_leaves_no_old_secret() {
    let mut rack = up(two_feeders());
    hand_out(&rack, "Ada", "operator");
    let old = ALL.map(|id| secrets(&rack, id)).concat();
    std::thread::scope(|scope| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_larkspur"));
        command.arg("keys").arg(rack.fleet()).arg("rotate");
        let rotation = scope.spawn(move || command.output().unwrap());
        eventually(|| secrets(&rack, "T").iter().any(|secret| !old.contains(secret)));
        rack.fault("n1", true);
        eventually(|| rack.position("T") == "closed");
        let output = rotation.join().unwrap();
        assert!(output.status.success(), "{output:?}");
    });
    is_let_in(&rack, "Ada");
    is_let_in(&rack, "fleet/operators/Ada");
    assert_eq!(keys(&rack, "rotate --finish"), NOBODY);
    is_shut_out(&rack, "Ada");
    says(&rack, "ask fleet/operators/Ada tag n1 --wait-ms 30000", 0, "done");
    assert!(ALL.iter().flat_map(|id| secrets(&rack, id)).all(|secret| !old.contains(&secret)));
    assert_eq!(rack.commands(), [("N1", Open), ("T", Closed)]);
    assert_eq!(lives(&mut rack), [1; 4]);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_controller_that_was_down_through_a_rotation_heals_with_its_neighbours_and_then_catches_up() {
    let mut rack = up(two_feeders());
    let old = ALL.map(|id| secrets(&rack, id)).concat();
    rack.kill("N1");
    assert_eq!(keys(&rack, "rotate"), ["N1 silent"]);
    rack.provision(&with_load_on_s1(701.0));
    assert_eq!(push(&rack, ""), ["N1 silent"]);
    assert_eq!(keys(&rack, "rotate --finish"), ["N1 silent"]);
    rack.kill("T");
    ["N1", "T"].into_iter().for_each(|id| start(&mut rack, id));
    eventually(|| {
        hears(&rack, "N1", "T") && hears(&rack, "N1", "BN") && rack.ask("agree T")["agrees"] == true
    });
    rack.fault("n1", true);
    eventually(|| rack.position("T") == "closed");
    hand_out(&rack, "Ada", "operator");
    assert_eq!(keys(&rack, "rotate --finish"), ["N1 late"]);
    says(&rack, "ask Ada switch N1 --wait-ms 30000", 0, "N1");
    assert_eq!(keys(&rack, "rotate --finish"), NOBODY);
    assert!(ALL.iter().flat_map(|id| secrets(&rack, id)).all(|secret| !old.contains(&secret)));
    assert_eq!(lives(&mut rack), [1, 2, 2, 1]);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_revoked_controller_is_neither_heard_nor_sent_anything_and_its_replacement_is_heard() {
    let mut rack = up(two_feeders());
    assert_eq!(keys(&rack, "rotate"), NOBODY);
    let stolen = secrets(&rack, "N1");
    assert_eq!(keys(&rack, "revoke-controller N1"), NOBODY);
    eventually(|| !hears(&rack, "T", "N1") && !hears(&rack, "BN", "N1") && hears(&rack, "T", "BS"));
    assert!(
        ["BN", "T", "BS"].iter().flat_map(|id| secrets(&rack, id)).all(|secret| !stolen.contains(&secret))
    );
    assert_eq!(push(&rack, ""), ["N1 silent"]);
    assert_eq!(secrets(&rack, "N1"), stolen);

    rack.kill("N1");
    fs::remove_dir_all(pole(&rack, "N1")).unwrap();
    install(&mut rack, "N1");
    eventually(|| hears(&rack, "T", "N1") && hears(&rack, "BN", "N1"));
    assert_eq!(keys(&rack, "rotate --finish"), NOBODY);
    assert_eq!(lives(&mut rack), [1, 2, 1, 1]);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_rotation_that_the_disk_cuts_short_is_given_again_and_a_bypassed_controller_is_put_back_after_it() {
    let mut rack = up(two_feeders());
    eventually(|| rack.ask("status")["conditions"] == json!([]));
    rack.kill("N1");
    eventually(|| rack.larkspur("ask fleet bypass N1 --yes").1.contains("is bypassed"));
    let (old, obstacle) = (secrets(&rack, "BS"), rack.folder("T").join("links.json.new"));
    fs::create_dir(&obstacle).unwrap();
    assert_eq!(rack.larkspur("keys fleet rotate").0, 2);
    fs::remove_dir(&obstacle).unwrap();
    assert_eq!(["push", "rotate", "rotate", "rotate --finish"].map(|verb| keys(&rack, verb)), [NOBODY; 4]);
    assert!(secrets(&rack, "BS").iter().all(|secret| !old.contains(secret)));

    start(&mut rack, "N1");
    eventually(|| rack.stderr("N1").contains("has been bypassed"));
    assert_eq!(rack.ask("unbypass N1")["done"], true);
    eventually(|| hears(&rack, "T", "N1") && hears(&rack, "BN", "N1"));
}

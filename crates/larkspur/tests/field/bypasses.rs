//! A dead controller is bypassed and put back, on a provisioned fleet.

use crate::changes_are_checked::{bypass, put_back};
use crate::lost_latches::await_notes;
use crate::pushes::{NOBODY, all_up, fed_from, install, pole, push, start};
use crate::rack::{Rack, eventually, two_feeders};
use larkspur_admin::Fleet;
use larkspur_admin::provision::{provision, read_addresses};
use larkspur_grid::{Grid, GridFile, Kind, Position, Section, Switch};
use larkspur_lab::Strike;
use larkspur_node::folder::Folder;

fn await_silence_of_n1(rack: &Rack) {
    // A dry run: with no --yes, or for as long as N1 is heard, nothing changes.
    eventually(|| !rack.larkspur("ask fleet bypass N1").1.contains("not silent"));
}

/// Waits until `status` lists nothing but the bypasses themselves.
fn hear_n1(rack: &Rack) {
    let is_bypass = |condition: &serde_json::Value| condition["kind"] == "bypassed";
    eventually(|| rack.ask("status")["conditions"].as_array().is_some_and(|all| all.iter().all(is_bypass)));
}

#[test]
fn a_line_heals_across_a_bypassed_controller_which_is_told_when_it_wakes_and_is_then_put_back() {
    let mut file = two_feeders();
    // The backup needs room for the whole merged section.
    file.switches[3].rating_kw = Some(4000.0);
    let mut rack = Rack::install(file.clone());
    rack.provision(&file);
    rack.start_all();
    hear_n1(&rack);
    assert!(rack.larkspur("ask fleet bypass N1").1.contains("not silent"));
    rack.kill("N1");
    eventually(|| rack.larkspur("ask fleet bypass N1 --yes").1.contains("is bypassed"));
    eventually(|| rack.larkspur("ask fleet status").1.contains("Only a crew can see or move N1"));
    rack.start("N1");
    eventually(|| rack.stderr("N1").contains("has been bypassed") && rack.stderr("T").contains("is running"));

    rack.strike(Strike::Supply { source: 0, on: false });
    eventually(|| rack.position("T") == "closed");
    assert!(rack.commands().iter().all(|(id, _)| *id != "N1"));

    assert_eq!(rack.ask("unbypass N1")["done"], true);
    rack.await_ready("N1");
    assert_eq!(rack.order("open N1"), "done");
    assert!(!rack.larkspur("ask fleet status").1.contains("Bypassed"));
}

#[test]
fn a_dead_controllers_tag_is_shown_first_and_then_hangs_on_the_merged_section() {
    let mut rack = Rack::up();
    hear_n1(&rack);
    assert_eq!(rack.order("tag n2 --at N1"), "done");
    rack.kill("N1");
    await_silence_of_n1(&rack);
    let (status, text) = rack.larkspur("ask fleet bypass N1");
    assert!(status == 1 && text.contains(r#"may stand on "n2" at "N1""#) && text.contains("--yes"), "{text}");
    let (_, text) = rack.larkspur("ask fleet bypass N1 --yes");
    assert!(text.contains("is bypassed") && text.contains("at the drivers of T."), "{text}");
    for member in ["BN", "T"] {
        eventually(|| rack.larkspur(&format!("ask fleet switch {member}")).1.to_lowercase().contains("tag"));
    }
}

/// The switch P is the spur's only one.
fn with_a_spur() -> Rack {
    let mut file = two_feeders();
    file.sections.push(Section::new("spur", 10.0));
    file.switches.push(Switch::new("P", ["n2", "spur"], Kind::Switch, Position::Closed));
    let mut rack = Rack::install(file.clone());
    rack.provision(&file);
    rack.start_all();
    hear_n1(&rack);
    rack
}

fn is_tagged_at(rack: &Rack, section: &str, switches: &[&str]) -> bool {
    let (_, text) = rack.larkspur(&format!("ask fleet why {section} --json"));
    serde_json::from_str(&text)
        .is_ok_and(|why: serde_json::Value| why["tagged_at"] == serde_json::json!(switches))
}

fn bypass_p(rack: &mut Rack) {
    rack.kill("P");
    eventually(|| rack.larkspur("ask fleet bypass P --yes").1.contains("is bypassed"));
    eventually(|| is_tagged_at(rack, "n2", &["N1", "T"]));
}

#[test]
fn a_relays_own_tag_on_a_spur_is_shown_before_its_bypass() {
    let mut rack = with_a_spur();
    rack.strike(Strike::RelayTag { switch: rack.index("P"), hung: true });
    eventually(|| is_tagged_at(&rack, "spur", &["P"]));
    rack.kill("P");
    let mut text = String::new();
    eventually(|| {
        text = rack.larkspur("ask fleet bypass P").1;
        !text.contains("not silent")
    });
    assert!(text.contains(r#"may stand on "spur" at "P""#) && text.contains("--yes"), "{text}");
}

#[test]
fn a_controller_that_is_put_back_tags_its_spur_though_it_had_noted_an_earlier_tag_above() {
    let mut rack = with_a_spur();
    for member in ["N1", "T"] {
        assert_eq!(rack.order(&format!("tag n2 --at {member}")), "done");
    }
    await_notes(&rack, &["P"]);
    bypass_p(&mut rack);
    rack.start("P");
    eventually(|| rack.larkspur("ask fleet unbypass P --yes").1.contains("has its controller again"));
    eventually(|| is_tagged_at(&rack, "spur", &["P"]));
}

#[test]
fn a_tag_that_a_bypass_took_over_is_shown_at_its_end_and_comes_back_in_no_crews_name() {
    let mut rack = with_a_spur();
    assert_eq!(rack.order("tag spur --holder Ana"), "done");
    await_notes(&rack, &["P"]);
    bypass_p(&mut rack);
    assert_eq!(rack.ask("untag n2 --unknown-holders")["done"], true);
    rack.start("P");
    eventually(|| rack.larkspur("ask fleet unbypass P").1.contains("from before its bypass"));
    assert_eq!(rack.ask("unbypass P --yes")["done"], true);
    eventually(|| is_tagged_at(&rack, "spur", &["P"]));
    assert!(!rack.larkspur("ask fleet tags").1.contains("Ana"));
}

/// The switch L feeds a lateral, and P a spur beyond that.
fn long_spur() -> GridFile {
    let mut file = two_feeders();
    for (id, from, to) in [("L", "s1", "lateral"), ("P", "lateral", "spur")] {
        file.sections.push(Section::new(to, 10.0));
        file.switches.push(Switch::new(id, [from, to], Kind::Switch, Position::Closed));
    }
    file
}

fn made_manual(mut file: GridFile, ids: &[&str]) -> GridFile {
    file.switches.iter_mut().for_each(|switch| switch.manual |= ids.contains(&switch.id.as_str()));
    file
}

fn bypass_made_safe(rack: &Rack, id: &str) {
    let command = format!("ask fleet bypass {id} --made-safe --yes --wait-ms 2000");
    eventually(|| rack.larkspur(&command).1.contains("is bypassed"));
}

fn with_a_tag_behind_two_dead_controllers() -> Rack {
    let mut rack = all_up(long_spur(), &long_spur());
    hear_n1(&rack);
    assert_eq!(rack.order("tag spur --holder Ada"), "done");
    ["L", "P"].into_iter().for_each(|id| rack.kill(id));
    rack
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_tag_outlasts_the_bypass_of_the_dead_controller_that_was_to_take_it_over() {
    let rack = with_a_tag_behind_two_dead_controllers();
    ["P", "L"].into_iter().for_each(|id| bypass_made_safe(&rack, id));
    eventually(|| is_tagged_at(&rack, "s1", &["BS", "T"]));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_tag_outlasts_two_dead_controllers_that_are_provisioned_as_manual_in_turn() {
    let rack = with_a_tag_behind_two_dead_controllers();
    rack.provision(&made_manual(long_spur(), &["P"]));
    rack.provision(&made_manual(long_spur(), &["P", "L"]));
    assert_eq!(push(&rack, ""), NOBODY);
    eventually(|| is_tagged_at(&rack, "s1", &["BS", "T"]));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_tag_that_a_dead_controller_owes_outlasts_a_new_name_for_its_section() {
    let mut rack = all_up(long_spur(), &long_spur());
    ["L", "P"].into_iter().for_each(|id| rack.kill(id));
    bypass_made_safe(&rack, "P");
    let renamed = made_manual(long_spur(), &["P"]).to_json().replace("lateral", "lane");
    rack.provision(Grid::from_json(&renamed).unwrap().file());
    install(&mut rack, "L");
    eventually(|| is_tagged_at(&rack, "lane", &["L"]));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_tag_that_was_taken_over_and_lifted_stays_lifted_when_its_keeper_is_bypassed() {
    let mut rack = all_up(long_spur(), &long_spur());
    assert_eq!(rack.order("tag spur --holder Ada"), "done");
    bypass(&mut rack, "P");
    eventually(|| is_tagged_at(&rack, "lateral", &["L"]));
    eventually(|| rack.larkspur("ask fleet untag lateral --unknown-holders").0 == 0);
    hear_n1(&rack);
    bypass(&mut rack, "L");
    eventually(|| rack.larkspur("ask fleet tags").1.contains("No tag hangs"));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_dark_section_beside_a_bypass_is_a_suspect_once_it_is_given_faulted_line() {
    let mut installed = fed_from(0);
    installed.switches.iter_mut().for_each(|switch| switch.manual = false);
    let mut rack = all_up(installed, &fed_from(0));
    hear_n1(&rack);
    rack.kill("T");
    bypass_made_safe(&rack, "T");
    hear_n1(&rack);
    rack.fault("piece", true);
    eventually(|| rack.ask("why n1")["state"] == "faulted");
    assert_eq!(rack.order("open BS"), "done");
    rack.provision(&made_manual(fed_from(1), &["T"]));
    assert_eq!(push(&rack, ""), NOBODY);
    eventually(|| is_tagged_at(&rack, "s1", &["BS"]));
    eventually(|| rack.ask("why s1")["suspect"] == true);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_bypass_does_not_finish_a_provisioning_that_was_cut_short() {
    let mut rack = all_up(long_spur(), &two_feeders());
    let grid = Grid::new(long_spur()).unwrap();
    rack.write_inputs(grid.file(), |id| id);
    let addresses = read_addresses(&rack.directory.path().join("addresses.csv"), &grid).unwrap();
    provision(&Default::default(), None, &grid, &addresses, &Fleet::lock(&rack.fleet()).unwrap(), |_| false)
        .unwrap();
    rack.kill("N1");
    let (status, text) = rack.larkspur("ask fleet bypass N1 --yes --wait-ms 2000");
    assert!(status == 2 && text.contains("provisioned and not pushed"), "{text}");
    let started =
        Vec::from_iter(rack.provision(grid.file()).into_iter().filter(|it| it["action"] == "start"));
    assert_eq!(started.len(), 2);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_controller_is_told_of_its_bypass_though_its_only_neighbour_is_bypassed_too() {
    let mut rack = all_up(long_spur(), &long_spur());
    for id in ["P", "L"] {
        hear_n1(&rack);
        bypass(&mut rack, id);
    }
    // It goes on sending its notice, which must not count once P is back.
    let stale = Folder::read(&rack.folder("T")).unwrap().files();
    put_back(&mut rack, "P");
    rack.kill("T");
    stale.write(&pole(&rack, "T")).unwrap();
    start(&mut rack, "T");
    eventually(|| rack.larkspur("ask fleet switch T").0 == 0);
    assert_eq!(rack.order("open P"), "done");
}

#[test]
fn why_lists_a_tag_at_a_controller_that_a_bypass_has_yet_to_reach() {
    let mut rack = all_up(two_feeders(), &two_feeders());
    assert_eq!(rack.order("tag n2 --holder Ada --at T"), "done");
    ["N1", "BN"].into_iter().for_each(|id| rack.kill(id));
    rack.provision(&made_manual(two_feeders(), &["N1"]));
    install(&mut rack, "BN");
    let why = rack.ask("why n1");
    assert_eq!((&why["tags"].as_array().unwrap().last().unwrap()["holder"]), "Ada", "{why}");
    assert!(why["unconfirmed_at"].as_array().unwrap().contains(&"T".into()), "{why}");
    assert_eq!([&why["silent"], &why["other_revision"]], [&serde_json::json!([]), &serde_json::json!(["T"])]);
}

/// The controllers can't tell the two worlds apart.
#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_bypass_waits_for_a_yes_whether_or_not_a_tag_was_set_at_the_panel_of_its_dead_controller() {
    let answers = [false, true].map(|is_tagged| {
        let mut rack = Rack::up();
        hear_n1(&rack);
        rack.kill("N1");
        rack.strike(Strike::RelayTag { switch: rack.index("N1"), hung: is_tagged });
        await_silence_of_n1(&rack);
        let answer = rack.larkspur("ask fleet bypass N1");
        assert_eq!(rack.ask("switch T")["revision"], 1);
        answer
    });
    assert_eq!(answers[0], answers[1]);
    let (status, text) = &answers[0];
    assert!(
        *status == 1 && text.contains("nobody can see whether a crew has set the tag at the panel"),
        "{text}"
    );
}

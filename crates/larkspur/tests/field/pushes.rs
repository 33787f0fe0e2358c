//! `provision --push`, with each controller on a copy of its folder as in the field.

use crate::rack::{NODE, Rack, eventually, two_feeders};
use larkspur_grid::Position::{Closed, Open};
use larkspur_grid::{Grid, GridFile, Kind, Section, Switch};
use larkspur_node::Launch;
use larkspur_node::events::Report;
use larkspur_node::folder::{Folder, LINKS_FILE, PUSHED_FILE, SLICE_FILE};
use larkspur_node::port::DiskFault;
use serde_json::Value;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

pub const ALL: [&str; 4] = ["BN", "N1", "T", "BS"];
pub const PUSH: &str =
    "provision grid.json addresses.csv --out fleet --accept unstated-flag-ms,unstated-reclose-ms --push";
pub const NOBODY: [&str; 0] = [];

pub fn pole(rack: &Rack, id: &str) -> PathBuf {
    rack.directory.path().join("poles").join(id)
}

pub fn start(rack: &mut Rack, id: &str) {
    let launch = Launch { folder: pole(rack, id), ..rack.launch(id) };
    rack.start_as(id, Command::new(NODE).args(launch.to_arguments()));
}

pub fn install(rack: &mut Rack, id: &str) {
    Folder::read(&rack.folder(id)).unwrap().files().write(&pole(rack, id)).unwrap();
    start(rack, id);
}

/// Two feeders are running, on the switchgear of `installed`.
pub fn up(installed: GridFile) -> Rack {
    let mut rack = Rack::install(installed);
    rack.provision(&two_feeders());
    ALL.iter().for_each(|id| install(&mut rack, id));
    ALL.iter().for_each(|id| rack.await_ready(id));
    eventually(|| rack.ask("agree T")["agrees"] == true);
    rack
}

/// Each controller that is left behind, with its cause.
pub fn push(rack: &Rack, options: &str) -> Vec<String> {
    left_behind(rack, &format!("{PUSH}{options}"))
}

pub fn left_behind(rack: &Rack, command: &str) -> Vec<String> {
    let (status, text) = rack.larkspur(&format!("{command} --json"));
    let outcome: Value = serde_json::Deserializer::from_str(&text).into_iter().last().unwrap().expect(&text);
    let behind = outcome["behind"].as_array().unwrap();
    assert_eq!(status, i32::from(!behind.is_empty()), "{text}");
    behind.iter().map(|it| format!("{} {}", it["switch"], it["cause"]).replace('"', "")).collect()
}

pub fn with_load_on_s1(load_kw: f64) -> GridFile {
    let mut file = two_feeders();
    file.sections[2].load_kw = load_kw;
    file
}

pub fn lives(rack: &mut Rack) -> [usize; 4] {
    ALL.map(|id| rack.reports(id).iter().filter(|report| matches!(report, Report::Started { .. })).count())
}

fn revision(rack: &Rack, id: &str) -> u64 {
    rack.ask(&format!("switch {id}"))["revision"].as_u64().unwrap()
}

#[test]
fn new_loads_are_in_force_with_no_new_incarnation_and_so_are_the_old_ones_again() {
    let mut rack = up(two_feeders());
    rack.provision(&with_load_on_s1(1000.0));
    assert_eq!([push(&rack, ""), push(&rack, "")], [NOBODY; 2]);
    assert_eq!(revision(&rack, "T"), 2);
    rack.fault("n1", true);
    eventually(|| rack.ask("why n2")["reason"] == "no_capacity");
    assert_eq!(rack.commands(), [("N1", Open)]);

    rack.provision(&two_feeders());
    assert_eq!(push(&rack, ""), NOBODY);
    eventually(|| rack.position("T") == "closed");
    assert_eq!(rack.ask("why n1")["state"], "faulted");
    assert_eq!(lives(&mut rack), [1; 4]);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn whoever_is_down_has_a_full_disk_or_has_an_old_image_is_named_and_catches_up() {
    let mut rack = up(two_feeders());
    let old_image = Folder::read(&pole(&rack, "T")).unwrap().files();
    rack.kill("BN");
    rack.set_disk("BS", DiskFault { full: true, ..DiskFault::default() });
    rack.provision(&with_load_on_s1(701.0));
    assert_eq!(push(&rack, ""), ["BN silent", "BS refused"]);
    assert_eq!([revision(&rack, "BS"), revision(&rack, "T")], [1, 2]);

    rack.set_disk("BS", DiskFault::default());
    start(&mut rack, "BN");
    eventually(|| rack.larkspur("ask fleet status").1.contains("Behind the grid (2)"));
    // Its answer shows that N1 has heard T since the push.
    assert_eq!([rack.order("tag n2"), rack.order("untag n2")], ["done"; 2]);
    rack.kill("T");
    old_image.write(&pole(&rack, "T")).unwrap();
    start(&mut rack, "T");
    let shuns = |rack: &Rack| rack.ask("switch N1")["neighbours"].to_string().contains("other_revision");
    eventually(|| shuns(&rack));
    assert_eq!(push(&rack, ""), NOBODY);
    eventually(|| !shuns(&rack));
    assert_eq!(ALL.map(|id| revision(&rack, id)), [2; 4]);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_split_that_a_crash_interrupts_and_its_undoing_keep_the_tag_the_hold_and_the_mode() {
    let mut split = two_feeders();
    split.sections.push(Section::new("n1b", 100.0));
    split.switches[1].ends[0] = "n1b".into();
    split.switches.push(Switch::new("NEW", ["n1", "n1b"], Kind::Switch, Closed));
    let mut rack = up(split.clone());
    for order in ["tag n1", "open N1", "automation off BN"] {
        assert_eq!(rack.order(order), "done", "{order}");
    }
    let all_stands = |rack: &Rack| {
        let (breaker, switch) = (rack.ask("switch BN"), rack.ask("switch N1"));
        let tags = [&breaker["sides"][1]["hot_line_tag"], &switch["sides"][0]["hot_line_tag"]];
        tags == [true; 2] && switch["held"] == true && breaker["automation_off"] == true
    };

    // N1 gets as far as its new links, beside its old slice.
    let obstacle = pole(&rack, "N1").join(format!("{SLICE_FILE}.new"));
    fs::create_dir(&obstacle).unwrap();
    rack.provision(&split);
    assert_eq!(push(&rack, ""), ["N1 refused", "NEW silent"]);
    assert!(fs::read_to_string(pole(&rack, "N1").join(LINKS_FILE)).unwrap().contains("NEW"));
    rack.kill("N1");
    fs::remove_dir(&obstacle).unwrap();
    start(&mut rack, "N1");
    install(&mut rack, "NEW");
    eventually(|| all_stands(&rack) && !pole(&rack, "N1").join(PUSHED_FILE).exists());
    assert_eq!(revision(&rack, "N1"), 2);
    assert_eq!(push(&rack, ""), NOBODY);
    eventually(|| rack.ask("agree NEW")["agrees"] == true);

    rack.provision(&two_feeders());
    let (status, text) = rack.larkspur(PUSH);
    assert!(status == 2 && text.contains("stop \"NEW\""), "{text}");
    rack.kill("NEW");
    assert_eq!(push(&rack, ""), NOBODY);
    eventually(|| all_stands(&rack) && rack.ask("agree T")["agrees"] == true);
    assert_eq!(lives(&mut rack), [3, 3, 1, 1]);
    assert_eq!(rack.commands(), [("N1", Open)]);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_fleet_from_a_backup_overrules_nothing_until_it_is_given_a_higher_revision() {
    let rack = up(two_feeders());
    let shell = |line| {
        assert!(
            Command::new("sh").args(["-c", line]).current_dir(&rack.directory).status().unwrap().success()
        )
    };
    shell("cp -a fleet backup");
    rack.provision(&with_load_on_s1(800.0));
    assert_eq!(push(&rack, ""), NOBODY);
    shell("rm -r fleet && mv backup fleet");
    for load_kw in [700.0, 750.0] {
        rack.provision(&with_load_on_s1(load_kw));
        assert_eq!(push(&rack, ""), ["BN", "BS", "N1", "T"].map(|id| format!("{id} other_revision")));
    }
    assert_eq!(push(&rack, " --revision 3"), NOBODY);
    assert_eq!(revision(&rack, "T"), 3);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_folder_that_would_stop_the_driver_is_refused() {
    let rack = up(two_feeders());
    let renamed = two_feeders().to_json().replace("n1", "m1").replace("n2", "m2");
    rack.provision(Grid::from_json(&renamed).unwrap().file());
    assert_eq!(push(&rack, ""), ["N1 refused"]);
    assert_eq!(Folder::read(&pole(&rack, "N1")).unwrap().slice.revision, 1);
}

/// North has the sections n1, a, b, c and n2 in a row, with the switches X, Y, Z and N1 between them.
fn long_north() -> GridFile {
    let mut file = two_feeders();
    file.switches[1].ends[0] = "c".into();
    for (id, ends) in [("X", ["n1", "a"]), ("Y", ["a", "b"]), ("Z", ["b", "c"])] {
        file.sections.push(Section::new(ends[1], 1.0));
        file.switches.push(Switch::new(id, ends, Kind::Switch, Closed));
    }
    file
}

pub fn all_up(installed: GridFile, provisioned: &GridFile) -> Rack {
    let mut rack = Rack::install(installed);
    rack.provision(provisioned);
    provisioned.switches.iter().filter(|it| !it.manual).for_each(|it| install(&mut rack, &it.id));
    eventually(|| rack.ask("status")["conditions"] == serde_json::json!([]));
    rack
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_line_that_a_manual_switch_cuts_off_from_its_hold_stays_dark_until_it_is_untagged() {
    cut_off_a_held_line(&["open X"]);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn so_does_one_that_it_cuts_off_with_a_tag_on_the_section_that_is_split() {
    cut_off_a_held_line(&["tag b --at N1", "open X"]);
}

/// Lifts the tag that a change of grid has hung on each of these sections.
pub fn lift_changes(rack: &Rack, sections: &[&str]) {
    for section in sections {
        eventually(|| rack.ask(&format!("why {section}"))["unconfirmed_at"] == serde_json::json!([]));
        assert_eq!(rack.ask(&format!("untag {section} --unknown-holders"))["done"], true);
    }
}

fn cut_off_a_held_line(orders: &[&str]) {
    let mut file = long_north();
    file.switches[6].manual = true;
    let rack = all_up(long_north(), &file);
    orders.iter().for_each(|order| assert_eq!(rack.order(order), "done"));
    rack.pull_handle("Z");
    (file.switches[6].normal, file.switches[2].normal) = (Open, Closed);
    rack.provision(&file);
    assert_eq!(push(&rack, ""), NOBODY);
    lift_changes(&rack, &["b"]);
    // Once N1 is open, the tag on c no longer stands in the way of a close into n2.
    assert_eq!([rack.order("open N1"), rack.order("release N1")], ["done"; 2]);
    std::thread::sleep(std::time::Duration::from_secs(6));
    assert_eq!(rack.commands().into_iter().find(|&(_, to)| to == Closed), None);
    eventually(|| rack.larkspur("ask fleet why n2").1.contains("tag hangs on c"));
    rack.order("untag c");
    assert_eq!(rack.order("untag c --unknown-holders"), "done");
    // It was dark as its manual switch moved, so it may have been given a fault too.
    eventually(|| rack.ask("why c")["suspect"] == true);
    assert_eq!(rack.order("repaired c --yes"), "done");
    // A person darkened it, so it comes back only by orders.
    for switch in ["T", "N1"] {
        eventually(|| rack.position(switch) == "closed" || rack.order(&format!("close {switch}")) == "done");
    }
    eventually(|| rack.ask("why c")["state"] == "live");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_bypass_hinders_no_later_change_and_none_ends_it_by_accident() {
    let mut file = long_north();
    let mut rack = all_up(long_north(), &file);
    let bypass = |rack: &Rack, id: &str| {
        let mut text = String::new();
        eventually(|| {
            text = rack.larkspur(&format!("ask fleet bypass {id} --yes")).1;
            !text.contains("not silent")
        });
        assert!(text.contains("is bypassed") && !text.contains("may stand"), "{text}");
    };
    rack.kill("X");
    rack.kill("N1");
    eventually(|| rack.larkspur("ask fleet status").1.contains("a bypass would win back"));
    bypass(&rack, "X");
    start(&mut rack, "X");
    eventually(|| rack.stderr("X").contains("has been bypassed"));
    bypass(&rack, "N1");
    assert_eq!(rack.larkspur("ask fleet bypass N1").0, 0);
    let (status, text) = rack.larkspur("ask fleet tag n2");
    assert!(status == 2 && text.contains(r#"part of the section "c""#), "{text}");

    let (status, text) = rack.larkspur(PUSH);
    assert!(status == 2 && text.contains("unbypass"), "{text}");
    (file.switches[1].manual, file.switches[4].manual, file.sections[2].load_kw) = (true, true, 701.0);
    rack.provision(&file);
    assert_eq!(push(&rack, ""), NOBODY);
}

/// Manual switches join a piece of line to n1 or to s1.
pub fn fed_from(side: usize) -> GridFile {
    let mut file = two_feeders();
    file.sections.push(Section::new("piece", 1.0));
    for (place, (id, end)) in [("M1", "n1"), ("M2", "s1")].into_iter().enumerate() {
        let normal = if place == side { Closed } else { Open };
        file.switches.push(Switch { manual: true, ..Switch::new(id, [end, "piece"], Kind::Switch, normal) });
    }
    file
}

pub fn is_tagged_at(rack: &Rack, section: &str, switch: &str) -> bool {
    let tags = rack.ask("tags")["tags"].take();
    tags.as_array().into_iter().flatten().any(|tag| tag["section"] == section && tag["switch"] == switch)
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_tag_follows_a_piece_of_line_each_time_that_manual_switches_move_it() {
    let mut installed = fed_from(0);
    installed.switches.iter_mut().for_each(|switch| switch.manual = false);
    let rack = all_up(installed, &fed_from(0));
    assert_eq!(rack.order("tag n1 --holder Ana"), "done");
    for side in [1, 0, 1] {
        let (section, breaker) = [("n1", "BN"), ("s1", "BS")][side];
        rack.provision(&fed_from(side));
        assert_eq!(push(&rack, ""), NOBODY);
        eventually(|| is_tagged_at(&rack, section, breaker));
        ALL.iter().for_each(|id| rack.await_ready(id));
        eventually(|| rack.ask(&format!("untag {section} --unknown-holders"))["done"] == true);
    }
    assert_eq!(push(&rack, " --revision 9"), NOBODY);
    assert!(!is_tagged_at(&rack, "s1", "BS") && !is_tagged_at(&rack, "n2", "T"));
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_controller_that_has_lost_its_disk_tags_its_part_of_a_tagged_section_once() {
    let mut file = long_north();
    file.switches[6].manual = true;
    let mut rack = all_up(long_north(), &file);
    assert_eq!(rack.order("tag b --at Y"), "done");
    let lose_disk = |rack: &mut Rack| {
        rack.kill("N1");
        fs::remove_dir_all(pole(rack, "N1")).unwrap();
    };
    lose_disk(&mut rack);
    (file.switches[6].normal, file.switches[2].normal) = (Open, Closed);
    rack.provision(&file);
    install(&mut rack, "N1");
    assert_eq!(push(&rack, ""), NOBODY);
    eventually(|| is_tagged_at(&rack, "c", "N1"));
    eventually(|| rack.ask("untag c --unknown-holders")["done"] == true);
    lose_disk(&mut rack);
    install(&mut rack, "N1");
    rack.await_ready("N1");
    assert_eq!(rack.ask("switch N1")["sides"][0]["hot_line_tag"], false);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn the_nearer_part_of_a_faulted_section_that_is_split_is_only_a_suspect() {
    let mut file = long_north();
    file.switches[6].manual = true;
    let rack = all_up(long_north(), &file);
    rack.fault("c", true);
    eventually(|| rack.ask("why b")["state"] == "faulted" && rack.position("T") == "closed");
    rack.pull_handle("Z");
    (file.switches[6].normal, file.switches[2].normal) = (Open, Closed);
    rack.provision(&file);
    assert_eq!(push(&rack, ""), NOBODY);
    eventually(|| rack.larkspur("ask fleet why b").1.contains("A fault is suspected in b"));
    eventually(|| is_tagged_at(&rack, "c", "N1"));
}

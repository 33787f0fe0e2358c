use crate::{address, row_of_feeders};
use larkspur_admin::Fleet;
use larkspur_admin::provision::{Action, Rollout, folder_of, provision};
use larkspur_files::folder::{Folder, LINKS_FILE, Links};
use larkspur_grid::{Grid, GridFile, Kind, Position, Section, Switch};
use larkspur_operator::{ROSTER_FILE, Roster};
use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use tempfile::tempdir;

fn try_provision(file: &GridFile, fleet: &Path, is_listed: bool) -> Option<Rollout> {
    let addresses: Vec<_> = (0..file.switches.len()).map(address).collect();
    provision(
        &Default::default(),
        None,
        &Grid::new(file.clone()).unwrap(),
        &addresses,
        &Fleet::make_and_lock(fleet).ok()?,
        |_| is_listed,
    )
    .ok()
}

fn steps(file: &GridFile, fleet: &Path) -> Vec<(Action, String)> {
    let rollout = try_provision(file, fleet, true).unwrap();
    rollout.steps.into_iter().map(|step| (step.action, step.switch)).collect()
}

fn ids(steps: &[(Action, String)]) -> Vec<&str> {
    steps.iter().map(|(_, id)| id.as_str()).collect()
}

fn links(fleet: &Path, id: &str) -> Links {
    Folder::read(&folder_of(fleet, id)).unwrap().links
}

#[test]
fn each_pair_has_a_secret_of_its_own_that_only_the_owner_can_read() {
    let (file, fleet) = (row_of_feeders(4), tempdir().unwrap());
    steps(&file, fleet.path());
    let (mut secrets, mut link_ends) = (BTreeSet::new(), 0);
    for switch in &file.switches {
        let own = links(fleet.path(), &switch.id);
        assert_eq!(Roster::read(fleet.path()).unwrap().find(&switch.id).unwrap().secret, own.operator_secret);
        secrets.insert(own.operator_secret.0);
        for link in &own.neighbours {
            let other = links(fleet.path(), &link.id);
            assert_eq!(other.listen, link.address);
            assert!(other.neighbours.iter().any(|back| back.id == own.id && back.secret == link.secret));
            secrets.insert(link.secret.0);
            link_ends += 1;
        }
    }
    assert_eq!(secrets.len(), file.switches.len() + link_ends / 2);
    for private in [fleet.path().join(ROSTER_FILE), folder_of(fleet.path(), "B0").join(LINKS_FILE)] {
        assert_eq!(fs::metadata(private).unwrap().permissions().mode() & 0o777, 0o600);
    }
    let other = tempdir().unwrap();
    steps(&file, other.path());
    assert!(!secrets.contains(&links(other.path(), "B0").operator_secret.0));
}

#[test]
fn a_changed_load_rewrites_only_the_domains_that_hold_it_and_keeps_every_secret() {
    let (mut file, fleet) = (row_of_feeders(6), tempdir().unwrap());
    steps(&file, fleet.path());
    assert_eq!(steps(&file, fleet.path()), []);
    let inode = || fs::metadata(folder_of(fleet.path(), "S2").join(LINKS_FILE)).unwrap().ino();
    let before = (links(fleet.path(), "S0"), inode());
    file.sections[1].load_kw = 60.0;
    assert_eq!(ids(&steps(&file, fleet.path())), ["B0", "S0", "B1", "S1", "T0", "T1"]);
    let mut after = links(fleet.path(), "S0");
    assert_ne!(std::mem::replace(&mut after.stamp, before.0.stamp), before.0.stamp);
    assert_eq!((after, inode()), before);
}

#[test]
fn a_new_switch_is_started_first_and_a_removed_one_is_stopped_first() {
    let (file, fleet) = (row_of_feeders(6), tempdir().unwrap());
    steps(&file, fleet.path());
    let mut grown = file.clone();
    grown.sections.push(Section::new("spur", 10.0));
    grown.switches.push(Switch::new("N", ["a0", "spur"], Kind::Switch, Position::Closed));
    let growth = steps(&grown, fleet.path());
    assert_eq!((growth[0].0, &ids(&growth)[..3]), (Action::Start, &["N", "B0", "S0"][..]));
    let removal = steps(&file, fleet.path());
    assert_eq!((removal[0].0, ids(&removal)), (Action::Stop, ids(&growth)));
    assert!(folder_of(fleet.path(), "N").exists());
}

#[test]
fn deleting_a_controllers_links_replaces_its_secrets_and_no_others() {
    let (file, fleet) = (row_of_feeders(2), tempdir().unwrap());
    steps(&file, fleet.path());
    let [breaker, switch] = ["B0", "S0"].map(|id| links(fleet.path(), id));
    fs::remove_file(folder_of(fleet.path(), "B0").join(LINKS_FILE)).unwrap();
    assert_eq!(ids(&steps(&file, fleet.path())), ["B0", "S0"]);
    assert_ne!(links(fleet.path(), "B0").operator_secret, breaker.operator_secret);
    for (old, new) in switch.neighbours.iter().zip(links(fleet.path(), "S0").neighbours) {
        assert_eq!(old.secret != new.secret, old.id == "B0");
    }
}

#[test]
fn any_id_gets_a_folder_of_its_own_inside_the_fleet() {
    let long = "x".repeat(300);
    let ids = ["..", ".", "../up", "/etc", "a/b", "a_b", "a b", "-rf", "é", "<b>=1+1", &long, &long[1..]];
    let folders = BTreeSet::from(ids.map(|id| folder_of(Path::new("fleet"), id)));
    assert_eq!(folders.len(), ids.len());
    for folder in folders {
        assert!(
            folder.parent() == Some(Path::new("fleet/controllers"))
                && folder.file_name().unwrap().len() < 100
        );
    }
}

fn with_spur(file: &GridFile) -> GridFile {
    let mut grown = file.clone();
    grown.sections.push(Section::new("spur", 10.0));
    grown.switches.push(Switch::new("N", ["a0", "spur"], Kind::Switch, Position::Closed));
    grown
}

#[test]
fn steps_are_listed_by_the_first_provisioning_that_gets_to_list_them() {
    let small = row_of_feeders(3);
    let grown = with_spur(&small);
    for (before, after) in [(&small, &grown), (&grown, &small)] {
        let [sound, failing, unread] = [(); 3].map(|()| tempdir().unwrap());
        [&sound, &failing, &unread].into_iter().for_each(|fleet| drop(steps(before, fleet.path())));
        let expected = steps(after, sound.path());

        let obstacle = failing.path().join("operator.json.new");
        fs::create_dir(&obstacle).unwrap();
        assert_eq!(try_provision(after, failing.path(), true), None);
        fs::remove_dir(obstacle).unwrap();
        try_provision(after, unread.path(), false).unwrap();
        for fleet in [failing, unread] {
            assert_eq!(steps(after, fleet.path()), expected);
            assert_eq!(steps(after, fleet.path()), []);
        }
    }
}

#[test]
fn a_folder_that_was_copied_for_a_new_switch_keeps_none_of_its_secrets() {
    let (file, fleet) = (row_of_feeders(2), tempdir().unwrap());
    steps(&file, fleet.path());
    let [from, to] = ["S0", "N"].map(|id| folder_of(fleet.path(), id));
    fs::create_dir(&to).and_then(|()| fs::copy(from.join(LINKS_FILE), to.join(LINKS_FILE))).unwrap();
    assert_eq!(steps(&with_spur(&file), fleet.path())[0], (Action::Start, "N".into()));
    assert_ne!(links(fleet.path(), "N").operator_secret, links(fleet.path(), "S0").operator_secret);
}

#[test]
fn a_switch_that_is_put_back_is_started_though_its_old_folder_still_fits() {
    let (file, fleet) = (row_of_feeders(4), tempdir().unwrap());
    steps(&file, fleet.path());
    let stopped = steps(&row_of_feeders(1), fleet.path());
    let started = steps(&file, fleet.path());
    let with = |steps: Vec<(Action, String)>, action| {
        BTreeSet::from_iter(steps.into_iter().filter(|step| step.0 == action).map(|step| step.1))
    };
    assert_eq!(with(started, Action::Start), with(stopped, Action::Stop));
}

#[test]
fn a_switch_whose_ends_are_both_renamed_has_its_driver_named() {
    let (mut file, fleet) = (with_spur(&row_of_feeders(2)), tempdir().unwrap());
    steps(&file, fleet.path());
    let ends = file.switches.iter_mut().flat_map(|switch| &mut switch.ends);
    for id in ends.chain(file.sections.iter_mut().map(|section| &mut section.id)) {
        if ["a0", "spur"].contains(&id.as_str()) {
            id.push('x');
        }
    }
    let steps = try_provision(&file, fleet.path(), true).unwrap().steps;
    assert_eq!(Vec::from_iter(steps.iter().filter(|step| step.driver).map(|step| &step.switch)), ["N"]);
}

#[test]
fn a_switch_whose_only_old_name_has_changed_ends_has_its_driver_named() {
    let (mut file, fleet) = (with_spur(&row_of_feeders(2)), tempdir().unwrap());
    steps(&file, fleet.path());
    let ends = file.switches.iter_mut().flat_map(|switch| &mut switch.ends);
    for id in ends.chain(file.sections.iter_mut().map(|section| &mut section.id)) {
        match id.as_str() {
            "a0" => *id = "spur".into(),
            "spur" => *id = "beyond".into(),
            _ => {}
        }
    }
    let steps = try_provision(&file, fleet.path(), true).unwrap().steps;
    assert_eq!(Vec::from_iter(steps.iter().filter(|step| step.driver).map(|step| &step.switch)), ["N"]);
}

#[test]
fn a_section_is_tagged_that_loses_its_switches_in_two_provisionings_before_any_step_is_listed() {
    let (mut file, fleet) = (row_of_feeders(2), tempdir().unwrap());
    steps(&file, fleet.path());
    let round =
        Vec::from_iter((0..file.switches.len()).filter(|&it| file.switches[it].ends.contains(&"a0".into())));
    for &switch in &round {
        file.switches[switch].id.push('x');
        try_provision(&file, fleet.path(), false).unwrap();
    }
    let listed = try_provision(&file, fleet.path(), true).unwrap().steps;
    let tagging = listed.iter().filter(|step| step.tags.contains(&"a0".into())).map(|step| &step.switch);
    assert!(round.len() > 1);
    assert_eq!(BTreeSet::from_iter(tagging), round.iter().map(|&it| &file.switches[it].id).collect());
    assert_eq!(steps(&file, fleet.path()), []);
}

#[test]
fn a_switch_that_the_grid_file_makes_manual_or_puts_back_has_its_sections_tagged() {
    let (mut file, fleet) = (row_of_feeders(2), tempdir().unwrap());
    file.sections.push(Section::new("spur", 1.0));
    file.switches.push(Switch::new("SPUR", ["a0", "spur"], Kind::Switch, Position::Closed));
    let asks_for_tag = |file: &GridFile| {
        let grid = Grid::new(file.clone()).unwrap();
        let addresses =
            Vec::from_iter((0..file.switches.len()).filter(|&it| !file.switches[it].manual).map(address));
        let rollout = provision(
            &Default::default(),
            None,
            &grid,
            &addresses,
            &Fleet::lock(fleet.path()).unwrap(),
            |_| true,
        )
        .unwrap();
        rollout.steps.iter().any(|step| !step.tags.is_empty())
    };
    assert!(!asks_for_tag(&file));
    for switch in (0..file.switches.len()).filter(|&it| file.switches[it].kind != Kind::Breaker) {
        let mut bypassed = file.clone();
        bypassed.switches[switch].manual = true;
        assert!(asks_for_tag(&bypassed) && asks_for_tag(&file), "{}", file.switches[switch].id);
    }
}

#[test]
fn a_section_is_tagged_that_gets_a_new_name_as_a_piece_is_written_into_it() {
    let manual = |id, ends, normal| Switch { manual: true, ..Switch::new(id, ends, Kind::Switch, normal) };
    for name in ["both", "piece"] {
        let (mut before, fleet) = (row_of_feeders(2), tempdir().unwrap());
        let mut after = Grid::from_json(&before.to_json().replace("a1", name)).unwrap().into_file();
        before.sections.push(Section::new("piece", 1.0));
        before.switches.push(manual("M1", ["a0", "piece"], Position::Closed));
        before.switches.push(manual("M2", ["piece", "a1"], Position::Open));
        after.switches.push(manual("M1", ["a0", name], Position::Open));
        steps(&before, fleet.path());
        steps(&after, fleet.path());
        assert_eq!(links(fleet.path(), "B1").first_tags, [name]);
        assert_eq!(links(fleet.path(), "B0").first_tags, ["a0"]);
    }
}

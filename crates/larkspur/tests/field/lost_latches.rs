//! A store that is old or new, or a change of grid, loses no protection that anything else remembers.

use crate::rack::{Rack, eventually, two_feeders};
use larkspur_grid::{GridFile, Kind, Position, Section, Side, Switch};
use larkspur_mesh::{Automation, Command};
use larkspur_node::port::DiskFault;
use serde_json::json;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// Gives the order, and waits until each of these controllers has noted what came of it.
fn protect(rack: &Rack, order: &str, noted_by: &[&str]) {
    assert_eq!(rack.order(order), "done");
    await_notes(rack, noted_by);
}

pub fn await_notes(rack: &Rack, noted_by: &[&str]) {
    let note = |id: &str| fs::read(rack.folder(id).join("disk/guards.last")).unwrap_or_default();
    eventually(|| noted_by.iter().all(|id| !note(id).is_empty()));
}

pub fn restart_with(rack: &mut Rack, id: &str, latches: impl IntoIterator<Item = Command>) {
    rack.kill(id);
    latches.into_iter().for_each(|command| rack.set_latch(id, command));
    rack.start(id);
    rack.await_ready(id);
}

#[test]
fn a_hold_and_a_mode_that_an_old_store_lacks_are_set_again() {
    let mut rack = Rack::up();
    protect(&rack, "open T", &["T"]);
    restart_with(&mut rack, "T", (0..4).map(Command::Release));
    assert!(rack.ask("switch T")["held"] == true && rack.stderr("T").contains("lacked its hold"));

    protect(&rack, "automation advise BN", &["BN"]);
    restart_with(&mut rack, "BN", [Command::SetAutomation(Automation::On)]);
    assert_eq!(rack.ask("switch BN")["advise_only"], true);

    assert_eq!([rack.order("release T"), rack.order("automation on BN")], ["done"; 2]);
    ["T", "BN"].into_iter().for_each(|id| rack.restart(id));
    assert!(rack.ask("switch T")["held"] == false && rack.ask("switch BN")["automation_off"] == false);
}

/// Their latches and their disks are new.
pub fn replace_computers(rack: &mut Rack, ids: &[&str]) {
    for id in ids {
        rack.kill(id);
        fs::remove_dir_all(rack.folder(id).join("disk")).unwrap();
        rack.set_latch(id, Command::SetAutomation(Automation::Unset));
        lose_dossier(rack, id);
        Side::BOTH.into_iter().for_each(|side| rack.set_latch(id, Command::SetHotLine(side, false)));
    }
    ids.iter().for_each(|id| rack.start(id));
}

#[test]
fn the_hold_of_a_new_store_is_no_operators_order_until_one_is_given() {
    let mut rack = Rack::up();
    assert_eq!(rack.order("open N1"), "done");
    replace_computers(&mut rack, &["T"]);
    rack.await_ready("T");
    assert_eq!(rack.ask("switch T")["held_by"], "new_store");
    eventually(|| rack.larkspur("ask fleet status").1.contains("its driver's store was new"));
    assert_eq!(rack.order("open T"), "done");
    assert_eq!(rack.ask("switch T")["held_by"], "order");
    assert_eq!(rack.order("release T"), "done");
}

/// X cuts the near end off n2, as n2a.
fn split() -> GridFile {
    let mut file = two_feeders();
    file.sections[1].load_kw = 400.0;
    file.sections.push(Section::new("n2a", 200.0));
    file.switches[1].ends[1] = "n2a".into();
    file.switches.push(Switch::new("X", ["n2a", "n2"], Kind::Switch, Position::Closed));
    file
}

fn before_split() -> Rack {
    let mut rack = Rack::install(split());
    rack.provision(&two_feeders());
    rack.set_latch("X", Command::SetAutomation(Automation::Unset));
    rack.start_all();
    rack
}

/// A tag that is inherited, or whose store is lost, outlasts an ordinary `untag`.
fn lift_unknown(rack: &Rack, section: &str) {
    assert_eq!(rack.ask(&format!("untag {section}"))["remaining"]["tags"][0]["whose"], "unknown");
    assert_eq!(rack.ask(&format!("untag {section} --unknown-holders"))["done"], true);
}

/// A fault above n2 leaves it dark for its tag, and it comes back once that is lifted.
fn assert_tag_binds_n2(rack: &Rack, fault: &str, lift: fn(&Rack, &str)) {
    rack.fault(fault, true);
    eventually(|| rack.ask("why n2")["reason"] == "held_open" || rack.position("T") == "closed");
    assert_eq!(rack.position("T"), "open");
    lift(rack, "n2");
    eventually(|| rack.position("T") == "closed");
}

/// Waits until the switch has had its neighbour's signals, and has had time to latch what they say.
pub fn await_word(rack: &Rack, id: &str, neighbour: &str) {
    let is_up = |link: &serde_json::Value| link["switch"] == neighbour && link["link"] == "up";
    eventually(|| {
        rack.ask(&format!("switch {id}"))["neighbours"].as_array().is_some_and(|all| all.iter().any(is_up))
    });
    rack.await_ready(id);
    std::thread::sleep(std::time::Duration::from_millis(500));
}

#[test]
fn a_tag_that_an_old_store_lacks_is_hung_again() {
    let mut rack = Rack::up();
    protect(&rack, "tag n2 --at T", &["T"]);
    restart_with(&mut rack, "T", [Command::SetHotLine(Side::A, false)]);
    assert_tag_binds_n2(&rack, "n1", |rack, _| assert_eq!(rack.order("untag n2"), "done"));
}

#[test]
fn the_tag_of_a_computer_that_is_replaced_is_hung_again_by_its_neighbours() {
    let mut rack = Rack::up();
    assert_eq!(rack.order("tag n2 --at N1"), "done");
    replace_computers(&mut rack, &["N1"]);
    await_word(&rack, "N1", "T");
    assert_tag_binds_n2(&rack, "n1", lift_unknown);
}

#[test]
fn a_tag_binds_both_parts_of_a_section_that_is_split() {
    let mut rack = before_split();
    protect(&rack, "tag n2 --at N1", &["N1", "T"]);
    rack.provision(&split());
    for id in ["N1", "T", "BN", "BS"] {
        rack.kill(id);
    }
    rack.start_all();
    assert!(rack.stderr("T").contains("pieces of \"n2\" have changed"));
    assert_tag_binds_n2(&rack, "n2a", lift_unknown);
}

#[test]
fn a_fault_keeps_both_parts_of_a_section_that_is_split_dark() {
    let mut rack = before_split();
    rack.fault("n2", true);
    eventually(|| rack.ask("why n2")["state"] == "faulted" && rack.ask("why n1")["state"] == "live");
    await_notes(&rack, &["N1", "T"]);
    ["N1", "T", "BN", "BS"].into_iter().for_each(|id| rack.kill(id));
    // X was not there for the fault, so it shows nothing of it.
    for (side, changes) in Side::BOTH.into_iter().flat_map(|side| (0..8).map(move |changes| (side, changes)))
    {
        rack.set_latch("X", Command::ResetFlag(side, changes));
    }
    rack.provision(&split());
    rack.commands();
    rack.start_all();
    await_word(&rack, "T", "X");
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert!(!rack.commands().contains(&("T", Position::Closed)));
    assert_eq!(rack.ask("switch N1")["sides"][1]["hot_line_tag"], true);
    assert_eq!(rack.ask("switch T")["sides"][0]["hot_line_tag"], true);
}

#[test]
fn a_new_fleet_only_advises_and_a_new_computer_takes_its_feeders_setting() {
    let (mut rack, all) = (Rack::provisioned(), ["BN", "N1", "T", "BS"]);
    all.into_iter().for_each(|id| rack.set_latch(id, Command::SetAutomation(Automation::Unset)));
    rack.start_all();
    eventually(|| all.iter().all(|id| rack.ask(&format!("switch {id}"))["advise_only"] == true));

    assert_eq!(rack.order("automation on BS"), "done");
    // The last leaves only the tie to remember.
    for replaced in [&["BN"][..], &["N1"], &["BN", "N1"]] {
        replace_computers(&mut rack, replaced);
        eventually(|| all[..3].iter().all(|id| rack.ask(&format!("switch {id}"))["advise_only"] == true));
    }
    assert_eq!(rack.ask("switch BS")["automation_off"], false);

    assert_eq!(rack.order("automation on BN"), "done");
    for replaced in [&["BN"][..], &["N1"], &["BN", "N1"]] {
        replace_computers(&mut rack, replaced);
        eventually(|| all.iter().all(|id| rack.ask(&format!("switch {id}"))["automation_off"] == false));
    }
}

#[test]
fn a_new_switch_that_cannot_hear_its_feeder_hands_no_setting_down() {
    let mut rack = before_split();
    assert_eq!([rack.order("automation off BN"), rack.order("automation on BS")], ["done"; 2]);
    rack.provision(&split());
    rack.start("X");
    rack.restart("T");
    await_word(&rack, "T", "X");
    assert_eq!(rack.ask("switch T")["automation_off"], true);
    rack.restart("N1");
    rack.restart("BN");
    assert_eq!(rack.order("automation on BN"), "done");
    eventually(|| rack.ask("switch T")["automation_off"] == false);
}

#[test]
fn neighbours_that_each_take_the_other_for_their_feeder_keep_their_setting() {
    let mut file = two_feeders();
    file.switches[3].rating_kw = Some(4000.0);
    file.sections.extend(["n3", "n4"].map(|id| Section::new(id, 10.0)));
    file.switches[2].ends[0] = "n4".into();
    file.switches.push(Switch::new("N2", ["n2", "n3"], Kind::Switch, Position::Closed));
    file.switches.push(Switch::new("N3", ["n3", "n4"], Kind::Switch, Position::Closed));
    let mut rack = Rack::install(file.clone());
    rack.provision(&file);
    rack.start_all();
    assert_eq!([rack.order("automation off BN"), rack.order("automation off BS")], ["done"; 2]);
    (file.switches[1].normal, file.switches[2].normal) = (Position::Open, Position::Closed);
    rack.provision(&file);
    rack.restart("N2");
    await_word(&rack, "N2", "N3");
    assert_eq!(["N2", "N3"].map(|id| rack.ask(&format!("switch {id}"))["automation_off"] == true), [true; 2]);
}

#[test]
fn a_close_that_was_refused_does_not_keep_a_lost_hold_from_being_set_again() {
    let mut rack = Rack::up();
    protect(&rack, "open T", &["T"]);
    assert_eq!(rack.order("open N1"), "done");
    rack.kill("BS");
    assert_eq!(rack.order("close T"), "refused unreachable");
    restart_with(&mut rack, "T", (0..4).map(Command::Release));
    assert_eq!(rack.ask("switch T")["held"], true);
}

#[test]
fn an_old_disk_brings_back_no_hold_that_was_released() {
    let mut rack = Rack::up();
    protect(&rack, "open T", &["T"]);
    let files = fs::read_dir(rack.folder("T").join("disk")).unwrap().map(|entry| entry.unwrap().path());
    let backup = Vec::from_iter(files.map(|path| (fs::read(&path).unwrap(), path)));
    assert_eq!(rack.order("release T"), "done");
    rack.kill("T");
    backup.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    rack.start_all();
    assert_eq!(rack.ask("switch T")["held"], false);
}

#[test]
fn an_old_disk_confirms_no_later_tag() {
    let mut rack = Rack::up();
    let is_confirmed = |rack: &Rack| {
        let mut said = String::new();
        eventually(|| {
            said = rack.larkspur("ask fleet why n2 --json --wait-ms 500").1;
            said.contains("tagged_at")
        });
        let why: serde_json::Value = serde_json::from_str(&said).unwrap();
        assert_ne!(why["tagged_at"], why["unconfirmed_at"]);
        why["tagged_at"] == json!(["T"])
    };
    // A tag that was done stays confirmed beside a dead controller, once it is noted.
    eventually(|| {
        rack.start_all();
        protect(&rack, "tag n2 --at T", &["N1"]);
        rack.kill("N1");
        rack.restart("T");
        is_confirmed(&rack)
    });
    let backup = take_image(&mut rack, "T").files;
    let restore_disk = |rack: &mut Rack| {
        rack.kill("T");
        backup.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        rack.start("T");
        rack.await_ready("T");
    };
    assert_eq!(rack.order("untag n2"), "done");
    restore_disk(&mut rack);
    let why = rack.ask("why n2");
    assert_eq!([&why["tagged_at"], &why["unconfirmed_at"]], [&json!([]); 2]);
    rack.kill("N1");
    assert_eq!(rack.order("tag n2 --at T"), "interrupted unreachable");
    assert!(!is_confirmed(&rack));
    restore_disk(&mut rack);
    assert!(!is_confirmed(&rack));

    // Nor does it confirm the tag that it hangs again on a new computer.
    rack.kill("T");
    page(&rack, "T").write_all_at(&[0; 8], WATERMARK_AT).unwrap();
    rack.set_latch("T", Command::SetHotLine(Side::A, false));
    backup.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    rack.start("T");
    rack.await_ready("T");
    assert!(!is_confirmed(&rack));
}

fn restart_on_disk_of(rack: &mut Rack, id: &str, image: &Image) {
    restore_disk_of(rack, id, image);
    rack.start(id);
    rack.await_ready(id);
}

/// The order is done, and N1 has noted that.
fn image_after(rack: &mut Rack, order: &str) -> Image {
    assert_eq!(rack.order(order), "done");
    take_image(rack, "N1")
}

fn holders(rack: &Rack) -> Vec<String> {
    let mut tags = Vec::new();
    eventually(|| {
        tags = rack.ask("tags")["tags"].as_array().unwrap().clone();
        !tags.is_empty()
    });
    tags.iter().map(|tag| tag["holder"].as_str().or(tag["whose"].as_str()).unwrap().to_owned()).collect()
}

#[test]
fn a_disk_from_before_one_holders_lift_brings_no_holder_back() {
    let mut rack = Rack::up();
    assert_eq!(rack.order("tag n2 --at N1 --holder Ana"), "done");
    let both = image_after(&mut rack, "tag n2 --at N1 --holder Bo");
    image_after(&mut rack, "untag n2 --at N1 --holder Bo");
    assert!(!holders(&rack).contains(&"Bo".into()));
    restart_on_disk_of(&mut rack, "N1", &both);
    assert_eq!(holders(&rack), ["Ana"]);
}

#[test]
fn a_tag_that_is_hung_again_over_one_old_disk_is_not_lost_with_another() {
    let mut rack = Rack::up();
    let blank = take_image(&mut rack, "N1");
    assert_eq!(rack.order("tag n2 --at N1 --holder Cy"), "done");
    restart_on_disk_of(&mut rack, "N1", &blank);
    assert_eq!(rack.order("tag n2 --at N1 --holder Ana"), "done");
    let all = image_after(&mut rack, "tag n2 --at N1 --holder Bo");
    assert_eq!(rack.order("untag n2 --at N1 --holder Bo"), "done");
    let only_ana = image_after(&mut rack, "untag n2 --at N1 --holder Cy");
    restart_on_disk_of(&mut rack, "N1", &all);
    assert_eq!(rack.order("tag n2 --at N1 --holder Bo"), "done");
    restart_on_disk_of(&mut rack, "N1", &only_ana);
    assert_eq!(holders(&rack), ["Ana", "Bo"]);
}

#[test]
fn an_old_disk_brings_back_no_fault_that_was_repaired() {
    let mut rack = Rack::up();
    rack.fault("n2", true);
    eventually(|| rack.ask("why n2")["state"] == "faulted");
    await_notes(&rack, &["N1"]);
    let in_the_outage = take_image(&mut rack, "N1");
    rack.fault("n2", false);
    eventually(|| rack.order("repaired n2") == "done");
    eventually(|| rack.ask("why n2")["state"] == "live");
    eventually(|| rack.order("normalize BN") == "done");
    assert_eq!(rack.order("open N1"), "done");
    restart_on_disk_of(&mut rack, "N1", &in_the_outage);
    assert!(!rack.stderr("N1").contains("may have been lost"));
    eventually(|| rack.order("close N1") == "done");
}

/// All that a computer holds: its disk, and the watermark and the dossier in its switchgear's store. Nothing was latched.
pub struct Image {
    files: Vec<(PathBuf, Vec<u8>)>,
    watermark: [u8; 8],
    dossier: Vec<u8>,
}

impl Image {
    /// From a folder with a `disk`, a `watermark` and the bytes of a `dossier`, for the controller of another.
    pub fn read(kept: &Path, controller: &Path) -> Image {
        let file = |entry: fs::DirEntry| {
            (controller.join("disk").join(entry.file_name()), fs::read(entry.path()).unwrap())
        };
        let files = fs::read_dir(kept.join("disk")).unwrap().map(|entry| file(entry.unwrap())).collect();
        let (bytes, mut dossier) = (fs::read(kept.join("dossier")).unwrap(), vec![0; DOSSIER_SPAN]);
        let odd_edition = [&(bytes.len() as u64).to_le_bytes(), &bytes[..]].concat();
        dossier[0] = 1;
        dossier[(ODD_EDITION_AT - DOSSIER_AT) as usize..][..odd_edition.len()].copy_from_slice(&odd_edition);
        Image { files, watermark: fs::read(kept.join("watermark")).unwrap().try_into().unwrap(), dossier }
    }
}

const ODD_EDITION_AT: u64 = 1280 * 8;
const WATERMARK_AT: u64 = 20 * 8;

fn page(rack: &Rack, id: &str) -> fs::File {
    fs::File::options().read(true).write(true).open(rack.launch(id).switchgear).unwrap()
}

/// The page's words from the dossier's edition on. The commands among them are those of a dead controller.
const DOSSIER_AT: u64 = 36 * 8;
const DOSSIER_SPAN: usize = 16_384 - DOSSIER_AT as usize;

pub fn lose_dossier(rack: &Rack, id: &str) {
    page(rack, id).write_all_at(&[0; DOSSIER_SPAN], DOSSIER_AT).unwrap();
}

pub fn take_image(rack: &mut Rack, id: &str) -> Image {
    rack.kill(id);
    let image = image_of(rack, id);
    rack.start_all();
    image
}

pub fn image_of(rack: &Rack, id: &str) -> Image {
    let paths = fs::read_dir(rack.folder(id).join("disk")).unwrap().map(|entry| entry.unwrap().path());
    let files = paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect();
    let mut watermark = [0; 8];
    page(rack, id).read_exact_at(&mut watermark, WATERMARK_AT).unwrap();
    let mut dossier = vec![0; DOSSIER_SPAN];
    page(rack, id).read_exact_at(&mut dossier, DOSSIER_AT).unwrap();
    Image { files, watermark, dossier }
}

pub fn restore_disk_of(rack: &mut Rack, id: &str, image: &Image) {
    rack.kill(id);
    fs::remove_dir_all(rack.folder(id).join("disk")).unwrap();
    fs::create_dir(rack.folder(id).join("disk")).unwrap();
    image.files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
}

/// It leaves the latches as they are.
pub fn restore_store(rack: &Rack, id: &str, image: &Image) {
    page(rack, id).write_all_at(&image.watermark, WATERMARK_AT).unwrap();
    page(rack, id).write_all_at(&image.dossier, DOSSIER_AT).unwrap();
}

fn restore_image(rack: &mut Rack, id: &str, image: &Image) {
    restore_disk_of(rack, id, image);
    restore_store(rack, id, image);
    Side::BOTH.into_iter().for_each(|side| rack.set_latch(id, Command::SetHotLine(side, false)));
    (0..4).for_each(|number| rack.set_latch(id, Command::Release(number)));
    rack.set_latch(id, Command::SetAutomation(Automation::On));
}

#[test]
fn a_computer_that_is_restored_from_an_old_image_gets_its_hold_and_its_tag_back() {
    let mut rack = Rack::up();
    let image = take_image(&mut rack, "T");
    assert_eq!([rack.order("open T"), rack.order("tag n2 --at T")], ["done"; 2]);
    restore_image(&mut rack, "T", &image);
    rack.start_all();
    eventually(|| rack.ask("switch T")["held"] == true);
    eventually(|| rack.order("release T") == "done");
    assert_tag_binds_n2(&rack, "n1", lift_unknown);
}

#[test]
fn an_old_image_gets_its_mode_back_though_it_first_ran_alone_and_its_neighbour_has_restarted() {
    let mut rack = Rack::up();
    let image = take_image(&mut rack, "BN");
    protect(&rack, "automation off BN", &["N1"]);
    rack.kill("N1");
    restore_image(&mut rack, "BN", &image);
    rack.start("BN");
    rack.await_ready("BN");
    rack.restart("BN");
    rack.start_all();
    eventually(|| rack.ask("switch BN")["automation_off"] == true);
    assert_eq!(rack.ask("switch N1")["automation_off"], true);
}

#[test]
fn an_old_image_gets_its_tag_back_though_it_was_held_and_restarted_while_alone() {
    let mut rack = Rack::up();
    let image = take_image(&mut rack, "T");
    protect(&rack, "tag n2 --at T", &["BS"]);
    ["N1", "BS"].into_iter().for_each(|id| rack.kill(id));
    restore_image(&mut rack, "T", &image);
    rack.start("T");
    rack.await_ready("T");
    protect(&rack, "open T", &["T"]);
    rack.restart("T");
    rack.start_all();
    eventually(|| rack.ask("switch T")["sides"][0]["hot_line_tag"] == true);
    assert_eq!(rack.ask("switch T")["held"], true);
}

/// T's tag is kept by BS alone. T is restored from an image without it, and is held open while BS is down.
fn hold_an_old_image(is_n1_up: bool, disk: DiskFault) -> Rack {
    let mut rack = Rack::up();
    let image = take_image(&mut rack, "T");
    rack.kill("N1");
    assert_eq!(rack.order("tag n2 --at T"), "interrupted unreachable");
    await_notes(&rack, &["BS"]);
    rack.kill("BS");
    restore_image(&mut rack, "T", &image);
    rack.set_disk("T", disk);
    if is_n1_up {
        rack.start("N1");
    }
    rack.start("T");
    eventually(|| rack.ask("switch T")["held"] == false);
    rack.order("open T");
    assert_eq!(rack.ask("switch T")["held"], true);
    rack
}

#[test]
fn an_old_image_gets_its_tag_back_though_it_was_held_while_alone_and_could_not_write_its_disk() {
    let mut rack = hold_an_old_image(false, DiskFault { full: true, ..DiskFault::default() });
    rack.kill("T");
    rack.set_disk("T", DiskFault::default());
    rack.start_all();
    eventually(|| rack.ask("switch T")["sides"][0]["hot_line_tag"] == true);
}

#[test]
fn an_old_image_gets_its_tag_back_though_it_was_held_beside_another_neighbour_and_lost_its_disk() {
    let mut rack = hold_an_old_image(true, DiskFault::default());
    await_notes(&rack, &["N1"]);
    rack.kill("T");
    fs::remove_dir_all(rack.folder("T").join("disk")).unwrap();
    rack.start("T");
    await_word(&rack, "T", "N1");
    rack.start_all();
    eventually(|| rack.ask("switch T")["sides"][0]["hot_line_tag"] == true);
}

#[test]
fn a_neighbour_that_missed_a_lift_does_not_bring_the_tag_back_to_a_computer_that_never_had_it() {
    let mut rack = Rack::up();
    let image = take_image(&mut rack, "T");
    protect(&rack, "tag n2 --at T", &["BS"]);
    rack.kill("BS");
    assert_eq!(rack.order("untag n2"), "done");
    // N1 closes only on T's word, so they have heard each other by then.
    let exchange_word = |rack: &Rack| {
        assert_eq!(rack.order("open N1"), "done");
        eventually(|| rack.order("close N1") == "done");
    };
    exchange_word(&rack);
    restore_image(&mut rack, "T", &image);
    rack.start("T");
    rack.await_ready("T");
    exchange_word(&rack);
    rack.start_all();
    rack.fault("n1", true);
    eventually(|| rack.position("T") == "closed");
}

#[test]
fn a_tag_that_was_lifted_while_the_neighbours_were_down_is_not_hung_again() {
    let mut rack = Rack::up();
    protect(&rack, "tag n2 --at T", &["N1"]);
    ["N1", "BS"].into_iter().for_each(|id| rack.kill(id));
    assert_eq!(rack.order("untag n2 --at T"), "done");
    rack.kill("T");
    fs::remove_dir_all(rack.folder("T").join("disk")).unwrap();
    rack.start_all();
    rack.fault("n1", true);
    eventually(|| rack.position("T") == "closed");
}

#[test]
fn a_tag_binds_a_part_that_has_only_new_switches_round_it() {
    // X and Y cut n2m out of the middle of n2, and U ties it to s1.
    let mut file = split();
    file.sections[1].load_kw = 300.0;
    file.sections.push(Section::new("n2m", 100.0));
    file.switches[4].ends[1] = "n2m".into();
    file.switches.push(Switch::new("Y", ["n2m", "n2"], Kind::Switch, Position::Closed));
    file.switches.push(Switch::new("U", ["n2m", "s1"], Kind::Switch, Position::Open));
    let mut rack = Rack::install(file.clone());
    rack.provision(&two_feeders());
    rack.start_all();
    protect(&rack, "tag n2 --at N1", &["N1", "T"]);
    rack.provision(&file);
    ["N1", "T", "BN", "BS"].into_iter().for_each(|id| rack.kill(id));
    rack.start_all();

    let is_tagged = |rack: &Rack, section: &str| {
        let why = rack.ask(&format!("why {section}"));
        why["tagged_at"] != json!([]) || why["unconfirmed_at"] != json!([])
    };
    eventually(|| rack.ask("why n2m")["tagged_at"] == json!(["U", "X", "Y"]));
    assert!(is_tagged(&rack, "s1") && !is_tagged(&rack, "n1"));
    lift_unknown(&rack, "n2m");
    rack.restart("N1");
    assert!(!is_tagged(&rack, "n2m") && is_tagged(&rack, "n2a") && is_tagged(&rack, "n2"));
}

#[test]
fn a_tag_from_a_release_that_kept_no_note_binds_both_parts_of_a_section_that_is_split() {
    let mut rack = before_split();
    assert_eq!(rack.order("tag n2 --at T"), "done");
    for id in ["N1", "T", "BN", "BS"] {
        rack.kill(id);
        fs::remove_dir_all(rack.folder(id).join("disk")).unwrap();
        lose_dossier(&rack, id);
    }
    rack.provision(&split());
    rack.start_all();
    eventually(|| rack.ask("why n2a")["tagged_at"] == json!(["N1", "X"]));
    assert_eq!(rack.ask("why n1")["tagged_at"], json!([]));
}

#[test]
fn the_hold_of_a_tie_that_leaves_the_grid_or_gets_a_new_id_becomes_tags() {
    let mut file = two_feeders();
    file.switches.push(Switch::new("U", ["n2", "s1"], Kind::Switch, Position::Open));
    let mut rack = Rack::install(file.clone());
    let without = |id: &str| {
        let mut file = file.clone();
        file.switches.retain(|switch| switch.id != id);
        file
    };
    rack.provision(&without("U"));
    rack.start_all();
    protect(&rack, "open T", &["N1", "BS"]);
    ["N1", "T", "BN", "BS"].into_iter().for_each(|id| rack.kill(id));
    rack.provision(&without("T"));
    ["N1", "U", "BN", "BS"].into_iter().for_each(|id| rack.start(id));
    eventually(|| {
        rack.ask("why n2")["tagged_at"] == json!(["N1", "U"])
            && rack.ask("why s1")["tagged_at"] == json!(["BS", "U"])
    });
}

#[test]
fn switches_that_get_new_ids_together_with_all_their_neighbours_start_tagged_once() {
    let mut file = two_feeders();
    let mut rack = Rack::install(file.clone());
    // The fleet had other ids, so nobody is left to tell what stood there.
    file.switches.iter_mut().for_each(|switch| switch.id += "old");
    rack.provision_at(&file, |id| id.trim_end_matches("old"));
    let steps = rack.provision(&two_feeders());
    for id in ["BN", "N1", "T", "BS"] {
        rack.set_latch(id, Command::SetAutomation(Automation::Unset));
    }
    rack.start_all();
    for section in ["n1", "n2", "s1"] {
        eventually(|| {
            rack.ask(&format!("why {section}"))["tagged_at"].as_array().is_some_and(|at| at.len() == 2)
        });
    }
    assert!(steps.iter().any(|step| step["switch"] == "BN" && step["tags"] == json!(["n1"])));
    await_notes(&rack, &["BN"]);
    lift_unknown(&rack, "n1");
    rack.restart("BN");
    assert_eq!(rack.ask("switch BN")["sides"][1]["hot_line_tag"], false);

    // A later computer's tags go no further than its own sections.
    ["n2", "s1"].into_iter().for_each(|section| lift_unknown(&rack, section));
    replace_computers(&mut rack, &["BN"]);
    eventually(|| rack.ask("why n1")["tagged_at"] != json!([]));
    await_word(&rack, "BN", "N1");
    assert_eq!(rack.ask("switch N1")["sides"][1]["hot_line_tag"], false);
}

#[test]
fn switches_that_exchange_their_ids_tag_their_sections() {
    let mut rack = Rack::install(two_feeders());
    let mut file = two_feeders();
    (file.switches[1].id, file.switches[2].id) = ("T".into(), "N1".into());
    rack.provision(&file);
    rack.provision(&two_feeders());
    rack.start_all();
    assert_eq!(rack.ask("switch N1")["sides"][1]["hot_line_tag"], true);
    assert_eq!(rack.ask("switch BN")["sides"][1]["hot_line_tag"], true);
}

#[test]
fn a_section_that_loses_every_switch_round_it_is_tagged_once_by_those_that_bound_its_line_now() {
    // X, Y and Z cut n2 in four, and the tag hangs on a part that N1 and T never bordered.
    let mut file = two_feeders();
    file.sections.extend(["x", "y", "z"].map(|id| Section::new(id, 10.0)));
    file.switches[2].ends[0] = "z".into();
    for (id, ends) in [("X", ["n2", "x"]), ("Y", ["x", "y"]), ("Z", ["y", "z"])] {
        file.switches.push(Switch::new(id, ends, Kind::Switch, Position::Closed));
    }
    let mut rack = Rack::install(file.clone());
    rack.provision(&file);
    rack.start_all();
    assert_eq!(rack.order("tag y --at Y"), "done");
    let steps = rack.provision(&two_feeders());
    ["X", "Y", "Z"].into_iter().for_each(|id| rack.kill(id));
    ["N1", "T", "BN", "BS"].into_iter().for_each(|id| rack.restart(id));
    let tags = |rack: &Rack, id: &str| {
        let switch = rack.ask(&format!("switch {id}"));
        [0, 1].map(|side| switch["sides"][side]["hot_line_tag"] == true)
    };
    assert_eq!([tags(&rack, "N1"), tags(&rack, "T")], [[false, true], [true, false]]);
    assert!(steps.iter().any(|step| step["switch"] == "T" && step["tags"] == json!(["n2"])));
    await_notes(&rack, &["T"]);
    lift_unknown(&rack, "n2");
    rack.restart("T");
    assert_eq!(tags(&rack, "T"), [false; 2]);
}

#[test]
fn a_new_breaker_with_only_a_tie_below_it_does_not_take_the_other_feeders_setting() {
    let mut rack = Rack::up();
    assert_eq!([rack.order("automation on BS"), rack.order("automation advise BN")], ["done"; 2]);
    replace_computers(&mut rack, &["BS"]);
    eventually(|| {
        rack.ask("switch BS")["automation_off"] == false || rack.ask("switch BS")["advise_only"] == true
    });
    assert_eq!(rack.ask("switch BS")["advise_only"], false);
}

#[test]
fn an_id_that_goes_to_another_pole_has_the_sections_at_its_old_pole_tagged() {
    // The new switch in n2 takes the id T, and the tie is X from now on. The sections' names stay, or move up with the ids.
    for names in [["n2a", "n2", "s1"], ["n2", "s1", "n2a"]] {
        let rack = Rack::install(split());
        rack.provision(&two_feeders());
        let mut file = split();
        (file.switches[4].id, file.switches[2].id) = ("T".into(), "X".into());
        let ids = file.sections.iter_mut().map(|section| &mut section.id);
        for name in ids.chain(file.switches.iter_mut().flat_map(|switch| &mut switch.ends)) {
            if let Some(place) = ["n2a", "n2", "s1"].iter().position(|old| old == name) {
                *name = names[place].into();
            }
        }
        let steps = rack.provision_at(&file, |id| match id {
            "T" => "X",
            "X" => "T",
            id => id,
        });
        let tags = |id: &str| &steps.iter().find(|step| step["switch"] == id).unwrap()["tags"];
        assert_eq!(*tags("X"), json!(names[1..]));
        assert_eq!(*tags("T"), json!(names[..2]));
    }
}

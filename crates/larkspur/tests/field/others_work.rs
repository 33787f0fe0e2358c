//! A job energizes nothing that somebody else switched off, and is done only once nothing of its own is left.

use crate::keys::says;
use crate::lost_latches::{Image, image_of, lose_dossier, restore_disk_of, restore_store, take_image};
use crate::planned_work::done;
use crate::rack::{Rack, eventually};
use larkspur_grid::Position::Closed;
use larkspur_grid::{Grid, Holder, Key, Side};
use larkspur_lab::Strike;
use larkspur_mesh::Order;
use larkspur_node::port::DiskFault;
use larkspur_operator::inquiry::Console;
use larkspur_operator::inquiry::work::{Job, Leeway};
use larkspur_operator::{Answer, Client, FirstAsked, Happening, Request, Roster, What, Why};
use serde_json::{Value, json};
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

/// North -BN- n1 -N1- n2 -N2- n3 -N3- n4 -T- s2 -S1- s1 -BS- South, and n2 -U- w1 -BW- West. Each section draws 500 kW.
fn grid() -> Value {
    let ends =
        "BN North n1, N1 n1 n2, N2 n2 n3, N3 n3 n4, T n4 s2, S1 s1 s2, BS South s1, U n2 w1, BW West w1";
    let switch = |row: &str| {
        let [id, a, b] = Vec::from_iter(row.split(' ')).try_into().unwrap();
        let (kind, normal) = match id {
            "T" | "U" => ("switch", "open"),
            _ if id.starts_with('B') => ("breaker", "closed"),
            _ => ("switch", "closed"),
        };
        json!({"id": id, "ends": [a, b], "kind": kind, "normal": normal, "operate_ms": 100, "rating_kw": 4000})
    };
    json!({
        "sources": (["North", "South", "West"].map(|id| json!({"id": id}))),
        "sections": (["n1", "n2", "n3", "n4", "s1", "s2", "w1"].map(|id| json!({"id": id, "load_kw": 500}))),
        "switches": Vec::from_iter(ends.split(", ").map(switch)),
    })
}

fn with(mut grid: Value, id: &str, field: &str, value: Value) -> Value {
    let list = if id.starts_with(char::is_uppercase) { "switches" } else { "sections" };
    grid[list].as_array_mut().unwrap().iter_mut().find(|it| it["id"] == id).unwrap()[field] = value;
    grid
}

fn up(grid: Value) -> Rack {
    let file = Grid::from_json(&grid.to_string()).unwrap().into_file();
    let mut rack = Rack::install(file.clone());
    rack.provision(&file);
    rack.start_all();
    rack
}

/// Each must be done.
#[track_caller]
fn give(rack: &Rack, commands: &str) {
    for command in commands.split("; ") {
        let answer = rack.ask(command);
        assert_eq!(answer["done"], true, "{command}: {answer:#}");
    }
}

/// The job is not done, closes nothing, and says these words.
#[track_caller]
fn feeds_nothing(rack: &Rack, job: &str, words: &str) {
    rack.commands();
    let (status, said) = rack.larkspur(&format!("ask fleet {job}"));
    assert!(rack.commands().iter().all(|&(_, to)| to != Closed), "{said}");
    assert!(status == 1 && said.contains(words), "{said}");
}

#[track_caller]
fn leaves_held(rack: &Rack, job: &str, switch: &str) {
    let (status, said) = rack.larkspur(&format!("ask fleet {job}"));
    let stands = rack.ask(&format!("switch {switch}"));
    assert!(status == 1 && stands["held"] == true && stands["position"] == "open", "{said}");
}

const SHUTOFF: &str = "isolate n1 --holder Fire --drop --avoid T --avoid U";

#[test]
fn a_tag_beside_a_hold_lets_no_return_feed_its_line() {
    let rack = up(grid());
    give(&rack, "open N1; isolate n1 --holder Ana; isolate n4 --holder Bo");
    feeds_nothing(&rack, "return n4 --holder Bo", "N1 is held open");
}

#[test]
fn a_hold_whose_controller_misses_the_survey_keeps_its_line_dark() {
    let rack = up(grid());
    give(&rack, "open N1; isolate n4 --holder Bo");
    rack.signal("N1", "STOP");
    let wake = format!("sleep 2.6; kill -CONT {}", rack.running["N1"].id());
    let mut waker = Command::new("sh").args(["-c", &wake]).spawn().unwrap();
    feeds_nothing(&rack, "return n4 --holder Bo", "N1");
    waker.wait().unwrap();
}

#[test]
fn load_that_a_shutoff_dropped_stays_dark_through_other_crews_returns() {
    let rack = up(grid());
    give(&rack, SHUTOFF);
    give(&rack, "isolate n4 --holder Bo; isolate n3 --holder Ana");
    feeds_nothing(&rack, "return n4 --holder Bo", "n4 stays dark");
    feeds_nothing(&rack, "return n3 --holder Ana", "the work of \"Fire\" on n1");
    give(&rack, "return n1 --holder Fire");
    eventually(|| {
        ["n3 --holder Ana", "n4 --holder Bo"].map(|it| rack.ask(&format!("return {it}"))["done"] == true)
            == [true; 2]
    });
}

#[test]
fn a_return_feeds_no_more_of_a_shutoffs_load_than_a_plain_close_has() {
    let rack = up(grid());
    give(&rack, SHUTOFF);
    give(&rack, "isolate n3 --holder Ana; close U");
    feeds_nothing(&rack, "return n3 --holder Ana", "the work of \"Fire\" on n1");
    give(&rack, "return n1 --holder Fire; return n3 --holder Ana");
}

#[test]
fn nor_does_it_if_the_shutoff_dropped_that_load_at_a_tie_and_controllers_have_restarted() {
    let mut rack = up(with(grid(), "U", "ends", json!(["n4", "w1"])));
    give(&rack, "transfer N1 T; open N1; isolate s2 --holder Fire --drop --avoid U");
    give(&rack, "isolate n3 --holder Ana --drop; close U");
    feeds_nothing(&rack, "return n3 --holder Ana", "the work of \"Fire\" on s2");
    ["N3", "N2", "T"].into_iter().for_each(|id| rack.restart(id));
    feeds_nothing(&rack, "return n3 --holder Ana", "the work of \"Fire\" on s2");
}

#[test]
fn a_hold_that_darkened_nothing_keeps_no_return_from_finishing() {
    give(&up(grid()), "unload BN --avoid T; isolate n3 n4 --holder Ana; return n3 n4 --holder Ana");
}

#[test]
fn a_return_before_the_supply_is_back_keeps_the_hold_that_it_will_need() {
    let rack = up(grid());
    give(&rack, "automation off BN --holder Fire");
    let supply = |on| rack.strike(Strike::Supply { source: 0, on });
    supply(false);
    eventually(|| rack.ask("why n3")["reason"] == "held_open");
    sleep(Duration::from_secs(3));
    give(&rack, "isolate n3 --holder Ana --drop");
    feeds_nothing(&rack, "return n3 --holder Ana", "n3 stays dark");
    supply(true);
    eventually(|| rack.ask("return n3 --holder Ana")["done"] == true);
}

#[test]
fn a_return_is_not_done_while_its_cut_of_cold_load_stands() {
    let mut grid = with(grid(), "BN", "rating_kw", 2400.into());
    grid["cold_load"] = json!({"after_ms": 500, "factor": 1.5, "for_ms": 600_000});
    let mut rack = up(grid);
    give(&rack, SHUTOFF);
    eventually(|| rack.larkspur("ask fleet return n1 --holder Fire --dry-run").1.contains("open N3"));
    leaves_held(&rack, "return n1 --holder Fire", "N3");
    give(&rack, "tag n3 --holder Bo");
    feeds_nothing(&rack, "return n1 --holder Fire", "n4 stays dark");
    give(&rack, "untag n3 --holder Bo");
    rack.kill("N3");
    feeds_nothing(&rack, "return n1 --holder Fire", "stay held for this work, or may: N3");
}

#[test]
fn a_return_that_leaves_anothers_tag_names_the_load_that_stays_dark() {
    let rack = up(grid());
    give(&rack, SHUTOFF);
    give(&rack, "tag n1 --holder Bo");
    assert_eq!(
        done(&rack, "return n1 --holder Fire")["sheet"]["stays_dark"]["sections"],
        json!(["n2", "n3", "n4"])
    );
}

#[test]
fn a_return_ends_neither_holds_by_hand_nor_another_holders() {
    let rack = up(grid());
    give(&rack, "open S1; open T; tag s2 --holder Ana");
    feeds_nothing(&rack, "return s2 --holder Ana", "S1 stays held");
    give(&rack, "isolate n1 --holder Ana; untag n1 --holder Ana");
    feeds_nothing(&rack, "return n1 --holder Bo", "the work of \"Ana\" on n1");
}

#[test]
fn a_second_holder_of_a_section_does_not_end_the_first_ones_holds() {
    let rack = up(grid());
    give(&rack, SHUTOFF);
    give(&rack, "untag n1 --holder Fire");
    for second in ["tag n1 --holder Bo", "isolate n1 --holder Bo --drop"] {
        give(&rack, second);
        feeds_nothing(&rack, "return n1 --holder Bo", "the work of \"Fire\" on n1");
    }
    give(&rack, "tag n1 --holder Cy; return n1 --holder Fire; return n1 --holder Cy");
    assert_eq!(["BN", "N1"].map(|id| rack.position(id)), ["closed"; 2]);
}

#[test]
fn a_hold_whose_open_was_never_logged_outlasts_a_return() {
    let mut rack = up(grid());
    give(&rack, SHUTOFF);
    rack.set_disk("N1", DiskFault { full: true, ..DiskFault::default() });
    give(&rack, "open N1");
    rack.kill("N1");
    rack.set_disk("N1", DiskFault::default());
    rack.start_all();
    leaves_held(&rack, "return n1 --holder Fire", "N1");
}

#[test]
fn a_handle_refuses_a_return_though_the_next_section_is_faulted() {
    let rack = up(grid());
    give(&rack, "isolate n1 --holder Ana");
    rack.pull_handle("N1");
    rack.fault("n2", true);
    eventually(|| rack.ask("why n2")["state"] == "faulted");
    rack.commands();
    says(&rack, "ask fleet return n1 --holder Ana", 1, "handle of N1");
    assert!(!rack.commands().contains(&("BN", Closed)));
}

#[test]
fn a_hold_that_a_job_sets_is_newer_than_an_order_from_before_that_step() {
    let rack = up(grid());
    let desk = || Console::open(&rack.fleet(), Duration::from_secs(35)).unwrap().dated(FirstAsked::now());
    let (mut first, job) = (desk(), Job::Unload { names: vec!["N3".into()], leeway: Leeway::default() });
    let grid = first.read_grid().unwrap();
    let sheet = first.dry_run(&grid, &job).unwrap().sheet;
    sleep(Duration::from_millis(500));
    let mut second = desk();
    assert!(first.carry_out(&grid, &job, sheet).unwrap().done);
    let contact = second.contact(Some("N3")).unwrap();
    assert!(!second.order(&contact, Client::fresh_order_id(), Order::Release).unwrap().done);
    assert_eq!(rack.ask("switch N3")["held"], true);
}

#[test]
fn no_hold_is_left_once_every_return_is_done() {
    let rack = up(grid());
    give(&rack, "isolate n4 --holder Ana; isolate s1 --holder Bo --drop");
    let mut jobs = vec!["return n4 --holder Ana", "return s1 --holder Bo"];
    eventually(|| {
        jobs.retain(|job| rack.ask(job)["done"] != true);
        jobs.is_empty()
    });
    assert_eq!(rack.ask("switch T")["held"], false);
}

#[test]
fn a_return_that_has_no_room_for_load_that_it_dropped_is_not_done() {
    let grid = with(grid(), "BS", "rating_kw", 1600.into());
    let rack = up(with(with(grid, "U", "ends", json!(["s1", "w1"])), "BW", "rating_kw", 500.into()));
    give(&rack, "transfer N3 T; open N3; isolate s2 --holder Ana --drop; unload BW");
    says(&rack, "ask fleet return s2 --holder Ana", 1, "n4 stays dark");
    give(&rack, "release BW; return s2 --holder Ana");
    assert_eq!(rack.position("T"), "closed");
}

#[test]
fn an_isolate_in_a_dead_time_strands_no_load() {
    let rack = up(with(grid(), "BN", "reclose_ms", json!([8000])));
    rack.strike(Strike::TemporaryFault { section: 0, trips: 1 });
    eventually(|| rack.position("BN") == "open");
    let report = rack.ask("isolate n2 --holder Ana");
    assert!(report["done"] == false || rack.position("T") == "closed", "{report:#}");
    eventually(|| rack.ask("why n4")["state"] == "live");
}

#[test]
fn load_is_split_between_ties_that_are_rated_in_amperes_or_kva() {
    for (field, [small, large]) in [("rating_amps", [30, 55]), ("rating_kva", [600, 1100])] {
        let rack = up(with(with(grid(), "U", field, small.into()), "T", field, large.into()));
        done(&rack, "isolate n1 --holder Ana");
        assert_eq!(["U", "N2", "T"].map(|id| rack.position(id)), ["closed", "open", "closed"]);
    }
}

#[test]
fn line_that_may_export_more_than_it_may_import_is_put_back() {
    let grid = with(with(grid(), "BW", "rating_kw", 2000.into()), "BW", "export_kw", 4000.into());
    give(&up(with(grid, "w1", "der_kw", 2500.into())), "isolate w1 --holder Ana; return w1 --holder Ana");
}

#[test]
fn dropped_load_that_does_not_fit_cold_comes_back_in_parts() {
    let mut grid = with(grid(), "BN", "rating_kw", 2600.into());
    grid["cold_load"] = json!({"after_ms": 1000, "factor": 1.5, "for_ms": 3000});
    let rack = up(grid);
    give(&rack, SHUTOFF);
    sleep(Duration::from_secs(2));
    eventually(|| rack.ask("return n1 --holder Fire")["done"] == true);
    assert_eq!(["BN", "N1", "N2", "N3"].map(|id| rack.position(id)), ["closed"; 4]);
}

#[test]
fn a_share_that_an_old_store_lacks_is_shown_by_the_controllers_disk_alone() {
    let mut rack = up(grid());
    give(&rack, SHUTOFF);
    ["BN", "N2", "U"].into_iter().for_each(|id| rack.kill(id));
    let note = || std::fs::read(rack.folder("N1").join("disk/guards.log")).unwrap();
    sleep(Duration::from_secs(1));
    let (image, before) = (image_of(&rack, "N1"), note());
    give(&rack, "open N1");
    eventually(|| note() != before);
    rack.kill("N1");
    restore_store(&rack, "N1", &image);
    rack.start_all();
    leaves_held(&rack, "return n1 --holder Fire", "N1");
}

#[test]
fn a_share_that_an_old_computer_lacks_is_shown_by_its_neighbours_alone() {
    let mut rack = up(grid());
    give(&rack, SHUTOFF);
    let image = take_image(&mut rack, "N1");
    // The tag is done only once the neighbours have heard all that N1 had to say by then.
    give(&rack, "open N1; tag n2 --holder Bo --at N1; untag n2 --holder Bo");
    restore_disk_of(&mut rack, "N1", &image);
    restore_store(&rack, "N1", &image);
    rack.start_all();
    leaves_held(&rack, "return n1 --holder Fire", "N1");
}

/// The files are those that release 0.8.0 left after `isolate n1 --holder Ana --ref WO-7`.
#[test]
fn work_that_release_0_8_0_began_opens_whole_and_counts_as_held_by_hand() {
    let mut rack = Rack::up();
    give(&rack, "transfer N1 T; open N1; open BN; tag n1 --holder Bo --at BN");
    ["BS", "T"].into_iter().for_each(|id| rack.kill(id));
    for id in ["BN", "N1"] {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/field/work-of-0.8.0").join(id);
        let image = Image::read(&folder, &rack.folder(id));
        restore_disk_of(&mut rack, id, &image);
        restore_store(&rack, id, &image);
    }
    ["BS", "T"].into_iter().for_each(|id| std::fs::remove_dir_all(rack.folder(id).join("disk")).unwrap());
    ["BS", "T"].into_iter().for_each(|id| lose_dossier(&rack, id));
    rack.start_all();
    assert_eq!(["BN", "N1"].map(|id| rack.stderr(id)), ["", ""]);
    let tags = rack.ask("tags")["tags"].take();
    assert_eq!(
        [&tags[0]["holder"], &tags[0]["reference"], &tags[1]],
        [&json!("Ana"), &json!("WO-7"), &Value::Null]
    );
    let roster = Roster::read(&rack.fleet()).unwrap();
    let mut client = Client::new(roster.contacts(), Duration::from_secs(30)).unwrap();
    let tag = Order::TagOf(Side::B, true, Holder::Named(Key::of("Ana")));
    for (id, given) in [("BN", [Order::Open, tag]), ("N1", [Order::Transfer(Key::of("T")), Order::Open])] {
        let mut ask = |request| client.ask_all(&[roster.find(id).unwrap()], request).remove(0).unwrap();
        let Answer::Annals(annals) = ask(Request::Annals { since_us: 0, number: 1 }) else { panic!() };
        let moves = annals.operations.iter().filter(|it| matches!(it.why, Why::Moved(..)));
        assert_eq!((moves.count(), annals.troubles), (1, vec![]), "{id}");
        let ordered = |it: &Happening| {
            if let What::Ordered { id, order, .. } = it.what { Some((id, order)) } else { None }
        };
        let (ids, orders): (Vec<_>, Vec<_>) = annals.happenings.iter().filter_map(ordered).unzip();
        assert_eq!(orders, given);
        assert!(ids.into_iter().all(|it| matches!(ask(Request::Canvass(it)), Answer::Canvass(_, Some(_)))));
    }
    feeds_nothing(&rack, "return n1 --holder Ana", "BN stays held");
    give(&rack, "release BN; release N1; normalize BN");
}

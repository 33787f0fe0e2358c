//! Orders and questions about a section, which any of several controllers may know of.

use crate::rack::{Rack, eventually};
use larkspur_grid::Side;
use larkspur_lab::{Sensor, Strike};
use larkspur_node::port::DiskFault;
use larkspur_operator::inquiry::Testimony;
use larkspur_operator::{Client, Roster};
use serde_json::json;
use std::time::Duration;

#[test]
fn a_repeated_untag_leaves_a_later_tag_at_another_controller() {
    let rack = Rack::up();
    for order in ["tag n2 --at N1", "untag n2 --id 7", "tag n2 --at T", "untag n2 --id 7"] {
        assert_eq!(rack.order(order), "done", "{order}");
    }
    assert_eq!(rack.ask("why n2")["tagged_at"], json!(["T"]));
}

#[test]
fn a_repair_report_is_remembered_by_the_whole_boundary_and_waits_for_no_dead_controller() {
    let mut rack = Rack::up();
    assert_eq!(rack.order("repaired n2 --id 7"), "done");
    rack.fault("n2", true);
    eventually(|| rack.ask("why n2")["state"] == "faulted");
    rack.kill("N1");
    // With this patience, a client that waited for N1 would outlast the test's own.
    let began = std::time::Instant::now();
    assert_eq!(rack.larkspur("ask fleet repaired n2 --id 7 --wait-ms 60000").0, 0);
    assert!(began.elapsed() < Duration::from_secs(60));
    let taken = |report: &&_| matches!(report, larkspur_node::events::Report::Taken(..));
    assert_eq!(rack.reports("T").iter().filter(taken).count(), 1);
    assert_eq!(rack.order("open T --id 7"), "refused unsafe");
}

#[test]
fn from_one_controllers_folder_the_rest_of_the_boundary_is_not_taken_for_untagged() {
    let rack = Rack::up();
    assert_eq!(rack.order("tag n2 --at T"), "done");
    let (_, why) = rack.larkspur("ask fleet/controllers/N1 why n2 --wait-ms 30000");
    assert!(why.contains("Not asked") && why.ends_with("T.\n"), "{why}");
    let (status, untag) = rack.larkspur("ask fleet/controllers/N1 untag n2 --wait-ms 30000");
    assert!(status == 2 && untag.contains("may hold a tag"), "{untag}");
}

#[test]
fn from_one_controllers_folder_agree_blames_nobody() {
    let (status, text) = Rack::up().larkspur("ask fleet/controllers/N1 agree --wait-ms 30000");
    assert!(status == 2 && text.contains("not within reach"), "{text}");
}

#[test]
fn after_a_restart_an_unconfirmed_tag_is_shown_as_such_and_one_that_was_done_is_not() {
    let mut rack = Rack::up();
    assert_eq!(rack.order("tag n1 --at N1"), "done");
    rack.kill("T");
    assert_eq!(rack.order("tag n2 --at N1"), "interrupted unreachable");
    eventually(|| rack.ask("switch N1")["sides"][1]["hot_line_tag"] == true);
    rack.kill("BN");
    rack.restart("N1");
    let why =
        |section: &str| rack.larkspur(&format!("ask fleet/controllers/N1 why {section} --wait-ms 30000")).1;
    assert!(
        why("n2").contains("at N1 is NOT CONFIRMED") && !why("n2").contains("hangs on it at"),
        "{}",
        why("n2")
    );
    assert!(why("n1").contains("hangs on it at N1"), "{}", why("n1"));
}

#[test]
fn why_reads_again_after_it_has_waited_for_a_dead_controller() {
    let mut rack = Rack::up();
    assert_eq!(rack.order("open BN"), "done");
    rack.kill("T");
    let mut why = std::process::Command::new(env!("CARGO_BIN_EXE_larkspur"));
    why.arg("ask").arg(rack.fleet()).args(["why", "n2", "--wait-ms", "5000"]);
    let why = why.stdout(std::process::Stdio::piped()).spawn().unwrap();
    std::thread::sleep(Duration::from_millis(500));
    rack.strike(Strike::VoltageSensor {
        switch: rack.index("N1"),
        side: Side::B,
        health: Sensor::Failed { known: true },
    });
    rack.strike(Strike::VoltageSensor {
        switch: rack.index("N1"),
        side: Side::A,
        health: Sensor::Failed { known: true },
    });
    let text = String::from_utf8(why.wait_with_output().unwrap().stdout).unwrap();
    assert!(text.contains("unknown state"), "{text}");
}

#[test]
fn any_voltage_beats_none_and_no_tag_needs_every_member() {
    let rack = Rack::up();
    let roster = Roster::read(&rack.fleet()).unwrap();
    let mut client = Client::new(roster.contacts(), Duration::from_secs(30)).unwrap();
    let [n1, mut tie] = ["N1", "T"].map(|id| client.status(roster.find(id).unwrap()).unwrap());
    tie.reading.sides[Side::A].live = false;
    let whole = Testimony::new("n2", [("N1", Some(&n1)), ("T", Some(&tie))]);
    assert_eq!((whole.live(), whole.faulted(), whole.tagged()), (Some(true), Some(false), Some(false)));
    let part = Testimony::new("n2", [("N1", None), ("T", Some(&tie))]);
    assert_eq!((part.live(), part.faulted(), part.tagged()), (Some(false), None, None));
}

#[test]
fn a_report_with_a_given_id_is_not_sent_while_a_member_that_may_know_it_is_unheard() {
    let mut rack = Rack::up();
    assert_eq!(rack.order("repaired n2 --id 7 --at N1"), "done");
    rack.kill("N1");
    let (status, text) = rack.larkspur("ask fleet repaired n2 --id 7");
    assert!(status == 2 && text.contains("nothing was sent"), "{text}");
    assert_eq!(rack.order("repaired n2"), "done");
}

#[test]
fn a_repeated_tag_waits_for_the_slow_member_that_took_it() {
    let rack = Rack::up();
    assert_eq!([rack.order("tag n2 --id 7"), rack.order("untag n2")], ["done"; 2]);
    rack.signal("N1", "STOP");
    let mut repeat = std::process::Command::new(env!("CARGO_BIN_EXE_larkspur"));
    let repeat = repeat.arg("ask").arg(rack.fleet()).args(["tag", "n2", "--id", "7"]);
    let repeat = repeat.stdout(std::process::Stdio::piped()).spawn().unwrap();
    std::thread::sleep(Duration::from_millis(500));
    rack.signal("N1", "CONT");
    let answer = String::from_utf8(repeat.wait_with_output().unwrap().stdout).unwrap();
    assert!(answer.starts_with("N1: ") && answer.contains("was done when it was first given"), "{answer}");
}

#[test]
fn an_untag_gives_the_answer_of_a_member_that_was_tagged_after_its_canvass() {
    let rack = Rack::up();
    // The untag hears N1 with no tag and waits for T. Then N1 is slow to answer it, and T is not.
    rack.signal("T", "STOP");
    let mut untag = std::process::Command::new(env!("CARGO_BIN_EXE_larkspur"));
    let untag = untag.arg("ask").arg(rack.fleet()).args(["untag", "n2", "--wait-ms", "60000"]);
    let untag = untag.stdout(std::process::Stdio::piped()).spawn().unwrap();
    std::thread::sleep(Duration::from_secs(2));
    rack.order("tag n2 --at N1");
    rack.set_disk("N1", DiskFault { delay: Duration::from_secs(2), ..DiskFault::default() });
    rack.signal("T", "CONT");
    let said = String::from_utf8(untag.wait_with_output().unwrap().stdout).unwrap();
    assert!(said.starts_with("N1: refused (held_open)"), "{said}");
}

#[test]
fn untag_waits_for_no_disk_of_a_member_without_a_tag() {
    let rack = Rack::up();
    assert_eq!(rack.order("tag n2 --at N1"), "done");
    rack.set_disk("T", DiskFault { delay: Duration::from_secs(600), ..DiskFault::default() });
    assert_eq!(rack.order("untag n2"), "done");
}

#[test]
fn on_a_slow_disk_a_tag_is_not_told_done_before_its_id_is_logged() {
    let rack = Rack::up();
    rack.set_disk("N1", DiskFault { delay: Duration::from_secs(2), ..DiskFault::default() });
    let began = std::time::Instant::now();
    assert_eq!(rack.order("tag n2 --at N1"), "done");
    assert!(began.elapsed() >= Duration::from_secs(2));
}

//! An order acts once, and its repeat tells what came of it, though its controller has died or could not log it.

use crate::rack::{Rack, eventually};
use larkspur_mesh::OrderId;
use larkspur_node::port::DiskFault;
use larkspur_operator::{FirstAsked, GivenId};
use serde_json::json;
use std::fs;
use std::time::Duration;

const FULL: DiskFault = DiskFault { full: true, delay: Duration::ZERO };

fn restart_with_room(rack: &mut Rack, id: &str) {
    rack.kill(id);
    rack.set_disk(id, DiskFault::default());
    rack.start_all();
}

#[test]
fn an_open_and_a_tag_that_a_full_disk_could_not_log_do_not_act_again_after_a_restart() {
    let mut rack = Rack::up();
    rack.set_disk("N1", FULL);
    eventually(|| rack.order("release N1") == "refused switch_failed");
    assert_eq!(rack.order("open N1 --id 1"), "interrupted unreachable");
    // It is done only once T has heard all that N1 had to say by then.
    assert_eq!(rack.order("tag n2 --at N1 --id 2"), "done");
    restart_with_room(&mut rack, "N1");
    assert_eq!([rack.order("untag n2"), rack.order("close N1")], ["done"; 2]);

    for _ in 0..2 {
        assert_eq!([rack.order("open N1 --id 1"), rack.order("tag n2 --at N1 --id 2")], ["interrupted"; 2]);
        assert_eq!(rack.position("N1"), "closed");
        assert_eq!(rack.ask("why n2")["tagged_at"], json!([]));
        ["N1", "T", "BN"].into_iter().for_each(|id| rack.kill(id));
        rack.start_all();
    }
}

#[test]
fn a_repeated_tag_hangs_nothing_while_the_controller_that_took_it_is_down() {
    let mut rack = Rack::up();
    assert_eq!(rack.ask("tag n2 --id 7")["orders"][0]["by"], "N1");
    assert_eq!(rack.order("untag n2"), "done");
    rack.kill("N1");
    assert_eq!(rack.order("tag n2 --id 7"), "interrupted unreachable");
    assert_eq!(rack.ask("switch T")["sides"][0]["hot_line_tag"], false);
    assert_eq!(rack.order("open T --id 7"), "done");
}

#[test]
fn the_repeat_of_a_tag_is_not_done_on_the_word_of_a_switch_that_missed_its_lift() {
    let mut rack = Rack::up();
    assert_eq!(rack.ask("tag n2 --id 7")["orders"][0]["by"], "N1");
    assert_eq!(rack.order("untag n2 --at N1"), "done");
    rack.kill("N1");
    assert_eq!(rack.order("tag n2 --id 7"), "interrupted unreachable");
}

/// Gives an order while the controller is frozen, and returns the command that the error says to repeat it with.
fn order_unheard(rack: &mut Rack, id: &str, order: &str) -> String {
    rack.signal(id, "STOP");
    let (status, error) = rack.larkspur(&format!("ask fleet {order} --wait-ms 100"));
    assert_eq!(status, 2);
    rack.signal(id, "CONT");
    let words = error.split_whitespace().skip_while(|&word| word != "--id");
    format!("{order} {}", Vec::from_iter(words).join(" "))
}

#[test]
fn a_repeat_that_no_controller_knows_ends_nothing_newer_than_its_first_asking() {
    let mut rack = Rack::up();
    let (close, untag) =
        (order_unheard(&mut rack, "N1", "close N1"), order_unheard(&mut rack, "T", "untag n2 --at T"));
    assert_eq!([rack.order("open N1"), rack.order("tag n2 --at T")], ["done"; 2]);
    assert_eq!(rack.order(&untag), "refused held_open");
    assert_eq!(rack.order("untag n2"), "done");
    assert_eq!(rack.order(&close), "refused held_open");
    // This is from before the machine was started, and its order's id is 5.
    assert_eq!(rack.order("release N1 --id 100000000000000000000005"), "interrupted unreachable");
    assert_eq!(rack.ask("switch N1")["held"], true);
}

#[test]
fn a_repeat_from_before_a_start_moves_nothing_and_a_new_order_waits_for_that_start() {
    let mut rack = Rack::up();
    let (open, normalize) =
        (order_unheard(&mut rack, "T", "open T"), order_unheard(&mut rack, "BN", "normalize BN"));
    ["T", "BN"].into_iter().for_each(|id| rack.restart(id));
    assert_eq!([rack.order(&normalize), rack.order(&open)], ["interrupted unreachable"; 2]);
    assert_eq!([&rack.ask("switch T")["held"], &rack.ask("open T")["done"]], [false, true]);
    rack.kill("N1");
    let mut release = std::process::Command::new(env!("CARGO_BIN_EXE_larkspur"));
    let release = release.arg("ask").arg(rack.fleet()).args(["release", "N1", "--wait-ms", "60000"]);
    let release = release.stdout(std::process::Stdio::piped()).spawn().unwrap();
    std::thread::sleep(Duration::from_millis(500));
    rack.start_all();
    assert_eq!(String::from_utf8(release.wait_with_output().unwrap().stdout).unwrap(), "N1: done.\n");
}

#[test]
fn a_repeated_setting_that_no_controller_knows_ends_no_later_one() {
    let mut rack = Rack::up();
    for (first, later) in [("advise", "off"), ("off", "advise")] {
        let repeat = order_unheard(&mut rack, "BN", &format!("automation {first} BN"));
        assert_eq!(rack.order(&format!("automation {later} BN")), "done");
        assert_eq!(rack.order(&repeat), "refused held_open");
    }
}

#[test]
fn a_setting_that_a_repeat_has_made_is_newer_than_an_order_asked_in_between() {
    let rack = Rack::up();
    let [off, on] = [("off", 1), ("on", 2)].map(|(mode, id)| {
        std::thread::sleep(Duration::from_secs(1));
        let asked = Some(FirstAsked::now());
        format!("automation {mode} BN --id {}", GivenId { id: OrderId(id), asked })
    });
    std::thread::sleep(Duration::from_millis(200));
    assert_eq!(rack.order(&off), "done");
    // If the setting bore its order's date, this would end it.
    assert_eq!(rack.order(&on), "refused held_open");
    assert_eq!(rack.ask("switch BN")["automation_off"], true);
}

#[test]
fn a_repeat_that_no_controller_knows_sets_its_protection() {
    let mut rack = Rack::up();
    let open = order_unheard(&mut rack, "N1", "open N1");
    assert_eq!(rack.order(&open), "done");
    assert_eq!(rack.ask("switch N1")["held"], true);
}

#[test]
fn a_hold_that_a_repeat_has_set_is_newer_than_a_close_asked_in_between() {
    let mut rack = Rack::up();
    let (open, close) =
        (order_unheard(&mut rack, "N1", "open N1"), order_unheard(&mut rack, "N1", "close N1"));
    assert_eq!([rack.order(&open), rack.order(&close)], ["done", "refused held_open"]);
}

#[test]
fn the_repeat_of_a_lifted_tag_does_not_hang_it_at_a_switch_that_was_down() {
    let mut rack = Rack::up();
    let id = GivenId { id: OrderId(7), asked: Some(FirstAsked::now()) };
    let tag = format!("tag n1 --holder Ana --id {id}");
    assert_eq!(rack.order(&format!("{tag} --at BN")), "done");
    assert_eq!(rack.order("untag n1 --holder Ana"), "done");
    rack.kill("N1");
    rack.start_all();
    rack.kill("BN");
    assert_eq!(rack.order(&tag), "interrupted unreachable");
    assert_eq!(rack.ask("why n1")["tags"], serde_json::json!([]));
}

/// Leaves its log as a kill does that comes between acting on its second order and answering it.
fn restart_without_the_second_answer(rack: &mut Rack, id: &str) {
    const SLOT_BYTES: usize = 128;
    rack.kill(id);
    let disk = rack.folder(id).join("disk");
    let mut log = fs::read(disk.join("orders.log")).unwrap();
    log[3 * SLOT_BYTES..].fill(0);
    fs::write(disk.join("orders.log"), log).unwrap();
    fs::remove_file(disk.join("orders.last")).unwrap();
    rack.start_all();
}

#[test]
fn a_close_or_a_release_that_had_acted_before_a_kill_is_told_as_done() {
    let mut rack = Rack::up();
    for (id, order) in [("N1", "close N1 --id 2"), ("T", "release T --id 2")] {
        assert_eq!([rack.order(&format!("open {id}")), rack.order(order)], ["done"; 2]);
        restart_without_the_second_answer(&mut rack, id);
        assert_eq!(rack.order(order), "done");
        assert_eq!([rack.order(&format!("open {id}")), rack.order(order)], ["done"; 2]);
        assert_eq!(rack.ask(&format!("switch {id}"))["held"], true);
    }
}

#[test]
fn the_repeat_of_a_protection_is_done_only_while_it_stands_whatever_the_log_of_orders_has() {
    let mut rack = Rack::up();
    let guards = ["open BN --id 1", "tag n1 --at BN --id 2", "automation off BN --id 3"];
    assert_eq!(guards.map(|guard| rack.order(guard)), ["done"; 3]);
    // The answers of the others are logged before this is taken.
    assert_eq!(rack.order("open BN"), "done");
    rack.kill("BN");
    let disk = rack.folder("BN").join("disk");
    let image = ["orders.log", "orders.last"].map(|name| (name, fs::read(disk.join(name)).unwrap()));
    rack.start_all();
    assert_eq!(guards.map(|guard| rack.order(guard)), ["done"; 3]);

    assert_eq!(["untag n1", "close BN", "automation on BN"].map(|lift| rack.order(lift)), ["done"; 3]);
    rack.kill("BN");
    image.into_iter().for_each(|(name, bytes)| fs::write(disk.join(name), bytes).unwrap());
    rack.start_all();
    assert_eq!(guards.map(|guard| rack.order(guard)), ["interrupted unreachable"; 3]);
    assert_eq!(rack.position("BN"), "closed");
}

#[test]
fn the_repeat_of_a_tag_is_not_done_once_its_block_of_reclosing_is_lost() {
    let rack = Rack::up();
    let tag = "tag n1 --at BN --holder Ana --id 1";
    assert_eq!([rack.order(tag), rack.order(tag)], ["done"; 2]);
    rack.lose_block("BN");
    eventually(|| rack.ask("why n1")["unconfirmed_at"].as_array().unwrap().contains(&json!("BN")));
    assert_eq!(rack.order(tag), "interrupted unreachable");
}

#[test]
fn the_repeat_of_a_stop_is_not_done_once_the_breaker_has_lost_its_block_of_reclosing() {
    let rack = Rack::up();
    let stops =
        ["automation off BN --holder Fire --no-reclose --id 1", "automation off BN --holder Shed --id 2"];
    for _ in 0..2 {
        assert_eq!(stops.map(|stop| rack.order(stop)), ["done"; 2]);
    }
    rack.lose_block("BN");
    eventually(|| rack.larkspur("ask fleet stops").0 == 1);
    assert_eq!(stops.map(|stop| rack.order(stop)), ["interrupted unreachable", "done"]);
}

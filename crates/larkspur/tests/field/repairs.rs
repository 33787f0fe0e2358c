//! A repair report that is done outlasts any restart, and is never taken for a later fault.

use crate::lost_latches::await_notes;
use crate::rack::{Rack, eventually};
use larkspur_grid::{Position, Side};
use larkspur_mesh::Command;
use larkspur_node::port::DiskFault;
use std::fs;
use std::time::Duration;

/// N1 has the record of the fault, and T has heard of it.
fn fault_n2(rack: &Rack) {
    rack.fault("n2", true);
    eventually(|| rack.ask("why n2")["state"] == "faulted" && rack.ask("why n1")["state"] == "live");
    await_notes(rack, &["N1", "T"]);
}

fn report_at_t(rack: &Rack) {
    rack.fault("n2", false);
    eventually(|| rack.order("repaired n2 --at T") == "done");
}

#[test]
fn a_report_outlasts_the_restarts_of_all_that_heard_it_while_the_faults_controller_is_down() {
    for restarts_first in [false, true] {
        let mut rack = Rack::up();
        fault_n2(&rack);
        rack.kill("N1");
        if restarts_first {
            rack.restart("T");
        }
        report_at_t(&rack);
        (0..2).for_each(|_| rack.restart("T"));
        rack.start_all();
        eventually(|| rack.ask("why n2")["state"] == "live");
    }
}

#[test]
fn a_report_is_not_done_before_a_slow_disk_has_it() {
    let mut rack = Rack::up();
    fault_n2(&rack);
    rack.kill("N1");
    rack.set_disk("T", DiskFault { full: false, delay: Duration::from_millis(300) });
    report_at_t(&rack);
    rack.kill("T");
    rack.start_all();
    eventually(|| rack.ask("why n2")["state"] == "live");
}

#[test]
fn a_report_on_an_old_disk_clears_no_later_fault_though_its_switch_has_missed_the_voltage_between() {
    let mut rack = Rack::up();
    fault_n2(&rack);
    rack.kill("N1");
    report_at_t(&rack);
    rack.kill("T");
    let files = fs::read_dir(rack.folder("T").join("disk")).unwrap().map(|entry| entry.unwrap().path());
    let backup = Vec::from_iter(files.map(|path| (fs::read(&path).unwrap(), path)));
    rack.start_all();
    eventually(|| rack.ask("why n2")["state"] == "live");

    rack.kill("T");
    rack.commands();
    rack.fault("n2", true);
    backup.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    eventually(|| rack.position("N1") == "open" && rack.position("BN") == "closed");
    rack.shift_counts("T", [2u32.wrapping_neg(), 0]);
    // What N1 remembers of T's count would give the sensor away, and so would T's tally.
    rack.kill("N1");
    rack.set_latch("T", Command::Remember(Side::A, 0));
    rack.start_all();
    eventually(|| rack.ask("why n2")["state"] == "faulted" && rack.ask("why n1")["state"] == "live");
    // A wrong close would follow at once, so a stall here can only hide one.
    std::thread::sleep(Duration::from_secs(2));
    let commands = rack.commands();
    assert!(commands.iter().all(|&(id, to)| to == Position::Open || id == "BN"), "{commands:?}");
    assert_eq!(rack.ask("why n2")["state"], "faulted");
}

#[test]
fn a_report_that_a_restart_would_lose_is_not_told_as_done() {
    let mut rack = Rack::up();
    rack.kill("T");
    rack.fault("n2", true);
    eventually(|| rack.position("BN") == "open" || rack.position("N1") == "open");
    rack.kill("N1");
    rack.start("T");
    rack.await_ready("T");
    rack.fault("n2", false);
    let report = &rack.ask("repaired n2 --at T")["orders"][0];
    let detail = report["detail"].as_str().unwrap_or_default();
    assert!(detail.starts_with("Outcome unknown: the controller of N1"), "{report}");
    rack.start_all();
    eventually(|| rack.order("repaired n2 --at T") == "done");
    eventually(|| rack.ask("why n2")["state"] == "live");
}

#[test]
fn full_disks_refuse_only_a_report_whose_id_may_come_again_without_its_date() {
    let rack = Rack::up();
    fault_n2(&rack);
    rack.fault("n2", false);
    for id in ["N1", "T"] {
        rack.set_disk(id, DiskFault { full: true, delay: Duration::ZERO });
        eventually(|| rack.order(&format!("release {id}")) == "refused switch_failed");
    }
    assert_eq!(rack.order("repaired n2 --id 7"), "refused switch_failed");
    assert_eq!(rack.ask("why n2")["state"], "faulted");
    assert_eq!(rack.order("repaired n2"), "done");
    eventually(|| rack.ask("why n2")["state"] != "faulted");
}

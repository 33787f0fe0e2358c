use crate::rack::{Rack, eventually};
use larkspur_grid::Position::{Closed, Open};
use larkspur_mesh::{Order, OrderId};
use larkspur_operator::FirstAsked;
use larkspur_operator::inquiry::Console;
use rustix::pty::{ptsname, unlockpt};
use std::fs::File;
use std::io::Write;
use std::time::Duration;

#[test]
fn an_order_repeated_after_a_restart_acts_once() {
    let mut rack = Rack::up();
    assert_eq!(rack.order("open N1 --id 1"), "done");
    assert_eq!(rack.ask("log N1 --last 1")["operations"][0]["position"], "open");
    assert_eq!(rack.order("close N1 --id 2"), "done");
    rack.restart("N1");
    assert_eq!(rack.order("open N1 --id 1"), "interrupted unreachable");
    assert_eq!((rack.position("N1"), rack.commands()), ("closed".into(), vec![("N1", Open), ("N1", Closed)]));
}

#[test]
fn a_close_that_would_tie_two_sources_is_refused() {
    let rack = Rack::up();
    let (status, text) = rack.larkspur("ask fleet close T --wait-ms 30000");
    assert!(status == 1 && text.starts_with("T: refused (unsafe). "), "{text}");
    assert_eq!(rack.commands(), []);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_hot_line_tag_survives_a_restart_with_an_empty_disk() {
    let mut rack = Rack::up();
    assert_eq!([rack.order("open N1"), rack.order("tag n2 --at T")], ["done"; 2]);
    rack.kill("T");
    std::fs::remove_dir_all(rack.folder("T").join("disk")).unwrap();
    rack.start_all();
    assert_eq!(rack.ask("why n2")["tagged_at"][0], "T");
    assert_eq!([rack.order("close N1"), rack.order("close T")], ["refused held_open"; 2]);
    assert_eq!([rack.order("untag n2"), rack.order("release N1")], ["done"; 2]);
    eventually(|| rack.ask("why n2")["state"] == "live");
}

#[test]
fn a_fault_is_healed_once_automation_is_on_then_repaired_and_put_back_to_normal() {
    let rack = Rack::up();
    assert_eq!(rack.order("automation off BN"), "done");
    rack.fault("n1", true);
    eventually(|| rack.ask("why n2")["reason"] == "held_open");
    assert_eq!(rack.commands(), [("N1", Open)]);
    assert_eq!(rack.order("automation on BN"), "done");
    eventually(|| rack.position("T") == "closed");
    rack.fault("n1", false);
    eventually(|| rack.order("repaired n1") == "done" && rack.ask("why n1")["state"] == "live");
    assert_eq!(rack.order("normalize BN"), "done");
    eventually(|| ["BN", "N1", "T"].map(|id| rack.position(id)) == ["closed", "closed", "open"]);
}

#[test]
fn a_repair_report_says_first_what_it_will_do() {
    let rack = Rack::provisioned();
    let (_, text) = rack.larkspur("ask fleet repaired n1 --wait-ms 1");
    assert!(
        text.starts_with("Once sent, this report can put \"n1\" back in service within a second."),
        "{text}"
    );
    assert!(text.contains("On advise only, it also takes an `approve`."), "{text}");
    let (status, text) = rack.larkspur("ask fleet repaired n9 --wait-ms 1");
    assert!(status == 2 && !text.contains("back in service"), "{text}");
}

#[test]
fn at_a_terminal_a_repair_report_asks_first_wherever_its_output_goes() {
    let rack = Rack::provisioned();
    let mut keyboard = File::options().read(true).write(true).open("/dev/ptmx").unwrap();
    unlockpt(&keyboard).unwrap();
    let terminal = ptsname(&keyboard, Vec::new()).unwrap().into_string().unwrap();
    let terminal = File::options().read(true).write(true).open(terminal).unwrap();
    keyboard.write_all(b"n\n").unwrap();
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_larkspur"));
    command.arg("ask").arg(rack.fleet()).args(["repaired", "n1", "--json", "--wait-ms", "1"]);
    let error = String::from_utf8(command.stdin(terminal).output().unwrap().stderr).unwrap();
    assert!(error.contains("nothing was sent"), "{error}");
}

#[test]
fn a_repair_report_that_was_held_up_does_not_clear_a_later_fault() {
    let rack = Rack::up();
    let console = Console::open(&rack.fleet(), Duration::from_secs(30)).unwrap();
    let mut console = console.dated(FirstAsked::now());
    rack.fault("n1", true);
    eventually(|| rack.ask("why n1")["state"] == "faulted");
    let report = console.order_for_section("n1", None, OrderId(1), Order::Repaired).unwrap();
    assert!(!report.done, "{report}");
    assert_eq!(rack.ask("why n1")["state"], "faulted");
}

#[test]
fn the_log_names_the_order_and_its_giver_and_the_reason_for_each_automatic_move() {
    let rack = Rack::up();
    let last = |id: &str| rack.ask(&format!("log {id} --last 1"))["operations"][0].take();
    assert_eq!(rack.order("open BS --id 7 --as Ana"), "done");
    let (_, text) = rack.larkspur("ask fleet log BS --last 1 --wait-ms 30000");
    assert!(text.ends_with("order 7 by \"Ana\" (claimed)\n"), "{text}");
    assert_eq!(rack.order("close BS"), "done");
    rack.fault("n1", true);
    eventually(|| last("T")["position"] == "closed" && last("N1")["position"] == "open");
    assert_eq!([last("N1")["why"].take(), last("T")["why"].take()], ["isolation", "restoration"]);
}

#[test]
fn a_feeder_on_advise_only_shows_its_moves_and_logs_each_under_the_approval() {
    let rack = Rack::up();
    assert_eq!(rack.order("automation advise BN"), "done");
    rack.fault("n1", true);
    let advice = "Its controllers would open N1, then close T.";
    eventually(|| rack.ask("why n2")["detail"].as_str().is_some_and(|detail| detail.ends_with(advice)));
    assert_eq!((rack.ask("why n2")["reason"].take(), rack.commands()), ("held_open".into(), vec![]));
    assert_eq!(rack.order("approve BN --id 9"), "done");
    for id in ["N1", "T"] {
        let last = || rack.larkspur(&format!("ask fleet log {id} --last 1 --wait-ms 30000")).1;
        eventually(|| last().trim_end().ends_with("order 9"));
    }
    assert_eq!(rack.commands(), [("N1", Open), ("T", Closed)]);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn every_order_of_a_burst_is_done_or_busy_or_a_close_that_an_open_overtook() {
    let rack = Rack::up();
    let program = |n: usize| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_larkspur"));
        command.arg("ask").arg(rack.fleet()).args([["open", "close"][n % 2], "N1", "--wait-ms", "30000"]);
        command.stdout(std::process::Stdio::piped()).spawn().unwrap()
    };
    for (n, client) in (0..60).map(program).collect::<Vec<_>>().into_iter().enumerate() {
        let text = String::from_utf8(client.wait_with_output().unwrap().stdout).unwrap();
        // The clients race, and a close that an open has overtaken must not end that open's hold.
        let is_overtaken =
            n % 2 == 1 && text.starts_with("N1: refused (held_open)") && text.contains("may be newer");
        assert!(
            text.starts_with("N1: done") || text.starts_with("N1: refused (busy)") || is_overtaken,
            "{text}"
        );
    }
    assert_eq!(["open N1", "close N1"].map(|order| rack.order(order)), ["done"; 2], "once the race is over");
}

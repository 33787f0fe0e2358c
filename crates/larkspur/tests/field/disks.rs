use crate::rack::{NODE, Rack, eventually};
use larkspur_grid::Position;
use larkspur_node::events::Report;
use larkspur_node::port::DiskFault;
use std::fs;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

fn acknowledged_open(rack: &mut Rack, id: &str) -> bool {
    rack.reports(id)
        .iter()
        .any(|report| matches!(report, Report::Ack(entry) if entry.position == Position::Open))
}

#[test]
fn a_corrupt_log_is_reported_and_the_version_still_rises() {
    let mut rack = Rack::up();
    let before = rack.ask("switch N1")["version"].as_u64().unwrap();
    rack.kill("N1");
    fs::write(rack.folder("N1").join("disk/operations.log"), [0x5A; 4096]).unwrap();
    let mut launch = rack.launch("N1");
    launch.clock_offset_ms = -3_600_000;
    rack.start_as("N1", Command::new(NODE).args(launch.to_arguments()));
    rack.await_ready("N1");
    assert!(rack.stderr("N1").contains("operations.log: it is corrupt"));
    eventually(|| rack.ask("switch N1")["version"].as_u64() > Some(before));
    assert_eq!(rack.commands(), []);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn the_version_rises_when_the_clock_is_behind_the_disk_is_lost_and_no_neighbour_runs() {
    let mut rack = Rack::up();
    let mut version = rack.ask("switch N1")["version"].as_u64().unwrap();
    ["BN", "T", "BS"].into_iter().for_each(|id| rack.kill(id));
    for loses_disk in [false, true] {
        rack.kill("N1");
        if loses_disk {
            fs::remove_dir_all(rack.folder("N1").join("disk")).unwrap();
        }
        let launch = larkspur_node::Launch { clock_offset_ms: -3_600_000, ..rack.launch("N1") };
        rack.start_as("N1", Command::new(NODE).args(launch.to_arguments()));
        rack.await_ready("N1");
        let before = std::mem::replace(&mut version, rack.ask("switch N1")["version"].as_u64().unwrap());
        assert!(before < version, "{version} after {before}");
    }
}

#[test]
fn a_controller_believes_the_contacts_over_its_log() {
    let mut rack = Rack::up();
    rack.kill("N1");
    rack.pull_handle("N1");
    rack.start_all();
    assert_eq!(rack.position("N1"), "open");
    assert_eq!(rack.ask("log N1")["operations"][0]["position"], "closed");
}

#[test]
fn a_program_that_is_slow_to_load_is_ready_in_five_seconds_with_its_neighbours_down() {
    let mut rack = Rack::up();
    ["BN", "N1", "T", "BS"].into_iter().for_each(|id| rack.kill(id));
    let (launch, started) = (rack.launch("N1"), Instant::now());
    rack.start_as(
        "N1",
        Command::new("sh").args(["-c", "sleep 2; exec \"$@\"", "sh", NODE]).args(launch.to_arguments()),
    );
    rack.await_ready("N1");
    assert!(started.elapsed() < Duration::from_secs(5), "{:?}", started.elapsed());
}

#[test]
fn a_controller_whose_writes_really_fail_acknowledges_nothing() {
    let mut rack = Rack::provisioned();
    let launch = larkspur_node::Launch { events: None, ..rack.launch("N1") };
    rack.start_as(
        "N1",
        Command::new("sh").args(["-c", "ulimit -f 0; exec \"$@\"", "sh", NODE]).args(launch.to_arguments()),
    );
    ["BN", "T", "BS"].into_iter().for_each(|id| rack.start(id));
    eventually(|| rack.ask("switch N1")["log_failed"] == true);
    assert!(rack.order("open N1").starts_with("interrupted"));
    assert!(rack.position("N1").is_null() && rack.ask("view T")["switches"][2]["position"].is_null());
}

#[test]
fn an_operation_is_acknowledged_once_the_disk_has_room_again() {
    let mut rack = Rack::up();
    rack.set_disk("N1", DiskFault { full: true, ..DiskFault::default() });
    rack.pull_handle("N1");
    eventually(|| rack.ask("switch N1")["log_failed"] == true);
    assert!(!acknowledged_open(&mut rack, "N1"));
    rack.set_disk("N1", DiskFault::default());
    eventually(|| acknowledged_open(&mut rack, "N1"));
}

#[test]
fn a_disk_that_hangs_holds_up_no_restoration() {
    let mut rack = Rack::up();
    rack.set_disk("N1", DiskFault { full: false, delay: Duration::from_secs(3600) });
    rack.fault("n1", true);
    eventually(|| rack.position("T") == "closed");
    assert!(!acknowledged_open(&mut rack, "N1"));
}

#[test]
fn a_second_controller_for_one_switch_is_turned_away() {
    let rack = Rack::up();
    let launch = larkspur_node::Launch { listen: Some(([127, 0, 0, 1], 0).into()), ..rack.launch("T") };
    let output = Command::new(NODE).args(launch.to_arguments()).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("another controller is running this switch"));
}

#[test]
fn a_second_controller_on_one_folder_is_turned_away_though_it_has_its_own_port() {
    let (rack, bench) = (Rack::up(), Rack::provisioned());
    let (listen, folder) = (Some(([127, 0, 0, 1], 0).into()), rack.folder("T"));
    let launch = larkspur_node::Launch { listen, folder, ..bench.launch("T") };
    let output = Command::new(NODE).args(launch.to_arguments()).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("another controller is running from this folder")
    );
}

#[test]
fn a_question_that_waits_for_the_disk_holds_nothing_else_up() {
    for question in ["log N1", "report"] {
        let rack = Rack::up();
        assert_eq!(rack.order("open N1"), "done");
        // The writer keeps the file that it has open, and a reader waits for ever to open the pipe.
        let log = rack.folder("N1").join("disk/operations.log");
        fs::remove_file(&log).unwrap();
        assert!(Command::new("mkfifo").arg(&log).status().unwrap().success());
        let (status, told) = rack.larkspur(&format!("ask fleet {question} --wait-ms 1000"));
        assert!(status != 0 && told.contains("N1"), "{told}");
        assert_eq!(rack.order("close N1"), "done", "{question}");
    }
}

#[test]
fn a_new_computer_with_no_neighbours_begins_above_its_forerunners_versions() {
    let grid = r#"{"sources": [{"id": "S"}], "sections": [{"id": "a", "load_kw": 1}],
      "switches": [{"id": "T", "ends": ["S", "a"], "kind": "breaker", "normal": "closed", "rating_kw": 9}]}"#;
    let file = larkspur_grid::Grid::from_json(grid).unwrap().into_file();
    let new_computer = || {
        let mut rack = Rack::install(file.clone());
        rack.provision(&file);
        rack.start_all();
        rack
    };
    let version = |rack: Rack| rack.ask("switch T")["version"].as_u64().unwrap();
    let forerunner = new_computer();
    assert_eq!(forerunner.order("open T"), "done");
    assert!(version(forerunner) < version(new_computer()));
}

fn logged_orders(rack: &Rack, id: &str) -> usize {
    let log = rack.ask(&format!("log {id}"));
    log["operations"].as_array().unwrap().iter().filter(|operation| operation["why"] == "order").count()
}

#[test]
fn a_log_that_is_taken_away_replaced_or_rots_under_a_running_controller_loses_no_sound_record() {
    let spoilers: [fn(&Path); 3] = [
        |log| fs::rename(log, log.with_extension("archive")).unwrap(),
        |log| fs::rename(log.with_extension("backup"), log).unwrap(),
        |log| fs::File::options().write(true).open(log).unwrap().write_all_at(&[0xFF, 0xFE], 100).unwrap(),
    ];
    for (spoil, is_read_first) in spoilers.into_iter().flat_map(|spoil| [(spoil, false), (spoil, true)]) {
        let mut rack = Rack::up();
        let log = rack.folder("N1").join("disk/operations.log");
        fs::copy(&log, log.with_extension("backup")).unwrap();
        assert_eq!(rack.order("open N1"), "done");
        spoil(&log);
        assert!(!is_read_first || logged_orders(&rack, "N1") == 1);
        assert_eq!(rack.order("close N1"), "done");
        assert_eq!(logged_orders(&rack, "N1"), 2);
        eventually(|| rack.stderr("N1").contains("operations.log"));
        rack.restart("N1");
        assert_eq!(logged_orders(&rack, "N1"), 2);
    }
}

#[test]
fn a_warning_that_nobody_reads_stops_no_healing() {
    let mut rack = Rack::provisioned();
    let (_reader, full) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while (&full).write(&[0; 512]).is_ok() {}
    full.set_nonblocking(false).unwrap();
    let mut shell = Command::new("sh");
    shell.args(["-c", "exec \"$@\" 2>&1", "sh", NODE]).args(rack.launch("N1").to_arguments());
    rack.start_as("N1", shell.stdout(OwnedFd::from(full)));
    rack.start_all();
    rack.set_disk("N1", DiskFault { full: true, ..DiskFault::default() });
    rack.fault("n1", true);
    eventually(|| rack.commands().contains(&("T", Position::Closed)));
    assert_eq!(rack.ask("switch N1")["log_failed"], true);
}

#[test]
fn a_record_that_has_rotted_is_a_gap_in_the_events() {
    let rack = Rack::up();
    assert_eq!(rack.order("open N1"), "done");
    let log = fs::File::options().write(true).open(rack.folder("N1").join("disk/operations.log")).unwrap();
    log.write_all_at(&[0xFF, 0xFE], 100).unwrap();
    assert_eq!(logged_orders(&rack, "N1"), 1);
    assert!(rack.ask("events")["gaps"].to_string().contains("its operations.log has lost records"));
}

#[test]
fn a_record_that_has_rotted_is_still_a_gap_after_restarts() {
    for (file, is_read_first) in [("operations.log", true), ("operations.log", false), ("events.log", false)]
    {
        let mut rack = Rack::up();
        assert_eq!([rack.order("open N1"), rack.order("close N1")], ["done"; 2]);
        let log = fs::File::options().write(true).open(rack.folder("N1").join("disk").join(file)).unwrap();
        log.write_all_at(&[0xFF, 0xFE], 100).unwrap();
        if is_read_first {
            rack.ask("events");
        }
        for _ in 0..2 {
            rack.restart("N1");
            assert!(rack.ask("events")["gaps"].to_string().contains(&format!("its {file} has lost records")));
        }
        let later = format!("events --from {}", larkspur_operator::record::Instant::now());
        assert!(!rack.ask(&later)["gaps"].to_string().contains("has lost records"));
    }
}

#[test]
fn a_job_tells_no_position_that_is_not_on_disk() {
    let rack = Rack::up();
    rack.set_disk("N1", DiskFault { full: true, ..DiskFault::default() });
    rack.pull_handle("N1");
    eventually(|| rack.ask("switch N1")["log_failed"] == true);
    // Its hold needs no move, and the failed disk must not keep the job from setting it.
    let job = rack.ask("unload N1 --drop");
    assert_eq!(job["outcome"], "stopped", "{job:#}");
    let told = &job["standing"]["switches"][0];
    assert!(told["switch"] == "N1" && told["position"].is_null() && told["held"] == true, "{job:#}");
}

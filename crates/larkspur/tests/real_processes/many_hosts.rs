use crate::support::*;
use larkspur_admin::push::push_folders;
use larkspur_grid::Grid;
use larkspur_operator::Roster;
use larkspur_rig::{AccessKey, Handle, Hosts, Lab, Settings, Stop, Summary};
use larkspur_scenario::{Event, Scenario};
use serde_json::json;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Stdio;

/// A `larkspur host` and its controllers, in a process group of their own.
struct Machine {
    process: Running,
    address: SocketAddr,
}

impl Machine {
    fn start(dir: &Path, disks: &str, listen: &str) -> Machine {
        let mut host = larkspur(dir, &["host", "--dir", disks, "--key", "key", "--listen", listen]);
        let mut process = Running(host.process_group(0).stdout(Stdio::piped()).spawn().unwrap());
        let mut line = String::new();
        BufReader::new(process.0.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        Machine { process, address: line.split_whitespace().last().unwrap().parse().unwrap() }
    }

    fn signal(&self, name: &str) {
        signal(name, -i64::from(self.process.0.id()));
    }
}

fn folder_with_key() -> Workspace {
    let dir = tempdir().unwrap();
    succeed(dir.path(), &["host", "--new-key", "key"]);
    dir
}

struct Rack<'a> {
    dir: &'a Path,
    grid: &'a Grid,
    /// One for each controller: BN, N1, T and BS.
    machines: Vec<Machine>,
    lab: Handle,
}

impl Rack<'_> {
    fn strike(&self, event: serde_json::Value) {
        self.lab.strike(Event::parse(&event.to_string(), self.grid).unwrap()).unwrap();
    }

    #[track_caller]
    fn await_records(&self, at_least: usize, fields: serde_json::Value) {
        eventually(&fields.to_string(), || count(self.dir, fields.clone()) >= at_least);
    }

    fn restart(&mut self, machine: usize, disks: &str) {
        let Machine { process, address } = self.machines.remove(machine);
        drop(process);
        self.machines.insert(machine, Machine::start(self.dir, disks, &address.to_string()));
    }
}

/// Runs the two-feeder example with a host for each controller, until `test` returns.
fn on_four_hosts(test: impl FnOnce(&mut Rack)) -> (Workspace, Summary) {
    let (dir, grid) = (folder_with_key(), Grid::load(TWO_FEEDERS).unwrap());
    let machine =
        |number| Machine::start(dir.path(), &format!("disks{number}"), &format!("127.0.0.{}:0", 10 + number));
    let machines: Vec<_> = (0..4).map(machine).collect();
    let key = AccessKey::read(&dir.path().join("key")).unwrap();
    let hosts = Hosts::new(machines.iter().map(|machine| machine.address).collect(), key).unwrap();
    let (stop, scenario) = (Stop::default(), Scenario::quiet(f64::INFINITY));
    let settings = Settings { hosts: Some(hosts), stop: stop.clone() };
    let lab = Lab::open(&grid, &scenario, dir.path(), &settings).unwrap();
    let mut rack = Rack { dir: dir.path(), grid: &grid, machines, lab: lab.handle() };
    let summary = std::thread::scope(|scope| {
        let run = scope.spawn(|| lab.run(&|_| {}, |_| {}));
        // Dropping it stops the lab, even if the test panics.
        let stopper = Settings { hosts: None, stop };
        rack.await_records(4, json!({"ev": "ready"}));
        test(&mut rack);
        drop(stopper);
        run.join().unwrap().unwrap()
    });
    assert!(controllers(dir.path()).is_empty());
    assert!(!records(dir.path(), &grid).is_empty());
    drop((rack, lab));
    (dir, summary)
}

#[test]
fn the_status_names_the_controllers_of_a_host_that_has_gone() {
    on_four_hosts(|rack| {
        let out_of_reach = |rack: &Rack| rack.lab.status().unwrap().out_of_reach;
        eventually("all within reach", || out_of_reach(rack).is_empty());
        rack.machines[1].signal("KILL");
        eventually("N1 out of reach", || out_of_reach(rack) == ["N1"]);
        rack.restart(1, "disks1");
        eventually("N1 back", || out_of_reach(rack).is_empty());
    });
}

#[test]
fn a_restoration_crosses_hosts_and_the_trace_puts_each_cause_before_its_effects() {
    let (dir, summary) = on_four_hosts(|rack| {
        rack.strike(json!({"do": "fault", "section": "n1"}));
        rack.await_records(4, json!({"ev": "view", "switch": "T", "position": "closed"}));
    });
    assert!(summary.tally.imported > 0);
    let trace = lines(dir.path());
    for (place, view) in trace.iter().enumerate().filter(|(_, line)| line["ev"] == "view") {
        let sync = json!({"ev": "synced", "by": view["switch"], "version": view["version"]});
        assert!(trace[..place].iter().any(|line| has(line, &sync)), "{view}");
    }
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_host_that_comes_back_is_recorded_as_a_kill_with_the_disks_that_it_has() {
    let (dir, _) = on_four_hosts(|rack| {
        rack.restart(1, "disks1");
        rack.await_records(2, json!({"ev": "ready", "by": "N1"}));
        rack.restart(2, "new disks");
        rack.await_records(2, json!({"ev": "ready", "by": "T"}));
        rack.strike(json!({"do": "fault", "section": "n1"}));
        rack.await_records(1, json!({"ev": "position", "switch": "T", "to": "closed"}));
    });
    for (switch, disk, empty_logs) in [("N1", "kept", 0), ("T", "empty", 1)] {
        for ev in ["event", "end"] {
            assert_eq!(count(dir.path(), json!({"ev": ev, "do": "kill", "switch": switch, "disk": disk})), 1);
        }
        assert_eq!(count(dir.path(), json!({"ev": "recovered", "by": switch, "version": 0})), empty_logs);
    }
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn an_old_disk_is_that_of_time_0_even_on_a_host_that_has_been_replaced() {
    let (dir, _) = on_four_hosts(|rack| {
        // The trace passes a time only once every host has reported up to it.
        rack.strike(json!({"do": "jam", "switch": "BS", "for_ms": 500}));
        rack.await_records(1, json!({"ev": "end", "do": "jam"}));
        rack.restart(2, "new disks");
        rack.await_records(2, json!({"ev": "ready", "by": "T"}));
        rack.strike(json!({"do": "kill", "switch": "T", "disk": "old", "for_ms": 10}));
        rack.await_records(3, json!({"ev": "ready", "by": "T"}));
    });
    let trace = lines(dir.path());
    let of_t = |ev| trace.iter().filter(move |line| has(line, &json!({"ev": ev, "by": "T"})));
    let at_zero = of_t("synced").rfind(|line| line["t"].as_f64() <= Some(0.0)).unwrap();
    assert_eq!(of_t("recovered").next_back().unwrap()["version"], at_zero["version"]);
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_client_reaches_controllers_on_other_hosts_before_and_after_one_restarts() {
    let (dir, _) = on_four_hosts(|rack| {
        let ask = |dir, words: &[&str]| succeed(dir, &[&["ask", ".", "--wait-ms", "60000"], words].concat());
        assert_eq!(ask(rack.dir, &["open", "N1"]), "N1: done.\n");
        rack.restart(1, "disks1");
        eventually("N1's answer", || ask(rack.dir, &["switch", "N1"]).starts_with("N1: open"));
    });
    assert!(!dir.path().join("operator.json").exists());
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn versions_rise_when_every_host_is_replaced_after_a_clock_has_stepped_back() {
    let (dir, _) = on_four_hosts(|rack| {
        rack.strike(json!({"do": "kill", "switch": "N1", "clock_back_ms": 3_600_000, "for_ms": 10}));
        rack.await_records(2, json!({"ev": "ready", "by": "N1"}));
        rack.machines.iter().for_each(|machine| machine.signal("KILL"));
        (0..4).for_each(|machine| rack.restart(machine, &format!("new disks{machine}")));
        rack.await_records(3, json!({"ev": "ready", "by": "N1"}));
    });
    let trace = lines(dir.path());
    let own_views = trace.iter().filter(|line| has(line, &json!({"ev": "view", "by": "N1", "switch": "N1"})));
    let versions: Vec<_> = own_views.filter_map(|view| view["version"].as_u64()).collect();
    assert!(versions.first() < versions.last() && versions.is_sorted(), "{versions:?}");
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_frozen_host_is_recorded_as_a_pause_and_the_plant_goes_on_without_it() {
    let (dir, _) = on_four_hosts(|rack| {
        rack.machines[2].signal("STOP");
        rack.strike(json!({"do": "fault", "section": "n1"}));
        eventually("isolation", || rack.lab.status().unwrap().off_normal == ["BN", "N1"]);
        std::thread::sleep(std::time::Duration::from_secs(1));
        rack.machines[2].signal("CONT");
        rack.await_records(1, json!({"ev": "position", "switch": "T", "to": "closed"}));
    });
    let trace = lines(dir.path());
    let place = |fields| trace.iter().position(|line| has(line, &fields)).unwrap();
    let pause = |ev| place(json!({"ev": ev, "do": "pause", "switch": "T"}));
    assert!((pause("event")..pause("end")).contains(&place(json!({"ev": "position", "switch": "N1"}))));
    assert!(!trace[pause("event")..pause("end")].iter().any(|line| line["by"] == "T"));
}

#[test]
fn pushed_loads_outlast_a_host_and_no_other_change_is_pushed() {
    on_four_hosts(|rack| {
        let mut file = rack.grid.file().clone();
        file.sections[0].load_kw += 1.0;
        let folders = rack.lab.revise_loads(Grid::new(file.clone()).unwrap()).unwrap();
        let roster = Roster::read(rack.dir).unwrap();
        eventually("the push", || push_folders(&roster, &folders).unwrap().in_force == 4);
        rack.restart(1, "disks1");
        let status = succeed(rack.dir, &["ask", ".", "--wait-ms", "60000", "--json", "switch", "N1"]);
        assert_eq!(serde_json::from_str::<serde_json::Value>(&status).unwrap()["revision"], 1);

        file.ride_through_ms += 1.0;
        let refusal = rack.lab.revise_loads(Grid::new(file).unwrap()).unwrap_err();
        assert!(refusal.to_string().contains("more than load_kw"));
    });
}

#[test]
fn a_disk_that_is_lost_while_its_host_is_down_is_lost_when_that_comes_back() {
    let (dir, _) = on_four_hosts(|rack| {
        rack.machines[1].signal("KILL");
        rack.strike(json!({"do": "kill", "switch": "N1", "disk": "empty", "for_ms": 10}));
        eventually("the kill's end", || rack.lab.status().unwrap().dead.is_empty());
        rack.restart(1, "disks1");
        rack.await_records(1, json!({"ev": "recovered", "by": "N1"}));
    });
    assert_eq!(count(dir.path(), json!({"ev": "recovered", "by": "N1", "version": 0})), 1);
}

#[test]
fn a_host_starts_nothing_for_a_lab_with_another_key() {
    let dir = folder_with_key();
    let machine = Machine::start(dir.path(), "disks", "127.0.0.1:0");
    succeed(dir.path(), &["host", "--new-key", "wrong"]);
    fs::write(dir.path().join("s.json"), r#"{"duration_ms": 100}"#).unwrap();
    let address = machine.address.to_string();
    let run = |key| ["run", TWO_FEEDERS, "s.json", "--out", "out", "--hosts", &address, "--key", key];
    assert!(refusal(dir.path(), &run("wrong")).contains("refused this key"));
    assert_eq!(fs::read_dir(dir.path().join("disks")).unwrap().count(), 0);
    larkspur(dir.path(), &run("key")).output().unwrap();
    assert_eq!(count(&dir.path().join("out"), json!({"ev": "done"})), 1);
}

#[test]
fn a_key_is_never_overwritten_and_one_that_others_can_read_is_refused() {
    let dir = folder_with_key();
    assert!(refusal(dir.path(), &["host", "--new-key", "key"]).contains("exists"));
    fs::set_permissions(dir.path().join("key"), fs::Permissions::from_mode(0o644)).unwrap();
    assert!(refusal(dir.path(), &["host", "--dir", "disks", "--key", "key"]).contains("chmod 600"));
}

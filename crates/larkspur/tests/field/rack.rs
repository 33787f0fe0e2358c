//! A small fleet of real processes, provisioned and questioned through the command line.

use crate::switchgear::{Mishap, Switchgear};
use larkspur_admin::provision::folder_of;
use larkspur_grid::{Grid, GridFile, Key, Position};
use larkspur_lab::Strike;
use larkspur_node::Launch;
use larkspur_node::events::{EventReader, Report};
use larkspur_node::port::DiskFault;
use larkspur_operator::Client;
use larkspur_scenario::Ev;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, UdpSocket};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};
use tempfile::TempDir;

pub const NODE: &str = env!("CARGO_BIN_EXE_larkspur-node");

/// South can carry n2 besides its own load, and nothing more.
pub fn two_feeders() -> GridFile {
    let text = r#"{"format": 1, "name": "rack", "sources": [{"id": "North"}, {"id": "South"}],
      "sections": [{"id": "n1", "load_kw": 900}, {"id": "n2", "load_kw": 600}, {"id": "s1", "load_kw": 700}],
      "switches": [
        {"id": "BN", "ends": ["North", "n1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000},
        {"id": "N1", "ends": ["n1", "n2"], "kind": "switch", "normal": "closed"},
        {"id": "T", "ends": ["n2", "s1"], "kind": "recloser", "normal": "open"},
        {"id": "BS", "ends": ["South", "s1"], "kind": "breaker", "normal": "closed", "rating_kw": 1500}]}"#;
    Grid::from_json(text).unwrap().into_file()
}

/// Waits far longer than anything takes, so that a slow machine fails nothing.
fn comes_about(mut holds: impl FnMut() -> bool) -> bool {
    let start = Instant::now();
    while !holds() {
        if start.elapsed() >= Duration::from_secs(60) {
            return false;
        }
        std::thread::sleep(Duration::from_millis(30));
    }
    true
}

#[track_caller]
pub fn eventually(holds: impl FnMut() -> bool) {
    assert!(comes_about(holds), "it never came about");
}

/// A loopback network that no other rack has, in any process. It is ours while the socket is open.
fn claim_network() -> ([u8; 2], UdpSocket) {
    let draw = |_| {
        let [a, b, ..] = Client::fresh_order_id().0.to_le_bytes();
        let claim = UdpSocket::bind((Ipv4Addr::new(127, a | 0x80, b, 254), 7400)).ok()?;
        Some(([a | 0x80, b], claim))
    };
    (0..100).find_map(draw).unwrap()
}

pub struct Rack {
    pub directory: TempDir,
    grid: Grid,
    /// A loopback network of its own, so that racks never contend for a port.
    network: [u8; 2],
    _claim: UdpSocket,
    switchgear: Switchgear,
    pub running: BTreeMap<String, Child>,
    events: EventReader,
    reports: Vec<(Key, Report)>,
}

impl Rack {
    /// Installs the switchgear, and provisions nothing yet.
    pub fn install(file: GridFile) -> Self {
        let (directory, grid) = (tempfile::tempdir().unwrap(), Grid::new(file.clone()).unwrap());
        let pages =
            file.switches.iter().map(|switch| directory.path().join(format!("{}.page", switch.id))).collect();
        let (network, claim) = claim_network();
        let events = EventReader::create(&directory.path().join("events")).unwrap();
        let switchgear = Switchgear::start(Grid::new(file).unwrap(), pages);
        Self {
            directory,
            grid,
            network,
            _claim: claim,
            switchgear,
            running: BTreeMap::new(),
            events,
            reports: Vec::new(),
        }
    }

    pub fn provisioned() -> Self {
        let rack = Self::install(two_feeders());
        rack.provision(&two_feeders());
        rack
    }

    pub fn up() -> Self {
        let mut rack = Self::provisioned();
        rack.start_all();
        rack
    }

    pub fn fleet(&self) -> PathBuf {
        self.directory.path().join("fleet")
    }

    pub fn folder(&self, id: &str) -> PathBuf {
        folder_of(&self.fleet(), id)
    }

    pub fn index(&self, id: &str) -> usize {
        self.grid.switch_index(id).unwrap()
    }

    /// Returns the steps that are left to take.
    pub fn provision(&self, file: &GridFile) -> Vec<Value> {
        self.provision_at(file, |id| id)
    }

    /// `installed` gives the id of the switchgear that each switch stands for.
    pub fn provision_at(&self, file: &GridFile, installed: fn(&str) -> &str) -> Vec<Value> {
        self.write_inputs(file, installed);
        let (status, text) =
            self.larkspur("provision grid.json addresses.csv --out fleet --json --accept unstated-flag-ms,unstated-reclose-ms");
        assert_eq!(status, 0, "{text}");
        // Any warning follows the steps.
        let rollout: Value = serde_json::Deserializer::from_str(&text).into_iter().next().unwrap().unwrap();
        rollout["steps"].as_array().unwrap().clone()
    }

    pub fn write_inputs(&self, file: &GridFile, installed: fn(&str) -> &str) {
        let [a, b] = self.network;
        let row = |id: &str| format!("{id},127.{a}.{b}.{}:7400\n", self.index(installed(id)) + 1);
        let is_installed = |id: &str| self.grid.switch_index(installed(id)).is_some();
        let rows: String = file
            .switches
            .iter()
            .filter(|it| !it.manual || is_installed(&it.id))
            .map(|switch| row(&switch.id))
            .collect();
        fs::write(self.directory.path().join("addresses.csv"), format!("switch,address\n{rows}")).unwrap();
        fs::write(self.directory.path().join("grid.json"), file.to_json()).unwrap();
    }

    pub fn launch(&self, id: &str) -> Launch {
        let (switchgear, events) =
            (self.directory.path().join(format!("{id}.page")), self.directory.path().join("events"));
        Launch { switchgear, events: Some(events), ..Launch::new(self.folder(id)) }
    }

    pub fn start(&mut self, id: &str) {
        self.start_as(id, Command::new(NODE).args(self.launch(id).to_arguments()));
    }

    pub fn start_as(&mut self, id: &str, command: &mut Command) {
        let stderr = File::create(self.directory.path().join(format!("{id}.stderr"))).unwrap();
        assert!(self.running.insert(id.into(), command.stderr(stderr).spawn().unwrap()).is_none());
    }

    /// Starts those that are provisioned and not running, and waits until all agree.
    pub fn start_all(&mut self) {
        let ids: Vec<String> = self.grid.switches().iter().map(|switch| switch.id.clone()).collect();
        let ids: Vec<&String> = ids.iter().filter(|id| self.folder(id).exists()).collect();
        for id in &ids {
            if !self.running.contains_key(*id) {
                self.start(id);
            }
        }
        ids.iter().for_each(|id| self.await_ready(id));
        eventually(|| self.ask("agree T")["agrees"] == true);
    }

    pub fn await_ready(&self, id: &str) {
        let ready = || self.ask(&format!("switch {id}"))["ready"] == true;
        assert!(comes_about(ready), "{id} was never ready: {}", self.stderr(id));
    }

    pub fn kill(&mut self, id: &str) {
        let mut child = self.running.remove(id).unwrap();
        assert_eq!(child.try_wait().unwrap(), None, "{id} had ended by itself: {}", self.stderr(id));
        child.kill().unwrap();
        child.wait().unwrap();
    }

    pub fn restart(&mut self, id: &str) {
        self.kill(id);
        self.start(id);
        self.await_ready(id);
    }

    pub fn stderr(&self, id: &str) -> String {
        fs::read_to_string(self.directory.path().join(format!("{id}.stderr"))).unwrap()
    }

    /// The exit status, and all that it printed.
    pub fn larkspur(&self, arguments: &str) -> (i32, String) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
        let output = command.args(arguments.split(' ')).current_dir(self.directory.path()).output().unwrap();
        // Errors are wrapped to the terminal's width.
        let error = String::from_utf8(output.stderr).unwrap().replace("\n  │", "");
        (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap() + &error)
    }

    /// Null if no answer came.
    pub fn ask(&self, arguments: &str) -> Value {
        let (_, text) = self.larkspur(&format!("ask fleet {arguments} --json --wait-ms 30000"));
        // Standard error follows the answer.
        serde_json::Deserializer::from_str(&text).into_iter().next().and_then(Result::ok).unwrap_or_default()
    }

    pub fn order(&self, arguments: &str) -> String {
        let answer = self.ask(arguments);
        let order = &answer["orders"][0];
        [&order["outcome"], &order["reason"]]
            .iter()
            .filter_map(|word| word.as_str())
            .collect::<Vec<_>>()
            .join(" ")
    }

    pub fn position(&self, id: &str) -> Value {
        self.ask(&format!("switch {id}"))["position"].take()
    }

    pub fn strike(&self, strike: Strike) {
        self.switchgear.suffer(Mishap::Strike(strike));
    }

    pub fn set_latch(&self, id: &str, command: larkspur_mesh::Command) {
        self.switchgear.suffer(Mishap::Latch(self.index(id), command));
    }

    pub fn shift_counts(&self, id: &str, by: [u32; 2]) {
        self.switchgear.suffer(Mishap::ShiftCounts(self.index(id), by));
    }

    pub fn lose_block(&self, id: &str) {
        self.switchgear.suffer(Mishap::LoseBlock(self.index(id)));
    }

    pub fn freeze_driver(&self, id: Option<&str>) {
        self.switchgear.suffer(Mishap::FreezeDriver(id.map(|id| self.index(id))));
    }

    pub fn signal(&self, id: &str, signal: &str) {
        let command = format!("kill -{signal} {}", self.running[id].id());
        assert!(Command::new("sh").args(["-c", &command]).status().unwrap().success());
    }

    pub fn fault(&self, section: &str, present: bool) {
        let section = self.grid.section_index(section).unwrap();
        self.strike(Strike::Fault { section, present });
    }

    pub fn pull_handle(&self, id: &str) {
        self.strike(Strike::Handle { switch: self.index(id), down: true });
    }

    pub fn set_disk(&self, id: &str, fault: DiskFault) {
        self.switchgear.suffer(Mishap::Disk(self.index(id), fault));
    }

    /// The moves that the plant has been commanded since the last call.
    pub fn commands(&self) -> Vec<(&str, Position)> {
        let command = |record| match record {
            Ev::Command { switch, to } => Some((self.grid.switches()[switch].id.as_str(), to)),
            _ => None,
        };
        self.switchgear.records.try_iter().filter_map(command).collect()
    }

    /// All that a controller has reported, in all its lives.
    pub fn reports(&mut self, id: &str) -> Vec<Report> {
        let reports = &mut self.reports;
        self.events
            .poll(|batch| reports.extend(batch.reports.into_iter().map(|report| (batch.by, report))))
            .unwrap();
        reports.iter().filter(|(by, _)| *by == Key::of(id)).map(|(_, report)| report.clone()).collect()
    }
}

impl Drop for Rack {
    fn drop(&mut self) {
        for child in self.running.values_mut() {
            let _ = (child.kill(), child.wait());
        }
    }
}

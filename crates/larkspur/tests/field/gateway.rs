//! The gateway's link layer, byte by byte. .ci/checks/scada.sh tests the rest with a real master.

use crate::rack::{Rack, eventually, two_feeders};
use larkspur_grid::Position;
use larkspur_operator::{ROSTER_FILE, Roster};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

const START: [u8; 4] = [0x07, 0, 0, 0];
const STARTED: [u8; 4] = [0x0B, 0, 0, 0];
const STOP: [u8; 4] = [0x13, 0, 0, 0];
const STOPPED: [u8; 4] = [0x23, 0, 0, 0];
const TEST: [u8; 4] = [0x43, 0, 0, 0];
const TESTED: [u8; 4] = [0x83, 0, 0, 0];
const NAMED: [&str; 2] = ["--master", "East=127.0.0.1"];
const INTERROGATE: [u8; 10] = [100, 1, 6, 0, 1, 0, 0, 0, 0, 20];

fn gateway_command(rack: &Rack, options: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
    command.args("gateway fleet North --points points.csv --listen 127.0.0.1:0".split(' ')).args(options);
    command.current_dir(rack.directory.path()).stdout(Stdio::piped());
    command
}

fn address_of(gateway: &mut Child) -> String {
    let output = BufReader::new(gateway.stdout.take().unwrap());
    output.lines().next().unwrap().unwrap().rsplit(' ').next().unwrap().to_owned()
}

fn start_gateway(rack: &mut Rack, options: &[&str]) -> String {
    rack.start_as("gateway", &mut gateway_command(rack, options));
    address_of(rack.running.get_mut("gateway").unwrap())
}

/// With the number that it last acknowledged, as it is on the wire.
struct Master(TcpStream, [u8; 2]);

impl Master {
    fn open(address: &str) -> Self {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        stream.set_nodelay(true).unwrap();
        Self(stream, [0; 2])
    }

    fn connect(address: &str) -> Self {
        let mut master = Self::open(address);
        master.send(&START);
        assert_eq!(master.receive().unwrap(), STARTED);
        master
    }

    fn send(&mut self, frame: &[u8]) {
        self.0.write_all(&[&[0x68, frame.len() as u8], frame].concat()).unwrap();
    }

    fn interrogate(&mut self, number: u8) {
        self.send(&[&[number << 1, 0][..], &self.1, &INTERROGATE].concat());
    }

    /// None once the gateway has hung up.
    fn next_frame(&mut self) -> Option<Vec<u8>> {
        let mut header = [0; 2];
        self.0.read_exact(&mut header).ok()?;
        let mut frame = vec![0; header[1].into()];
        self.0.read_exact(&mut frame).unwrap();
        Some(frame)
    }

    /// The next frame that is not a bare acknowledgement.
    fn receive(&mut self) -> Option<Vec<u8>> {
        std::iter::from_fn(|| self.next_frame()).find(|frame| frame[0] != 0x01)
    }

    fn answer(&mut self, frame: &[u8]) {
        if frame == TEST {
            return self.send(&TESTED);
        }
        self.1 = (u16::from_le_bytes([frame[0], frame[1]]) + 2).to_le_bytes();
        self.send(&[[0x01, 0], self.1].concat());
    }

    /// Acknowledges and returns each ASDU up to the first that `is_last`.
    fn read_until(&mut self, is_last: impl Fn(&[u8]) -> bool) -> Vec<Vec<u8>> {
        let mut units: Vec<Vec<u8>> = Vec::new();
        while !units.last().is_some_and(|unit| is_last(unit)) {
            let frame = self.receive().unwrap();
            self.answer(&frame);
            units.extend((frame != TEST).then(|| frame[4..].into()));
        }
        units
    }
}

#[test]
fn the_window_is_kept_and_a_stopped_master_holds_up_no_other() {
    let mut rack = Rack::provisioned();
    let address = start_gateway(&mut rack, &NAMED);
    let mut master = Master::connect(&address);
    let first = master.read_until(|_| true);
    assert_eq!(first, [[70, 1, 4, 0, 1, 0, 0, 0, 0, 0]], "a gateway's first event says that it has started");
    (0..2).for_each(|number| master.interrogate(number));
    let frames: Vec<Vec<u8>> = (0..12).map(|_| master.receive().unwrap()).collect();
    assert!(frames.iter().zip(1..).all(|(frame, number)| frame[0] == number << 1));
    assert_eq!(
        frames[1][4..14],
        [3, 3, 20, 0, 1, 0, 1, 0, 0, 0x80],
        "a position is invalid until it is known"
    );

    master.send(&STOP);
    master.send(&TEST);
    assert_eq!(master.receive().unwrap(), TESTED, "neither the 13th frame nor the stop comes unacknowledged");
    master.send(&[0x01, 0, 13 << 1, 0]);
    assert_eq!(master.receive().unwrap(), STOPPED);

    let mut other = Master::connect(&address);
    other.interrogate(0);
    assert_eq!(other.receive().unwrap()[4..7], [100, 1, 7]);
    master.send(&START);
    master.send(&TEST);
    let answers = [(); 2].map(|()| master.receive().unwrap());
    assert_eq!(answers, [STARTED, TESTED], "the rest of the interrogation is stale, and went with the stop");
}

#[test]
fn a_master_that_breaks_the_protocol_is_dropped_and_the_gateway_goes_on() {
    let mut rack = Rack::provisioned();
    let address = start_gateway(&mut rack, &NAMED);
    let mut first = Master::connect(&address);
    first.read_until(|unit| unit[0] == 70);
    first.send(&TEST);
    assert_eq!(first.receive().unwrap(), TESTED);
    let out_of_sequence = [&[0x68, 14, 10, 0, 0, 0][..], &INTERROGATE].concat();
    for bytes in [
        b"GET / HTTP/1.1\r\n",
        &[0x68, 0][..],
        &[0x68, 4, 1, 0, 8, 0],
        &[0x68, 5, 0, 0, 0, 0, 1],
        &out_of_sequence,
        &[0x68, 13, 0, 0, 1, 0, 102, 0x81, 5, 0, 1, 0, 1, 0, 0],
    ] {
        let mut master = Master::connect(&address);
        master.0.write_all(bytes).unwrap();
        assert_eq!(master.receive(), None);
    }
    // A thread of its own writes the messages.
    let dropped = || rack.stderr("gateway").matches("Dropped the master").count();
    eventually(|| dropped() >= 6);
    assert_eq!(dropped(), 6);
}

/// Waits until every point is known. The fleet's positions have addresses 1 (BN), 4 (N1) and 7 (T).
fn await_first_polls(address: &str) {
    eventually(|| {
        let mut master = Master::connect(address);
        master.interrogate(0);
        let units = master.read_until(|unit| unit[..3] == [100, 1, 10]);
        let mut states =
            units.iter().filter(|unit| [1, 3].contains(&unit[0])).flat_map(|unit| unit[6..].chunks(4));
        states.all(|state| state[3] & 0x80 == 0)
    });
}

fn is_position(unit: &[u8], address: u8, state: u8) -> bool {
    unit[0] == 31 && unit[6..10] == [address, 0, 0, state]
}

#[test]
fn a_standby_is_told_the_trip_that_went_to_a_dead_connection() {
    let mut rack = Rack::up();
    let address = start_gateway(&mut rack, &["--t1", "255", "--k", "100"]);
    await_first_polls(&address);
    let mut dead = Master::connect(&address);
    rack.fault("n1", true);
    while !is_position(&dead.receive().unwrap()[4..], 7, 2) {}
    let told = Master::connect(&address).read_until(|unit| is_position(unit, 7, 2));
    assert!(told.iter().any(|unit| is_position(unit, 1, 1)));
}

#[test]
fn a_commanded_position_comes_before_the_termination_and_names_its_cause() {
    let mut rack = Rack::up();
    let address = start_gateway(&mut rack, &["--commands-from", "127.0.0.1", "--poll-ms", "60000"]);
    open_n1(&address);
}

#[test]
fn a_gateway_on_a_key_has_its_commands_logged_under_that_keys_name() {
    let mut rack = Rack::up();
    assert_eq!(rack.larkspur("keys fleet issue North --role operator").0, 0);
    let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
    command.args("gateway fleet/operators/North North --points points.csv".split(' '));
    command.args(["--listen", "127.0.0.1:0", "--commands-from", "127.0.0.1"]);
    rack.start_as("gateway", command.current_dir(rack.directory.path()).stdout(Stdio::piped()));
    open_n1(&address_of(rack.running.get_mut("gateway").unwrap()));
    assert!(
        rack.larkspur("ask fleet log N1 --wait-ms 30000").1.contains(r#"by North (verified) for "SCADA""#)
    );
}

fn open_n1(address: &str) {
    await_first_polls(address);
    let mut master = Master::connect(address);
    for (number, qualifier) in [(0, 0x81), (2, 0x01)] {
        master.send(&[number, 0, 0, 0, 46, 1, 6, 0, 1, 0, 6, 0, 0, qualifier]);
    }
    let told = master.read_until(|unit| unit[..3] == [46, 1, 10]);
    assert!(told.iter().any(|unit| is_position(unit, 4, 1) && unit[2] == 11), "{told:?}");
}

#[test]
fn the_window_and_the_timers_can_be_set() {
    let mut rack = Rack::provisioned();
    let address = start_gateway(&mut rack, &["--k", "2", "--t1", "2", "--t3", "1"]);
    let mut idle = Master::connect(&address);
    idle.read_until(|unit| unit[0] == 70);
    assert_eq!(idle.receive().unwrap(), TEST);
    let mut master = Master::connect(&address);
    master.interrogate(0);
    let frames = std::iter::from_fn(|| master.receive());
    assert_eq!(frames.filter(|frame| frame[0] & 1 == 0).count(), 2);
    eventually(|| rack.stderr("gateway").contains("acknowledged nothing for 2s"));
}

#[test]
fn a_master_that_keeps_its_window_full_of_reads_has_each_answered_before_many_more_are_taken() {
    let mut rack = Rack::provisioned();
    let mut master = Master::connect(&start_gateway(&mut rack, &[]));
    let (mut asked, mut taken, mut heard, mut answered) = (0u16, 0, 0u16, 0);
    while taken < 200 {
        while asked - taken < 12 {
            let numbers = [asked << 1, heard << 1].map(u16::to_le_bytes).concat();
            master.send(&[&numbers[..], &[102, 1, 5, 0, 1, 0, 1, 0, 0]].concat());
            asked += 1;
        }
        let frame = master.next_frame().unwrap();
        taken = u16::from_le_bytes([frame[2], frame[3]]) >> 1;
        if frame[0] & 1 == 0 {
            heard += 1;
            answered += u16::from(frame[6] == 5);
            master.send(&[[0x01, 0], (heard << 1).to_le_bytes()].concat());
        }
    }
    assert!(answered >= 100, "{taken} reads were taken, and {answered} answered");
}

#[test]
fn the_gateway_serves_on_when_its_messages_cannot_be_written() {
    let rack = Rack::provisioned();
    let mut gateway = gateway_command(&rack, &[]).stderr(Stdio::piped()).spawn().unwrap();
    drop(gateway.stderr.take());
    let address = address_of(&mut gateway);
    let served = std::panic::catch_unwind(|| {
        for _ in 0..20 {
            eventually(|| {
                let mut master = Master::open(&address);
                master.0.write_all(b"\x68\x04\x07\0\0\0nonsense").is_ok() && master.receive().is_some()
            });
        }
    });
    let survived = gateway.try_wait().unwrap().is_none();
    gateway.kill().unwrap();
    gateway.wait().unwrap();
    assert!(survived && served.is_ok());
}

#[test]
fn a_point_list_in_use_is_shared_as_it_is_and_never_changed() {
    let mut rack = Rack::provisioned();
    start_gateway(&mut rack, &[]);
    let list = || std::fs::read_to_string(rack.directory.path().join("points.csv")).unwrap();
    let before = list();
    for (source, serves) in [("South", false), ("North", true)] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
        command.args(["gateway", "fleet", source, "--points", "points.csv", "--listen", "127.0.0.1:0"]);
        command.args(["--events", source]);
        let mut other = command.current_dir(rack.directory.path()).stdout(Stdio::piped()).spawn().unwrap();
        let served = BufReader::new(other.stdout.take().unwrap()).lines().next().is_some();
        other.kill().unwrap();
        other.wait().unwrap();
        assert_eq!((served, list()), (serves, before.clone()), "{source}");
    }
}

const OPEN: u8 = 0x01;
const CLOSE: u8 = 0x02;

/// A fleet whose N1 takes this long to move, and a master that has selected it.
fn selected(operate_ms: f64, state: u8) -> (Rack, Master) {
    let mut file = two_feeders();
    file.switches[1].operate_ms = Some(operate_ms);
    let mut rack = Rack::install(file.clone());
    rack.provision(&file);
    rack.start_all();
    let address = start_gateway(&mut rack, &["--commands-from", "127.0.0.1", "--t1", "255"]);
    await_first_polls(&address);
    let mut master = Master::connect(&address);
    master.read_until(|unit| unit[0] == 70);
    master.select(state);
    (rack, master)
}

impl Master {
    fn select(&mut self, state: u8) {
        self.send(&[0, 0, self.1[0], self.1[1], 46, 1, 6, 0, 1, 0, 6, 0, 0, 0x80 | state]);
        assert_eq!(self.read_until(|unit| unit[0] == 46 && unit[2] & 0x3F == 7).last().unwrap()[2], 7);
    }

    fn execute(&mut self, state: u8) {
        self.send(&[2, 0, self.1[0], self.1[1], 46, 1, 6, 0, 1, 0, 6, 0, 0, state]);
    }

    fn is_terminated_as_done(&mut self) -> bool {
        self.read_until(|unit| unit[0] == 46 && unit[2] & 0x3F == 10).last().unwrap()[2] == 10
    }
}

#[test]
fn a_close_does_not_end_a_hold_that_came_after_its_select() {
    let (rack, mut master) = selected(400.0, CLOSE);
    rack.ask("open N1");
    master.execute(CLOSE);
    assert!(!master.is_terminated_as_done());
    assert_eq!(rack.commands(), [("N1", Position::Open)]);
}

#[test]
fn a_command_that_a_restart_interrupts_ends_as_its_switch_does() {
    let (mut rack, mut master) = selected(2000.0, OPEN);
    master.execute(OPEN);
    eventually(|| !rack.commands().is_empty());
    rack.restart("N1");
    assert!(master.is_terminated_as_done());
}

#[test]
fn a_command_is_not_given_up_while_its_controller_works_on_it() {
    let (rack, mut master) = selected(4000.0, OPEN);
    rack.signal("N1", "STOP");
    master.execute(OPEN);
    std::thread::sleep(Duration::from_millis(6500));
    rack.signal("N1", "CONT");
    assert!(master.is_terminated_as_done());
}

/// N1's `held` has address 5.
fn is_hold(unit: &[u8]) -> bool {
    unit[0] == 30 && unit[6..10] == [5, 0, 0, 1]
}

#[test]
fn a_close_ends_only_a_hold_that_its_master_had_been_told_of_when_it_selected() {
    let mut rack = Rack::up();
    let address = start_gateway(&mut rack, &["--commands-from", "127.0.0.1", "--t1", "255", "--k", "100"]);
    let [mut early, mut late] = [(); 2].map(|()| Master::connect(&address));
    early.read_until(|unit| unit[0] == 70);
    await_first_polls(&address);
    // Its select leaves now, and waits in the network.
    rack.ask("open N1");
    late.read_until(is_hold);
    rack.ask("status");
    early.select(CLOSE);
    early.execute(CLOSE);
    assert!(!early.is_terminated_as_done());
    assert_eq!(rack.commands(), [("N1", Position::Open)]);
    late.keep_up();
    late.select(CLOSE);
    late.execute(CLOSE);
    assert!(late.is_terminated_as_done());
}

/// Its address in the point list.
fn control(rack: &Rack, id: &str, point: &str) -> [u8; 2] {
    let list = std::fs::read_to_string(rack.directory.path().join("points.csv")).unwrap();
    let mut rows = list.lines().map(|line| Vec::from_iter(line.split(',')));
    rows.find(|row| row.contains(&id) && row.contains(&point)).unwrap()[0]
        .parse::<u16>()
        .unwrap()
        .to_le_bytes()
}

impl Master {
    /// Acknowledges all that comes, until it has answered two tests of the link in a row. The second was sent after this began.
    fn keep_up(&mut self) {
        let mut tests = 0;
        while tests < 2 {
            let frame = self.receive().unwrap();
            tests = if frame == TEST { tests + 1 } else { 0 };
            self.answer(&frame);
        }
    }

    /// Its `turn`th command. The select leaves before anything more is read. Returns whether it is done.
    fn command(&mut self, turn: u8, [low, high]: [u8; 2], state: u8) -> bool {
        self.send(&[4 * turn, 0, self.1[0], self.1[1], 46, 1, 6, 0, 1, 0, low, high, 0, 0x80 | state]);
        assert_eq!(self.read_until(|unit| unit[0] == 46 && unit[2] & 0x3F == 7).last().unwrap()[2], 7);
        self.send(&[4 * turn + 2, 0, self.1[0], self.1[1], 46, 1, 6, 0, 1, 0, low, high, 0, state]);
        self.is_terminated_as_done()
    }
}

/// The master's select waits in the network while `meanwhile` happens, and is refused. The same is then ordered
/// again, and a command after a quiet spell is done the first time.
fn a_select_waits(
    mut rack: Rack,
    before: Option<&str>,
    meanwhile: &str,
    (id, point, state): (&str, &str, u8),
) {
    before.into_iter().for_each(|order| assert_eq!(rack.order(order), "done"));
    let address = start_gateway(&mut rack, &["--commands-from", "127.0.0.1", "--t1", "255", "--k", "100"]);
    await_first_polls(&address);
    let (mut master, control) = (Master::connect(&address), control(&rack, id, point));
    master.keep_up();
    assert_eq!(rack.order(meanwhile), "done");
    std::thread::sleep(Duration::from_secs(2));
    assert!(!master.command(0, control, state), "it has ended what came after its select");
    master.keep_up();
    assert_eq!(rack.order(meanwhile), "done");
    std::thread::sleep(Duration::from_secs(1));
    master.keep_up();
    assert!(master.command(1, control, state));
}

#[test]
fn a_waiting_select_ends_no_hold_that_was_renewed_meanwhile() {
    a_select_waits(Rack::up(), Some("open N1 --as First"), "open N1 --as Second", ("N1", "command", CLOSE));
}

#[test]
fn a_waiting_select_feeds_no_line_that_the_next_substation_has_darkened_meanwhile() {
    a_select_waits(Rack::up(), None, "open BS", ("T", "command", CLOSE));
}

#[test]
fn a_waiting_select_lifts_no_tag_that_was_hung_meanwhile() {
    a_select_waits(Rack::up(), None, "tag n2 --holder SCADA", ("n2", "tag", OPEN));
}

#[test]
fn a_waiting_select_lifts_its_own_older_tag_whatever_other_crews_did_meanwhile() {
    let (tag, untag) = ("tag n2 --at N1 --holder Ana", "untag n2 --holder Ana");
    let again = "tag n2 --at N1 --holder SCADA";
    for (meanwhile, is_done) in [(vec![tag], true), (vec![tag, untag], true), (vec![again, tag], false)] {
        let mut rack = Rack::up();
        assert_eq!(rack.order(again), "done");
        let address =
            start_gateway(&mut rack, &["--commands-from", "127.0.0.1", "--t1", "255", "--k", "100"]);
        await_first_polls(&address);
        let (mut master, control) = (Master::connect(&address), control(&rack, "n2", "tag"));
        master.keep_up();
        meanwhile.iter().for_each(|order| assert_eq!(rack.order(order), "done"));
        assert_eq!(master.command(0, control, OPEN), is_done, "{meanwhile:?}");
        assert_eq!(rack.ask("tags").to_string().contains("SCADA"), !is_done, "{meanwhile:?}");
    }
}

#[test]
fn a_waiting_select_turns_on_no_automation_that_was_turned_off_meanwhile() {
    a_select_waits(Rack::up(), None, "automation off BN", ("BN", "automation", CLOSE));
}

#[test]
fn a_waiting_select_reports_no_repair_of_a_fault_that_came_meanwhile() {
    let mut rack = Rack::up();
    let address = start_gateway(&mut rack, &["--commands-from", "127.0.0.1", "--t1", "255", "--k", "100"]);
    await_first_polls(&address);
    let (mut master, control) = (Master::connect(&address), control(&rack, "n1", "repaired"));
    master.keep_up();
    rack.fault("n1", true);
    eventually(|| rack.commands().contains(&("T", Position::Closed)));
    std::thread::sleep(Duration::from_secs(2));
    assert!(!master.command(0, control, CLOSE));
    rack.fault("n1", false);
    master.keep_up();
    assert!(master.command(1, control, CLOSE));
}

#[test]
fn a_waiting_select_feeds_no_line_behind_a_hold_that_the_gateway_cannot_hear_of() {
    let mut rack = Rack::up();
    let (path, nobody) =
        (rack.directory.path().join("fleet").join(ROSTER_FILE), UdpSocket::bind("127.0.0.1:0").unwrap());
    let roster = std::fs::read_to_string(&path).unwrap();
    let n1 = Roster::read(path.parent().unwrap()).unwrap().find("N1").unwrap().address;
    std::fs::write(&path, roster.replace(&n1.to_string(), &nobody.local_addr().unwrap().to_string()))
        .unwrap();
    let address = start_gateway(&mut rack, &["--commands-from", "127.0.0.1", "--t1", "255", "--k", "100"]);
    std::fs::write(&path, roster).unwrap();
    nobody.recv(&mut [0]).unwrap();
    let (mut master, control) = (Master::connect(&address), control(&rack, "T", "command"));
    (0..3).for_each(|_| master.keep_up());
    rack.ask("open N1");
    std::thread::sleep(Duration::from_secs(2));
    assert!(!master.command(0, control, CLOSE));
    assert_eq!(rack.commands(), [("N1", Position::Open)]);
    master.keep_up();
    assert!(master.command(1, control, CLOSE));
}

#[test]
fn events_wait_for_a_master_through_a_kill_of_the_gateway_and_a_change_of_addresses() {
    for options in [&[][..], &NAMED, &["--same-master", "127.0.0.1,127.0.0.2"]] {
        let mut rack = Rack::up();
        let address = start_gateway(&mut rack, options);
        await_first_polls(&address);
        // It acknowledges nothing.
        let mut dead = Master::connect(&address);
        rack.ask("open N1");
        while !is_position(&dead.receive().unwrap()[4..], 4, 1) {}
        rack.kill("gateway");
        rack.ask("close N1");
        let list = rack.directory.path().join("points.csv");
        std::fs::write(&list, std::fs::read_to_string(&list).unwrap().replace("\n4,", "\n200,")).unwrap();
        let mut master = Master::connect(&start_gateway(&mut rack, options));
        master.interrogate(0);
        let mut told = master.read_until(|unit| unit[..3] == [100, 1, 10]);
        let opening = told.iter().position(|unit| is_position(unit, 200, 1)).expect("the opening has waited");
        if !told.iter().any(|unit| is_position(unit, 200, 2)) {
            told.extend(master.read_until(|unit| is_position(unit, 200, 2)));
        }
        assert!(told[opening..].iter().any(|unit| unit[0] == 70), "{told:?}");
    }
}

#[test]
fn beyond_loopback_plain_text_must_be_asked_for() {
    let rack = Rack::provisioned();
    for protocol in ["iec104", "dnp3"] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
        command.args("gateway fleet North --points points.csv --listen 0.0.0.0:0 --protocol".split(' '));
        command
            .arg(protocol)
            .current_dir(rack.directory.path())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        let mut gateway = command.spawn().unwrap();
        let served = BufReader::new(gateway.stdout.take().unwrap()).lines().next().is_some();
        if served {
            gateway.kill().unwrap();
        }
        let said = String::from_utf8(gateway.wait_with_output().unwrap().stderr).unwrap();
        assert!(!served && said.contains("--plain-text"), "{said}");
    }
}

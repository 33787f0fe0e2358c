//! A datagram to a host that is gone waits 3 s for address resolution, charged to its socket's send buffer.

use crate::rack::{Rack, two_feeders};
use larkspur_grid::{Kind, Position, Section, Switch};
use larkspur_node::clock::monotonic;
use larkspur_operator::{Client, Contact, Request, Roster, Switchboard};
use std::net::UdpSocket;
use std::process::Command;
use std::time::Duration;

const ABSENT: usize = 60;
const ISOLATED: &str = "LARKSPUR_TEST_IS_ISOLATED";

/// Unless this is the copy that runs in a network namespace of its own, it runs that copy and returns false.
fn is_isolated(test: &str) -> bool {
    if std::env::var_os(ISOLATED).is_some() {
        return true;
    }
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--net", "--map-root-user"]);
        command
    };
    if !unshare().arg("true").status().is_ok_and(|status| status.success()) {
        larkspur_files::notice!("NOT RUN: {test} needs a network namespace, and this machine gives none.");
        return false;
    }
    let mut copy = unshare();
    copy.arg(std::env::current_exe().unwrap()).args([test, "--ignored"]).env(ISOLATED, "1");
    assert!(copy.status().unwrap().success());
    false
}

fn ip(arguments: &str) {
    assert!(Command::new("ip").args(arguments.split(' ')).status().unwrap().success(), "{arguments}");
}

/// N1 runs, and its laterals' addresses lead to a link where nobody answers. Returns them, and last N1.
fn among_absent_neighbours() -> (Rack, Vec<Contact>) {
    ["link set lo up", "link add near up type veth peer name far", "link set far up"]
        .into_iter()
        .for_each(ip);
    std::fs::write("/proc/sys/net/ipv4/conf/near/route_localnet", "1").unwrap();
    let mut file = two_feeders();
    for n in 0..ABSENT {
        file.sections.push(Section::new(format!("l{n}"), 1.0));
        let ends = [format!("n{}", 1 + n % 2), format!("l{n}")];
        file.switches.push(Switch::new(format!("L{n}"), ends, Kind::Switch, Position::Closed));
    }
    let mut rack = Rack::install(file.clone());
    rack.provision(&file);
    let roster = Roster::read(&rack.fleet()).unwrap();
    let mut contacts: Vec<Contact> =
        (0..ABSENT).map(|n| roster.find(&format!("L{n}")).unwrap().clone()).collect();
    contacts
        .iter()
        .for_each(|contact| ip(&format!("route add table local {} dev near", contact.address.ip())));
    contacts.push(roster.find("N1").unwrap().clone());
    rack.start("N1");
    rack.await_ready("N1");
    (rack, contacts)
}

#[test]
#[ignore = "needs a network namespace: .ci/checks/field.sh"]
fn a_controller_loses_no_datagram_to_a_live_host_for_those_that_are_gone() {
    if !is_isolated("a_controller_loses_no_datagram_to_a_live_host") {
        return;
    }
    let (_rack, contacts) = among_absent_neighbours();
    let (socket, mut buffer) = (UdpSocket::bind("127.0.0.1:0").unwrap(), [0; 1500]);
    socket.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    // Each call is sent once, over three rounds of address resolution.
    for call in 0..200 {
        let mut switchboard = Switchboard::default();
        switchboard.call(&contacts[ABSENT], Request::Ping);
        switchboard.transmit(monotonic(), |address, bytes| drop(socket.send_to(bytes, address)));
        assert!(socket.recv(&mut buffer).is_ok(), "the reply to call {call} was lost");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
#[ignore = "needs a network namespace: .ci/checks/field.sh"]
fn a_client_hears_a_live_controller_behind_any_number_that_are_gone() {
    if !is_isolated("a_client_hears_a_live_controller") {
        return;
    }
    let (_rack, contacts) = among_absent_neighbours();
    // Every tenth call is to the one that runs.
    let asked = Vec::from_iter((0..800).map(|n| &contacts[if n % 10 == 9 { ABSENT } else { n % ABSENT }]));
    let answered = Client::new(&contacts, Duration::from_secs(2)).unwrap().roll_call(&asked, Duration::MAX);
    assert_eq!(answered.into_iter().filter(|&it| it).count(), 80);
}

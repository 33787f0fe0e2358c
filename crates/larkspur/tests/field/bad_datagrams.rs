use crate::rack::{Rack, eventually};
use larkspur_files::folder::Folder;
use larkspur_mesh::{Order, OrderId, Secret};
use larkspur_operator::{Contact, Request, Switchboard};
use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

/// Records all that is sent to T by its neighbours, on its way there.
fn tap(rack: &Rack, target: SocketAddr) -> Receiver<Vec<u8>> {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for id in ["N1", "BS"] {
        let mut folder = Folder::read(&rack.folder(id)).unwrap();
        let link = folder.links.neighbours.iter_mut().find(|link| link.id == "T").unwrap();
        link.address = socket.local_addr().unwrap();
        folder.files().write(&rack.folder(id)).unwrap();
    }
    let (recorder, recorded) = channel();
    std::thread::spawn(move || {
        let mut buffer = [0; 1500];
        while let Ok(length) = socket.recv(&mut buffer)
            && recorder.send(buffer[..length].to_vec()).is_ok()
        {
            socket.send_to(&buffer[..length], target).unwrap();
        }
    });
    recorded
}

/// Gives an order until it is answered or `rounds` are over, and returns every datagram that was sent.
fn record_order(contact: &Contact, order: Order, rounds: u64) -> (bool, Vec<Vec<u8>>) {
    let (socket, mut switchboard) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Switchboard::default());
    socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    switchboard.call(contact, Request::Order(OrderId(rounds), order));
    let (mut sent, mut buffer) = (Vec::new(), [0; 1500]);
    let answered = (0..rounds).any(|_| {
        switchboard.transmit(larkspur_node::clock::monotonic(), |address, bytes| {
            socket.send_to(bytes, address).unwrap();
            sent.push(bytes.to_vec());
        });
        socket.recv(&mut buffer).is_ok_and(|length| switchboard.receive(&buffer[..length]).is_some())
    });
    (answered, sent)
}

/// A recorded datagram as it was, or spoilt in a way that `chance` picks.
fn spoilt(mut datagram: Vec<u8>, chance: usize) -> Vec<u8> {
    let place = (chance >> 8) % datagram.len();
    match chance % 6 {
        0 => {}
        1 => datagram[place] ^= 1 << (chance >> 4 & 7),
        2 => datagram.truncate(place),
        3 => datagram.resize(1201 + place * 50 % 8000, 0),
        4 => datagram[1..7].copy_from_slice(&larkspur_grid::Key::of("BN").0),
        _ => datagram[place..]
            .iter_mut()
            .zip(1..)
            .for_each(|(byte, n)| *byte = (chance.wrapping_mul(n) >> 9) as u8),
    }
    datagram
}

fn private_memory_kib(rack: &Rack, id: &str) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/smaps_rollup", rack.running[id].id())).unwrap();
    status
        .lines()
        .find_map(|line| line.strip_prefix("Anonymous:")?.trim().strip_suffix(" kB")?.parse().ok())
        .unwrap()
}

#[test]
#[ignore = "slow: .ci/checks/field.sh"]
fn a_flood_of_replayed_and_spoilt_datagrams_moves_no_switch_and_grows_no_memory() {
    let mut rack = Rack::provisioned();
    let contact = Folder::read(&rack.folder("T")).unwrap().contact();
    let tapped = tap(&rack, contact.address);
    rack.start_all();

    // Record all that once made T close and open, then leave n2 dark, so that T could close again.
    assert_eq!(rack.order("open N1"), "done");
    let mut recorded = Vec::new();
    for (order, rounds) in [(Order::Close, 600), (Order::Open, 601)] {
        let (answered, sent) = record_order(&contact, order, rounds);
        assert!(answered);
        recorded.extend(sent);
    }
    assert_eq!(rack.commands().len(), 3);
    let (answered, forged) =
        record_order(&Contact { secret: Secret([0; 32]), ..contact.clone() }, Order::Close, 3);
    assert!(!answered);
    recorded.extend(forged.into_iter().chain(tapped.try_iter()));

    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let flood = |count: usize| {
        for n in 0..count {
            let chance = n.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 20;
            socket.send_to(&spoilt(recorded[n % recorded.len()].clone(), chance), contact.address).unwrap();
        }
    };
    for life in ["the same", "the next"] {
        let ignored = || rack.ask("switch T")["ignored_datagrams"].as_u64().unwrap();
        flood(20_000);
        let (start, before) = (ignored(), private_memory_kib(&rack, "T"));
        eventually(|| {
            flood(50_000);
            ignored() > start + 100_000
        });
        // One byte kept for each datagram would be 98 KiB.
        assert!(private_memory_kib(&rack, "T") <= before + 48, "in {life} life");
        assert_eq!(rack.commands(), [], "in {life} life");
        rack.kill("T");
        std::fs::remove_dir_all(rack.folder("T").join("disk")).unwrap();
        rack.start_all();
    }
    assert_eq!(rack.order("close T"), "done");
}

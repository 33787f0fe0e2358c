//! Carries datagrams straight from host to host, several to a packet, and notes which hosts can be heard.
//! Operators' calls come in by the same port.

use super::errand::Flight;
use super::site::Site;
use super::socket::{Arrival, LOOPBACK, Socket, TICK};
use crate::error::{Context, Result};
use crate::messages::HostIx;
use crate::tally::Tally;
use larkspur_mesh::Time;
use larkspur_operator::Forwarder;
use larkspur_operator::seal::{seal, unseal};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// With its header and seal, a packet then fits an MTU of 1,500.
const CARGO_BYTES: usize = 1350;
/// At most this much is added to each datagram in a packet.
const FRAMING_BYTES: usize = 24;
const ARRIVALS_PER_ROUND: usize = 1000;

pub struct Border {
    socket: Socket,
    /// Between operators' calls and the controllers.
    inner: Socket,
    /// The hosts that share a link with this one, and when each was last heard.
    heard_us: BTreeMap<HostIx, AtomicU64>,
}

#[derive(Serialize, Deserialize)]
struct Packet<F> {
    from: HostIx,
    sent: Time,
    cargo: Vec<F>,
}

impl Border {
    /// None in the lab's own process.
    pub fn open(site: &Site) -> Result<Option<Border>> {
        if !site.plan.is_remote {
            return Ok(None);
        }
        let hosts = site.posts.values().flat_map(|post| post.routes.read().clone()).map(|route| route.host);
        let heard_us: BTreeMap<_, _> =
            hosts.filter(|&host| host != site.plan.host).map(|host| (host, 0.into())).collect();
        let address = site.plan.borders[site.plan.host];
        let socket = Socket::bind(address).about(format_args!("can't listen on UDP {address}"))?;
        socket.udp.set_nonblocking(true).about(address)?;
        let inner = Socket::bind(LOOPBACK).about("can't listen on loopback")?;
        Ok(Some(Border { socket, inner, heard_us }))
    }

    pub fn send<'a>(&self, site: &Site, host: HostIx, flights: impl Iterator<Item = &'a Flight>) {
        let (mut cargo, mut bytes) = (Vec::new(), 0);
        for flight in flights {
            let more = FRAMING_BYTES + flight.datagram.len();
            if bytes + more > CARGO_BYTES {
                self.send_packet(site, host, std::mem::take(&mut cargo));
                bytes = 0;
            }
            bytes += more;
            cargo.push(flight);
        }
        self.send_packet(site, host, cargo);
    }

    /// Sends each peer an empty packet, and returns when each was last heard.
    pub fn probe(&self, site: &Site) -> Vec<(HostIx, Time)> {
        self.heard_us.keys().for_each(|&host| self.send_packet(site, host, Vec::new()));
        self.heard_us.iter().map(|(&host, heard_us)| (host, Time(heard_us.load(SeqCst)))).collect()
    }

    fn send_packet(&self, site: &Site, host: HostIx, cargo: Vec<&Flight>) {
        let packet = Packet { from: site.plan.host, sent: site.clock.now(), cargo };
        let bytes =
            seal(postcard::to_stdvec(&packet).expect("plain data always encodes"), &site.plan.border_secret);
        // What can't be sent shows up as exported and never imported.
        let _ = self.socket.udp.send_to(&bytes, site.plan.borders[host]);
    }

    pub fn receive(&self, site: &Site) {
        crate::threads::run_ahead();
        let (mut buffer, mut forwarder) = ([0; 1500], Forwarder::default());
        let contact_of = |key| site.post_of(key).map(|post| &post.contact);
        while !site.stop.is_raised() {
            let mut tally = Tally::default();
            for _ in 0..ARRIVALS_PER_ROUND {
                let Some(Arrival { datagram, from, .. }) = self.socket.try_receive(&mut buffer) else {
                    break;
                };
                if let Some(packet) = unseal(datagram, &site.plan.border_secret) {
                    tally.imported +=
                        postcard::from_bytes(packet).map_or(0, |packet| self.unload(site, packet));
                } else if let Some(controller) = forwarder.call(datagram, from, contact_of) {
                    let _ = self.inner.udp.send_to(datagram, controller);
                }
            }
            for _ in 0..ARRIVALS_PER_ROUND {
                let Some(Arrival { datagram, .. }) = self.inner.try_receive(&mut buffer) else { break };
                if let Some(operator) = forwarder.reply(datagram, contact_of) {
                    let _ = self.socket.udp.send_to(datagram, operator);
                }
            }
            tally.dropped = self.socket.new_drops();
            site.tally.lock().add(&tally);
            std::thread::sleep(TICK);
        }
    }

    fn unload(&self, site: &Site, packet: Packet<Flight>) -> u64 {
        site.clock.witness(packet.sent);
        if let Some(heard_us) = self.heard_us.get(&packet.from) {
            heard_us.store(site.clock.now().0, SeqCst);
        }
        let count = packet.cargo.len() as u64;
        for flight in packet.cargo {
            // Waiting here keeps a late step of the plant from holding up a shard's local traffic.
            site.gate.wait_for(flight.plant_step, &site.stop);
            site.hand_to_shard(flight);
        }
        count
    }
}

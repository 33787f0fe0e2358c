//! Neighbours merge their revocations after each start, and whenever a list grows.
//!
//! A controller asks each neighbour until an answer shows the same list as its own. A question brings a page of the
//! asker's list, and its answer the same page of the other's. The newest come first, so one page is nearly always enough.

use super::Revoked;
use larkspur_files::codec::{CHECKSUM_BYTES, digest, encode_onto};
use larkspur_files::folder::{Folder, Link};
use larkspur_files::revocation::{Authority, Revocation};
use larkspur_grid::{Key, Reason};
use larkspur_mesh::{Incarnation, Refusal, Time, addresses};
use larkspur_operator::wire;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

/// In place of the wire format's number. The two addresses follow, as in any datagram between neighbours.
const KIND: u8 = 0x7E;
const PAGE: usize = 12;
/// The wait for an answer, which doubles up to the second while none comes.
const ASK_AGAIN: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(8)];
/// A recording that is played over and over gets no more answers than this allows.
const ANSWER_GAP: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
struct Message {
    to: Key,
    /// The asker's, so that an answer from before its start can't pass for a new one.
    life: Incarnation,
    is_answer: bool,
    authority: Option<Authority>,
    digest: [u8; CHECKSUM_BYTES],
    page_number: u32,
    page: Vec<Revocation>,
}

struct Peer {
    key: Key,
    link: Link,
    is_shut_out: bool,
    /// Never, once their lists agree.
    ask_at: Time,
    patience: Duration,
    page_number: u32,
    answers_from: Time,
}

/// How much it has learned since its start of the revocations that it may have missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Told {
    NotYet,
    /// Or it has nobody to ask.
    ByNeighbour,
    /// A neighbour has some, and its own folder is too old to name the authority that would prove them.
    OfUnprovable,
    ByAdministrator,
}

pub struct Gossip {
    own: Key,
    life: Incarnation,
    peers: Vec<Peer>,
    /// Of its list, as neighbours compare it.
    digest: [u8; CHECKSUM_BYTES],
    told: Told,
    /// For the driver to send.
    pub outbox: Vec<(SocketAddr, Vec<u8>)>,
}

impl Gossip {
    pub fn new(own: Key, life: Incarnation) -> Self {
        Self {
            own,
            life,
            peers: Vec::new(),
            digest: Default::default(),
            told: Told::NotYet,
            outbox: Vec::new(),
        }
    }

    /// Call it at the start, and whenever the list or the folder has changed.
    pub fn begin(&mut self, now: Time, Folder { slice, links }: &Folder, revoked: &Revoked) {
        // A lab's folder has neither, and its fleet has no keys.
        let has_keys = revoked.noted.authority.is_some() || links.stamp.is_some();
        let asked = if has_keys { slice.neighbours.len() } else { 0 };
        let peer = |(place, link): (usize, &Link)| Peer {
            key: Key::of(&link.id),
            link: link.clone(),
            is_shut_out: revoked.shuts(link),
            ask_at: if place < asked && !revoked.shuts(link) { now } else { Time::NEVER },
            patience: ASK_AGAIN[0],
            page_number: 0,
            answers_from: now,
        };
        // A long list grows with each page, and must not go back to its first.
        let earlier =
            std::mem::replace(&mut self.peers, links.neighbours.iter().enumerate().map(peer).collect());
        for (peer, earlier) in self.peers.iter_mut().zip(earlier).filter(|(_, it)| it.ask_at != Time::NEVER) {
            peer.page_number = earlier.page_number;
        }
        self.digest = digest_of(revoked);
        match self.told {
            Told::NotYet if asked == 0 => self.told = Told::ByNeighbour,
            Told::OfUnprovable if revoked.noted.authority.is_some() => self.told = Told::NotYet,
            _ => {}
        }
    }

    /// Why it takes no order from a key, if it doesn't.
    pub fn objection(&self) -> Option<Refusal> {
        let (reason, cause) = match self.told {
            Told::ByNeighbour | Told::ByAdministrator => return None,
            Told::NotYet => {
                let neighbour = &self.peers.first()?.link.id;
                let cause = format!(
                    "The controller of {neighbour} does not answer. This one has heard no neighbour since its start"
                );
                (Reason::Unreachable, cause)
            }
            Told::OfUnprovable => (
                Reason::Unsafe,
                "This controller's folder is too old to check the fleet's revocations".into(),
            ),
        };
        let detail = format!(
            "{cause}, so it can't tell whether this key is revoked. The administrator can give the order, or `keys push`."
        );
        Some(Refusal { reason, detail })
    }

    pub fn hear_administrator(&mut self) {
        self.told = Told::ByAdministrator;
    }

    /// Whether the datagram claims to be from a computer that has been revoked.
    pub fn is_shut_out(&self, datagram: &[u8]) -> bool {
        addresses(datagram)
            .is_ok_and(|[from, _]| self.peers.iter().any(|it| it.is_shut_out && it.key == from))
    }

    pub fn is_meant(datagram: &[u8]) -> bool {
        datagram.first() == Some(&KIND)
    }

    /// Returns whether it was genuine.
    pub fn hear(&mut self, now: Time, datagram: &[u8], revoked: &mut Revoked) -> bool {
        let from = wire::controller_of(datagram);
        let Some(place) = self.peers.iter().position(|peer| Some(peer.key) == from) else { return false };
        let Peer { key, link, .. } = &self.peers[place];
        let heard = link.secrets().find_map(|secret| wire::open::<Message>(KIND, *key, &secret, datagram));
        let Some(heard) = heard.filter(|it| it.to == self.own) else { return false };
        heard.page.iter().rev().for_each(|&revocation| revoked.take_from_neighbour(revocation));
        if revoked.has_news {
            self.digest = digest_of(revoked);
        }
        // Under another authority, neither could prove what the other has.
        let is_settled = heard.digest == self.digest || heard.authority != revoked.noted.authority;
        let peer = &mut self.peers[place];
        if !heard.is_answer {
            // It may have just started, and this one been asking in vain for long.
            if peer.ask_at != Time::NEVER {
                peer.ask_at = peer.ask_at.min(now + ASK_AGAIN[0]);
            }
            if now >= peer.answers_from {
                peer.answers_from = now + ANSWER_GAP;
                let page = if is_settled { Vec::new() } else { page(revoked, heard.page_number) };
                let (to, authority) = (peer.key, revoked.noted.authority);
                self.send(
                    place,
                    Message { to, is_answer: true, authority, digest: self.digest, page, ..heard },
                );
            }
        } else if heard.life == self.life && is_settled {
            peer.ask_at = Time::NEVER;
            let is_unprovable = revoked.noted.authority.is_none() && heard.digest != self.digest;
            match self.told {
                Told::NotYet | Told::ByNeighbour if is_unprovable => self.told = Told::OfUnprovable,
                Told::NotYet => self.told = Told::ByNeighbour,
                _ => {}
            }
        } else if heard.life == self.life
            && heard.page_number == peer.page_number
            && peer.ask_at != Time::NEVER
        {
            peer.page_number = peer.page_number.wrapping_add(1);
            (peer.ask_at, peer.patience) = (now + ASK_AGAIN[0], ASK_AGAIN[0]);
        }
        true
    }

    pub fn poll(&mut self, now: Time, revoked: &Revoked) {
        for place in 0..self.peers.len() {
            let peer = &mut self.peers[place];
            if now < peer.ask_at {
                continue;
            }
            (peer.ask_at, peer.patience) = (now + peer.patience, ASK_AGAIN[1].min(peer.patience * 2));
            // Lists nearly always agree after a start, and healing needs the radio then.
            let is_first_word = self.told == Told::NotYet && peer.page_number == 0;
            let page = if is_first_word { Vec::new() } else { page(revoked, peer.page_number) };
            let (to, page_number, authority) = (peer.key, peer.page_number, revoked.noted.authority);
            let (life, digest) = (self.life, self.digest);
            self.send(place, Message { to, life, is_answer: false, authority, digest, page_number, page });
        }
    }

    fn send(&mut self, place: usize, message: Message) {
        let link = &self.peers[place].link;
        self.outbox.push((link.address, wire::seal(KIND, self.own, &link.secret, &message)));
    }

    pub fn next_wake(&self) -> Time {
        self.peers.iter().map(|peer| peer.ask_at).fold(Time::NEVER, Time::min)
    }
}

fn digest_of(revoked: &Revoked) -> [u8; CHECKSUM_BYTES] {
    digest(&encode_onto(Vec::new(), &BTreeSet::from_iter(revoked.proved.iter().map(|it| it.serial))))
}

/// The pages go round, newest first.
fn page(revoked: &Revoked, number: u32) -> Vec<Revocation> {
    let page = revoked.proved.rchunks(PAGE).nth(number as usize % revoked.proved.len().div_ceil(PAGE).max(1));
    page.into_iter().flatten().rev().copied().collect()
}

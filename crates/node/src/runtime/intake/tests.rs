//! A push in virtual time, through one narrow and lossy way to the whole fleet.

use super::Assembly;
use crate::desk::{Desk, Gate};
use larkspur_admin::push::{Cause, Courier, Parcel, Pushed};
use larkspur_files::Edition;
use larkspur_files::folder::OneTimeKey;
use larkspur_grid::Key;
use larkspur_mesh::{Incarnation, MAX_DATAGRAM, Secret, Time};
use larkspur_operator::wire::push::{Consignment, Receipt};
use larkspur_operator::{Answer, Contact};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

const PARCEL_BYTES: usize = 6_000;

fn parcel(place: usize) -> Parcel {
    let (id, address) = (place.to_string(), SocketAddr::from(([127, 0, 0, 1], place as u16)));
    let (sections, sources) = Default::default();
    Parcel {
        contact: Contact {
            key: Key::of(&id),
            id,
            address,
            secret: Secret([1; 32]),
            badge: None,
            sections,
            sources,
        },
        consignment: Consignment {
            revision: u64::MAX,
            digest: [0; 8],
            packing: u64::MAX - place as u64,
            replaces: None,
            sealed_for: [0; 8],
        },
        packed: (0..PARCEL_BYTES).map(|at| ((at + place) % 251) as u8).collect(),
    }
}

struct Pole {
    desk: Desk,
    assembly: Assembly,
    key: OneTimeKey,
    has_parcel: bool,
}

impl Pole {
    fn start(place: usize, life: u64) -> Pole {
        let Contact { key, secret, .. } = parcel(place).contact;
        let desk = Desk::new(key, [key; 2], Gate::with(secret), Incarnation(life), Time(0), Vec::new());
        Pole { desk, assembly: Assembly::default(), key: OneTimeKey::random(), has_parcel: false }
    }

    fn answer(&mut self, now: Time, place: usize, call: &[u8]) -> Option<Vec<u8>> {
        self.desk.handle_datagram(now, call, SocketAddr::from(([127, 0, 0, 1], 1)));
        if let Some((caller, consignment, piece)) = self.desk.pushes.pop() {
            let is_for_this_life = consignment.sealed_for == self.key.public().digest();
            if is_for_this_life && let Some(whole) = self.assembly.add(now, consignment.packing, piece) {
                let Parcel { contact, packed, .. } = parcel(place);
                assert_eq!(self.key.open(&whole, &contact.secret), Some(packed));
                self.has_parcel = true;
            }
            let receipt = if self.has_parcel {
                Receipt::InForce
            } else if is_for_this_life {
                Receipt::Wants(self.assembly.wanted())
            } else {
                Receipt::Holds(Edition { revision: u64::MAX, stamp: Some(u64::MAX) }, self.key.public())
            };
            self.desk.answer(now, caller, &Answer::Push(receipt));
        }
        self.desk.replies.pop().map(|(_, reply)| reply)
    }
}

/// One controller in 50 is dead, and some restart. Returns the seconds that it took, and the 95th percentile of the queue.
fn push(controllers: usize, kbps: u32, loss: f64) -> (f64, Duration) {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut poles = Vec::from_iter((0..controllers).map(|place| Pole::start(place, rng.random())));
    let (mut now, mut free_at, mut queues) = (Time(0), Time(0), Vec::new());
    let mut courier = Courier::new((0..controllers).map(parcel).collect(), now);
    // Each is for a pole, or for the courier.
    let mut flying: BTreeMap<(Time, u64), (Option<usize>, Vec<u8>)> = BTreeMap::new();
    let arrival = |rng: &mut ChaCha8Rng, sent: Time| {
        let ms = if rng.random_bool(0.1) { 100..800 } else { 10..100 };
        (!rng.random_bool(loss)).then(|| (sent + Duration::from_millis(rng.random_range(ms)), rng.random()))
    };
    while let Some(next) = courier.transmit(now, |to, call| {
        assert!(call.len() <= MAX_DATAGRAM);
        queues.push(free_at - now);
        free_at = free_at.max(now) + Duration::from_millis(8 * (call.len() as u64 + 28)) / kbps;
        flying.extend(arrival(&mut rng, free_at).map(|at| (at, (Some(to.port().into()), call.to_vec()))));
    }) {
        now = flying.first_key_value().map_or(next, |(&(at, _), _)| at.min(next));
        match flying.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove()) {
            Some((None, reply)) => courier.receive(now, &reply),
            Some((Some(place), call)) if place % 50 != 0 => {
                if !poles[place].has_parcel && rng.random_bool(0.005) {
                    poles[place] = Pole::start(place, rng.random());
                }
                let reply = poles[place].answer(now, place, &call);
                flying.extend(arrival(&mut rng, now).zip(reply.map(|reply| (None, reply))));
            }
            _ => {}
        }
    }
    let pushed = Pushed::of(courier.into_receipts());
    assert_eq!(pushed.behind.len(), controllers / 50, "{pushed}");
    assert!(pushed.behind.iter().all(|behind| behind.cause == Cause::Silent));
    queues.sort_unstable();
    let (seconds, queue) = ((now - Time(0)).as_secs_f64(), queues[queues.len() * 95 / 100]);
    println!(
        "{controllers} controllers, {kbps} kbit/s, loss {loss}: {seconds:.0} s, queue {queue:?}, at most {:?}",
        queues.last()
    );
    (seconds, queue)
}

#[test]
fn a_push_uses_much_of_any_way_and_leaves_no_long_queue_on_it() {
    for (controllers, kbps, loss) in
        [(100, 32, 0.05), (300, 250, 0.05), (2_000, 5_000, 0.05), (300, 250, 0.1)]
    {
        let (seconds, queue) = push(controllers, kbps, loss);
        let least = (controllers * PARCEL_BYTES * 8) as f64 / 1e3 / f64::from(kbps);
        assert!(seconds < 15.0 + 3.0 * least && queue < Duration::from_secs(2));
    }
}

#[test]
fn twelve_thousand_lossy_radios_have_their_parcels_within_a_minute() {
    assert!(push(12_000, 50_000, 0.05).0 < 60.0);
}

//! A neighbour that has the secret and sends nonsense may mislead a controller, but can neither hang nor crash it.

use larkspur_core::Healer;
use larkspur_grid::{NeighbourIx, Side, Slice};
use larkspur_lab::engine;
use larkspur_mesh::{
    Asked, Effect, Incarnation, Inputs, Order, OrderId, Pace, Protocol, Refusal, Time, View,
};
use larkspur_verify::Flaw;
use larkspur_verify::swarm::Swarm;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::{Serialize, de::DeserializeOwned};
use std::sync::{Arc, mpsc};
use std::time::Duration;

const NUMBERS: [u32; 12] = [0, 1, 2, 3, 9, 63, 255, 65_535, 1_000_000, 1 << 31, 4_000_000_000, u32::MAX];

/// The same value with one of its numbers replaced, if that still decodes.
fn garble<T: Serialize + DeserializeOwned>(value: &T, random: &mut ChaCha8Rng) -> Option<T> {
    let bytes = postcard::to_extend(value, Vec::new()).unwrap();
    let mut numbers: Vec<&[u8]> = bytes.split_inclusive(|byte| byte & 0x80 == 0).collect();
    let wrong = postcard::to_extend(NUMBERS.choose(random)?, Vec::new()).unwrap();
    let place = random.random_range(0..numbers.len());
    numbers[place] = &wrong;
    postcard::from_bytes(&numbers.concat()).ok()
}

/// The real controller, some of whose signals and records are garbled.
#[derive(Clone)]
struct Garbled {
    healer: Healer,
    seed: u64,
}

impl Protocol for Garbled {
    type Signal = <Healer as Protocol>::Signal;
    type Detail = <Healer as Protocol>::Detail;

    fn start(slice: Arc<Slice>, incarnation: Incarnation, now: Time) -> Self {
        Garbled { healer: Healer::start(slice, incarnation, now), seed: incarnation.0 }
    }
    fn hear(&mut self, from: NeighbourIx, incarnation: Incarnation, signal: Self::Signal) {
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        self.seed = random.random();
        let garbled = random.random_bool(0.2).then(|| garble(&signal, &mut random)).flatten();
        self.healer.hear(from, incarnation, garbled.unwrap_or(signal));
    }
    fn order(&mut self, now: Time, id: OrderId, order: Order, asked: Asked) {
        self.healer.order(now, id, order, asked);
    }
    fn step(&mut self, inputs: &Inputs<'_, Self::Detail>, effects: &mut Vec<Effect>) -> Pace {
        self.healer.step(inputs, effects)
    }
    fn watches_view(&self, view: &dyn View<Self::Detail>) -> bool {
        self.healer.watches_view(view)
    }
    fn signal(&self, to: NeighbourIx) -> Self::Signal {
        self.healer.signal(to)
    }
    fn detail(&self) -> Self::Detail {
        let (detail, mut random) = (self.healer.detail(), ChaCha8Rng::seed_from_u64(self.seed));
        random.random_bool(0.05).then(|| garble(&detail, &mut random)).flatten().unwrap_or(detail)
    }
    fn why_dark(&self, side: Side) -> Option<Refusal> {
        self.healer.why_dark(side)
    }
}

#[test]
fn no_number_in_a_signal_or_a_record_hangs_or_crashes_a_controller() {
    let seeds = 1000;
    let (sender, ends) = mpsc::channel();
    std::thread::spawn(move || {
        (0..seeds).into_par_iter().for_each(|seed| {
            let trial = Swarm::new(engine::<Healer>()).draw(seed);
            let _ = sender.send((seed, trial.rehearse(engine::<Garbled>()).failure));
        });
    });
    let mut crashes = Vec::new();
    for _ in 0..seeds {
        let (seed, failure) = ends.recv_timeout(Duration::from_secs(120)).expect("no controller hangs");
        let crash = failure.filter(|failure| matches!(failure.flaw, Flaw::Panic | Flaw::Spin));
        crashes.extend(crash.map(|crash| format!("seed {seed}: {crash}")));
    }
    assert!(crashes.is_empty(), "{}", crashes.join("\n"));
}

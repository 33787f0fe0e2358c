//! Load is moved away and brought back by each kind of order, while many disks are slow or full.

use super::network;
use super::pick::pick;
use super::profile::Profile;
use super::transfers::choose;
use larkspur_grid::Grid;
use larkspur_scenario::{Action, DiskState, Event, Scenario};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

/// An order that moves live load has 30 s, and its load is looked at 5 s after its answer.
const ORDER_GAP_MS: f64 = 36_000.0;

pub fn story(grid: &Grid, seed: u64, rng: &mut ChaCha8Rng) -> Scenario {
    let network = network::draw(Profile::Faults, rng);
    let closed = Vec::from_iter((0..grid.switches().len()).map(|it| grid.is_normally_closed(it)));
    let mut orders = Vec::new();
    if let Some((switch, to)) = choose(grid, &closed, rng) {
        let feeder = grid.feeders_of(to).choose(rng).expect("a tie is on a feeder");
        let normalize = Action::Normalize { switch: grid.feeders()[*feeder].breaker };
        let (transfer, open) = (Action::Transfer { switch, to }, Action::Open { switch });
        orders.extend(pick(
            rng,
            &[
                [transfer, normalize],
                [transfer, normalize],
                [transfer, Action::Transfer { switch: to, to: switch }],
                [open, Action::Release { switch }],
                [open, Action::Close { switch }],
            ],
        ));
    }
    let (mut events, mut at_ms) = (Vec::new(), 1000.0);
    for order in orders {
        let share = pick(rng, &[0.0, 0.3, 1.0]);
        for switch in 0..closed.len() {
            let slow = (DiskState::Slow, pick(rng, &[50.0, 400.0, 2000.0]));
            let (state, delay_ms) = pick(rng, &[slow, slow, (DiskState::Full, 0.0)]);
            // A disk that is full beforehand stops most orders from moving anything.
            let from_ms = at_ms + pick(rng, &[-500.0, 100.0]);
            let trouble = Event::at(from_ms, Action::Disk { switch, state, delay_ms });
            let trouble = trouble.lasting(pick(rng, &[2000.0, 20_000.0]));
            events.extend(rng.random_bool(share).then_some(trouble));
        }
        events.push(Event::at(at_ms, order));
        at_ms += ORDER_GAP_MS;
    }
    events.sort_by(|a, b| a.at_ms.total_cmp(&b.at_ms));
    Scenario { seed, duration_ms: at_ms, network, skew_ms: None, stamp_ms: None, events }
}

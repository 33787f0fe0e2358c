//! A policy that goes round any controller that is down or frozen.

use crate::fingerprint;
use crate::station::posts;
use crate::world::World;
use larkspur_grid::Side;
use larkspur_interlock::{Clock, Interlock, Moment, Request};

pub fn usual_request(world: &World) -> Option<(usize, Request)> {
    let running = || world.arena.switches().filter_map(|by| Some((by, world.running(by)?)));
    if running().count() == world.stations.len() {
        return None;
    }
    let mut current: Vec<_> = running().flat_map(|(_, lock)| posts(lock, &world.posts)).collect();
    current.extend(Side::BOTH.map(Request::Borrow));
    running().find_map(|(by, lock)| {
        let is_due = |&&request: &&Request| {
            let is_wanted = match request {
                Request::Borrow(side) => !lock.sections()[side].members.own().asks.is_empty(),
                Request::Lend(side, _) => lock.feeds() == Some(side),
                Request::HearLoan(side, _) => lock.borrowing(side).is_some(),
                _ => false,
            };
            is_wanted && world.is_true(request) && changes(world, by, lock, request)
        };
        Some((by, *current.iter().find(is_due)?))
    })
}

fn changes(world: &World, by: usize, lock: &Interlock, request: Request) -> bool {
    let (clock, silent, reading) =
        (&Clock::new(world.field.now), &world.silent(by), &world.field.plant.reading(by));
    let mut after = lock.clone();
    let step = std::panic::AssertUnwindSafe(|| {
        after.step(Moment { clock, silent }, reading, &[request], &mut Vec::new())
    });
    std::panic::catch_unwind(step).is_err() || fingerprint(&after) != fingerprint(lock)
}

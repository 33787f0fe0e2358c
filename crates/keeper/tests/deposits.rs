//! What the protocol inside a keeper is allowed to hear.

use larkspur_grid::{Grid, NeighbourIx, Side, Slice};
use larkspur_keeper::{Deposit, Keeper, Latched};
use larkspur_mesh::{Asked, Effect, Incarnation, Inputs, Order, OrderId, Pace, Protocol, Refusal, Time};
use std::sync::Arc;

/// The lives that it has heard.
struct Listener(Vec<Incarnation>);

impl Protocol for Listener {
    type Signal = ();
    type Detail = ();
    fn start(_: Arc<Slice>, _: Incarnation, _: Time) -> Self {
        Listener(Vec::new())
    }
    fn hear(&mut self, _: NeighbourIx, life: Incarnation, (): ()) {
        self.0.push(life);
    }
    fn order(&mut self, _: Time, _: OrderId, _: Order, _: Asked) {}
    fn step(&mut self, _: &Inputs<'_, ()>, _: &mut Vec<Effect>) -> Pace {
        Pace::default()
    }
    fn signal(&self, _: NeighbourIx) {}
    fn detail(&self) {}
    fn why_dark(&self, _: Side) -> Option<Refusal> {
        None
    }
}

#[test]
fn a_life_whose_latches_are_older_than_its_deposit_is_not_heard() {
    let grid = Grid::from_json(include_str!("../../../examples/two-feeders.grid.json")).unwrap();
    let slice = Arc::new(grid.slices().swap_remove(0));
    let start = |life, watermark| {
        let mut keeper = Keeper::<Listener>::start(slice.clone(), Incarnation(life), Time(0));
        keeper.resume(watermark, None);
        keeper
    };
    let (mut neighbour, mut first) = (start(9, 0), start(1, 40));
    first.deposit =
        Some(Deposit { watermark: 100, latched: Latched { is_held: true, ..Latched::default() } });
    for (life, sender) in [(1, first), (2, start(2, 40)), (3, start(3, 100))] {
        neighbour.hear(0, Incarnation(life), sender.signal(0));
    }
    assert_eq!(neighbour.inner.0, [1, 3].map(Incarnation));
}

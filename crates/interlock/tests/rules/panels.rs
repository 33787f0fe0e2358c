//! A person closes an open switch at its panel and opens it again, while its controller is frozen.

use crate::bench::*;
use larkspur_grid::{Position, Side::*};
use larkspur_interlock::{Authority::*, Request};
use larkspur_switchgear::Command;

fn feed_unseen(bench: &mut Bench, switch: usize) {
    bench.frozen.push(switch);
    bench.plant(|circuit, grid, reach| {
        circuit.command(switch, Command::Move(Position::Closed), reach);
        circuit.land(grid, switch, reach)
    });
    bench.idle(1000);
    assert!(bench.locks[A2].sections()[B].live);
    bench.plant(|circuit, grid, reach| circuit.open_otherwise(grid, switch, reach));
    bench.idle(1000);
    bench.frozen.clear();
    bench.idle(1000);
}

#[test]
fn a_held_switch_vouches_for_no_time_before_its_newest_hold() {
    let mut bench = Bench::new(line());
    bench.plant(|circuit, grid, reach| circuit.open_otherwise(grid, BA, reach));
    (0..3).for_each(|_| bench.idle(1000));
    feed_unseen(&mut bench, BA);
    bench.ask(A2, Request::Open);
    bench.idle(2500);
    assert!(bench.books_and_closes(BA, B, Operator));
    bench.settle();
    bench.plant(|circuit, grid, reach| circuit.land(grid, BA, reach));
    (0..3).for_each(|_| bench.idle(1000));
    assert!(bench.locks[A2].sections()[A].live);
    assert!(bench.locks[A2].awaits_operator(B));
}

#[test]
fn a_tie_bars_the_line_that_it_fed_unseen() {
    let mut bench = Bench::new(line());
    bench.ask(A2, Request::Open);
    bench.idle(2500);
    feed_unseen(&mut bench, T);
    assert!(!bench.books_and_closes(A2, B, Automatic));
    assert!(bench.closes(A2, B, Operator));
}

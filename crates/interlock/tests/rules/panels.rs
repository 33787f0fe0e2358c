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

/// T's controller never runs again.
fn feed_and_darken_by_hand(bench: &mut Bench) {
    bench.frozen.push(T);
    bench.plant(|circuit, grid, reach| {
        circuit.command(T, Command::Move(Position::Closed), reach);
        circuit.land(grid, T, reach)
    });
    bench.idle(1000);
    bench.plant(|circuit, grid, reach| circuit.open_otherwise(grid, T, reach));
    (0..3).for_each(|_| bench.idle(1000));
}

#[test]
fn line_that_was_fed_and_darkened_beside_a_dead_controller_is_left_to_an_operator() {
    for (opened, is_frozen) in [(A2, false), (A2, true), (A1, false)] {
        let mut bench = Bench::new(line());
        bench.ask(opened, Request::Open);
        bench.idle(2500);
        bench.frozen.extend(is_frozen.then_some(opened));
        feed_and_darken_by_hand(&mut bench);
        bench.frozen.retain(|&it| it == T);
        bench.idle(1000);
        assert!(!bench.books_and_closes(opened, B, Automatic));
        assert!(bench.locks[opened].awaits_operator(B));
        assert!(bench.closes(opened, B, Operator));
    }
}

#[test]
fn a_switch_that_opens_in_such_line_gets_no_leave() {
    let mut bench = Bench::new(line());
    bench.ask(A1, Request::Open);
    bench.idle(2500);
    feed_and_darken_by_hand(&mut bench);
    bench.ask(A2, Request::Open);
    bench.idle(2500);
    assert!(bench.books_and_closes(A1, B, Operator));
    bench.settle();
    bench.plant(|circuit, grid, reach| circuit.land(grid, A1, reach));
    (0..3).for_each(|_| bench.idle(1000));
    assert!(bench.locks[A2].sections()[A].live && bench.locks[A2].awaits_operator(B));
}

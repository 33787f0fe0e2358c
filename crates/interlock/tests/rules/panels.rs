//! A person closes an open switch at its panel and opens it again, while its controller is frozen.

use crate::bench::*;
use larkspur_grid::{Position, Side, Side::*};
use larkspur_interlock::{Authority::*, Blocks, Request, Stance};
use larkspur_lab::Sensor;
use larkspur_switchgear::Command;

fn fail_sensor(bench: &mut Bench, switch: usize, side: Side, known: bool) {
    bench
        .plant(|circuit, _, reach| circuit.set_voltage_sensor(switch, side, Sensor::Failed { known }, reach));
}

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

/// With a failed sensor, only its hold shows that it has fed the line.
#[test]
fn a_held_switch_vouches_for_no_time_before_its_newest_hold() {
    for has_sensor_failed in [false, true] {
        let mut bench = Bench::new(line());
        bench.plant(|circuit, grid, reach| circuit.open_otherwise(grid, BA, reach));
        (0..3).for_each(|_| bench.idle(1000));
        if has_sensor_failed {
            fail_sensor(&mut bench, BA, B, true);
        }
        feed_unseen(&mut bench, BA);
        bench.ask(A2, Request::Open);
        bench.idle(2500);
        assert!(bench.books_and_closes(BA, B, Operator));
        bench.settle();
        bench.plant(|circuit, grid, reach| circuit.land(grid, BA, reach));
        (0..3).for_each(|_| bench.idle(1000));
        assert!(bench.locks[A2].sections()[A].live);
        assert!(bench.locks[A2].awaits_operator(B), "{has_sensor_failed}");
    }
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

/// T never saw a3 dark before it fed that, and A2's sensor shows nothing. So only T's hold tells of the feed.
#[test]
fn a_tie_that_was_frozen_since_before_the_outage_bars_the_line_that_it_fed() {
    let mut bench = Bench::new(line());
    bench.idle(2500);
    bench.frozen.push(T);
    bench.ask(A2, Request::Open);
    bench.idle(2500);
    assert_eq!(bench.locks[A2].stance(), Stance::Open);
    fail_sensor(&mut bench, A2, B, false);
    bench.plant(|circuit, grid, reach| {
        circuit.command(T, Command::Move(Position::Closed), reach);
        circuit.land(grid, T, reach)
    });
    bench.idle(1000);
    bench.plant(|circuit, grid, reach| circuit.open_otherwise(grid, T, reach));
    bench.idle(1000);
    bench.frozen.clear();
    bench.idle(1000);
    assert!(bench.locks[T].sections()[A].members.own().stake.blocks.contains(Blocks::HELD));
    assert!(!bench.books_and_closes(A2, B, Automatic));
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

/// Its key goes with its life, and no new one is made until the tie's controller is back to tell of its hold.
#[test]
fn a_holder_that_was_down_for_a_feed_by_hand_does_not_feed_that_line() {
    for has_sensor_failed in [false, true] {
        let mut bench = Bench::new(line());
        bench.ask(A2, Request::Open);
        bench.idle(2500);
        bench.frozen.push(A2);
        if has_sensor_failed {
            fail_sensor(&mut bench, A2, B, false);
        }
        feed_and_darken_by_hand(&mut bench);
        bench.frozen.retain(|&it| it == T);
        bench.restart(A2);
        (0..3).for_each(|_| bench.idle(1000));
        assert!(bench.locks[A2].sections()[B].ledger().is_none());

        bench.frozen.clear();
        bench.restart(T);
        (0..3).for_each(|_| bench.idle(1000));
        if bench.locks[T].sections()[A].has_free_key() {
            bench.pass_key(T, A, A2);
        }
        assert!(!bench.books_and_closes(A2, B, Automatic), "{has_sensor_failed}");
        assert!(bench.closes(A2, B, Operator), "{has_sensor_failed}");
    }
}

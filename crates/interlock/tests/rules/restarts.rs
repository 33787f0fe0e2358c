//! A1 restarts with A2 out of reach, so it never learns what it feeds, and only its own records tell of a fault there.

use crate::bench::*;
use larkspur_grid::Side::A;
use larkspur_interlock::{Blocks, Draw};
use larkspur_lab::Sensor;

fn blocks_after_the_restart(mut bench: Bench, fault: &str) -> bool {
    bench.settle();
    bench.fault(fault);
    bench.settle();
    bench.frozen.push(A2);
    bench.restart(A1);
    bench.settle();
    let draw = bench.locks[A1].sections()[A].members.own().stake.draw;
    let Draw::Unsure { onward, .. } = draw else { panic!("{draw:?}") };
    onward.contains(Blocks::FAULT)
}

#[test]
fn a_restarted_switch_blocks_the_close_above_if_it_passed_current() {
    assert!(blocks_after_the_restart(Bench::new(line()), "a3"));
    assert!(!blocks_after_the_restart(Bench::new(line()), "a1"));
}

#[test]
fn a_restarted_switch_blocks_the_close_above_if_it_may_have_missed_a_current() {
    let mut bench = Bench::new(line());
    bench.plant(|circuit, _, reach| circuit.set_flag_sensor(A1, Sensor::Failed { known: true }, reach));
    assert!(blocks_after_the_restart(bench, "a2"));
}

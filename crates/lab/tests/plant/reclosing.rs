//! Protection that recloses, and temporary faults.

use crate::{Bench, common};
use larkspur_grid::Position::{Closed, Open};
use larkspur_grid::{Grid, Side};
use larkspur_lab::Strike;
use larkspur_mesh::Command;
use larkspur_scenario::Cause::{self, Reclose, Trip};

fn grid() -> Grid {
    let mut file = common::grid().into_file();
    file.switches.iter_mut().find(|switch| switch.id == "R").unwrap().reclose_ms = vec![300.0, 2000.0];
    Grid::new(file).unwrap()
}

/// What moves in the next 10 s, counted from now.
fn after_fault(bench: &mut Bench, trips: u32) -> Vec<(u64, Cause)> {
    let start = bench.now.0 / 1000;
    bench.strike(Strike::TemporaryFault { section: bench.grid.section_index("n4").unwrap(), trips });
    bench.wait(10_000).into_iter().map(|(at, _, cause)| (at - start, cause)).collect()
}

#[test]
fn a_reclose_that_holds_starts_the_sequence_afresh() {
    let grid = grid();
    let mut bench = Bench::new(&grid);
    for _ in 0..2 {
        assert_eq!(after_fault(&mut bench, 2), [(80, Trip), (380, Reclose), (460, Trip), (2460, Reclose)]);
        assert_eq!((bench.live("N3"), bench.flags("N3")), ([true; 2], [None; 2]));
    }
}

#[test]
fn a_temporary_fault_that_reaches_lockout_stays_until_its_repair() {
    let grid = grid();
    let mut bench = Bench::new(&grid);
    assert_eq!(after_fault(&mut bench, 3).last(), Some(&(2540, Trip)));
    assert!(!bench.read("R").reclosing);
    bench.command("R", Command::Move(Closed));
    assert_eq!(bench.wait(10_000).last().map(|&(_, _, cause)| cause), Some(Trip));
}

#[test]
fn an_open_after_the_reclose_is_no_lockout_and_leaves_a_fault_temporary() {
    let grid = grid();
    let mut bench = Bench::new(&grid);
    bench.strike(Strike::TemporaryFault { section: grid.section_index("n4").unwrap(), trips: 2 });
    bench.wait(100);
    bench.strike(Strike::Supply { source: 0, on: false });
    assert_eq!(bench.wait(1000).last().map(|&(_, _, cause)| cause), Some(Reclose));
    bench.command("R", Command::Move(Open));
    bench.wait(1000);
    bench.strike(Strike::Supply { source: 0, on: true });
    bench.command("R", Command::Move(Closed));
    bench.wait(10_000);
    assert_eq!(bench.live("N3"), [true; 2]);
}

#[test]
fn a_hold_a_hot_line_tag_or_an_open_locks_it_out() {
    for command in [
        Command::Hold,
        Command::SetHotLine(Side::B, true),
        Command::BlockReclosing(true),
        Command::Move(Open),
    ] {
        for at_ms in [50, 200] {
            let grid = grid();
            let mut bench = Bench::new(&grid);
            bench.fault("n4", true);
            let mut moves = bench.wait(at_ms);
            assert_eq!(bench.read("R").reclosing, at_ms == 200);
            bench.command("R", command);
            moves.extend(bench.wait(10_000));
            assert_eq!((moves, bench.read("R").reclosing), (vec![(80, "R", Trip)], false), "{command:?}");
        }
    }
}

use super::*;
use std::time::Duration;

fn with_solar<'g>(grid: &'g Grid, generators: &[(&str, u64)]) -> Bench<'g> {
    let mut bench = Bench::new(grid);
    for &(id, island_ms) in generators {
        let (section, island) = (grid.section_index(id).unwrap(), Duration::from_millis(island_ms));
        bench.strike(Strike::Solar { section, kw: 100.0, island });
    }
    bench
}

#[test]
fn an_island_keeps_its_voltage_for_its_longest_time_and_draws_no_fault_current() {
    let grid = common::grid();
    let mut bench = with_solar(&grid, &[("n4", 500), ("n5", 200)]);
    bench.fault("n1", true);
    assert_eq!(bench.wait(579), [(80, "BN", Cause::Trip)]);
    assert_eq!([bench.live("BN"), bench.live("L")], [[true; 2]; 2]);
    assert!(!bench.read("BN").sides[Side::B].record.flowing);
    bench.wait(1);
    assert_eq!([bench.live("BN"), bench.live("L")], [[true, false], [false; 2]]);
}

#[test]
fn a_piece_with_no_generation_falls_when_it_is_cut_from_the_island() {
    let grid = common::grid();
    let mut bench = with_solar(&grid, &[("n4", 1000)]);
    bench.strike(Strike::Supply { source: 0, on: false });
    assert_eq!(bench.live("BN"), [true; 2]);
    bench.strike(Strike::Trip { switch: bench.switch("R") });
    assert_eq!([bench.live("BN"), bench.live("R")], [[false; 2], [false, true]]);
}

#[test]
fn generation_picks_up_no_dead_section() {
    let grid = common::grid();
    let mut bench = with_solar(&grid, &[("n1", 1000)]);
    bench.command("R", Command::Move(Open));
    bench.wait(1000);
    bench.command("R", Command::Move(Closed));
    bench.strike(Strike::Trip { switch: bench.switch("BN") });
    assert_eq!(bench.live("N1"), [true; 2]);
    bench.wait(100);
    assert_eq!([bench.live("N1"), bench.live("N3")], [[false; 2]; 2]);
}

#[test]
fn generation_outlasts_a_short_dip_and_waits_five_minutes_after_an_outage() {
    let grid = common::grid();
    let mut bench = with_solar(&grid, &[("n4", 500)]);
    for (dip_ms, changes, kw) in [(400, 0, 116), (400, 0, 116), (600, 2, 216)] {
        let before = bench.read("N3").sides[Side::B].changes;
        bench.strike(Strike::Supply { source: 0, on: false });
        bench.wait(dip_ms);
        bench.strike(Strike::Supply { source: 0, on: true });
        assert_eq!(bench.read("N3").sides[Side::B].changes.wrapping_sub(before), changes);
        assert_eq!(bench.read("N3").load_kw, kw);
    }
    bench.wait(299_999);
    assert_eq!(bench.read("N3").load_kw, 216);
    bench.wait(1);
    assert_eq!(bench.read("N3").load_kw, 116);
}

//! The interruption latch, holds, local mode and sensors that fail.

use crate::{Bench, FLAGGED, common};
use larkspur_grid::Position::{Closed, Open};
use larkspur_grid::{Grid, Side};
use larkspur_lab::{Sensor, Strike};
use larkspur_mesh::{Cause, Command, HoldCause};

impl Bench<'_> {
    /// The cause, the fed side and `after_fault` of an interruption whose counts still stand.
    pub fn interruption(&self, id: &str) -> Option<(Cause, Option<Side>, bool)> {
        let reading = self.read(id);
        let latch =
            reading.interruption.filter(|latch| latch.counts == reading.sides.map(|side| side.changes))?;
        Some((latch.cause, latch.fed, latch.after_fault))
    }

    fn hold(&self, id: &str) -> Option<HoldCause> {
        self.read(id).hold.map(|hold| hold.cause)
    }
}

const B: Option<Side> = Some(Side::B);

#[test]
fn the_very_first_outage_is_latched_by_every_switch_that_was_feeding_it() {
    let grid = common::grid();
    let mut bench = Bench::new(&grid);
    bench.strike(Strike::Load { section: grid.section_index("n5").unwrap(), kw: 0.0 });
    bench.fault("n2", true);
    bench.wait(100);
    assert_eq!(bench.interruption("BN"), Some((Cause::Protection, B, true)));
    assert_eq!(bench.interruption("N1"), Some((Cause::Supply, B, true)));
    assert_eq!(["R", "L"].map(|id| bench.interruption(id)), [Some((Cause::Supply, B, false)); 2]);
    assert_eq!(["T", "BS"].map(|id| bench.read(id).interruption), [None; 2]);
}

#[test]
fn opening_a_dark_switch_leaves_its_latch_and_a_backfeed_turns_it_round() {
    let grid = common::grid();
    let mut bench = Bench::new(&grid);
    bench.command("N1", Command::Move(Open));
    bench.wait(500);
    bench.command("R", Command::Move(Open));
    bench.wait(500);
    assert_eq!(bench.interruption("N1"), Some((Cause::Command, B, false)));
    assert_eq!(bench.interruption("R"), Some((Cause::Supply, B, false)));
    bench.command("T", Command::Move(Closed));
    bench.wait(500);
    bench.strike(Strike::Supply { source: 1, on: false });
    assert_eq!(
        ["N3", "T"].map(|id| bench.interruption(id)),
        [Some((Cause::Supply, Some(Side::A), false)); 2]
    );
}

#[test]
fn an_opening_counts_as_after_a_fault_from_65_ms_of_current() {
    for (ms, after_fault) in [(64, false), (65, true)] {
        let grid = common::grid();
        let mut bench = Bench::new(&grid);
        bench.fault("n4", true);
        bench.wait(ms);
        bench.strike(Strike::Handle { switch: bench.switch("N1"), down: true });
        assert_eq!(bench.interruption("N1"), Some((Cause::Handle, B, after_fault)));
        assert_eq!(bench.interruption("N3"), Some((Cause::Supply, B, after_fault)));
    }
}

#[test]
fn a_release_ends_only_the_hold_that_it_names_and_none_with_the_handle_down() {
    let grid = common::grid();
    let mut bench = Bench::new(&grid);
    let (switch, number) = (bench.switch("N3"), |bench: &Bench| bench.read("N3").hold.unwrap().number);
    bench.command("N3", Command::Hold);
    let ordered = number(&bench);
    bench.strike(Strike::Handle { switch, down: true });
    bench.command("N3", Command::Hold);
    bench.command("N3", Command::Release(number(&bench)));
    bench.command("N3", Command::Move(Closed));
    assert_eq!((bench.wait(1000), bench.read("N3").move_refused), (vec![], true));
    bench.strike(Strike::Handle { switch, down: false });
    bench.command("N3", Command::Release(ordered));
    assert_eq!(bench.hold("N3"), Some(HoldCause::Handle));
    bench.command("N3", Command::Release(number(&bench)));
    assert_eq!(bench.hold("N3"), None);
}

#[test]
fn a_trip_from_elsewhere_holds_a_closed_switch_and_does_nothing_to_an_open_one() {
    let grid = common::grid();
    let mut bench = Bench::new(&grid);
    ["BN", "T"].into_iter().for_each(|id| bench.strike(Strike::Trip { switch: bench.switch(id) }));
    assert_eq!(["BN", "T"].map(|id| bench.hold(id)), [Some(HoldCause::Other), None]);
    assert_eq!((bench.interruption("BN"), bench.flags("BN")), (Some((Cause::Other, B, false)), [None; 2]));
    let records: Vec<_> = bench.news.records.iter().map(|ev| ev.name()).collect();
    assert_eq!(records, ["position", "latch", "latch"], "it is held, and opened elsewhere");
}

#[test]
fn local_mode_refuses_a_move_and_a_jam_only_ignores_it() {
    let grid = common::grid();
    let mut bench = Bench::new(&grid);
    bench.strike(Strike::Local { switch: bench.switch("N1"), on: true });
    bench.strike(Strike::Jam { switch: bench.switch("N3"), jammed: true });
    ["N1", "N3"].into_iter().for_each(|id| bench.command(id, Command::Move(Open)));
    assert_eq!(bench.wait(1000), []);
    assert_eq!(
        ["N1", "N3"].map(|id| (bench.read(id).local, bench.read(id).move_refused)),
        [(true, true), (false, false)]
    );
}

#[test]
fn a_blind_switchs_trip_makes_a_record_and_no_indicators_timer_ends_one() {
    for known in [false, true] {
        let grid = common::grid();
        let mut bench = Bench::new(&grid);
        let switch = bench.switch("R");
        bench.strike(Strike::FlagSensor { switch, health: Sensor::Failed { known } });
        bench.fault("n4", true);
        bench.wait(100);
        bench.strike(Strike::FlagSensor { switch, health: Sensor::Sound });
        assert_eq!(bench.interruption("R"), Some((Cause::Protection, B, false)));
        assert_eq!((bench.flags("R"), bench.read("R").flags_failed), ([None, FLAGGED[1]], false));
        bench.strike(Strike::FlagReset { switch: bench.switch("N3") });
        assert_eq!(bench.flags("N3"), FLAGGED);
    }
}

#[test]
fn a_failed_voltage_sensor_reads_dead_and_invents_no_interruption() {
    let grid = common::grid();
    let mut bench = Bench::new(&grid);
    for side in Side::BOTH {
        let health = Sensor::Failed { known: side == Side::B };
        bench.strike(Strike::VoltageSensor { switch: bench.switch("N1"), side, health });
    }
    let reading = bench.read("N1");
    assert_eq!(reading.sides.map(|side| (side.live, side.voltage_failed)), [(false, false), (false, true)]);
    assert_eq!((reading.interruption, bench.live("R")), (None, [true; 2]));
}

#[test]
fn late_flags_show_within_flag_ms_and_after_fault_shows_with_them() {
    let mut file = common::grid().into_file();
    file.switches.iter_mut().for_each(|switch| switch.flag_ms = 600.0);
    let grid = Grid::new(file).unwrap();
    let mut late = 0;
    for seed in 0..20 {
        let mut bench = Bench { plant: larkspur_lab::Plant::new(&grid, seed), ..Bench::new(&grid) };
        bench.fault("n4", true);
        bench.wait(599);
        let shown = bench.flags("N3") == FLAGGED;
        assert_eq!(bench.interruption("N3"), Some((Cause::Supply, B, shown)));
        late += u32::from(!shown);
        bench.wait(1);
        assert_eq!((bench.flags("N3"), bench.interruption("N3")), (FLAGGED, Some((Cause::Supply, B, true))));
    }
    assert!((1..20).contains(&late), "{late}");
}

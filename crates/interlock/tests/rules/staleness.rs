//! What was granted or sensed before the line changed is not taken for the present.

use crate::bench::*;
use larkspur_grid::Position;
use larkspur_grid::Side::{A, B};
use larkspur_interlock::Authority::{Automatic, Operator};
use larkspur_interlock::{Request, Terms, Verdict};
use larkspur_lab::Sensor;
use larkspur_switchgear::{Command, Length, Reading};

#[test]
fn an_allowance_lapses_in_an_outage_of_its_supply() {
    for has_blinked in [false, true] {
        let mut bench = ready_to_transfer(line());
        assert!(bench.book(T, A, Terms::Whole));
        for is_on in [!has_blinked, true] {
            bench.plant(|circuit, grid, reach| circuit.set_supplied(grid, 1, is_on, reach));
            bench.settle();
        }
        bench.idle(1000);
        assert_eq!(bench.closes(T, A, Automatic), !has_blinked);
        assert!(!has_blinked || bench.books_and_closes(T, A, Automatic));
    }
}

#[test]
fn a_tally_shows_that_a_sensor_missed_a_live_spell_while_every_member_was_down() {
    for sensor in [Sensor::Sound, Sensor::Failed { known: false }] {
        let mut bench = Bench::new(line());
        bench.ask(A2, Request::Open);
        bench.plant(|circuit, grid, reach| {
            circuit.set_voltage_sensor(A2, B, sensor, reach);
            circuit.command(T, Command::Move(Position::Closed), reach);
            circuit.land(grid, T, reach)
        });
        bench.plant(|circuit, grid, reach| circuit.open_otherwise(grid, T, reach));
        [A2, T].into_iter().for_each(|by| bench.restart(by));
        bench.settle();
        assert_eq!(bench.locks[A2].sections()[B].members.own().sensor_failed, sensor != Sensor::Sound);
    }
}

#[test]
fn with_no_sensor_a_current_out_must_look_the_longer_and_lagging_load_not_outlast_it_by_a_shot() {
    for (outlasted_ms, longer_ms, is_sound) in [(20, 10, true), (20, 0, false), (500, 10, false)] {
        let (mut bench, failed) = (Bench::new(line()), Sensor::Failed { known: true });
        for side in [A, B] {
            bench.plant(|circuit, _, reach| circuit.set_voltage_sensor(A1, side, failed, reach));
        }
        bench.settle();
        bench.fault("a2");
        // Only A1's load tells one current through a1 from an old one out of it and a new one into it.
        let mut unloaded = Reading { is_late: true, ..bench.reading(A1) };
        for (_, age) in unloaded.sides.iter_mut().filter_map(|side| side.record.seen.as_mut()) {
            age.length = Length::AtLeast(age.length.least().unwrap() + longer_ms);
        }
        bench.late = vec![(A1, Reading { load_amps: 1, ..unloaded })];
        bench.step(A1, &[]);
        bench.wait(outlasted_ms);
        bench.late = vec![(A1, unloaded)];
        bench.idle(1000);
        let verdict = bench.locks[BA].sections()[B].verdict;
        assert_eq!(verdict == Verdict::Sound, is_sound, "{verdict:?} after {outlasted_ms} ms");
    }
}

#[test]
fn a_close_waits_for_a_switch_whose_reading_is_too_old_to_rule_out_a_pulled_handle() {
    for (behind_ms, closes) in [(600, true), (700, false)] {
        let mut bench = Bench::new(line());
        bench.plant(|circuit, grid, reach| circuit.open_otherwise(grid, A2, reach));
        bench.settle();
        bench.pass_key(A2, B, T);
        bench.late = vec![(A2, Reading { behind_ms, ..bench.reading(A2) })];
        bench.settle();
        assert_eq!(bench.books_and_closes(T, A, Operator), closes, "{behind_ms}");
    }
}

#[test]
fn counts_are_lined_up_only_once_both_readings_cover_one_moment() {
    for slow in [BA, A1] {
        let mut bench = Bench::new(line());
        bench.late = vec![(slow, Reading { is_late: true, behind_ms: 400, ..bench.reading(slow) })];
        bench.restart(A1);
        let is_lined_up =
            |bench: &Bench| bench.locks[A1].sections()[A].members.iter().all(|it| it.is_lined_up());
        bench.settle();
        assert!(!is_lined_up(&bench), "{slow}");
        bench.idle(400);
        assert!(is_lined_up(&bench), "{slow}");
    }
}

#[test]
fn two_late_readings_cover_that_moment_in_one_wait() {
    let mut bench = Bench::new(line());
    bench.late =
        [BA, A1].map(|it| (it, Reading { is_late: true, behind_ms: 400, ..bench.reading(it) })).into();
    bench.restart(A1);
    let is_lined_up = |bench: &Bench, (switch, side): (usize, larkspur_grid::Side)| {
        bench.locks[switch].sections()[side].members.iter().all(|it| it.is_lined_up())
    };
    bench.settle();
    for (wait_ms, should_be) in [(390, false), (10, true)] {
        bench.idle(wait_ms);
        assert_eq!([(A1, A), (BA, B)].map(|it| is_lined_up(&bench, it)), [should_be; 2]);
    }
}

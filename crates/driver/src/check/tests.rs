use super::report::Verdict::{self, Failed, Passed, Untested};
use super::*;
use crate::latches::Place;
use crate::relay::{Model, Power};
use crate::sample::Sample;
use larkspur_grid::{Grid, Key, Position, Side};
use larkspur_switchgear::Watts;

/// What one test makes of a poll of N1, which normally feeds n2 from n1 and has two dead times.
fn verdict(test: &str, source_side: &str, last: Polled) -> Verdict {
    let grid = Grid::from_json(include_str!("../../../../examples/two-feeders.grid.json")).unwrap();
    let mut switch = grid.slices()[1].edge().clone();
    switch.reclose_ms = vec![500.0, 2000.0];
    let site = Site {
        switch,
        ends: ["n1", "n2"].map(String::from),
        places: ["n1", "n2"].map(|id| Place { name: Key::of(id), boundary: Key::of(id) }),
        normal_feed: Some(Side::B),
        listen: ([127, 0, 0, 1], 0).into(),
    };
    let model = Model { can_block_reclosing: true, ..Model::default() };
    let setup = Setup::at(&site, &model, site.terminals(source_side, None).unwrap());
    let report =
        Subject { site: &site, model: &model, setup, seen: &Seen { last, ..Seen::default() } }.report();
    report.tests.iter().find(|finding| finding.test == test).unwrap().verdict
}

fn poll(position: Position, live: [bool; 2], kw: i32) -> Polled {
    let sample = Sample { position: Some(position), live, ..Sample::default() };
    Polled { sample, power: Some(Power::TowardsLoad(Watts::from_kw(kw.into()))), ..Polled::default() }
}

#[test]
fn the_source_side_is_tested_by_power_or_by_one_dark_side_and_is_never_guessed() {
    for (position, live, kw, right, wrong) in [
        (Position::Closed, [true; 2], 600, Passed, Failed),
        (Position::Closed, [true; 2], -600, Failed, Passed),
        (Position::Open, [true, false], 0, Passed, Failed),
        (Position::Closed, [true; 2], 0, Untested, Untested),
        (Position::Open, [true; 2], 0, Untested, Untested),
    ] {
        let verdicts = ["n1", "n2"].map(|side| verdict("source side", side, poll(position, live, kw)));
        assert_eq!(verdicts, [right, wrong], "{position:?} {live:?} {kw}");
    }
}

#[test]
fn contacts_that_the_voltages_or_the_load_contradict_fail() {
    for (position, live, kw, expected) in [
        (Position::Closed, [true; 2], 600, Passed),
        (Position::Open, [true; 2], 600, Failed),
        (Position::Closed, [true, false], 0, Failed),
        (Position::Closed, [false; 2], 600, Failed),
    ] {
        assert_eq!(verdict("contacts", "n1", poll(position, live, kw)), expected);
    }
}

#[test]
fn more_power_than_its_current_can_carry_fails() {
    for (amps, expected) in [(Some(30), Passed), (Some(3), Failed), (None, Untested)] {
        assert_eq!(
            verdict("scale of kW", "n1", Polled { amps, ..poll(Position::Closed, [true; 2], 600) }),
            expected
        );
    }
}

#[test]
fn dead_times_pass_only_if_the_relay_is_known_to_have_no_more() {
    for (dead_times_ms, expected) in [
        ([Some(500), Some(2000), Some(0), None], Passed),
        ([Some(500), Some(2000), None, None], Untested),
        ([Some(500), Some(2000), Some(5000), None], Failed),
        ([Some(500), Some(0), Some(0), None], Failed),
        ([Some(800), None, None, None], Failed),
    ] {
        assert_eq!(verdict("dead times", "n1", Polled { dead_times_ms, ..Polled::default() }), expected);
    }
}

//! North -BN- n1 (180 customers) -N1- n2 (120) -T- s1 (140) -BS- South.

use super::{Grids, Kind, Period, Record};
use crate::watch::Offset;
use crate::{Annals, Contact, Happening, Operation, OperatorName, Standing, What, Why};
use jiff::{SignedDuration, Timestamp};
use larkspur_grid::Position::{self, Closed, Open};
use larkspur_grid::{Grid, Key};
use larkspur_mesh::{Entry, Motive, Secret};

const GRID: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/two-feeders.grid.json");
const START_S: i64 = 1_700_000_000;
const NOW_S: i64 = 9000;

fn grid() -> Grid {
    Grid::load(GRID).unwrap()
}

fn only(grid: Grid) -> Grids {
    Grids::of(vec![(Timestamp::MIN, grid)])
}

fn at(second: i64) -> Timestamp {
    Timestamp::from_second(START_S + second).unwrap()
}

#[derive(Default)]
struct Story<'a> {
    moves: &'a [(i64, &'a str, Position)],
    /// Whether North is off from each of these times.
    north: &'a [(i64, bool)],
    /// The times of BN's moves that are not protection's.
    by_hand: &'a [i64],
    /// The times of the lines among `moves` that are starts.
    restarts: &'a [i64],
    /// Of the events logs.
    lines: &'a [(i64, &'a str, Standing, What)],
    silent: &'a str,
    tie_ahead_s: i64,
    tie_starts_s: i64,
}

impl Story<'_> {
    fn record(&self, from: i64, to: i64) -> Record {
        let grid = grid();
        let contacts = Vec::from_iter(grid.switches().iter().map(|switch| Contact {
            id: switch.id.clone(),
            key: Key::of(&switch.id),
            address: ([127, 0, 0, 1], 1).into(),
            secret: Secret([0; 32]),
            badge: None,
            sections: switch.ends.clone(),
            sources: switch.ends.clone(),
        }));
        let told = contacts.iter().zip(grid.switches()).map(|(contact, switch)| {
            let ahead_s = if switch.id == "T" { self.tie_ahead_s } else { 0 };
            let stamp = |second: i64| at(second + ahead_s).as_microsecond() as u64;
            let line = |second, position, why| Operation {
                entry: Entry { position, version: 1 },
                at_us: stamp(second),
                why,
            };
            let moved = |second| {
                if self.restarts.contains(&second) {
                    return Why::Found;
                }
                let is_protections = switch.id == "BN" && !self.by_hand.contains(&second);
                Why::Moved(
                    if is_protections { Motive::Protection } else { Motive::Other },
                    OperatorName::default(),
                )
            };
            let moves =
                self.moves.iter().filter(|it| it.1 == switch.id).map(|it| line(it.0, it.2, moved(it.0)));
            let lines = self.lines.iter().filter(|it| it.1 == switch.id);
            let lines =
                lines.map(|&(second, _, standing, what)| Happening { at_us: stamp(second), standing, what });
            let north =
                self.north.iter().filter(|_| switch.id == "BN").map(|&(second, source_off)| Happening {
                    at_us: stamp(second),
                    standing: Standing { source_off, ..Standing::default() },
                    what: What::Changed,
                });
            let operations =
                [line(if switch.id == "T" { self.tie_starts_s } else { 0 }, switch.normal, Why::Found)]
                    .into_iter()
                    .chain(moves)
                    .collect();
            let annals =
                Annals { operations, happenings: north.chain(lines).collect(), troubles: Vec::new() };
            let offset = Offset::of_poll(SignedDuration::ZERO, at(NOW_S), stamp(NOW_S));
            (contact, (switch.id != self.silent).then_some((offset, annals)))
        });
        Record::merge(Period { from: at(from), to: at(to) }, at(NOW_S), told)
    }

    /// The switches that have gaps.
    fn named(&self, from: i64, to: i64) -> Vec<String> {
        self.record(from, to).gaps.into_iter().map(|gap| gap.switch).collect()
    }

    /// CI and CMI, if BS is on North too.
    fn on_one_bus(&self, from: i64) -> [f64; 2] {
        let mut file = grid().file().clone();
        file.sources.pop();
        file.switches[3].ends[0] = "North".into();
        let grid = Grid::new(file).unwrap();
        let total = self.record(from, NOW_S).outage_report(&only(grid), 300.0).total;
        [total.ci, total.cmi]
    }

    /// CI, CMI and the count of momentary interruptions.
    fn counts(&self, from: i64, to: i64) -> [f64; 3] {
        let total = self.record(from, to).outage_report(&only(grid()), 300.0).total;
        [total.ci, total.cmi, (total.maifi.unwrap() * 440.0).round()]
    }
}

/// One shot and a lockout. The tie feeds n2, and n1 is back after an hour.
const FAULT: &[(i64, &str, Position)] = &[
    (100, "BN", Open),
    (101, "BN", Closed),
    (102, "BN", Open),
    (103, "N1", Open),
    (104, "T", Closed),
    (3702, "BN", Closed),
];

#[test]
fn shots_are_momentary_only_for_those_who_come_back() {
    assert_eq!(
        Story { moves: FAULT, ..Story::default() }.counts(1, NOW_S),
        [180.0, 180.0 * 3602.0 / 60.0, 2.0 * 120.0]
    );
}

#[test]
fn a_wrong_clock_changes_neither_the_order_nor_the_figures() {
    for tie_ahead_s in [-86_400, 3] {
        let story = Story { moves: FAULT, tie_ahead_s, ..Story::default() };
        assert_eq!(story.counts(1, NOW_S), [180.0, 10_806.0, 240.0]);
        let record = story.record(1, NOW_S);
        assert!(record.sequence().events.iter().map(|it| it.at).eq(FAULT.iter().map(|it| at(it.0))));
        assert_eq!(record.clocks[2].ahead_ms, tie_ahead_s as f64 * 1000.0);
    }
}

#[test]
fn an_interruption_belongs_whole_to_the_period_in_which_it_began() {
    let story = Story { moves: FAULT, ..Story::default() };
    assert_eq!([story.counts(1, 200)[1], story.counts(200, NOW_S)[1]], [10_806.0, 0.0]);
    assert_eq!(story.record(200, NOW_S).outage_report(&only(grid()), 300.0).dark_at_start, ["n1"]);
}

#[test]
fn those_still_dark_are_counted_until_now_and_the_report_says_so() {
    let story = Story { moves: &[(NOW_S - 600, "N1", Open)], ..Story::default() };
    assert_eq!(story.counts(1, NOW_S), [120.0, 1200.0, 0.0]);
    assert!(story.record(1, NOW_S).outage_report(&only(grid()), 300.0).to_string().contains("not final"));
}

#[test]
fn a_lost_source_interrupts_all_that_it_feeds_with_no_move() {
    let story = Story { north: &[(60, true), (660, false)], ..Story::default() };
    assert_eq!(story.counts(1, NOW_S), [300.0, 3000.0, 0.0]);
    assert!(
        story
            .record(1, NOW_S)
            .sequence()
            .events
            .iter()
            .map(|it| it.event)
            .eq([Kind::SourceOff, Kind::SourceOn])
    );
}

#[test]
fn a_silent_controller_and_a_clock_that_was_set_back_are_named() {
    let record = Story { moves: &[(50, "N1", Open), (40, "N1", Closed)], silent: "T", ..Story::default() }
        .record(1, NOW_S);
    assert!(record.gaps().iter().map(|gap| &gap.switch).eq(["N1", "T"]));
    assert!(record.outage_report(&only(grid()), 300.0).to_string().contains("Events of T may be MISSING"));
}

#[test]
fn a_log_that_was_lost_since_the_period_began_leaves_the_indices_not_known() {
    let story = Story {
        moves: FAULT,
        lines: &[(5000, "N1", Standing::default(), What::LogLost)],
        ..Story::default()
    };
    let grids = only(grid());
    for (from, to, is_known) in [(1, NOW_S, false), (1, 4000, false), (6000, NOW_S, true)] {
        let record = story.record(from, to);
        let report = record.outage_report(&grids, 300.0);
        assert_eq!((report.total.known, report.not_known.is_empty()), (is_known, is_known));
        assert_eq!(report.feeders.get("BN").map(|it| it.known), (!is_known).then_some(false));
    }
}

#[test]
fn a_step_that_rests_on_a_silent_switch_is_not_known() {
    let known = |moves, silent| {
        let (grid, record) = (grid(), Story { moves, silent, ..Story::default() }.record(1, NOW_S));
        let grids = only(grid);
        let report = record.outage_report(&grids, 300.0);
        let text = report.to_string();
        let unknown = text.lines().filter(|line| line.starts_with("  NOT KNOWN: "));
        let json = serde_json::to_value(&report.outages.last().unwrap().steps).unwrap();
        let steps = json.as_array().unwrap().iter();
        (Vec::from_iter(steps.map(|it| format!("{} {}", it["sections"], it["known"]))), unknown.count())
    };
    let restored = &[(100, "N1", Open), (104, "T", Closed)];
    assert_eq!(known(restored, ""), (vec![r#"["n2"] true"#.into()], 0));
    // The tie may have closed, and the tie's supply may have been off.
    assert_eq!(known(restored, "T"), (vec![r#"["n2"] false"#.into()], 1));
    assert_eq!(known(restored, "BS"), (vec![r#"["n2"] false"#.into()], 1));
    // Nothing that the tie did could feed n1.
    let both = &[(100, "N1", Open), (101, "BN", Open)];
    assert_eq!(known(both, "T"), (vec![r#"["n1"] true"#.into()], 1));
}

#[test]
fn a_section_of_todays_grid_is_named_though_its_witness_no_longer_borders_it() {
    let located = |second, id| (second, "T", Standing::default(), What::Located(Key::of(id)));
    let record =
        Story { lines: &[located(10, "n1"), located(20, "n0")], ..Story::default() }.record(1, NOW_S);
    let named = Vec::from_iter(record.sequence().events.iter().filter_map(|it| it.section.as_deref()));
    assert_eq!(named, ["n1", "a section of an earlier grid"]);
}

#[test]
fn a_log_that_begins_late_is_named_since_its_disk_may_have_been_lost() {
    let gaps = |tie_starts_s| {
        Story { moves: &FAULT[..3], tie_starts_s, ..Story::default() }.record(-9, NOW_S).gaps.len()
    };
    assert_eq!([gaps(0), gaps(50), gaps(500)], [0, 0, 1]);
}

#[test]
fn a_log_that_begins_long_after_the_others_is_named_though_nothing_has_moved() {
    assert_eq!(Story { tie_starts_s: 500, ..Story::default() }.named(-9, NOW_S), ["T"]);
}

#[test]
fn a_close_onto_a_fault_ends_no_interruption() {
    for (shot, back) in [(340, 580), (3700, 7300)] {
        let moves = &[(100, "BN", Open), (shot, "BN", Closed), (shot + 1, "BN", Open), (back, "BN", Closed)];
        let minutes = (back - 100) as f64 / 60.0;
        assert_eq!(Story { moves, ..Story::default() }.counts(1, NOW_S), [300.0, 300.0 * minutes, 0.0]);
    }
}

#[test]
fn a_sustained_interruption_is_timed_and_dated_from_its_first_trip() {
    let moves = &[(100, "BN", Open), (159, "BN", Closed), (160, "BN", Open), (700, "BN", Closed)];
    let story = Story { moves, ..Story::default() };
    assert_eq!([story.counts(1, 130), story.counts(130, NOW_S)], [[300.0, 3000.0, 0.0], [0.0; 3]]);
    assert_eq!(story.record(160, NOW_S).outage_report(&only(grid()), 300.0).dark_at_start, ["n1", "n2"]);
}

#[test]
fn a_blink_counts_though_planned_work_or_another_fault_soon_follows() {
    for (next, by_hand) in [(103, &[103][..]), (200, &[])] {
        let moves = &[(100, "BN", Open), (101, "BN", Closed), (next, "BN", Open), (next + 600, "BN", Closed)];
        assert_eq!(Story { moves, by_hand, ..Story::default() }.counts(1, NOW_S), [300.0, 3000.0, 300.0]);
    }
}

fn bus(source_off: bool) -> Standing {
    Standing { source_off, ..Standing::default() }
}

#[test]
fn a_source_is_on_while_any_breaker_sees_voltage_on_it() {
    let (moves, lines) = (&[(50, "BS", Open)], &[(60, "BS", bus(true), What::Changed)]);
    assert_eq!(Story { moves, lines, ..Story::default() }.on_one_bus(1)[0], 140.0);
}

#[test]
fn one_breakers_old_word_does_not_darken_the_bus_at_the_periods_start() {
    let lines = &[(10, "BS", bus(true), What::Changed), (20, "BN", bus(false), What::Changed)];
    let moves = &[(100, "N1", Open), (700, "N1", Closed)];
    assert_eq!(Story { moves, lines, ..Story::default() }.on_one_bus(30), [120.0, 1200.0]);
}

#[test]
fn a_frozen_breaker_does_not_hide_a_loss_that_another_saw() {
    let woke = What::Unwatched { since_us: at(50).as_microsecond() as u64 };
    let lines = &[(700, "BS", bus(false), woke)];
    let story = Story { north: &[(60, true), (660, false)], lines, ..Story::default() };
    assert_eq!(story.on_one_bus(1), [440.0, 4400.0]);
    assert_eq!(
        [(1, 49), (1, 51), (699, NOW_S), (701, NOW_S)].map(|(from, to)| story.named(from, to).len()),
        [0, 1, 1, 0]
    );
}

#[test]
fn what_is_found_just_after_the_period_is_a_gap_in_it() {
    let story = Story { lines: &[(101, "BN", bus(true), What::Found)], ..Story::default() };
    assert_eq!([90, 100, 102].map(|to| story.named(1, to).len()), [0, 1, 0]);
}

#[test]
fn a_restarted_breaker_outweighs_a_dead_bus_sensor_again() {
    let moves = &[(50, "BS", Open), (70, "BN", Closed), (100, "N1", Open), (700, "N1", Closed)];
    let lines = &[(60, "BS", bus(true), What::Changed)];
    assert_eq!(Story { moves, lines, restarts: &[70], ..Story::default() }.on_one_bus(80), [120.0, 1200.0]);
}

#[test]
fn a_breaker_that_restarts_on_a_dark_bus_ends_no_outage_by_its_old_word() {
    let lines = &[
        (60, "BS", bus(true), What::Changed),
        (402, "BN", bus(true), What::Found),
        (960, "BS", bus(false), What::Changed),
    ];
    let story = Story { moves: &[(400, "BN", Closed)], lines, restarts: &[400], ..Story::default() };
    assert_eq!(story.on_one_bus(1), [440.0, 6600.0]);
}

#[test]
fn a_find_that_undoes_what_was_not_fetched_leaves_no_dead_bus_sensor_with_the_last_word() {
    let moves = &[(50, "BS", Open), (70, "BN", Closed), (100, "N1", Open), (700, "N1", Closed)];
    let lines = &[(60, "BS", bus(true), What::Changed), (71, "BN", bus(false), What::Found)];
    assert_eq!(Story { moves, lines, restarts: &[70], ..Story::default() }.on_one_bus(80), [120.0, 1200.0]);
}

#[test]
fn a_lapse_after_the_period_is_a_gap_in_its_report_while_an_outage_of_the_period_stands() {
    let gaps = |back_s| {
        let woke = What::Unwatched { since_us: at(200).as_microsecond() as u64 };
        let lines = &[(700, "BS", bus(false), woke)];
        let story = Story { north: &[(60, true), (back_s, false)], lines, ..Story::default() };
        story.record(1, 100).outage_report(&only(grid()), 300.0).gaps.len()
    };
    assert_eq!([gaps(150), gaps(700)], [0, 1]);
}

fn with_customers_on_n2(customers: u32) -> Grid {
    let mut file = grid().file().clone();
    file.sections[1].customers = customers;
    Grid::new(file).unwrap()
}

#[test]
fn an_outage_has_the_customers_of_the_day_on_which_it_began() {
    let moves = [(1000, "N1", Open), (1600, "N1", Closed), (3000, "N1", Open), (3600, "N1", Closed)];
    let record = Story { moves: &moves, ..Story::default() }.record(0, NOW_S);
    let grids = Grids::of(vec![(at(-10), grid()), (at(1300), with_customers_on_n2(500))]);
    let report = record.outage_report(&grids, 300.0);
    let steps = report.outages.iter().flat_map(|it| &it.steps).map(|it| (it.customers, it.known));
    assert_eq!(Vec::from_iter(steps), [(120, true), (500, true)]);
    assert_eq!((report.total.ci, report.total.customers, report.total.known), (620.0, 820.0, true));
}

#[test]
fn an_outage_that_outlasts_a_change_of_switches_or_comes_before_the_oldest_grid_is_not_known() {
    let record =
        Story { moves: &[(1000, "BN", Open), (1600, "BN", Closed)], ..Story::default() }.record(0, NOW_S);
    let bypassed = || grid().with_manual(&["N1"], true).unwrap();
    for (changed_s, known) in [(1300, false), (1700, true)] {
        let grids = Grids::of(vec![(at(-10), grid()), (at(changed_s), bypassed())]);
        let step = &record.outage_report(&grids, 300.0).outages[0].steps[0];
        assert_eq!((&step.sections[..], step.known), (&["n1", "n2"][..], known));
    }
    let grids = Grids::of(vec![(at(2000), grid())]);
    assert!(record.outage_report(&grids, 300.0).to_string().contains("NOT KNOWN: no grid from before"));
}

#[test]
fn a_period_from_before_the_logs_is_not_known() {
    let (story, grids) = (Story::default(), only(grid()));
    assert!(!story.record(-86_400, NOW_S).outage_report(&grids, 300.0).total.known);
    let shortened = story.record(-86_400, NOW_S).since_its_start();
    let report = shortened.outage_report(&grids, 300.0);
    assert_eq!((report.period.from, report.total.known), (at(0), true));
}

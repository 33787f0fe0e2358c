mod common;

use larkspur_check::{Darkened, Excuse, FaultStory, Move, Promise, Report, Spell, Violation};
use larkspur_grid::{Position, Reason};
use larkspur_scenario::Cause;

fn healed() -> Report {
    let moved = |t_ms, switch: &str, to, cause| Move { t_ms, switch: switch.into(), to, cause };
    let section = |id: &str, back: Option<(f64, &str)>| Darkened {
        section: id.into(),
        load_kw: 600.0,
        customers: 50,
        faulted: false,
        repaired: false,
        spells: Vec::new(),
        back_ms: back.map(|(ms, _)| ms),
        through: back.map(|(_, switch)| switch.into()),
        reason: None,
        detail: None,
    };
    let story = FaultStory {
        section: "0.1".into(),
        at_ms: 1000.0,
        first_current_ms: Some(1000.0),
        located_ms: Some(1120.0),
        moves: vec![
            moved(1080.0, "B0", Position::Open, Cause::Trip),
            moved(1520.0, "S0.1", Position::Open, Cause::Command),
            moved(1530.0, "S0.3", Position::Open, Cause::Command),
            moved(1600.0, "B0", Position::Closed, Cause::Command),
            moved(2050.0, "T0", Position::Closed, Cause::Command),
        ],
        sections: vec![
            section("0.0", Some((1600.0, "B0"))),
            Darkened { faulted: true, ..section("0.1", None) },
            Darkened {
                reason: Some(Reason::NoCapacity),
                detail: Some("B1 is 90 kW short.".into()),
                ..section("0.2", None)
            },
            section("0.3", Some((2050.0, "T0"))),
            section("0.4", Some((2050.0, "T0"))),
        ],
        ..FaultStory::default()
    };
    Report { faults: vec![story], ..Report::default() }
}

fn assert_tells(report: &Report, sentences: &[&str]) {
    let text = larkspur_web::demo::account(&common::grid(&common::row_of_feeders(2, 5)), report).to_string();
    let unwrapped = console::strip_ansi_codes(&text).split_whitespace().collect::<Vec<_>>().join(" ");
    for sentence in sentences {
        assert!(unwrapped.contains(sentence), "{sentence:?} is missing from:\n{text}");
    }
}

#[test]
fn it_says_what_moved_who_is_back_and_who_is_dark_and_why() {
    assert_tells(
        &healed(),
        &[
            "+0.08 s Breaker B0 trips, cutting off 5 sections (3,000 kW, 250 customers).",
            "+0.12 s The controllers locate the fault. +0.52 s Switch S0.1 opens, to isolate it.",
            "+0.53 s Switch S0.3 opens, to split the dark area.",
            "+0.60 s Breaker B0 closes, restoring 0.0 (600 kW, 50 customers).",
            "+1.05 s Tie T0 closes to feeder B1, restoring 2 sections (1,200 kW, 100 customers).",
            "Dark 0.1 (600 kW, 50 customers). Faulted",
            "Dark 0.2 (600 kW, 50 customers). B1 is 90 kW short.",
            "brought back 1,800 kW. Still dark are 600 kW on faulted sections, and 600 kW on healthy ones.",
            "Every promise held.",
        ],
    );
}

#[test]
fn a_broken_promise_an_excuse_and_a_near_miss_are_not_hidden() {
    let mut report = healed();
    let restore = &mut report.verdicts[Promise::Restore as usize];
    (restore.held, restore.broken) = (2, 1);
    restore.excused.insert(Excuse::ControllerDown, 4);
    report.violations.push(Violation {
        promise: Promise::Restore,
        t_ms: 6000.0,
        sentence: "0.2 had a path.".into(),
        late: true,
        presumed: None,
    });
    (report.figures.on_time_kw, report.figures.restorable_kw) = (9999.0, 10000.0);
    assert_tells(
        &report,
        &[
            "(1 of 3 cases) At 6.00 s: 0.2 had a path. 4 excused: a controller was down",
            "99.9%",
            "Broken: Restore.",
        ],
    );
}

#[test]
fn a_close_onto_a_hidden_fault_is_told_in_both_stories() {
    let mut report = healed();
    let close = Move { t_ms: 1700.0, switch: "T0".into(), to: Position::Closed, cause: Cause::Command };
    let trip = Move { t_ms: 1780.0, to: Position::Open, cause: Cause::Trip, ..close.clone() };
    report.faults[0].moves.push(close);
    report.faults.push(FaultStory {
        section: "0.2".into(),
        at_ms: 1200.0,
        first_current_ms: Some(1700.0),
        moves: vec![trip],
        ..FaultStory::default()
    });
    assert_tells(
        &report,
        &[
            "+0.70 s Tie T0 closes, and uncovers the fault hidden on 0.2.",
            "first drew current at 1.70 s. Times count from then. +0.08 s Tie T0 trips.",
        ],
    );
}

#[test]
fn load_that_came_back_and_was_dropped_is_told_both_times() {
    let mut report = healed();
    let spell =
        Spell { back_ms: 2050.0, through: Some("T0".into()), dropped_ms: 7000.0, dropped_by: "S0.3".into() };
    report.faults[0].sections[2].spells.push(spell);
    assert_tells(
        &report,
        &["restoring 3 sections", "+6.00 s Switch S0.3 opens, cutting off 0.2 (600 kW, 50 customers) again."],
    );
}

#[test]
fn a_repaired_section_is_dark_for_its_own_reason() {
    let mut report = healed();
    let section = &mut report.faults[0].sections[1];
    (section.repaired, section.detail) = (true, Some("A hot-line tag hangs on 0.1.".into()));
    assert_tells(
        &report,
        &["Dark 0.1 (600 kW, 50 customers). A hot-line tag", "0 kW on faulted sections, and 1,200 kW"],
    );
}

#[test]
fn a_breaker_does_not_close_to_its_own_feeder() {
    let mut report = healed();
    report.faults[0].sections[0].through = Some("B1".into());
    report.faults[0].moves[3].switch = "B1".into();
    assert_tells(&report, &["Breaker B1 closes, restoring 0.0"]);
}

#[test]
fn the_report_counts_a_dead_time_as_an_outage() {
    let mut report = healed();
    let story = &mut report.faults[0];
    story.sections.clear();
    story.moves.truncate(1);
    story.moves.push(Move { t_ms: 1580.0, switch: "B0".into(), to: Position::Closed, cause: Cause::Reclose });
    let run = common::report_with(&common::grid(&common::row_of_feeders(2, 5)), &[], &report).run();
    assert_eq!(run["stories"][0]["outcome"], "Supply was interrupted for 0.50 s, until a reclose");
}

#[test]
fn the_report_says_what_its_figures_and_timelines_leave_out() {
    let mut report = healed();
    report.figures.time_to_restore_ms.0.push(600.0);
    let open =
        serde_json::json!({"t": 1, "ev": "position", "switch": "S1.4", "to": "open", "cause": "command"});
    let run = common::report_with(&common::grid(&common::row_of_feeders(2, 5)), &[open], &report).run();
    assert!(run["figures"].to_string().contains(r#"repairs and reclosing","1.05 s""#), "{}", run["figures"]);
    assert!(run["omissions"][0].as_str().unwrap().contains("timeline: 1.4."));
}

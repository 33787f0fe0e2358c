//! Relief and restoration beside the notice that a plain switch gives before it opens.

use crate::play::{events, grid, play};
use larkspur_core::Healer;
use larkspur_grid::{Grid, Position, Reason};
use larkspur_lab::engine;
use larkspur_scenario::{Ev, Record, Scenario};
use larkspur_verify::{Gravity, Trial};
use serde_json::{Value, json};
use std::sync::Arc;

/// On slow radios. Every "always" promise must hold.
fn records(grid: &Value, seed: u64, script: &str) -> Vec<Record> {
    let grid = Arc::new(Grid::from_json(&grid.to_string()).unwrap());
    let network = json!({"radio_ms": [80, 100]});
    let scenario = json!({"seed": seed, "duration_ms": 30_000, "network": network, "events": events(script)});
    let scenario = Scenario::parse(&scenario.to_string(), &grid).unwrap();
    let outcome = Trial { grid, scenario }.run(engine::<Healer>());
    let broken = outcome.failure.filter(|failure| failure.flaw.gravity() == Gravity::Always);
    assert!(broken.is_none(), "seed {seed}, {script}: {broken:?}");
    outcome.records
}

/// T can pick up a2, a3 and a spur of this many sections, with 50 kW to spare.
fn spur(length: u32) -> Value {
    let sections: String = (0..length).map(|n| format!("; l{n} 100")).collect();
    let switches: String = (1..length).map(|n| format!("; L{n} l{} l{n}", n - 1)).collect();
    let rating_kw = 350 + 100 * length;
    grid(
        "N; S",
        &format!("a1 100; a2 100; a3 100; b1 100{sections}"),
        &format!(
            "BA N a1 5000; A1 a1 a2; A2 a2 a3; T a3 b1; BB S b1 {rating_kw}; L0 a3 l0 operate_ms=400{switches}"
        ),
    )
}

/// The switches that open once l0 has overloaded the backup, and how long the first takes.
fn relief(grid: &Value, seed: u64, trouble: &str) -> (Vec<String>, f64) {
    let script = format!("1500 fault section=a1; {trouble}; 12000 load section=l0 kw=1800");
    let opening = |record: Record| match record.ev {
        Ev::Position { switch, to: Position::Open, .. } if record.t > 12_000.0 => {
            Some((grid["switches"][switch]["id"].as_str()?.to_owned(), record.t - 12_000.0))
        }
        _ => None,
    };
    let (opened, times): (_, Vec<f64>) = records(grid, seed, &script).into_iter().filter_map(opening).unzip();
    (opened, times.first().copied().unwrap_or(f64::INFINITY))
}

#[track_caller]
fn assert_relieved_by(switch: &str, grid: &Value, trouble: &str) {
    for seed in 0..10 {
        let (opened, took_ms) = relief(grid, seed, trouble);
        assert!(opened.first().is_some_and(|first| first == switch), "seed {seed}: {opened:?}");
        assert!(opened.len() == 1 && took_ms < 5000.0, "seed {seed}: {opened:?} after {took_ms} ms");
    }
}

#[test]
fn a_tie_stays_closed_while_its_cut_gives_notice_down_a_deep_line() {
    assert_relieved_by("L0", &spur(14), "11000 kill switch=L13");
    assert_relieved_by("L0", &spur(17), "11000 kill switch=L16");
}

#[test]
fn a_bad_link_at_the_end_of_a_spur_does_not_make_relief_late() {
    assert_relieved_by("L0", &spur(12), r#"10500 cut between=["L10","L11"] one_way=true"#);
}

/// Until L3 lands, these runs look the same to every controller. So no time is safe for a plain switch above it
/// to open under load, and the breaker blinks.
#[test]
fn relief_does_not_wait_for_an_overdue_close_below_it() {
    for delay_ms in (5000..7500).step_by(50) {
        let overdue =
            format!("100 open switch=L3; 7000 sluggish switch=L3 delay_ms={delay_ms}; 8000 close switch=L3");
        let (opened, took_ms) = relief(&spur(4), 1, &overdue);
        // A close that lands as the blink is asked for lets the first cut be made after all.
        let is_first_cut = delay_ms < 5500 && opened.last().is_some_and(|last| last == "L0");
        assert!(
            (is_first_cut || opened[..2] == ["BB", "T"]) && took_ms < 3500.0,
            "{delay_ms}: {opened:?}, {took_ms}"
        );
        // The checker judges each parting.
        relief(&spur(4), 1, &format!("{overdue}; 9000 fault section=l3"));
    }
}

const BACKUP: &str = "BA N a1 5000; A1 a1 a2; A2 a2 a3; T a3 b2; B1 b1 b2; B2 b2 b3; BB S b1 5000";
const SECTIONS: &str = "a1 100; a2 100; a3 100; b1 100; b2 100; b3 100";
const B1_IS_OVERDUE: &str = "100 sluggish switch=B1 delay_ms=50000; 1000 open switch=B1";

#[test]
fn what_an_overdue_open_holds_back_is_refused_in_its_name() {
    let grid = grid("N; S", SECTIONS, BACKUP);
    let fault = "4000 fault section=a1";
    for (script, section) in
        [(fault, Some(1)), (fault, Some(2)), ("200 open switch=B2; 4000 close switch=B2", None)]
    {
        for seed in 0..5 {
            let records = records(&grid, seed, &format!("{B1_IS_OVERDUE}; {script}"));
            let last = records.iter().rev().find_map(|record| match &record.ev {
                Ev::Refused(refusal) if refusal.sections.first() == section.as_ref() => {
                    Some((record.t, refusal))
                }
                _ => None,
            });
            let (at_ms, refusal) = last.unwrap();
            assert_eq!(refusal.reason, Reason::SwitchFailed, "{script}: {refusal:?}");
            assert!(
                refusal.detail.contains("B1") && (4000.0..9000.0).contains(&at_ms),
                "{at_ms}: {refusal:?}"
            );
        }
    }
}

#[test]
fn another_tie_picks_up_what_an_overdue_open_holds_back() {
    let grid = grid("N; S; W", &format!("{SECTIONS}; c1 100"), &format!("{BACKUP}; TC a3 c1; BC W c1 400"));
    for run in play(&grid, &format!("{B1_IS_OVERDUE}; 4000 fault section=a1"), 15_000) {
        assert_eq!(run.dark_at(9000), ["a1"]);
    }
}

#[test]
fn a_tie_that_hears_of_an_excess_before_its_own_measure_has_stood_still_finds_the_smaller_cut() {
    let switches = "BA N a1 5000; A1 a1 l0; L0 l0 a3; T a3 b1; BB S b1 2000";
    let grid = grid("N; S", "a1 300; l0 500; a3 500; b1 500", switches);
    for at_ms in 4000..4010 {
        for run in play(&grid, &format!("500 fault section=a1; {at_ms} load section=l0 kw=2000"), 12_000) {
            assert_eq!(run.moves_since(at_ms), ["opens L0"]);
        }
    }
}

//! T and U pick up two feeders from one backup, and some load then rises above its plan.

use crate::play::{events, grid};
use larkspur_check::Promise;
use larkspur_core::Healer;
use larkspur_grid::Grid;
use larkspur_lab::engine;
use larkspur_scenario::Scenario;
use larkspur_verify::Trial;
use serde_json::{Value, json};
use std::sync::Arc;

const SECTIONS: [&str; 11] = ["a1", "a2", "a3", "l", "c1", "c2", "c3", "m", "b1", "b2", "b3"];

/// Each section plans for 100 kW. Each tie, and the backup, is given as what its line in `grid` ends with.
fn two_ties(kvar: [i32; 11], ohms: f64, [t, u]: [&str; 2], backup: &str, source: &str) -> Value {
    let sections = SECTIONS.iter().zip(kvar).map(|(id, kvar)| format!("{id} 100 load_kvar={kvar}"));
    let switches = format!(
        "BA N a1 5000; A1 a1 a2; A2 a2 a3; L a2 l; T a3 {t}; BC E c1 5000; C1 c1 c2; C2 c2 c3; M c2 m; \
         U c3 {u}; BB S b1 {backup}; B1 b1 b2; B2 b2 b3"
    );
    let mut grid = grid(&format!("N; S {source}; E"), &Vec::from_iter(sections).join("; "), &switches);
    for switch in grid["switches"].as_array_mut().unwrap() {
        (switch["r_ohm"], switch["x_ohm"]) = (ohms.into(), ohms.into());
    }
    grid["switches"][9]["normal"] = "open".into();
    grid
}

#[derive(Clone, Copy, PartialEq)]
enum Gear {
    Ideal,
    BehindDriver,
}

/// What the story breaks on twelve network seeds, after faults on a1 and c1.
fn broken(grid: &Value, gear: Gear, story: &str) -> Vec<(u64, Promise)> {
    let grid = Arc::new(Grid::from_json(&grid.to_string()).unwrap());
    let events = events(&format!("1500 fault section=a1; 3000 fault section=c1; {story}"));
    let mut broken = Vec::new();
    for seed in 1..=12 {
        let mut scenario = json!({"seed": seed, "duration_ms": 40_000, "events": events});
        if gear == Gear::BehindDriver {
            (scenario["skew_ms"], scenario["stamp_ms"]) = (100.into(), 35.into());
        }
        let scenario = Scenario::parse(&scenario.to_string(), &grid).unwrap();
        let report = Trial { grid: grid.clone(), scenario }.run(engine::<Healer>()).report;
        broken.extend(report.violations.iter().map(|violation| (seed, violation.promise)));
    }
    broken
}

/// Load that fits may come back late, since a figure for load above its plan is slow to fall.
#[track_caller]
fn assert_no_wrong_move(grid: &Value, gear: Gear, story: &str) {
    let mut broken = broken(grid, gear, story);
    broken.retain(|(_, promise)| !matches!(promise, Promise::Restore | Promise::Refuse));
    assert_eq!(broken, []);
}

/// a2 fits again, or m does, but not both.
#[test]
fn no_rival_takes_the_room_of_load_that_was_given_up_and_is_coming_back() {
    let kvar = [45, 30, 60, 60, 45, 45, 60, 30, 60, 60, 45];
    let grid = two_ties(kvar, 0.5, ["b2", "b3"], "5000 rating_amps=46", "");
    assert_no_wrong_move(&grid, Gear::BehindDriver, "10700 load section=a2 kw=300");
}

#[test]
fn load_that_was_given_up_must_fit_with_the_losses_that_it_causes() {
    let kvar = [30, 60, 45, 60, 60, 45, 30, 45, 60, 30, 30];
    let grid = two_ties(kvar, 3.0, ["b3 kind=recloser", "b3"], "5000", "capacity_kw=1400");
    assert_eq!(broken(&grid, Gear::Ideal, "10000 load section=c3 kw=700"), []);
}

#[test]
fn a_relay_that_shows_no_current_before_it_shows_the_opening_does_not_wipe_out_what_was_given_up() {
    let kvar = [60, 0, 60, 0, 60, 60, 0, 30, 0, 0, 60];
    let grid = two_ties(kvar, 3.0, ["b2 kind=recloser", "b2"], "5000 rating_amps=75.2", "");
    let story = "10000 load section=l kw=736; 12892 kill switch=A2 for_ms=1500";
    assert_no_wrong_move(&grid, Gear::BehindDriver, story);
}

#[test]
fn a_switch_beyond_the_cut_remembers_what_its_own_load_drew() {
    let kvar = [60, 30, 30, 30, 60, 0, 30, 45, 30, 0, 30];
    let grid = two_ties(kvar, 0.5, ["b3 kind=recloser", "b3"], "5000", "capacity_kw=1079");
    let story = "10000 load section=m kw=513; 10000 load section=l kw=551; 11889 kill switch=B2 for_ms=300";
    assert_no_wrong_move(&grid, Gear::BehindDriver, story);
}

/// B1 dies before it can tell that the ties have opened, so its booking hides b1's load.
#[test]
fn load_that_a_silent_booking_hid_counts_as_soon_as_the_silence_ends() {
    let kvar = [0, 45, 0, 30, 30, 60, 0, 60, 0, 60, 30];
    let grid = two_ties(kvar, 0.0, ["b2", "b2 kind=recloser"], "5000 rating_kva=1438", "");
    for dies_ms in [11_270, 11_661] {
        let story = format!("10000 load section=b1 kw=885; {dies_ms} kill switch=B1 for_ms=3000");
        assert_no_wrong_move(&grid, Gear::Ideal, &story);
    }
}

#[test]
fn a_breaker_that_has_just_restarted_judges_its_first_ask_in_amperes_too() {
    let kvar = [30, 30, 60, 60, 45, 45, 30, 60, 0, 45, 60];
    let grid = two_ties(kvar, 0.5, ["b2", "b3 kind=recloser"], "5000 rating_amps=60.5", "");
    let story =
        "10000 load section=b1 kw=434; 10000 load section=b3 kw=356; 12422 kill switch=BB for_ms=3000";
    assert_no_wrong_move(&grid, Gear::Ideal, story);
}

/// T asks for the blink first. With capacitors B1 keeps no allowance, so a plan would choose between b3 and U's load.
#[test]
fn each_tie_that_has_a_cut_to_make_opens_in_a_blink() {
    let kvar = [-200, 0, -200, -80, 60, 0, -200, -200, 60, 60, -80];
    let mut grid = two_ties(kvar, 0.5, ["b2", "b2"], "1200 ratio=1.03", "");
    grid["switches"][11]["kind"] = "recloser".into();
    let story = "100 open switch=L; 100 open switch=M; 5500 sluggish switch=L delay_ms=6000; \
                 5500 sluggish switch=M delay_ms=40000; 7000 close switch=L; 7000 close switch=M; \
                 10000 load section=c2 kw=500; 10000 load section=c3 kw=300";
    assert_no_wrong_move(&grid, Gear::Ideal, story);
}

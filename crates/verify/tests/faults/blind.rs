//! A fault sensor that has reported its failure clears nothing, and accuses nothing in an outage that no fault can have caused.

use crate::play::grid;
use crate::story::{Gear, story};
use larkspur_grid::Position::{Closed, Open};
use rayon::prelude::*;
use serde_json::Value;

const SEEDS: std::ops::Range<u64> = 0..12;

fn two_feeders(a1: &str, tie: &str) -> Value {
    let switches = format!("BA N a1 5000; A1 a1 a2 {a1}; A2 a2 a3; T a3 b1 {tie}; BB S b1 5000");
    grid("N; S", "a1 100; a2 100; a3 100; b1 100", &switches)
}

#[test]
fn a_breaker_with_two_failed_sensors_stays_open_after_its_trip_until_a_repair() {
    for (flag_ms, fault_ms) in [(0, 3500), (100, 3500), (0, 5100), (100, 5150), (0, 5300), (0, 6000)] {
        let grid = grid("S", "c1 100; c5 100", &format!("B S c1 5000 flag_ms={flag_ms}; W c1 c5"));
        let script = format!(
            "0 blind switch=B known=true; 0 dead_voltage_sensor switch=B section=c1 known=false; 2600 open switch=B;
             5000 close switch=B; {fault_ms} fault section=c1; 12000 repair section=c1"
        );
        for seed in SEEDS {
            let closes = story(&grid, Gear::Logged, seed, &script, 18_000).moves("B", Closed);
            assert!(closes.len() == 2 && closes[1] > 12_000.0, "seed {seed}, {script}: {closes:?}");
        }
    }
}

#[test]
fn a_recloser_with_two_failed_sensors_does_not_close_into_its_own_trip() {
    let script = "0 blind switch=A1 known=true; 0 dead_voltage_sensor switch=A1 section=a1 known=false;
                  2600 source_off source=N; 3000 fault section=a1";
    for gear in [Gear::Direct, Gear::Logged] {
        for seed in SEEDS {
            let story = story(&two_feeders("kind=recloser", ""), gear, seed, script, 14_000);
            assert_eq!(story.moves("A1", Open).len(), 1, "{gear:?}, seed {seed}");
            assert!(story.moves("A1", Closed).is_empty(), "{gear:?}, seed {seed}");
        }
    }
}

/// Each way for the sensors of `switch` to be sound, to have reported a failure, or to have failed in silence.
fn failures(switch: &str, sections: &[&str]) -> Vec<String> {
    let voltage = sections.iter().map(|it| format!("dead_voltage_sensor switch={switch} section={it}"));
    let mut all = vec![String::new()];
    for sensor in voltage.chain([format!("blind switch={switch}")]) {
        let ways = [String::new(), format!("0 {sensor} known=true; "), format!("0 {sensor} known=false; ")];
        all = all.iter().flat_map(|others| ways.iter().map(move |way| format!("{others}{way}"))).collect();
    }
    all
}

#[test]
fn whichever_of_its_sensors_have_failed_no_device_closes_into_its_own_trip() {
    let breaker = [
        "3000 fault section=a1",
        "2600 open switch=BA; 3500 fault section=a1; 5000 close switch=BA",
        "2600 open switch=BA; 3500 fault section=a1; 5000 release switch=BA",
        "2600 source_off source=N for_ms=600; 3000 fault section=a1",
    ];
    let recloser = [
        "3000 fault section=a2",
        "2600 open switch=A1; 3500 fault section=a2; 5000 close switch=A1",
        "2600 open switch=BA; 3500 fault section=a2; 5000 close switch=BA",
        "2600 source_off source=N; 3000 fault section=a1",
    ];
    let mut runs = Vec::new();
    for (switch, sections, faults) in [("BA", &["a1"][..], breaker), ("A1", &["a1", "a2"][..], recloser)] {
        for failed in failures(switch, sections) {
            runs.extend(faults.map(|fault| (switch, format!("{failed}{fault}"))));
        }
    }
    runs.par_iter().for_each(|(switch, script)| {
        for a1 in ["kind=recloser", "kind=recloser reclose_ms=[500]"] {
            for (gear, seed) in [(Gear::Direct, 0), (Gear::Logged, 0), (Gear::Logged, 1), (Gear::Polled, 0)] {
                let story = story(&two_feeders(a1, ""), gear, seed, script, 12_000);
                assert_eq!(story.closes_after_its_trip(switch), 0, "{a1}, {gear:?}, seed {seed}, {script}");
            }
        }
    });
}

const BLIND_TIE_LETS_GO: &str =
    "500 fault section=a1; 3500 blind switch=T known=true; 4000 repair section=a1; 8000 normalize switch=BA";

#[test]
fn a_fault_that_strikes_while_a_blind_tie_opens_is_not_blamed_on_its_supply() {
    let dead = |section| format!("3500 dead_voltage_sensor switch=T section={section} known=false;");
    // With no sensor on its supply, the tie refuses the `normalize`.
    let by_order = dead("b1") + "8500 open switch=T;";
    for (after_ms, dead) in
        [(10, "".into()), (150, "".into()), (280, "".into()), (150, dead("a3")), (150, by_order)]
    {
        let on = r#"on={"ev":"command","switch":"T"}"#;
        let script = format!("{BLIND_TIE_LETS_GO}; {dead} 8000 fault section=a3 {on} after_ms={after_ms}");
        for seed in SEEDS {
            let story = story(&two_feeders("", ""), Gear::Logged, seed, &script, 16_000);
            assert_eq!(story.moves("BB", Open).len(), 1, "seed {seed}");
            assert_eq!(story.located(), ["a1"], "seed {seed}");
        }
    }
}

/// With one voltage sensor and no log, nothing shows that the contacts conducted for so long.
#[test]
fn a_fault_that_strikes_late_in_a_blind_switchs_travel_is_not_blamed_on_its_supply() {
    let on = r#"on={"ev":"command","switch":"A1"}"#;
    for (seed, is_known) in SEEDS.flat_map(|seed| [(seed, false), (seed, true)]) {
        let script = format!(
            "0 blind switch=A1 known=true; 0 dead_voltage_sensor switch=A1 section=a1 known={is_known};
             6000 open switch=A1; 6000 fault section=a2 {on} after_ms=800"
        );
        let story = story(&two_feeders("operate_ms=1000", ""), Gear::Polled, seed, &script, 14_000);
        assert_eq!(story.moves("BA", Open).len(), 1, "seed {seed}, {script}");
        assert!(story.located().is_empty(), "seed {seed}, {script}");
    }
}

#[test]
fn a_blind_ties_own_opening_leaves_no_suspect() {
    for tie in ["kind=recloser", "kind=switch"] {
        for (seed, gear) in SEEDS.flat_map(|seed| [(seed, Gear::Logged), (seed, Gear::Polled)]) {
            let story = story(&two_feeders("", tie), gear, seed, BLIND_TIE_LETS_GO, 16_000);
            assert_eq!(story.moves("A1", Closed).len(), 1, "{tie}, {gear:?}, seed {seed}");
            assert!(story.moves("A2", Open).is_empty(), "{tie}, {gear:?}, seed {seed}");
        }
    }
}

#[test]
fn a_blind_switch_whose_voltage_sensors_die_in_the_dark_leaves_both_its_sections_in_doubt() {
    let grid = grid("N", "a1 100; a2 100; a3 100", "BA N a1 5000; A1 a1 a2; A2 a2 a3");
    let blind = "0 blind switch=A1 known=true";
    let spells =
        [blind.into(), format!("{blind} for_ms=6200"), format!("{blind}; 6200 kill switch=A1 for_ms=1000")];
    for (blind, is_known) in spells.iter().flat_map(|it| [(it, false), (it, true)]) {
        let script = format!(
            "{blind}; 2600 source_off source=N for_ms=3000; 3000 fault section=a2;
             4000 dead_voltage_sensor switch=A1 section=a1 known=false;
             4000 dead_voltage_sensor switch=A1 section=a2 known={is_known}"
        );
        for (seed, gear) in SEEDS.flat_map(|seed| [(seed, Gear::Direct), (seed, Gear::Logged)]) {
            let story = story(&grid, gear, seed, &script, 15_000);
            assert!(story.located().is_empty(), "{gear:?}, seed {seed}, {script}");
            assert_eq!(story.moves("A2", Open).len(), 1, "{gear:?}, seed {seed}, {script}");
        }
    }
}

/// The contacts part at 115 ms.
#[test]
fn a_supply_that_goes_just_after_a_blind_switch_has_cut_a_current_leaves_both_sections_in_doubt() {
    for (seed, lost_ms) in SEEDS.flat_map(|seed| [116, 119, 122, 200].map(|ms| (seed, ms))) {
        let script = format!(
            "55 open switch=A1; 100 blind switch=A1 known=true; 100 fault section=a2;
             {lost_ms} source_off source=N; 4000 release switch=A1"
        );
        let story = story(&two_feeders("kind=recloser", ""), Gear::Direct, seed, &script, 10_000);
        assert!(story.located().is_empty() && story.moves("BB", Open).is_empty(), "seed {seed}, {script}");
    }
}

#[test]
fn a_blind_switch_that_opens_just_before_an_outage_with_no_fault_closes_again() {
    let on = r#"on={"ev":"position","switch":"A1"}"#;
    for outage in ["open switch=BA", "source_off source=N for_ms=2000"] {
        for (seed, after_ms) in SEEDS.flat_map(|seed| [1, 60, 150].map(|ms| (seed, ms))) {
            let script = format!(
                "0 blind switch=A1 known=true; 3000 open switch=A1; 3000 {outage} {on} after_ms={after_ms};
                 6000 close switch=BA; 9000 close switch=A1"
            );
            for gear in [Gear::Direct, Gear::Logged, Gear::Polled] {
                let closes = story(&two_feeders("", ""), gear, seed, &script, 14_000).moves("A1", Closed);
                assert_eq!(closes.len(), 1, "{gear:?}, seed {seed}, {script}");
            }
        }
    }
}

#[test]
fn a_blind_switch_that_opens_between_two_islands_keeps_its_doubt_when_they_fall() {
    let switches = "BA N a1 5000; A1 a1 a2; A2 a2 a3; A3 a3 a4; T a4 b1; BB S b1 5000";
    let grid = grid("N; S", "a1 100; a2 400 der_kw=300; a3 100; a4 400 der_kw=300; b1 100", switches);
    for after_ms in [30, 200, 400] {
        let script = format!(
            r#"0 solar section=a2 kw=50 island_ms=800; 0 solar section=a4 kw=50 island_ms=800;
             0 blind switch=A2 known=true; 2000 fault section=a3;
             2000 trip switch=A2 on={{"ev":"position","switch":"BA"}} after_ms={after_ms}; 7000 release switch=A2"#
        );
        for (seed, gear) in SEEDS.flat_map(|seed| [(seed, Gear::Direct), (seed, Gear::Logged)]) {
            let story = story(&grid, gear, seed, &script, 11_000);
            assert!(story.moves("A2", Closed).is_empty(), "{gear:?}, seed {seed}, {script}");
            let is_cut_off = !story.moves("A3", Open).is_empty();
            assert!(is_cut_off || story.moves("T", Closed).is_empty(), "{gear:?}, seed {seed}, {script}");
        }
    }
}

/// The supply's last outage shows nothing of a trip that came long before it.
#[test]
fn a_clean_outage_of_its_supply_does_not_clear_what_a_blind_switch_had_tripped_for() {
    for pause in ["", "2900 pause switch=A1 for_ms=4000;"] {
        let script = format!(
            "0 blind switch=A1 known=true; {pause} 3000 fault section=a2; 6000 open switch=BA; 9000 close switch=BA"
        );
        for (seed, gear) in SEEDS.flat_map(|seed| [(seed, Gear::Direct), (seed, Gear::Logged)]) {
            let story = story(&two_feeders("kind=recloser", ""), gear, seed, &script, 15_000);
            assert!(story.moves("A1", Closed).is_empty(), "{gear:?}, seed {seed}, {script}");
        }
    }
}

/// The breaker trips 80 ms after the fault, and the contacts part at 1,000 ms.
#[test]
fn a_supply_that_trips_as_a_blind_switch_opens_is_not_taken_for_the_side_that_it_fed() {
    let on = r#"on={"ev":"command","switch":"A1"}"#;
    for (gear, after_ms) in [(Gear::Logged, 915), (Gear::Polled, 800), (Gear::Polled, 890)] {
        let script = format!(
            "0 blind switch=A1 known=true; 0 dead_voltage_sensor switch=A1 section=a2 known=false;
             6000 open switch=A1; 6000 fault section=a2 {on} after_ms={after_ms}"
        );
        for seed in SEEDS {
            let story = story(&two_feeders("operate_ms=1000", ""), gear, seed, &script, 14_000);
            assert_eq!(story.moves("BA", Open).len(), 1, "{gear:?}, seed {seed}, {script}");
            assert!(story.located().is_empty(), "{gear:?}, seed {seed}, {script}");
        }
    }
}

#[test]
fn a_blind_switch_that_opens_in_an_island_leaves_its_supply_only_in_doubt() {
    let switches = "BA N a1 5000; A1 a1 a2; T a2 b1; BB S b1 5000";
    let grid = grid("N; S", "a1 100; a2 100 der_kw=100; b1 100", switches);
    for opening in ["3150 hand_open", "3400 hand_open", "4000 hand_open", "4900 hand_open", "3500 open"] {
        let script = format!(
            "0 solar section=a2 kw=100 island_ms=1900; 0 blind switch=A1 known=true; 3000 fault section=a2;
             {opening} switch=A1; 9000 release switch=A1"
        );
        for (seed, gear) in SEEDS.flat_map(|seed| [(seed, Gear::Direct), (seed, Gear::Logged)]) {
            let story = story(&grid, gear, seed, &script, 13_000);
            assert!(story.located().is_empty(), "{gear:?}, seed {seed}, {script}");
            assert!(story.moves("T", Closed).is_empty(), "{gear:?}, seed {seed}, {script}");
        }
    }
}

#[test]
fn a_blind_switch_that_cuts_a_fault_off_from_an_island_does_not_close_onto_it() {
    let switches = "BA N a1 5000; A1 a1 a2; T a2 b1; BB S b1 5000; X a2 x";
    let grid = grid("N; S", "a1 100; a2 100 der_kw=300; x 100; b1 100", switches);
    let openings = ["3150 hand_open", "4000 hand_open", "4800 hand_open", "3400 open"];
    for (opening, gear) in
        openings.iter().flat_map(|it| [(it, Gear::Direct), (it, Gear::Polled), (it, Gear::Logged)])
    {
        let script = format!(
            "0 solar section=a2 kw=50 island_ms=2000; 0 blind switch=X known=true; 3000 fault section=x;
             {opening} switch=X; 9000 release switch=X; 14000 repair section=x; 15000 close switch=X"
        );
        (0..20).into_par_iter().for_each(|seed| {
            let closes = story(&grid, gear, seed, &script, 20_000).moves("X", Closed);
            assert!(closes.iter().all(|&at| at > 14_000.0), "{gear:?}, seed {seed}, {script}");
            assert!(gear != Gear::Direct || closes.len() == 1, "seed {seed}, {script}");
        });
    }
}

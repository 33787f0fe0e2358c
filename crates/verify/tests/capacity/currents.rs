//! Ratings in amperes and in kVA, a switch's own limit on export, and a section's own floor.

use crate::play::{grid, play};
use larkspur_core::Healer;
use larkspur_generate::small_grid;
use larkspur_grid::Grid;
use larkspur_lab::engine;
use larkspur_verify::Gravity;
use larkspur_verify::swarm::Swarm;
use serde_json::Value;
use std::sync::Arc;

/// At 10 kV, n3 alone draws 57.7 A and 1,000 kVA through the tie. With n2 it draws twice that.
fn tied(tie: &str, backup: &str, south: &str) -> Value {
    let sections = "n1 100; n2 800 load_kvar=600; n3 800 load_kvar=600; s1 0";
    let switches = format!("BN North n1 4000; N1 n1 n2; N2 n2 n3; T n3 s1 {tie}; BS South s1 4000 {backup}");
    grid(&format!("North kv=10; South kv=10 {south}"), sections, &switches)
}

#[track_caller]
fn assert_leaves_dark(grid: &Value, dark: &[&str], sentence: &str) {
    for run in play(grid, "1000 fault section=n1", 20_000) {
        assert_eq!(run.dark_at(6000), dark);
        assert_eq!(run.moves_since(6000), [""; 0]);
        for section in &dark[1..] {
            assert!(run.last_reason_for(section).contains(sentence), "{}", run.last_reason_for(section));
        }
    }
}

#[test]
fn kvar_count_against_a_rating_in_kva() {
    assert_leaves_dark(&tied("rating_kva=2000", "", ""), &["n1"], "");
    assert_leaves_dark(&tied("rating_kva=1999", "", ""), &["n1", "n2"], "rating");
    assert_leaves_dark(&tied("", "rating_kva=1999", ""), &["n1", "n2"], "rating");
}

#[test]
fn the_same_amperes_carry_more_at_a_better_voltage() {
    assert_leaves_dark(&tied("rating_amps=116", "", ""), &["n1"], "");
    assert_leaves_dark(&tied("rating_amps=115", "", ""), &["n1", "n2"], "the current");
    assert_leaves_dark(&tied("rating_amps=115", "", "voltage_pu=1.01"), &["n1"], "");
    assert_leaves_dark(&tied("rating_amps=116", "r_ohm=1", ""), &["n1", "n2"], "the current");
}

#[test]
fn a_ratio_that_lowers_the_voltage_raises_the_current() {
    assert_leaves_dark(&tied("rating_amps=116 ratio=1.05", "", ""), &["n1", "n2"], "the current");
}

/// The spur's own load stays as it is, and its current rises as the transfer lowers its voltage.
#[test]
fn a_transfer_must_leave_the_rest_of_the_backup_within_its_ratings() {
    let with_spur = |spur: &str| {
        let switches =
            format!("BN North n1 4000; N1 n1 n2; T n2 s1; BS South s1 9000 r_ohm=2; S1 s1 spur {spur}");
        grid("North kv=10; South kv=10", "n1 100; n2 2000; s1 0; spur 1000", &switches)
    };
    assert_leaves_dark(&with_spur("rating_amps=63"), &["n1"], "");
    assert_leaves_dark(&with_spur("rating_amps=60"), &["n1", "n2"], "the current");
    assert_leaves_dark(&with_spur("rating_kva=1049 r_ohm=4"), &["n1", "n2"], "rating");
}

#[test]
fn export_kw_takes_the_place_of_the_rating_for_export_alone() {
    let exporting = |der_kw: u32, tie: &str| {
        let switches = format!("BN North n1 4000; N1 n1 n2; T n2 s1 {tie}; BS South s1 4000");
        grid("North; South", &format!("n1 900; n2 1000 der_kw={der_kw}; s1 700"), &switches)
    };
    assert_leaves_dark(&exporting(3000, "rating_kw=1000 export_kw=3000"), &["n1"], "");
    assert_leaves_dark(&exporting(3000, "rating_kw=999 export_kw=3000"), &["n1", "n2"], "1 kW short, at T.");
    assert_leaves_dark(
        &exporting(500, "rating_kw=1000 export_kw=400"),
        &["n1", "n2"],
        "100 kW short, at T, for the export",
    );
    assert_leaves_dark(&exporting(3000, "rating_kva=2000"), &["n1", "n2"], "for the export");
}

#[test]
fn a_section_keeps_its_own_floor() {
    let with_floor = |floor: &str| {
        let switches = "BN North n1 4000; N1 n1 n2; T n2 s1 r_ohm=4; BS South s1 4000";
        grid("North kv=10; South kv=10", &format!("n1 100; n2 1000 {floor}; s1 700"), switches)
    };
    assert_leaves_dark(&with_floor(""), &["n1"], "");
    assert_leaves_dark(&with_floor("min_voltage_pu=0.97"), &["n1", "n2"], "voltage");
}

/// n3 is picked up with 800 kW and 600 kvar. It reaches 1,300 kVA, or 75 A at 10 kV, at about 1,150 kW.
#[test]
fn load_above_its_plan_is_given_up_once_it_passes_a_rating_in_amperes_or_kva() {
    for rating in ["rating_kva=1300", "rating_amps=75"] {
        for grid in [tied(rating, "", ""), tied("", rating, "")] {
            for (kw, moves) in [(1130, &[][..]), (1180, &["opens T"])] {
                for run in
                    play(&grid, &format!("1000 fault section=n2; 9000 load section=n3 kw={kw}"), 90_000)
                {
                    assert_eq!(run.moves_since(9000), moves, "{rating}, {kw} kW");
                }
            }
        }
    }
}

/// BB carries 1,800 kW beside a2, and 100 kvar once a2's capacitor has cancelled 300 of 400.
#[test]
fn relief_gives_a_connected_capacitor_its_credit() {
    let grid = grid(
        "N; S",
        "a1 600; a2 300 load_kvar=-300; a3 600 load_kvar=150; b1 600 load_kvar=100; b2 600 load_kvar=150",
        "BA N a1 5000; A1 a1 a2; A2 a2 a3; T a3 b2; BB S b1 5000 rating_kva=2225; B1 b1 b2",
    );
    for (kw, moves) in [(420, &[][..]), (450, &["opens A2"])] {
        for run in play(&grid, &format!("1000 fault section=a1; 9000 load section=a2 kw={kw}"), 30_000) {
            assert_eq!(run.moves_since(9000), moves, "{kw} kW");
        }
    }
}

/// B1 is 103 kW over, so a4's 100 kW are too little. In whole amperes the excess may seem to be 89 kW.
#[test]
fn the_cut_is_enough_however_the_current_was_rounded() {
    let grid = grid(
        "N; S",
        "a0 100; a1 100; a2 100; a3 100; a4 100; b0 100; b1 100; b2 100",
        "BA N a0 9000; A1 a0 a1; A2 a1 a2; A3 a1 a3; A4 a3 a4; T a1 b2; BB S b0 9000; B1 b0 b1 rating_amps=31.48; B2 b1 b2",
    );
    for run in play(&grid, "1500 fault section=a0; 9000 load section=a2 kw=283", 45_000) {
        assert_eq!(run.moves_since(9000)[0], "opens A3");
        assert_eq!((run.moves_since(14_000), run.dark_at(45_000)), (vec![], vec!["a0", "a3", "a4"]));
    }
}

/// T's unused booking hides b0's rise, and has kvar that BB's current doesn't show.
#[test]
fn a_tie_that_thaws_does_not_close_past_a_rating_in_amperes() {
    let sections =
        ["a0", "a1", "a2", "a3", "a4", "b0", "b1", "b2"].map(|id| format!("{id} 100 load_kvar=60"));
    let switches = "BA N a0 9000; A1 a0 a1; A2 a1 a2; A3 a1 a3; A4 a3 a4; T a2 b2; \
                    BB S b0 9000 rating_amps=43.9; B1 b0 b1; B2 b1 b2";
    let grid = grid("N; S", &sections.join("; "), switches);
    for freezes_ms in (1700..2100).step_by(50) {
        let events = format!(
            "1500 fault section=a0; {freezes_ms} pause switch=T for_ms=20000; 9000 load section=b0 kw=282"
        );
        for run in play(&grid, &events, 35_000) {
            assert!(!run.dark_at(35_000).contains(&"a2"));
        }
    }
}

/// The tie's kW stay as they were.
#[test]
fn a_current_that_rises_as_other_load_lowers_the_voltage_is_relieved() {
    let grid = tied("rating_amps=60", "r_ohm=2", "");
    for run in play(&grid, "1000 fault section=n2; 9000 load section=s1 kw=2500", 30_000) {
        assert_eq!((run.dark_at(9000), run.dark_at(30_000)), (vec!["n2"], vec!["n2", "n3"]));
    }
}

/// A generated grid whose switches have amperes or kVA a little above their normal flow, and ties that take a part.
fn tightly_rated(seed: u64) -> Grid {
    let grid = small_grid(seed);
    let mut file = grid.file().clone();
    for feeder in 0..grid.feeders().len() {
        let flow = grid.normal_flow(feeder);
        for (branch, export_kw) in flow.branches.iter().zip(flow.exports_kw(&grid)) {
            let turn = seed as usize + branch.switch;
            let (switch, times) = (&mut file.switches[branch.switch], [1.01, 1.6, 2.0, 3.0, 5.0][turn % 5]);
            match turn % 3 {
                0 => switch.rating_amps = Some(grid.amps(flow, branch) * times + 20.0 * (times - 1.0)),
                1 => switch.rating_kva = Some(branch.kw.hypot(branch.kvar) * times + 400.0 * (times - 1.0)),
                _ => continue,
            }
            switch.export_kw = Some(export_kw * times + 100.0);
        }
    }
    Grid::new(file).unwrap()
}

#[test]
fn no_trouble_takes_a_switch_past_its_amperes_or_its_kva() {
    for seed in 0..100 {
        let swarm = Swarm { grid: Some(Arc::new(tightly_rated(seed))), ..Swarm::new(engine::<Healer>()) };
        let findings = swarm.run(1, 3 * seed..3 * seed + 3, || ());
        assert_eq!(findings.failed_by(Gravity::Always), 0, "on grid {seed}: {findings}");
    }
}

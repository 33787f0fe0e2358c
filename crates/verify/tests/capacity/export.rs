//! Generation that could send back more than a switch or a source may carry.

use crate::play::{grid, play};
use serde_json::Value;

const FAULT: &str = "1000 fault section=n1";

#[track_caller]
fn assert_leaves_dark(grid: &Value, dark: &[&str], sentence: &str) {
    for run in play(grid, FAULT, 40_000) {
        assert_eq!(run.dark_at(6000), dark);
        assert_eq!(run.moves_since(6000), [""; 0]);
        for section in &dark[1..] {
            assert!(run.last_reason_for(section).contains(sentence), "{}", run.last_reason_for(section));
        }
    }
}

#[test]
fn a_tie_stays_open_if_the_export_would_pass_its_rating() {
    let exporting = |kw: u32| {
        let switches = "BN North n1 4000; N1 n1 n2; T n2 s1 rating_kw=2000; BS South s1 4000";
        grid("North; South", &format!("n1 900; n2 600 der_kw={kw}; s1 700"), switches)
    };
    assert_leaves_dark(&exporting(2000), &["n1"], "");
    assert_leaves_dark(&exporting(3000), &["n1", "n2"], "1000 kW short, at T, for the export");
}

#[test]
fn load_and_export_each_have_the_whole_rating() {
    let switches = "BN North n1 4000; N1 n1 n2; N2 n2 n3; T n3 s1 rating_kw=2000; BS South s1 4000";
    assert_leaves_dark(
        &grid("North; South", "n1 900; n2 0 der_kw=2000; n3 2000; s1 700", switches),
        &["n1"],
        "",
    );
}

#[test]
fn the_part_whose_export_fits_the_backup_is_restored() {
    let sections = "n1 900; n2 1 der_kw=1500; n3 600 der_kw=1000; s1 700 der_kw=2000";
    let switches = "BN North n1 4000; N1 n1 n2; N2 n2 n3; T n3 s1; BS South s1 4000";
    let sentence = "500 kW short, at BS, for the export";
    assert_leaves_dark(&grid("North; South", sections, switches), &["n1", "n2"], sentence);
}

/// The feeder of x has no tie, so no planner's view holds it.
#[test]
fn export_that_the_view_cannot_show_is_learned_from_a_denial() {
    let sections = "n1 900; n2 100 der_kw=1500; n3 600 der_kw=1000; s1 700; x 100 der_kw=3000";
    let switches = "BN North n1 4000; N1 n1 n2; N2 n2 n3; T n3 s1; BS South s1 4000; BX South x 4000";
    assert_leaves_dark(&grid("North; South capacity_kw=5000", sections, switches), &["n1", "n2"], "export");
}

#[test]
fn generation_that_cannot_be_cut_off_goes_to_the_backup_that_has_room_for_it() {
    let sections = "n1 900; n2 0; n3 0 der_kw=1500; s1 100; w1 100; w2 100; w3 100";
    let switches = "BN North n1 4000; N1 n1 n2; N2 n2 n3; TS n2 s1; BS South s1 1000; \
                    TW n2 w3 operate_ms=900; W2 w2 w3; W1 w1 w2; BW West w1 4000";
    for run in play(
        &grid("North; South; West", sections, switches),
        &format!("100 local switch=N2; {FAULT}"),
        12_000,
    ) {
        assert_eq!(run.dark_at(6000), ["n1"]);
    }
}

#[test]
fn an_operators_close_is_refused_for_its_export() {
    let sections = "n1 900; n2 600 der_kw=3000; s1 700 der_kw=1500";
    let grid = grid("North; South", sections, "BN North n1 4000; N1 n1 n2; T n2 s1; BS South s1 4000");
    for run in play(&grid, "1000 open switch=N1; 4000 close switch=T", 12_000) {
        assert_eq!(run.dark_at(12_000), ["n2"]);
        assert!(run.refusals()[0].detail.contains("500 kW short, at BS, for the export"));
    }
}

#[test]
fn a_return_to_normal_on_one_source_needs_no_room_for_the_export_twice() {
    let sections = "n1 100; n2 100 der_kw=3000; s1 100";
    let grid = grid("Bus capacity_kw=4000", sections, "BN Bus n1 4000; N1 n1 n2; T n2 s1; BS Bus s1 4000");
    for run in play(&grid, &format!("{FAULT}; 8000 repair section=n1; 14000 normalize switch=BN"), 50_000) {
        assert_eq!(run.dark_at(6000), ["n1"]);
        assert_eq!(run.moves_since(14_000), ["opens T", "closes N1"]);
    }
}

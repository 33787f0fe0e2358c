//! Generation on a backup, which must not hide the load above its plan there.

use crate::play::{grid, play};
use serde_json::Value;

/// South's plan is 900 kW, and n2 needs 600.
fn feeders(rating_kw: u32, der_kw: u32) -> Value {
    let sections = format!("n1 100; n2 600; s1 300; s2 300 der_kw={der_kw}; s3 300");
    let switches =
        format!("BN North n1 4000; N1 n1 n2; T n2 s3; S2 s2 s3; S1 s1 s2; BS South s1 {rating_kw}");
    grid("North; South", &sections, &switches)
}

#[track_caller]
fn assert_counts(excess_kw: u32, der_kw: u32, events: &str) {
    let events = format!("{events}; 8000 fault section=n1");
    for (lacking_kw, dark) in [(0, &["n1"][..]), (5, &["n1", "n2"])] {
        for run in play(&feeders(1500 + excess_kw - lacking_kw, der_kw), &events, 20_000) {
            assert_eq!(run.dark_at(14_000), dark);
        }
    }
}

#[test]
fn generation_further_down_hides_nothing_even_where_the_feeder_exports() {
    for der_kw in [200, 1400] {
        assert_counts(50, der_kw, &format!("0 solar section=s2 kw={der_kw}; 100 load section=s1 kw=350"));
    }
}

#[test]
fn excesses_on_both_sides_of_generation_add_up() {
    assert_counts(
        80,
        200,
        "0 solar section=s2 kw=200; 100 load section=s1 kw=350; 100 load section=s3 kw=330",
    );
}

#[test]
fn a_known_excess_does_not_seem_to_fall_when_the_sun_comes_out() {
    assert_counts(50, 200, "100 load section=s1 kw=350; 5800 solar section=s2 kw=200");
}

#[test]
fn the_sun_going_in_is_no_excess() {
    assert_counts(0, 200, "0 solar section=s2 kw=200; 7500 solar section=s2 kw=0");
}

/// BS reads 900 kW and S1 599 kW, so s1 seems to draw 301.
#[test]
fn the_fractions_that_readings_leave_out_are_no_excess() {
    let mut grid = feeders(1500, 200);
    (grid["sections"][2]["load_kw"], grid["sections"][3]["load_kw"]) = (300.5.into(), 299.5.into());
    for run in play(&grid, "8000 fault section=n1", 15_000) {
        assert_eq!(run.dark_at(14_000), ["n1"]);
    }
}

#[test]
fn generation_beside_a_dead_controller_hides_nothing_from_a_breaker_that_restarts() {
    let grid = grid(
        "N",
        "a1 100; a2 400; a3 400 der_kw=400; a4 400 der_kw=400",
        "BA N a1 1400; A2 a1 a2 kind=recloser; A3 a1 a3; A4 a3 a4",
    );
    for down_ms in [300, 6000] {
        let events = format!(
            "0 solar section=a3 kw=400; 1000 fault section=a2; 7000 load section=a1 kw=500; 8600 kill switch=A4;
             {} kill switch=BA for_ms={down_ms}; 16600 repair section=a2",
            16_600 - down_ms
        );
        for run in play(&grid, &events, 25_000) {
            assert_eq!(run.dark_at(25_000), ["a2"]);
        }
    }
}

#[test]
fn generation_hides_nothing_when_the_switch_that_feeds_the_excess_restarts() {
    let grid = grid(
        "N; S",
        "n1 100; n2 400; s1 100; s2 100; s3 400 der_kw=400",
        "BN N n1 4000; N1 n1 n2; T n2 s1; S2 s2 s3; S1 s1 s2; BS S s1 1100",
    );
    for tie_on in ["s1", "s2", "s3"] {
        let mut grid = grid.clone();
        grid["switches"][2]["ends"][1] = tie_on.into();
        for switch in ["BS", "S1", "S2"] {
            for (at_ms, down_ms) in [(19_600, 200), (19_900, 300), (14_000, 6000), (14_000, 9000)] {
                let events = format!(
                    "0 solar section=s3 kw=400; 4000 load section=s2 kw=500; {at_ms} kill switch={switch} for_ms={down_ms};
                     20000 fault section=n1"
                );
                println!("T on {tie_on}: {events}");
                for run in play(&grid, &events, 30_000) {
                    assert_eq!(run.dark_at(30_000), ["n1", "n2"]);
                }
            }
        }
    }
}

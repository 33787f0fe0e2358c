//! The rating and the line of a bypassed switch, which nobody measures.

use crate::play::{Run, grid, play};
use serde_json::{Value, json};

const BYPASS: &str = "1000 kill switch=N1; 5000 bypass switch=N1";

/// N1 carries 200 or 300 kW of its 1,000, and a fault in s1 leaves 600 more to the tie.
fn with_spur(spur_from: &str, tie_from: &str) -> Value {
    let switches = format!(
        "BN North n1 9000; N1 n1 n2 rating_kw=1000; N2 n2 n3; L {spur_from} l; T {tie_from} s2; S1 s1 s2; BS South s1 9000"
    );
    grid("North; South", "n1 100; n2 100; n3 100; l 100; s1 100; s2 600", &switches)
}

#[test]
fn no_close_overloads_it_beside_load_above_the_plan() {
    for (heavy, tie_from) in [("l", "n3"), ("n2", "n3"), ("l", "n2"), ("n2", "n2")] {
        let events = format!(
            "{BYPASS}; 16000 load section={heavy} kw=700; 24000 fault section=s1; 32000 close switch=T"
        );
        for run in play(&with_spur("n2", tie_from), &events, 40_000) {
            assert!(!run.moves_since(0).contains(&"closes T".into()), "{heavy} {tie_from}");
        }
    }
}

#[test]
fn picked_up_load_is_given_up_when_other_load_overloads_it_and_comes_back_after() {
    for tie_from in ["n3", "n2"] {
        let events = format!(
            "{BYPASS}; 16000 fault section=s1; 24000 load section=l kw=700; 40000 load section=l kw=100"
        );
        for run in play(&with_spur("n2", tie_from), &events, 52_000) {
            assert_eq!(run.dark_at(24_000), ["s1"]);
            assert_eq!(run.dark_at(29_000), ["s1", "s2"]);
            assert_eq!(run.moves_since(24_000), ["opens T", "closes T"]);
        }
    }
}

#[test]
fn load_above_the_plan_that_does_not_cross_it_takes_none_of_its_room() {
    let events = format!("{BYPASS}; 16000 load section=l kw=700; 24000 fault section=s1");
    for run in play(&with_spur("n1", "n3"), &events, 40_000) {
        assert_eq!(run.dark_at(40_000), ["s1"]);
    }
}

#[test]
fn its_bypass_sheds_no_load_that_fits_and_the_other_tie_gets_only_what_is_left() {
    let switches = "BN North n1 9000; N1 n1 n2 rating_kw=1100; T n2 s2; S1 s1 s2; BS South s1 9000; \
                    TW n2 w2; W1 w1 w2; BW West w1 9000";
    for (w2_kw, dark) in [(250, &["s1", "w1"][..]), (450, &["s1", "w1", "w2"])] {
        let sections = format!("n1 100; n2 100; s1 100; s2 700; w1 100; w2 {w2_kw}");
        let events =
            "500 fault section=s1; 6000 kill switch=N1; 10000 bypass switch=N1; 30000 fault section=w1";
        for run in play(&grid("North; South; West", &sections, switches), events, 42_000) {
            assert!(!run.moves_since(0).contains(&"opens T".into()));
            assert_eq!(run.dark_at(42_000), dark);
        }
    }
}

#[test]
fn a_capacitor_before_it_does_not_hide_the_kvar_that_cross_it() {
    let sections = "n1 100 load_kvar=-1500; n2 2000 load_kvar=1500; s1 100; s2 800 load_kvar=400";
    let switches = "BN North n1 9000; N1 n1 n2 r_ohm=2 x_ohm=6; T n2 s2; S1 s1 s2; BS South s1 9000";
    let events = format!("{BYPASS}; 16000 fault section=s1");
    for run in play(&grid("North; South", sections, switches), &events, 24_000) {
        assert_eq!(run.dark_at(24_000), ["s1", "s2"]);
    }
}

#[test]
fn load_beyond_it_counts_as_cold_only_while_it_is() {
    for (sections, feed) in [(&[3][..], "L"), (&[0, 1], "BN")] {
        let mut grid = with_spur("n2", "n2");
        for &section in sections {
            grid["sections"][section]["cold_load"] =
                json!({"after_ms": 3000, "factor": 4, "for_ms": 900_000});
        }
        grid["sections"][5]["load_kw"] = json!(150);
        let outage = format!("16000 open switch={feed}; 21000 close switch={feed};");
        for (outage, dark) in [(outage.as_str(), &["s1", "s2"][..]), ("", &["s1"])] {
            let events = format!("{BYPASS}; {outage} 26000 fault section=s1; 36000 load section=s2 kw=580");
            for run in play(&grid, &events, 42_000) {
                assert_eq!(run.dark_at(36_000), ["s1"], "{feed} {outage}");
                assert_eq!(run.dark_at(41_000), dark, "{feed} {outage}");
            }
        }
    }
}

/// The spur l leaves n1, before N1.
fn with_heavy_spur(tie_from: &str) -> Value {
    let mut grid = with_spur("n1", tie_from);
    grid["sections"][3]["load_kw"] = json!(1500);
    grid
}

#[test]
fn a_light_spur_hides_no_load_from_a_close() {
    for tie_from in ["n3", "n2"] {
        for trouble in [
            "",
            "23500 kill switch=T for_ms=300;",
            "23500 kill switch=N2 for_ms=300;",
            "20000 kill switch=L;",
        ] {
            let events = format!(
                "{BYPASS}; 16000 load section=l kw=900; 16000 load section=n2 kw=700; {trouble} 24000 fault section=s1"
            );
            for run in play(&with_heavy_spur(tie_from), &events, 36_000) {
                assert!(!run.moves_since(0).contains(&"closes T".into()), "{tie_from} {trouble}");
            }
        }
    }
}

#[test]
fn a_light_spur_hides_no_overload() {
    for tie_from in ["n3", "n2"] {
        let events = format!(
            "{BYPASS}; 16000 fault section=s1; 24000 load section=l kw=900; 24000 load section=n2 kw=700; \
             40000 load section=n2 kw=100"
        );
        for run in play(&with_heavy_spur(tie_from), &events, 52_000) {
            assert_eq!(run.dark_at(29_000), ["s1", "s2"]);
            assert_eq!(run.moves_since(24_000), ["opens T", "closes T"]);
        }
    }
}

#[test]
fn a_light_branch_beyond_it_counts_as_it_is_measured() {
    let switches = "BN North n1 9000; N1 n1 n2 rating_kw=3000; L n2 l; N2 n2 n3; TU n3 s1; T n2 s2; S1 s1 s2; \
                    BS South s1 9000";
    let grid = grid("North; South", "n1 100; n2 100; n3 2000; l 100; s1 100; s2 350", switches);
    let events = format!(
        "{BYPASS}; 16000 load section=n3 kw=800; 24000 fault section=s1; 30000 load section=l kw=600; \
         40000 load section=n3 kw=2000"
    );
    for run in play(&grid, &events, 46_000) {
        assert_eq!(run.dark_at(40_000), ["s1"]);
        assert_eq!(run.dark_at(45_000), ["s1", "s2"]);
    }
}

#[test]
fn the_sections_own_excess_is_relieved_wherever_it_lies_since_every_reading_is_the_same() {
    for heavy in ["n1", "n2"] {
        let events = format!("{BYPASS}; 16000 fault section=s1; 24000 load section={heavy} kw=400");
        for run in play(&with_spur("n2", "n2"), &events, 30_000) {
            assert_eq!(run.moves_since(24_000), ["opens T"]);
        }
    }
}

#[test]
fn no_more_crosses_it_than_comes_into_its_section() {
    let switches = "BN North n1 9000; N1 n1 n2 rating_kw=3000; L n2 l; T n2 s2; S1 s1 s2; BS South s1 9000";
    let grid = grid("North; South", "n1 100; n2 2000; l 100; s1 100; s2 700", switches);
    let events = format!(
        "{BYPASS}; 16000 load section=n2 kw=800; 24000 fault section=s1; 30000 load section=l kw=600; \
         40000 load section=l kw=1600"
    );
    for run in play(&grid, &events, 46_000) {
        assert_eq!(run.dark_at(40_000), ["s1"]);
        assert_eq!(run.dark_at(45_000), ["s1", "s2"]);
    }
}

#[test]
fn the_excess_of_a_spur_outlasts_its_controller() {
    let switches =
        "BN North n1 9000; X n1 x; N1 n1 n2 rating_kw=1500; Y n2 y; T n2 s2; S1 s1 s2; BS South s1 9000";
    let grid = grid("North; South", "n1 100; n2 100; x 600; y 400; s1 100; s2 800", switches);
    for (kw, dark) in [(400, &["s1"][..]), (900, &["s1", "s2"])] {
        let events = format!(
            "{BYPASS}; 16000 load section=x kw=200; 16000 load section=y kw={kw}; 23000 kill switch=Y; 30000 fault section=s1"
        );
        for run in play(&grid, &events, 42_000) {
            assert_eq!(run.dark_at(41_000), dark);
        }
    }
}

#[test]
fn an_open_spur_takes_nothing_from_its_rating() {
    let events = format!(
        "{BYPASS}; 12000 open switch=L; 16000 fault section=s1; 24000 load section=s2 kw=790; \
         34000 load section=s2 kw=810"
    );
    for run in play(&with_spur("n2", "n2"), &events, 40_000) {
        assert_eq!(run.dark_at(34_000), ["l", "s1"]);
        assert_eq!(run.moves_since(34_000), ["opens T"]);
    }
}

#[test]
fn a_close_leaves_an_open_spur_its_room() {
    let events =
        format!("{BYPASS}; 12000 open switch=L; 16000 load section=n2 kw=250; 24000 fault section=s1");
    for run in play(&with_spur("n2", "n2"), &events, 34_000) {
        assert_eq!(run.dark_at(34_000), ["l", "s1", "s2"]);
    }
}

/// Six spurs, half of them beyond the manual switch M, flicker round 80 kW for 20 s. M has about 1,160 kW left for the tie.
fn play_flickering(by_kw: u32, events: &str) -> Vec<Run> {
    let mut sections = "n1 100; n2 100; s1 100; s2 600".to_string();
    let mut switches =
        "BN North n1 9000; M n1 n2 manual=true rating_kw=1500; T n2 s2; S1 s1 s2; BS South s1 9000"
            .to_string();
    for spur in 0..6 {
        sections += &format!("; x{spur} 150");
        switches += &format!("; X{spur} n{} x{spur}", 1 + spur % 2);
    }
    let flicker = (0..2000).map(|step| {
        let kw = 80 - by_kw + step * step % 1009 % (2 * by_kw + 1);
        format!("{} load section=x{} kw={kw}", step * 10, step % 6)
    });
    let mut events: Vec<String> = flicker.chain(events.split("; ").map(String::from)).collect();
    events.sort_by_key(|event| event.split(' ').next().unwrap().parse::<u32>().unwrap());
    play(&grid("North; South", &sections, &switches), &events.join(";"), 20_000)
}

#[test]
fn flickering_readings_neither_fill_the_radios_nor_hide_an_overload() {
    for (by_kw, fitting_kw, heavy_kw) in [(2, 1140, 1170), (30, 1000, 1270)] {
        let events = format!(
            "2000 fault section=s1; 7000 load section=s2 kw={fitting_kw}; 14000 load section=s2 kw={heavy_kw}"
        );
        for run in play_flickering(by_kw, &events) {
            let kbps = run.radio_kbps.unwrap();
            assert!(kbps < 8.0, "{kbps} kbit/s");
            assert_eq!(run.moves_since(7000), ["opens T"]);
            assert_eq!(run.dark_at(14_000), ["s1"]);
            assert_eq!(run.dark_at(19_000), ["s1", "s2"]);
        }
    }
}

/// The merged section draws 400 kW above its plan when the controller of the spur x dies. M has room for s2 only without that.
fn play_beside_dead_spur(from: &str, spur_kw: u32, then: &str) -> Vec<Run> {
    let rating_kw = if from == "n2" { 1000 + spur_kw } else { 1000 };
    let switches = format!(
        "BN North n1 9000; X {from} x; M n1 n2 manual=true rating_kw={rating_kw}; T n2 s2; S1 s1 s2; BS South s1 9000"
    );
    let grid = grid("North; South", &format!("n1 100; n2 100; x {spur_kw}; s1 100; s2 700"), &switches);
    play(
        &grid,
        &format!("500 load section=n1 kw=600; 4000 kill switch=X; {then}; 20000 fault section=s1"),
        30_000,
    )
}

#[test]
fn an_excess_ends_beside_a_dead_controller_whose_load_could_not_hide_it() {
    for (from, spur_kw) in [("n1", 150), ("n2", 150), ("n2", 500)] {
        for (kw, dark) in [(200, &["s1"][..]), (600, &["s1", "s2"])] {
            for run in play_beside_dead_spur(from, spur_kw, &format!("9000 load section=n1 kw={kw}")) {
                assert_eq!(run.dark_at(25_000), dark, "{from} {spur_kw} {kw}");
            }
        }
    }
}

#[test]
fn an_excess_stands_if_the_fall_may_be_a_dead_controllers() {
    for (from, then) in [
        ("n1", "9000 load section=x kw=100"),
        ("n2", "9000 load section=x kw=100; 14000 load section=x kw=500"),
    ] {
        for run in play_beside_dead_spur(from, 500, then) {
            assert!(!run.moves_since(0).contains(&"closes T".into()), "{from}");
        }
    }
}

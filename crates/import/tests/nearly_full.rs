mod common;

use common::by_default;

/// 100 A at 10 kV is 1,732 kVA.
fn full_feeder(name: &str) -> String {
    format!(
        "switch {name}B sub {name}0; line {name}trunk {name}0 {name}1 100; switch {name}W {name}1 {name}2; load {name}2 1650"
    )
}

const WORKS: &str = "switch WB sub w0; switch WW w0 w1; New Load.w bus1=w1 kv=10 kw=1200 pf=0.8";

#[test]
fn a_tie_feeds_only_towards_a_nearly_full_line_whichever_way_it_is_drawn() {
    for ends in ["a1 w1", "w1 a1"] {
        let parts = format!("{}; {WORKS}; switch T {ends}; open line.T", full_feeder("a"));
        let imported = by_default(&parts).unwrap();
        let tie = imported.switch("T");
        assert!(tie.one_way && tie.ends[0] == "w1", "{tie:?}");
    }
}

#[test]
fn a_tie_between_two_nearly_full_lines_carries_nothing() {
    let parts = format!("{}; {}; {WORKS}; switch T a2 b2; open line.T", full_feeder("a"), full_feeder("b"));
    assert_eq!(by_default(&parts).unwrap().switch("T").rating_kw, Some(0.0));
}

#[test]
fn a_tie_that_only_moves_load_beyond_a_nearly_full_line_is_left_alone() {
    let parts = format!(
        "{}; switch X a2 a3; load a3 10; switch Y a2 a4; load a4 10; {WORKS}; switch T a3 a4; open line.T",
        full_feeder("a")
    );
    let imported = by_default(&parts).unwrap();
    let tie = imported.switch("T");
    assert!(!tie.one_way && tie.rating_kw != Some(0.0), "{tie:?}");
}

#[test]
fn a_tie_can_not_overload_a_nearly_full_switch_backwards() {
    let parts = format!(
        "switch B sub a0; load a0 10; New Line.W a0 a1 switch=yes normamps=100; load a1 1650; {WORKS};
        switch T a1 w1; open line.T"
    );
    // Beyond the load of a1, 1,247 kW at a power factor of 0.8 and 0.9 p.u. fill the switch.
    let kw = by_default(&parts).unwrap().switch("T").rating_kw.unwrap();
    assert!((1650.0..1650.0 + 1350.0).contains(&kw), "{kw}");
}

#[test]
fn load_of_the_same_power_factor_may_take_the_place_of_a_nearly_full_lines_own() {
    let parts = format!("{}; {}; switch T a2 b2; open line.T", full_feeder("a"), full_feeder("b"));
    assert!(by_default(&parts).unwrap().switch("T").rating_kw.is_none_or(|kw| kw >= 1650.0));
}

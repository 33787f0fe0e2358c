//! Room that nobody uses keeps no load dark.

use crate::play::{grid, play};

#[test]
fn a_line_with_no_resistance_denies_no_ask_for_voltage() {
    let grid = grid(
        "North; South",
        "a1 200 load_kvar=60; a2 300 load_kvar=90; b1 500 load_kvar=150; b2 300 load_kvar=90",
        "BA North a1 10000 r_ohm=1 x_ohm=2; A1 a1 a2 r_ohm=1 x_ohm=2; BB South b1 10000 r_ohm=1 x_ohm=2; B1 b1 b2;
         T a2 b2 r_ohm=0.3 x_ohm=0.6",
    );
    for run in play(&grid, "1000 fault section=a1", 8000) {
        assert_eq!(run.dark_at(6000), ["a1"]);
    }
}

#[test]
fn a_repaired_spur_comes_back_while_load_is_above_its_plan() {
    let grid = grid(
        "North; South",
        "a1 100; a2 100; a3 500; spur 100; b1 100",
        "BA North a1 10000; A1 a1 a2; A2 a2 a3; AS a1 spur; T a3 b1; BB South b1 10000",
    );
    for section in ["a1 kw=125", "a3 kw=525"] {
        let events =
            format!("1000 fault section=spur; 12000 load section={section}; 18000 repair section=spur");
        for run in play(&grid, &events, 26_000) {
            assert!(run.dark_at(23_000).is_empty());
        }
    }
}

#[test]
fn a_tripped_breaker_that_only_advises_keeps_no_share_of_its_source() {
    let grid = grid(
        "North capacity_kw=3000; South",
        "a1 1000; a2 1000; b1 500; c1 1500",
        "BA North a1 4000; A1 a1 a2; BB North b1 4000; T b1 c1; BC South c1 4000",
    );
    for run in
        play(&grid, "500 advise_only switch=BA; 2000 fault section=a2; 5000 source_off source=South", 14_000)
    {
        assert_eq!(run.moves_since(5000), ["opens BC", "closes T"]);
    }
}

#[test]
fn a_tie_keeps_nothing_back_for_load_that_another_switch_gave_up() {
    let grid = grid(
        "North; South",
        "a1 300; a2 500; a3 500; b1 500",
        "BA North a1 4000; A1 a1 a2; A2 a2 a3; T a3 b1; BB South b1 2000",
    );
    let events =
        "500 fault section=a1; 4000 load section=a2 kw=2000; 12000 open switch=T; 16000 release switch=T";
    for run in play(&grid, events, 23_000) {
        assert_eq!(run.dark_at(21_000), ["a1", "a2"]);
    }
}

#[test]
fn priority_holds_for_room_or_a_backup_that_comes_late() {
    let grid = grid(
        "North; South",
        "shops 1000; hospital 1000 priority=9; b1 100; b2 100; b3 100; x 1000",
        "BS North shops 4000; BH North hospital 4000; TS shops b1; TH hospital b3; B1 b1 b2; B2 b2 b3; X b1 x;
         BB South b1 1500",
    );
    for events in [
        "1000 source_off source=North; 5000 open switch=X",
        "1000 source_off source=North; 9000 open switch=X",
        "0 open switch=X; 1000 source_off source=North; 1000 source_off source=South for_ms=7000",
    ] {
        for run in play(&grid, events, 17_000) {
            assert_eq!(run.dark_at(17_000), ["shops", "x"], "{events}");
        }
    }
}

#[test]
fn priority_holds_however_late_the_restoration_may_begin() {
    let mut grid = grid(
        "North; South",
        "shops 1000; hospital 1000 priority=9; b1 100; b2 100",
        "BS North shops 4000; BH North hospital 4000; TS shops b1; TH hospital b2; B1 b1 b2; BB South b1 1500",
    );
    for ride_through_ms in [1000, 3000, 9000] {
        grid["ride_through_ms"] = ride_through_ms.into();
        for run in play(&grid, "1000 source_off source=North", 20_000) {
            assert_eq!(run.dark_at(20_000), ["shops"], "with a ride-through of {ride_through_ms} ms");
        }
    }
}

/// The far sections are under the floor in the normal layout, so their floor is their voltage with the capacitor.
fn on_a_capacitor() -> serde_json::Value {
    let mut grid = grid(
        "North",
        "a1 500 load_kvar=150; a2 1500 load_kvar=500; a3 1000 load_kvar=300; spur 50 load_kvar=-300",
        "BA North a1 6000 r_ohm=1 x_ohm=2; A1 a1 a2 r_ohm=1 x_ohm=2; A2 a2 a3 r_ohm=1 x_ohm=2; AS a1 spur",
    );
    grid["min_voltage_pu"] = 0.95.into();
    grid
}

#[test]
fn a_breaker_closes_onto_its_normal_layout_though_that_rests_on_a_capacitor() {
    for events in ["500 open switch=BA; 2000 close switch=BA", "500 source_off source=North for_ms=2000"] {
        for run in play(&on_a_capacitor(), events, 12_000) {
            assert!(run.dark_at(8000).is_empty(), "{events}");
        }
    }
}

#[test]
fn a_breaker_whose_capacitor_is_cut_off_is_refused_for_voltage() {
    let events = "500 open switch=BA; 1000 open switch=AS; 3000 close switch=BA";
    for run in play(&on_a_capacitor(), events, 14_000) {
        assert_eq!(run.refusals()[0].reason, larkspur_grid::Reason::LowVoltage);
    }
}

#[test]
fn a_tie_that_waits_for_an_approval_keeps_only_its_own_section_dark() {
    let grid = grid(
        "North; South",
        "a1 300; a2 500; b1 3000; b2 500",
        "BA North a1 4000; A1 a1 a2; T a2 b2; B1 b1 b2; BB South b1 6000",
    );
    let events =
        "500 fault section=a1; 4000 advise_only switch=BA; 7000 fault section=a2; 20000 approve switch=BA";
    for run in play(&grid, events, 30_000) {
        assert_eq!((run.dark_at(12_000), run.dark_at(25_000)), (vec!["a1", "a2", "b2"], vec!["a1", "a2"]));
    }
}

#[test]
fn load_that_two_separate_overloads_gave_up_comes_back_with_the_room() {
    let grid = grid(
        "North; South capacity_kw=2000",
        "a1 300; a2 500; a3 500; a4 500; a5 100; b1 300; b2 0",
        "BA North a1 2300; A2 a1 a2; A3 a2 a3; A4 a1 a4; A5 a3 a5; BB South b1 4400; B2 b1 b2; T1 b2 a4; T2 a2 b2",
    );
    let events = "500 load section=a4 kw=650; 7000 fault section=a1; 14000 load section=b1 kw=1000; 22000 load section=b1 kw=300";
    // While a4 draws 650 kW there is room for it or for a5, and not for both.
    for (a4_kw, dark) in [(500, &["a1"][..]), (650, &["a1", "a5"])] {
        for run in play(&grid, &format!("{events}; 22000 load section=a4 kw={a4_kw}"), 35_000) {
            assert_eq!(run.dark_at(31_000), dark);
            assert_eq!(run.moves_since(31_000), [""; 0]);
        }
    }
}

#[test]
fn a_grant_lifts_the_ceiling_that_a_restart_would_believe() {
    let grid = grid(
        "North; West; South capacity_kw=1000",
        "a1 100; a2 600; c1 100; c2 600; b1 100; d1 100",
        "BA North a1 4000; A1 a1 a2; TA a2 b1; BB South b1 4000; BD South d1 4000; BC West c1 4000; C1 c1 c2; TC c2 d1",
    );
    let events = r#"500 fault section=a1; 500 kill switch=TA on={"ev":"position","switch":"TA"};
                    500 kill switch=BB for_ms=200 on={"ev":"position","switch":"TA"}; 6000 fault section=c1"#;
    for run in play(&grid, events, 14_000) {
        assert_eq!(run.dark_at(14_000), ["a1", "c1", "c2"]);
    }
}

#[test]
fn an_ask_waits_for_a_tripped_breaker_s_share_whichever_breaker_keeps_the_ledger() {
    let grid = grid(
        "S capacity_kw=3000",
        "a1 100; a2 100; a3 500; a4 500; b1 100; b2 100; b3 500; b4 500",
        "BA S a1 4000; A1 a1 a2 operate_ms=1500; A2 a2 a3; A3 a3 a4; BB S b1 4000; B1 b1 b2 operate_ms=1500; B2 b2 b3;
         B3 b3 b4; TA a3 b1; TB b3 a1",
    );
    for (section, breaker, tie) in [("a2", "closes BA", "closes TA"), ("b2", "closes BB", "closes TB")] {
        for run in play(&grid, &format!("500 fault section={section}"), 8000) {
            let closes = run.moves_since(0).into_iter().filter(|it| it.starts_with("closes"));
            assert_eq!(Vec::from_iter(closes.take(2)), [breaker, tie]);
        }
    }
}

#[test]
fn a_tie_that_an_operator_opened_puts_no_restoration_off() {
    let grid = grid(
        "North; South",
        "a1 100; a2 300; b1 600; spur 200; c1 100; c2 150; d1 100",
        "BA North a1 4000; A1 a1 a2; T a2 b1; BB South b1 1000; S b1 spur;
         BC North c1 4000; C1 c1 c2; TC c2 d1; BD South d1 4000; TD d1 b1",
    );
    let events = "1000 fault section=a1; 1000 fault section=c1; 4000 open switch=TC; 5000 open switch=BD;
                  6000 release switch=TC; 9000 open switch=S";
    for run in play(&grid, events, 16_000) {
        assert_eq!(run.dark_at(10_900), ["a1", "spur", "c1", "c2", "d1"]);
    }
}

#[test]
fn a_breaker_that_waits_for_an_island_to_fall_leaves_its_spare_room_to_the_ties() {
    let grid = grid(
        "North capacity_kw=1500",
        "a1 100 der_kw=50; a2 100; a3 1000; b1 100",
        "BA North a1 4000; A1 a1 a2; A2 a2 a3; T a3 b1; BB North b1 4000",
    );
    for run in play(&grid, "1000 fault section=a2", 8000) {
        assert_eq!(run.dark_at(2900), ["a1", "a2"]);
        assert_eq!(run.dark_at(6000), ["a2"]);
    }
}

//! A return to normal drops no live load.

use crate::play::{Run, grid, play};
use larkspur_grid::Reason;

#[track_caller]
fn assert_refused_with_no_move(run: &Run, since_ms: u32, reason: Reason) {
    assert_eq!(run.moves_since(since_ms), [""; 0]);
    assert_eq!(Vec::from_iter(run.refusals().iter().map(|refusal| refusal.reason)), [reason]);
}

#[test]
fn a_tie_stays_closed_if_its_opening_would_not_free_the_room_that_is_lacking() {
    let grid = grid(
        "North",
        "a1 500; a2 100; a3 1000; b1 100; c1 100; c2 1000",
        "BA North a1 2000; A1 a1 a2; A2 a2 a3; T a3 b1; BB North b1 1500; BC North c1 2000; C1 c1 c2; T2 c2 b1",
    );
    let events =
        "500 fault section=a2; 3500 repair section=a2; 5000 load section=a1 kw=1200; 5000 fault section=c1;
                  12000 normalize switch=BA";
    for run in play(&grid, events, 44_000) {
        assert_refused_with_no_move(&run, 12_000, Reason::NoCapacity);
    }
}

#[test]
fn two_ties_do_not_count_on_the_same_room() {
    let grid = grid(
        "S capacity_kw=1600",
        "a1 100; a2 100; b1 100; b2 500; c1 100; c2 500; d1 100",
        "BA S a1 2000; A1 a1 a2 rating_kw=200; BD S d1 2000; TD d1 a2; BB S b1 900; B1 b1 b2; BC S c1 900; C1 c1 c2;
         TAB a2 b2; TAC a2 c2; TBC b1 c2",
    );
    let events = "100 open switch=A1; 1000 close switch=TD; 2000 open switch=TBC; 2500 fault section=c1;
                  6000 open switch=B1; 7000 close switch=TAB; 9000 release switch=B1; 9000 release switch=A1;
                  9000 release switch=TBC; 22000 normalize switch=BA";
    for run in play(&grid, events, 45_000) {
        assert_eq!(run.dark_at(45_000), ["c1"]);
    }
}

const OWN_LOOP: [&str; 3] = [
    "North capacity_kw=5000",
    "a1 300; a2 100; a3 200; c1 100",
    "BA North a1 700; A1 a1 a2; A2 a2 a3; T a3 a1; BC North c1 2000",
];

#[test]
fn a_handover_is_made_where_the_load_does_not_fit_twice() {
    let [sources, sections, switches] = OWN_LOOP;
    let events = "500 fault section=a2; 3000 repair section=a2; 9000 normalize switch=BA";
    for run in play(&grid(sources, sections, switches), events, 20_000) {
        assert_eq!(run.moves_since(9000), ["opens T", "closes A2"]);
    }
}

#[test]
fn a_handover_drops_nothing_whenever_the_source_s_ledger_dies() {
    let [sources, sections, switches] = OWN_LOOP;
    for killed_ms in [5000, 8900, 9100, 9300, 9500] {
        let events = format!(
            "500 fault section=a2; 3000 repair section=a2; 9000 normalize switch=BA; {killed_ms} kill switch=BC"
        );
        for run in play(&grid(sources, sections, switches), &events, 45_000) {
            assert!(run.dark_at(45_000).is_empty(), "killed at {killed_ms} ms");
        }
    }
}

#[test]
fn a_tie_stays_closed_if_the_normal_supply_is_denied_for_voltage() {
    let mut grid = grid(
        "North",
        "a1 500 load_kvar=150; a2 1500 load_kvar=500; a3 1000 load_kvar=300; spur 50 load_kvar=-10; b1 100; c1 100; c2 1000",
        "BA North a1 6000 r_ohm=1 x_ohm=2; A1 a1 a2 r_ohm=1 x_ohm=2; A2 a2 a3 r_ohm=1 x_ohm=2; AS a1 spur; T a3 b1;
         BB North b1 1500; BC North c1 2000; C1 c1 c2; T2 c2 b1",
    );
    grid["min_voltage_pu"] = 0.95.into();
    let events =
        "500 fault section=a2; 3000 repair section=a2; 12000 fault section=c1; 16000 normalize switch=BA";
    for run in play(&grid, events, 51_000) {
        assert!(!run.dark_at(51_000).contains(&"a3"));
    }
}

#[test]
fn nothing_opens_while_a_switch_of_the_island_can_read_no_voltage() {
    let grid = grid(
        "North; South",
        "a1 200; a2 500; a3 100; b1 200",
        "BA North a1 4000; A1 a1 a2; A2 a2 a3; T a2 b1; BB South b1 4000",
    );
    for (switch, far) in [("T", "b1"), ("A2", "a3")] {
        let events = format!(
            "500 fault section=a1; 3500 repair section=a1; 6000 dead_voltage_sensor switch={switch} section=a2 known=true;
             6000 dead_voltage_sensor switch={switch} section={far} known=true; 11000 normalize switch=BA"
        );
        for run in play(&grid, &events, 43_000) {
            assert_refused_with_no_move(&run, 11_000, Reason::SwitchFailed);
        }
    }
}

#[test]
fn a_quick_switch_between_two_slow_ones_waits_for_the_tie_to_open() {
    let grid = grid(
        "North; South",
        "a1 100; a2 500; a3 100; b1 100",
        "BA North a1 4000; A1 a1 a2 operate_ms=8000; A2 a2 a3; T a3 b1 operate_ms=5000; BB South b1 4000",
    );
    for run in play(&grid, "500 fault section=a1; 15000 repair section=a1; 17000 normalize switch=BA", 48_000)
    {
        assert_eq!(run.moves_since(17_000), ["opens T", "closes A1"]);
    }
}

#[test]
fn load_above_its_plan_is_not_moved_to_a_supply_that_it_would_overload() {
    let grid = grid(
        "North; South",
        "a1 100; a2 200; b1 100",
        "BA North a1 400; A1 a1 a2; T a2 b1; BB South b1 4000",
    );
    let events = "500 fault section=a1; 3000 repair section=a1; 4000 load section=a2 kw=600; 12000 normalize switch=BA";
    for run in play(&grid, events, 44_000) {
        assert_refused_with_no_move(&run, 12_000, Reason::NoCapacity);
    }
}

#[test]
fn a_handover_below_a_source_that_is_full_is_refused_for_room() {
    let grid = grid(
        "North capacity_kw=750",
        "a1 300; a2 100; a3 200; c1 100",
        "BA North a1 700 r_ohm=0.1; A1 a1 a2; A2 a2 a3; T a3 a1; BC North c1 2000 r_ohm=0.1",
    );
    let events = "500 fault section=a2; 3000 repair section=a2; 6000 load section=c1 kw=140; 12000 normalize switch=BA";
    for run in play(&grid, events, 44_000) {
        assert_refused_with_no_move(&run, 12_000, Reason::NoCapacity);
    }
}

#[test]
fn a_repaired_section_that_fits_only_once_the_tie_has_let_go_is_fed_in_the_same_move() {
    let mut grid = grid(
        "North",
        "a1 500 load_kvar=150; p1 1000 load_kvar=300; p2 500 load_kvar=150; q1 1000 load_kvar=300",
        "BA North a1 6000 r_ohm=1 x_ohm=2; P1 a1 p1 r_ohm=0.2 x_ohm=0.4; P2 p1 p2 r_ohm=0.2 x_ohm=0.4;
         Q1 a1 q1 r_ohm=1 x_ohm=2; T q1 p2 r_ohm=1 x_ohm=2",
    );
    grid["min_voltage_pu"] = 0.945.into();
    for run in play(&grid, "500 fault section=p1; 3500 repair section=p1; 8000 normalize switch=BA", 39_000) {
        assert_eq!(run.moves_since(3500), ["opens T", "closes P1", "closes P2"]);
        assert!(run.refusals().is_empty());
    }
}

#[test]
fn a_loop_tie_is_returned_behind_another_feeder_s_handover() {
    let grid = grid(
        "South capacity_kw=2000",
        "a1 100; a2 500; b1 200; b2 800; b3 200",
        "BA South a1 1000; A1 a1 a2 comms=fiber; BB South b1 2000; B1 b1 b2; B2 b2 b3; T a2 b1 comms=fiber; TL b2 b1",
    );
    let events = "500 open switch=B1; 2000 close switch=TL; 4000 release switch=B1; 4500 open switch=A1;
                  6000 close switch=T; 8000 release switch=A1; 10000 normalize switch=BB";
    for run in play(&grid, events, 41_000) {
        assert!(run.refusals().is_empty() && run.dark_at(14_000).is_empty());
    }
}

#[test]
fn a_return_to_normal_is_not_blamed_for_an_open_two_feeders_away() {
    let grid = grid(
        "S0; S1; S2",
        "b1 100; c1 100; c2 100; d1 100; d2 100",
        "BB S1 b1 2000; BC S2 c1 2000; C1 c1 c2; BD S0 d1 2000; D1 d1 d2; TD c2 d2; TB c2 b1",
    );
    for run in play(
        &grid,
        "500 open switch=C1; 2000 close switch=TD; 5000 normalize switch=BB; 6200 open switch=D1",
        19_000,
    ) {
        assert_eq!(run.dark_at(19_000), ["c2", "d2"]);
    }
}

#[test]
fn an_excess_is_not_forgotten_while_moved_load_waits_for_a_slow_close() {
    for operate_ms in [900, 1800] {
        let switches = format!(
            "BA North a1 1310; A1 a1 a2 operate_ms={operate_ms}; A2 a2 a3; BB South b1 4000; T a2 a1"
        );
        let grid = grid("North; South", "a1 800; a2 200; a3 300; b1 100", &switches);
        let events =
            "500 open switch=A2; 1000 open switch=A1; 3000 close switch=T; 4500 load section=a1 kw=900;
                      11000 release switch=A1; 11000 release switch=A2; 15000 normalize switch=BA";
        for run in play(&grid, events, 25_000) {
            assert_eq!(run.dark_at(25_000), ["a3"]);
        }
    }
}

const CROSSED: [&str; 3] = [
    "North; South",
    "a1 100; a2 1000; b1 100; b2 1000",
    "BA North a1 1500; A1 a1 a2; BB South b1 1500; B1 b1 b2; T1 a2 b1; T2 b2 a1",
];
const CROSS_THEM: &str = "500 open switch=A1; 500 open switch=B1; 3000 close switch=T1; 3000 close switch=T2; \
                          5000 release switch=A1";

#[test]
fn crossed_feeders_lose_no_load_to_a_switch_that_is_jammed() {
    let events =
        format!("{CROSS_THEM}; 5000 release switch=B1; 6000 jam switch=B1; 7000 normalize switch=BA");
    for run in play(&grid(CROSSED[0], CROSSED[1], CROSSED[2]), &events, 39_000) {
        assert!(run.dark_at(38_000).is_empty());
    }
}

#[test]
fn crossed_feeders_let_go_of_nothing_while_one_of_them_is_held() {
    let events = format!("{CROSS_THEM}; 7000 normalize switch=BA");
    for run in play(&grid(CROSSED[0], CROSSED[1], CROSSED[2]), &events, 39_000) {
        assert!(run.moves_since(7000).is_empty());
    }
}

#[test]
fn several_dark_sections_that_fit_only_once_the_tie_has_let_go_come_back_with_its_island() {
    let mut grid = grid(
        "North",
        "a1 500 load_kvar=150; p0 1000 load_kvar=300; p1 500 load_kvar=150; p2 500 load_kvar=150; q1 1000 load_kvar=300",
        "BA North a1 6000 r_ohm=1 x_ohm=2; P0 a1 p0 r_ohm=0.1 x_ohm=0.2; P1 p0 p1 r_ohm=0.1 x_ohm=0.2;
         P2 p1 p2 r_ohm=0.2 x_ohm=0.4; Q1 a1 q1 r_ohm=1 x_ohm=2; T q1 p2 r_ohm=1 x_ohm=2",
    );
    grid["min_voltage_pu"] = 0.945.into();
    for run in play(&grid, "500 fault section=p0; 3500 repair section=p0; 8000 normalize switch=BA", 39_000) {
        assert!(run.moves_since(8000).contains(&"opens T".to_owned()) && run.dark_at(38_000).is_empty());
        assert!(run.refusals().is_empty());
    }
}

#[test]
fn a_feeder_whose_tie_feeds_round_another_s_fault_refuses_as_its_sole_backup() {
    let grid = grid(
        "North; South",
        "a0 1000; b0 600; b1 100",
        "BA North a0 3000; BB South b0 3000; B1 b0 b1; T b1 a0",
    );
    for run in play(&grid, "500 fault section=b0; 4000 normalize switch=BA", 9000) {
        assert_refused_with_no_move(&run, 4000, Reason::Unsafe);
    }
}

#[test]
fn load_that_a_tie_has_let_go_of_keeps_its_room_through_a_restart() {
    let grid = grid(
        "North; South",
        "a1 300; a2 100; a3 200; d1 100; d2 200",
        "BA North a1 700; A1 a1 a2; A2 a2 a3; T a3 a1; BD South d1 2000; D1 d1 d2; TD d2 a1",
    );
    for (switch, down_ms) in [("A2", 1000), ("A1", 8000), ("BA", 3000), ("T", 100), ("T", 1000)] {
        let events = format!(
            r#"500 fault section=a2; 3000 repair section=a2; 5000 fault section=d1; 12000 normalize switch=BA;
            12000 kill switch={switch} for_ms={down_ms} on={{"ev":"position","switch":"T"}}"#
        );
        for run in play(&grid, &events, 28_000) {
            assert_eq!(run.dark_at(11_900), ["d1", "d2"]);
            assert_eq!(run.dark_at(28_000), ["d1", "d2"], "{switch} was down for {down_ms} ms");
        }
    }
}

//! Room that nobody uses keeps no load dark.

use crate::play::{grid, play};

#[test]
fn an_escrow_on_a_line_with_no_resistance_denies_no_ask_for_voltage() {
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
fn an_escrow_gives_way_to_a_spur_while_load_is_above_its_plan() {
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

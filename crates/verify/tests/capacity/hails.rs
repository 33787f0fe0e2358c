//! No close uses an allowance unless its whole way to the source has answered lately.

use crate::play::{grid, play};
use rayon::prelude::*;

/// The freeze moves in steps that are shorter than a hop, so some runs catch the grant in that controller.
#[test]
fn a_grant_that_lay_in_a_frozen_controller_is_not_closed_on() {
    let switches = "BA N a1 4000; A1 a1 a2; T a2 b4; B3 b3 b4; B2 b2 b3; B1 b1 b2; BB S b1 1000";
    let grid = grid("N; S capacity_kw=9000", "a1 100; a2 500; b1 100; b2 100; b3 100; b4 100", switches);
    Vec::from_iter((1100..1220).step_by(20)).par_iter().for_each(|frozen_at| {
        for frozen in ["B1", "B2"] {
            let events = format!(
                "1000 fault section=a1; {frozen_at} pause switch={frozen} for_ms=7000; 1500 load section=b1 kw=600"
            );
            for run in play(&grid, &events, 16_000) {
                assert!(!run.moves_since(6500).contains(&"closes T".into()), "{events}");
            }
        }
    });
}

#[test]
fn nor_is_a_loan_that_lay_in_its_frozen_lender() {
    let switches = "BA N a1 4000; A1 a1 a2; T a2 b3; T2 a1 b1; B2 b2 b3; B1 b1 b2; BB S b1 1000";
    let grid = grid("N; S capacity_kw=9000", "a1 100; a2 500; b1 100; b2 100; b3 100", switches);
    let outage = "0 kill switch=B2; 10000 fault section=a1";
    for run in play(&grid, outage, 16_000) {
        assert_eq!(run.dark_at(16_000), ["a1"]);
    }
    Vec::from_iter((10_150..10_400).step_by(25)).par_iter().for_each(|frozen_at| {
        let events =
            format!("{outage}; {frozen_at} pause switch=B1 for_ms=7000; 10500 load section=b1 kw=600");
        for run in play(&grid, &events, 26_000) {
            assert!(!run.moves_since(15_500).contains(&"closes T".into()), "{events}");
        }
    });
}

/// Its ask takes nearly 3 s there and back.
#[test]
fn a_way_that_is_only_slow_still_restores() {
    let switches = "BA N a1 4000; A1 a1 a2; T a2 b3; B2 b2 b3; B1 b1 b2; BB S b1 1000";
    let grid = grid("N; S", "a1 100; a2 500; b1 100; b2 100; b3 100", switches);
    let slow = r#"0 slow between=["B1","B2"] delay_ms=700; 0 slow between=["BB","B1"] delay_ms=700"#;
    for run in play(&grid, &format!("{slow}; 12000 fault section=a1"), 20_000) {
        assert_eq!(run.dark_at(20_000), ["a1"]);
    }
}

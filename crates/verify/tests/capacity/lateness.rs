//! Beside load above its plan, a switch whose move has been overdue is left open for a minute, and the reason says so.

use crate::play::{grid, play, play_breaking};
use larkspur_check::Promise;
use larkspur_core::Healer;
use larkspur_lab::engine;
use serde_json::Value;

/// T picks up x0 and its three spurs, and has room for 150 kW more.
fn three_spurs() -> Value {
    let switches =
        "BA N a1 5000; A1 a1 x0; T x0 b2 rating_kw=550; B1 b1 b2; BB S b1 5000; X1 x0 x1; X2 x0 x2; X3 x0 x3";
    grid("N; S", "a1 100; x0 100; b1 100; b2 100; x1 100; x2 100; x3 100", switches)
}

/// X2 is chosen as the cut and lands late, so T opens in its place.
#[test]
fn a_sluggish_cut_is_not_closed_again_so_the_tie_neither_hunts_nor_passes_its_rating() {
    for trouble in [
        "9000 load section=x3 kw=300; 9277 sluggish switch=X2 delay_ms=4000",
        "8487 sluggish switch=X2 delay_ms=9000; 9000 load section=x3 kw=340",
    ] {
        let events = format!("1500 fault section=a1; {trouble}");
        for run in play(&three_spurs(), &events, 60_000) {
            assert!(!run.moves_since(9000).contains(&"closes X2".into()), "{trouble}");
        }
    }
}

/// That minute breaks Restore, and no other promise.
#[test]
fn it_closes_again_after_that_minute_or_on_an_order() {
    let events = "1500 fault section=a1; 9000 load section=x3 kw=300; 9277 sluggish switch=X2 delay_ms=4000 for_ms=9000;
                  20000 load section=x3 kw=100";
    for (order, is_back_by_ms) in [("", 85_000), ("; 40000 close switch=X2", 42_000)] {
        let events = format!("{events}{order}");
        for run in play_breaking(Some(Promise::Restore), engine::<Healer>, &three_spurs(), &events, 90_000) {
            assert_eq!(run.dark_at(39_000), ["a1", "x2"]);
            assert!(run.has_given_reason("A move of X2 was overdue within the last minute"));
            assert_eq!(run.dark_at(is_back_by_ms), ["a1"]);
        }
    }
}

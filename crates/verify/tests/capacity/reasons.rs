//! A refused order names what really stopped it.

use crate::play::{grid, play};
use larkspur_grid::Reason;

#[test]
fn a_close_behind_a_handle_outside_its_view_is_refused_for_that_handle() {
    let grid = grid(
        "North; South; East",
        "a1 100; a2 100; b1 100; c1 100",
        "BA North a1 4000; A1 a1 a2; T1 a2 b1; BB South b1 4000; T2 b1 c1; BC East c1 4000",
    );
    let events = "500 open switch=BB; 500 open switch=BC; 1500 close switch=T1; 2500 close switch=T2;
                  4000 hand_open switch=A1; 7000 close switch=BC";
    for run in play(&grid, events, 17_000) {
        assert!(run.refusals()[0].detail.starts_with("A1 is held open"));
    }
}

#[test]
fn a_close_that_a_worst_case_denies_names_the_silent_controller() {
    let grid = grid(
        "A; B; C",
        "a0 100; a1 100; a2 100; a3 100; b0 100; c0 100",
        "BA A a0 4000; A1 a0 a1; A2 a0 a2; A3 a2 a3; T1 a1 b0; BB B b0 4000; T2 b0 c0; BC C c0 4000",
    );
    let events = r#"1000 kill switch=BA disk=empty for_ms=2000; 1000 kill switch=A1 disk=empty for_ms=2000;
                    1000 kill switch=A2 disk=empty for_ms=2000; 1300 open switch=A3; 2500 close switch=A3;
                    3000 cut between=["T1","A1"] one_way=true"#;
    for run in play(&grid, events, 12_000) {
        assert_eq!(run.refusals()[0].detail, "The controller of T1 does not answer.");
    }
}

#[test]
fn a_return_to_normal_on_advise_only_does_not_ask_for_an_approval() {
    let grid = grid(
        "North; South",
        "n1 100; n2 100; s1 100",
        "BN North n1 4000; N1 n1 n2; T n2 s1; BS South s1 4000",
    );
    let events =
        "500 fault section=n1; 3000 repair section=n1; 5000 advise_only switch=BN; 7000 normalize switch=BN";
    for run in play(&grid, events, 40_000) {
        let refusal = run.refusals()[0];
        assert_eq!(refusal.reason, Reason::HeldOpen);
        let detail = &refusal.detail;
        assert!(detail.contains("Turn automation on at BN") && !detail.contains("pprov"), "{detail}");
    }
}

#[test]
fn a_return_to_normal_that_is_refused_half_way_says_what_has_moved() {
    let grid = grid(
        "North; South",
        "a1 100; a2 100; a3 100; a4 100; b1 100",
        "BA North a1 4000; A1 a1 a2; A2 a2 a3; A3 a3 a4; T1 a2 b1; T2 a4 b1; BB South b1 4000",
    );
    let events =
        "500 fault section=a1; 4000 fault section=a3; 8000 repair section=a1; 12000 normalize switch=BA";
    for run in play(&grid, events, 44_000) {
        assert_eq!(run.moves_since(12_000), ["opens T1", "closes A1"]);
        let detail = &run.refusals()[0].detail;
        assert!(
            detail.contains("Outcome unknown: A1 has moved and is closed; T1 has moved and is open."),
            "{detail}"
        );
    }
}

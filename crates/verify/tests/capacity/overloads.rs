//! No load skips a rating, an overload is relieved, and what was given up is not picked up again.

use crate::play::{grid, play};
use larkspur_grid::Reason;

#[test]
fn load_behind_a_switch_that_plans_may_not_move_counts_against_a_normal_feeder_s_rating() {
    let grid = grid(
        "North; South",
        "a1 100; a2 100; a3 1000; b1 500",
        "BA North a1 4000; A1 a1 a2; A2 a2 a3; T1 a1 b1; T2 a3 b1; BB South b1 600",
    );
    let events =
        "500 source_off source=South for_ms=3000; 5000 fault section=a2; 9000 automation_off switch=BA;
                  11000 normalize switch=BB";
    for run in play(&grid, events, 43_000) {
        assert_eq!((run.moves_since(11_000).len(), run.refusals().len()), (0, 1));
    }
}

#[test]
fn a_breaker_s_excess_stands_against_its_source_through_its_restart() {
    let grid = grid("S capacity_kw=1200", "a1 100; b1 100; b2 500", "BA S a1 4000; BB S b1 4000; B1 b1 b2");
    let events = "500 open switch=BA; 3000 load section=b2 kw=1050; 9000 release switch=BA;
                  16000 kill switch=BB for_ms=800; 17000 release switch=BA; 26000 load section=b2 kw=500;
                  30000 release switch=BA";
    for run in play(&grid, events, 34_000) {
        assert_eq!((run.dark_at(26_000), run.dark_at(34_000)), (vec!["a1"], vec![]));
    }
}

#[test]
fn a_switch_that_gave_load_up_for_its_own_rating_stays_open() {
    let grid = grid(
        "North; South",
        "a1 200; a2 100; a3 200; b1 200",
        "BA North a1 4000; A1 a1 a2; A2 a2 a3 rating_kw=500; T a2 b1; BB South b1 4000",
    );
    for run in play(&grid, "1000 fault section=a1; 5000 load section=a3 kw=600", 25_000) {
        assert_eq!(run.moves_since(5000), ["opens A2"]);
    }
}

#[test]
fn a_section_with_no_planned_load_is_not_picked_up_again_once_it_was_given_up() {
    let grid = grid(
        "North; South",
        "a1 200; a2 0; b1 200",
        "BA North a1 4000; A1 a1 a2; T a2 b1 rating_kw=100; BB South b1 4000",
    );
    for run in play(&grid, "1000 fault section=a1; 5000 load section=a2 kw=500", 25_000) {
        assert_eq!(run.moves_since(5000), ["opens T"]);
    }
}

#[test]
fn each_of_two_ties_tries_load_that_neither_can_carry_once() {
    let grid = grid(
        "North; South; West",
        "a1 200; a2 500; b1 200; c1 200",
        "BA North a1 4000; A1 a1 a2; BB South b1 1000; BC West c1 1000; TB a2 b1; TC a2 c1",
    );
    for run in play(&grid, "500 load section=a2 kw=1000; 2000 fault section=a1", 40_000) {
        let closes = run.moves_since(0).into_iter().filter(|it| it.starts_with("closes"));
        assert_eq!((closes.count(), run.dark_at(40_000)), (2, vec!["a1", "a2"]));
    }
}

#[test]
fn a_tie_that_carries_nothing_stays_closed_on_an_overloaded_feeder() {
    let grid =
        grid("North; South", "a1 500; b1 100; b2 0", "BA North a1 1000; BB South b1 1000; B1 b1 b2; T a1 b2");
    for run in play(&grid, "500 fault section=b1; 3000 load section=a1 kw=1200", 30_000) {
        assert!(run.moves_since(3000).is_empty());
    }
}

#[test]
fn an_overload_on_another_branch_costs_no_picked_up_load() {
    let grid = grid(
        "North; South",
        "a1 100; a2 100; b1 100; b2 100",
        "BA North a1 4000; A1 a1 a2 rating_kw=200; BB South b1 1000; B1 b1 b2; T a1 b2",
    );
    for run in play(&grid, "500 fault section=b1; 3000 load section=a2 kw=300", 20_000) {
        assert!(run.moves_since(3000).is_empty());
    }
}

#[test]
fn an_allowance_lapses_while_its_controller_is_frozen() {
    let grid = grid("S capacity_kw=900", "a1 100; a2 300; a3 100", "BA S a1 2000; A1 a1 a2; A2 a2 a3");
    let events = "100 open switch=A2; 850 pause switch=A2 for_ms=7000; 900 close switch=A2; 1000 load section=a1 kw=550";
    for run in play(&grid, events, 20_000) {
        assert_eq!(run.dark_at(20_000), ["a3"]);
        assert_eq!(run.refusals()[0].reason, Reason::NoCapacity);
    }
}

#[test]
fn a_petition_hides_no_load_from_a_holder_that_wakes_up_to_it() {
    let grid = grid(
        "North; South capacity_kw=400",
        "a1 100; a2 100; b1 100; b2 100",
        "BA North a1 4000; A1 a1 a2; T a2 b2; B1 b1 b2; BB South b1 4000",
    );
    let events =
        "500 pause switch=B1 for_ms=7000; 500 pause switch=BB for_ms=7000; 1000 load section=b2 kw=250;
                  4000 fault section=a1";
    for run in play(&grid, events, 14_000) {
        assert_eq!(run.moves_since(5000), [""; 0]);
    }
}

#[test]
fn the_smallest_cut_that_is_enough_is_found_by_the_loads_as_measured() {
    for tie_end in ["a2", "a0"] {
        let grid = grid(
            "North; South",
            "a0 10; a1 100; a2 200; a3 50; b1 300",
            &format!(
                "BA North a1 4000; A1 a1 a2; A2 a2 a3; A0 a2 a0; BB South b1 4000; T {tie_end} b1 rating_kw=1000"
            ),
        );
        let events = "500 load section=a2 kw=900; 7000 fault section=a1; 14000 load section=a3 kw=700";
        for run in play(&grid, events, 30_000) {
            assert_eq!(run.moves_since(14_000), ["opens A2"]);
        }
    }
}

#[test]
fn nothing_is_granted_beyond_a_dead_controller_that_could_hide_load_above_its_plan() {
    let grid = grid(
        "North; South",
        "a1 100; a2 500; b1 100; b2 100; b3 100",
        "BA North a1 4000; A1 a1 a2; T a2 b3; B2 b2 b3; B1 b1 b2; BB South b1 1000",
    );
    for run in play(&grid, "500 kill switch=B1; 1000 load section=b1 kw=700; 12000 fault section=a1", 20_000)
    {
        assert_eq!(run.dark_at(20_000), ["a1", "a2"]);
    }
}

#[test]
fn nothing_is_granted_once_word_of_the_trunk_is_too_old() {
    let grid = grid(
        "North; South",
        "a1 100; a2 500; b1 100; b2 100; b3 100; b4 100",
        "BA North a1 4000; A1 a1 a2; T a2 b4; B3 b3 b4; B2 b2 b3; B1 b1 b2; BB South b1 1000",
    );
    // The load rises 0.9 s before the death, which is too late for it to have been told of.
    for dead in ["BB", "B1", "B2"] {
        for fault_ms in [5500, 6000, 7000, 8000] {
            let events =
                format!("1000 load section=b1 kw=600; 1900 kill switch={dead}; {fault_ms} fault section=a1");
            for run in play(&grid, &events, 16_000) {
                assert_eq!(run.dark_at(16_000), ["a1", "a2"]);
            }
        }
    }
}

#[test]
fn a_slow_tie_closes_on_no_room_that_a_silent_trunk_has_lost() {
    let grid = grid(
        "North; South",
        "a1 100; a2 500; b1 100; b2 100; b3 100; b4 100",
        "BA North a1 4000; A1 a1 a2 operate_ms=1000; T a2 b4 operate_ms=1000; B3 b3 b4; B2 b2 b3; B1 b1 b2; BB South b1 1000",
    );
    for run in play(&grid, "1000 load section=b1 kw=600; 1900 kill switch=B2; 4000 fault section=a1", 16_000)
    {
        assert_eq!(run.dark_at(16_000), ["a1", "a2"]);
    }
}

#[test]
fn load_above_its_plan_counts_against_the_rating_of_a_switch_that_is_lent_round() {
    let grid = grid(
        "North; South capacity_kw=9000",
        "a1 100; a2 500; b1 100; b2 100",
        "BA North a1 4000; A1 a1 a2; T a2 b2; T2 a1 b1; B1 b1 b2 rating_kw=700; BB South b1 4000",
    );
    for (kw, dark) in [(100, vec!["a1"]), (400, vec!["a1", "a2"])] {
        let events = format!("500 kill switch=B1; 1000 load section=b2 kw={kw}; 12000 fault section=a1");
        for run in play(&grid, &events, 20_000) {
            assert_eq!(run.dark_at(20_000), dark);
        }
    }
}

#[test]
fn load_above_its_plan_counts_against_the_voltage_floor() {
    let mut grid = grid(
        "North; South",
        "a1 100; a2 1000; b1 500; spur 100",
        "BA North a1 10000; A1 a1 a2; T a2 b1; BB South b1 10000 r_ohm=3 x_ohm=3; BS b1 spur r_ohm=3 x_ohm=3",
    );
    grid["min_voltage_pu"] = 0.95.into();
    // Each overrun leaves every section above the floor until T closes.
    for (load, dark) in
        [("b1 kw=550", vec!["a1"]), ("b1 kw=1800", vec!["a1", "a2"]), ("spur kw=750", vec!["a1", "a2"])]
    {
        for run in play(&grid, &format!("1000 load section={load}; 12000 fault section=a1"), 20_000) {
            assert_eq!(run.dark_at(20_000), dark, "{load}");
        }
    }
}

#[test]
fn a_section_that_is_repaired_while_it_is_being_isolated_goes_back_to_its_own_feeder() {
    let grid = grid(
        "North; South",
        "a1 100; a2 100; a3 100; b1 100",
        "BA North a1 4000; A1 a1 a2 operate_ms=1000; A2 a2 a3 operate_ms=30; T a2 b1; BB South b1 600",
    );
    for run in
        play(&grid, "1000 fault section=a2; 1200 load section=a3 kw=600; 1500 repair section=a2", 12_000)
    {
        assert_eq!(run.dark_at(12_000), [""; 0]);
        assert!(!run.moves_since(0).contains(&"closes T".to_owned()));
    }
}

#[test]
fn on_a_feeder_that_only_advises_an_overload_is_relieved_once_that_is_approved() {
    let grid = grid(
        "North; South",
        "n1 100; n2 500; s1 100",
        "BN North n1 4000; N1 n1 n2; T n2 s1; BS South s1 4000",
    );
    let before = "500 fault section=n1; 4000 advise_only switch=BS";
    let overload = "6000 load section=s1 kw=3700";
    for run in play(&grid, &format!("{before}; {overload}; 12000 approve switch=BS"), 20_000) {
        assert_eq!(run.moves_since(4000), ["opens T"]);
        assert_eq!(run.dark_at(12_000), ["n1"]);
    }
    for run in play(&grid, &format!("{before}; 5000 approve switch=BS; {overload}"), 20_000) {
        assert_eq!(run.moves_since(4000), [""; 0], "an approval covers no later overload");
    }
}

/// The other breakers read the same in both worlds. In the second, even putting back less than was lost would not fit.
#[test]
fn no_breaker_closes_again_beside_a_dead_one_and_the_reason_names_it() {
    let switches = "BB S b1 4000; BA S a1 4000; BC S c1 4000; A1 a1 a2";
    let grid = grid("S capacity_kw=4500", "a1 900; a2 600; b1 1000; c1 1000", switches);
    for b1_kw in [1000, 2800] {
        let events = format!("3000 kill switch=BB; 4000 load section=b1 kw={b1_kw}; 12000 fault section=a2");
        for run in play(&grid, &events, 20_000) {
            assert_eq!(run.dark_at(20_000), ["a1", "a2"]);
            assert_eq!(run.last_reason_for("a1"), "The controller of BB does not answer.");
        }
    }
}

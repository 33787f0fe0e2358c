//! A controller that was waiting for a core was not up.

use crate::script::bench;
use larkspur_check::Excuse;
use larkspur_check::Promise::{OneSource, OwnSwitch, TrueAnswers};

#[test]
fn an_outcome_may_be_unknown_only_if_something_on_the_order_s_way_was_starved_meanwhile() {
    let script = |starved: &str| {
        let undone = "500 opens N1; 4000 close N1; 4410 closes N1; 4510 hand_open N1; 4510 drops N1";
        format!("{undone}; {starved}; 4900 refused N1 unreachable detail=Outcome~unknown.")
    };
    bench().excuses(TrueAnswers, &script("4900 starved switch=N1 since_ms=4050"), Excuse::ControllerDown);
    bench().breaks(TrueAnswers, &script("4900 starved switch=BS since_ms=4050"), "carried out");
    bench().breaks(TrueAnswers, &script("3900 starved switch=N1 since_ms=3050"), "carried out");
}

#[test]
fn a_starved_controller_has_its_500_ms_once_it_runs_again() {
    let unseen = "1000 opens N1 N1";
    let seen = "1900 view N1 N1 open 1000";
    bench().excuses(
        OwnSwitch,
        &format!("{unseen}; 1900 starved switch=N1 since_ms=900; {seen}"),
        Excuse::ControllerDown,
    );
    bench().breaks(OwnSwitch, &format!("{unseen}; 1900 starved switch=N1 since_ms=900"), "reports");
    bench().breaks(OwnSwitch, &format!("{unseen}; 1900 starved switch=N1 since_ms=1600; {seen}"), "reports");
    bench().breaks(OwnSwitch, &format!("{unseen}; 1900 starved switch=N2 since_ms=900; {seen}"), "reports");
}

#[test]
fn starvation_excuses_no_unsafe_move() {
    bench().breaks(OneSource, "1000 starved switch=T since_ms=100; 1100 closes T", "parallel");
}

#[test]
fn a_close_that_found_its_switch_closed_stays_met_once_a_later_open_is_carried_out() {
    let overtaken = "1000 close N1; 1100 open N1; 1600 opens N1; 1700 release N1";
    let closing = "2000 command switch=N1 to=closed; 2100 served by=N1 do=close";
    bench().excuses(
        TrueAnswers,
        &format!("{overtaken}; {closing}; 2400 position switch=N1 to=closed cause=command"),
        Excuse::Superseded,
    );
}

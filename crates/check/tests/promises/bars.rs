//! What the promises allow a protocol in which an open switch bars the line that it may have fed.

use crate::script::{Bench, bench};
use larkspur_check::Excuse;
use larkspur_check::Promise::{Holds, Operator, Refuse, Restore, TrueAnswers};

/// The handle of N1 darkens n2 and n3, and N2 then opens in the dark.
const HELD: &str = "1000 hand_open N1; 1000 drops N1; 2000 opens N2";

fn dead(switch: &str, section: &str) -> String {
    format!("500 dead_voltage_sensor {switch} section={section}")
}

fn unloaded() -> Bench {
    bench().set("n3", "load_kw", 0)
}

#[test]
fn holds_rests_on_a_live_switch_showing_voltage_or_load() {
    let fed = format!("{HELD}; 4000 closes T; {}", dead("N2", "n2"));
    let both = format!("{fed}; {}", dead("N2", "n3"));
    unloaded().excuses(Holds, &both, Excuse::LiveUnseen);
    unloaded().breaks(Holds, &fed, "behind the hold");
    bench().breaks(Holds, &both, "behind the hold");
    unloaded().breaks(Holds, &format!("{both}; 100 load n3 kw=5"), "behind the hold");
    unloaded().set("n3", "load_kvar", -300).breaks(Holds, &both, "behind the hold");
}

#[test]
fn a_switch_that_shows_nothing_excuses_nothing_above_it() {
    let script = format!(
        "1000 hand_open N1; 1000 drops N1; 4000 closes T; {}; {}",
        dead("N2", "n2"),
        dead("N2", "n3")
    );
    unloaded().breaks(Holds, &script, "energized \"n2\"");
}

#[test]
fn a_held_switch_that_showed_nothing_still_binds_its_own_section() {
    let script = format!(
        "1000 hand_open N2; 1000 drops N2; 4000 closes T; {}; {}",
        dead("N2", "n2"),
        dead("N2", "n3")
    );
    unloaded().breaks(Holds, &script, "energized \"n3\"");
}

/// The operator feeds n3 from the south. That leaves n2.
const PART_FED: &str = "3000 close T; 3500 closes T; 3600 served T close";
/// N1's hold ends with its own close, which feeds n2. That leaves n3.
const RELEASED: &str = "5000 release N1; 5500 closes N1; 5600 served N1 release";

#[test]
fn what_a_hold_darkened_is_an_operator_s_even_after_the_hold() {
    let closed = RELEASED.replace("release", "close");
    for ended in [RELEASED, &closed] {
        bench().keeps(Holds, &format!("{HELD}; {ended}"));
        bench().excuses(Restore, &format!("{HELD}; {ended}"), Excuse::Held);
        for switch in ["N2", "T"] {
            let fed = format!("{HELD}; {ended}; 9000 closes {switch}");
            bench().breaks(Holds, &fed, "left to an operator");
            bench().breaks(Holds, &format!("{fed}; 3400 kill N1"), "left to an operator");
            bench().keeps(Holds, &format!("{fed}; 8500 close {switch}"));
        }
    }
}

#[test]
fn a_release_feeds_only_what_its_own_hold_darkened() {
    bench().keeps(Holds, &format!("{HELD}; {PART_FED}; {RELEASED}"));
    let inside = "2500 open N2; 2501 served N2 open; 9000 release N2; 9500 closes N2";
    bench().breaks(Holds, &format!("{HELD}; {RELEASED}; {inside}"), "left to an operator");
}

#[test]
fn a_release_that_is_served_has_closed_the_switch_whose_hold_darkened_line() {
    bench().breaks(TrueAnswers, &format!("{HELD}; 5000 release N1; 5100 served N1 release"), "still dark");
    let inside = "2500 open N2; 2501 served N2 open; 9000 release N2; 9100 served N2 release";
    bench().keeps(TrueAnswers, &format!("{HELD}; {inside}"));
}

#[test]
fn a_release_may_be_refused_only_as_its_close_would_be() {
    let held = "1000 open N1; 1400 opens N1; 1450 served N1 open";
    let refused = |why: &str| format!("{held}; 5000 release N1; 5100 refused N1 held_open detail={why}");
    bench().breaks(Operator, &refused("N1~is~held."), "was not done");
    bench().breaks(Operator, &refused("N2~is~held."), "does not hold");
    let tagged = "2000 tag n3; 2100 served N2 tag";
    bench().keeps(Operator, &format!("{tagged}; {}", refused("A~tag~hangs~on~n3.")));
}

#[test]
fn a_close_of_the_held_switch_in_the_dark_makes_its_line_part_of_the_outage_that_it_joins() {
    let held = "1000 open N2; 1400 opens N2; 1450 served N2 open";
    let joined = "5000 close N2; 5500 closes N2; 5600 served N2 close; 7000 opens N2; 8000 closes T";
    let faulted = "2000 fault n1; 2080 trips BN; 2110 located BN n1; 2520 opens N1";
    bench().keeps(Holds, &format!("{held}; {faulted}; {joined}"));
    bench().breaks(Holds, &format!("{held}; 2000 hand_open BN; 2000 drops BN; {joined}"), "hold on \"BN\"");
}

#[test]
fn a_close_joins_held_line_if_the_hold_stood_as_it_set_off() {
    let held = "1000 open N2; 1400 opens N2; 1450 served N2 open";
    let faulted = "2000 fault n1; 2080 trips BN; 2110 located BN n1; 2520 opens N1";
    let joined = "5000 close N2; 5500 closes N2; 5600 served N2 close; 7000 opens N2; 8000 closes T";
    let lifted = |at: u32| format!("{held}; {faulted}; {joined}; {at} release N2; {at} served N2 release");
    bench().keeps(Holds, &lifted(5300));
    bench().breaks(Holds, &lifted(4000), "left to an operator");
}

#[test]
fn doubt_is_a_true_reason_and_excuses_no_deadline() {
    let dip = "1000 source_off North for_ms=500; 1400 opens N2";
    let script =
        format!("{dip}; 4000 refused N2 held_open n3 detail=It~stays~dark~until~an~operator~closes~N2.");
    bench().breaks(Refuse, &script.replace("closes~N2", "closes~T"), "does not hold");
    bench().keeps(Refuse, &script);
    bench().breaks(Restore, &script, "\"n3\"");
}

#[test]
fn an_operator_s_close_feeds_only_line_whose_hold_is_older_than_the_order() {
    let held = "1000 open N1; 1400 opens N1; 1450 served N1 open";
    let closed = |age_ms: u32| format!("9000 close T age_ms={age_ms}; 9500 closes T; 9600 served T close");
    bench().keeps(Holds, &format!("{held}; {}", closed(7000)));
    bench().breaks(Holds, &format!("{held}; {}", closed(8500)), "behind the newer hold");
    let again = |at: u32| format!("{held}; {at} open N1; {at} served N1 open; {}", closed(7000));
    bench().breaks(Holds, &again(4000), "behind the newer hold");
    bench().excuses(Holds, &again(8000), Excuse::NewHold);
    bench().breaks(Holds, &format!("{}; 3000 kill N2", again(4000)), "behind the newer hold");
}

#[test]
fn an_operator_s_close_may_be_refused_for_another_s_hold_only_if_that_may_be_newer() {
    let refused = |age_ms: u32| {
        let held = "1000 open N1; 1400 opens N1; 1450 served N1 open";
        format!("{held}; 2000 close T age_ms={age_ms}; 2100 refused T held_open detail=N1~is~held.")
    };
    bench().keeps(Operator, &refused(1500));
    bench().breaks(Operator, &refused(500), "does not hold");
}

#[test]
fn the_rest_is_the_controllers_again_once_it_has_been_live() {
    let again =
        "6000 close N1; 6500 closes N1; 6600 served N1 close; 8000 fault n1; 8080 trips BN; 8500 opens N1";
    bench().breaks(Restore, &format!("{HELD}; {PART_FED}; {again}"), "\"n2\"");
}

#[test]
fn the_rest_is_refused_by_naming_an_open_switch_before_it() {
    let refused = |at: &str| {
        let held = "1500 refused N1 held_open n2 n3 detail=N1~is~held.";
        format!("{HELD}; {RELEASED}; {held}; 9000 refused N2 held_open n3 detail=Close~{at}~by~order.")
    };
    bench().keeps(Refuse, &refused("N2"));
    bench().breaks(Refuse, &refused("BS"), "does not say what is in the way");
}

#[test]
fn a_dark_close_may_be_refused_for_a_ring_through_a_switch_that_can_t_rule_out_a_hold() {
    let ringed = || bench().with("T2 n2 n3");
    let refused = |at: u32| format!("{at} close T2; {} refused T2 unsafe", at + 100);
    ringed().keeps(Operator, &format!("{HELD}; {}", refused(9000)));
    let faulted = "1000 fault n1; 1080 trips BN; 1110 located BN n1; 1520 opens N1; 2000 opens N2";
    ringed().keeps(Operator, &format!("{faulted}; {}", refused(3000)));
    ringed().breaks(Operator, &format!("{faulted}; {}", refused(4001)), "does not hold");
    bench().breaks(Operator, &format!("{HELD}; 9000 close N2; 9100 refused N2 unsafe"), "does not hold");
}

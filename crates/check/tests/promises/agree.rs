use crate::script::{Bench, bench};
use larkspur_check::{Excuse, Promise::Agree};

/// BS doesn't see N1 open.
const MISSED: &str = "1000 opens N1 BS";

#[test]
fn a_change_reaches_the_whole_domain_in_two_seconds() {
    bench().keeps(Agree, &format!("{MISSED}; 3000 view BS N1 open 1000"));
    bench().breaks(Agree, &format!("{MISSED}; 3001 view BS N1 open 1000"), "\"BS\" shows \"N1\" as closed");
}

#[test]
fn a_bad_disk_excuses_a_view_of_unknown_and_not_one_of_the_old_position() {
    let missed = format!("0 disk N1 state=full; {MISSED}");
    bench().excuses(Agree, &format!("{missed}; 1500 unsure BS N1"), Excuse::DiskTrouble);
    bench().breaks(Agree, &missed, "as closed");
}

#[test]
fn a_newer_change_replaces_it() {
    bench().excuses(Agree, &format!("{MISSED}; 2900 closes N1"), Excuse::Superseded);
}

#[test]
fn a_controller_out_of_reach_is_excused_until_the_way_heals() {
    for (trouble, excuse) in [
        ("0 cut T S1", Excuse::LinkCut),
        ("0 pause S1", Excuse::ControllerDown),
        ("0 pause BS", Excuse::ControllerDown),
        ("0 slow T S1 delay_ms=500", Excuse::SlowLink),
    ] {
        let healed = format!("{MISSED}; {trouble} for_ms=5000");
        bench().excuses(Agree, &format!("{healed}; 7000 view BS N1 open 1000"), excuse);
        bench().breaks(Agree, &format!("{healed}; 7001 view BS N1 open 1000"), "since 5000 ms");
    }
}

#[test]
fn another_way_round_leaves_no_excuse() {
    bench().with("T2 n1 s1").breaks(Agree, &format!("{MISSED}; 0 cut T S1"), "\"BS\"");
}

#[test]
fn a_restarted_controller_must_learn_its_whole_domain_again() {
    let all_but_bs = "500 kill T for_ms=100; 700 ready T; 800 view T T open 1; 800 view T BN closed 1; \
                      800 view T N1 closed 1; 800 view T N2 closed 1; 800 view T S1 closed 1";
    bench().breaks(Agree, all_but_bs, "\"BS\" as unknown");
    bench().keeps(Agree, &format!("{all_but_bs}; 2700 view T BS closed 1"));
}

#[test]
fn unknown_is_allowed_for_two_seconds() {
    bench().breaks(Agree, "500 unsure T N1", "as unknown");
    assert_eq!(bench().judge("500 unsure T N1; 2500 view T N1 closed 1").exit_status(), 0);
}

#[test]
fn thirty_radio_hops_are_owed_and_no_more() {
    let sections: Vec<String> = (0..=32).map(|n| format!("c{n}")).collect();
    let switches: String = (1..=32).map(|n| format!("; S{n} c{} c{n}", n - 1)).collect();
    let line =
        Bench::of("Bus", &sections.join(" "), &format!("B Bus c0{switches}")).set("B", "rating_kw", 1e6);
    line.breaks(Agree, "1000 opens S1 S31", "\"S31\"");
    line.excuses(Agree, "1000 opens S1 S32", Excuse::PathTooLong);
}

#[test]
fn a_view_that_missed_a_move_and_the_move_back_is_out_of_date() {
    let missed = format!("{MISSED}; 2000 closes N1 BS");
    bench().breaks(Agree, &missed, "two moves ago");
    bench().keeps(Agree, &format!("{missed}; 4000 view BS N1 closed 2000"));
}

#[test]
fn five_losses_excuse_a_move_only_on_a_hop_that_its_news_had_yet_to_make() {
    bench().excuses(
        Agree,
        &format!("{MISSED}; 2000 lost S1 BS; 3500 view BS N1 open 1000"),
        Excuse::LostFiveTimes,
    );
    for needless in ["2000 lost BS S1", "2000 lost T S1"] {
        bench().breaks(Agree, &format!("{MISSED}; {needless}; 3500 view BS N1 open 1000"), "\"BS\"");
    }
}

#[test]
fn a_spell_of_loss_excuses_only_if_the_deadlines_do_not_allow_for_it() {
    bench().excuses(Agree, &format!("{MISSED}; 0 lossy T S1 loss=0.06"), Excuse::LinkCut);
    bench().breaks(Agree, &format!("{MISSED}; 0 lossy T S1 loss=0.05"), "\"BS\"");
}

use crate::script::{Bench, ISOLATED, bench};
use larkspur_check::{Excuse, Promise::Refuse, Promise::Restore};

#[test]
fn a_section_that_stays_dark_is_named_in_six_seconds() {
    let bench = bench().set("BS", "rating_kw", 2000);
    bench.keeps(Refuse, &format!("{ISOLATED}; 7080 refused N1 no_capacity n2 n3"));
    bench.breaks(Refuse, &format!("{ISOLATED}; 7081 refused N1 no_capacity n2 n3"), "no refusal names it");
    bench.breaks(Refuse, &format!("{ISOLATED}; 2000 refused N1 no_capacity n2"), "\"n3\"");
}

#[test]
fn of_all_the_reasons_only_the_true_one_will_do() {
    let cases: [(&str, Bench, &str); 6] = [
        ("no_path", bench(), "0 source_off South; 4000 refused BS no_path s1 s2"),
        ("no_capacity", bench().set("BS", "rating_kw", 2000), ""),
        ("low_voltage", bench().set("T", "r_ohm", 16).set("BS", "rating_kw", 9000), ""),
        ("unreachable", bench(), "0 kill S1"),
        ("switch_failed", bench(), "0 jam T"),
        ("held_open", bench(), "0 automation_off BS; 10 served BS automation_off"),
    ];
    for (truth, bench, trouble) in &cases {
        for reason in cases.iter().map(|case| case.0).chain(["unsafe"]) {
            let script = format!(
                "{ISOLATED}; {trouble}; 4000 refused N1 {reason} n2 n3 detail=Automation~is~off~at~BS."
            );
            if reason == *truth {
                bench.keeps(Refuse, &script);
            } else {
                bench.breaks(Refuse, &script, "which does not hold");
            }
        }
    }
}

#[test]
fn a_fault_that_has_never_drawn_current_makes_no_reason_false() {
    let bench = bench().set("BS", "rating_kw", 2000);
    for reason in ["no_capacity", "no_path"] {
        bench.keeps(Refuse, &format!("{ISOLATED}; 1600 fault n3; 2000 refused N1 {reason} n2"));
    }
}

#[test]
fn a_refusal_excuses_nothing() {
    bench().breaks(Restore, &format!("{ISOLATED}; 2000 refused N1 no_capacity n2 n3"), "\"n3\"");
}

#[test]
fn a_section_with_no_controller_up_is_excused() {
    bench().excuses(
        Refuse,
        &format!("{ISOLATED}; 0 kill N2; 0 kill T; 2000 refused N1 unreachable n2"),
        Excuse::ControllerDown,
    );
}

#[test]
fn a_repaired_section_is_owed_a_refusal_and_one_from_before_the_repair_will_do() {
    let repaired = format!("{ISOLATED}; 2000 closes T; 2500 kill BN; 3000 repair n1");
    bench().breaks(Refuse, &repaired, "dark since 3000 ms");
    bench().keeps(Refuse, &format!("{repaired}; 2900 refused N1 unreachable n1"));
}

#[test]
fn a_reason_that_stopped_being_true_over_two_seconds_before_it_was_given_is_false() {
    let bench = bench().set("BS", "rating_kw", 2000);
    let refused = |at: u32| {
        format!(
            "{ISOLATED}; 0 pause S1 for_ms=2000; {at} refused N1 unreachable n2 n3; 5000 refused N1 no_capacity n2 n3"
        )
    };
    bench.keeps(Refuse, &refused(4000));
    bench.breaks(Refuse, &refused(4001), "which does not hold");
}

#[test]
fn a_slow_switch_excuses_only_round_the_dark_area() {
    bench().set("BN", "operate_ms", 1001).excuses(Refuse, ISOLATED, Excuse::SlowSwitch);
    bench().set("BN", "operate_ms", 1000).breaks(Refuse, ISOLATED, "no refusal names it");
    bench().set("S1", "operate_ms", 1001).breaks(Refuse, ISOLATED, "no refusal names it");
}

#[test]
fn an_obstacle_that_is_only_nearby_is_no_reason() {
    let short = bench().set("BS", "rating_kw", 2000);
    let refused = |reason: &str| format!("{ISOLATED}; 4000 refused N1 {reason} n2 n3");
    short.breaks(Refuse, &format!("{}; 0 jam S1", refused("switch_failed")), "what held was no_capacity");
    let spur = "BN North n1; N1 n1 n2; N2 n2 n3; T n3 s1; BS South s1; X n2 x1; Y x1 x2";
    let spur = Bench::of("North South", "n1 n2 n3 s1 x1 x2", spur).set("BN", "rating_kw", 9000).set(
        "BS",
        "rating_kw",
        1000,
    );
    spur.breaks(Refuse, &format!("{}; 0 kill Y", refused("unreachable")), "does not hold");
}

#[test]
fn no_reason_holds_while_one_path_is_clear_even_if_the_section_is_soon_back() {
    let bench = bench().with("TB n3 s1").set("TB", "rating_kw", 10);
    bench.breaks(
        Refuse,
        &format!("{ISOLATED}; 2000 refused T no_capacity n3; 3000 closes T"),
        "nothing was in its way",
    );
}

#[test]
fn a_path_that_is_only_held_or_jammed_is_still_a_path() {
    for trouble in ["0 jam T", "0 open T; 10 served T open"] {
        bench().breaks(
            Refuse,
            &format!("{ISOLATED}; {trouble}; 4000 refused N1 no_path n2 n3"),
            "does not hold",
        );
    }
}

#[test]
fn held_open_says_which_it_is_and_where_to_lift_it() {
    let refused = |detail: &str| {
        format!("{ISOLATED}; 0 open T; 10 served T open; 2000 refused N1 held_open n2 n3 detail={detail}")
    };
    bench().keeps(Refuse, &refused("T~is~held~open."));
    for vague in
        ["A~hold,~a~tag~or~automation~off~at~T.", "N1~is~held~open.", "Automation~is~off~at~T.", "See~T."]
    {
        bench().breaks(Refuse, &refused(vague), "does not say what is in the way");
    }
}

#[test]
fn a_shortfall_is_the_section_s_own() {
    let bench = bench().set("BS", "rating_kw", 2600);
    let refused = |n2_kw: u32| {
        format!(
            "{ISOLATED}; 2000 refused T no_capacity n3 detail=400~kW~short; 2000 refused N2 no_capacity n2 detail={n2_kw}~kW~short"
        )
    };
    bench.keeps(Refuse, &refused(1400));
    bench.breaks(Refuse, &refused(400), "its own shortfall is between 1400 and 1400 kW");
    bench.breaks(Refuse, &refused(2400), "its own shortfall");
}

#[test]
fn a_shortfall_may_count_a_rival_but_not_the_load_that_lies_behind_the_section() {
    let whole_island = format!("{ISOLATED}; 2000 refused T no_capacity n3 n2 detail=1400~kW~short");
    let bench = bench().set("BS", "rating_kw", 2600);
    bench.breaks(Refuse, &whole_island, "its own shortfall is between 400 and 400 kW");
    bench.with("TB n2 s1").keeps(Refuse, &whole_island);
}

#[test]
fn room_that_a_rival_is_about_to_take_is_a_shortfall() {
    let bench = bench().with("TB n2 s1").set("BS", "rating_kw", 3000).set("TB", "rating_kw", 1000);
    let refused = format!("{ISOLATED}; 1900 opens N2; 2000 refused T no_capacity n3");
    bench.keeps(Refuse, &format!("{refused}; 5000 closes TB"));
    bench.breaks(Refuse, &refused, "refused \"n3\" as no_capacity");
}

#[test]
fn busy_is_replaced_by_voltage_or_another_reason_in_five_seconds() {
    let (short, busy) =
        (bench().set("BS", "rating_kw", 2000), format!("{ISOLATED}; 4000 refused N1 busy n2 n3"));
    short.keeps(Refuse, &format!("{busy}; 9000 refused N1 no_capacity n2 n3"));
    bench().keeps(Refuse, &format!("{busy}; 9000 closes T"));
    short.breaks(
        Refuse,
        &format!("{busy}; 8000 refused N1 busy n2 n3; 9001 refused N1 no_capacity n2 n3"),
        "busy at 4000 ms",
    );
}

#[test]
fn a_reason_that_has_stopped_being_true_is_replaced_in_six_seconds() {
    let short = bench().set("BS", "rating_kw", 2000);
    let stale = format!("{ISOLATED}; 0 pause S1 for_ms=9000; 2000 refused N1 unreachable n2 n3");
    short.breaks(Refuse, &stale, "stands refused as unreachable");
    short.keeps(Refuse, &format!("{stale}; 15000 refused N1 no_capacity n2 n3"));
}

#[test]
fn a_fault_of_which_word_cannot_arrive_leaves_its_path_unreachable() {
    let both = format!("{ISOLATED}; 1000 fault s2; 1080 trips BS; 1110 located S1 s2");
    let refused = format!("{both}; 1520 opens S1; 2000 closes BS; 5000 refused N1 unreachable n2 n3");
    bench().keeps(Refuse, &format!("{refused}; 0 kill T"));
    bench().breaks(Refuse, &refused, "what held was no_path");
    let dead_end = format!("{ISOLATED}; 0 kill N3; 5000 refused N1 unreachable n2");
    let line = Bench::of("X", "n1 n2 n3 n4", "BN X n1; N1 n1 n2; N2 n2 n3; N3 n3 n4");
    line.breaks(Refuse, &dead_end, "refused \"n2\" as unreachable");
}

#[test]
fn a_reason_may_be_that_of_a_path_through_a_neighbour_that_has_only_just_come_live() {
    let bench = bench().with("TB n3 s1").set("T", "rating_kw", 1000);
    let fed = format!("0 jam TB; {ISOLATED}; 1600 opens N2; 4000 closes T");
    let refused =
        |at: u32| format!("{fed}; {at} refused N1 switch_failed n2; 6500 refused N1 no_capacity n2");
    bench.keeps(Refuse, &refused(5900));
    bench.breaks(Refuse, &refused(6100), "refused \"n2\" as switch_failed");
}

#[test]
fn a_path_that_live_load_has_only_just_left_makes_no_path_no_lie() {
    let switches = "BN X n1; N1 n1 n2; T n2 s3; BS Y s1; S1 s1 s2; S2 s2 s3; TB s1 s3";
    let bench = Bench::of("X Y", "n1 n2 s1 s2 s3", switches).set("TB", "phases", "A");
    let moved = "100 opens S2; 600 closes TB";
    let refused = |at: u32| format!("{moved}; {ISOLATED}; 3000 opens TB; {at} refused N1 no_path n2");
    let bench = bench.until(5500.0);
    bench.keeps(Refuse, &refused(4900));
    bench.breaks(Refuse, &refused(5100), "as no_path");
}

#[test]
fn a_shortfall_that_has_grown_is_told_again() {
    let bench = bench().with("TB n2 s1").set("BS", "rating_kw", 2900).set("n2", "load_kw", 500);
    let told = format!(
        "{ISOLATED}; 1900 opens N2; 2000 refused T no_capacity n3 detail=100~kW~short; 3000 closes TB"
    );
    bench.breaks(Refuse, &told, "its own shortfall is between 600 and 600 kW");
    bench.keeps(Refuse, &format!("{told}; 4000 refused T no_capacity n3 detail=600~kW~short"));
}

#[test]
fn a_reason_that_its_controller_has_replaced_no_longer_stands() {
    let bench = bench().set("BS", "rating_kw", 2000);
    let told = format!(
        "{ISOLATED}; 2000 refused N2 no_capacity n2 n3; 3000 jam T for_ms=1000; 3500 refused N2 switch_failed n2 n3"
    );
    bench.breaks(Refuse, &told, "stands refused as switch_failed");
    bench.keeps(Refuse, &format!("{told}; 4500 refused N2 no_capacity n2 n3"));
}

#[test]
fn a_reason_that_is_still_true_does_not_fall_back_to_busy() {
    let flapped = format!(
        "{ISOLATED}; 100 jam T for_ms=30000; 2000 refused N1 switch_failed n2 n3; 9000 refused N1 busy n2"
    );
    let again = "9500 refused N1 switch_failed n2";
    bench().breaks(Refuse, &format!("{flapped}; {again}"), "fell back to busy");
    bench().keeps(Refuse, &format!("{flapped}; {again}; 8000 kill N1 for_ms=100; 8500 ready N1"));
}

#[test]
fn a_silence_falls_back_to_busy_only_once_the_controller_that_it_names_is_in_touch() {
    let told = "refused N1 unreachable n2 detail=The~controller~of~N2~does~not~answer.";
    let script = |n2_down_ms: u32| {
        format!(
            "{ISOLATED}; 100 pause BS for_ms=30000; 100 pause N2 for_ms={n2_down_ms}; 2000 {told}; \
             9000 refused N1 busy n2; 10000 pause N2; 12000 {told}"
        )
    };
    let fell_back =
        |script: String| bench().judge(&script).violations.iter().any(|it| it.sentence.contains("fell back"));
    assert_eq!([6000, 8000, 9500].map(script).map(fell_back), [false, true, true]);
}

#[test]
fn the_return_of_a_second_cause_excuses_no_fall_back_from_the_first() {
    let silent = |id: &str| format!("The~controller~of~{id}~does~not~answer.");
    let fell_back = |[first, second]: [&str; 2]| {
        let detail = format!("{}~Also~in~the~way~(unreachable):~{}", silent(first), silent(second));
        let told = format!("refused N1 unreachable n2 detail={detail}");
        let script = format!(
            "{ISOLATED}; 100 pause BS for_ms=30000; 100 pause N2 for_ms=6000; 2000 {told}; \
             9000 refused N1 busy n2; 10000 pause N2; 12000 {told}"
        );
        bench().judge(&script).violations.iter().any(|it| it.sentence.contains("fell back"))
    };
    assert_eq!([["N2", "BS"], ["BS", "N2"]].map(fell_back), [false, true]);
}

#[test]
fn a_section_is_busy_again_once_its_reason_has_ended_or_if_it_then_comes_back() {
    let refused = format!("{ISOLATED}; 2000 refused N1 switch_failed n2 n3; 9000 refused N1 busy n2 n3");
    bench().keeps(Refuse, &format!("{refused}; 100 jam T for_ms=8800; 9500 closes T"));
    bench().keeps(Refuse, &format!("{refused}; 100 jam T for_ms=9000; 9600 closes T"));
    let next = "9100 jam T; 9500 refused N1 switch_failed n2 n3";
    bench().keeps(Refuse, &format!("{refused}; 100 jam T for_ms=8800; {next}"));
}

#[test]
fn a_section_may_be_busy_between_one_cause_and_another_of_its_kind_but_not_while_a_named_hold_stands() {
    let jams = "100 jam T; 2000 refused N1 switch_failed n2 n3 detail=One";
    let busy = "9000 refused N1 busy n2";
    bench()
        .keeps(Refuse, &format!("{ISOLATED}; {jams}; {busy}; 9500 refused N1 switch_failed n2 detail=Other"));
    let held = "1000 hand_open N1; 1000 drops N1; 2000 refused N1 held_open n2 n3 detail=N1~is~held.";
    let other = "9500 refused N1 held_open n2 detail=The~handle~of~N1~is~down.";
    bench().breaks(Refuse, &format!("{held}; {busy}; {other}"), "fell back to busy");
}

#[test]
fn a_repair_may_be_told_as_busy_until_word_of_the_next_fault_there_can_have_come() {
    let line = Bench::of("X", "n1 n2", "BN X n1; N1 n1 n2");
    let refused = "refused N1 no_path n2 detail=The~fault~on~n1";
    let script = |events: &str, busy_at: u32| {
        format!("{ISOLATED}; 2000 {refused}; {events}; {busy_at} refused N1 busy n2; 12000 {refused}")
    };
    let again = "8000 repair n1; 8010 cleared BN n1; 8200 closes BN; 8900 fault n1; 8980 trips BN; 9000 located BN n1";
    line.keeps(Refuse, &script(again, 9010));
    line.breaks(Refuse, &script(again, 11_000), "fell back to busy");
    line.breaks(Refuse, &script("", 9010), "fell back to busy");
}

#[test]
fn a_release_may_be_told_as_busy_until_word_of_the_next_hold_there_can_have_come() {
    let held = "1000 hand_open N1; 1000 drops N1; 2000 refused N1 held_open n2 n3 detail=N1~is~held.";
    let script = |events: &str, busy_at: u32| format!("{held}; {events}; {busy_at} refused N1 busy n2");
    let fell_back =
        |script: String| bench().judge(&script).violations.iter().any(|it| it.sentence.contains("fell back"));
    let again = "8000 release N1; 8010 served N1 release; 8900 hand_open N1";
    assert!(!fell_back(script(again, 9010)));
    assert!(fell_back(script(again, 11_000)));
    assert!(fell_back(script("8900 hand_open N1", 9010)));
}

#[test]
fn automation_that_is_being_turned_on_is_not_surely_still_off() {
    let off = "0 automation_off BN; 10 served BN automation_off";
    let told = "refused N1 held_open n2 n3 detail=Automation~is~off~at~BN.";
    let flapped = format!("{off}; {ISOLATED}; 2000 {told}; 9000 refused N1 busy n2 n3; 10000 {told}");
    bench().breaks(Refuse, &flapped, "fell back to busy");
    bench().keeps(Refuse, &format!("{flapped}; 8000 automation_on BN"));
}

#[test]
fn a_silence_that_keeps_automation_from_coming_on_is_a_reason() {
    let ring = Bench::of("X", "n1 n2 n3 n4 n5", "BN X n1; N1 n1 n2; N2 n2 n3; N3 n3 n4; N4 n4 n5; T n1 n5");
    let script = "0 automation_off BN; 10 served BN automation_off; 1000 fault n4; 1080 trips N3; 1110 located N3 n4; \
                  1520 opens N4; 1600 kill N2; 2000 refused N4 held_open n5 detail=Automation~is~off~at~BN.; \
                  9000 refused N4 unreachable n5";
    let ring = ring.set("N3", "kind", "recloser").set("BN", "rating_kw", 9000);
    ring.breaks(Refuse, script, "as unreachable");
    ring.keeps(Refuse, &format!("{script}; 8000 automation_on BN"));
}

#[test]
fn a_fault_that_a_wrong_flag_hid_does_not_make_the_rest_of_its_path_irrelevant() {
    let script = |blind: &str| {
        let south = format!("{blind}; 100 fault s2; 180 trips BS; 300 hand_open BS");
        format!("{south}; {ISOLATED}; 5000 refused N1 held_open n2 detail=BS~is~held.")
    };
    let bench = bench().until(5500.0);
    bench.keeps(Refuse, &script("0 blind S1 known=false"));
    bench.breaks(Refuse, &script(""), "as held_open");
}

#[test]
fn a_section_whose_supply_faults_again_as_it_comes_live_is_in_doubt_until_it_is_reported_repaired() {
    let line = Bench::of("X", "n1 n2", "BN X n1; N1 n1 n2");
    let script = |struck_at: u32| {
        let (trip_at, located_at) = (struck_at + 80, struck_at + 100);
        format!(
            "{ISOLATED}; 2000 repair n1; 2010 cleared BN n1; 2200 closes BN; 3000 closes N1; {struck_at} fault n1; \
             {trip_at} trips BN; {located_at} located BN n1; 3700 opens N1; 4000 repair n1; 4010 cleared BN n1; \
             4200 closes BN; 7000 refused N1 unsafe n2"
        )
    };
    line.keeps(Refuse, &script(3050));
    line.excuses(Restore, &script(3050), Excuse::LikeAWrongFlag);
    line.breaks(Restore, &format!("{}; 8000 repair n2", script(3050)), "still dark");
    line.breaks(Refuse, &script(3060), "as unsafe");
    line.breaks(Restore, &script(3060), "still dark");
    line.set("N1", "kind", "recloser").breaks(Restore, &script(3050), "still dark");
}

#[test]
fn a_second_fault_that_could_have_been_found_with_the_switch_open_excuses_nothing() {
    let line = Bench::of("X", "n1 n2", "BN X n1; N1 n1 n2");
    let script = |struck_at: u32| {
        format!(
            "{ISOLATED}; 2000 repair n1; 2010 cleared BN n1; 2600 closes N1; {struck_at} fault n1; 3000 closes BN; \
             3080 trips BN; 3100 located BN n1; 3700 opens N1; 4000 repair n1; 4010 cleared BN n1; \
             4200 closes BN; 7000 refused N1 unsafe n2"
        )
    };
    line.excuses(Restore, &script(2950), Excuse::LikeAWrongFlag);
    line.breaks(Restore, &script(2940), "still dark");
}

#[test]
fn a_source_that_came_back_may_be_told_as_busy_until_word_of_its_next_loss_can_have_come() {
    let line = Bench::of("X", "n1 n2", "BN X n1; N1 n1 n2");
    let refused = "refused N1 no_path n2 detail=X~is~off";
    let script = |busy_at: u32| {
        format!(
            "1000 source_off X for_ms=7000; 2500 opens N1; 4000 refused BN no_path n1; 4000 {refused}; 9000 source_off X; \
             {busy_at} refused N1 busy n2; 12000 {refused}; 12000 refused BN no_path n1"
        )
    };
    line.keeps(Refuse, &script(10_900));
    line.breaks(Refuse, &script(11_100), "fell back to busy");
}

#[test]
fn a_switch_that_says_it_cannot_see_the_section_has_named_its_next_outage() {
    let ring = Bench::of("X", "n1 n2", "BN X n1; N1 n1 n2; T n1 n2");
    let script = |sensor: &str, detail: &str| {
        format!(
            "{sensor}; 1000 kill N1; 4000 refused T unreachable n2 detail={detail}; 9000 hand_open N1; 9000 drops N1"
        )
    };
    let (failed, unseen) =
        ("0 dead_voltage_sensor T section=n2 known=true", "T~can't~tell~whether~it~is~live.");
    ring.keeps(Refuse, &script(failed, unseen));
    let witnessed = script(failed, unseen).replace("kill N1", "kill BN");
    ring.breaks(Refuse, &witnessed, "no refusal names it");
    ring.breaks(Refuse, &script("", unseen), "no refusal names it");
    ring.breaks(Refuse, &script(failed, "N1~does~not~answer."), "no refusal names it");
}

#[test]
fn only_behind_drivers_is_the_silence_of_the_device_that_tripped_a_reason_beyond_the_fault_current() {
    let spur = Bench::of("X Y", "n1 n2 n3 s1", "BN X n1; N1 n1 n2; N2 n2 n3; T n2 s1; BS Y s1");
    let script = "0 kill BN; 1000 fault n3; 1080 trips BN; 1110 located N2 n3; 1520 opens N2; \
                  5000 refused N1 unreachable n1 n2";
    spur.breaks(Refuse, script, "as unreachable");
    let spur = spur.with_dated_logs();
    spur.keeps(Refuse, script);
    spur.breaks(Restore, script, "still dark");
}

#[test]
fn a_hold_is_a_reason_for_a_section_that_its_switch_closed_onto_within_a_poll_of_losing_its_supply() {
    let bench = bench().with("TB n3 s1").set("TB", "rating_kw", 100).until(6000.0);
    let script = |closed_at: u32| {
        format!(
            "{ISOLATED}; 2000 fault s2; 2080 trips BS; {closed_at} closes T; 2110 located S1 s2; 2520 opens S1; \
             3000 hand_open T; 3000 drops T; 3100 closes BS; 5500 refused N2 held_open n3 detail=T~is~held."
        )
    };
    let unseen = |closed_at| format!("0 dead_voltage_sensor T section=n3 known=true; {}", script(closed_at));
    bench.keeps(Refuse, &unseen(2100));
    bench.breaks(Refuse, &unseen(2101), "as held_open");
    bench.breaks(Refuse, &script(2100), "as held_open");
}

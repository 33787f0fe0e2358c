use crate::script::{Bench, ISOLATED, bench};
use larkspur_check::Excuse;
use larkspur_check::Promise::{Operator, Refuse, Restore};

/// BS feeds s1 and s2. It can take n2 through T, or w2 through TW, which is off the way to n2.
fn two_claimants(rating_kw: u32) -> Bench {
    let switches = "BN X n1; N1 n1 n2; T n2 s1; BS Y s1; S1 s1 s2; TW s2 w2; W1 w1 w2; BW Z w1";
    Bench::of("X Y Z", "n1 n2 s1 s2 w1 w2", switches).set("BS", "rating_kw", rating_kw)
}

const W2_DARK: &str = "100 fault w1; 180 trips BW; 200 located BW w1; 620 opens W1";

#[test]
fn capacity_that_a_frozen_tie_may_have_been_promised_is_not_owed_to_another() {
    let frozen = format!("{W2_DARK}; 700 pause TW; {ISOLATED}");
    two_claimants(3999).excuses(Restore, &frozen, Excuse::CapacityReserved);
    two_claimants(4000).breaks(Restore, &frozen, "\"n2\"");
    two_claimants(3999).set("TW", "rating_kw", 998).breaks(Restore, &frozen, "\"n2\"");
}

#[test]
fn a_tie_that_died_before_its_far_side_went_dark_was_promised_nothing() {
    two_claimants(3999).breaks(Restore, &format!("0 kill TW; {W2_DARK}; {ISOLATED}"), "\"n2\"");
    let cut_off = format!("0 cut S1 TW one_way=true; {W2_DARK}; {ISOLATED}");
    two_claimants(3999).excuses(Restore, &cut_off, Excuse::CapacityReserved);
}

#[test]
fn the_reserve_ends_with_the_silence() {
    let thawed = format!("{W2_DARK}; 700 pause TW for_ms=8300; {ISOLATED}");
    two_claimants(3999).excuses(Restore, &format!("{thawed}; 14000 closes T"), Excuse::CapacityReserved);
    two_claimants(3999).breaks(
        Restore,
        &format!("{thawed}; 14001 closes T"),
        "\"n2\" is still dark, though since 9000 ms",
    );
}

#[test]
fn a_dead_closed_switch_reserves_only_the_load_that_it_has_lost() {
    let switches = "BN X n1; N1 n1 n2; T n2 s1; BS Y s1; S1 s1 s2; S2 s2 s3; S3 s3 s4";
    let bench =
        |rating_kw: u32| Bench::of("X Y", "n1 n2 s1 s2 s3 s4", switches).set("BS", "rating_kw", rating_kw);
    let shed = format!("0 kill S2; 500 hand_open S3; 500 drops S3; {ISOLATED}");
    bench(4999).excuses(Restore, &shed, Excuse::CapacityReserved);
    bench(5000).breaks(Restore, &shed, "\"n2\"");
}

#[test]
fn a_reserve_counts_against_its_source_s_capacity() {
    let switches = "BN X n1; N1 n1 n2; T n2 s1; BS Y s1; B2 Y s2; TW s2 w2; W1 w1 w2; BW Z w1";
    let bench = |kw: u32| Bench::of("X Y Z", "n1 n2 s1 s2 w1 w2", switches).set("Y", "capacity_kw", kw);
    let frozen = format!("{W2_DARK}; 700 pause TW; {ISOLATED}");
    bench(3999).excuses(Restore, &frozen, Excuse::CapacityReserved);
    bench(4000).breaks(Restore, &frozen, "\"n2\"");
}

#[test]
fn a_reserve_makes_true_only_the_reason_that_it_causes() {
    let refused = |reason: &str| {
        format!(
            "{W2_DARK}; 700 pause TW; 900 refused W1 unreachable w2; {ISOLATED}; 2000 refused T {reason} n2"
        )
    };
    two_claimants(3999).keeps(Refuse, &refused("no_capacity"));
    two_claimants(4000).breaks(Refuse, &refused("no_capacity"), "does not hold");
    two_claimants(3999).breaks(Refuse, &refused("low_voltage"), "does not hold");
    two_claimants(9000).set("BS", "r_ohm", 3.8).keeps(Refuse, &refused("low_voltage"));
    two_claimants(9000).set("BS", "r_ohm", 2).breaks(Refuse, &refused("low_voltage"), "does not hold");
}

#[test]
fn an_operator_s_close_may_be_refused_for_a_reserve() {
    let refused = format!("{W2_DARK}; 700 pause TW; {ISOLATED}; 3000 close T; 3100 refused T no_capacity");
    two_claimants(3999).keeps(Operator, &refused);
    two_claimants(4000).breaks(Operator, &refused, "does not hold");
}

#[test]
fn only_a_normally_open_breaker_may_refuse_a_request_for_its_feeder() {
    let bench = bench().with("B2 South n3").set("B2", "normal", "open");
    for request in ["normalize", "automation_off", "automation_on"] {
        let refused =
            |breaker: &str| format!("1000 {request} {breaker}; 1010 refused {breaker} unsafe do={request}");
        bench.breaks(Operator, &refused("B2").replace("unsafe", "no_capacity"), "does not hold");
        bench.excuses(Operator, &refused("B2"), Excuse::NoFeeder);
        bench.breaks(Operator, &refused("BS"), "does not hold");
    }
}

#[test]
fn a_request_may_be_refused_while_the_disk_is_full() {
    let refused = |at: u32| {
        format!("0 disk N1 state=full for_ms=1000; {at} open N1; {} refused N1 switch_failed do=open", at + 1)
    };
    let says_so = |at: u32| format!("{} detail=The~log~can't~be~written.", refused(at));
    bench().excuses(Operator, &says_so(900), Excuse::DiskTrouble);
    bench().breaks(Operator, &refused(900), "does not hold");
    bench().breaks(Operator, &says_so(1001), "does not hold");
}

#[test]
fn an_open_that_could_not_be_logged_may_leave_its_hold() {
    let refused = format!("500 open T; 510 refused T switch_failed do=open; {ISOLATED}");
    bench().excuses(Restore, &format!("0 disk T state=full for_ms=600; {refused}"), Excuse::Held);
    bench().breaks(Restore, &format!("0 disk T state=full for_ms=200; {refused}"), "through \"T\"");
}

#[test]
fn a_full_disk_excuses_neither_restore_nor_isolate() {
    let slow = "0 disk N1 state=full; 1000 fault n1; 1080 trips BN";
    bench().breaks(Restore, slow, "still dark");
    bench().breaks(larkspur_check::Promise::Isolate, slow, "still closed");
}

#[test]
fn a_reason_may_be_old_news_while_word_is_slow_but_not_in_a_silence() {
    let refused = format!("{ISOLATED}; 0 jam T for_ms=2000; 5000 refused N1 switch_failed n2 n3");
    let with = |trouble: &str| format!("{refused}; {trouble}; 6000 refused N1 unreachable n2 n3");
    bench().excuses(Refuse, &with("1900 slow N2 T delay_ms=4000"), Excuse::NewsKeptAway);
    bench().breaks(Refuse, &with("1900 cut N2 T"), "does not hold");
    bench().breaks(Refuse, &refused, "does not hold");
}

#[test]
fn a_sluggish_move_is_a_failed_switch_and_no_silence() {
    let refused = |reason: &str| {
        format!(
            "{ISOLATED}; 0 sluggish T delay_ms=30000; 1600 command T closed; 5000 refused N1 {reason} n2 n3"
        )
    };
    bench().set("BS", "rating_kw", 9000).keeps(Refuse, &refused("switch_failed"));
    bench().set("BS", "rating_kw", 9000).breaks(Refuse, &refused("unreachable"), "does not hold");
}

#[test]
fn a_disk_on_any_part_of_a_path_excuses_nothing() {
    bench().breaks(Restore, &format!("0 disk BS state=full; {ISOLATED}"), "still dark");
    bench().breaks(Restore, &format!("0 disk T state=full; {ISOLATED}"), "still dark");
}

#[test]
fn a_full_disk_or_a_slow_switch_excuses_no_false_reason() {
    let refused = |reason: &str| format!("900 open N1; 950 refused N1 {reason} do=open");
    bench().breaks(Operator, &format!("0 disk N1 state=full; {}", refused("no_capacity")), "does not hold");
    let slow = bench().set("N1", "operate_ms", 6000);
    slow.breaks(Operator, &refused("no_capacity"), "does not hold");
    slow.breaks(Operator, &refused("switch_failed"), "does not hold");
}

/// TW is dead, and was promised nothing. S1 loses its ledger beside it, and then counts all that could lie beyond TW.
#[test]
fn a_worst_case_makes_its_silence_a_true_reason_and_excuses_no_deadline() {
    let bench = two_claimants(4000);
    let story = |restart: &str, last: &str| format!("0 kill TW; {restart}; {ISOLATED}; {last}");
    let (restart, elsewhere) =
        ("100 kill S1 for_ms=300; 500 ready S1", "100 kill W1 for_ms=300; 500 ready W1");
    let told = |reason: &str| format!("4000 refused T {reason} n2 detail=TW~is~silent.");
    bench.keeps(Refuse, &story(restart, &told("unreachable")));
    bench.breaks(Restore, &story(restart, &told("unreachable")), "\"n2\"");
    bench.breaks(Refuse, &story(restart, &told("no_capacity")), "which does not hold");
    bench.breaks(Refuse, &story(elsewhere, &told("unreachable")), "which does not hold");
    let order = "4000 close T; 4100 refused T unreachable detail=TW~is~silent.";
    let naming_another = |script: String| script.replace("TW~", "BS~");
    bench.breaks(Refuse, &naming_another(story(restart, &told("unreachable"))), "which does not hold");
    bench.breaks(Operator, &naming_another(story(restart, order)), "which does not hold");
    bench.breaks(Operator, &story(restart, order), "was not done, for room that was kept");
    bench.breaks(Operator, &story(elsewhere, order), "which does not hold");
}

//! Each holder's stop binds until that holder lifts it.

use crate::script::bench;
use larkspur_check::Promise::{Holds, Operator};

const FIRE: &str = "500 opens N2; 1000 automation_off BS holder=Fire; 1100 served BS automation_off";

#[test]
fn no_other_order_ends_a_holders_stop() {
    let closes_after =
        |lift| format!("{FIRE}; 2000 automation_on BS {lift}; 2100 served BS automation_on; 3000 closes T");
    for lift in ["", "all=true", "holder=Shed", "unknown_holders=true"] {
        bench().breaks(Holds, &closes_after(lift), "automation off");
    }
    bench().keeps(Holds, &closes_after("holder=Fire"));
}

#[test]
fn a_holders_lift_ends_no_other_off() {
    for off in ["", "all=true", "holder=Shed"] {
        let other = format!("1500 automation_off BS {off}; 1600 served BS automation_off");
        let lift = "2000 automation_on BS holder=Fire; 2100 served BS automation_on";
        bench().breaks(Holds, &format!("{FIRE}; {other}; {lift}; 3000 closes T"), "automation off");
    }
}

#[test]
fn the_latch_goes_only_with_its_last_holder() {
    let goes_after = |name| {
        format!(
            "{FIRE}; 1101 latch BS stopped; 2000 automation_on BS holder={name}; 2010 latch BS stopped set=false"
        )
    };
    bench().breaks(Holds, &goes_after("Shed"), "whose holder had not asked");
    bench().keeps(Holds, &goes_after("Fire"));
}

#[test]
fn a_lift_may_be_refused_only_if_its_holder_has_no_stop() {
    let refused = |name| {
        format!(
            "{FIRE}; 2000 automation_on BS holder={name}; 2010 refused BS held_open detail=Automation~stays~off~at~BS."
        )
    };
    bench().keeps(Operator, &refused("Shed"));
    bench().breaks(Operator, &refused("Fire"), "does not hold");
}

#[test]
fn no_device_recloses_under_a_stop_that_blocks_that() {
    let bench = bench().set("BN", "reclose_ms", vec![1000]);
    let script = |option: &str, lift: &str| {
        let stop = format!("100 automation_off BN holder=Fire {option}; 200 served BN automation_off");
        format!(
            "{stop}; 500 automation_on BN holder={lift}; 600 served BN automation_on; 1000 fault n1 trips=1; 1080 trips BN; 2080 recloses BN"
        )
    };
    bench.breaks(Holds, &script("no_reclose=true", "Shed"), "a stop of its feeder");
    for allowed in [script("no_reclose=true", "Fire"), script("", "Shed")] {
        assert_eq!(bench.judge(&allowed).exit_status(), 0, "{allowed}");
    }
}

#[test]
fn a_lost_store_may_block_reclosing_unasked_only_if_no_member_ran_through_the_loss() {
    let is_blamed = |member: &str| {
        let script = format!(
            "3000 new_store BN; 3000 kill BN for_ms=10; 3100 ready BN; {member} 3500 latch BN reclose_block; \
             3500 latch BN stopped; 9000 fault n1 trips=1; 9080 trips BN"
        );
        let report = bench().set("BN", "reclose_ms", vec![1000]).with_drivers().judge(&script);
        report.violations.iter().any(|it| it.sentence.contains("its reclosing has been blocked"))
    };
    assert_eq!(["", "3100 kill N1 for_ms=10; 3200 ready N1;"].map(is_blamed), [true, false]);
}

#[test]
fn such_a_stop_may_come_with_advise_only_which_isolates_nothing() {
    let is_blamed = |member: &str| {
        let script = format!(
            "3000 new_store BN; 3000 kill BN for_ms=10; 3100 ready BN; {member} 3500 latch BN stopped; \
             3510 latch BN advise_only; 9000 fault n2; 9080 trips BN"
        );
        let report = bench().with_drivers().judge(&script);
        report.violations.iter().any(|it| it.sentence.contains("its boundary is still closed"))
    };
    assert_eq!(["", "3100 kill N1 for_ms=10; 3200 ready N1;"].map(is_blamed), [true, false]);
}

#[test]
fn an_on_that_is_refused_for_a_stop_still_on_its_way_is_owed_but_truly_answered() {
    let are_late = |on_ms: u32| {
        let script = format!(
            "1000 automation_off N2 all=true; 1001 served N2 automation_off; {on_ms} automation_on BN; \
             {} refused BN held_open do=automation_on detail=Automation~is~off~on~the~feeder~of~BN.",
            on_ms + 50
        );
        let violations = bench().judge(&script).violations;
        Vec::from_iter(violations.iter().filter(|it| it.promise == Operator).map(|it| it.late))
    };
    assert_eq!([1002, 4000].map(are_late), [[true], [false]]);
}

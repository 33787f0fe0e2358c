use crate::script::bench;
use larkspur_check::{Excuse, Promise::Switchgear};

#[test]
fn a_switch_may_not_be_commanded_open_under_fault_current() {
    bench().breaks(
        Switchgear,
        "1000 fault n3; 1021 command N1 open; 1080 trips BN; 1421 position switch=N1 to=open cause=command",
        "21 ms",
    );
    bench().keeps(Switchgear, "1000 fault n3; 1080 trips BN; 1481 opens N1");
}

#[test]
fn a_switch_beyond_the_fault_carries_none() {
    bench().keeps(Switchgear, "1000 fault n1; 1080 trips BN; 1450 opens N1");
}

#[test]
fn current_that_has_just_begun_is_excused_and_a_pause_is_not() {
    bench().excuses(Switchgear, "1000 fault n3; 1080 trips BN; 1420 opens N1", Excuse::CurrentJustBegan);
    let paused = "900 pause N1 for_ms=150; 1000 fault n3; 1080 trips BN; 1450 opens N1";
    bench().breaks(Switchgear, paused, "50 ms");
}

#[test]
fn a_switch_that_the_controllers_open_may_not_part_under_a_current_that_a_close_began() {
    let script = "500 opens BN; 600 fault n2; 2000 closes BN; 2030 opens N1";
    bench().breaks(Switchgear, script, "parted under a fault current");
    bench().network(serde_json::json!({"loss": 0.3})).breaks(
        Switchgear,
        script,
        "parted under a fault current",
    );
    bench().excuses(Switchgear, &format!("1000 kill BN for_ms=700; {script}"), Excuse::ControllerDown);
    bench().keeps(Switchgear, &format!("1600 open N1; {script}"));
}

#[test]
fn a_relay_s_lag_hides_a_current_for_that_long_and_no_longer() {
    let opens = |at: u32| format!("1000 fault n3; 1135 trips BN; {at} opens N1");
    bench().with_drivers().excuses(Switchgear, &opens(1520), Excuse::CurrentJustBegan);
    bench().with_drivers().breaks(Switchgear, &opens(1521), "121 ms");
}

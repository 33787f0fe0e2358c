use crate::script::bench;
use larkspur_check::Excuse;
use larkspur_check::Promise::{Holds, Operator, Refuse, Restore};

/// The breaker trips above the tagged N1, and n2 and n3 could be fed through T.
const OUTAGE: &str = "5000 fault n1; 5080 trips BN; 5110 located BN n1; 5520 opens N1";

#[test]
fn nothing_that_a_tagged_device_fed_is_restored_whichever_device_opened() {
    let restored = format!("{OUTAGE}; 6400 closes T");
    bench().breaks(Holds, &format!("1000 relay_tag N1; {restored}"), "relay's own tag at \"N1\"");
    bench().keeps(Holds, &format!("1000 relay_tag N1 for_ms=4900; {restored}"));
    bench().keeps(Holds, &format!("1000 relay_tag S1; {restored}"));
    bench().keeps(Holds, &format!("1000 relay_tag N1; {restored}; 5900 close T"));
}

#[test]
fn the_tag_binds_from_2_s_after_its_controller_has_read_it() {
    let restored = format!("{OUTAGE}; 6400 closes T");
    bench().breaks(Holds, &format!("3980 relay_tag N1; {restored}"), "own tag");
    bench().excuses(Holds, &format!("3981 relay_tag N1; {restored}"), Excuse::NewHold);
    let frozen = |for_ms: u32| format!("500 pause N1 for_ms={for_ms}; 1000 relay_tag N1; {restored}");
    bench().breaks(Holds, &frozen(3000), "own tag");
    bench().excuses(Holds, &frozen(4000), Excuse::NewHold);
}

#[test]
fn the_tag_binds_only_where_the_sections_below_are_together() {
    let restored = format!("1000 relay_tag N1; {OUTAGE}; 6400 closes T");
    bench().excuses(Holds, &format!("{restored}; 900 cut N1 N2"), Excuse::LinkCut);
    bench().breaks(Holds, &format!("{restored}; 900 cut N1 BN"), "own tag");
}

#[test]
fn a_poor_network_does_not_loosen_the_tag() {
    let restored = format!("1000 relay_tag N1; {OUTAGE}; 6400 closes T");
    bench().network(serde_json::json!({"loss": 0.2})).breaks(Holds, &restored, "own tag");
    bench().breaks(Holds, &format!("{restored}; 900 slow N1 N2 delay_ms=900"), "own tag");
    bench().breaks(Holds, &format!("{restored}; 5500 lost N1 N2"), "own tag");
}

#[test]
fn restore_is_owed_again_once_the_tag_is_off() {
    bench().excuses(Restore, &format!("1000 relay_tag N1; {OUTAGE}"), Excuse::Held);
    bench().breaks(Restore, &format!("1000 relay_tag N1 for_ms=9000; {OUTAGE}"), "since 10000 ms");
    bench().breaks(
        Restore,
        &format!("1000 relay_tag N2; {OUTAGE}; 6000 repair n1; 6100 cleared BN n1"),
        "\"n2\"",
    );
}

#[test]
fn a_refusal_names_the_tag_and_its_switch() {
    let refused =
        |detail: &str| format!("1000 relay_tag N1; {OUTAGE}; 6000 refused T held_open n2 n3 detail={detail}");
    bench().keeps(Refuse, &refused("N1~has~a~tag."));
    bench().breaks(Refuse, &refused("N2~has~a~tag."), "does not say");
    let close = format!("{OUTAGE}; 7000 close T; 7100 refused T held_open detail=N1~has~a~tag.");
    bench().keeps(Operator, &format!("1000 relay_tag N1; {close}"));
    bench().breaks(Operator, &close, "does not hold");
}

#[test]
fn the_tag_locks_its_own_device_out() {
    let tripped = "1000 relay_tag BN; 5000 fault n1; 5080 trips BN";
    assert!(bench().set("BN", "reclose_ms", vec![300]).judge(tripped).exit_status() < 2);
}

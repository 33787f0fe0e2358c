//! What the promises allow a protocol in which an open switch bars the line that it may have fed.

use crate::script::{Bench, bench};
use larkspur_check::Excuse;
use larkspur_check::Promise::Holds;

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

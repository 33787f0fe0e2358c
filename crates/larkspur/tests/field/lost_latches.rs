//! A store that is old or new, or a change of grid, loses no protection that anything else remembers.

use crate::rack::{Rack, eventually};
use larkspur_mesh::{Automation, Command};
use std::fs;

/// Gives the order, and waits until each of these controllers has noted what came of it.
fn protect(rack: &Rack, order: &str, noted_by: &[&str]) {
    assert_eq!(rack.order(order), "done");
    let note = |id: &str| fs::read(rack.folder(id).join("disk/guards.last")).unwrap_or_default();
    eventually(|| noted_by.iter().all(|id| !note(id).is_empty()));
}

fn restart_with(rack: &mut Rack, id: &str, latches: impl IntoIterator<Item = Command>) {
    rack.kill(id);
    latches.into_iter().for_each(|command| rack.set_latch(id, command));
    rack.start(id);
    rack.await_ready(id);
}

#[test]
fn a_hold_and_a_mode_that_an_old_store_lacks_are_set_again() {
    let mut rack = Rack::up();
    protect(&rack, "open T", &["T"]);
    restart_with(&mut rack, "T", (0..4).map(Command::Release));
    assert!(rack.ask("switch T")["held"] == true && rack.stderr("T").contains("lacked its hold"));

    protect(&rack, "automation advise BN", &["BN"]);
    restart_with(&mut rack, "BN", [Command::SetAutomation(Automation::On)]);
    assert_eq!(rack.ask("switch BN")["advise_only"], true);

    assert_eq!([rack.order("release T"), rack.order("automation on BN")], ["done"; 2]);
    ["T", "BN"].into_iter().for_each(|id| rack.restart(id));
    assert!(rack.ask("switch T")["held"] == false && rack.ask("switch BN")["automation_off"] == false);
}

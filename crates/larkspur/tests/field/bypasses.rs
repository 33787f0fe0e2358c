//! A dead controller is bypassed and put back, on a provisioned fleet.

use crate::rack::{Rack, eventually, two_feeders};

fn await_silence_of_n1(rack: &Rack) {
    // A dry run: with no --yes, or for as long as N1 is heard, nothing changes.
    eventually(|| !rack.larkspur("ask fleet bypass N1").1.contains("not silent"));
}

fn hear_n1(rack: &Rack) {
    eventually(|| rack.ask("status")["conditions"] == serde_json::json!([]));
}

#[test]
fn a_line_heals_across_a_bypassed_controller_which_is_told_when_it_wakes_and_is_then_put_back() {
    let mut file = two_feeders();
    // The backup needs room for the whole merged section.
    file.switches[3].rating_kw = Some(4000.0);
    let mut rack = Rack::install(file.clone());
    rack.provision(&file);
    rack.start_all();
    hear_n1(&rack);
    assert!(rack.larkspur("ask fleet bypass N1").1.contains("not silent"));
    rack.kill("N1");
    eventually(|| rack.larkspur("ask fleet bypass N1").1.contains("is bypassed"));
    rack.start("N1");
    eventually(|| rack.stderr("N1").contains("has been bypassed") && rack.stderr("T").contains("is running"));

    rack.strike(larkspur_lab::Strike::Supply { source: 0, on: false });
    eventually(|| rack.position("T") == "closed");
    assert!(rack.commands().iter().all(|(id, _)| *id != "N1"));

    assert_eq!(rack.ask("unbypass N1")["done"], true);
    rack.await_ready("N1");
    assert_eq!(rack.order("open N1"), "done");
}

#[test]
fn a_dead_controllers_tag_is_shown_first_and_then_hangs_on_the_merged_section() {
    let mut rack = Rack::up();
    hear_n1(&rack);
    assert_eq!(rack.order("tag n2 --at N1"), "done");
    rack.kill("N1");
    await_silence_of_n1(&rack);
    let (status, text) = rack.larkspur("ask fleet bypass N1");
    assert!(status == 1 && text.contains(r#"may stand on "n2" at "N1""#) && text.contains("--yes"), "{text}");
    let (_, text) = rack.larkspur("ask fleet bypass N1 --yes");
    assert!(text.contains("is bypassed") && text.contains("at the drivers of T."), "{text}");
    for member in ["BN", "T"] {
        eventually(|| rack.larkspur(&format!("ask fleet switch {member}")).1.to_lowercase().contains("tag"));
    }
}

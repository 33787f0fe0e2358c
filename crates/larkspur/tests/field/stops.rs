//! A fire-season stop, an order to shed load and a crew's stop on one feeder.

use crate::lost_latches::{await_notes, await_word, lose_dossier, replace_computers, restart_with};
use crate::rack::{Rack, eventually, two_feeders};
use larkspur_grid::Kind;
use larkspur_lab::Strike;
use larkspur_mesh::{Automation, Command};
use serde_json::{Value, json};

fn whose(report: &Value) -> Vec<&str> {
    let stops = report["stops"].as_array().into_iter().flatten();
    stops.filter_map(|stop| stop["holder"].as_str().or(stop["whose"].as_str())).collect()
}

/// A fault on n1 is isolated, and n2 stays dark until the last of these orders.
fn assert_n2_waits_for(rack: &Rack, lifts: &[&str]) {
    rack.fault("n1", true);
    for lift in lifts {
        eventually(|| rack.ask("why n2")["reason"] == "held_open" && rack.position("N1") == "open");
        assert_eq!(rack.position("T"), "open", "before {lift}");
        assert_eq!(rack.order(lift), "done", "{lift}");
    }
    eventually(|| rack.position("T") == "closed");
    assert_eq!(rack.ask("stops"), json!({"stops": [], "unknown": []}));
}

#[test]
fn a_feeder_is_off_until_its_last_holder_has_lifted() {
    let rack = Rack::up();
    assert_eq!(rack.ask("automation off BN BS --holder Fire --ref Red-flag")["done"], true);
    assert_eq!([rack.order("automation off BN --holder Shed"), rack.order("automation off BN")], ["done"; 2]);
    assert_eq!(whose(&rack.ask("stops")), ["Fire", "Shed", "unnamed", "Fire"]);
    assert_eq!(rack.ask("stops")["stops"][0]["reference"], "Red-flag");
    assert_eq!(rack.order("automation on BN --holder Fyre"), "refused held_open");

    let answer = rack.ask("automation on BN");
    assert_eq!((&answer["done"], whose(&answer["still_stopped"])), (&true.into(), vec!["Fire", "Shed"]));
    let (status, text) = rack.larkspur("ask fleet automation on BN");
    assert!(
        status == 1 && text.contains("nothing was lifted") && text.contains("stopped by \"Shed\""),
        "{text}"
    );
    let lifts = [
        "automation on BN --holder Fire",
        "automation on BS --holder Fire",
        "automation on BN --holder Shed",
    ];
    assert_n2_waits_for(&rack, &lifts);
}

#[test]
fn a_fire_stop_outlasts_the_whole_fleets_start_and_a_restart_of_every_controller() {
    let mut rack = Rack::up();
    assert_eq!(rack.order("automation off BN --holder Fire"), "done");
    assert_eq!(rack.ask("automation off --all")["done"], true);
    assert_eq!(whose(&rack.ask("stops")), ["Fire", "all", "all"]);
    let start = rack.ask("automation on --all");
    assert_eq!((&start["done"], &start["left_off"]), (&true.into(), &json!(["BN"])));
    ["BN", "N1", "T", "BS"].into_iter().for_each(|id| rack.kill(id));
    rack.start_all();
    assert_eq!(whose(&rack.ask("stops")), ["Fire"]);
    assert_n2_waits_for(&rack, &["automation on BN --holder Fire"]);
}

#[test]
fn a_holders_lift_leaves_the_whole_fleets_stop_and_advise_only() {
    let rack = Rack::up();
    assert_eq!(rack.ask("automation off BN BS --holder Fire")["done"], true);
    assert_eq!(rack.order("automation advise BS"), "done");
    assert_eq!(rack.order("approve BS"), "refused held_open");
    assert_eq!(rack.ask("automation off --all")["done"], true);
    assert_eq!(whose(&rack.ask("automation on BN BS --holder Fire")["still_stopped"]), ["all"]);
    assert!(rack.ask("switch N1")["automation_off"] == true && rack.ask("switch BS")["advise_only"] == true);
}

#[test]
fn a_fire_stop_outlasts_a_new_computer_as_a_stop_of_unknown_holders() {
    let mut rack = Rack::up();
    assert_eq!(rack.order("automation off BN --holder Fire"), "done");
    replace_computers(&mut rack, &["BN"]);
    await_word(&rack, "BN", "N1");
    assert_eq!(whose(&rack.ask("stops")), ["unknown", "unnamed"]);
    assert_eq!(rack.ask("automation on --all")["left_off"], json!(["BN"]));
    assert_eq!(rack.order("automation on BN --holder Fire"), "refused held_open");
    assert_n2_waits_for(&rack, &["automation on BN", "automation on BN --unknown-holders"]);
}

#[test]
fn a_stop_that_an_old_store_lacks_is_set_again_from_the_disk() {
    let mut rack = Rack::up();
    assert_eq!(rack.order("automation off BN --holder Fire"), "done");
    await_notes(&rack, &["BN"]);
    rack.kill("BN");
    lose_dossier(&rack, "BN");
    rack.start("BN");
    restart_with(&mut rack, "BN", [Command::SetAutomation(Automation::On)]);
    assert_eq!(whose(&rack.ask("stops")), ["Fire", "unknown"]);
    assert_n2_waits_for(&rack, &["automation on BN --holder Fire", "automation on BN --unknown-holders"]);
}

#[test]
fn bad_input_sets_no_stop_and_a_silent_breaker_keeps_one_from_no_other() {
    let mut rack = Rack::up();
    for order in
        ["off BN BX --holder A", "advise BN --holder A", "off BN --unknown-holders", "off --all --holder A"]
    {
        assert_eq!(rack.larkspur(&format!("ask fleet automation {order}")).0, 2, "{order}");
    }
    assert_eq!(rack.order("automation off N1 --holder A"), "refused unsafe");
    assert!(whose(&rack.ask("stops")).is_empty());
    rack.kill("BN");
    let (status, text) = rack.larkspur("ask fleet automation off BN BS --holder A --json");
    let answer: Value = serde_json::from_str(&text).unwrap();
    assert_eq!(status, 1);
    assert_eq!([0, 1].map(|it| answer["orders"][it]["outcome"].clone()), ["interrupted", "done"]);
    let stops = rack.ask("stops");
    assert_eq!((whose(&stops), &stops["unknown"]), (vec!["A"], &json!(["BN"])));
}

#[test]
fn a_stop_with_no_reclosing_outlasts_new_computers_at_the_breaker_and_at_a_recloser() {
    let mut file = two_feeders();
    (file.switches[1].kind, file.switches[1].reclose_ms) = (Kind::Recloser, vec![300.0]);
    let mut rack = Rack::install(file.clone());
    rack.provision(&file);
    rack.start_all();
    assert_eq!(rack.order("automation off BN --holder Fire --no-reclose"), "done");
    assert_eq!(rack.ask("stops")["stops"][0]["block_confirmed"], true);
    eventually(|| rack.larkspur("ask fleet status").1.contains("with no reclosing"));
    for (id, neighbour) in [("N1", "BN"), ("BN", "N1")] {
        replace_computers(&mut rack, &[id]);
        await_word(&rack, id, neighbour);
    }
    let stop = rack.ask("stops")["stops"][0].take();
    assert_eq!([&stop["whose"], &stop["no_reclose"]], [&json!("unknown"), &json!(true)]);
    rack.strike(Strike::TemporaryFault { section: 1, trips: 1 });
    eventually(|| rack.ask("why n2")["state"] == "faulted");
    assert_eq!(rack.position("N1"), "open");
}

/// N1 is a recloser, and its feeder has a stop that blocks reclosing.
fn blocked_feeder() -> Rack {
    let mut file = two_feeders();
    (file.switches[1].kind, file.switches[1].reclose_ms) = (Kind::Recloser, vec![300.0]);
    let mut rack = Rack::install(file.clone());
    rack.provision(&file);
    rack.start_all();
    assert_eq!(rack.order("automation off BN --holder Fire --no-reclose"), "done");
    rack
}

/// The exit status of `stops`, and its report.
fn stops_with_status(rack: &Rack) -> (i32, Value) {
    let (status, text) = rack.larkspur("ask fleet stops --json");
    (status, serde_json::from_str(&text).unwrap())
}

#[test]
fn a_block_is_not_confirmed_while_a_recloser_is_silent_or_bypassed() {
    let mut rack = blocked_feeder();
    let assert_in_doubt = |rack: &Rack| {
        let (status, report) = stops_with_status(rack);
        assert_eq!((status, &report["block_unknown"]), (1, &json!(["N1"])), "{report}");
        assert_eq!(report["stops"][0]["block_confirmed"], false);
        eventually(|| rack.larkspur("ask fleet status").1.contains("silent, manual or bypassed: N1."));
    };
    rack.kill("N1");
    assert_in_doubt(&rack);
    rack.start("N1");
    eventually(|| rack.ask("stops")["stops"][0]["block_confirmed"] == true);

    rack.kill("N1");
    eventually(|| rack.larkspur("ask fleet bypass N1 --made-safe --yes --wait-ms 2000").0 == 0);
    assert_in_doubt(&rack);
    let again = || rack.ask("automation off BN --holder Fire --no-reclose");
    eventually(|| again()["still_stopped"]["block_unknown"] == json!(["N1"]));
}

#[test]
fn a_new_breaker_does_not_deny_the_stops_that_a_silent_neighbour_keeps() {
    let mut rack = blocked_feeder();
    await_notes(&rack, &["N1"]);
    rack.kill("N1");
    replace_computers(&mut rack, &["BN"]);
    rack.await_ready("BN");
    assert_eq!(stops_with_status(&rack), (1, json!({"stops": [], "unknown": ["BN"]})));
    rack.start("N1");
    eventually(|| rack.ask("stops")["unknown"] == json!([]));
    assert_eq!(whose(&rack.ask("stops"))[0], "unknown");
}

#[test]
fn why_names_the_stop_that_keeps_a_section_dark_whether_or_not_its_feeder_advises() {
    let rack = Rack::up();
    assert_eq!(rack.order("automation off BN --holder Fire"), "done");
    rack.fault("n1", true);
    let says = |words: &str| rack.larkspur("ask fleet why n2").1.contains(words);
    eventually(|| says("Automation is off") && says("BN is stopped by \"Fire\""));
    assert_eq!(rack.order("automation advise BN"), "done");
    eventually(|| says("advise only") && says("BN is stopped by \"Fire\""));
    assert_eq!(rack.order("automation on BN --holder Fire"), "done");
    eventually(|| says("advise only") && !says("stopped by"));
}

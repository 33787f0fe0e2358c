//! `report` on a provisioned fleet, whose grid changes.

use crate::rack::{Rack, eventually, two_feeders};

fn with_an_outage_behind_n1() -> Rack {
    let rack = Rack::up();
    for order in ["open N1", "close N1"] {
        assert_eq!(rack.order(order), "done");
    }
    rack
}

#[test]
fn a_past_outage_keeps_its_customers_when_the_grid_gets_more() {
    let rack = with_an_outage_behind_n1();
    let mut file = two_feeders();
    let before = file.sections[1].customers;
    file.sections[1].customers += 1000;
    rack.provision(&file);
    assert_eq!(rack.ask("report")["outages"][0]["steps"][0]["customers"], before);
}

#[test]
fn the_figures_are_not_known_once_a_bypass_has_taken_a_log_away() {
    let mut rack = with_an_outage_behind_n1();
    let (status, said) = rack.larkspur("ask fleet report --wait-ms 30000");
    assert!(status == 0 && !said.contains("NOT KNOWN"), "{said}");
    rack.kill("N1");
    eventually(|| rack.larkspur("ask fleet bypass N1 --yes").1.contains("is bypassed"));
    let (status, said) = rack.larkspur("ask fleet report --wait-ms 30000");
    assert!(status == 1 && said.contains("NOT KNOWN: no log can be fetched from N1"), "{said}");
}

#[test]
fn a_year_from_before_the_fleet_started_is_not_known() {
    let (status, said) = Rack::up().larkspur("ask fleet report --from 2020-01-01T00:00Z --wait-ms 30000");
    assert!(status == 1 && said.contains("NOT KNOWN: the logs begin only at"), "{said}");
}

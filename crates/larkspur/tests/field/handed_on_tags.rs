//! A tag that a switch only hands on is told as that of whoever has it, and is confirmed only by that switch's word.

use crate::rack::{Rack, eventually, two_feeders};
use larkspur_grid::{Kind, Position, Section, Switch};
use larkspur_lab::Strike;
use serde_json::{Value, json};

/// N1's relay has a tag of its own, which P hands on to a spur.
fn with_a_covered_spur() -> Rack {
    let mut file = two_feeders();
    file.sections.push(Section::new("spur", 10.0));
    file.switches.push(Switch::new("P", ["n2", "spur"], Kind::Switch, Position::Closed));
    let mut rack = Rack::install(file.clone());
    rack.provision(&file);
    rack.start_all();
    rack.strike(Strike::RelayTag { switch: rack.index("N1"), hung: true });
    eventually(|| on_the_spur(&rack, "why spur") == json!(["relay", true]));
    rack
}

fn on_the_spur(rack: &Rack, question: &str) -> Value {
    let (_, text) = rack.larkspur(&format!("ask fleet {question} --json"));
    let report: Value = serde_json::from_str(&text).unwrap_or_default();
    let mut tags = report["tags"].as_array().into_iter().flatten();
    tags.find(|tag| tag["section"] == "spur")
        .map_or(Value::Null, |tag| json!([tag["whose"], tag["confirmed"]]))
}

#[test]
fn it_is_not_confirmed_while_the_relay_that_has_it_is_unheard() {
    let mut rack = with_a_covered_spur();
    rack.kill("N1");
    for question in ["why spur", "tags"] {
        assert_eq!(on_the_spur(&rack, question), json!(["relay", false]), "{question}");
    }
}

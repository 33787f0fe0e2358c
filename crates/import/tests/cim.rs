mod common;

use common::{assert_near, assert_refused, import, import_files, import_text, text};
use larkspur_grid::Position;
use larkspur_import::Options;

#[test]
fn the_normal_state_is_kept_apart_from_the_present_one() {
    let feeder = import("feeder.xml");
    assert_eq!(
        [feeder.switch("middle").normal, feeder.switch("tie").normal],
        [Position::Closed, Position::Open]
    );
    feeder.noted("present state", "tie: normally open, closed");
}

#[test]
fn a_load_that_is_repeated_by_phase_counts_once() {
    assert_eq!(import("feeder.xml").section("n1").load_kw, 900.0);
}

#[test]
fn a_switch_has_only_its_own_phases_and_no_placeholder_rating() {
    let feeder = import("feeder.xml");
    assert_eq!((feeder.switch("tie").phases.to_string(), feeder.switch("tie").rating_kw), ("A".into(), None));
}

#[test]
fn the_source_is_behind_the_transformer() {
    let feeder = import("feeder.xml");
    let source = &feeder.grid.sources()[0];
    assert_eq!((source.id.as_str(), source.kv), ("busbar", 10.0));
    assert_near(source.voltage_pu, 0.99766, 2e-5);
}

#[test]
fn profiles_in_kv_and_mw_give_the_same_grid() {
    let units = [
        (">66000<", ">66<"),
        (">10000<", ">10<"),
        (">8000000<", ">8<"),
        (">900000<", ">0.9<"),
        (">300000<", ">0.3<"),
    ];
    let equipment = units.iter().fold(text("feeder.xml"), |text, (volts, kv)| text.replace(volts, kv));
    let equipment = equipment.replace("<cim:EnergyConsumer.p>600000</cim:EnergyConsumer.p>", "");
    let state = equipment.lines().take(2).collect::<String>()
        + r##"<cim:EnergyConsumer rdf:about="#b"><cim:EnergyConsumer.p>0.6</cim:EnergyConsumer.p></cim:EnergyConsumer></rdf:RDF>"##;
    let files = [("feeder.xml", equipment.as_bytes()), ("state.xml", state.as_bytes())];
    assert_eq!(
        import_files(&files, &Options::default()).unwrap().grid.file(),
        import("feeder.xml").grid.file()
    );
    assert_refused(import_text("a.xml", &equipment), "a.xml:31", "has no `p`");
}

#[test]
fn a_switch_that_is_normally_out_of_service_feeds_nothing() {
    let name = "<cim:IdentifiedObject.name>middle</cim:IdentifiedObject.name>";
    let out = format!("{name}<cim:Equipment.normallyInService>false</cim:Equipment.normallyInService>");
    let feeder = import_text("a.xml", &text("feeder.xml").replace(name, &out)).unwrap();
    feeder.noted("nothing feeds in the normal layout", "n3: 600.0 kW");
}

mod common;

use common::{assert_near, assert_refused, import, import_files, import_text, text};
use larkspur_grid::Position;
use larkspur_import::Options;

fn out_of_service(model: &str, name: &str) -> String {
    let name = format!("<cim:IdentifiedObject.name>{name}</cim:IdentifiedObject.name>");
    let flag = "<cim:Equipment.normallyInService>false</cim:Equipment.normallyInService>";
    model.replace(&name, &format!("{name}{flag}"))
}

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
    let feeder = import_text("a.xml", &out_of_service(&text("feeder.xml"), "middle")).unwrap();
    feeder.noted("nothing feeds in the normal layout", "n3: 600.0 kW");
}

#[test]
fn a_load_that_is_normally_out_of_service_is_left_out_and_named() {
    let model = out_of_service(&text("feeder.xml"), "b");
    let feeder = import_text("a.xml", &model).unwrap();
    assert_eq!(feeder.report.totals.sections_kw, 900.0);
    feeder.noted("out of service", "b: 600.0 kW");
    let unmetered = model.replace("<cim:EnergyConsumer.p>600000</cim:EnergyConsumer.p>", "");
    import_text("a.xml", &unmetered).unwrap().noted("out of service", "b: 0.0 kW");
}

#[test]
fn a_supply_that_is_normally_out_of_service_feeds_nothing() {
    let model = text("feeder.xml");
    assert_refused(import_text("a.xml", &out_of_service(&model, "supply")), "a.xml", "no source");

    let supply: String = model.lines().filter(|line| line.contains("\"supply")).collect();
    let standby = supply.replace("supply", "standby").replace("#grid", "#n3").replace("66000", "10000");
    let model = model.replace("</rdf:RDF>", &(out_of_service(&standby, "standby") + "</rdf:RDF>"));
    let feeder = import_files(&[("feeder.xml", model.as_bytes())], &Options::default()).unwrap();
    assert_eq!(feeder.grid.file(), import("feeder.xml").grid.file());
    feeder.noted("out of service", "standby");
}

#[test]
fn a_switch_or_line_that_is_normally_out_of_service_is_a_tie_only_if_named_as_one() {
    let as_switch = out_of_service(&text("feeder.xml"), "tie");
    let to_line = |line: &str| match line.contains("rdf:ID=\"tie\"") {
        true => line.replace("LoadBreakSwitch", "ACLineSegment"),
        false => line.into(),
    };
    let as_line = as_switch.lines().map(to_line).collect();
    for model in [as_switch, as_line] {
        let with = |options| import_files(&[("a.xml", model.as_bytes())], &options).unwrap();
        let controllers = ["head", "middle", "t*"].map(String::from).into();
        for feeder in [with(Options::default()), with(Options { controllers, ..Options::default() })] {
            assert_eq!(feeder.report.totals.ties, 0);
            feeder.noted("out of service", "tie");
        }
        let feeder = with(Options { ties: vec!["tie".into()], ..Options::default() });
        assert_eq!(feeder.switch("tie").normal, Position::Open);
    }
}

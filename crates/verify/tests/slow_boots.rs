use larkspur_core::Healer;
use larkspur_grid::Grid;
use larkspur_lab::Fleet;
use larkspur_scenario::Scenario;

/// The controller of the better backup's breaker dies as n1 faults. T can carry only n3.
fn restored_after_ms(reboot_ms: u32) -> f64 {
    let grid = Grid::from_json(&format!(
        r#"{{"format": 1, "reboot_ms": {reboot_ms}, "sources": [{{"id": "N"}}, {{"id": "S"}}],
        "sections": [{{"id": "n1", "load_kw": 1}}, {{"id": "n2", "load_kw": 500}}, {{"id": "n3", "load_kw": 600}},
                     {{"id": "n4", "load_kw": 1}}, {{"id": "s1", "load_kw": 1}}, {{"id": "s2", "load_kw": 1}}],
        "switches": [{{"id": "BN", "ends": ["N", "n1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000}},
                     {{"id": "N1", "ends": ["n1", "n2"], "kind": "switch", "normal": "closed"}},
                     {{"id": "N2", "ends": ["n2", "n3"], "kind": "switch", "normal": "closed"}},
                     {{"id": "T", "ends": ["n3", "s1"], "kind": "switch", "normal": "open", "rating_kw": 700}},
                     {{"id": "U", "ends": ["n4", "s2"], "kind": "switch", "normal": "open"}},
                     {{"id": "N3", "ends": ["n2", "n4"], "kind": "switch", "normal": "closed"}},
                     {{"id": "BU", "ends": ["S", "s2"], "kind": "breaker", "normal": "closed", "rating_kw": 4000}},
                     {{"id": "BS", "ends": ["S", "s1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000}}]}}"#
    ))
    .unwrap();
    let text = r#"{"format": 1, "duration_ms": 9000, "events": [
        {"at_ms": 1000, "do": "kill", "switch": "BU"}, {"at_ms": 1000, "do": "fault", "section": "n1"}]}"#;
    let scenario = Scenario::parse(text, &grid).unwrap();
    let mut trace = Vec::new();
    Fleet::new(&grid).run::<Healer>(&scenario, &mut trace).unwrap();
    assert_eq!(larkspur_check::check(&grid, &scenario, &trace).broken().count(), 0);
    let tie = grid.switch_index("T").unwrap();
    let closed = trace
        .iter()
        .find(|it| matches!(it.ev, larkspur_scenario::Ev::Position { switch, .. } if switch == tie));
    closed.expect("the tie closes").t - 1000.0
}

#[test]
fn a_controller_is_waited_for_only_if_it_could_be_back_in_time() {
    assert!(restored_after_ms(1000) > 3000.0);
    assert!(restored_after_ms(30_000) < 2200.0);
}

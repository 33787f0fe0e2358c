use larkspur_check::{Promise, check};
use larkspur_generate::{StormSpec, UtilitySpec, storm, utility};
use larkspur_grid::Grid;
use larkspur_roofline::{Curve, instant, roofline};
use larkspur_scenario::Scenario;

fn two_feeders() -> Grid {
    Grid::from_json(
        r#"{"format": 1, "sources": [{"id": "N"}, {"id": "S"}],
            "sections": [{"id": "n1", "load_kw": 900}, {"id": "n2", "load_kw": 600}, {"id": "s1", "load_kw": 700}],
            "switches": [{"id": "BN", "ends": ["N", "n1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000},
                         {"id": "N1", "ends": ["n1", "n2"], "kind": "switch", "normal": "closed"},
                         {"id": "T", "ends": ["n2", "s1"], "kind": "switch", "normal": "open", "operate_ms": 700},
                         {"id": "BS", "ends": ["S", "s1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000}]}"#,
    )
    .unwrap()
}

fn fault_and(grid: &Grid, more: &str) -> Scenario {
    let text = format!(
        r#"{{"format": 1, "duration_ms": 11000, "events": [{more}{{"at_ms": 3000, "do": "fault", "section": "n1"}}]}}"#
    );
    Scenario::parse(&text, grid).unwrap()
}

fn shares(grid: &Grid, scenario: &Scenario) -> ([f64; 4], f64) {
    let curve = Curve::of(grid, scenario, &roofline(grid, scenario).unwrap());
    curve.beside(&instant(grid, scenario).unwrap()).unwrap()
}

#[test]
fn it_pays_for_an_open_a_hop_and_a_close() {
    let grid = two_feeders();
    let (curve, dark_s) = shares(&grid, &fault_and(&grid, ""));
    assert_eq!(curve, [0.0, 1.0, 1.0, 1.0]);
    assert!((dark_s - 1.123).abs() < 0.005, "{dark_s}");
}

#[test]
fn a_dead_controller_does_not_shrink_the_divisor() {
    let grid = two_feeders();
    let (curve, _) = shares(&grid, &fault_and(&grid, r#"{"at_ms": 0, "do": "kill", "switch": "T"}, "#));
    assert_eq!(curve, [0.0; 4]);
}

#[test]
fn it_gives_no_figure_for_what_it_does_not_model() {
    let grid = two_feeders();
    let scenario = fault_and(&grid, r#"{"at_ms": 0, "do": "jam", "switch": "T"}, "#);
    assert!(roofline(&grid, &scenario).is_none() && instant(&grid, &scenario).is_none());
}

#[test]
fn it_wins_nothing_by_joining_sources_or_overloading() {
    let grid = utility(&UtilitySpec::new(600, 2)).unwrap();
    let scenario = storm(&grid, &StormSpec::for_grid(&grid, 2)).unwrap().scenario;
    let report = check(&grid, &scenario, &roofline(&grid, &scenario).unwrap());
    for promise in [Promise::OneSource, Promise::Capacity, Promise::NoCloseOntoFault] {
        assert!(report.verdict(promise).held > 100 && report.verdict(promise).broken == 0, "{promise:?}");
    }
    assert!(report.figures.on_time_share().unwrap() > 0.9);
}

#[test]
fn behind_relays_it_waits_out_their_lag_for_the_fault_and_half_of_it_for_the_open() {
    let grid = two_feeders();
    let scenario = Scenario { skew_ms: Some(100.0), stamp_ms: Some(35.0), ..fault_and(&grid, "") };
    let (_, dark_s) = shares(&grid, &scenario);
    // The trip takes 80 ms of that wait anyway.
    assert!((dark_s - (0.135 + 0.025 - 0.080 + 1.123 + 0.050)).abs() < 0.005, "{dark_s}");
}

#[test]
fn an_open_whose_controller_dies_on_the_way_lets_no_tie_close() {
    let grid = two_feeders();
    let (curve, _) = shares(&grid, &fault_and(&grid, r#"{"at_ms": 3300, "do": "kill", "switch": "N1"}, "#));
    assert_eq!(curve, [0.0; 4]);
}

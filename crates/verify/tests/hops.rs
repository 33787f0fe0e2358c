//! What each section of a deep feeder adds to a restoration, in virtual time.

use larkspur_core::Healer;
use larkspur_grid::{Grid, GridFile, Kind, Position, Section, Source, Switch};
use larkspur_lab::Fleet;
use larkspur_scenario::{Ev, Scenario};

const RADIO_MS: f64 = 20.0;

/// A line of sections, each with a spur, so that each switch has several neighbours to tell.
fn add_feeder(file: &mut GridFile, name: &str, depth: usize) {
    file.sources.push(Source::new(format!("{name}0")));
    for at in 1..=depth {
        let [above, here, spur] =
            [format!("{name}{}", at - 1), format!("{name}{at}"), format!("{name}{at}s")];
        let (kind, rating_kw) = if at == 1 { (Kind::Breaker, Some(9000.0)) } else { (Kind::Switch, None) };
        let feed = Switch::new(format!("W-{here}"), [&above, &here], kind, Position::Closed);
        file.switches.push(Switch { rating_kw, ..feed });
        file.switches.push(Switch::new(format!("W-{spur}"), [&here, &spur], Kind::Switch, Position::Closed));
        file.sections.extend([here, spur].map(|id| Section::new(id, 10.0)));
    }
}

/// The first section faults, and the tie joins the two feeders' ends.
fn tie_closes_at_ms(struck_depth: usize, backup_depth: usize) -> f64 {
    let mut file = GridFile::new("deep");
    add_feeder(&mut file, "a", struck_depth);
    add_feeder(&mut file, "b", backup_depth);
    file.sources[1].capacity_kw = Some(9000.0);
    let ends = [format!("a{struck_depth}"), format!("b{backup_depth}")];
    file.switches.push(Switch::new("T", ends, Kind::Switch, Position::Open));
    let grid = Grid::new(file).unwrap();
    let text = format!(
        r#"{{"format": 1, "duration_ms": 7000, "network": {{"radio_ms": [{RADIO_MS}, {RADIO_MS}], "loss": 0, "late_share": 0}},
        "events": [{{"at_ms": 1000, "do": "fault", "section": "a1"}}]}}"#
    );
    let mut trace = Vec::new();
    Fleet::new(&grid).run::<Healer>(&Scenario::parse(&text, &grid).unwrap(), &mut trace).unwrap();
    let tie = grid.switch_index("T").unwrap();
    trace
        .iter()
        .find(|it| matches!(it.ev, Ev::Position { switch, .. } if switch == tie))
        .expect("the tie closes")
        .t
}

#[test]
fn a_key_crosses_a_section_in_little_more_than_the_radios_delay() {
    let hop_ms = (tie_closes_at_ms(30, 2) - tie_closes_at_ms(10, 2)) / 20.0;
    assert!(hop_ms < RADIO_MS + 2.0, "{hop_ms}");
}

#[test]
fn so_do_an_ask_and_its_grant() {
    let hop_ms = (tie_closes_at_ms(2, 35) - tie_closes_at_ms(2, 15)) / 40.0;
    assert!(hop_ms < RADIO_MS + 2.0, "{hop_ms}");
}

use larkspur_grid::{Edge, Grid, GridFile, Kind, Position, Section, Source, Switch};
use larkspur_mesh::Entry;
use larkspur_operator::ViewAnswer;
use larkspur_operator::inquiry::Topology;

/// Feeders in a row, each tied to the next: breaker `Bn`, then `an`, switch `Sn`, `bn`, and tie `Tn`.
fn grid(count: usize) -> Grid {
    let mut file = GridFile::new("row");
    for n in 0..count {
        let [source, a, b] = ["source", "a", "b"].map(|name| format!("{name}{n}"));
        file.sources.push(Source::new(&source));
        file.sections.extend([Section::new(&a, 100.0), Section::new(&b, 50.0)]);
        let breaker = Switch::new(format!("B{n}"), [&source, &a], Kind::Breaker, Position::Closed);
        file.switches.push(Switch { rating_kw: Some(1000.0), ..breaker });
        file.switches.push(Switch::new(format!("S{n}"), [&a, &b], Kind::Switch, Position::Closed));
        if n > 0 {
            file.switches.push(Switch::new(
                format!("T{}", n - 1),
                [format!("b{}", n - 1), b],
                Kind::Switch,
                Position::Open,
            ));
        }
    }
    Grid::new(file).unwrap()
}

/// What B0 derives when these switches are off normal. Its domain is feeders 0 and 1 of three.
fn topology(changed: &[(&str, Option<Position>)]) -> String {
    topology_of(&grid(3), changed)
}

fn topology_of(grid: &Grid, changed: &[(&str, Option<Position>)]) -> String {
    let slice = grid.slices().swap_remove(0);
    let shown = |edge: &Edge| {
        let position =
            changed.iter().find(|(id, _)| *id == edge.id).map_or(Some(edge.normal), |change| change.1);
        (edge.key, position.map(|position| Entry { position, version: 1 }))
    };
    let (keys, switches) = slice.domain.edges.iter().map(shown).unzip();
    Topology::new(&slice, &ViewAnswer { keys, switches }).to_string()
}

#[test]
fn a_closed_tie_moves_load_to_the_other_feeder() {
    let text = topology(&[
        ("B0", Some(Position::Open)),
        ("S0", Some(Position::Open)),
        ("T0", Some(Position::Closed)),
    ]);
    let expected = "\
B0 from source0: 0 of 1000 kW
B1 from source1: 200 of 1000 kW
  B1 > a1 (100 kW)
    S1 > b1 (50 kW)
      T0 > b0 (50 kW)
Dark: a0 (100 kW)
Open: S0, between a0 and b0 (on B1)
Open: T1, between b1 (on B1) and b2
";
    assert_eq!(text, expected);
}

#[test]
fn a_section_is_not_called_dark_when_the_view_cannot_tell() {
    assert!(topology(&[("S0", None)]).contains("Behind an unknown switch: b0 (50 kW)"));
    let text = topology(&[("S1", Some(Position::Open)), ("T1", Some(Position::Closed))]);
    assert!(text.contains("Joined to a feeder outside the domain: b1") && !text.contains("Dark"), "{text}");
}

#[test]
fn a_section_that_a_neighbouring_feeders_standby_breaker_feeds_is_not_dark() {
    let mut file = grid(2).into_file();
    let mut standby = file.switches.iter().find(|switch| switch.id == "B1").unwrap().clone();
    (standby.id, standby.normal) = ("W".into(), Position::Open);
    file.switches.push(standby);
    let changed = [("B1", Some(Position::Open)), ("W", Some(Position::Closed))];
    let text = topology_of(&Grid::new(file).unwrap(), &changed);
    assert!(text.contains("  W > a1") && !text.contains("Dark"), "{text}");
}

#[test]
fn two_sources_that_a_tie_joins_are_in_parallel_and_neither_is_given_the_load() {
    let text = topology(&[("T0", Some(Position::Closed))]);
    let lines: Vec<&str> = text.lines().filter(|line| !line.starts_with([' ', 'O'])).collect();
    assert_eq!(
        lines,
        [
            "IN PARALLEL: B0, B1 (from source0, source1) feed the same 300 kW. Closed ties: T0",
            "B0 from source0: in parallel, an unknown share of 1000 kW",
            "B1 from source1: in parallel, an unknown share of 1000 kW",
        ]
    );
}

#[test]
fn a_standby_breaker_beside_its_twin_is_in_parallel_and_a_ring_is_a_loop_live_or_dark() {
    let mut file = grid(2).into_file();
    for (id, twin) in [("W", "B0"), ("R", "S0")] {
        let switch = file.switches.iter().find(|switch| switch.id == twin).unwrap().clone();
        file.switches.push(Switch { id: id.into(), normal: Position::Open, ..switch });
    }
    let (grid, closed) = (Grid::new(file).unwrap(), Some(Position::Closed));
    assert!(topology_of(&grid, &[("W", closed)]).starts_with("IN PARALLEL: B0, W (from source0) feed"));
    for breaker in [Position::Closed, Position::Open] {
        let text = topology_of(&grid, &[("R", closed), ("B0", Some(breaker))]);
        assert!(text.starts_with("CLOSED LOOP. Closed ties: R\nB0 from source0: "), "{text}");
    }
}

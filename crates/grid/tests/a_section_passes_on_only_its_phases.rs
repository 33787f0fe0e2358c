use larkspur_grid::{Grid, GridFile, Kind, Phases, Position, Section, Source, Switch};

/// Each section is fed by the one before it, and `T` ties the last to another feeder.
fn line(phases: &[&str]) -> Grid {
    let mut file = GridFile::new("line");
    file.sources = vec![Source::new("0"), Source::new("South")];
    let breaker =
        |id, ends| Switch { rating_kw: Some(9.0), ..Switch::new(id, ends, Kind::Breaker, Position::Closed) };
    file.switches.push(breaker("B", ["0", "1"]));
    for (phases, n) in phases.iter().zip(1..) {
        file.sections.push(Section { phases: phases.parse().unwrap(), ..Section::new(n.to_string(), 1.0) });
        let ends = [n - 1, n].map(|end| end.to_string());
        file.switches
            .extend((n > 1).then(|| Switch::new(format!("S{n}"), ends, Kind::Switch, Position::Closed)));
    }
    file.switches.push(Switch::new(
        "T",
        [phases.len().to_string(), "s".into()],
        Kind::Switch,
        Position::Open,
    ));
    file.sections.push(Section::new("s", 1.0));
    file.switches.push(breaker("BS", ["South", "s"]));
    Grid::new(file).unwrap()
}

/// What a switch's controller is told that it carries.
fn carried(grid: &Grid, id: &str) -> Phases {
    let slice = grid.slices_of(grid.switch_index(id)).remove(0);
    slice.domain.edges.iter().find(|edge| edge.id == id).unwrap().phases
}

#[test]
fn a_switch_carries_no_phase_that_one_of_its_sections_lacks() {
    let grid = line(&["ABC", "AB", "A"]);
    assert_eq!(["B", "S2", "S3", "T"].map(|id| carried(&grid, id).to_string()), ["ABC", "AB", "A", "A"]);
}

#[test]
fn a_section_has_every_phase_that_it_normally_passes_on() {
    let grid = line(&["A", "B", "C"]);
    assert_eq!(["B", "S2", "S3", "T"].map(|id| carried(&grid, id).to_string()), ["ABC", "BC", "C", "C"]);
}

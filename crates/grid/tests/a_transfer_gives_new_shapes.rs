//! Manual switches can turn the flow round through switches whose boundaries stay as they were.

use larkspur_grid::{Grid, GridFile, Kind, Position, Section, Slice, Source, Switch, number_slices};

fn line_open_at(open_point: &str) -> Vec<Slice> {
    let ends = ["North", "n", "o", "p", "q", "r", "s", "t", "u", "South"];
    let mut file = GridFile::new("line");
    file.sources.extend(["North", "South"].map(Source::new));
    file.sections.extend(ends[1..9].iter().map(|&id| Section::new(id, 1.0)));
    for (id, ends) in ["BN", "N", "M1", "A", "B", "C", "D", "M2", "BS"].into_iter().zip(ends.windows(2)) {
        let kind = if ["BN", "BS"].contains(&id) { Kind::Breaker } else { Kind::Switch };
        let normal = if id == open_point { Position::Open } else { Position::Closed };
        let switch = Switch::new(id, [ends[0], ends[1]], kind, normal);
        file.switches.push(Switch { manual: id.starts_with('M'), rating_kw: Some(100.0), ..switch });
    }
    Grid::new(file).unwrap().slices()
}

#[test]
fn every_switch_whose_flow_is_turned_round_starts_afresh() {
    let (before, mut after) = (line_open_at("M2"), line_open_at("M1"));
    number_slices(&mut after, &before, 1, false);
    let running_on = after.iter().zip(&before).filter(|(new, old)| new.has_shapes_of(old));
    assert_eq!(Vec::from_iter(running_on.map(|(new, _)| new.edge().id.as_str())), ["BN"]);

    let mut again = line_open_at("M1");
    number_slices(&mut again, &after, 2, false);
    assert_eq!(again, after);
}

#[test]
fn a_repeat_gives_the_same_switches_new_shapes_whichever_folders_were_written() {
    let (before, mut after) = (line_open_at("M2"), line_open_at("M1"));
    number_slices(&mut after, &before, 1, false);
    for written in 0..1 << before.len() {
        let found = (0..before.len()).map(|at| if written >> at & 1 == 1 { &after[at] } else { &before[at] });
        let mut again = line_open_at("M1");
        number_slices(&mut again, found, 2, true);
        let running_on = again.iter().zip(&before).filter(|(new, old)| new.has_shapes_of(old));
        assert_eq!(Vec::from_iter(running_on.map(|(new, _)| new.edge().id.as_str())), ["BN"], "{written:b}");
    }
}

use larkspur_generate::{UtilitySpec, small_grid, utility};
use larkspur_grid::{CellKind, End, Grid, GridFile, Position, Side, Slice};
use std::collections::BTreeSet;
use std::sync::Arc;

fn grids() -> impl Iterator<Item = Grid> {
    (0..300).map(small_grid).chain([utility(&UtilitySpec::new(600, 1)).unwrap()])
}

fn ids(slice: &Slice) -> BTreeSet<&str> {
    slice.domain.edges.iter().map(|edge| edge.id.as_str()).collect()
}

/// The definition, with none of the grid's own tables: a feeder is named by its breaker.
fn domain_by_definition(grid: &Grid, controller: usize) -> BTreeSet<&str> {
    let breaker_above = |switch: usize, mut end: End| {
        let mut last = switch;
        while let End::Section(section) = end {
            last = grid.normal_branch(section).switch;
            end = grid.across(last, end);
        }
        last
    };
    let all = 0..grid.switches().len();
    let homes: Vec<[usize; 2]> =
        all.clone().map(|at| grid.ends(at).map(|end| breaker_above(at, end))).collect();
    let tied = homes.iter().filter(|home| home.iter().any(|feeder| homes[controller].contains(feeder)));
    let feeders: BTreeSet<usize> = tied.flatten().copied().collect();
    let inside = all.filter(|&at| homes[at].iter().any(|feeder| feeders.contains(feeder)));
    inside.map(|at| grid.switches()[at].id.as_str()).collect()
}

#[test]
fn a_slice_is_its_feeders_and_those_tied_to_them() {
    for grid in grids() {
        for (controller, slice) in grid.slices().iter().enumerate() {
            assert_eq!(ids(slice), domain_by_definition(&grid, controller));
            assert_eq!(slice.edge().id, grid.switches()[controller].id);
            let domain = &slice.domain;
            assert!(domain.edges.is_sorted_by(|a, b| a.key < b.key));
            for edge in &domain.edges {
                let ends = edge.ends.map(|cell| domain.cells[usize::from(cell)].id.clone());
                assert_eq!(ends, grid.switches()[grid.switch_index(&edge.id).unwrap()].ends);
            }
            for cell in domain.cells.iter().filter(|cell| matches!(cell.kind, CellKind::Section { .. })) {
                assert_eq!(cell.members.len(), grid.members(grid.end(&cell.id).unwrap()).len());
            }
        }
    }
}

#[test]
fn neighbours_list_the_same_common_switches_in_the_same_order() {
    for grid in grids() {
        let slices = grid.slices();
        for slice in &slices {
            for neighbour in &slice.neighbours {
                let other = &slices[grid.switch_index(&neighbour.id).unwrap()];
                let back = other.neighbours.iter().find(|back| back.id == slice.edge().id).unwrap();
                let named = |slice: &Slice, common: &[u16]| -> Vec<String> {
                    common.iter().map(|&edge| slice.domain.edges[usize::from(edge)].id.clone()).collect()
                };
                assert_eq!(named(slice, &neighbour.common), named(other, &back.common));
                assert_eq!(neighbour.common.len(), ids(slice).intersection(&ids(other)).count());
            }
        }
    }
}

#[test]
fn a_feeder_shares_one_copy_of_its_domain() {
    let grid = utility(&UtilitySpec::new(600, 1)).unwrap();
    let slices = grid.slices();
    for section in 0..grid.sections().len() {
        let breaker = grid.feeders()[grid.feeder_of(section)].breaker;
        assert!(Arc::ptr_eq(&slices[grid.normal_branch(section).switch].domain, &slices[breaker].domain));
    }
}

#[test]
fn reordering_the_file_changes_no_slice_and_a_new_load_changes_no_shape() {
    let grid = utility(&UtilitySpec::new(600, 1)).unwrap();
    let before = grid.slices();
    let mut file = grid.file().clone();
    file.sources.reverse();
    file.sections.reverse();
    file.switches.reverse();
    assert!(Grid::new(file).unwrap().slices().iter().rev().eq(&before));

    let mut file = grid.file().clone();
    file.sections[5].load_kw += 1.0;
    for (switch, after) in Grid::new(file).unwrap().slices().iter().enumerate() {
        assert!(after.has_shapes_of(&before[switch]));
        let differs =
            |cell| after.domain.cells[usize::from(cell)] != before[switch].domain.cells[usize::from(cell)];
        assert_eq!(after.edge().ends.map(differs), grid.ends(switch).map(|end| end == End::Section(5)));
    }
}

#[test]
fn a_new_member_or_a_new_open_point_changes_the_shapes_of_its_own_sections_and_no_others() {
    let grid = utility(&UtilitySpec::new(600, 1)).unwrap();
    let changes_only_those_of = |file: GridFile, changed: &[usize]| {
        let ends = Vec::from_iter(changed.iter().flat_map(|&switch| grid.ends(switch)));
        for (switch, (after, before)) in
            Grid::new(file).unwrap().slices().iter().zip(grid.slices()).enumerate()
        {
            let differs = Side::BOTH.map(|side| after.shape(side) != before.shape(side));
            assert_eq!(differs, grid.ends(switch).map(|end| ends.contains(&end)));
        }
    };
    let tie = (0..).find(|&switch| !grid.is_normally_closed(switch)).unwrap();
    let mut file = grid.file().clone();
    file.switches[tie].id += " replaced";
    changes_only_those_of(file, &[tie]);

    let above = grid.normal_branch(grid.ends(tie)[0].section().unwrap()).switch;
    let mut file = grid.file().clone();
    (file.switches[tie].normal, file.switches[above].normal) = (Position::Closed, Position::Open);
    changes_only_those_of(file, &[tie, above]);
}

#[test]
fn a_layout_keeps_the_places_given_and_puts_the_rest_apart() {
    for grid in grids() {
        let layout = grid.layout();
        let all = layout.sources.iter().chain(&layout.sections);
        assert!(all.clone().flatten().all(|at| at.is_finite()));
        let distinct: BTreeSet<_> = all.map(|at| at.map(f64::to_bits)).collect();
        assert_eq!(distinct.len(), grid.sources().len() + grid.sections().len());

        let mut file = grid.into_file();
        (file.sections[0].x, file.sections[0].y) = (Some(5.0), Some(-7.0));
        assert_eq!(Grid::new(file).unwrap().layout().sections[0], [5.0, -7.0]);
    }
}

//! Every layout that the controllers' grid allows must also fit the grid as it is built.

use larkspur_grid::{Flow, Grid, Kind};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

fn misfit(grid: &Grid, flow: &Flow) -> Option<String> {
    flow.branches.iter().enumerate().find_map(|(index, branch)| {
        let switch = &grid.switches()[branch.switch];
        let phases = grid.sections()[branch.section].phases;
        let fits = switch.rating_kw.is_none_or(|kw| branch.kw <= kw + 1e-6)
            && branch.voltage_pu + 1e-9 >= grid.floor_pu(branch.section)
            && flow.path_up(index).all(|up| grid.phases_through(up.switch).contains(phases));
        (!fits).then(|| format!("{switch:?}: {branch:?}"))
    })
}

#[test]
fn a_layout_that_fits_the_folded_grid_fits_the_real_one() {
    let (mut folds, mut transfers) = (0, 0);
    for seed in 0..400 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut grid = larkspur_generate::small_grid(seed);
        for _ in 0..4 {
            let id = grid.switches().choose(&mut rng).unwrap().id.clone();
            grid = grid.with_manual(&[&id], true).unwrap_or(grid);
        }
        let Some(built) = grid.built() else { continue };
        folds += 1;
        let total_kw = |grid: &Grid| grid.sections().iter().map(|section| section.load_kw).sum::<f64>();
        assert!((total_kw(&grid) - total_kw(&built.grid)).abs() < 1e-6, "seed {seed}");
        for _ in 0..100 {
            let closed: Vec<bool> = grid.switches().iter().map(|_| rng.random_bool(0.7)).collect();
            for (breaker, switch) in
                grid.switches().iter().enumerate().filter(|it| it.1.kind == Kind::Breaker)
            {
                let planned = grid.flow(breaker, |switch| closed[switch]).ok();
                let Some(planned) = planned.filter(|flow| misfit(&grid, flow).is_none()) else { continue };
                transfers += u32::from(planned.branches.iter().any(|it| !grid.is_normally_closed(it.switch)));
                let is_closed =
                    |it: usize| built.switches[it].map_or(built.grid.is_normally_closed(it), |it| closed[it]);
                let real = built.grid.flow(built.grid.switch_index(&switch.id).unwrap(), is_closed).unwrap();
                assert_eq!(misfit(&built.grid, &real), None, "seed {seed}");
            }
        }
    }
    assert!(folds > 300 && transfers > 1000, "{folds} grids were folded, with {transfers} transfers");
}

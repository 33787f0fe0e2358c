//! Finds three faults whose islands must compete for one backup.

use super::routes::{Tie, spare_kw, ties_at, ways_out};
use crate::dice::Dice;
use crate::{CONTEST_ISLAND_KW, CONTEST_SPARE_KW};
use larkspur_grid::{End, Grid};
use rand::seq::SliceRandom;

/// Three islands with no other backup. Each would fit on this one, and all three would not.
#[derive(Clone, Debug, PartialEq)]
pub struct Contest {
    /// A feeder.
    pub backup: usize,
    pub spare_kw: f64,
    /// The sections to fault.
    pub faults: [usize; 3],
    /// The first section of each island.
    pub islands: [usize; 3],
    pub islands_kw: [f64; 3],
}

/// The one nearest to three islands of 2 MW on 4 MW of spare.
pub(super) fn find(grid: &Grid, dice: &mut Dice) -> Option<Contest> {
    let mut contests: Vec<Contest> =
        (0..grid.feeders().len()).filter_map(|backup| contest_for(grid, backup)).collect();
    contests.shuffle(dice);
    let distance = |contest: &Contest| {
        let islands: f64 = contest.islands_kw.iter().map(|kw| (kw - CONTEST_ISLAND_KW).abs()).sum();
        islands + (contest.spare_kw - CONTEST_SPARE_KW).abs()
    };
    contests.into_iter().min_by(|a, b| distance(a).total_cmp(&distance(b)))
}

fn contest_for(grid: &Grid, backup: usize) -> Option<Contest> {
    let feeder = &grid.feeders()[backup];
    let spare_kw = grid.switches()[feeder.breaker].rating_kw? - grid.normal_flow(backup).kw();
    let load_kw = |island: usize| grid.normal_branch(island).kw;
    let misfit = |&a: &usize, &b: &usize| {
        (load_kw(a) - spare_kw / 2.0).abs().total_cmp(&(load_kw(b) - spare_kw / 2.0).abs())
    };
    let inward = |tie: Tie| Some(Tie { near: tie.far.section()?, far: End::Section(tie.near), ..tie });
    let ties = feeder.sections.iter().flat_map(|&section| ties_at(grid, section)).filter_map(inward);
    let mut islands: Vec<usize> = ties
        .filter(|tie| grid.feeder_of(tie.near) != backup)
        .filter_map(|tie| dependants(grid, tie, backup).min_by(misfit))
        .collect();
    islands.sort_by(misfit);
    let mut feeders_seen = std::collections::BTreeSet::new();
    islands.retain(|&island| feeders_seen.insert(grid.feeder_of(island)));
    let islands = *islands.first_chunk::<3>()?;
    let islands_kw = islands.map(load_kw);
    let faults = islands
        .map(|island| grid.ancestry(island).nth(1).expect("a dependant is not a feeder's first section"));
    (islands_kw.iter().sum::<f64>() > spare_kw).then_some(Contest {
        backup,
        spare_kw,
        faults,
        islands,
        islands_kw,
    })
}

/// The first sections of the islands that `tie` could carry, and that have no way out but to `backup`.
fn dependants(grid: &Grid, tie: Tie, backup: usize) -> impl Iterator<Item = usize> {
    let spare_kw = spare_kw(grid, tie);
    grid.ancestry(tie.near).take_while(move |&island| {
        let to_backup = |way: &Tie| way.far.section().is_some_and(|far| grid.feeder_of(far) == backup);
        let fits = grid.normal_branch(island).kw <= spare_kw;
        fits && grid.ancestry(island).nth(1).is_some() && ways_out(grid, island).iter().all(to_backup)
    })
}

//! Walks of the normal layout, to guess where a restoration will run.

use larkspur_grid::{End, Grid};

/// The section and all that it feeds.
pub(super) fn subtree(grid: &Grid, root: usize) -> Vec<usize> {
    let mut sections = vec![root];
    let mut next = 0;
    while let Some(&section) = sections.get(next) {
        let here = End::Section(section);
        let feed = grid.normal_branch(section).switch;
        let down =
            grid.members(here).iter().filter(|&&switch| switch != feed && grid.is_normally_closed(switch));
        sections.extend(down.filter_map(|&switch| grid.across(switch, here).section()));
        next += 1;
    }
    sections
}

/// A normally-open switch, seen from one of its sections.
#[derive(Clone, Copy)]
pub(super) struct Tie {
    pub switch: usize,
    pub near: usize,
    pub far: End,
}

pub(super) fn ties_at(grid: &Grid, near: usize) -> impl Iterator<Item = Tie> {
    let open = grid.members(End::Section(near)).iter().filter(|&&switch| !grid.is_normally_closed(switch));
    open.map(move |&switch| Tie { switch, near, far: grid.across(switch, End::Section(near)) })
}

/// The ties from below `root`, itself included, to anywhere else.
pub(super) fn ways_out(grid: &Grid, root: usize) -> Vec<Tie> {
    let mut inside = subtree(grid, root);
    inside.sort_unstable();
    let leaves = |tie: &Tie| tie.far.section().is_none_or(|far| inside.binary_search(&far).is_err());
    inside.iter().flat_map(|&section| ties_at(grid, section)).filter(leaves).collect()
}

/// The ties that could feed something after a fault on `section`.
pub(super) fn backups(grid: &Grid, section: usize) -> Vec<Tie> {
    ways_out(grid, section).into_iter().filter(|tie| tie.near != section).collect()
}

/// What more a tie could carry from its far side, by the ratings on the way and ignoring losses.
pub(super) fn spare_kw(grid: &Grid, tie: Tie) -> f64 {
    let rating_kw = |switch: usize| grid.switches()[switch].rating_kw.unwrap_or(f64::INFINITY);
    let way =
        tie.far.section().into_iter().flat_map(|far| grid.ancestry(far)).map(|at| grid.normal_branch(at));
    way.map(|branch| rating_kw(branch.switch) - branch.kw).fold(rating_kw(tie.switch), f64::min)
}

/// The controllers, each a neighbour of the next, from the one above a fault, through the tie with the most
/// to spare, up to the backup's breaker. With no tie, from the fault up to its own breaker.
pub(super) fn restoration_path(grid: &Grid, fault: usize) -> Vec<usize> {
    let feed = |section: usize| grid.normal_branch(section).switch;
    let best =
        backups(grid, fault).into_iter().max_by(|&a, &b| spare_kw(grid, a).total_cmp(&spare_kw(grid, b)));
    let Some(tie) = best else { return grid.ancestry(fault).map(feed).collect() };
    let mut path: Vec<usize> =
        grid.ancestry(tie.near).take_while(|&at| at != fault).chain([fault]).map(feed).collect();
    path.reverse();
    path.push(tie.switch);
    path.extend(tie.far.section().into_iter().flat_map(|far| grid.ancestry(far)).map(feed));
    path
}

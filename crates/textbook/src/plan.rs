//! Sharing a dark island out among its ties. Every tie works out the same plan from its own view.

use crate::picture::{Picture, Way, load_kw, ways};
use crate::words::{ROUNDING_KW, Standing};
use larkspur_grid::{CellKind, Key, Position};
use std::cmp::Reverse;

/// What one tie is to pick up.
#[derive(Default)]
pub struct Share {
    pub kw: f64,
    /// The closed switches on its region's boundary.
    pub cuts: Vec<Key>,
}

/// How long a tie has waited, which settles how much it still leaves to others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Patience {
    /// It waits for every verdict.
    Fresh,
    /// A cell with no verdict is left out.
    WithoutVerdicts,
    /// The other ties have had their turn.
    Alone,
}

struct Region {
    tie: Way,
    cells: Vec<usize>,
    kw: f64,
    /// The load of the cells that have a priority, weighted by it.
    worth: f64,
}

/// The share of the switch `own`, which is open between the dark cell `start` and a live one.
pub fn share(picture: &mut Picture<'_>, start: usize, own: usize, patience: Patience) -> Option<Share> {
    let mut unclaimed = island(picture, start, patience)?;
    let is_tie = |way: &Way| {
        let detail = &picture.details[way.edge];
        let is_free =
            !picture.closed[way.edge] && picture.live[way.far] && detail.hold.is_none() && !detail.stuck;
        (way.edge == own || is_free && patience < Patience::Alone) && picture.reaches_source(way.far)
    };
    let ties: Vec<(usize, Way)> = unclaimed
        .iter()
        .flat_map(|&cell| ways(picture.domain, cell).filter(is_tie).map(move |way| (cell, way)))
        .collect();
    loop {
        let regions = ties.iter().filter_map(|&(near, tie)| grow(picture, &unclaimed, near, tie));
        let best = regions.max_by_key(|region| {
            let edge = &picture.domain.edges[region.tie.edge];
            let hops = picture.path_up(region.tie.far).count();
            let [worth, kw] = [region.worth, region.kw].map(|kw| kw.round() as i64);
            (worth, kw, region.cells.len(), edge.normal == Position::Closed, Reverse((hops, edge.key)))
        })?;
        if best.tie.edge == own {
            let boundary = best.cells.iter().flat_map(|&cell| ways(picture.domain, cell));
            // A switch that the view shows open may have closed since, so the poll finds out for itself.
            let cuts = boundary.filter(|way| picture.closed[way.edge] && !best.cells.contains(&way.far));
            return Some(Share {
                kw: best.kw,
                cuts: cuts.map(|way| picture.domain.edges[way.edge].key).collect(),
            });
        }
        picture.add_load(best.tie.far, best.kw);
        unclaimed.retain(|cell| !best.cells.contains(cell));
    }
}

/// The sound cells that are joined to `start`. None if they are held dark, or the view doesn't yet explain why they are dark.
fn island(picture: &Picture<'_>, start: usize, patience: Patience) -> Option<Vec<usize>> {
    let joined = picture.reach(start, |from, way| {
        picture.closed[way.edge] && picture.is_section(from) && picture.standings[from] != Standing::Lost
    });
    let has = |standing| joined.iter().any(|&cell| picture.standings[cell] == standing);
    let leaves_domain = joined.iter().any(|&cell| picture.domain.cells[cell].kind == CellKind::Outside);
    let is_unexplained = picture.live[start]
        || has(Standing::Suspect) && patience == Patience::Fresh
        || leaves_domain && !has(Standing::Lost) && !has(Standing::Apart);
    if is_unexplained || joined.iter().any(|&cell| picture.is_held_dark(cell)) {
        return None;
    }
    let is_usable = |cell: usize| {
        picture.is_section(cell) && picture.standings[cell] == Standing::Sound && !picture.is_stuck_shut(cell)
    };
    is_usable(start).then(|| picture.reach(start, |_, way| picture.closed[way.edge] && is_usable(way.far)))
}

/// Takes cells outward from the tie, the highest priority first and then the nearest, as long as any fits.
fn grow(picture: &Picture<'_>, unclaimed: &[usize], near: usize, tie: Way) -> Option<Region> {
    let priority = |cell: usize| match picture.domain.cells[cell].kind {
        CellKind::Section { priority, .. } => priority,
        _ => 0,
    };
    let limit_kw = picture.details[tie.edge].limit_kw.unwrap_or(f64::INFINITY);
    let spare_kw =
        picture.path_up(tie.far).chain([tie.edge]).map(|edge| picture.room_kw(edge)).fold(limit_kw, f64::min);
    let mut region = Region { tie, cells: Vec::new(), kw: 0.0, worth: 0.0 };
    // For each cell taken, and each on offer: the one that feeds it, and the room left in the switch between them.
    let mut feeds: Vec<(Option<usize>, f64)> = Vec::new();
    let mut offers = Vec::from_iter(unclaimed.contains(&near).then_some((near, None, spare_kw)));
    while let Some(best) = (0..offers.len()).min_by_key(|&offer| Reverse(priority(offers[offer].0))) {
        let (cell, above, room_kw) = offers.remove(best);
        let kw = load_kw(&picture.domain.cells[cell]);
        let path: Vec<usize> = std::iter::successors(above, |&taken: &usize| feeds[taken].0).collect();
        if path.iter().map(|&taken| feeds[taken].1).fold(room_kw, f64::min) + ROUNDING_KW < kw {
            continue;
        }
        path.iter().for_each(|&taken| feeds[taken].1 -= kw);
        let onward = ways(picture.domain, cell).filter(|way| {
            picture.closed[way.edge] && unclaimed.contains(&way.far) && !region.cells.contains(&way.far)
        });
        offers.extend(onward.map(|way| (way.far, Some(feeds.len()), picture.room_kw(way.edge))));
        feeds.push((above, room_kw - kw));
        region.cells.push(cell);
        region.kw += kw;
        region.worth += kw * f64::from(priority(cell));
    }
    (!region.cells.is_empty()).then_some(region)
}

//! A switch that leaves the grid leaves its tags and its hold with the others round its sections. An orphan is a section
//! that loses them all, as when a feeder gets new ids or several switches in a row are taken out. So is one beside a
//! switch whose id has gone to another place, since its neighbours take that for the same switch.

use crate::operator::Contact;
use larkspur_grid::Grid;
use std::collections::{BTreeMap, BTreeSet};

/// The switches round each section, by its name at the last provisioning.
type Boundaries<'a> = BTreeMap<&'a str, Vec<&'a Contact>>;

/// The sections of `grid` that may hold an orphan's line. `old` are the switches of the last provisioning.
pub fn heirs(old: &[Contact], grid: &Grid) -> BTreeSet<String> {
    let mut boundaries = Boundaries::new();
    for switch in old {
        sections_of(switch).for_each(|section| boundaries.entry(section).or_default().push(switch));
    }
    let has_moved = |switch: &Contact| has_moved(switch, &boundaries, grid);
    let leaves = |switch: &Contact| grid.switch_index(&switch.id).is_none() || has_moved(switch);
    let is_orphan = |section: &str| {
        let round = &boundaries[section];
        round.iter().all(|switch| leaves(switch)) || round.iter().any(|switch| has_moved(switch))
    };
    let orphans = boundaries.keys().copied().filter(|section| is_orphan(section));
    let (mut heirs, unnamed): (BTreeSet<&str>, BTreeSet<&str>) =
        orphans.partition(|section| grid.section_index(section).is_some());

    // One whose name is gone has a new name, or has joined a section beyond switches that leave.
    if !unnamed.is_empty() {
        let names = grid.sections().iter().map(|section| section.id.as_str());
        heirs.extend(names.filter(|name| !boundaries.contains_key(name)));
    }
    // The section that a spur hung from keeps the deposit of the spur's only switch.
    let is_witnessed = |spur: &str| match boundaries[spur][..] {
        [only] => sections_of(only).any(|section| !is_orphan(section)),
        _ => false,
    };
    let mut to_visit = Vec::from_iter(unnamed.into_iter().filter(|section| !is_witnessed(section)));
    let mut joined = BTreeSet::new();
    while let Some(section) = to_visit.pop() {
        let gone = boundaries[section].iter().filter(|switch| leaves(switch));
        to_visit.extend(gone.flat_map(|switch| sections_of(switch)).filter(|&beyond| joined.insert(beyond)));
    }
    heirs.into_iter().chain(joined).map(str::to_owned).collect()
}

/// Its id has left a section that is still there, for another that was there before. A split or a merger does only one of those.
fn has_moved(old: &Contact, boundaries: &Boundaries, grid: &Grid) -> bool {
    let Some(switch) = grid.switch_index(&old.id) else { return false };
    let ends = &grid.switches()[switch].ends;
    let has_left = |end: &String| !ends.contains(end) && grid.section_index(end).is_some();
    let has_joined = |end: &String| !old.sections.contains(end) && boundaries.contains_key(end.as_str());
    old.sections.iter().any(has_left) && ends.iter().any(has_joined)
}

/// Its ends, but for a source.
fn sections_of(switch: &Contact) -> impl Iterator<Item = &str> {
    switch.sections.iter().filter(|&end| !switch.sources.contains(end)).map(String::as_str)
}

//! A switch that leaves the grid leaves its tags and its hold with the others round its sections. An orphan is a section
//! that loses them all, as when a feeder gets new ids or several switches in a row are taken out. So is one beside a
//! switch whose id has gone to another place, since its neighbours take that for the same switch.
//!
//! Manual switches can also take one part of a section away from all those switches, though none of them leaves.

use larkspur_grid::{End, Grid, Position, Switch};
use larkspur_operator::{Contact, Roster};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

/// Where a switch was at an earlier provisioning.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    id: String,
    address: SocketAddr,
    sections: [String; 2],
    sources: [String; 2],
    /// For each of `sections`, the other parts that manual switches had joined to it.
    #[serde(default)]
    parts: [Vec<String>; 2],
    /// The manual switches in and beside those sections.
    #[serde(default)]
    manuals: Vec<Manual>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Manual {
    id: String,
    ends: [String; 2],
    is_open: bool,
}

fn manuals(grid: &Grid) -> impl Iterator<Item = Manual> {
    let all = grid.file().switches.iter().filter(|switch| switch.manual);
    all.map(|it| Manual { id: it.id.clone(), ends: it.ends.clone(), is_open: it.normal == Position::Open })
}

/// The sections that line may have passed to, if it has left one that `is_named`, itself or by a switch round it.
pub fn across_open_points(grid: &Grid, is_named: impl Fn(&str) -> bool) -> Vec<String> {
    let is_origin = |section: usize| {
        let round = grid.members(End::Section(section)).iter().map(|&member| &grid.switches()[member].id);
        round.chain([&grid.sections()[section].id]).any(|id| is_named(id))
    };
    let open_points = manuals(grid).filter(|switch| switch.is_open);
    let sides =
        open_points.filter_map(|it| grid.section_holding(&it.ends[0]).zip(grid.section_holding(&it.ends[1])));
    let crossings =
        sides.flat_map(|(a, b)| [(a, b), (b, a)]).filter(|&(from, to)| from != to && is_origin(from));
    crossings.map(|(_, to)| grid.sections()[to].id.clone()).collect()
}

impl Place {
    /// Releases that kept no grid had no manual switches.
    pub fn all(roster: &Roster, grid: Option<&Grid>) -> Vec<Self> {
        let mut joined = BTreeMap::<&str, Vec<String>>::new();
        for (part, section) in grid.into_iter().flat_map(parts).filter(|(part, section)| part != section) {
            joined.entry(section).or_default().push(part.to_owned());
        }
        let mut beside = BTreeMap::<&str, Vec<Manual>>::new();
        if let Some(grid) = grid {
            for switch in manuals(grid) {
                for section in BTreeSet::from_iter(switch.ends.iter().filter_map(|end| holding(grid, end))) {
                    beside.entry(section).or_default().push(switch.clone());
                }
            }
        }
        let place = |contact: &Contact| {
            let Contact { id, address, sections, sources, .. } = contact.clone();
            let parts = sections.each_ref().map(|it| joined.get(it.as_str()).cloned().unwrap_or_default());
            // The first switch round a section keeps them for all.
            let manuals = sections.iter().filter_map(|it| beside.remove(it.as_str())).flatten().collect();
            Self { id, address, sections, sources, parts, manuals }
        };
        roster.contacts().iter().map(place).collect()
    }
}

/// The switches round each section, by its name then.
type Boundaries<'a> = BTreeMap<&'a str, Vec<&'a Place>>;

/// The sections of `grid` that may hold an orphan's line. `old` are the switches of an earlier provisioning, and
/// `addresses` are in the order of the grid's switches.
pub fn heirs(old: &[Place], grid: &Grid, addresses: &[SocketAddr]) -> BTreeSet<String> {
    let mut boundaries = Boundaries::new();
    for switch in old {
        sections_of(switch).for_each(|section| boundaries.entry(section).or_default().push(switch));
    }
    let handovers = handovers(old, grid, addresses);
    let renumbered = BTreeSet::from_iter(handovers.iter().flat_map(|(old, new)| [&old.id, &new.id]));
    let has_moved = |switch: &Place| {
        let is_renumbered = renumbered.contains(&switch.id) && grid.switch_index(&switch.id).is_some();
        is_renumbered || has_moved(switch, &boundaries, grid)
    };
    let leaves = |switch: &Place| grid.switch_index(&switch.id).is_none() || has_moved(switch);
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
    // The sections' names may have moved with the ids, and an old id at a new pole inherits nothing.
    let at_those_poles = grid.switches().iter().filter(|switch| renumbered.contains(&switch.id));
    let beside_poles = at_those_poles.flat_map(|switch| &switch.ends).map(String::as_str);
    let adopters = adopters(old, &boundaries, grid);
    heirs.into_iter().chain(joined).chain(beside_poles).chain(adopters).map(str::to_owned).collect()
}

/// Each section of the grid's file, with the section that the controllers take it to be part of.
fn parts(grid: &Grid) -> impl Iterator<Item = (&str, &str)> {
    grid.file()
        .sections
        .iter()
        .map(|part| (part.id.as_str(), holding(grid, &part.id).expect("it is in the file")))
}

fn holding<'g>(grid: &'g Grid, part: &str) -> Option<&'g str> {
    Some(&grid.sections()[grid.section_holding(part)?].id)
}

/// The sections to which manual switches have given a part that none of their members can tell of.
fn adopters<'g>(old: &[Place], boundaries: &Boundaries, grid: &'g Grid) -> Vec<&'g str> {
    let mut was_in = BTreeMap::new();
    for (section, parts) in old.iter().flat_map(|switch| switch.sections.iter().zip(&switch.parts)) {
        was_in.extend(parts.iter().chain([section]).map(|part| (part.as_str(), section.as_str())));
    }
    let both_grids = was_in.iter().map(|(&part, &section)| (part, section)).chain(parts(grid));
    let merged = BTreeSet::from_iter(both_grids.filter(|(part, section)| part != section).map(|it| it.1));
    let real = grid.built().map_or(grid, |built| &built.grid);
    // A member faces a part of its old section. One that is new to the fleet inherits from the line that it cuts.
    let faces = |section: &str, before: &str| {
        let end = End::Section(grid.section_index(section).expect("it is the grid's"));
        let was_member =
            |member: usize| boundaries[before].iter().any(|old| old.id == grid.switches()[member].id);
        let is_new = |member: usize| old.iter().all(|old| old.id != grid.switches()[member].id);
        let in_common = grid.members(end).iter().filter(|&&member| was_member(member)).count();
        let is_same_spur = grid.members(end).len() == 1 && boundaries[before].len() == 1;
        grid.members(end).iter().any(|&member| {
            let switch = real.switch_index(&grid.switches()[member].id).expect("the file has every switch");
            let side = grid.side_at(member, end);
            match [side, side.other()].map(|side| was_in.get(real.switches()[switch].ends[side].as_str())) {
                [Some(&near), _] => near == before && (was_member(member) || is_new(member)),
                // The part has a new name, so the old section may be the one on the member's other side.
                [None, Some(&far)] => was_member(member) && far != before,
                [None, None] => was_member(member) && (in_common > 1 || is_same_spur),
            }
        })
    };
    // The section that a spur hung from keeps the deposit of the spur's only switch.
    let keeps_deposit = |section: &str, before: &str| match boundaries[before][..] {
        [only] => grid.switch_index(&only.id).is_none() && sections_of(only).any(|it| faces(section, it)),
        _ => false,
    };
    let lacks_witness = |section: &str, before: &str| {
        boundaries.contains_key(before) && !faces(section, before) && !keeps_deposit(section, before)
    };
    let is_untold = |section: &str, before: &str| {
        (merged.contains(before) || merged.contains(section)) && lacks_witness(section, before)
    };
    let names_gone = was_in.iter().filter(|(part, _)| grid.section_holding(part).is_none());
    let losers = BTreeSet::from_iter(names_gone.map(|(_, &section)| section));
    let bordered = parts_beside(old, grid);
    // Line passes between sections only at a manual switch that has come, gone or moved.
    let (were, are) =
        (Vec::from_iter(old.iter().flat_map(|it| it.manuals.clone())), Vec::from_iter(manuals(grid)));
    let had_controllers = BTreeSet::from_iter(old.iter().map(|switch| &switch.id));
    let come = changed(&are, &were).filter(|switch| !had_controllers.contains(&switch.id));
    let cut_off = BTreeSet::from_iter(come.flat_map(|switch| &switch.ends).map(String::as_str));
    let gone = Vec::from_iter(changed(&were, &are).filter(|it| grid.switch_index(&it.id).is_none()));
    let beside_gone = BTreeSet::from_iter(gone.iter().flat_map(|switch| &switch.ends));
    let gone = BTreeSet::from_iter(gone.iter().map(|switch| &switch.id));
    // A piece takes a switch with it, which need not be the open one. With a new name alone, all its switches stay.
    let may_be_deleted = |part: &String, open_point: &Manual| {
        let mut members = was_in.get(part.as_str()).and_then(|it| boundaries.get(it)).into_iter().flatten();
        let ends = real.switch_index(&open_point.id).map(|it| &real.switches()[it].ends);
        holding(grid, part).is_none()
            && (beside_gone.contains(part)
                || members.any(|old| real.switch_index(&old.id).is_none())
                || ends.into_iter().flatten().all(|end| was_in.contains_key(end.as_str())))
    };
    let mut crossings = Vec::new();
    for open_point @ Manual { id, ends: [a, b], .. } in were.iter().filter(|it| it.is_open) {
        let both_ways = [(a, b), (b, a)].into_iter();
        crossings.extend(both_ways.filter(|(part, _)| gone.contains(id) || may_be_deleted(part, open_point)));
    }
    let mut renamed_absorbers = Vec::new();
    for (part, across) in crossings.iter().filter(|(_, across)| holding(grid, across).is_none()) {
        let [Some(from), Some(to)] = [part, across].map(|it| boundaries.get(was_in.get(it.as_str())?)) else {
            continue;
        };
        let has_witness = |&section: &usize| {
            let mut members = grid.members(End::Section(section)).iter();
            members.any(|&member| from.iter().any(|old| old.id == grid.switches()[member].id))
        };
        let sections = to.iter().flat_map(|old| renamed_ends(old, grid)).filter(|it| !has_witness(it));
        renamed_absorbers.extend(sections.map(|section| grid.sections()[section].id.as_str()));
    }
    let absorbers = crossings.into_iter().filter_map(|(part, across)| {
        let before = was_in.get(part.as_str()).filter(|_| holding(grid, part).is_none())?;
        holding(grid, across).filter(|section| lacks_witness(section, before))
    });
    let adopts = |&(part, section): &(&str, &str)| match was_in.get(part) {
        Some(before) => is_untold(section, before),
        // With a new name, and no old controller beside it, it may have been cut off, or be any part whose name has gone.
        None => {
            !bordered.contains(part)
                && (cut_off.contains(part) || losers.iter().any(|before| is_untold(section, before)))
        }
    };
    parts(grid).filter(adopts).map(|(_, section)| section).chain(absorbers).chain(renamed_absorbers).collect()
}

/// The sections beside that switch whose names are new to it.
fn renamed_ends(old: &Place, grid: &Grid) -> impl Iterator<Item = usize> {
    let ends = grid.switch_index(&old.id).into_iter().flat_map(|switch| grid.ends(switch));
    ends.filter_map(|end| end.section()).filter(|&it| !old.sections.contains(&grid.sections()[it].id))
}

/// Those of `these` that `others` lack, or have in another position.
fn changed<'a>(these: &'a [Manual], others: &'a [Manual]) -> impl Iterator<Item = &'a Manual> {
    let others = BTreeSet::from_iter(others.iter().map(|it| (&it.id, it.is_open)));
    these.iter().filter(move |it| !others.contains(&(&it.id, it.is_open)))
}

/// The parts at the ends of those `old` switches that still have their controllers.
fn parts_beside<'g>(old: &[Place], grid: &'g Grid) -> BTreeSet<&'g str> {
    let old_ids = BTreeSet::from_iter(old.iter().map(|switch| &switch.id));
    let staying = grid.file().switches.iter().filter(|it| !it.manual && old_ids.contains(&it.id));
    staying.flat_map(|switch| &switch.ends).map(String::as_str).collect()
}

/// An address stands for a pole. These are the poles whose id has changed, where the old id is still in use or the new one was before.
fn handovers<'a>(old: &'a [Place], grid: &'a Grid, addresses: &[SocketAddr]) -> Vec<(&'a Place, &'a Switch)> {
    let now_at = BTreeMap::from_iter(addresses.iter().zip(grid.switches()));
    let old_ids = BTreeSet::from_iter(old.iter().map(|switch| &switch.id));
    let poles = old.iter().filter_map(|old| Some((old, *now_at.get(&old.address)?)));
    let is_reused =
        |old: &Place, new: &Switch| grid.switch_index(&old.id).is_some() || old_ids.contains(&new.id);
    poles.filter(|(old, new)| old.id != new.id && is_reused(old, new)).collect()
}

/// Its id has left a section that is still there, for another that was there before. A split or a merger does only one of those.
fn has_moved(old: &Place, boundaries: &Boundaries, grid: &Grid) -> bool {
    let Some(switch) = grid.switch_index(&old.id) else { return false };
    let ends = &grid.switches()[switch].ends;
    let has_left = |end: &String| !ends.contains(end) && grid.section_index(end).is_some();
    let has_joined = |end: &String| !old.sections.contains(end) && boundaries.contains_key(end.as_str());
    old.sections.iter().any(has_left) && ends.iter().any(has_joined)
}

/// Its ends, but for a source.
fn sections_of(switch: &Place) -> impl Iterator<Item = &str> {
    switch.sections.iter().filter(|&end| !switch.sources.contains(end)).map(String::as_str)
}

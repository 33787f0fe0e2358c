//! A section whose switches or pieces change gets a tag, since a crew may be on any line that has come into it.
//! Nothing works out whether it needs one.

use larkspur_files::folder::{Folder, Links};
use larkspur_grid::{CellKind, Grid, Position, Side};
use larkspur_operator::{Contact, Roster};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

/// The ids of the sections that get a tag with this revision.
#[derive(Clone, Default)]
pub struct Changed {
    pub sections: BTreeSet<String>,
    /// Those of them that may hold line which none of their members has sensed, and so a fault that none knows of.
    pub with_strange_line: BTreeSet<String>,
}

/// All that a grid says of which line a section is.
#[derive(Default, PartialEq, Eq)]
struct Extent<'a> {
    members: BTreeSet<&'a str>,
    /// Each manual switch in it or beside it, with the pieces at its near and far ends, and whether it is open.
    /// The far piece counts, since one that is deleted may have been written into this section.
    joints: BTreeSet<(&'a str, [&'a str; 2], bool)>,
}

/// By the id of the section. Releases that kept no grid had no manual switches.
fn extents<'a>(
    switches: impl Iterator<Item = (&'a String, &'a [String; 2])>,
    grid: Option<&'a Grid>,
) -> BTreeMap<&'a str, Extent<'a>> {
    let mut extents = BTreeMap::<&str, Extent>::new();
    for (id, ends) in switches {
        for end in ends {
            extents.entry(end).or_default().members.insert(id);
        }
    }
    let Some(grid) = grid else { return extents };
    for switch in grid.file().switches.iter().filter(|switch| switch.manual) {
        let [a, b] = switch.ends.each_ref().map(String::as_str);
        for [near, far] in [[a, b], [b, a]] {
            let Some(section) = grid.section_holding(near) else { continue };
            let extent = extents.entry(&grid.sections()[section].id).or_default();
            extent.joints.insert((&switch.id, [near, far], switch.normal == Position::Open));
        }
    }
    extents
}

/// The ids that may stand for another pole than they did. A controller knows only the line beside its own.
fn moved_ids<'a>(
    roster: &'a Roster,
    grid: &'a Grid,
    addresses: &[SocketAddr],
    existed: impl Fn(&str) -> bool,
) -> BTreeSet<&'a str> {
    let old_ids = BTreeMap::from_iter(roster.contacts().iter().map(|it| (it.address, it.id.as_str())));
    let mut moved = BTreeSet::new();
    for (switch, address) in grid.switches().iter().zip(addresses) {
        if let Some(&old_id) = old_ids.get(address).filter(|id| **id != switch.id) {
            moved.extend([old_id, &switch.id]);
        }
        let Some(old) = roster.find(&switch.id) else { continue };
        // A split or a merger does only one of these.
        let has_left =
            old.sections.iter().any(|it| !switch.ends.contains(it) && grid.section_index(it).is_some());
        let has_joined = switch.ends.iter().any(|it| !old.sections.contains(it) && existed(it));
        if has_left && has_joined {
            moved.insert(&switch.id);
        }
    }
    moved
}

impl Changed {
    /// Compares the last provisioning with `grid`. `addresses` are in the order of its switches.
    pub fn between(roster: &Roster, last: Option<&Grid>, grid: &Grid, addresses: &[SocketAddr]) -> Changed {
        let old = extents(roster.contacts().iter().map(|it| (&it.id, &it.sections)), last);
        let new = extents(grid.switches().iter().map(|it| (&it.id, &it.ends)), Some(grid));
        let moved = moved_ids(roster, grid, addresses, |section| old.contains_key(section));
        let had_joints = |section: &String| old.get(section.as_str()).is_some_and(|it| !it.joints.is_empty());

        let mut changed = Changed::default();
        for section in grid.sections() {
            let extent = &new[section.id.as_str()];
            if old.get(section.id.as_str()) == Some(extent) && extent.members.is_disjoint(&moved) {
                continue;
            }
            changed.sections.insert(section.id.clone());
            let stayed = Vec::from_iter(extent.members.difference(&moved).filter_map(|id| roster.find(id)));
            let has_joints =
                !extent.joints.is_empty() || stayed.iter().flat_map(|it| &it.sections).any(had_joints);
            if has_joints || stayed.is_empty() {
                changed.with_strange_line.insert(section.id.clone());
            }
        }
        changed
    }

    pub fn add(&mut self, other: &Changed) {
        self.sections.extend(other.sections.iter().cloned());
        self.with_strange_line.extend(other.with_strange_line.iter().cloned());
    }

    /// Has a folder ask for these tags. Those of `earlier` stay in it, since the field may not have them yet.
    pub(super) fn date(&self, folder: &mut Folder, earlier: Option<(&Links, &Contact)>, revision: u64) {
        let Folder { slice, links } = folder;
        let cells = slice.edge().ends.map(|cell| &slice.domain.cells[usize::from(cell)]);
        for side in
            Side::BOTH.into_iter().filter(|&side| matches!(cells[side].kind, CellKind::Section { .. }))
        {
            let id = &cells[side].id;
            if let Some((earlier, contact)) = earlier {
                // A bypass gives the section beyond it a new name, and no tag.
                let name = if contact.sections.contains(id) { id } else { &contact.sections[side] };
                let carried = |dates: &BTreeMap<String, u64>| Some((id.clone(), *dates.get(name)?));
                links.tagged_at.extend(carried(&earlier.tagged_at));
                links.adopted_at.extend(carried(&earlier.adopted_at));
            }
            if self.sections.contains(id) {
                links.tagged_at.insert(id.clone(), revision);
            }
            if self.with_strange_line.contains(id) {
                links.adopted_at.insert(id.clone(), revision);
            }
            if links.tagged_at.contains_key(id) || earlier.is_some_and(|(it, _)| it.first_tags.contains(id)) {
                links.first_tags.push(id.clone());
            }
        }
    }
}

//! A switch that leaves the grid leaves its tags and its hold with a neighbour. An orphan is one whose neighbours all
//! leave with it, as when a whole feeder gets new ids.

use crate::operator::Contact;
use larkspur_grid::Grid;
use std::collections::BTreeSet;

pub struct Orphans {
    /// The sections beside them, by their old names.
    sections: BTreeSet<String>,
    /// One of those names is gone, so its line may be behind any other.
    has_lost_name: bool,
}

impl Orphans {
    /// `old` are the switches of the last provisioning.
    pub fn of(old: &[Contact], grid: &Grid) -> Self {
        let stays = |switch: &&Contact| grid.switch_index(&switch.id).is_some();
        let watched: BTreeSet<&String> = old.iter().filter(stays).flat_map(sections_of).collect();
        let is_orphan = |switch: &&Contact| sections_of(switch).all(|section| !watched.contains(section));
        let sections: BTreeSet<String> =
            old.iter().filter(is_orphan).flat_map(sections_of).cloned().collect();
        let has_lost_name = sections.iter().any(|section| grid.section_index(section).is_none());
        Self { sections, has_lost_name }
    }

    pub fn may_have_guarded(&self, section: &str) -> bool {
        self.has_lost_name || self.sections.contains(section)
    }
}

/// Its ends, but for a source.
fn sections_of(switch: &Contact) -> impl Iterator<Item = &String> {
    switch.sections.iter().filter(|&end| !switch.sources.contains(end))
}

//! Which switches are open and which sources are off, and so whom a move cuts off or brings back.

use larkspur_grid::{End, Grid, Position};
use std::collections::HashSet;

#[derive(Default)]
pub struct Layout {
    off_normal: HashSet<usize>,
    sources_off: HashSet<usize>,
}

/// Sections that closed switches join.
struct Island {
    sections: Vec<usize>,
    is_fed: bool,
}

impl Layout {
    /// Returns the sections that lose supply if it opens, or get it if it closes.
    pub fn move_switch(&mut self, grid: &Grid, switch: usize, to: Position) -> Vec<usize> {
        if (to == Position::Closed) == grid.is_normally_closed(switch) {
            self.off_normal.remove(&switch);
        } else {
            self.off_normal.insert(switch);
        }
        match grid.ends(switch).map(|end| self.island(grid, end, switch)) {
            [fed, other] | [other, fed] if fed.is_fed && !other.is_fed => other.sections,
            _ => Vec::new(),
        }
    }

    /// Returns the sections that it supplies when it is on.
    pub fn set_source(&mut self, grid: &Grid, source: usize, off: bool) -> Vec<usize> {
        if off {
            self.sources_off.insert(source);
        } else {
            self.sources_off.remove(&source);
        }
        self.supplied_by(grid, source)
    }

    pub fn dark_sections(&self, grid: &Grid) -> Vec<usize> {
        let sources = (0..grid.sources().len()).filter(|source| !self.sources_off.contains(source));
        let live: HashSet<usize> = sources.flat_map(|source| self.supplied_by(grid, source)).collect();
        (0..grid.sections().len()).filter(|section| !live.contains(section)).collect()
    }

    pub fn is_fed(&self, grid: &Grid, section: usize) -> bool {
        self.island(grid, End::Section(section), usize::MAX).is_fed
    }

    pub fn is_closed(&self, grid: &Grid, switch: usize) -> bool {
        grid.is_normally_closed(switch) != self.off_normal.contains(&switch)
    }

    fn supplied_by(&self, grid: &Grid, source: usize) -> Vec<usize> {
        let source = End::Source(source);
        let closed = grid.members(source).iter().filter(|&&breaker| self.is_closed(grid, breaker));
        closed
            .flat_map(|&breaker| self.island(grid, grid.across(breaker, source), breaker).sections)
            .collect()
    }

    /// The island at `start`, as if switch `without` were open.
    fn island(&self, grid: &Grid, start: End, without: usize) -> Island {
        let mut island = Island { sections: Vec::new(), is_fed: false };
        let (mut pending, mut seen) = (vec![start], HashSet::from([start]));
        while let Some(end) = pending.pop() {
            match end {
                End::Source(source) => island.is_fed |= !self.sources_off.contains(&source),
                End::Section(section) => {
                    island.sections.push(section);
                    let closed = grid
                        .members(end)
                        .iter()
                        .filter(|&&switch| switch != without && self.is_closed(grid, switch));
                    pending.extend(
                        closed.map(|&switch| grid.across(switch, end)).filter(|&next| seen.insert(next)),
                    );
                }
            }
        }
        island.sections.sort_unstable();
        island
    }
}

//! Where to draw each source and section.

use crate::{End, Grid};
use std::collections::VecDeque;
use std::f64::consts::TAU;

type Point = [f64; 2];

/// A place for everything, in the file's units if it gives any, and otherwise about one unit for each switch.
#[derive(Clone, Debug, PartialEq)]
pub struct Layout {
    pub sources: Vec<Point>,
    pub sections: Vec<Point>,
}

impl Layout {
    pub fn at(&self, end: End) -> Point {
        match end {
            End::Source(source) => self.sources[source],
            End::Section(section) => self.sections[section],
        }
    }

    fn place(&mut self, end: End, point: Point) {
        match end {
            End::Source(source) => self.sources[source] = point,
            End::Section(section) => self.sections[section] = point,
        }
    }
}

impl Grid {
    /// The file's `x` and `y` where it has both. The rest is drawn as a radial tree round each source.
    pub fn layout(&self) -> Layout {
        let automatic = radial_layout(self);
        let mut layout = automatic.clone();
        let given = |end: End| match end {
            End::Source(index) => Some([self.sources()[index].x?, self.sources()[index].y?]),
            End::Section(index) => Some([self.sections()[index].x?, self.sections()[index].y?]),
        };
        let mut placed = rustc_hash::FxHashSet::default();
        let mut queue = VecDeque::new();
        for (end, point) in self.file.all_ends().filter_map(|end| Some((end, given(end)?))) {
            layout.place(end, point);
            placed.insert(end);
            queue.push_back(end);
        }
        // What has no place of its own keeps its automatic direction from a neighbour that has one.
        let step = self.typical_length(given);
        while let Some(from) = queue.pop_front() {
            for to in self.members(from).iter().map(|&switch| self.across(switch, from)) {
                if placed.insert(to) {
                    let (a, b, origin) = (automatic.at(from), automatic.at(to), layout.at(from));
                    layout.place(to, polar(origin, step, (b[1] - a[1]).atan2(b[0] - a[0])));
                    queue.push_back(to);
                }
            }
        }
        layout
    }

    fn typical_length(&self, given: impl Fn(End) -> Option<Point>) -> f64 {
        let length = |switch: usize| {
            let [a, b] = self.ends(switch).map(&given);
            Some((a?[0] - b?[0]).hypot(a?[1] - b?[1])).filter(|&length| length > 0.0)
        };
        let mut lengths: Vec<f64> = (0..self.switches().len()).filter_map(length).collect();
        lengths.sort_unstable_by(f64::total_cmp);
        lengths.get(lengths.len() / 2).copied().unwrap_or(1.0)
    }
}

fn polar(origin: Point, radius: f64, angle: f64) -> Point {
    [origin[0] + radius * angle.cos(), origin[1] + radius * angle.sin()]
}

/// Draws each source's trees round the origin, then sets the discs out in rows.
fn radial_layout(grid: &Grid) -> Layout {
    let mut layout = Layout {
        sources: vec![[0.0; 2]; grid.sources().len()],
        sections: vec![[0.0; 2]; grid.sections().len()],
    };
    let mut feeders_at = vec![Vec::new(); grid.sources().len()];
    let order = feeders_by_ties(grid);
    order.iter().for_each(|&feeder| feeders_at[grid.feeders()[feeder].source].push(feeder));
    let radii: Vec<f64> =
        feeders_at.iter().map(|feeders| draw_disc(grid, feeders, &mut layout.sections)).collect();

    let mut rank = vec![0; order.len()];
    order.iter().enumerate().for_each(|(place, &feeder)| rank[feeder] = place);
    let mut sources: Vec<usize> = (0..radii.len()).collect();
    sources.sort_by_key(|&source| feeders_at[source].first().map(|&feeder| rank[feeder]));
    let row_width = 1.5 * radii.iter().map(|radius| (2.0 * radius).powi(2)).sum::<f64>().sqrt();
    let (mut x, mut y, mut row_height) = (0.0, 0.0, 0.0_f64);
    for source in sources {
        let radius = radii[source];
        if x + 2.0 * radius > row_width {
            (x, y, row_height) = (0.0, y + row_height, 0.0);
        }
        let centre = [x + radius, y + radius];
        layout.sources[source] = centre;
        for &section in feeders_at[source].iter().flat_map(|&feeder| &grid.feeders()[feeder].sections) {
            let [dx, dy] = layout.sections[section];
            layout.sections[section] = [centre[0] + dx, centre[1] + dy];
        }
        x += 2.0 * radius;
        row_height = row_height.max(2.0 * radius);
    }
    layout
}

/// A depth-first order, which puts tied feeders side by side and so keeps ties short.
fn feeders_by_ties(grid: &Grid) -> Vec<usize> {
    let mut seen = vec![false; grid.feeders().len()];
    let mut stack: Vec<usize> = (0..seen.len()).rev().collect();
    let mut order = Vec::with_capacity(seen.len());
    while let Some(feeder) = stack.pop() {
        if !std::mem::replace(&mut seen[feeder], true) {
            order.push(feeder);
            stack.extend(grid.feeders()[feeder].tied.iter().rev());
        }
    }
    order
}

/// Gives each leaf an equal wedge, and each section the middle of its leaves' wedges. Returns the radius.
fn draw_disc(grid: &Grid, feeders: &[usize], places: &mut [Point]) -> f64 {
    let leaves: Vec<Vec<f64>> = feeders.iter().map(|&feeder| leaves_below(grid, feeder)).collect();
    let total: f64 = leaves.iter().filter_map(|below| below.first()).sum();
    let wedge = TAU / total.max(6.0);
    let hub = total / 20.0;
    let (mut feeder_start, mut radius) = (0.0, 1.0_f64);
    for (&feeder, leaves) in feeders.iter().zip(&leaves) {
        // For each branch: its distance from the source, and where its next child's wedge starts.
        let mut drawn: Vec<(f64, f64)> = Vec::with_capacity(leaves.len());
        for (branch, &leaves) in grid.normal_flow(feeder).branches.iter().zip(leaves) {
            let (distance, next_start) = match branch.parent {
                Some(parent) => (drawn[parent].0 + 1.0, &mut drawn[parent].1),
                None => (hub + 1.0, &mut feeder_start),
            };
            let start = std::mem::replace(next_start, *next_start + leaves);
            places[branch.section] = polar([0.0; 2], distance, (start + leaves / 2.0) * wedge);
            drawn.push((distance, start));
            radius = radius.max(distance + 1.0);
        }
    }
    radius
}

fn leaves_below(grid: &Grid, feeder: usize) -> Vec<f64> {
    let branches = &grid.normal_flow(feeder).branches;
    let mut leaves = vec![0.0_f64; branches.len()];
    for (index, branch) in branches.iter().enumerate().rev() {
        leaves[index] = leaves[index].max(1.0);
        if let Some(parent) = branch.parent {
            leaves[parent] += leaves[index];
        }
    }
    leaves
}

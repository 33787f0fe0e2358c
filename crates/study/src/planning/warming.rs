//! Load that came back cold makes room for more as it warms up. Nothing moves in the meantime, so a study simulates only
//! the start of each long wait, and adds the rest to the times.

use larkspur_check::Darkened;
use larkspur_grid::Grid;

/// The same grid, with no section that takes longer than this to warm up. None if it has none such.
pub(super) fn hastened(grid: &Grid, most_ms: f64) -> Option<Grid> {
    let warmings = (0..grid.sections().len()).filter_map(|section| Some(grid.cold_load(section)?.for_ms));
    let wait_ms = warmings.reduce(f64::max).filter(|&ms| ms > most_ms)?;
    let mut file = grid.file().clone();
    let colds = file.sections.iter_mut().map(|section| &mut section.cold_load).chain([&mut file.cold_load]);
    for cold in colds.flatten() {
        cold.for_ms = cold.for_ms.min(most_ms);
        // Load goes cold in the same wait as it really would.
        cold.after_ms = (cold.after_ms / wait_ms).floor() * most_ms + (cold.after_ms % wait_ms).min(most_ms);
    }
    Some(Grid::new(file).expect("a quicker warming doesn't make a grid invalid"))
}

/// The longest that a section of this feeder takes to warm up, if it came back by then. None if none can have been cold.
pub(super) fn longest_ms(grid: &Grid, feeder: usize, back_by_ms: f64) -> Option<f64> {
    let colds = grid.feeders()[feeder].sections.iter().filter_map(|&section| grid.cold_load(section));
    colds.filter(|cold| cold.after_ms < back_by_ms).map(|cold| cold.for_ms).reduce(f64::max)
}

/// A section that came back `simulated_ms` or more after another waited for that one, which really takes `skipped_ms` more.
pub(super) fn add_skipped(sections: &mut [Darkened], simulated_ms: f64, skipped_ms: f64) {
    let mut times = Vec::from_iter(sections.iter_mut().filter_map(|section| section.back_ms.as_mut()));
    times.sort_by(|a, b| a.total_cmp(b));
    let (mut step_began_ms, mut added_ms) = (None, 0.0);
    for ms in times {
        if *ms >= *step_began_ms.get_or_insert(*ms) + simulated_ms {
            (step_began_ms, added_ms) = (Some(*ms), added_ms + skipped_ms);
        }
        *ms += added_ms;
    }
}

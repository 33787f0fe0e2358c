//! Solar on a utility's sections, and the sun that shines on it.

use crate::dice::Dice;
use larkspur_grid::{Grid, GridFile};
use larkspur_scenario::{Action, Event};
use rand::Rng;

/// Most inverters stop at once, and a few take all the time that they are allowed.
const ISLAND_MS: [f64; 7] = [0.0, 0.0, 0.0, 160.0, 160.0, 500.0, 2000.0];

/// None gives more than its section's load, so the normal layout fits as it did.
pub(crate) fn add(file: &mut GridFile, share: f64, dice: &mut Dice) {
    for section in &mut file.sections {
        if dice.random_bool(share) {
            section.der_kw = (section.load_kw * dice.random_range(0.2..1.0)).floor();
        }
    }
}

/// All of the grid's generation gives its most from the start.
pub(crate) fn shine(grid: &Grid) -> impl Iterator<Item = Event> {
    let generating = grid.sections().iter().enumerate().filter(|(_, it)| it.der_kw > 0.0);
    generating
        .zip(ISLAND_MS.into_iter().cycle())
        .map(|((section, it), island_ms)| Event::at(0.0, Action::Solar { section, kw: it.der_kw, island_ms }))
}

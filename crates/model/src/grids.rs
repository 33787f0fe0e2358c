//! The grids that are checked.

use crate::arena::Arena;
use crate::fingerprint;
use larkspur_generate::small_grid;
use larkspur_grid::{Grid, Kind};
use std::sync::Arc;

macro_rules! grids {
    ($($name:literal),*) => { [$(($name, include_str!(concat!("../grids/", $name, ".json")))),*] };
}

const BUILT_IN: [(&str, &str); 14] = grids![
    "one-tie",
    "junction",
    "two-ties",
    "ring",
    "parallel",
    "recloser",
    "three-islands",
    "one-of-three",
    "chain",
    "small-source",
    "weak-lines",
    "long-backup",
    "thin-backup",
    "exports"
];

/// The ids choose each section's first member, the order of ends breaks ties, and the timings order the moves.
const VARIANTS: u64 = 16;
/// Beyond this, the events of one walk seldom meet.
const MOST_RANDOM_SWITCHES: usize = 12;

/// A grid for each seed: the variants of one grid in turn, or else random ones.
pub struct Grids {
    pub name: String,
    variants: Vec<Arc<Arena>>,
    recloses: bool,
}

impl Grids {
    pub const RANDOM: &str = "random";

    pub fn built_in() -> impl Iterator<Item = &'static str> {
        BUILT_IN.into_iter().map(|(name, _)| name)
    }

    /// [`Grids::RANDOM`], a built-in grid, or else the grid file at this path.
    pub fn named(name: &str, recloses: bool) -> Result<Grids, String> {
        let mut grids = Grids { name: name.to_owned(), variants: Vec::new(), recloses };
        if name != Grids::RANDOM {
            let built_in = BUILT_IN.iter().find(|(known, _)| *known == name);
            let grid = built_in.map_or_else(|| Grid::load(name), |(_, text)| Grid::from_json(text));
            let grid = grid.map_err(|error| error.to_string())?;
            let variants = (0..VARIANTS).map(|variant| vary(&grid, variant, recloses));
            grids.variants =
                variants.collect::<Result<_, _>>().map_err(|error| format!("{name}: {error}"))?;
        }
        Ok(grids)
    }

    pub(crate) fn arena(&self, seed: u64) -> Arc<Arena> {
        if !self.variants.is_empty() {
            return self.variants[(seed % VARIANTS) as usize].clone();
        }
        let mut draws = (0..u64::MAX).map(|draw| small_grid(fingerprint(&(seed, draw))));
        let grid = draws.find(|grid| grid.switches().len() <= MOST_RANDOM_SWITCHES);
        vary(&grid.expect("half of them are that small"), seed % VARIANTS, self.recloses)
            .expect("it is small")
    }
}

/// Variant 0 is the grid as it is written. Some of the others have late flags, generation, or protection that recloses.
fn vary(grid: &Grid, variant: u64, recloses: bool) -> Result<Arc<Arena>, String> {
    let mut file = grid.file().clone();
    for switch in file.switches.iter_mut().filter(|_| variant > 0) {
        switch.id = format!("{}#{variant}", switch.id);
        let pick = |what: &str, ways: u64| (fingerprint(&(&switch.id, what)) % ways) as usize;
        if pick("ends", 2) == 1 && !switch.one_way && switch.ratio == 1.0 {
            switch.ends.reverse();
        }
        switch.operate_ms = [switch.operate_ms, Some(30.0), Some(150.0)][pick("speed", 3)];
        if variant % 4 == 3 {
            switch.flag_ms = [0.0, 50.0, 300.0][pick("flags", 3)];
        }
        if recloses && variant >= VARIANTS * 3 / 4 && switch.kind != Kind::Switch {
            switch.reclose_ms = [300.0, 1000.0][..pick("recloses", 3)].to_vec();
        }
    }
    if variant % 4 == 1 {
        let mut generating = file.clone();
        generating.sections.iter_mut().for_each(|section| section.der_kw = 1.0);
        // A limit of 0 kW leaves no room for any export.
        if Grid::new(generating.clone()).is_ok() {
            file = generating;
        }
    }
    Arena::new(Grid::new(file).map_err(|error| error.to_string())?).map(Arc::new)
}

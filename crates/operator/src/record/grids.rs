//! The grids that a period was run on.

use super::Period;
use crate::{Error, GRID_FILE, Roster};
use jiff::Timestamp;
use larkspur_files::{InFile, PastGrid, Revisions};
use larkspur_grid::Grid;
use std::path::Path;

/// Oldest first, each with the time from which it holds. There is at least one.
pub struct Grids(Vec<(Timestamp, Grid)>);

/// The part of a period that one grid stood for.
pub(super) struct Era<'a> {
    pub grid: &'a Grid,
    pub period: Period,
    /// When its switches or sections were changed, if they have been.
    pub rewired_at: Option<Timestamp>,
}

impl Grids {
    /// Those that `directory` has from the start of this period on. It is what [`Roster::read`] takes.
    pub fn read(directory: &Path, period: Period) -> Result<Grids, Error> {
        let past = PastGrid::all(directory)?;
        if past.is_empty() {
            let path = directory.join(GRID_FILE);
            let grid = Roster::read_grid(directory)?;
            let written = path.metadata().and_then(|it| it.modified()).in_file(&path)?;
            let has_changed = Revisions::read(directory)?.newest > 0;
            let since = if has_changed { Timestamp::try_from(written).ok() } else { None };
            return Ok(Grids(vec![(since.unwrap_or(Timestamp::MIN), grid)]));
        }
        let since = |it: &PastGrid| Timestamp::from_millisecond(it.since_ms as i64).unwrap_or(Timestamp::MAX);
        let first = past.iter().rposition(|it| since(it) <= period.from).unwrap_or(0);
        let grids = past[first..].iter().map(|it| Ok((since(it), it.load()?)));
        grids.collect::<Result<_, Error>>().map(Grids)
    }

    #[cfg(test)]
    pub(super) fn of(grids: Vec<(Timestamp, Grid)>) -> Grids {
        Grids(grids)
    }

    /// No grid from before this is on record.
    pub(super) fn known_from(&self) -> Timestamp {
        self.0[0].0
    }

    /// The oldest also stands for the time before it, so they cover the whole period.
    pub(super) fn eras(&self, period: Period) -> Vec<Era<'_>> {
        let mut eras = Vec::new();
        for (place, (_, grid)) in self.0.iter().enumerate() {
            let later = &self.0[place + 1..];
            let from = eras.last().map_or(period.from, |last: &Era| last.period.to);
            let to = later.first().map_or(period.to, |(next, _)| period.to.min(*next));
            if from < to {
                let rewired_at = later.iter().find(|(_, other)| !has_same_wiring(grid, other)).map(|it| it.0);
                eras.push(Era { grid, period: Period { from, to }, rewired_at });
            }
        }
        eras
    }
}

fn has_same_wiring(one: &Grid, other: &Grid) -> bool {
    let [one, other] = [one, other].map(|grid| grid.switches().iter().map(|it| (&it.id, &it.ends)));
    one.eq(other)
}

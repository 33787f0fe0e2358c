//! Reads utilities' network models.
//!
//! Each format's reader gives one common network of buses and branches. One merge then finds the substations,
//! and joins what lies between switches into sections.

mod demand;
mod error;
mod merge;
mod network;
mod options;
mod read;
mod report;

pub use error::{Error, Place};
pub use options::{Options, RatingRule};
pub use report::{Note, Report, Totals};

use larkspur_grid::Grid;
use std::path::PathBuf;

/// Turns a model, given as its files or their folder, into a valid grid and an account of how.
pub fn import(model: &[PathBuf], options: &Options) -> Result<(Grid, Report), Error> {
    let mut report = Report::default();
    let network = read::model(model, &mut report)?;
    report.list_unread();
    let grid = merge::into_grid(network, options, &mut report)?;
    Ok((grid, report))
}

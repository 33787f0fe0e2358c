//! The fault-by-fault planning study, its business case and the benchmark. The checker judges every run.

pub mod bench;
mod contender;
pub mod planning;
pub mod reach;
mod sheet;
mod switchgear;
mod table;
mod trial;
pub mod worth;

pub use contender::Contender;
pub use switchgear::{OneSided, Switchgear};

use indicatif::{ProgressBar, ProgressStyle};
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Input(#[from] larkspur_grid::InputError),
    #[error("{run}: {cause}")]
    Sim { run: String, cause: larkspur_lab::SimError },
    #[error("cannot write {}: {cause}", path.display())]
    Write { path: PathBuf, cause: std::io::Error },
    #[error("`{command}` failed: {cause}")]
    Command { command: String, cause: String },
}

fn write(path: &Path, contents: impl AsRef<[u8]>) -> Result<(), Error> {
    let folder = path.parent().unwrap_or(Path::new(""));
    let written = std::fs::create_dir_all(folder).and_then(|()| std::fs::write(path, contents));
    written.map_err(|cause| Error::Write { path: path.to_owned(), cause })
}

/// Drawn only when standard error is a terminal.
fn progress(what: &'static str, steps: usize) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{msg} {wide_bar} {pos}/{len}, {eta} left").expect("a valid template");
    ProgressBar::new(steps as u64)
        .with_style(style)
        .with_message(what)
        .with_finish(indicatif::ProgressFinish::AndClear)
}

//! The administrator's work on a fleet: provisioning, keys and pushes. None of it runs on a controller.

mod fleet;
pub mod keys;
pub mod provision;
pub mod push;

pub use fleet::Fleet;

use larkspur_files::file_error;
use larkspur_grid::InputError;
use std::fmt::Display;
use std::path::Path;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Input(#[from] InputError),
    #[error("{0}")]
    Invalid(String),
}

impl Error {
    fn file(path: &Path, cause: impl Display) -> Self {
        file_error(path, cause).into()
    }
}

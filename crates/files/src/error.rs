use larkspur_grid::InputError;
use std::fmt::Display;
use std::path::Path;

pub fn file_error(path: &Path, cause: impl Display) -> InputError {
    InputError::new("", cause.to_string()).in_file(path)
}

pub trait InFile<T> {
    /// Names the file that a failure is about.
    fn in_file(self, path: &Path) -> Result<T, InputError>;
}

impl<T, E: Display> InFile<T> for Result<T, E> {
    fn in_file(self, path: &Path) -> Result<T, InputError> {
        self.map_err(|cause| file_error(path, cause))
    }
}

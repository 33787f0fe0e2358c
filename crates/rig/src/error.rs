use std::fmt::Display;

/// Why a run could not be made, as a sentence for the user.
#[derive(Clone, Debug, thiserror::Error, miette::Diagnostic)]
#[error("{0}")]
pub struct Error(pub(crate) String);

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;

impl From<larkspur_admin::Error> for Error {
    fn from(cause: larkspur_admin::Error) -> Self {
        Error(cause.to_string())
    }
}

impl From<larkspur_node::Error> for Error {
    fn from(cause: larkspur_node::Error) -> Self {
        Error(cause.to_string())
    }
}

impl From<larkspur_operator::Error> for Error {
    fn from(cause: larkspur_operator::Error) -> Self {
        Error(cause.to_string())
    }
}

impl From<larkspur_grid::InputError> for Error {
    fn from(cause: larkspur_grid::InputError) -> Self {
        Error(cause.to_string())
    }
}

pub(crate) trait Context<T> {
    /// Puts the file, address or step that failed before the cause.
    fn about(self, subject: impl Display) -> Result<T>;
}

impl<T, E: Display> Context<T> for Result<T, E> {
    fn about(self, subject: impl Display) -> Result<T> {
        self.map_err(|cause| Error(format!("{subject}: {cause}")))
    }
}

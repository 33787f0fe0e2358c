use larkspur_grid::InputError;

/// What stops the driver. A lost relay does not.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Input(#[from] InputError),
    #[error(transparent)]
    Port(#[from] larkspur_port::Error),
    #[error("can't set up its sockets: {0}")]
    Socket(std::io::Error),
}

/// What ends a connection to the relay.
#[derive(Debug)]
pub enum Failure {
    /// A new connection may do better.
    Lost(String),
    /// The relay's log can't be followed on from the last entry that was read. It is taken up anew.
    Gap(String),
    /// The controller has started from a folder that says something else of this switch.
    Reprovisioned,
    Fatal(Error),
}

impl<E: Into<Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Failure::Fatal(error.into())
    }
}

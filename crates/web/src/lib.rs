//! What people see of a run: the live page, the report and the account in plain words.
//!
//! The console hears the controllers, and the rest only reads a trace. The pages' own sources are under `pages/`.

mod account;
mod chart;
pub mod demo;
mod live;
mod page;
mod report;
mod sequence;
mod story;
mod words;

pub use live::{ConsoleSettings, FleetConsole, LivePage, Strike, ask_for_password, set_password};
pub use report::{CSV_FILE, REPORT_FILE, ReportWriter};

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot write {}: {cause}", path.display())]
    Write { path: PathBuf, cause: io::Error },
    #[error("cannot serve the live page at {address}: {cause}")]
    Serve { address: SocketAddr, cause: io::Error },
    #[error(
        "{0} is not a loopback address, so the console needs TLS and a login: give --certificate, --key and --users"
    )]
    Unprotected(SocketAddr),
    #[error("{}: {cause}", path.display())]
    Unusable { path: PathBuf, cause: String },
    #[error(transparent)]
    Fleet(#[from] larkspur_operator::Error),
}

impl Error {
    fn unusable(path: &Path, cause: impl ToString) -> Error {
        Error::Unusable { path: path.to_owned(), cause: cause.to_string() }
    }
}

//! What people see of a run: the live page, the report and the account in plain words.
//!
//! All of it only reads the trace. The pages' own sources are under `pages/`.

mod account;
mod chart;
pub mod demo;
mod live;
mod page;
mod report;
mod sequence;
mod story;
mod words;

pub use live::{LivePage, Strike};
pub use report::{CSV_FILE, REPORT_FILE, ReportWriter};

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot write {}: {cause}", path.display())]
    Write { path: PathBuf, cause: io::Error },
    #[error("cannot serve the live page at {address}: {cause}")]
    Serve { address: SocketAddr, cause: io::Error },
}

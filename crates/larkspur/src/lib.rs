//! The commands that the programs `larkspur` and `larkspur-driver` offer.

pub mod commands;
mod output;

use std::process::ExitCode;

/// Tells a command's error, and gives the program's exit status once every notice is out.
pub fn finish(outcome: miette::Result<ExitCode>) -> ExitCode {
    let status = outcome.unwrap_or_else(|error| {
        larkspur_files::notice!("{error:?}");
        ExitCode::from(2)
    });
    larkspur_files::notice::flush();
    status
}

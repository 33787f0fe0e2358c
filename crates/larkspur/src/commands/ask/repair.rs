//! What an operator is told before a repair report is sent.

use miette::{IntoDiagnostic, ensure};
use std::fs::File;
use std::io::{IsTerminal, Write, stdin};
use std::os::fd::AsFd;

/// At a terminal it waits for a yes, unless one was given.
pub fn warn(section: &str, agreed: bool) -> miette::Result<()> {
    let warning = format!(
        "Once sent, this report can put {section:?} back in service within a second. Everyone must be clear of it. \
         On advise only, it also takes an `approve`."
    );
    if agreed || !stdin().is_terminal() {
        eprintln!("{warning}");
        return Ok(());
    }
    // The question goes to the terminal that will answer it, wherever the output has been sent.
    let mut terminal = File::from(stdin().as_fd().try_clone_to_owned().into_diagnostic()?);
    write!(terminal, "{warning}\nSend it? [y/N] ").into_diagnostic()?;
    let mut answer = String::new();
    stdin().read_line(&mut answer).into_diagnostic()?;
    ensure!(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()), "nothing was sent");
    Ok(())
}

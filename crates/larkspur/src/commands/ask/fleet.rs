//! The questions about a whole fleet.

use crate::output::{print, print_if_read, text_or_json};
use larkspur_operator::fleet::Monitor;
use miette::IntoDiagnostic;
use std::path::Path;
use std::process::ExitCode;

pub fn status(dir: &Path, json: bool) -> miette::Result<ExitCode> {
    print(text_or_json(&Monitor::open(dir).into_diagnostic()?.report(), json)).map(|()| ExitCode::SUCCESS)
}

pub fn tags(dir: &Path, json: bool) -> miette::Result<ExitCode> {
    print(text_or_json(&Monitor::open(dir).into_diagnostic()?.tags(), json)).map(|()| ExitCode::SUCCESS)
}

/// It ends when its reader has gone.
pub fn watch(dir: &Path, json: bool) -> miette::Result<ExitCode> {
    let mut monitor = Monitor::open(dir).into_diagnostic()?;
    loop {
        monitor.follow_provisioning().into_diagnostic()?;
        for event in monitor.look().events {
            let line =
                if json { serde_json::to_string(&event).into_diagnostic()? } else { event.to_string() };
            if !print_if_read(format_args!("{line}\n"))? {
                return Ok(ExitCode::SUCCESS);
            }
        }
    }
}

//! How every command prints, and writes the files that it is asked for.

use miette::{IntoDiagnostic, WrapErr};
use serde::Serialize;
use std::fmt::Display;
use std::io::{ErrorKind, Write};
use std::path::Path;

/// Prints the text as it is. A reader that has seen enough, such as `head`, costs neither work nor the exit status.
pub fn print(text: impl Display) -> miette::Result<()> {
    print_if_read(text).map(drop)
}

/// False if the reader had gone before the end.
pub fn print_if_read(text: impl Display) -> miette::Result<bool> {
    match write!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(false),
        outcome => outcome.map(|()| true).into_diagnostic().wrap_err("cannot write to standard output"),
    }
}

pub fn print_line(text: impl Display) -> miette::Result<()> {
    print(format_args!("{text}\n"))
}

pub fn text_or_json(report: &(impl Display + Serialize), json: bool) -> String {
    if json { format!("{:#}\n", serde_json::json!(report)) } else { report.to_string() }
}

pub fn make_folder(folder: &Path) -> miette::Result<()> {
    let made = std::fs::create_dir_all(folder).into_diagnostic();
    made.wrap_err_with(|| format!("cannot make the folder {}", folder.display()))
}

/// Makes its folder too.
pub fn write_file(path: &Path, text: &str) -> miette::Result<()> {
    make_folder(path.parent().unwrap_or(Path::new("")))?;
    std::fs::write(path, text).into_diagnostic().wrap_err_with(|| format!("cannot write {}", path.display()))
}

/// Refuses an `--out` that names one of the command's own inputs.
pub fn spare(input: &Path, noun: &str, out: &Path) -> miette::Result<()> {
    let is_same = input.canonicalize().is_ok_and(|input| out.canonicalize().is_ok_and(|out| out == input));
    miette::ensure!(!is_same, "{}: --out would overwrite the {noun}", out.display());
    Ok(())
}

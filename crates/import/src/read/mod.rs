//! One reader for each format.

mod cim;
mod files;
mod matpower;
mod opendss;
mod pandapower;
mod tables;

use crate::network::Network;
use crate::{Error, Place, Report};
use files::Allowance;
use std::path::{Path, PathBuf};

const FORMATS: &str = "MATPOWER (.m), pandapower (.json), OpenDSS (.dss), CIM (.xml) or tables (.csv)";

#[derive(Clone, Copy, PartialEq)]
enum Format {
    Matpower,
    Pandapower,
    OpenDss,
    Cim,
    Tables,
}

fn format_of(path: &Path) -> Option<Format> {
    match path.extension()?.to_ascii_lowercase().to_str()? {
        "m" => Some(Format::Matpower),
        "json" => Some(Format::Pandapower),
        "dss" => Some(Format::OpenDss),
        "xml" | "rdf" => Some(Format::Cim),
        "csv" | "tsv" | "txt" => Some(Format::Tables),
        _ => None,
    }
}

pub fn model(paths: &[PathBuf], report: &mut Report) -> Result<Network, Error> {
    for path in paths {
        std::fs::metadata(path)
            .map_err(|error| Place::file(path).error(format!("can't be read: {error}")))?;
    }
    let files = match paths {
        [folder] if folder.is_dir() => files_in(folder, report)?,
        _ => paths.to_vec(),
    };
    let Some(first) = files.first() else {
        let folder = paths.first().map_or(Path::new("."), PathBuf::as_path);
        return Err(Place::file(folder)
            .error("there are no CIM files or tables in this folder: name the model's file"));
    };
    let format = format_of(first).ok_or_else(|| Place::file(first).error(format!("expected {FORMATS}")))?;
    let comes_in_parts = matches!(format, Format::Cim | Format::Tables);
    if let Some(other) = files[1..].iter().find(|file| !comes_in_parts || format_of(file) != Some(format)) {
        let cause =
            format!("this can't be read together with {}: name the model's main file", first.display());
        return Err(Place::file(other).error(cause));
    }
    // A model takes up to 70 times its size in memory, and the terser its format the more.
    match format {
        Format::Matpower => matpower::read(first, &mut Allowance::mib(8), report),
        Format::Pandapower => pandapower::read(first, &mut Allowance::mib(128), report),
        Format::OpenDss => opendss::read(first, &mut Allowance::mib(32), report),
        Format::Cim => cim::read(&files, &mut Allowance::mib(128), report),
        Format::Tables => tables::read(&files, &mut Allowance::mib(tables::MOST_MIB), report),
    }
}

/// A folder's model files. It may hold a grid from an earlier import, and notes.
fn files_in(folder: &Path, report: &mut Report) -> Result<Vec<PathBuf>, Error> {
    let entries = std::fs::read_dir(folder).map_err(|error| Place::file(folder).error(error))?;
    let mut paths: Vec<PathBuf> = entries.flatten().map(|entry| entry.path()).collect();
    paths.sort();
    let is_read = |path: &PathBuf| match format_of(path) {
        None | Some(Format::Pandapower) => false,
        Some(_) if path.extension().is_some_and(|it| it.eq_ignore_ascii_case("txt")) => {
            tables::is_table(path)
        }
        Some(_) => true,
    };
    let (files, others): (Vec<_>, Vec<_>) = paths.into_iter().partition(is_read);
    for other in others {
        report.leave_out("What else is in the folder:").items.push(other.display().to_string());
    }
    Ok(files)
}

fn lines(text: &str) -> impl Iterator<Item = &str> {
    text.lines().flat_map(|line| line.split('\r'))
}

/// Whether a list of words, set apart by white space, has this one.
fn lists(words: &str, word: &str) -> bool {
    words.split_whitespace().any(|listed| listed == word)
}

fn stem(path: &Path) -> String {
    path.file_stem().unwrap_or_default().to_string_lossy().into_owned()
}

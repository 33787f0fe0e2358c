//! One reader for each format.

mod cim;
mod matpower;
mod opendss;
mod pandapower;
mod tables;

use crate::network::Network;
use crate::{Error, Place, Report};
use std::path::{Path, PathBuf};

const MAX_FILE_MIB: u64 = 512;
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
        [folder] if folder.is_dir() => files_in(folder)?,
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
    match format {
        Format::Matpower => matpower::read(first, report),
        Format::Pandapower => pandapower::read(first, report),
        Format::OpenDss => opendss::read(first, report),
        Format::Cim => cim::read(&files, report),
        Format::Tables => tables::read(&files, report),
    }
}

/// A folder's model files. It may hold a grid from an earlier import, and notes.
fn files_in(folder: &Path) -> Result<Vec<PathBuf>, Error> {
    let entries = std::fs::read_dir(folder).map_err(|error| Place::file(folder).error(error))?;
    let is_aside = |path: &Path| {
        path.extension()
            .is_some_and(|ending| ["json", "txt"].iter().any(|it| ending.eq_ignore_ascii_case(it)))
    };
    let paths = entries.flatten().map(|entry| entry.path());
    let mut files: Vec<_> = paths.filter(|path| format_of(path).is_some() && !is_aside(path)).collect();
    files.sort();
    Ok(files)
}

fn bytes(path: &Path) -> std::io::Result<Vec<u8>> {
    let metadata = std::fs::metadata(path)?;
    if !metadata.is_file() || metadata.len() > MAX_FILE_MIB << 20 {
        return Err(std::io::Error::other(format!("expected a file of at most {MAX_FILE_MIB} MiB")));
    }
    std::fs::read(path)
}

/// Bytes that aren't text become U+FFFD, since old scripts have Latin-1 in their comments.
fn decode(bytes: &[u8]) -> String {
    encoding_rs::UTF_8.decode(bytes).0.trim_end_matches('\u{1a}').into()
}

fn text(path: &Path) -> Result<String, Error> {
    bytes(path).map(|bytes| decode(&bytes)).map_err(|error| Place::file(path).error(error))
}

fn lines(text: &str) -> impl Iterator<Item = &str> {
    text.lines().flat_map(|line| line.split('\r'))
}

fn stem(path: &Path) -> String {
    path.file_stem().unwrap_or_default().to_string_lossy().into_owned()
}

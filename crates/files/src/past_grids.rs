//! Every grid that a fleet has been provisioned from, with its date, so that a record can be read by the grid of its day.

use crate::{InFile, Readers, make_private_folder, replace};
use larkspur_grid::{Grid, InputError};
use std::path::{Path, PathBuf};

const FOLDER: &str = "grids";
const ENDING: &str = ".grid.json";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PastGrid {
    /// The fleet's revision when it was provisioned. It follows from the grid of the revision before.
    pub revision: u64,
    /// When it was provisioned, in milliseconds since 1970. It came into force then, or later.
    pub since_ms: u64,
    path: PathBuf,
}

impl PastGrid {
    /// Oldest first, from a fleet's directory or a key's. Nothing is known of the time before the first.
    pub fn all(directory: &Path) -> Result<Vec<PastGrid>, InputError> {
        let folder = directory.join(FOLDER);
        if !folder.try_exists().in_file(&folder)? {
            return Ok(Vec::new());
        }
        let mut all = Vec::new();
        for entry in folder.read_dir().in_file(&folder)? {
            all.extend(Self::at(entry.in_file(&folder)?.path()));
        }
        all.sort();
        Ok(all)
    }

    fn at(path: PathBuf) -> Option<PastGrid> {
        let (revision, since_ms) = path.file_name()?.to_str()?.strip_suffix(ENDING)?.split_once('-')?;
        Some(PastGrid { revision: revision.parse().ok()?, since_ms: since_ms.parse().ok()?, path })
    }

    pub fn load(&self) -> Result<Grid, InputError> {
        Grid::load(&self.path)
    }

    /// Adds a grid to the fleet's, unless it is the latest already.
    pub fn keep(fleet: &Path, grid: &Grid, revision: u64, since_ms: u64) -> Result<(), InputError> {
        let text = grid.file().to_json();
        let is_latest = |past: &PastGrid| std::fs::read(&past.path).is_ok_and(|kept| kept == text.as_bytes());
        if Self::all(fleet)?.last().is_some_and(is_latest) {
            return Ok(());
        }
        let folder = fleet.join(FOLDER);
        make_private_folder(&folder)?;
        replace(&folder.join(format!("{revision}-{since_ms}{ENDING}")), text.as_bytes(), Readers::Owner)
    }

    /// Gives a key's folder each of the fleet's grids. They never change, so they are linked where that is possible.
    pub fn share(fleet: &Path, key: &Path) -> Result<(), InputError> {
        let folder = key.join(FOLDER);
        make_private_folder(&folder)?;
        for PastGrid { path, .. } in Self::all(fleet)? {
            let copy = folder.join(path.file_name().expect("it was listed by its name"));
            if !copy.exists() && std::fs::hard_link(&path, &copy).is_err() {
                replace(&copy, &std::fs::read(&path).in_file(&path)?, Readers::Owner)?;
            }
        }
        Ok(())
    }
}

//! The folder that a run writes in. One run at a time has it, and replaces only what an earlier run made.

use crate::cluster::{ADDRESS_FILE, KEY_FILE};
use crate::error::{Context, Error, Result};
use crate::host::{FLEET, RUN_FILE};
use crate::lab::TRACE_FILE;
use larkspur_operator::ROSTER_FILE;
use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

/// Lies beside a lab's roster, which nothing else tells from a provisioned fleet's.
pub(crate) const ROSTER_MARK: &str = "operator.lab";

/// What a run leaves, and words that each such file has near its start.
const RESULTS: [(&str, &str); 5] = [
    (TRACE_FILE, r#""ev":"#),
    ("report.html", "<title>Larkspur"),
    ("events.csv", "time_ms,event,subject,"),
    ("harness.json", r#""controllers":"#),
    ("revisions.json", r#""newest":"#),
];
const HEAD_BYTES: u64 = 4096;

/// Makes the folder, and keeps other runs out of it for as long as the file is open.
pub fn claim(directory: &Path) -> Result<File> {
    let locked =
        fs::create_dir_all(directory).and_then(|()| File::open(directory)).about(directory.display())?;
    locked.try_lock().map_err(|_| "another run is using it").about(directory.display())?;
    Ok(locked)
}

/// Refuses a folder in which a run's results would replace somebody's own files.
pub fn check_results(directory: &Path) -> Result<()> {
    for (name, words) in RESULTS {
        let (path, mut head) = (directory.join(name), Vec::new());
        if path.is_file() {
            File::open(&path)
                .and_then(|file| file.take(HEAD_BYTES).read_to_end(&mut head))
                .about(path.display())?;
        }
        if !head.is_empty() && !String::from_utf8_lossy(&head).contains(words) {
            return Err(not_ours(&path));
        }
    }
    Ok(())
}

/// The same for what a lab keeps there while it runs, and one that was killed leaves behind.
pub(crate) fn check_working_files(directory: &Path) -> Result<()> {
    let has = |name: &str| directory.join(name).exists();
    let is_left_by_lab = has(ROSTER_MARK) || directory.join(FLEET).join(RUN_FILE).exists();
    for (name, is_ours) in [(ROSTER_FILE, is_left_by_lab), (KEY_FILE, has(ADDRESS_FILE))] {
        if has(name) && !is_ours {
            return Err(not_ours(&directory.join(name)));
        }
    }
    Ok(())
}

/// Refuses a folder whose place for the controllers' folders is somebody's own.
pub(crate) fn check_controllers(directory: &Path) -> Result<()> {
    let fleet = directory.join(FLEET);
    if !fleet.join(RUN_FILE).is_file()
        && fs::read_dir(&fleet).is_ok_and(|mut entries| entries.next().is_some())
    {
        return Err(Error(format!("{}: it holds files that no run made; move it away", fleet.display())));
    }
    Ok(())
}

fn not_ours(path: &Path) -> Error {
    Error(format!("{}: no run made it, and this one would replace it; choose another folder", path.display()))
}

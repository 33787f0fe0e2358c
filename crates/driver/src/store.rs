//! The latches on disk. No command is counted, and no move is sent, before its effect is here.

use crate::latches::Latches;
use crate::sight::Bookmark;
use larkspur_files::{Readers, make_private_folder, replace};
use larkspur_grid::{InputError, json};
use larkspur_switchgear::{DOSSIER_BYTES, Dossier};
use serde::{Deserialize, Serialize};
use std::fmt::Display;
use std::fs::{File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const FORMAT: u32 = 4;
const MAX_MIB: u64 = 1;
const FILE: &str = "latches.json";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Saved {
    format: u32,
    switch: String,
    latches: Latches,
    #[serde(default, with = "hex")]
    dossier: Vec<u8>,
    /// A release that can't read it starts with a gap, and loses nothing else.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    bookmark: Option<serde_json::Value>,
}

pub struct Store {
    /// Its lock keeps a second driver out.
    _folder: File,
    path: PathBuf,
    saved: Saved,
}

impl Store {
    pub fn create(folder: &Path, switch: &str) -> Result<(), InputError> {
        make_private_folder(folder)?;
        check_owner(folder, user())?;
        let (_folder, path) = (lock(folder)?, folder.join(FILE));
        if path.exists() {
            return Err(error(&path, "this switch is commissioned already"));
        }
        let latches = Latches::commissioned(larkspur_files::random::number() as u32);
        write(
            &path,
            &Saved { format: FORMAT, switch: switch.into(), latches, dossier: Vec::new(), bookmark: None },
        )
    }

    pub fn open(folder: &Path, switch: &str) -> Result<Store, InputError> {
        let path = folder.join(FILE);
        if !path.exists() {
            let cause = "is missing. If it was lost, so were this switch's hold and tags: set them again after \
                         the driver's `commission`";
            return Err(error(&path, cause));
        }
        check_owner(&path, user())?;
        let (folder, mut saved) = (lock(folder)?, json::read::<Saved>(&path, MAX_MIB)?);
        if saved.format == 1 {
            saved.latches.upgrade();
        }
        // What a later format adds has a default.
        if (1..FORMAT).contains(&saved.format) {
            (saved.format, saved.dossier) = (FORMAT, saved.latches.take_former_words().bytes.to_vec());
        }
        if saved.format != FORMAT {
            return Err(error(
                &path,
                format!("is in format {}, and this program reads up to format {FORMAT}", saved.format),
            ));
        } else if saved.switch != switch {
            return Err(error(&path, format!("holds the latches of {:?}, not of {switch:?}", saved.switch)));
        } else if saved.dossier.len() > DOSSIER_BYTES {
            return Err(error(&path, format!("has a dossier of over {DOSSIER_BYTES} bytes")));
        }
        Ok(Store { _folder: folder, path, saved })
    }

    /// It takes no lock.
    pub fn is_of(folder: &Path, switch: &str) -> Result<bool, InputError> {
        let path = folder.join(FILE);
        if !path.exists() {
            return Ok(false);
        }
        check_owner(&path, user())?;
        Ok(json::read::<Saved>(&path, MAX_MIB)?.switch == switch)
    }

    pub fn latches(&self) -> Latches {
        self.saved.latches
    }

    pub fn dossier(&self) -> Dossier {
        Dossier { edition: self.saved.latches.edition, bytes: self.saved.dossier.as_slice().into() }
    }

    pub fn bookmark(&self) -> Option<Bookmark> {
        Bookmark::deserialize(self.saved.bookmark.as_ref()?).ok()
    }

    pub fn save(
        &mut self,
        latches: Latches,
        dossier: &Dossier,
        bookmark: Option<Bookmark>,
    ) -> Result<(), InputError> {
        assert_eq!(latches.edition, dossier.edition, "the latches name their dossier");
        (self.saved.latches, self.saved.dossier) = (latches, dossier.bytes.to_vec());
        self.saved.bookmark = bookmark.map(|it| serde_json::to_value(it).expect("plain data always encodes"));
        self.save_again()
    }

    pub fn save_again(&self) -> Result<(), InputError> {
        write(&self.path, &self.saved)
    }
}

fn user() -> u32 {
    rustix::process::geteuid().as_raw()
}

/// What another user writes here, as root can, would shut the owner's driver out.
fn check_owner(path: &Path, user: u32) -> Result<(), InputError> {
    let owner = path.metadata().map_err(|cause| error(path, cause))?.uid();
    if owner != user {
        return Err(error(
            path,
            format!("belongs to user {owner}, so give this command as that user, with `sudo -u`"),
        ));
    }
    Ok(())
}

fn lock(folder: &Path) -> Result<File, InputError> {
    let file = File::open(folder).map_err(|cause| error(folder, cause))?;
    file.try_lock().map_err(|cause| match cause {
        TryLockError::WouldBlock => error(folder, "another driver is using it"),
        TryLockError::Error(cause) => error(folder, cause),
    })?;
    Ok(file)
}

fn write(path: &Path, saved: &Saved) -> Result<(), InputError> {
    replace(path, &serde_json::to_vec_pretty(saved).expect("plain data always encodes"), Readers::Owner)
}

fn error(path: &Path, cause: impl Display) -> InputError {
    InputError::new("", cause.to_string()).in_file(path)
}

#[cfg(test)]
mod tests {
    use super::*;
    use larkspur_grid::Position;
    use larkspur_switchgear::{Automation, Contacts, Flag, HoldCause};

    const WRITTEN_BY_0_4_0: &str = include_str!("../tests/latches-0.4.0.json");

    fn open_and_save(text: &str) -> Latches {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join(FILE), text).unwrap();
        let mut store = Store::open(folder.path(), "N1").unwrap();
        let mut latches = store.latches();
        latches.watermark += 2;
        store.save(latches, &store.dossier(), None).unwrap();
        drop(store);
        assert_eq!(Store::open(folder.path(), "N1").unwrap().latches(), latches);
        latches
    }

    #[test]
    fn a_store_is_only_for_its_own_switch_and_its_own_user() {
        let folder = tempfile::tempdir().unwrap();
        assert!(!Store::is_of(folder.path(), "N1").unwrap());
        Store::create(folder.path(), "N1").unwrap();
        assert!(Store::is_of(folder.path(), "N1").unwrap() && !Store::is_of(folder.path(), "N2").unwrap());
        let path = folder.path().join(FILE);
        assert!(check_owner(&path, user() + 1).unwrap_err().to_string().contains("sudo -u"));
        // Only root can give a file away.
        if std::os::unix::fs::chown(&path, Some(user() + 1), None).is_ok() {
            assert!(Store::open(folder.path(), "N1").is_err() && Store::is_of(folder.path(), "N1").is_err());
        }
    }

    #[test]
    fn new_stores_of_one_switch_do_not_count_from_the_same_place() {
        let counts = [(); 4].map(|()| {
            let folder = tempfile::tempdir().unwrap();
            Store::create(folder.path(), "N1").unwrap();
            Store::open(folder.path(), "N1").unwrap().latches().counts[0]
        });
        assert!(counts.iter().any(|count| count.abs_diff(counts[0]) >= 1 << 16), "{counts:?}");
    }

    #[test]
    fn the_store_of_release_0_7_0_opens_whole_with_its_words_as_a_dossier() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join(FILE), include_str!("../tests/latches-0.7.0.json")).unwrap();
        let mut deposits = [0; 16];
        deposits[..2].copy_from_slice(&[53061125597453, 33623041]);
        for _before_and_after_a_save in 0..2 {
            let store = Store::open(folder.path(), "N1").unwrap();
            let (latches, reading) = (store.latches(), store.latches().reading(&store.latches()));
            assert_eq!((reading.hold.unwrap().cause, latches.watermark), (HoldCause::Order, 1179932));
            assert_eq!(reading.sides.map(|side| side.hot_line), [true, false]);
            assert_eq!(store.dossier(), Dossier::of_former_words(15609828158900060161, deposits));
            assert!(store.bookmark().is_some());
            store.save_again().unwrap();
        }
    }

    #[test]
    fn latches_of_format_1_open_whole() {
        let latches = open_and_save(WRITTEN_BY_0_4_0);
        let reading = latches.reading(&latches);
        assert_eq!((reading.contacts, reading.automation), (Contacts::At(Position::Open), Automation::Off));
        assert_eq!((reading.hold.unwrap().cause, latches.watermark), (HoldCause::Order, 260));
        assert_eq!(
            reading.sides.map(|side| (side.flag, side.hot_line, side.memo)),
            [
                (Some(Flag::OutOf), false, 562_954_248_454_146),
                (Some(Flag::Into), true, 9_288_678_526_484_482)
            ]
        );
        let travel = r#""travel": {"to": "closed", "from": 1, "until": 2}"#;
        let latches = open_and_save(&WRITTEN_BY_0_4_0.replace(r#""travel": null"#, travel));
        assert_eq!(latches.reading(&latches).contacts, Contacts::Travelling);
    }
}

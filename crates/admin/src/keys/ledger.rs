//! The administrator's list of the keys that have been issued, and each key's folder.

use crate::Error;
use crate::provision::file_name;
use larkspur_files::InFile;
use larkspur_files::codec::serial_from;
use larkspur_files::folder::Links;
use larkspur_files::private_file::{FORMAT, read_json, to_json};
use larkspur_files::{Badge, PastGrid, Readers, Revisions, Role, make_private_folder, replace};
use larkspur_grid::{Grid, Label, json};
use larkspur_operator::Roster;
use rayon::prelude::*;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;
use std::path::{Path, PathBuf};

const FILE: &str = "keys.json";
const MAX_MIB: u64 = 64;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ledger {
    format: u32,
    /// No two have the same name.
    valid: Vec<Badge>,
    revoked: Vec<Badge>,
    /// `rotate` has been given, and `rotate --finish` has not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_rotating: bool,
    /// That rotation replaces secrets from release 0.6.0 or earlier.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_ending_old_secrets: bool,
    /// A folder of an earlier revision than this has missed a step of a rotation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) rotated_at: Option<u64>,
    /// Release 0.7.0 wrote these, and nothing reads them.
    #[serde(default, skip_serializing, rename = "unsettled")]
    _unsettled: IgnoredAny,
    #[serde(default, skip_serializing, rename = "caught_up_at")]
    _caught_up_at: IgnoredAny,
}

pub(super) fn folder_of_key(fleet: &Path, name: Label) -> PathBuf {
    fleet.join("operators").join(file_name(name.as_str()))
}

/// Every copy of the fleet that knows of these revocations gives the name's key this serial.
pub(super) fn next_serial(name: Label, revoked: &BTreeSet<u64>) -> u64 {
    let mut serials = (0_u32..).map(|issue| serial_from(&(name, issue)));
    serials.find(|serial| !revoked.contains(serial)).expect("few are revoked")
}

impl Ledger {
    pub(crate) fn read(fleet: &Path) -> Result<Self, Error> {
        let path = fleet.join(FILE);
        Ok(match path.try_exists().in_file(&path)? {
            true => read_json(&path, MAX_MIB)?,
            false => Self {
                format: FORMAT,
                valid: Vec::new(),
                revoked: Vec::new(),
                is_rotating: false,
                is_ending_old_secrets: false,
                rotated_at: None,
                _unsettled: IgnoredAny,
                _caught_up_at: IgnoredAny,
            },
        })
    }

    pub(super) fn write(&self, fleet: &Path) -> Result<(), Error> {
        Ok(replace(&fleet.join(FILE), &to_json(self), Readers::Owner)?)
    }

    pub(super) fn issue(&mut self, name: Label, role: Role, revoked: &BTreeSet<u64>) -> Result<(), Error> {
        match self.valid.iter().find(|badge| badge.name == name) {
            Some(badge) if badge.role != role => {
                let (name, role) = (name.as_str(), badge.role);
                return Err(Error::Invalid(format!(
                    "{name:?} has a key with the role {role}; revoke that first"
                )));
            }
            Some(_) => {}
            None => self.valid.push(Badge { name, role, serial: next_serial(name, revoked) }),
        }
        Ok(())
    }

    pub(super) fn revoke(&mut self, name: Label) -> Result<(), Error> {
        self.revoked.extend(self.valid.extract_if(.., |badge| badge.name == name));
        if self.revoked.iter().any(|badge| badge.name == name) {
            return Ok(());
        }
        let nearest = json::nearest(name.as_str(), self.valid.iter().map(|badge| badge.name.as_str()));
        let hint = nearest.map(|nearest| format!("; the nearest is {nearest:?}")).unwrap_or_default();
        Err(Error::Invalid(format!("no key has the name {:?}{hint}", name.as_str())))
    }

    /// The names of the valid keys that have these serials.
    pub(super) fn bearers_of(&self, serials: &BTreeSet<u64>) -> Vec<Label> {
        self.valid.iter().filter(|badge| serials.contains(&badge.serial)).map(|badge| badge.name).collect()
    }

    /// The serials of its revoked keys, and those that earlier releases kept in the folders.
    pub(crate) fn revoked<'a>(&self, folders: impl Iterator<Item = &'a Links>) -> BTreeSet<u64> {
        let mut serials = BTreeSet::from_iter(self.revoked.iter().map(|badge| badge.serial));
        folders.for_each(|links| serials.extend(&links.revoked));
        serials
    }

    /// Brings each valid key's folder up to date.
    pub(crate) fn write_keys(
        &self,
        fleet: &Path,
        grid: &Grid,
        roster: &Roster,
        revisions: &Revisions,
    ) -> Result<(), Error> {
        self.valid.par_iter().try_for_each(|&badge| {
            let folder = folder_of_key(fleet, badge.name);
            make_private_folder(&folder)?;
            revisions.write(&folder)?;
            PastGrid::share(fleet, &folder)?;
            Roster::write_grid(grid, &folder)?;
            let contacts = roster.contacts().iter().map(|contact| contact.for_bearer(badge));
            Ok(Roster::new(contacts.collect()).write(&folder)?)
        })
    }
}

impl fmt::Display for Ledger {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.valid.is_empty() {
            writeln!(f, "No key is valid.")?;
        }
        self.valid.iter().try_for_each(|badge| writeln!(f, "{}: {}", badge.name.as_str(), badge.role))?;
        self.revoked
            .iter()
            .try_for_each(|badge| writeln!(f, "{}: {}, revoked", badge.name.as_str(), badge.role))
    }
}

//! The fleet's signing key, and every serial that it has revoked.

use crate::Error;
use larkspur_files::private_file::{FORMAT, hex_secret, read_json, to_json};
use larkspur_files::revocation::{Authority, Revocation, RevocationList};
use larkspur_files::{InFile, Readers, random, replace};
use larkspur_mesh::Secret;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::Path;

const FILE: &str = "revocations.json";
const MAX_MIB: u64 = 64;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signer {
    format: u32,
    #[serde(with = "hex_secret")]
    signing_key: Secret,
    revoked: BTreeSet<u64>,
}

impl Signer {
    /// A fleet that has no key gets one. It takes up the serials that are `known` from its other files.
    pub fn open(fleet: &Path, known: &BTreeSet<u64>) -> Result<Self, Error> {
        let path = fleet.join(FILE);
        if !path.try_exists().in_file(&path)? {
            Self { format: FORMAT, signing_key: random::secret(), revoked: BTreeSet::new() }.write(fleet)?;
        }
        let mut signer: Self = read_json(&path, MAX_MIB)?;
        signer.add(fleet, known.iter().copied())?;
        Ok(signer)
    }

    /// They are on the disk when this returns.
    pub fn add(&mut self, fleet: &Path, serials: impl IntoIterator<Item = u64>) -> Result<(), Error> {
        let before = self.revoked.len();
        self.revoked.extend(serials);
        if self.revoked.len() > before { self.write(fleet) } else { Ok(()) }
    }

    fn write(&self, fleet: &Path) -> Result<(), Error> {
        Ok(replace(&fleet.join(FILE), &to_json(self), Readers::Owner)?)
    }

    pub fn revoked(&self) -> &BTreeSet<u64> {
        &self.revoked
    }

    pub fn authority(&self) -> Authority {
        Authority::of(&self.signing_key)
    }

    pub fn sign(&self, serial: u64) -> Revocation {
        Revocation::signed(serial, &self.signing_key)
    }

    pub fn list(&self) -> RevocationList {
        self.revoked.iter().map(|&serial| (serial, Some(self.sign(serial).signature))).collect()
    }
}

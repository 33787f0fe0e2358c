//! A controller's folder: all that it is given, and the place of what it writes.

mod parcel;
mod pushed;
mod slice_1;
mod slice_2;
mod slice_3;
mod spare;

pub use parcel::{MAX_PARCEL_BYTES, OneTimeKey, OneTimePublicKey};
pub use pushed::{PUSHED_FILE, finish_install};
pub use spare::{Spare, in_rotation, secret_serial};

use crate::codec::{checked, encode_onto, with_checksum};
use crate::contact::Contact;
use crate::private_file::{
    FORMAT, MAX_FOLDER_FILE_MIB, hex_secret, parse_versioned, read_json, read_limited, to_json,
};
use crate::revocation::Authority;
use crate::{InFile, Readers, file_error, make_private_folder, random, replace};
use larkspur_grid::{CellIx, CellKind, InputError, Key, Neighbour, Side, Slice};
use larkspur_mesh::Secret;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{DirBuilder, File};
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

/// The subfolder that holds all that the controller writes. It may be missing.
pub const DISK: &str = "disk";
pub const SLICE_FILE: &str = "slice.bin";
pub const LINKS_FILE: &str = "links.json";

const SLICE_MAGIC: &[u8] = b"larkspur slice 4\n";

#[derive(Clone, Debug, PartialEq)]
pub struct Folder {
    pub slice: Arc<Slice>,
    pub links: Links,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Links {
    format: u32,
    pub id: String,
    /// Tells the slice's revision from another of the same number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stamp: Option<u64>,
    pub listen: SocketAddr,
    #[serde(with = "hex_secret")]
    pub operator_secret: Secret,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operator_spare: Option<Spare>,
    /// The revision of the last folder with no stamp that had this operator secret.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inherited_from: Option<u64>,
    /// Proves the revocations that its neighbours pass on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authority: Option<Authority>,
    /// The serials that release 0.7.0 and earlier revoked. Later revocations are no part of a folder.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked: BTreeSet<u64>,
    /// In the order of the slice's contacts.
    pub neighbours: Vec<Link>,
    /// Release 0.7.0 wrote this, and nothing reads it.
    #[serde(default, skip_serializing)]
    new_parts: Vec<String>,
    /// Those of its sections that have changed. It tags each when it starts with no note of that change.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub first_tags: Vec<String>,
    /// For each of those, the revision that last asked for its tag. Release 0.5.0 gave none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub tagged_at: BTreeMap<String, u64>,
    /// The revision that last gave each of those a piece of line that none of its switches had sensed, if any did.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub adopted_at: BTreeMap<String, u64>,
    /// The revision at which it came back into the grid, as after a bypass.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rejoined_at: Option<u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notices: Vec<Notice>,
}

/// Word of a controller's bypass, which is sent to it unasked. It is sealed for a neighbour that has left service too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Notice {
    pub to: SocketAddr,
    #[serde(with = "hex")]
    pub datagram: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub id: String,
    pub address: SocketAddr,
    #[serde(with = "hex_secret")]
    pub secret: Secret,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spare: Option<Spare>,
    /// The revision of the last folder with no stamp that had this secret. The releases that wrote those folders
    /// kept no record of a revoked computer, so only the secret's age can show that it has been replaced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inherited_from: Option<u64>,
    /// For a secret that was made later, but for a neighbour's computer of that time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub made_for: Option<OldComputer>,
}

/// A computer whose operator secret is from a folder with no stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OldComputer {
    pub inherited_from: u64,
    /// Stands for that secret.
    pub serial: u64,
}

/// A folder's provisioned files as bytes, to be written here or on another host.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Files {
    pub slice: Vec<u8>,
    pub links: Vec<u8>,
}

/// Derives a whole fleet's secrets from one random one, which is never written anywhere.
pub struct Keyring(Secret);

impl Keyring {
    pub fn random() -> Self {
        Self(random::secret())
    }

    pub fn pair(&self, one: Key, other: Key) -> Secret {
        self.derive(&[one.min(other).0, one.max(other).0].concat())
    }

    pub fn operator(&self, controller: Key) -> Secret {
        self.derive(&controller.0)
    }

    fn derive(&self, purpose: &[u8]) -> Secret {
        Secret(blake3::keyed_hash(&self.0.0, purpose).into())
    }
}

impl Folder {
    pub fn new(
        slice: Arc<Slice>,
        listen: SocketAddr,
        keyring: &Keyring,
        address_of: impl Fn(&Neighbour) -> SocketAddr,
    ) -> Self {
        let own = slice.edge();
        let link = |neighbour: &Neighbour| Link {
            id: neighbour.id.clone(),
            address: address_of(neighbour),
            secret: keyring.pair(own.key, neighbour.key),
            spare: None,
            inherited_from: None,
            made_for: None,
        };
        let links = Links {
            format: FORMAT,
            id: own.id.clone(),
            stamp: None,
            listen,
            operator_secret: keyring.operator(own.key),
            operator_spare: None,
            inherited_from: None,
            authority: None,
            revoked: BTreeSet::new(),
            neighbours: slice.contacts().map(link).collect(),
            new_parts: Vec::new(),
            first_tags: Vec::new(),
            rejoined_at: None,
            notices: Vec::new(),
            tagged_at: BTreeMap::new(),
            adopted_at: BTreeMap::new(),
        };
        Self { slice, links }
    }

    /// A push that a crash cut short counts as finished, unless a later revision has been copied in since.
    pub fn read(path: &Path) -> Result<Self, InputError> {
        let pushed = pushed::read(path).and_then(|files| Self::decode(&files, path).ok());
        match (pushed, Files::read(path).and_then(|files| Self::decode(&files, path))) {
            (Some(pushed), Ok(copied)) if copied.slice.revision > pushed.slice.revision => Ok(copied),
            (Some(pushed), _) => Ok(pushed),
            (None, copied) => copied,
        }
    }

    /// `path` is the folder that errors are to name.
    pub fn decode(files: &Files, path: &Path) -> Result<Self, InputError> {
        let links: Links = parse_versioned(&files.links, &path.join(LINKS_FILE))?;
        let slice = decode_slice(&files.slice).in_file(&path.join(SLICE_FILE))?;
        let listed = links.neighbours.iter().map(|link| &link.id);
        if links.id != slice.edge().id || !listed.eq(slice.contacts().map(|neighbour| &neighbour.id)) {
            let cause =
                format!("{LINKS_FILE} and {SLICE_FILE} name different controllers; provision it again");
            return Err(file_error(path, cause));
        }
        Ok(Self { slice: Arc::new(slice), links })
    }

    pub fn files(&self) -> Files {
        Files {
            slice: with_checksum(
                slice_3::encode(&self.slice)
                    .unwrap_or_else(|| encode_onto(SLICE_MAGIC.to_vec(), &self.slice)),
            ),
            links: to_json(&self.links),
        }
    }

    /// The revision that last asked for a tag on that side, or 0.
    pub fn tagged_at(&self, side: Side) -> u64 {
        let section = &self.slice.domain.cells[usize::from(self.slice.edge().ends[side])].id;
        self.links.tagged_at.get(section).copied().unwrap_or(0)
    }

    /// The last revision with which the controller may have a tag to inherit on that side.
    pub fn inherits_at(&self, side: Side) -> u64 {
        self.tagged_at(side).max(self.slice.shaped_at[side])
    }

    /// How an operator reaches this controller.
    pub fn contact(&self) -> Contact {
        let domain = &self.slice.domain;
        let cell = |index: CellIx| &domain.cells[usize::from(index)];
        let source_of = |end: CellIx| match cell(end).kind {
            CellKind::Section { feeder, .. } => {
                let [a, b] = domain.edges[usize::from(domain.feeders[usize::from(feeder)])].ends;
                if matches!(cell(a).kind, CellKind::Source { .. }) { a } else { b }
            }
            CellKind::Source { .. } | CellKind::Outside => end,
        };
        let own = self.slice.edge();
        Contact {
            id: own.id.clone(),
            key: own.key,
            address: self.links.listen,
            secret: self.links.operator_secret,
            badge: None,
            sections: own.ends.map(|end| cell(end).id.clone()),
            sources: own.ends.map(|end| cell(source_of(end)).id.clone()),
        }
    }
}

impl Links {
    pub fn to(&self, neighbour: &str) -> Option<&Link> {
        self.neighbours.iter().find(|link| link.id == neighbour)
    }

    /// For a folder that follows `earlier`, which had that `revision`.
    pub fn note_inherited_secrets(&mut self, earlier: &Links, revision: u64) {
        let unstamped = earlier.stamp.is_none().then_some(revision);
        let is_same_computer = self.operator_secret == earlier.operator_secret;
        self.inherited_from = earlier.inherited_from.or(unstamped).filter(|_| is_same_computer);
        for link in &mut self.neighbours {
            let kept = earlier.to(&link.id).filter(|old| old.secret == link.secret);
            link.inherited_from = kept.and_then(|old| old.inherited_from.or(unstamped));
            link.made_for = kept.and_then(|old| old.made_for);
        }
    }

    pub fn read(folder: &Path) -> Result<Self, InputError> {
        read_json(&folder.join(LINKS_FILE), MAX_FOLDER_FILE_MIB)
    }
}

impl Files {
    fn read(folder: &Path) -> Result<Self, InputError> {
        Ok(Self {
            links: read_limited(&folder.join(LINKS_FILE))?,
            slice: read_limited(&folder.join(SLICE_FILE))?,
        })
    }

    /// Makes the folder if need be, for its owner alone. It leaves [`DISK`] as it is.
    pub fn write(&self, folder: &Path) -> Result<(), InputError> {
        make_private_folder(folder)?;
        replace(&folder.join(SLICE_FILE), &self.slice, Readers::Owner)?;
        replace(&folder.join(LINKS_FILE), &self.links, Readers::Owner)
    }

    /// For a lab's folder, which lasts for one run and is written afresh whenever its host starts. It syncs nothing.
    pub fn write_for_a_run(&self, folder: &Path) -> Result<(), InputError> {
        DirBuilder::new().recursive(true).mode(0o700).create(folder).in_file(folder)?;
        [(SLICE_FILE, &self.slice), (LINKS_FILE, &self.links)].into_iter().try_for_each(|(name, bytes)| {
            let path = folder.join(name);
            let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&path);
            file.and_then(|mut file| file.write_all(bytes)).in_file(&path)
        })
    }
}

/// A folder's slice, whatever has become of its links.
pub fn read_slice(folder: &Path) -> Result<Slice, InputError> {
    let path = folder.join(SLICE_FILE);
    decode_slice(&read_limited(&path)?).in_file(&path)
}

fn decode_slice(bytes: &[u8]) -> Result<Slice, &'static str> {
    let content = checked(bytes).ok_or("it is damaged (its checksum is wrong); provision it again")?;
    content
        .strip_prefix(SLICE_MAGIC)
        .and_then(|encoded| postcard::from_bytes(encoded).ok())
        .or_else(|| slice_3::decode(content))
        .or_else(|| slice_2::decode(content))
        .or_else(|| slice_1::decode(content))
        .ok_or("it was written by another version of Larkspur; provision it again")
}

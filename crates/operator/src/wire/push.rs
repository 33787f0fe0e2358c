//! How a folder reaches a running controller. Each call names the folder and may bring a piece of it, and each answer
//! says how far the controller has come. So any call can be lost or repeated, and either end can restart.

use larkspur_files::Edition;
use larkspur_files::codec::CHECKSUM_BYTES;
use larkspur_files::folder::OneTimePublicKey;
use larkspur_files::revocation::RevocationList;
use serde::{Deserialize, Serialize};

/// How much of a parcel one call carries.
pub const PIECE_BYTES: usize = 1024;
/// As many as fit in one datagram.
pub const SERIALS_IN_A_RECEIPT: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consignment {
    pub revision: u64,
    /// Of the folder's files.
    pub digest: [u8; CHECKSUM_BYTES],
    /// Random. No two packings of a folder have the same bytes.
    pub packing: u64,
    /// The controller's folder, once it has named that and the sender has found this one to follow from it.
    pub replaces: Option<Edition>,
    /// The digest of the key that the controller named with that folder, and that the parcel is sealed for.
    pub sealed_for: [u8; CHECKSUM_BYTES],
}

/// In the datagram of a [`crate::Request::Push`], an `Option<Piece>` follows the call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub offset: usize,
    /// The whole parcel's length.
    pub total: usize,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Receipt {
    /// The piece at this offset.
    Wants(usize),
    /// It is writing to its disk.
    Storing,
    /// The folder is synced. The controller takes it once it is at rest, or at its next start.
    Stored,
    InForce,
    /// It has this revision, which is a later one, or another with the same number.
    Has(u64),
    Refused(String),
    /// It has refused the folder, which would bring back the secrets with these serials, and maybe more.
    HasEnded(Vec<u64>),
    /// It has this earlier folder, and takes only a consignment that replaces it and is sealed for this key.
    Holds(Edition, OneTimePublicKey),
}

/// What a controller says of its revocations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// None if its list has the digest that the call gave.
    pub other_list: Option<RevocationList>,
    pub is_saved: bool,
}

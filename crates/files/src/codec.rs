//! Encoding, checksums and digests, shared by the files and the operator's datagrams.

use serde::Serialize;

pub const CHECKSUM_BYTES: usize = 8;

/// Appends the encoding of `value` to `bytes`.
pub fn encode_onto(bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("plain data always encodes")
}

pub fn digest(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer than a checksum")
}

pub fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(digest(&bytes));
    bytes
}

/// What [`with_checksum`] was given, unless it has been damaged since.
pub fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk()?;
    (digest(content) == *checksum).then_some(content)
}

/// It is small enough for any JSON reader to keep exactly.
pub fn serial_from(origin: &impl Serialize) -> u64 {
    u64::from_le_bytes(digest(&encode_onto(Vec::new(), origin))) >> 11
}

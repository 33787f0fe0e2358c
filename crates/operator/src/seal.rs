//! Authenticates a datagram: a keyed BLAKE3 hash of its bytes follows them.

use larkspur_mesh::Secret;

pub fn seal(mut bytes: Vec<u8>, secret: &Secret) -> Vec<u8> {
    bytes.extend(blake3::keyed_hash(&secret.0, &bytes).as_bytes());
    bytes
}

/// What [`seal`] was given, if it was given this secret.
pub fn unseal<'a>(datagram: &'a [u8], secret: &Secret) -> Option<&'a [u8]> {
    let (sealed, seal) = datagram.split_last_chunk::<{ blake3::OUT_LEN }>()?;
    // Comparing a `Hash` takes constant time.
    (blake3::keyed_hash(&secret.0, sealed) == *seal).then_some(sealed)
}

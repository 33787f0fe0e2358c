//! A folder's files on their way over the radio. They hold secrets, so they alone are encrypted.
//!
//! The cipher's key is from the operator secret and from an exchange of keys that both ends make for this one push, and
//! then forget. So a recording tells nothing, even to somebody who has the old secrets.

use super::Files;
use crate::codec::{CHECKSUM_BYTES, digest, encode_onto};
use crate::random;
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305, XNonce};
use larkspur_mesh::Secret;
use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use serde::{Deserialize, Serialize};
use x25519_dalek::{PublicKey, StaticSecret};

/// Packed or not.
pub const MAX_PARCEL_BYTES: usize = 64 << 20;
const DEFLATE_LEVEL: u8 = 3;

/// One end's secret for one push. It is never written anywhere.
pub struct OneTimeKey {
    secret: StaticSecret,
    public: OneTimePublicKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OneTimePublicKey([u8; 32]);

impl OneTimeKey {
    pub fn random() -> Self {
        let secret = StaticSecret::from(random::bytes::<32>());
        Self { public: OneTimePublicKey(PublicKey::from(&secret).to_bytes()), secret }
    }

    pub fn public(&self) -> OneTimePublicKey {
        self.public
    }

    /// It seals one parcel, so that needs no nonce.
    fn cipher(&self, theirs: OneTimePublicKey, operator_secret: &Secret) -> XChaCha20Poly1305 {
        let shared = self.secret.diffie_hellman(&PublicKey::from(theirs.0));
        let (one, other) = (self.public.0.min(theirs.0), self.public.0.max(theirs.0));
        let material = [operator_secret.0, shared.to_bytes(), one, other];
        XChaCha20Poly1305::new(&blake3::derive_key("larkspur parcel 2", material.as_flattened()).into())
    }

    pub fn open(&self, parcel: &[u8], operator_secret: &Secret) -> Option<Vec<u8>> {
        let (&sender, sealed) = parcel.split_first_chunk()?;
        self.cipher(OneTimePublicKey(sender), operator_secret).decrypt(&XNonce::default(), sealed).ok()
    }
}

impl OneTimePublicKey {
    /// Makes a parcel that only the holder of this key can open.
    pub fn seal(self, plain: &[u8], operator_secret: &Secret) -> Vec<u8> {
        let own = OneTimeKey::random();
        let sealed = own.cipher(self, operator_secret).encrypt(&XNonce::default(), plain);
        [&own.public.0[..], &sealed.expect("a folder is far below the cipher's limit")].concat()
    }

    /// Names it in a call that has no room for all of it.
    pub fn digest(self) -> [u8; CHECKSUM_BYTES] {
        digest(&self.0)
    }
}

impl Files {
    pub fn digest(&self) -> [u8; CHECKSUM_BYTES] {
        digest(&[digest(&self.slice), digest(&self.links)].concat())
    }

    pub fn pack(&self) -> Vec<u8> {
        compress_to_vec(&encode_onto(Vec::new(), self), DEFLATE_LEVEL)
    }

    pub fn unpack(packed: &[u8]) -> Option<Files> {
        postcard::from_bytes(&decompress_to_vec_with_limit(packed, MAX_PARCEL_BYTES).ok()?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parcel_opens_only_with_both_the_operator_secret_and_the_key_of_its_own_push() {
        let (secret, key) = (random::secret(), OneTimeKey::random());
        let parcel = key.public().seal(b"new secrets", &secret);
        assert_eq!(key.open(&parcel, &secret).unwrap(), b"new secrets");
        assert_eq!(OneTimeKey::random().open(&parcel, &secret), None);
        assert_eq!(key.open(&parcel, &random::secret()), None);
    }
}

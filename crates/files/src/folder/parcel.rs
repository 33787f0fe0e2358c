//! A folder's files on their way over the radio. They hold secrets, so they alone are encrypted.

use super::Files;
use crate::codec::{CHECKSUM_BYTES, digest, encode_onto};
use crate::random;
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use larkspur_mesh::Secret;
use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;

/// Packed or not.
pub const MAX_PARCEL_BYTES: usize = 64 << 20;
const DEFLATE_LEVEL: u8 = 3;

fn cipher(operator_secret: &Secret) -> XChaCha20Poly1305 {
    XChaCha20Poly1305::new(&blake3::derive_key("larkspur parcel 1", &operator_secret.0).into())
}

impl Files {
    pub fn digest(&self) -> [u8; CHECKSUM_BYTES] {
        digest(&[digest(&self.slice), digest(&self.links)].concat())
    }

    pub fn pack(&self, operator_secret: &Secret) -> Vec<u8> {
        let nonce: [u8; 24] = random::bytes();
        let plain = compress_to_vec(&encode_onto(Vec::new(), self), DEFLATE_LEVEL);
        let sealed = cipher(operator_secret).encrypt(&nonce.into(), &plain[..]);
        [&nonce[..], &sealed.expect("a folder is far below the cipher's limit")].concat()
    }

    pub fn unpack(parcel: &[u8], operator_secret: &Secret) -> Option<Files> {
        let (&nonce, sealed) = parcel.split_first_chunk::<24>()?;
        let plain = cipher(operator_secret).decrypt(&nonce.into(), sealed).ok()?;
        postcard::from_bytes(&decompress_to_vec_with_limit(&plain, MAX_PARCEL_BYTES).ok()?).ok()
    }
}

//! The administrator signs each revocation, so that controllers can pass it on and a stolen one can forge none.

use crate::codec::{CHECKSUM_BYTES, digest, encode_onto, serial_from};
use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use larkspur_mesh::Secret;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The public half of the fleet's signing key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authority(#[serde(with = "hex")] [u8; 32]);

/// In two halves, since serde has no longer arrays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature([[u8; 32]; 2]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// That of an operator's badge, or the [`serial_of_secret`] that a stolen computer has.
    pub serial: u64,
    pub signature: Signature,
}

/// By serial. Release 0.7.0 signed none.
pub type RevocationList = BTreeMap<u64, Option<Signature>>;

pub fn digest_of(list: &RevocationList) -> [u8; CHECKSUM_BYTES] {
    digest(&encode_onto(Vec::new(), list))
}

pub fn serial_of_secret(secret: Secret) -> u64 {
    serial_from(&secret.0)
}

fn message(serial: u64) -> Vec<u8> {
    [&b"larkspur revocation 1"[..], &serial.to_le_bytes()].concat()
}

impl Revocation {
    /// The same key always gives a serial the same signature.
    pub fn signed(serial: u64, signing_key: &Secret) -> Revocation {
        let signature = SigningKey::from_bytes(&signing_key.0).sign(&message(serial));
        Revocation { serial, signature: Signature([*signature.r_bytes(), *signature.s_bytes()]) }
    }
}

impl Authority {
    pub fn of(signing_key: &Secret) -> Authority {
        Authority(SigningKey::from_bytes(&signing_key.0).verifying_key().to_bytes())
    }

    pub fn has_signed(&self, Revocation { serial, signature: Signature([r, s]) }: Revocation) -> bool {
        let signature = ed25519_dalek::Signature::from_components(r, s);
        VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| key.verify_strict(&message(serial), &signature).is_ok())
    }
}

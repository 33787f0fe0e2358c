//! The operating system's randomness.

use larkspur_mesh::Secret;

pub fn secret() -> Secret {
    Secret(bytes())
}

pub fn number() -> u64 {
    u64::from_le_bytes(bytes())
}

pub(crate) fn bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system gives random bytes");
    bytes
}

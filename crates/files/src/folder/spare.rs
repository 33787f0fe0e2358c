//! While a secret is being replaced, a controller accepts a second one beside it.

use super::{Link, Links};
use crate::codec::serial_from;
use crate::private_file::hex_secret;
use larkspur_mesh::Secret;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Spare {
    /// The other end may be using it already.
    Next(#[serde(with = "hex_secret")] Secret),
    /// The other end may be using it still.
    Former(#[serde(with = "hex_secret")] Secret),
}

impl Spare {
    pub fn secret(self) -> Secret {
        let (Spare::Next(secret) | Spare::Former(secret)) = self;
        secret
    }
}

impl Link {
    pub fn secrets(&self) -> impl Iterator<Item = Secret> {
        std::iter::once(self.secret).chain(self.spare.map(Spare::secret))
    }

    pub fn accepts(&self, secret: Secret) -> bool {
        self.secrets().any(|own| own == secret)
    }
}

impl Links {
    pub fn operator_secrets(&self) -> impl Iterator<Item = Secret> {
        std::iter::once(self.operator_secret).chain(self.operator_spare.map(Spare::secret))
    }

    /// In the order of the neighbours.
    pub fn spares(&self) -> Vec<Option<Secret>> {
        self.neighbours.iter().map(|link| link.spare.map(Spare::secret)).collect()
    }
}

/// Stands for a secret that is shared with this peer. A controller's operator secret goes by its own id.
pub fn secret_serial(peer: &str, secret: Secret) -> u64 {
    serial_from(&(peer, secret.0))
}

/// The old secret and the new, while a rotation has both count.
pub fn in_rotation(secret: Secret, spare: Option<Spare>) -> Option<(Secret, Secret)> {
    spare.map(|spare| match spare {
        Spare::Next(next) => (secret, next),
        Spare::Former(former) => (former, secret),
    })
}

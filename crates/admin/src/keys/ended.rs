//! What a copy of the fleet does about the secrets that the controllers say have ended.

use larkspur_files::codec::serial_from;
use larkspur_files::folder::{Link, Links, OldComputer, Spare, in_rotation, secret_serial};
use larkspur_mesh::Secret;
use std::collections::BTreeSet;

/// The computer that has these links, in a folder of that revision. In a rotation it has two secrets, so neither stands for it.
pub(crate) fn old_computer(own: &Links, revision: u64) -> Option<OldComputer> {
    let inherited_from = own.inherited_from.or(own.stamp.is_none().then_some(revision))?;
    let serial = serial_from(&(own.operator_secret.0, "computer"));
    own.operator_spare.is_none().then_some(OldComputer { inherited_from, serial })
}

/// Finishes the rotation of each secret that has ended.
pub(super) fn forget(own: &mut Links, ended: &BTreeSet<u64>) {
    let finish = |peer: &str, secret: &mut Secret, spare: &mut Option<Spare>| {
        if let Some((old, new)) = in_rotation(*secret, *spare)
            && ended.contains(&secret_serial(peer, old))
        {
            (*secret, *spare) = (new, None);
        }
    };
    finish(&own.id, &mut own.operator_secret, &mut own.operator_spare);
    own.neighbours.iter_mut().for_each(|link| finish(&link.id, &mut link.secret, &mut link.spare));
}

/// Whether a neighbour has ended the secret that it shared with this computer, and the computer has not.
/// Where both say so, nothing shows which to shut out, and that is left to the administrator.
pub(super) fn is_disowned(computer: &str, neighbour: &Links, ended: &BTreeSet<u64>) -> bool {
    neighbour.to(computer).is_some_and(|&Link { secret, .. }| {
        ended.contains(&secret_serial(computer, secret))
            && !ended.contains(&secret_serial(&neighbour.id, secret))
    })
}

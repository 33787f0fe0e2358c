//! A controller's secrets only go forward, whichever copy of the fleet pushes to it.
//!
//! It keeps no list of those that have ended. It tells them from its own folder and the pushed one, and names them, so
//! that the copy can end them too.

use larkspur_files::folder::{Folder, Link, Links, OldComputer, Spare, in_rotation, secret_serial};
use larkspur_operator::wire::push::{Receipt, SERIALS_IN_A_RECEIPT};

/// A higher revision lets an old copy of the fleet overrule the grid, but no secret.
pub fn refuse_going_back(held: &Folder, pushed: &Folder) -> Result<(), Receipt> {
    let mut revived = revived(held, &pushed.links);
    revived.truncate(SERIALS_IN_A_RECEIPT);
    if !revived.is_empty() {
        return Err(Receipt::HasEnded(revived));
    }
    if undoes_a_rotation(&held.links, &pushed.links) {
        return Err(Receipt::Refused(
            "this copy of the fleet is from before a rotation that is under way; push from a later copy, or give \
             `keys DIR rotate` from this one, which ends the keys that were handed out since".into(),
        ));
    }
    Ok(())
}

/// The serials of the secrets that have ended at a controller, and that a pushed folder would bring back.
fn revived(held: &Folder, pushed: &Links) -> Vec<u64> {
    let mut serials = Vec::new();
    let is_held = |secret| held.links.operator_secrets().any(|it| it == secret);
    if let Some((old, new)) = in_rotation(pushed.operator_secret, pushed.operator_spare)
        && is_held(new)
        && !is_held(old)
    {
        serials.push(secret_serial(&pushed.id, old));
    }
    for link in &pushed.neighbours {
        let Some(own) = held.links.to(&link.id) else { continue };
        if let Some((old, new)) = in_rotation(link.secret, link.spare)
            && own.accepts(new)
        {
            serials.extend((!own.accepts(old)).then(|| secret_serial(&link.id, old)));
        } else if !own.accepts(link.secret) && is_from_before(link, own, held.slice.revision) {
            serials.push(secret_serial(&link.id, link.secret));
        }
    }
    serials
}

/// Whether a pushed secret is older than the one that is held, or is meant for a computer that has been replaced.
fn is_from_before(pushed: &Link, held: &Link, held_revision: u64) -> bool {
    let is_replaced = |(pushed, held): (OldComputer, OldComputer)| {
        pushed.serial != held.serial && pushed.inherited_from < held.inherited_from
    };
    pushed.inherited_from.is_some_and(|it| it < held_revision)
        || pushed.made_for.zip(held.made_for).is_some_and(is_replaced)
}

/// Whether a pushed folder is from before a rotation that is under way, and begins no other in its place.
fn undoes_a_rotation(held: &Links, pushed: &Links) -> bool {
    held.operator_spare == Some(Spare::Former(pushed.operator_secret))
        && !matches!(pushed.operator_spare, Some(Spare::Next(_)))
}

//! A secret is replaced in three steps: both ends accept the next, each seals with it, and each forgets the former.
//!
//! An end takes a step only once both run on the step before. So they hear each other whichever of the new folders
//! are written or delivered, and the folders themselves are all the state that a rotation has.

use larkspur_files::folder::{Keyring, Link, Links, Spare};
use larkspur_grid::Key;
use larkspur_mesh::Secret;
use std::collections::BTreeMap;

/// By id. A bypassed controller is not among them, so its pairs keep the secrets that can tell it so.
pub(super) type AllLinks = BTreeMap<String, Links>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Goal {
    /// The new secrets are in use, and the old ones are still accepted.
    UseNew,
    ForgetOld,
}

/// Each of a controller's links, with its other end.
fn pairs<'a>(own: &'a mut Links, all: &'a AllLinks) -> impl Iterator<Item = (&'a mut Link, &'a Link)> {
    let id = &own.id;
    own.neighbours.iter_mut().filter_map(move |link| all.get(&link.id)?.to(id).map(|theirs| (link, theirs)))
}

/// Gives a successor to each secret that is not being replaced already.
pub(super) fn begin(own: &mut Links, all: &AllLinks, keyring: &Keyring) {
    let key = Key::of(&own.id);
    own.operator_spare.get_or_insert(Spare::Next(keyring.operator(key)));
    for (link, theirs) in pairs(own, all) {
        link.spare = match (link.spare, theirs.spare) {
            (None, None) => Some(Spare::Next(keyring.pair(key, Key::of(&link.id)))),
            (None, next @ Some(Spare::Next(_))) => next,
            (own, _) => own,
        };
    }
}

/// `is_in_force` says whether a controller runs on its entry of `all`.
pub(super) fn advance(own: &mut Links, all: &AllLinks, goal: Goal, is_in_force: impl Fn(&str) -> bool) {
    if !is_in_force(&own.id) {
        return;
    }
    step(&mut own.operator_secret, &mut own.operator_spare, goal);
    for (link, theirs) in pairs(own, all).filter(|(link, _)| is_in_force(&link.id)) {
        let has_kept_up = match link.spare {
            Some(Spare::Next(next)) => theirs.accepts(next),
            _ => theirs.secret == link.secret,
        };
        if has_kept_up {
            step(&mut link.secret, &mut link.spare, goal);
        }
    }
}

fn step(secret: &mut Secret, spare: &mut Option<Spare>, goal: Goal) {
    *spare = match *spare {
        Some(Spare::Next(next)) => Some(Spare::Former(std::mem::replace(secret, next))),
        former => former.filter(|_| goal == Goal::UseNew),
    };
}

/// A `begin` was cut short before it had written the other end of some pair.
pub(super) fn is_half_begun(own: &Links, all: &AllLinks) -> bool {
    pairs(&mut own.clone(), all)
        .any(|(link, theirs)| matches!(link.spare, Some(Spare::Next(next)) if !theirs.accepts(next)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use larkspur_files::folder::Folder;
    use larkspur_grid::Grid;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    fn provisioned() -> AllLinks {
        let grid = Grid::from_json(include_str!("../../tests/provisioned-by-0.5.0/grid.json")).unwrap();
        let (keyring, address) = (Keyring::random(), ([127, 0, 0, 1], 1).into());
        let folders =
            grid.slices().into_iter().map(|it| Folder::new(it.into(), address, &keyring, |_| address));
        folders.map(|folder| (folder.links.id.clone(), folder.links)).collect()
    }

    fn secrets(all: &AllLinks) -> Vec<Secret> {
        let of_pairs = all.values().flat_map(|links| &links.neighbours).map(|link| link.secret);
        let spares = all.values().flat_map(Links::spares).flatten();
        all.values().flat_map(Links::operator_secrets).chain(of_pairs).chain(spares).collect()
    }

    /// With no goal it begins a rotation. Only some folders are written, and only some are delivered.
    fn round(
        fleet: &mut AllLinks,
        field: &mut AllLinks,
        goal: Option<Goal>,
        mut happens: impl FnMut() -> bool,
    ) {
        let (before, keyring) = (fleet.clone(), Keyring::random());
        for own in fleet.values_mut().filter(|_| happens()) {
            match goal {
                None => begin(own, &before, &keyring),
                Some(goal) => advance(own, &before, goal, |id| field[id] == before[id]),
            }
        }
        for (id, links) in fleet.iter().filter(|_| happens()) {
            assert!(
                field[id].operator_secrets().any(|it| it == links.operator_secret),
                "{id} is out of reach"
            );
            field.insert(id.clone(), links.clone());
            for (own, theirs) in pairs(&mut links.clone(), field) {
                assert!(own.accepts(theirs.secret) && theirs.accepts(own.secret), "{id} loses {}", own.id);
            }
        }
    }

    #[test]
    fn neighbours_hear_each_other_however_rotations_are_cut_short_and_no_old_secret_is_left() {
        let first = provisioned();
        for seed in 0..200 {
            let (mut rng, mut fleet, mut field) =
                (ChaCha8Rng::seed_from_u64(seed), first.clone(), first.clone());
            for _ in 0..seed % 40 {
                let goal = [None, Some(Goal::UseNew), Some(Goal::ForgetOld)][rng.random_range(0..3)];
                round(&mut fleet, &mut field, goal, || rng.random_bool(0.7));
            }
            for goal in [None, Some(Goal::UseNew), Some(Goal::ForgetOld)] {
                round(&mut fleet, &mut field, goal, || true);
            }
            let (old, new) = (secrets(&first), secrets(&field));
            assert!(old.len() == new.len() && new.iter().all(|secret| !old.contains(secret)), "seed {seed}");
        }
    }
}

//! Release 0.7.0 made this fleet. It added the switch N2, issued keys to Ada and Bo, and revoked Ada's.

use larkspur_admin::Fleet;
use larkspur_admin::keys::Keys;
use larkspur_admin::provision::{folder_of, known_addresses, provision};
use larkspur_files::Role;
use larkspur_files::folder::Folder;
use larkspur_operator::Roster;
use std::process::Command;

#[test]
fn a_fleet_of_0_7_0_keeps_its_secrets_keys_and_revocations_and_gets_no_tag() {
    let (made, copy) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fleet-of-0.7.0"), tempfile::tempdir().unwrap());
    assert!(Command::new("cp").arg("-rT").arg(made).arg(copy.path()).status().unwrap().success());
    let (fleet, grid) = (Fleet::lock(copy.path()).unwrap(), Roster::read_grid(copy.path()).unwrap());
    let folders = || {
        Vec::from_iter(
            grid.switches().iter().map(|it| Folder::read(&folder_of(copy.path(), &it.id)).unwrap()),
        )
    };
    let before = folders();
    let addresses = known_addresses(&grid, copy.path()).unwrap();
    assert_eq!(
        provision(&Default::default(), None, &grid, &addresses, &fleet, |_| true).unwrap().tags,
        [""; 0]
    );

    for (old, new) in before.iter().zip(folders()) {
        assert!(new.slice.has_shapes_of(&old.slice) && new.links.authority.is_some());
        assert_eq!((old.contact(), &old.links.neighbours), (new.contact(), &new.links.neighbours));
        assert!(old.links.revoked.len() == 1 && old.links.revoked == new.links.revoked);
    }
    let keys = Keys::open(&fleet).unwrap();
    assert!(!keys.is_rotation_due());
    assert_eq!(keys.ledger.to_string(), "Bo: viewer\nAda: operator, revoked\n");
    let key = keys.issue("Ada".parse().unwrap(), Role::Operator).unwrap();
    let serial = Roster::read(&key).unwrap().contacts()[0].badge.unwrap().serial;
    assert!(!before[0].links.revoked.contains(&serial));
}

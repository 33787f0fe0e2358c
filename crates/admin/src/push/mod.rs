//! Gives a provisioned fleet's folders to its running controllers.

mod courier;
mod joiners;
pub(crate) mod leavers;
mod outcome;
mod throttle;
mod waiting;

pub use courier::{Courier, Parcel};
pub use joiners::check_settings;
pub use outcome::{Behind, Cause, Pushed};
pub use waiting::refuse_waiting_change;
pub(crate) use waiting::{has_waiting_change, what_waits};

use crate::keys::Keys;
use crate::provision::{folder_of, has_unlisted_steps};
use crate::{Error, Fleet};
use larkspur_files::folder::Folder;
use larkspur_files::{Revisions, random};
use larkspur_grid::Grid;
use larkspur_mesh::MAX_DATAGRAM;
use larkspur_operator::wire::push::Consignment;
use larkspur_operator::{Client, Contact, Outlets, Roster, caller_address};
use larkspur_port::clock;
use rayon::prelude::*;
use std::cmp::Reverse;
use std::time::Duration;

/// How long a controller gets to show that it runs.
const ROLL_CALL: Duration = Duration::from_secs(2);
/// A large fleet is out of reach if this many roll calls, each of this many controllers, get no answer.
const SOUNDINGS: (usize, usize) = (12, 8);

/// Pushes each folder whose revision is `since` or later. A push of every folder first merges the revocations.
/// `made_safe` is a manual switch that a crew has locked in the position that the grid gives it.
pub fn push(grid: &Grid, fleet: &Fleet, since: u64, made_safe: Option<&str>) -> Result<Pushed, Error> {
    let push_due = || {
        let revisions = Revisions::read(fleet.path())?;
        push_to(grid, fleet, made_safe, |id| revisions.of(id) >= since)
    };
    // The keys wait until a provisioning has listed its steps.
    if has_unlisted_steps(fleet.path()) {
        return push_due();
    }
    let mut keys = Keys::open(fleet)?;
    if since == 0 {
        keys.merge_before_a_push(None)?;
    }
    let pushed = keys.end_old_secrets(push_due()?, made_safe)?;
    if since == 0 { keys.readmit_all(pushed) } else { Ok(pushed) }
}

/// Pushes each folder that is due, and waits until it is in force or its controller is given up.
/// `grid` is the one that the fleet was last provisioned from.
pub(crate) fn push_to(
    grid: &Grid,
    fleet: &Fleet,
    made_safe: Option<&str>,
    is_due: impl Fn(&str) -> bool + Sync,
) -> Result<Pushed, Error> {
    let fleet = fleet.path();
    let roster = Roster::read(fleet)?;
    leavers::check(grid, &roster, fleet, made_safe)?;
    let due = roster.contacts().par_iter().filter(|contact| is_due(&contact.id));
    let mut revisions = Revisions::read(fleet)?;
    joiners::check_before_a_push(grid, fleet, &revisions)?;
    revisions.release();
    revisions.write(fleet)?;
    let parcel = |contact: &Contact| {
        let mut folder = Folder::read(&folder_of(fleet, &contact.id))?;
        // A command that was cut short may have written its slice alone.
        revisions.stamp(&mut folder);
        Ok(pack(&folder))
    };
    let parcels = due.map(parcel).collect::<Result<_, Error>>()?;
    deliver_to_fleet(&roster, parcels, Some(revisions))
}

/// Pushes folders that need not be on any disk, to the addresses in the roster.
pub fn push_folders(roster: &Roster, folders: &[Folder]) -> Result<Pushed, Error> {
    let addressed = folders.par_iter().filter_map(|folder| {
        let (shaped_at, mut parcel) = pack(folder);
        parcel.contact.address = roster.find(&folder.links.id)?.address;
        Some((shaped_at, parcel))
    });
    deliver_to_fleet(roster, addressed.collect(), None)
}

fn deliver_to_fleet(
    roster: &Roster,
    mut parcels: Vec<(u64, Parcel)>,
    lineage: Option<Revisions>,
) -> Result<Pushed, Error> {
    // The members of a section that has a new shape count each other as silent until all of them have it.
    // The others are shuffled. The rate grows only on answers, so a dead district must not come first.
    parcels.sort_by_key(|&(shaped_at, Parcel { ref contact, consignment, .. })| {
        (
            Reverse((shaped_at, consignment.revision)),
            (shaped_at < consignment.revision).then_some(contact.key),
        )
    });
    let mut client = client(roster.contacts())?;
    let contacts = parcels.iter().map(|(_, parcel)| &parcel.contact).collect();
    refuse_silent_fleet(contacts, |some| client.roll_call(some, ROLL_CALL).contains(&true))?;
    deliver(roster.contacts(), parcels, lineage)
}

/// Pushes one controller's folder, which need not be on any disk.
pub fn push_folder(folder: &Folder) -> Result<Pushed, Error> {
    let contact = folder.contact();
    deliver(std::slice::from_ref(&contact), vec![pack(folder)], None)
}

fn deliver(
    contacts: &[Contact],
    parcels: Vec<(u64, Parcel)>,
    lineage: Option<Revisions>,
) -> Result<Pushed, Error> {
    let mut outlets = Outlets::open(caller_address(contacts))
        .map_err(|cause| Error::Invalid(format!("can't open a socket: {cause}")))?;
    let mut courier = Courier::new(parcels.into_iter().map(|(_, parcel)| parcel).collect(), clock::steady());
    courier.lineage = lineage;
    let mut datagram = [0; MAX_DATAGRAM];
    while let Some(next) = courier.transmit(clock::steady(), |to, bytes| outlets.send(to, bytes)) {
        let mut wait = next - clock::steady();
        while let Some(length) = outlets.receive(&mut datagram, std::mem::take(&mut wait)) {
            courier.receive(clock::steady(), &datagram[..length]);
        }
    }
    Ok(Pushed::of(courier.into_receipts()))
}

/// With the revision that last gave one of its sections a new shape.
///
/// A folder travels under the operator secret that is in it, so a computer that has been revoked is never sent one.
fn pack(folder: &Folder) -> (u64, Parcel) {
    let contact = folder.contact();
    let (files, [a, b]) = (folder.files(), folder.slice.shaped_at);
    let consignment = Consignment {
        revision: folder.slice.revision,
        digest: files.digest(),
        packing: random::number(),
        replaces: None,
        sealed_for: Default::default(),
    };
    (a.max(b), Parcel { packed: files.pack(), contact, consignment })
}

pub(crate) fn client(contacts: &[Contact]) -> Result<Client, Error> {
    Client::new(contacts, ROLL_CALL).map_err(|cause| Error::Invalid(cause.to_string()))
}

/// With no answers a push stays at its first rate, and would take half an hour to give up on 12,000 controllers.
fn refuse_silent_fleet(
    mut all: Vec<&Contact>,
    any_answers: impl FnMut(&[&Contact]) -> bool,
) -> Result<(), Error> {
    let (calls, each) = SOUNDINGS;
    // A key is a hash, so the first are from all over the fleet.
    all.sort_unstable_by_key(|contact| contact.key);
    if all.len() <= calls * each || all.chunks(each).take(calls).any(any_answers) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "nothing was pushed, because none of {} controllers from all over the fleet answers; check the way to the \
         fleet, and push again",
        calls * each
    )))
}

#[cfg(test)]
mod tests {
    use super::*;
    use larkspur_grid::Key;
    use larkspur_mesh::Secret;

    fn contact(place: u16) -> Contact {
        let (id, address) = (place.to_string(), ([127, 0, 0, 1], place).into());
        let (sections, sources) = Default::default();
        Contact { key: Key::of(&id), id, address, secret: Secret([0; 32]), badge: None, sections, sources }
    }

    #[test]
    fn a_fleet_that_is_out_of_reach_is_given_up_soon_and_one_with_a_district_in_reach_is_not() {
        let fleet = Vec::from_iter((0..12_000).map(contact));
        let sound = |in_reach: std::ops::Range<u16>| {
            let mut waited = Duration::ZERO;
            let found = refuse_silent_fleet(fleet.iter().collect(), |some| {
                waited += ROLL_CALL;
                some.iter().any(|contact| in_reach.contains(&contact.address.port()))
            });
            assert!(waited < Duration::from_secs(30));
            found.is_ok()
        };
        assert!(!sound(0..0));
        assert!((0..10).all(|district| sound(district * 1200..(district + 1) * 1200)));
    }
}

//! Gives a provisioned fleet's folders to its running controllers.

mod assembly;
mod courier;
mod outcome;
#[cfg(test)]
mod tests;
mod throttle;

pub(crate) use assembly::Assembly;
pub use outcome::{Behind, Cause, Pushed};

use crate::error::{Doing, InFile};
use crate::provision::{CONTROLLERS, folder_of, lock};
use crate::{Error, clock, random};
use courier::{Courier, Parcel};
use larkspur_files::Revisions;
use larkspur_files::folder::Folder;
use larkspur_grid::{Grid, Key};
use larkspur_mesh::MAX_DATAGRAM;
use larkspur_operator::wire::push::Consignment;
use larkspur_operator::{Answer, Client, Contact, Outlets, Request, Roster, caller_address};
use rayon::prelude::*;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

/// How long a controller gets to show that it runs.
const ROLL_CALL: Duration = Duration::from_secs(2);
/// A large fleet is out of reach if this many roll calls, each of this many controllers, get no answer.
const SOUNDINGS: (usize, usize) = (12, 8);

/// Pushes each folder whose revision is `since` or later, and waits until it is in force or its controller is given up.
/// `grid` is the one that the fleet was last provisioned from.
pub fn push(grid: &Grid, fleet: &Path, since: u64) -> Result<Pushed, Error> {
    let _lock = lock(fleet)?;
    let revisions = Revisions::read(fleet)?;
    push_to(grid, fleet, |id| revisions.of(id) >= since)
}

/// The caller holds the fleet's lock.
pub(crate) fn push_to(
    grid: &Grid,
    fleet: &Path,
    is_due: impl Fn(&str) -> bool + Sync,
) -> Result<Pushed, Error> {
    refuse_running_leavers(grid, fleet)?;
    let roster = Roster::read(fleet)?;
    let due = roster.contacts().par_iter().filter(|contact| is_due(&contact.id));
    let parcels = due
        .map(|contact| Ok(pack(&Folder::read(&folder_of(fleet, &contact.id))?)))
        .collect::<Result<_, Error>>()?;
    deliver_to_fleet(&roster, parcels)
}

/// Pushes folders that need not be on any disk, to the addresses in the roster.
pub fn push_folders(roster: &Roster, folders: &[Folder]) -> Result<Pushed, Error> {
    let addressed = folders.par_iter().filter_map(|folder| {
        let (shaped_at, mut parcel) = pack(folder);
        parcel.contact.address = roster.find(&folder.links.id)?.address;
        Some((shaped_at, parcel))
    });
    deliver_to_fleet(roster, addressed.collect())
}

fn deliver_to_fleet(roster: &Roster, mut parcels: Vec<(u64, Parcel)>) -> Result<Pushed, Error> {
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
    deliver(roster.contacts(), parcels)
}

/// Pushes one controller's folder, which need not be on any disk.
pub fn push_folder(folder: &Folder) -> Result<Pushed, Error> {
    let contact = folder.contact();
    deliver(std::slice::from_ref(&contact), vec![pack(folder)])
}

fn deliver(contacts: &[Contact], parcels: Vec<(u64, Parcel)>) -> Result<Pushed, Error> {
    let mut outlets = Outlets::open(caller_address(contacts)).doing("open a socket")?;
    let mut courier = Courier::new(parcels.into_iter().map(|(_, parcel)| parcel).collect(), clock::steady());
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
    let consignment =
        Consignment { revision: folder.slice.revision, digest: files.digest(), packing: random::number() };
    (a.max(b), Parcel { bytes: files.pack(&contact.secret), contact, consignment })
}

fn client(contacts: &[Contact]) -> Result<Client, Error> {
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

/// Once its neighbours have forgotten it, such a controller could close with a key that nobody counts.
fn refuse_running_leavers(grid: &Grid, fleet: &Path) -> Result<(), Error> {
    let in_grid = BTreeSet::from_iter(grid.file().switches.iter().map(|switch| folder_of(fleet, &switch.id)));
    let (controllers, mut leavers) = (fleet.join(CONTROLLERS), Vec::new());
    for entry in controllers.read_dir().in_file(&controllers)? {
        let path = entry.in_file(&controllers)?.path();
        if !in_grid.contains(&path)
            && let Ok(folder) = Folder::read(&path)
            && path == folder_of(fleet, &folder.links.id)
        {
            leavers.push(folder.contact());
        }
    }
    let answers = client(&leavers)?.ask_all(&Vec::from_iter(&leavers), Request::Survey(Key::of(""), None));
    let may_act = |answer: &Answer| !matches!(answer, Answer::Survey(survey) if survey.is_bypassed);
    let running = leavers.iter().zip(answers).filter(|(_, answer)| answer.as_ref().is_some_and(may_act));
    let running = Vec::from_iter(running.map(|(leaver, _)| format!("{:?}", leaver.id)));
    if running.is_empty() {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "nothing was pushed, because a switch that has left the grid still has a running controller; stop {}, and push again",
        running.join(", ")
    )))
}

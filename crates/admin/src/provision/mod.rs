//! Turns a grid and an address list into a folder for each controller, or brings such folders up to date.

mod addresses;
mod changes;
mod guesses;
mod notices;
mod numbering;
mod overruling;
mod steps;

pub use addresses::{known_addresses, parse_addresses, read_addresses};
pub use changes::Changed;
pub use guesses::{Guess, refuse_guesses};
pub use overruling::compare_with_the_field;
pub use steps::{Action, Rollout, Step, has_unlisted_steps};

use crate::keys::{Ledger, Signer, refuse_a_key};
use crate::{Error, Fleet};
use larkspur_files::InFile;
use larkspur_files::folder::{Files, Folder, Keyring, LINKS_FILE, Link, Links, Notice, SLICE_FILE, Spare};
use larkspur_files::private_file::read_limited;
use larkspur_files::revocation::Authority;
use larkspur_files::{PastGrid, Revisions};
use larkspur_grid::{Grid, Key, Neighbour, Slice};
use larkspur_operator::{GRID_FILE, ROSTER_FILE, Roster};
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};
use steps::{Change, Pending, Urgency};

pub(crate) const CONTROLLERS: &str = "controllers";

const EDITED_IN_PLACE: &str = "nothing was written, because this record of the last grid has been edited or removed, so tags \
                               could not follow their lines; keep any edit in a copy outside the fleet's directory, put the \
                               last grid back here, and provision from that copy";

/// Where a controller's folder lies in a fleet's directory.
pub fn folder_of(fleet: &Path, id: &str) -> PathBuf {
    fleet.join(CONTROLLERS).join(file_name(id))
}

/// An id that is no plain file name is made into one.
pub(crate) fn file_name(id: &str) -> String {
    let plain = |(place, letter): (usize, char)| match letter {
        '-' | '.' if place > 0 => letter,
        _ if letter.is_ascii_alphanumeric() => letter,
        _ => '_',
    };
    let name: String = id.chars().take(64).enumerate().map(plain).collect();
    let is_own = name == id && !id.is_empty();
    if is_own { name } else { format!("{name}+{}", hex::encode(Key::of(id).0)) }
}

/// The first few of these ids, for a refusal.
pub(crate) fn named(ids: &[&str]) -> String {
    const MOST: usize = 10;
    let first = Vec::from_iter(ids.iter().take(MOST).map(|id| format!("{id:?}"))).join(", ");
    if ids.len() > MOST { format!("{first} and {} more", ids.len() - MOST) } else { first }
}

/// What the running controllers have shown, and the fleet's files can't.
#[derive(Clone, Default)]
pub struct Inspected<'a> {
    /// These get a tag, whatever the grids show.
    pub changed: Changed,
    /// The only change is a bypass, and `changed` has every tag that it needs.
    pub is_complete: bool,
    /// A switch that the files had as manual, though its controller never left service.
    pub never_left: Option<&'a str>,
}

/// `addresses` are in the order of the grid's switches. Nothing is written unless all that exists can be read.
///
/// `list` tells the operator the steps, and says whether it could. Until it has, every provisioning lists them again.
/// With a `revision`, every folder gets that number, changed or not.
pub fn provision(
    inspected: &Inspected,
    revision: Option<u64>,
    grid: &Grid,
    addresses: &[SocketAddr],
    fleet: &Fleet,
    list: impl FnOnce(&Rollout) -> bool,
) -> Result<Rollout, Error> {
    let fleet = fleet.path();
    let (mut pending, roster_path) = (Pending::read(fleet)?, fleet.join(ROSTER_FILE));
    let earlier = grid.switches().par_iter().map(|switch| earlier_links(fleet, &switch.id));
    let roster = roster_path.exists().then(|| Roster::read(&roster_path)).transpose()?;
    roster.iter().try_for_each(|roster| refuse_a_key(roster, fleet))?;
    let revisions = Revisions::read(fleet)?;
    let last_grid = last_grid(fleet, &revisions)?;
    if let Some(last) = &last_grid {
        keep_first_known_grid(fleet, last, revisions.newest)?;
    }
    let mut changed = inspected.changed.clone();
    if let Some(roster) = roster.as_ref().filter(|_| !inspected.is_complete) {
        changed.add(&Changed::between(roster, last_grid.as_ref(), grid, addresses));
    }
    let (earlier, ledger) = (earlier.collect::<Result<Vec<_>, _>>()?, Ledger::read(fleet)?);
    let was_bypassed = |id: &&String| last_grid.as_ref().is_some_and(|it| it.manual_switch(id).is_some());
    let returning = grid.switches().iter().map(|switch| &switch.id).filter(was_bypassed);
    let stale = returning.filter(|id| may_have_missed_a_rotation(fleet, id, &ledger)).cloned().collect();
    let writer = Writer {
        grid,
        addresses,
        fleet,
        changed,
        roster,
        never_left: inspected.never_left,
        has_unfinished_shapes: pending.changes.values().any(|change| change.urgency == Urgency::Membership),
        stale,
        notices: notices::notices(grid, fleet),
        authority: Signer::open(fleet, &ledger.revoked(earlier.iter().flatten()))?.authority(),
        revoked: earlier.iter().flatten().flat_map(|links| &links.revoked).copied().collect(),
        earlier,
        keyring: Keyring::random(),
    };
    let mut folders = writer.numbered_folders(revisions.newest, revision)?;
    let revisions = revisions
        .followed_by(folders.iter().map(|it| (it.links.id.clone(), it.slice.revision)).collect(), revision);
    folders.iter_mut().for_each(|folder| revisions.stamp(folder));
    let changes: Vec<Option<Change>> = folders.par_iter().map(|folder| writer.change(folder)).collect();

    // Once a folder is written, nothing else shows that its controller is behind.
    writer.add_to(&mut pending, &changes);
    pending.tags.extend(writer.changed.sections.iter().cloned());
    pending.save(fleet)?;
    let revisions = revisions.beside(None);
    revisions.write(fleet)?;
    // A provisioning that was cut short may have left a folder that reads right, and is not yet on the disk.
    let changed = folders.par_iter().filter(|folder| pending.changes.contains_key(&folder.links.id));
    changed.try_for_each(|folder| folder.files().write(&folder_of(fleet, &folder.links.id)))?;
    PastGrid::keep(fleet, grid, revisions.newest, ms_since_1970(SystemTime::now()))?;
    Roster::write_grid(grid, fleet)?;
    let revisions = revisions.beside(Some(grid));
    revisions.write(fleet)?;
    let roster = Roster::new(folders.iter().map(Folder::contact).collect());
    roster.write(fleet)?;
    ledger.write_keys(fleet, grid, &roster, &revisions)?;

    let tags = Vec::from_iter(pending.tags.iter().filter(|id| grid.section_index(id).is_some()).cloned());
    let mut steps = pending.steps(fleet, |id| grid.switch_index(id));
    for step in &mut steps {
        let ends =
            grid.switch_index(&step.switch).into_iter().flat_map(|switch| &grid.switches()[switch].ends);
        step.tags = ends.filter(|end| tags.contains(end)).cloned().collect();
    }
    let unchanged = folders.len() - steps.iter().filter(|step| step.action != Action::Stop).count();
    let rollout =
        Rollout { revision: revisions.newest, written: folders.len() - unchanged, unchanged, steps, tags };
    if list(&rollout) {
        Pending::forget(fleet)?;
    }
    Ok(rollout)
}

/// Release 0.7.0 kept only the last grid. It has been the fleet's at least since its file was written.
fn keep_first_known_grid(fleet: &Path, last: &Grid, revision: u64) -> Result<(), Error> {
    if PastGrid::all(fleet)?.is_empty() {
        let path = fleet.join(GRID_FILE);
        let written = path.metadata().and_then(|file| file.modified()).in_file(&path)?;
        PastGrid::keep(fleet, last, revision, ms_since_1970(written))?;
    }
    Ok(())
}

fn ms_since_1970(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}

/// None only if the fleet is new, or is of a release that kept no grid.
fn last_grid(fleet: &Path, revisions: &Revisions) -> Result<Option<Grid>, Error> {
    let (path, grid) = (fleet.join(GRID_FILE), Roster::read_grid(fleet).ok());
    if revisions.is_of_another_grid(grid.as_ref()) || (grid.is_none() && path.exists()) {
        return Err(Error::file(&path, EDITED_IN_PLACE));
    }
    Ok(grid)
}

/// A grid file that knows nothing of a bypass must not end it, with none of the checks that `unbypass` makes.
pub fn refuse_to_end_bypasses(grid: &Grid, fleet: &Fleet) -> Result<(), Error> {
    let fleet = fleet.path();
    let Some(last) = last_grid(fleet, &Revisions::read(fleet)?)? else { return Ok(()) };
    let is_bypassed = |id: &&String| last.manual_switch(id).is_some() && folder_of(fleet, id).exists();
    let ended = Vec::from_iter(grid.switches().iter().map(|switch| &switch.id).filter(is_bypassed));
    if ended.is_empty() {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "nothing was written, because the fleet has bypassed {ended:?}; mark each as manual in the grid file, or \
         first put it back with `ask unbypass`"
    )))
}

/// A folder with no stamp is older than the ledger's note of rotations.
fn may_have_missed_a_rotation(fleet: &Path, id: &str, ledger: &Ledger) -> bool {
    let Ok(Folder { slice, links }) = Folder::read(&folder_of(fleet, id)) else { return true };
    links.stamp.is_none() || links.operator_spare.is_some() || Some(slice.revision) < ledger.rotated_at
}

/// None for a folder that was copied from another switch's, whose secrets are not this one's to keep.
fn earlier_links(fleet: &Path, id: &str) -> Result<Option<Links>, Error> {
    let folder = folder_of(fleet, id);
    let exists = folder.join(LINKS_FILE).try_exists().in_file(&folder)?;
    let hint = |error| Error::Invalid(format!("{error}; delete it to give this controller new secrets"));
    Ok(exists.then(|| Links::read(&folder).map_err(hint)).transpose()?.filter(|links| links.id == id))
}

struct Writer<'a> {
    grid: &'a Grid,
    addresses: &'a [SocketAddr],
    fleet: &'a Path,
    /// Of the last provisioning that was finished.
    roster: Option<Roster>,
    never_left: Option<&'a str>,
    has_unfinished_shapes: bool,
    /// The controllers that come back from a bypass, and may have missed a rotation.
    stale: BTreeSet<String>,
    changed: Changed,
    notices: Vec<Vec<Notice>>,
    earlier: Vec<Option<Links>>,
    authority: Authority,
    /// By earlier releases, which signed nothing.
    revoked: BTreeSet<u64>,
    keyring: Keyring,
}

impl Writer<'_> {
    fn change(&self, folder: &Folder) -> Option<Change> {
        let (id, contact) = (&folder.links.id, folder.contact());
        let path = folder_of(self.fleet, id);
        let is_running =
            self.roster.as_ref().map_or_else(|| path.exists(), |roster| roster.find(id).is_some());
        if !is_running {
            let urgency = Urgency::Membership;
            return Some(Change { urgency, action: Action::Start, driver: false, is_out_of_reach: false });
        }
        if is_current(&folder.files(), &path) {
            return None;
        }
        let urgency = match Folder::read(&path) {
            Ok(old) if !old.slice.has_shapes_of(&folder.slice) => Urgency::Membership,
            Ok(mut old) => {
                old.links.note_inherited_secrets(&old.links.clone(), old.slice.revision);
                old.links.stamp = folder.links.stamp;
                if old.links == folder.links { Urgency::DomainOnly } else { Urgency::Link }
            }
            Err(_) => Urgency::Membership,
        };
        let old = self.roster.as_ref().and_then(|roster| roster.find(id));
        let driver = old.is_some_and(|old| contact.has_lost_its_bearings(old));
        let is_out_of_reach =
            old.is_some_and(|old| (old.address, old.secret) != (contact.address, contact.secret));
        Some(Change { urgency, action: Action::Restart, driver, is_out_of_reach })
    }

    /// `changes` are in the order of the grid's switches.
    fn add_to(&self, pending: &mut Pending, changes: &[Option<Change>]) {
        for (switch, change) in self.grid.switches().iter().zip(changes) {
            let both = pending.changes.remove(&switch.id).into_iter().chain(*change);
            // A switch that was to be stopped is in the grid again.
            if let Some(change) = both.filter(|change| change.action != Action::Stop).reduce(Change::and) {
                pending.changes.insert(switch.id.clone(), change);
            }
        }
        let has_left = |id: &str| self.grid.switch_index(id).is_none();
        pending.changes.retain(|id, change| !has_left(id) || change.action == Action::Stop);
        let retired = self.roster.iter().flat_map(Roster::contacts).filter(|old| has_left(&old.id));
        pending.changes.extend(retired.map(|old| (old.id.clone(), Change::STOP)));
    }

    fn folder(&self, switch: usize, slice: Slice, revision: u64) -> Folder {
        let address_of = |neighbour: &Neighbour| match self.grid.switch_index(&neighbour.id) {
            Some(neighbour) => self.addresses[neighbour],
            None => {
                self.earlier_link(switch, &neighbour.id).expect("a bypassed controller had a link").address
            }
        };
        let mut folder = Folder::new(Arc::new(slice), self.addresses[switch], &self.keyring, address_of);
        let contact = self.roster.as_ref().and_then(|roster| roster.find(&folder.links.id)).cloned();
        let contact = contact.unwrap_or_else(|| folder.contact());
        self.changed.date(
            &mut folder,
            self.earlier[switch].as_ref().map(|links| (links, &contact)),
            revision,
        );
        let links = &mut folder.links;
        let is_new = self.is_new(&links.id);
        if let Some(earlier) = &self.earlier[switch] {
            links.rejoined_at = is_new.then_some(revision).or(earlier.rejoined_at);
            (links.stamp, links.inherited_from) = (earlier.stamp, earlier.inherited_from);
            let fresh = std::mem::replace(&mut links.operator_secret, earlier.operator_secret);
            // The old secret still has to carry this folder to it.
            let is_stale = self.stale.contains(&links.id);
            links.operator_spare = if is_stale { Some(Spare::Next(fresh)) } else { earlier.operator_spare };
        }
        links.notices.clone_from(&self.notices[switch]);
        links.authority = Some(self.authority);
        links.revoked.clone_from(&self.revoked);
        for link in &mut links.neighbours {
            // A pair keeps its secret only if both still have it, so deleting a folder replaces all of its secrets.
            let is_shared = |own: &Link, other| {
                let is_stale = self.stale.contains(&links.id) || self.stale.contains(&own.id);
                let theirs = self.earlier_link(other, &links.id).filter(|_| !is_stale);
                theirs.is_some_and(|theirs| theirs.accepts(own.secret) && own.accepts(theirs.secret))
            };
            if let Some(own) = self.earlier_link(switch, &link.id)
                && self.grid.switch_index(&link.id).is_none_or(|other| is_shared(own, other))
            {
                *link = Link { address: link.address, ..own.clone() };
            }
        }
        folder
    }

    /// It joins a fleet that has been provisioned before.
    fn is_new(&self, id: &str) -> bool {
        self.never_left != Some(id) && self.roster.as_ref().is_some_and(|roster| roster.find(id).is_none())
    }

    fn earlier_link(&self, switch: usize, neighbour: &str) -> Option<&Link> {
        self.earlier[switch].as_ref()?.to(neighbour)
    }
}

fn is_current(files: &Files, folder: &Path) -> bool {
    let holds = |name, bytes: &[u8]| read_limited(&folder.join(name)).is_ok_and(|found| found == bytes);
    holds(LINKS_FILE, &files.links) && holds(SLICE_FILE, &files.slice)
}

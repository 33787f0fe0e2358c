//! The administrator's work on a provisioned fleet: issuing and revoking keys, and replacing secrets.

mod ended;
mod ledger;
mod rotation;
mod signer;
mod spread;

pub(crate) use ended::old_computer;
pub use ledger::Ledger;
pub use rotation::Goal;
pub(crate) use signer::Signer;

use crate::provision::{folder_of, has_unlisted_steps};
use crate::push::{Behind, Pushed, has_waiting_change, leavers, push_to, refuse_waiting_change, what_waits};
use crate::{Error, Fleet};
use larkspur_files::InFile;
use larkspur_files::folder::{Folder, Keyring, Link, Links, Spare};
use larkspur_files::revocation::serial_of_secret;
use larkspur_files::{Contact, Revisions, Role, random};
use larkspur_grid::{Grid, Label};
use larkspur_operator::Roster;
use ledger::{folder_of_key, next_serial};
use rayon::prelude::*;
use rotation::AllLinks;
use spread::Spread;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

pub const ROTATION_IS_DUE: &str = "This fleet has secrets from release 0.6.0 or earlier, and takes no new grid until \
                                   they are replaced. Give `keys rotate`, hand out the keys, and give `keys rotate --finish`.";

/// How long a silent controller is asked for, by a command that only revokes and by one that then pushes folders too.
const PATIENCE: Duration = Duration::from_secs(10);
const PATIENCE_BEFORE_A_PUSH: Duration = Duration::from_secs(4);

/// A fleet's secrets and keys.
pub struct Keys<'a> {
    fleet: &'a Fleet,
    grid: Grid,
    roster: Roster,
    links: AllLinks,
    revisions: Revisions,
    signer: Signer,
    pub ledger: Ledger,
}

pub(crate) fn refuse_a_key(roster: &Roster, directory: &Path) -> Result<(), Error> {
    match roster.is_a_key() {
        true => Err(Error::file(directory, "it is an operator's key; give the fleet's own directory")),
        false => Ok(()),
    }
}

impl<'a> Keys<'a> {
    pub fn open(locked: &'a Fleet) -> Result<Self, Error> {
        let fleet = locked.path();
        let roster = Roster::read(fleet)?;
        refuse_a_key(&roster, fleet)?;
        if has_unlisted_steps(fleet) {
            return Err(Error::file(fleet, "its last provisioning was cut short; provision it again first"));
        }
        let (grid, revisions, ledger) =
            (Roster::read_grid(fleet)?, Revisions::read(fleet)?, Ledger::read(fleet)?);
        let read = |Contact { id, .. }: &Contact| Ok((id.clone(), links_of(fleet, id)?));
        let links: AllLinks = roster.contacts().par_iter().map(read).collect::<Result<_, Error>>()?;
        let signer = Signer::open(fleet, &ledger.revoked(links.values()))?;
        Ok(Self { fleet: locked, grid, roster, links, revisions, signer, ledger })
    }

    /// Returns the key's folder. The controllers honour it at once, with no push.
    pub fn issue(mut self, name: Label, role: Role) -> Result<PathBuf, Error> {
        self.ledger.issue(name, role, self.signer.revoked())?;
        self.ledger.write(self.fleet.path())?;
        self.write_rosters()?;
        Ok(folder_of_key(self.fleet.path(), name))
    }

    /// It pushes no folder, so no change of the grid goes with it, and none holds it up.
    pub fn revoke(mut self, name: Label) -> Result<Pushed, Error> {
        self.strike_off(name)?;
        let serials = self.ledger.revoked(std::iter::empty());
        let new = &serials - self.signer.revoked();
        self.merge(&new, Some(name), PATIENCE, None)
    }

    pub(crate) fn merge_before_a_push(&mut self, stolen: Option<&str>) -> Result<Pushed, Error> {
        let serials = stolen.map(|id| links_of(self.fleet.path(), id)).transpose()?;
        self.merge(&serials.iter().flat_map(serials_of).collect(), None, PATIENCE_BEFORE_A_PUSH, stolen)
    }

    /// Revokes these serials, and merges this copy's list with every controller's, a bypassed one's too.
    ///
    /// Issuing leaves no trace at the controllers, so another copy may have given `name` a later key than this one knows.
    /// Once this copy has their revocations, that can only be the name's next. So that one is revoked as well.
    fn merge(
        &mut self,
        new: &BTreeSet<u64>,
        name: Option<Label>,
        patience: Duration,
        stolen: Option<&str>,
    ) -> Result<Pushed, Error> {
        let fleet = self.fleet.path();
        self.signer.add(fleet, new.iter().copied())?;
        let mut contacts = self.renewed_roster().contacts().to_vec();
        let leavers = leavers::folders(&self.grid, fleet)?;
        contacts.extend(
            leavers.iter().filter(|it| self.grid.manual_switch(&it.links.id).is_some()).map(Folder::contact),
        );
        contacts.retain(|contact| Some(contact.id.as_str()) != stolen);
        let mut spread = Spread::to(&contacts, patience)?;
        spread.tell(&Vec::from_iter(new.iter().map(|&serial| self.signer.sign(serial))));
        let learned = spread.learn(&self.signer);
        self.signer.add(fleet, learned)?;
        let next = name.map(|name| next_serial(name, self.signer.revoked()));
        self.signer.add(fleet, next)?;

        for name in self.ledger.bearers_of(self.signer.revoked()) {
            self.strike_off(name)?;
        }
        let is_stolen = |computer: &&Links| {
            computer
                .operator_secrets()
                .any(|secret| self.signer.revoked().contains(&serial_of_secret(secret)))
        };
        let computers = self.links.values().chain(leavers.iter().map(|folder| &folder.links));
        for id in Vec::from_iter(computers.filter(is_stolen).map(|computer| computer.id.clone())) {
            self.shut_out(&id)?;
        }
        Ok(spread.finish(&self.signer, |id| self.links.contains_key(id)))
    }

    fn strike_off(&mut self, name: Label) -> Result<(), Error> {
        self.ledger.revoke(name)?;
        self.ledger.write(self.fleet.path())?;
        let folder = folder_of_key(self.fleet.path(), name);
        if folder.exists() {
            fs::remove_dir_all(&folder).in_file(&folder)?;
        }
        Ok(())
    }

    /// Replaces every secret that this controller has, with no time in which both count, and tells only the others.
    pub fn revoke_controller(mut self, id: &str) -> Result<Pushed, Error> {
        if !folder_of(self.fleet.path(), id).exists() {
            return Err(Error::Invalid(format!("the fleet has no controller {id:?}")));
        }
        self.merge_and_push(Some(id))
    }

    fn shut_out(&mut self, id: &str) -> Result<(), Error> {
        let old = links_of(self.fleet.path(), id)?;
        self.signer.add(self.fleet.path(), serials_of(&old))?;
        let fresh = with_fresh_secrets(old);
        // Its own folder goes first. From then on no push reaches the old computer, whatever is cut short.
        self.write_folders(vec![fresh.clone()])?;
        self.revise(|own, _| {
            for link in own.neighbours.iter_mut().filter(|link| link.id == id) {
                (link.secret, link.spare) =
                    (fresh.to(&own.id).map_or_else(random::secret, |it| it.secret), None);
            }
        })?;
        Ok(())
    }

    /// An old copy of the fleet has secrets that have ended. So the controllers refuse its folders and name those. This
    /// ends them here too, and pushes again.
    pub(crate) fn end_old_secrets(
        &mut self,
        mut pushed: Pushed,
        made_safe: Option<&str>,
    ) -> Result<Pushed, Error> {
        while !pushed.ended.is_empty() && self.end_secrets(&pushed.ended)? {
            pushed = push_to(&self.grid, self.fleet, made_safe, |_| true)?;
        }
        Ok(pushed)
    }

    fn end_secrets(&mut self, serials: &BTreeSet<u64>) -> Result<bool, Error> {
        let has_finished_any = self.revise(|own, _| ended::forget(own, serials))?;
        // A secret that has ended with no successor was a revoked computer's.
        let mut stolen = BTreeSet::new();
        for own in self.links.values() {
            let neighbours = own.neighbours.iter().map(|link| link.id.clone());
            stolen.extend(neighbours.filter(|id| ended::is_disowned(id, own, serials)));
        }
        stolen.iter().try_for_each(|id| self.shut_out(id))?;
        Ok(has_finished_any || !stolen.is_empty())
    }

    /// Ends the old operator secret of a controller that `pushed` has put back after a bypass.
    pub fn readmit(&mut self, id: &str, mut pushed: Pushed) -> Result<Pushed, Error> {
        while self.links[id].operator_spare.is_some() && pushed.behind.iter().all(|it| it.switch != id) {
            self.revise(|own, all| rotation::advance(own, all, Goal::ForgetOld, |it| it == id))?;
            pushed.followed_by(push_to(&self.grid, self.fleet, None, |it| it == id)?);
        }
        Ok(pushed)
    }

    /// The same for each controller that its `unbypass` left behind. A rotation that is under way will see to them.
    pub(crate) fn readmit_all(&mut self, pushed: Pushed) -> Result<Pushed, Error> {
        let returned =
            self.links.values().filter(|own| own.rejoined_at.is_some() && !self.ledger.is_rotating);
        let returned = Vec::from_iter(returned.map(|own| own.id.clone()));
        returned.iter().try_fold(pushed, |pushed, id| self.readmit(id, pushed))
    }

    fn deliver(&mut self, is_due: impl Fn(&str) -> bool + Sync) -> Result<Pushed, Error> {
        let pushed = push_to(&self.grid, self.fleet, None, is_due)?;
        self.end_old_secrets(pushed, None)
    }

    /// Takes each secret as far toward the goal as the controllers that answer allow.
    pub fn rotate(mut self, goal: Goal) -> Result<Pushed, Error> {
        refuse_waiting_change(self.fleet, None)?;
        if goal == Goal::ForgetOld && self.is_rotation_due() && !self.ledger.is_rotating {
            return Err(Error::Invalid("no rotation has begun; first rotate without --finish".into()));
        }
        // Finishing would leave some secrets as they were, and seem to have replaced them all.
        if goal == Goal::ForgetOld && self.links.values().any(|own| rotation::is_half_begun(own, &self.links))
        {
            return Err(Error::Invalid(
                "the rotation was cut short as it began; first rotate again, without --finish".into(),
            ));
        }
        // An old copy must not hand new secrets to a computer that has been revoked since.
        self.merge_before_a_push(None)?;
        self.ledger.is_ending_old_secrets = goal == Goal::UseNew && self.is_rotation_due();
        if goal == Goal::UseNew {
            self.begin_rotation()?;
        }
        self.ledger.rotated_at = Some(self.revisions.newest.saturating_add(1));
        self.ledger.is_rotating = goal == Goal::UseNew;
        self.ledger.write(self.fleet.path())?;
        let pushed = self.advance_to(goal)?;
        // Only now, since the push needed their old secrets to see that none of them runs.
        if goal == Goal::ForgetOld {
            self.renew_leavers()?;
        }
        Ok(pushed)
    }

    fn begin_rotation(&mut self) -> Result<(), Error> {
        // A former secret that has outlasted its rotation must not pass for a step of this one.
        let has_former = |own: &Links| matches!(own.operator_spare, Some(Spare::Former(_)));
        let is_new = !self.ledger.is_rotating && self.links.values().any(|own| own.operator_spare.is_none());
        let stragglers = self.links.values().filter(|own| is_new && has_former(own));
        let stragglers = BTreeSet::from_iter(stragglers.map(|own| own.id.clone()));
        if !stragglers.is_empty() {
            self.advance_to(Goal::ForgetOld)?;
        }
        let keyring = Keyring::random();
        self.revise(|own, all| {
            own.operator_spare.take_if(|_| stragglers.contains(&own.id));
            rotation::begin(own, all, &keyring)
        })?;
        Ok(())
    }

    /// A switch that has left the grid is installed from its folder if it returns.
    fn renew_leavers(&self) -> Result<(), Error> {
        for Folder { slice, links } in leavers::folders(&self.grid, self.fleet.path())? {
            if self.grid.manual_switch(&links.id).is_none() {
                let path = folder_of(self.fleet.path(), &links.id);
                Folder { slice, links: with_fresh_secrets(links) }.files().write(&path)?;
            }
        }
        Ok(())
    }

    fn advance_to(&mut self, goal: Goal) -> Result<Pushed, Error> {
        // The keys that have been handed out lack the next secrets of these, which must keep the old until a later command.
        let is_late = |own: &&Links| matches!(own.operator_spare, Some(Spare::Next(_)));
        let late = BTreeSet::from_iter(self.links.values().filter(is_late).map(|own| own.id.clone()));
        let goal_of = |id: &str| if late.contains(id) { Goal::UseNew } else { goal };
        loop {
            let mut pushed = self.deliver(|_| true)?;
            let behind = BTreeSet::from_iter(pushed.behind.iter().map(|it| it.switch.clone()));
            if !self
                .revise(|own, all| rotation::advance(own, all, goal_of(&own.id), |id| !behind.contains(id)))?
            {
                pushed
                    .count_as_behind(late.iter().filter(|id| goal_of(id) != goal).map(|id| Behind::late(id)));
                return Ok(pushed);
            }
        }
    }

    /// Gives every controller the revocations and its folder.
    pub fn push(mut self) -> Result<Pushed, Error> {
        self.merge_and_push(None)
    }

    fn merge_and_push(&mut self, stolen: Option<&str>) -> Result<Pushed, Error> {
        let merged = self.merge_before_a_push(stolen)?;
        if has_waiting_change(self.fleet, None)? {
            let behind =
                String::from_iter(merged.behind.iter().map(|it| format!(" {:?} is behind.", it.switch)));
            return Err(Error::Invalid(format!(
                "the revocations are in force at {} controllers.{behind} No folder was sent, because {}. \
                 Give `provision --push` with the grid that is true now",
                merged.in_force,
                what_waits(self.fleet)?
            )));
        }
        self.revise(|_, _| ())?;
        let pushed = self.deliver(|id| Some(id) != stolen)?;
        let mut pushed = self.readmit_all(pushed)?;
        pushed.count_as_behind(merged.behind);
        Ok(pushed)
    }

    /// Release 0.6.0 kept no record of a computer that it revoked, so an older copy of the fleet could let that back in.
    /// A rotation ends every such copy.
    pub fn is_rotation_due(&self) -> bool {
        let has_old_secrets =
            self.links.values().any(|own| own.stamp.is_none() || own.inherited_from.is_some());
        let has_finished_one = self.ledger.rotated_at.is_some() && !self.ledger.is_rotating;
        self.ledger.is_ending_old_secrets || (has_old_secrets && !has_finished_one)
    }

    /// A fleet that is due a rotation takes no new grid, unless one is waiting, which would hold the rotation up.
    pub fn refuse_a_change_before_the_rotation(fleet: &Fleet, grid: &Grid) -> Result<(), Error> {
        let Ok(keys) = Keys::open(fleet) else { return Ok(()) };
        if keys.is_rotation_due() && keys.grid.file() != grid.file() && !has_waiting_change(fleet, None)? {
            return Err(Error::Invalid(format!("nothing was written. {ROTATION_IS_DUE}")));
        }
        Ok(())
    }

    /// Edits each controller's links in the light of all as they were, and says whether any has changed.
    fn revise(&mut self, edit: impl Fn(&mut Links, &AllLinks)) -> Result<bool, Error> {
        let authority = Some(self.signer.authority());
        let changed = Vec::from_iter(self.links.values().filter_map(|old| {
            let mut new = old.clone();
            new.authority = authority;
            edit(&mut new, &self.links);
            (new != *old).then_some(new)
        }));
        let has_changed = !changed.is_empty();
        self.write_folders(changed)?;
        self.write_rosters()?;
        Ok(has_changed)
    }

    fn write_folders(&mut self, changed: Vec<Links>) -> Result<(), Error> {
        self.revisions.advance(changed.iter().map(|links| links.id.clone()));
        self.revisions.write(self.fleet.path())?;
        changed.par_iter().try_for_each(|links| {
            let path = folder_of(self.fleet.path(), &links.id);
            let mut folder = Folder::read(&path)?;
            let earlier = std::mem::replace(&mut folder.links, links.clone());
            folder.links.note_inherited_secrets(&earlier, folder.slice.revision);
            let slice = Arc::make_mut(&mut folder.slice);
            slice.revision = self.revisions.newest.max(slice.revision.saturating_add(1));
            self.revisions.stamp(&mut folder);
            folder.files().write(&path)
        })?;
        for links in changed {
            self.links.entry(links.id.clone()).and_modify(|old| *old = links);
        }
        Ok(())
    }

    fn renewed_roster(&self) -> Roster {
        let renew = |old: &Contact| Contact { secret: self.links[&old.id].operator_secret, ..old.clone() };
        Roster::new(self.roster.contacts().iter().map(renew).collect())
    }

    fn write_rosters(&self) -> Result<(), Error> {
        let roster = self.renewed_roster();
        roster.write(self.fleet.path())?;
        self.ledger.write_keys(self.fleet.path(), &self.grid, &roster, &self.revisions)
    }
}

fn with_fresh_secrets(mut links: Links) -> Links {
    (links.operator_secret, links.operator_spare) = (random::secret(), None);
    links.neighbours.iter_mut().for_each(|link| (link.secret, link.spare) = (random::secret(), None));
    links
}

/// One for each secret that a computer has.
fn serials_of(computer: &Links) -> impl Iterator<Item = u64> {
    computer
        .operator_secrets()
        .chain(computer.neighbours.iter().flat_map(Link::secrets))
        .map(serial_of_secret)
}

fn links_of(fleet: &Path, id: &str) -> Result<Links, Error> {
    let folder = folder_of(fleet, id);
    let own = Some(Links::read(&folder)?).filter(|links| links.id == id);
    own.ok_or_else(|| Error::file(&folder, "it is another controller's; provision the fleet again"))
}

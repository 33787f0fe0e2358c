//! The administrator's work on a provisioned fleet: issuing and revoking keys, and replacing secrets.

mod ended;
mod ledger;
mod rotation;

pub(crate) use ended::old_computer;
pub use ledger::Ledger;
pub use rotation::Goal;

use crate::provision::{folder_of, has_unlisted_steps};
use crate::push::{Pushed, leavers, push_to, refuse_waiting_change};
use crate::{Error, Fleet};
use larkspur_files::InFile;
use larkspur_files::codec::serial_from;
use larkspur_files::folder::{Folder, Keyring, Links, Spare};
use larkspur_files::{Contact, Revisions, Role, random};
use larkspur_grid::{Grid, Label};
use larkspur_operator::Roster;
use ledger::{folder_of_key, next_serial};
use rayon::prelude::*;
use rotation::AllLinks;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// A fleet's secrets and keys.
pub struct Keys<'a> {
    fleet: &'a Fleet,
    grid: Grid,
    roster: Roster,
    links: AllLinks,
    revisions: Revisions,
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
        let links = roster.contacts().par_iter().map(read).collect::<Result<_, Error>>()?;
        Ok(Self { fleet: locked, grid, roster, links, revisions, ledger })
    }

    /// Returns the key's folder. The controllers honour it at once, with no push.
    pub fn issue(mut self, name: Label, role: Role) -> Result<PathBuf, Error> {
        let revoked = self.ledger.revoked(self.links.values());
        self.ledger.issue(name, role, &revoked)?;
        self.ledger.write(self.fleet.path())?;
        self.write_rosters()?;
        Ok(folder_of_key(self.fleet.path(), name))
    }

    pub fn revoke(mut self, name: Label) -> Result<Pushed, Error> {
        self.ledger.unsettled.push(name);
        let knows_the_key = self.ledger.has_valid_key(name);
        self.strike_off(name)?;
        // Issuing makes no revision, so nothing shows that another copy has given the name its next key.
        if !knows_the_key {
            let next = next_serial(name, &self.ledger.revoked(self.links.values()));
            self.take_up_revocations(&BTreeSet::from([next]))?;
        }
        self.push()
    }

    /// Another copy of the fleet may have given a name a later key than the one that this copy has revoked. Once this
    /// copy has the controllers' revocations, that is the name's next. Returns whether it has revoked any.
    fn settle_revocations(&mut self, pushed: &Pushed) -> Result<bool, Error> {
        if pushed.in_force == 0 || pushed.has_met_another_copy() {
            return Ok(false);
        }
        let has_caught_up = self.ledger.caught_up_at == self.revisions.overruled_at();
        if has_caught_up && self.ledger.unsettled.is_empty() {
            return Ok(false);
        }
        let may_have_missed_keys = !has_caught_up && !self.ledger.unsettled.is_empty();
        if may_have_missed_keys {
            let revoked = self.ledger.revoked(self.links.values());
            let later = self.ledger.unsettled.iter().map(|&name| next_serial(name, &revoked));
            self.take_up_revocations(&later.collect())?;
        }
        if pushed.behind.is_empty() {
            self.ledger.caught_up_at = self.revisions.overruled_at();
        }
        self.ledger.unsettled.clear();
        self.ledger.write(self.fleet.path())?;
        Ok(may_have_missed_keys)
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
        self.shut_out(id)?;
        self.deliver(|other| other != id)
    }

    fn shut_out(&mut self, id: &str) -> Result<(), Error> {
        let old = links_of(self.fleet.path(), id)?;
        let mut fresh = with_fresh_secrets(old.clone());
        fresh.revoked.extend(serials_of(&old));
        // Its own folder goes first. From then on no push reaches the old computer, whatever is cut short.
        self.write_folders(vec![fresh.clone()])?;
        self.revise(|own, _| {
            own.revoked.extend(&fresh.revoked);
            for link in own.neighbours.iter_mut().filter(|link| link.id == id) {
                (link.secret, link.spare) =
                    (fresh.to(&own.id).map_or_else(random::secret, |it| it.secret), None);
            }
        })?;
        Ok(())
    }

    /// An old copy of the fleet lacks the later revocations, and has secrets that have ended. So the controllers refuse its
    /// folders and name those. This takes them up, and pushes again.
    pub(crate) fn learn_revocations(
        &mut self,
        mut pushed: Pushed,
        made_safe: Option<&str>,
    ) -> Result<Pushed, Error> {
        while self.learn_from(&pushed)? {
            pushed = push_to(&self.grid, self.fleet, made_safe, |_| true)?;
        }
        if self.settle_revocations(&pushed)? {
            pushed = push_to(&self.grid, self.fleet, made_safe, |_| true)?;
        }
        Ok(pushed)
    }

    /// Returns whether any folder has changed. A controller names ended secrets only once its folder has every revocation.
    fn learn_from(&mut self, pushed: &Pushed) -> Result<bool, Error> {
        if !pushed.lacking.is_empty() {
            self.take_up_revocations(&pushed.lacking)
        } else if !pushed.ended.is_empty() {
            self.end_secrets(&pushed.ended)
        } else {
            Ok(false)
        }
    }

    fn take_up_revocations(&mut self, serials: &BTreeSet<u64>) -> Result<bool, Error> {
        self.ledger.bearers_of(serials).into_iter().try_for_each(|name| self.strike_off(name))?;
        let absent = leavers::folders(&self.grid, self.fleet.path())?;
        let computers = self.links.values().chain(absent.iter().map(|folder| &folder.links));
        let stolen = computers.filter(|it| serials_of(it).any(|serial| serials.contains(&serial)));
        let stolen = Vec::from_iter(stolen.map(|it| it.id.clone()));
        stolen.iter().try_for_each(|id| self.shut_out(id))?;
        Ok(self.revise(|own, _| own.revoked.extend(serials))? || !stolen.is_empty())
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
        self.learn_revocations(pushed, None)
    }

    /// Takes each secret as far toward the goal as the controllers that answer allow.
    pub fn rotate(mut self, goal: Goal) -> Result<Pushed, Error> {
        refuse_waiting_change(self.fleet, None)?;
        // Finishing would leave some secrets as they were, and seem to have replaced them all.
        if goal == Goal::ForgetOld && self.links.values().any(|own| rotation::is_half_begun(own, &self.links))
        {
            return Err(Error::Invalid(
                "the rotation was cut short as it began; first rotate again, without --finish".into(),
            ));
        }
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
                pushed.count_as_late(late.difference(&behind).filter(|id| goal_of(id) != goal));
                return Ok(pushed);
            }
        }
    }

    /// Gives every controller its folder, with every revocation.
    pub fn push(mut self) -> Result<Pushed, Error> {
        self.revise(|_, _| ())?;
        let pushed = self.deliver(|_| true)?;
        let mut pushed = self.readmit_all(pushed)?;
        let revoked = self.ledger.revoked(self.links.values());
        pushed.count_as_bypassed(leavers::running_without(&revoked, &self.grid, self.fleet.path())?);
        Ok(pushed)
    }

    /// Edits each controller's links in the light of all as they were, and says whether any has changed.
    fn revise(&mut self, edit: impl Fn(&mut Links, &AllLinks)) -> Result<bool, Error> {
        let revoked = self.ledger.revoked(self.links.values());
        let changed = Vec::from_iter(self.links.values().filter_map(|old| {
            let mut new = old.clone();
            new.revoked.clone_from(&revoked);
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

    fn write_rosters(&self) -> Result<(), Error> {
        let renew = |old: &Contact| Contact { secret: self.links[&old.id].operator_secret, ..old.clone() };
        let roster = Roster::new(self.roster.contacts().iter().map(renew).collect());
        roster.write(self.fleet.path())?;
        self.ledger.write_keys(self.fleet.path(), &self.grid, &roster, &self.revisions)
    }
}

fn with_fresh_secrets(mut links: Links) -> Links {
    (links.operator_secret, links.operator_spare) = (random::secret(), None);
    links.neighbours.iter_mut().for_each(|link| (link.secret, link.spare) = (random::secret(), None));
    links
}

/// What stands for a computer among the revoked serials.
fn serials_of(computer: &Links) -> impl Iterator<Item = u64> {
    computer.operator_secrets().map(|secret| serial_from(&secret.0))
}

fn links_of(fleet: &Path, id: &str) -> Result<Links, Error> {
    let folder = folder_of(fleet, id);
    let own = Some(Links::read(&folder)?).filter(|links| links.id == id);
    own.ok_or_else(|| Error::file(&folder, "it is another controller's; provision the fleet again"))
}

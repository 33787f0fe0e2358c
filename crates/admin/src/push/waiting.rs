//! A folder is pushed whole. So a command that pushes for its own ends must not find another change of the grid in it.

use super::client;
use super::joiners::released_grid;
use crate::{Error, Fleet};
use larkspur_files::Revisions;
use larkspur_grid::Grid;
use larkspur_operator::Roster;
use std::path::Path;

/// Refuses if a grid has been provisioned that nobody has asked to push, and that has not been installed by hand either.
/// The command may be `about` a switch, and a change of that alone is then its own.
pub fn refuse_waiting_change(fleet: &Fleet, about: Option<&str>) -> Result<(), Error> {
    if has_waiting_change(fleet, about)? {
        return Err(Error::Invalid(format!(
            "nothing was changed, because {}, and this would put it in force. First give `provision --push` with the \
             grid that is true now",
            what_waits(fleet)?
        )));
    }
    Ok(())
}

/// Release 0.7.0 did not record whether it wrote a folder for a new grid or for a revocation.
pub(crate) fn what_waits(fleet: &Fleet) -> Result<&'static str, Error> {
    Ok(match Revisions::read(fleet.path())?.knows_last_provisioning() {
        true => "a grid has been provisioned and not pushed",
        false => {
            "an earlier release wrote folders that were never pushed, which may or may not hold another grid"
        }
    })
}

pub(crate) fn has_waiting_change(fleet: &Fleet, about: Option<&str>) -> Result<bool, Error> {
    let (revisions, roster) = (Revisions::read(fleet.path())?, Roster::read(fleet.path())?);
    let changed =
        Vec::from_iter(roster.contacts().iter().filter(|it| revisions.of(&it.id) > revisions.released()));
    if !revisions.has_unreleased_grid()
        || changed.is_empty()
        || about.map_or(Ok(false), |id| differs_only_in(id, fleet.path(), &revisions))?
    {
        return Ok(false);
    }
    let statuses = client(roster.contacts())?.statuses(&changed);
    let mut answers = changed.iter().zip(&statuses).filter_map(|(it, status)| Some((it, status.as_ref()?)));
    let lacks_it = answers.any(|(contact, status)| status.revision < revisions.of(&contact.id));
    Ok(lacks_it || statuses.iter().all(Option::is_none))
}

/// Whether the fleet's grid is the last that was pushed, but for this switch.
fn differs_only_in(id: &str, fleet: &Path, revisions: &Revisions) -> Result<bool, Error> {
    let Some(pushed) = released_grid(fleet, revisions)? else { return Ok(false) };
    let [pushed, latest] = [pushed, Roster::read_grid(fleet)?].map(Grid::into_file).map(|mut file| {
        file.switches.retain(|switch| switch.id != id);
        file
    });
    Ok(pushed == latest)
}

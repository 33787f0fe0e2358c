//! A folder is pushed whole. So a command that pushes for its own ends must not find another change of the grid in it.

use super::client;
use crate::{Error, Fleet};
use larkspur_files::{PastGrid, Revisions};
use larkspur_grid::Grid;
use larkspur_operator::Roster;
use std::path::Path;

/// Refuses if a grid has been provisioned that nobody has asked to push, and that has not been installed by hand either.
/// The command may be `about` a switch, and a change of that alone is then its own.
pub fn refuse_waiting_change(fleet: &Fleet, about: Option<&str>) -> Result<(), Error> {
    if has_waiting_change(fleet, about)? {
        return Err(Error::Invalid(
            "nothing was changed, because a grid has been provisioned and not pushed, and this would put it in force. \
             First give `provision --push` with the grid that is true now"
                .into(),
        ));
    }
    Ok(())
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
    let pushed = PastGrid::all(fleet)?.into_iter().rfind(|past| past.revision <= revisions.released());
    let Some(pushed) = pushed else { return Ok(false) };
    let [pushed, latest] =
        [pushed.load()?, Roster::read_grid(fleet)?].map(Grid::into_file).map(|mut file| {
            file.switches.retain(|switch| switch.id != id);
            file
        });
    Ok(pushed == latest)
}

//! What every push checks of the switches that have lost their controller: those that left the grid, or are now manual.

use super::client;
use crate::Error;
use crate::provision::{CONTROLLERS, folder_of};
use larkspur_files::InFile;
use larkspur_files::folder::Folder;
use larkspur_grid::{Grid, Key, Position, Side};
use larkspur_operator::{Answer, Contact, Request, Roster, Status};
use std::collections::BTreeSet;
use std::path::Path;

/// The folders that the fleet keeps for switches that have no controller in this grid.
pub(crate) fn folders(grid: &Grid, fleet: &Path) -> Result<Vec<Folder>, Error> {
    let in_service = BTreeSet::from_iter(grid.switches().iter().map(|switch| folder_of(fleet, &switch.id)));
    let (controllers, mut leavers) = (fleet.join(CONTROLLERS), Vec::new());
    for entry in controllers.read_dir().in_file(&controllers)? {
        let path = entry.in_file(&controllers)?.path();
        if !in_service.contains(&path)
            && let Ok(folder) = Folder::read(&path)
            && path == folder_of(fleet, &folder.links.id)
        {
            leavers.push(folder);
        }
    }
    Ok(leavers)
}

fn survey(leavers: &[Contact]) -> Result<Vec<Option<Answer>>, Error> {
    Ok(client(leavers)?.ask_all(&Vec::from_iter(leavers), Request::Survey(Key::of(""), None)))
}

/// `made_safe` is a switch that a crew has locked in the position that the grid gives it.
pub(super) fn check(
    grid: &Grid,
    roster: &Roster,
    fleet: &Path,
    made_safe: Option<&str>,
) -> Result<(), Error> {
    let leavers = folders(grid, fleet)?;
    let members = Vec::from_iter(leavers.iter().map(|leaver| {
        let members = grid.site(&leaver.links.id).into_iter().flat_map(|site| site.members).flatten();
        Vec::from_iter(members.filter_map(|it| Some((it, roster.find(&grid.switches()[it.0].id)?))))
    }));
    let mut client = client(roster.contacts())?;
    let mut statuses = client.statuses(&Vec::from_iter(members.iter().flatten().map(|it| it.1))).into_iter();
    let (mut leaving, mut places) = (Vec::new(), Ok(()));
    for (leaver, members) in leavers.iter().zip(members) {
        let contact = leaver.contact();
        if let Some(manual) = grid.manual_switch(&contact.id) {
            let heard = members.into_iter().zip(&mut statuses).filter_map(|(it, status)| Some((it, status?)));
            let heard = Vec::from_iter(heard);
            // This push makes it manual only if it reaches a member, and none has the change already.
            if heard.is_empty()
                || heard.iter().any(|((member, _), status)| has_dropped(grid, *member, status, leaver))
            {
                continue;
            }
            let shown =
                heard.iter().filter_map(|((_, member), _)| client.view(member).ok()?.of(contact.key)?);
            let last = shown.max_by_key(|entry| entry.version);
            if made_safe != Some(&contact.id) && last.is_some_and(|entry| entry.position != manual.normal) {
                places = Err(misplaced(&contact.id, manual.normal));
            }
        }
        leaving.push(contact);
    }
    refuse_running(&leaving).and(places)
}

/// Whether a member runs on a grid that has the leaver as manual. One that was never its neighbour lacks it either way.
fn has_dropped(grid: &Grid, (member, side): (usize, Side), status: &Status, leaver: &Folder) -> bool {
    let id = |switch: &usize| &grid.switches()[*switch].id;
    if leaver.slice.neighbours.iter().any(|neighbour| neighbour.id == *id(&member)) {
        return !status.has_neighbour(&leaver.links.id);
    }
    let others = grid.members(grid.ends(member)[side]).iter().filter(|&&other| other != member);
    BTreeSet::from_iter(others.map(id)) == BTreeSet::from_iter(&status.sides[side].members)
}

/// Once its neighbours have forgotten it, such a controller could close with a key that nobody counts.
fn refuse_running(leavers: &[Contact]) -> Result<(), Error> {
    let answers = survey(leavers)?;
    let may_act = |answer: &Answer| !matches!(answer, Answer::Survey(survey) if survey.is_bypassed);
    let running = leavers.iter().zip(answers).filter(|(_, answer)| answer.as_ref().is_some_and(may_act));
    let running = Vec::from_iter(running.map(|(leaver, _)| format!("{:?}", leaver.id)));
    if running.is_empty() {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "nothing was pushed, because a switch that is manual or has left the grid still has a running controller; stop \
         {}, and push again. To keep a manual one in service instead, give `ask unbypass`",
        running.join(", ")
    )))
}

/// From the push on, the controllers take a manual switch to stand where the grid has it.
fn misplaced(id: &str, stated: Position) -> Error {
    let (stated, last) = if stated == Position::Open { ("open", "closed") } else { ("closed", "open") };
    Error::Invalid(format!(
        "nothing was pushed, because the grid has {id:?} as manual and {stated}, and it was last heard {last}; give it \
         its real position in the grid file, or have a crew lock it {stated} and give `ask bypass` with --made-safe"
    ))
}

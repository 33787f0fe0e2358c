//! A copy of the fleet that overrules another knows nothing of what that one did. So it asks the controllers.

use super::{Changed, folder_of};
use crate::push::client;
use crate::{Error, Fleet};
use larkspur_files::folder::Links;
use larkspur_grid::{End, Grid, Key, Kind};
use larkspur_operator::{Answer, ROSTER_FILE, Request, Roster, Status};
use std::collections::BTreeSet;

/// Refuses a grid that has other switches round a section than its controllers run with. Returns the sections whose
/// pieces the other copy may have changed.
pub fn compare_with_the_field(grid: &Grid, fleet: &Fleet) -> Result<Changed, Error> {
    if !fleet.path().join(ROSTER_FILE).exists() {
        return Ok(Changed::default());
    }
    let roster = Roster::read(fleet.path())?;
    let contacts = Vec::from_iter(grid.switches().iter().filter_map(|switch| roster.find(&switch.id)));
    let mut client = client(roster.contacts())?;
    let statuses = client.statuses(&contacts);
    let surveys = client.ask_all(&contacts, Request::Survey(Key::of(""), None));
    let mut witnesses = Vec::from_iter(grid.switches().iter().map(|_| None));
    for ((contact, status), survey) in contacts.iter().zip(statuses).zip(surveys) {
        if let (Some(status), Some(Answer::Survey(survey))) = (status, survey)
            && !survey.is_bypassed
        {
            let switch = grid.switch_index(&contact.id).expect("it was taken from the grid");
            witnesses[switch] = Some(Witness { id: &contact.id, status, tagged_at: survey.tagged_at });
        }
    }

    // A controller may not know of its own bypass, so only a neighbour can show that there is none. No breaker has one.
    let is_unwitnessed = |&switch: &usize| {
        let others = Vec::from_iter(
            sections_at(grid, switch).flat_map(|end| grid.members(end)).filter(|&&it| it != switch),
        );
        grid.switches()[switch].kind != Kind::Breaker
            && others.iter().all(|&&other| witnesses[other].is_none())
    };
    let unwitnessed = (0..grid.switches().len()).filter(is_unwitnessed).map(|it| &grid.switches()[it].id);
    refuse(
        unwitnessed,
        "no controller answers beside these switches, so they may have been bypassed. Mend one first",
    )?;

    let (mut changed, mut differing) = (Changed::default(), Vec::new());
    for (index, section) in grid.sections().iter().enumerate() {
        let members = grid.members(End::Section(index));
        let newest =
            members.iter().filter_map(|&it| witnesses[it].as_ref()).max_by_key(|it| it.status.revision);
        let ids = BTreeSet::from_iter(members.iter().map(|&it| &grid.switches()[it].id));
        let is_unchanged = match newest.map(|witness| (witness, witness.tagged_at(&ids, &section.id))) {
            None => false,
            Some((_, None)) => {
                differing.push(&section.id);
                continue;
            }
            Some((witness, Some(running))) => {
                let own = Links::read(&folder_of(fleet.path(), witness.id));
                own.is_ok_and(|own| own.tagged_at.get(&section.id).copied().unwrap_or(0) == running)
            }
        };
        if !is_unchanged {
            changed.sections.insert(section.id.clone());
            changed.with_strange_line.insert(section.id.clone());
        }
    }
    refuse(
        differing.into_iter(),
        "the controllers run with other switches round these sections. First push the grid that they run, with each \
         bypassed switch marked as manual",
    )?;
    Ok(changed)
}

fn sections_at(grid: &Grid, switch: usize) -> impl Iterator<Item = End> {
    grid.ends(switch).into_iter().filter(|end| end.section().is_some())
}

struct Witness<'a> {
    id: &'a String,
    status: Status,
    tagged_at: [u64; 2],
}

impl Witness<'_> {
    /// The revision that last changed its section with these members. None if it has no such section.
    fn tagged_at(&self, members: &BTreeSet<&String>, name: &str) -> Option<u64> {
        let sides = self.status.sides.iter().zip(self.tagged_at);
        let alike =
            sides.filter(|(side, _)| BTreeSet::from_iter(side.members.iter().chain([self.id])) == *members);
        alike.max_by_key(|(side, _)| side.id == name).map(|(_, date)| date)
    }
}

fn refuse<'a>(ids: impl Iterator<Item = &'a String>, cause: &str) -> Result<(), Error> {
    let ids = Vec::from_iter(ids.map(String::as_str));
    if ids.is_empty() {
        return Ok(());
    }
    Err(Error::Invalid(format!("nothing was written, because {cause}: {}", super::named(&ids))))
}

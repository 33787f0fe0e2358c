//! A switch takes the automation setting of its feeder. So one that joins a laxer feeder would lose its own.

use super::client;
use crate::provision::named;
use crate::{Error, Fleet};
use larkspur_files::{PastGrid, Revisions};
use larkspur_grid::Grid;
use larkspur_mesh::Automation;
use larkspur_operator::{Roster, Status};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// Laxest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Setting {
    On,
    Off,
    AdviseOnly,
}

fn setting_of(status: &Status) -> Option<Setting> {
    match status.reading.automation {
        Automation::Unset => None,
        mode @ Automation::Stopped(..) if mode.beneath() == Automation::AdviseOnly => {
            Some(Setting::AdviseOnly)
        }
        Automation::Stopped(..) => Some(Setting::Off),
        // The unfit relay goes on saying so, whichever feeder it is on.
        Automation::On | Automation::AdviseWhileUnfit => Some(Setting::On),
        Automation::Off | Automation::OffUntold(_) | Automation::OffWithFleet => Some(Setting::Off),
        Automation::AdviseOnly | Automation::AdviseUntold(_) => Some(Setting::AdviseOnly),
    }
}

/// A switch that leaves a feeder. The feeders are named by their breakers, and a tie has two.
struct Joiner<'a> {
    id: &'a str,
    leaves: Vec<&'a str>,
    joins: Vec<&'a str>,
}

fn breakers_by_switch(grid: &Grid) -> BTreeMap<&str, BTreeSet<&str>> {
    let id = |switch: usize| grid.switches()[switch].id.as_str();
    let mut breakers = BTreeMap::<_, BTreeSet<_>>::new();
    for feeder in grid.feeders() {
        for &switch in &feeder.switches {
            breakers.entry(id(switch)).or_default().insert(id(feeder.breaker));
        }
    }
    breakers
}

/// A new breaker takes the strictest setting that it finds below it, so those that join one lose nothing.
fn joiners<'a>(old: &'a Grid, new: &'a Grid) -> Vec<Joiner<'a>> {
    let before = breakers_by_switch(old);
    let joiner = |(id, now): (&'a str, BTreeSet<&'a str>)| {
        let leaves = Vec::from_iter(before.get(id)?.difference(&now).copied());
        let has_new_breaker = now.iter().any(|breaker| !before.contains_key(breaker));
        (!leaves.is_empty() && !has_new_breaker).then(|| Joiner { id, leaves, joins: Vec::from_iter(now) })
    };
    breakers_by_switch(new).into_iter().filter_map(joiner).collect()
}

/// Refuses if a switch would lose its setting. Returns those for which too few controllers answer to tell.
fn check(
    old: &Grid,
    new: &Grid,
    fleet: &Path,
    has_moved: impl Fn(&str, &Status) -> bool,
) -> Result<Vec<String>, Error> {
    let joiners = joiners(old, new);
    if joiners.is_empty() {
        return Ok(Vec::new());
    }
    let roster = Roster::read(fleet)?;
    let ids =
        BTreeSet::from_iter(joiners.iter().flat_map(|it| it.leaves.iter().chain(&it.joins).chain([&it.id])));
    let contacts = Vec::from_iter(ids.into_iter().filter_map(|id| roster.find(id)));
    let answers = contacts.iter().zip(client(roster.contacts())?.statuses(&contacts));
    let statuses = BTreeMap::from_iter(answers.filter_map(|(it, status)| Some((it.id.as_str(), status?))));
    let strictest = |ids: &[&str]| ids.iter().filter_map(|id| setting_of(statuses.get(id)?)).max();
    let (mut losers, mut unknown) = (Vec::new(), Vec::new());
    for Joiner { id, leaves, joins } in &joiners {
        if statuses.get(id).is_some_and(|status| has_moved(id, status)) {
            continue;
        }
        match (strictest(&[id]).or(strictest(leaves)), strictest(joins)) {
            (Some(Setting::On), _) | (_, Some(Setting::AdviseOnly)) => {}
            (Some(now), Some(next)) => losers.extend((now > next).then_some(*id)),
            (None, _) | (_, None) => unknown.push(id.to_string()),
        }
    }
    if losers.is_empty() {
        return Ok(unknown);
    }
    Err(Error::Invalid(format!(
        "no controller was given the new grid, because these switches have automation off or only advise, and would \
         lose that on the feeder that they join: {}. First set the two feeders alike",
        named(&losers)
    )))
}

fn unknown_settings(ids: &[String]) -> String {
    format!(
        "these switches join another feeder and take its automation setting, and too few controllers answer to show \
         that it is as strict as theirs: {}",
        named(&Vec::from_iter(ids.iter().map(String::as_str)))
    )
}

/// Before folders are written. A fleet may be out of reach and installed by hand, so silence only returns a warning.
pub fn check_settings(grid: &Grid, fleet: &Fleet) -> Result<Option<String>, Error> {
    let Ok(last) = Roster::read_grid(fleet.path()) else { return Ok(None) };
    let unknown = check(&last, grid, fleet.path(), |_, _| false)?;
    let warning =
        || format!("{}. Set the feeders alike before you install the folders", unknown_settings(&unknown));
    Ok((!unknown.is_empty()).then(warning))
}

/// The grid that was last pushed, or first installed.
pub(super) fn released_grid(fleet: &Path, revisions: &Revisions) -> Result<Option<Grid>, Error> {
    let released = PastGrid::all(fleet)?.into_iter().rfind(|past| past.revision <= revisions.released());
    Ok(released.map(|past| past.load()).transpose()?)
}

/// A setting may have changed since the folders were written.
pub(super) fn check_before_a_push(grid: &Grid, fleet: &Path, revisions: &Revisions) -> Result<(), Error> {
    if !revisions.has_unreleased_grid() {
        return Ok(());
    }
    let Some(running) = released_grid(fleet, revisions)? else { return Ok(()) };
    let unknown = check(&running, grid, fleet, |id, status| status.revision >= revisions.of(id))?;
    if unknown.is_empty() {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "nothing was pushed, because {}. Push again once the breakers of both feeders answer",
        unknown_settings(&unknown)
    )))
}

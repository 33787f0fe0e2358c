//! Makes a dead controller's switch manual, or ends that, and pushes the change.

use crate::output::{print, print_if_read, text_or_json};
use larkspur_admin::Fleet;
use larkspur_admin::keys::Keys;
use larkspur_admin::provision::{
    Action, Changed, Inspected, Rollout, folder_of, has_unlisted_steps, known_addresses, provision,
};
use larkspur_admin::push::{Pushed, push, refuse_waiting_change};
use larkspur_files::Revisions;
use larkspur_files::folder::Folder;
use larkspur_grid::Grid;
use larkspur_grid::bypassing::Objection;
use larkspur_operator::Roster;
use larkspur_operator::inquiry::{Console, Inspection, Legacy};
use larkspur_rig::cluster;
use miette::IntoDiagnostic;
use serde::Serialize;
use std::fmt;
use std::path::Path;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    switch: String,
    /// A crew has locked the switch in its normal position, and blocked its protection
    #[arg(long)]
    made_safe: bool,
    /// Go on: the holds and tags that are shown become tags, and no crew relies on a tag at the switch's panel
    #[arg(long)]
    yes: bool,
}

#[derive(Default, Serialize)]
struct Report {
    done: bool,
    detail: String,
    /// What becomes a tag.
    guards: Vec<String>,
    pushed: Option<Pushed>,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.guards.iter().try_for_each(|guard| writeln!(f, "{guard}"))?;
        writeln!(f, "{}", self.detail)?;
        self.pushed.iter().try_for_each(|pushed| pushed.fmt(f))
    }
}

pub fn run(
    dir: &Path,
    console: Console,
    args: &Args,
    is_bypass: bool,
    json: bool,
) -> miette::Result<ExitCode> {
    miette::ensure!(
        !console.has_key(),
        "a bypass changes the grid, so it takes the fleet's own directory and not a key"
    );
    let fleet = (!cluster::runs_in(dir)).then(|| Fleet::lock(dir)).transpose().into_diagnostic()?;
    let grid = Roster::read_grid(dir).into_diagnostic()?;
    miette::ensure!(grid.site(&args.switch).is_some(), "the grid has no switch {:?}", args.switch);
    let report = match &fleet {
        None => args.in_the_lab(dir, is_bypass)?,
        Some(fleet) => args.in_the_field(fleet, &grid, console, is_bypass, json)?,
    };
    print(text_or_json(&report, json))?;
    let is_whole = report.done && report.pushed.is_none_or(|pushed| pushed.behind.is_empty());
    Ok(if is_whole { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn refused(cause: impl fmt::Display) -> Report {
    Report { detail: format!("Refused: {cause}."), ..Report::default() }
}

/// Returns the oldest revision among the folders that it has changed, or that a try before it left unlisted.
/// A bypass needs no step by hand, so it prints only those that an earlier provisioning had yet to list.
fn write_folders(
    fleet: &Fleet,
    grid: &Grid,
    inspected: &Inspected,
    switch: &str,
    json: bool,
) -> miette::Result<u64> {
    let addresses = known_addresses(grid, fleet.path()).into_diagnostic()?;
    let (has_unlisted, mut printed) = (has_unlisted_steps(fleet.path()), Ok(true));
    let list = |rollout: &Rollout| {
        let mut left = rollout.clone().beside_a_push();
        left.steps.retain(|step| step.switch != switch);
        if has_unlisted && !left.steps.is_empty() {
            printed = print_if_read(text_or_json(&left, json));
        }
        matches!(printed, Ok(true))
    };
    let rollout = provision(inspected, None, grid, &addresses, fleet, list).into_diagnostic()?;
    printed?;
    let revisions = Revisions::read(fleet.path()).into_diagnostic()?;
    let changed = rollout.steps.iter().filter(|step| step.action != Action::Stop);
    Ok(changed.map(|step| revisions.of(&step.switch)).fold(rollout.revision, u64::min))
}

fn allow(console: &mut Console, found: &Inspection, is_bypass: bool) -> Result<(), Objection> {
    if is_bypass {
        found.findings.allow_bypass(found.site.switch).and_then(|()| console.try_radios(found))
    } else if found.has_stayed_in_service() {
        Ok(())
    } else {
        found.findings.allow_unbypass(found.site.switch)
    }
}

impl Args {
    /// A lab's radios and folders are its own, so it plays the scenario's event.
    fn in_the_lab(&self, dir: &Path, is_bypass: bool) -> miette::Result<Report> {
        let verb = if is_bypass { "bypass" } else { "unbypass" };
        let event = serde_json::json!({"do": verb, "switch": self.switch, "made_safe": self.made_safe});
        cluster::ask(dir, &cluster::Request::Status).into_diagnostic()?;
        Ok(match cluster::ask(dir, &cluster::Request::Strike(event.to_string())) {
            Ok(_) => self.done(&Roster::read_grid(dir).into_diagnostic()?),
            Err(objection) => refused(objection),
        })
    }

    fn in_the_field(
        &self,
        fleet: &Fleet,
        grid: &Grid,
        mut console: Console,
        is_bypass: bool,
        json: bool,
    ) -> miette::Result<Report> {
        let folder = folder_of(fleet.path(), &self.switch);
        let is_manual = grid.manual_switch(&self.switch).is_some();
        if is_manual && !folder.exists() {
            return Ok(refused("it has never had a controller"));
        }
        refuse_waiting_change(fleet, Some(&self.switch)).into_diagnostic()?;
        // The fleet's files may be ahead of the field, and then a repeat is as good as a first try.
        let (is_written, mut unwritten) = (is_manual == is_bypass, None);
        if is_written {
            let runs_as_manual = console.members_take_for_manual(grid, &self.switch).into_diagnostic()?;
            if runs_as_manual.contains(&is_bypass) {
                // The first try may have been cut short before it had written every file.
                write_folders(fleet, grid, &Inspected::default(), &self.switch, json)?;
                return Ok(Report { pushed: Some(self.push(fleet, grid, 0, is_bypass)?), ..self.done(grid) });
            }
            match grid.with_manual(&[&self.switch], !is_bypass) {
                Ok(before) => unwritten = Some(before),
                Err(objection) => return Ok(refused(objection)),
            }
        }
        let grid = unwritten.as_ref().unwrap_or(grid);
        let own = Folder::read(&folder).into_diagnostic()?;
        let mut found = console.inspect(grid, &own.contact(), self.made_safe).into_diagnostic()?;
        // The grid states its position, and a crew bears that out. Both are newer than a dead controller's last word.
        found.findings.position.take_if(|_| is_written && is_bypass && self.made_safe);
        let allowed = allow(&mut console, &found, is_bypass);
        let new = match allowed.and_then(|()| grid.with_manual(&[&self.switch], is_bypass)) {
            Ok(new) => new,
            Err(objection) => return Ok(refused(objection)),
        };
        let Legacy { ends_to_tag: ends, reached } =
            if is_bypass { console.legacy(&found, &own) } else { Legacy::default() };
        let mut guards = found.guards();
        guards.extend(
            ends.iter().map(|end| format!("A tag or a hold may stand on {end:?} at {:?}.", self.switch)),
        );
        if let Some(cause) = self.needs_a_yes(is_bypass, !guards.is_empty()) {
            return Ok(Report { guards, ..refused(cause) });
        }
        let mut changed = Changed::default();
        changed
            .sections
            .extend(ends.iter().filter_map(|end| Some(new.sections()[new.section_holding(end)?].id.clone())));
        if own.links.adopted_at.values().any(|&revision| revision > reached) {
            changed.with_strange_line.clone_from(&changed.sections);
        }
        let never_left = (!is_bypass && found.has_stayed_in_service()).then_some(self.switch.as_str());
        let inspected = Inspected { changed, is_complete: is_bypass, never_left };
        let since = write_folders(fleet, &new, &inspected, &self.switch, json)?;
        let pushed = self.push(fleet, &new, if is_written { 0 } else { since }, is_bypass)?;
        Ok(Report { guards, pushed: Some(pushed), ..self.done(&new) })
    }

    fn needs_a_yes(&self, is_bypass: bool, has_guards: bool) -> Option<String> {
        let mut causes = Vec::new();
        if has_guards {
            causes.push(
                "these would become tags on the new sections, to be lifted with untag --unknown-holders"
                    .into(),
            );
        }
        // A crew that has locked the switch has seen its panel.
        if is_bypass && !self.made_safe {
            causes.push(format!(
                "nobody can see whether a crew has set the tag at the panel of {:?} since its controller fell silent. \
                 Such a tag would hold nothing, so ask the crews, and first tag the line that they work on",
                self.switch
            ));
        }
        (!causes.is_empty() && !self.yes).then(|| format!("{}. Give --yes to go on", causes.join(". Also, ")))
    }

    fn push(&self, fleet: &Fleet, new: &Grid, since: u64, is_bypass: bool) -> miette::Result<Pushed> {
        let pushed = push(new, fleet, since, self.made_safe.then_some(&self.switch)).into_diagnostic()?;
        if is_bypass {
            return Ok(pushed);
        }
        Keys::open(fleet).and_then(|mut keys| keys.readmit(&self.switch, pushed)).into_diagnostic()
    }

    fn done(&self, new: &Grid) -> Report {
        let id = &self.switch;
        let sections =
            new.manual_switch(id).map(|switch| switch.ends.each_ref().map(|end| new.section_holding(end)));
        let mut detail = match sections {
            None => {
                format!(
                    "{id:?} has its controller again, and a tag hangs on each of its sections. Lift those with untag --unknown-holders once every crew is clear. Hand out each key again, restart the gateways, and back up the fleet's directory."
                )
            }
            Some([Some(a), b]) if b == Some(a) => format!(
                "{id:?} is bypassed, and both its sides are now the section {:?}. Its handle holds nothing: crews must tag that section.",
                new.sections()[a].id
            ),
            Some(_) => format!("{id:?} is bypassed, and is no longer a tie. It must stay locked open."),
        };
        let renamed = new.site(id).map(|site| site.members_beyond().join(", ")).unwrap_or_default();
        if !renamed.is_empty() {
            detail += &format!(
                " The section beyond it has a new name. Correct --source-side where it has the old one, at the drivers of {renamed}."
            );
        }
        Report { done: true, detail, ..Report::default() }
    }
}

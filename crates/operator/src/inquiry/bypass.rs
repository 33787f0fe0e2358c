//! What the controllers round a switch can tell, before it is bypassed or put back.

use super::Console;
use crate::{Answer, Contact, Error, Hail, Request, Status};
use larkspur_files::folder::Folder;
use larkspur_files::random;
use larkspur_grid::bypassing::{Findings, Objection, Site};
use larkspur_grid::{Grid, Key, Reason, Side};
use larkspur_mesh::Contacts;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// A link carries if one of this many hails crosses it.
const HAILS: usize = 8;
const HAIL_GAP: Duration = Duration::from_millis(250);
const HAIL_PATIENCE: Duration = Duration::from_secs(3);

pub struct Inspection<'g> {
    grid: &'g Grid,
    pub site: Site<'g>,
    pub findings: Findings,
    /// The members that answer, each with its index in the grid.
    witnesses: Vec<(usize, Contact, Status)>,
    /// Of the switch's own controller, if that answers.
    own: Option<Status>,
}

/// What a dead controller leaves to those who bypass it.
#[derive(Default)]
pub struct Legacy<'g> {
    /// The ids of the switch's ends that get a tag, for what stood at the switch itself or was to pass to it.
    pub ends_to_tag: Vec<&'g str>,
    /// The highest revision that it is known to have run.
    pub reached: u64,
}

impl Inspection<'_> {
    fn witness(&self, member: usize) -> Option<(&Contact, &Status)> {
        self.witnesses
            .iter()
            .find(|witness| witness.0 == member)
            .map(|(_, contact, status)| (contact, status))
    }

    /// Its controller runs, and no member has taken a grid without it. So it has missed nothing.
    pub fn has_stayed_in_service(&self) -> bool {
        let has_it = |&(member, _): &(usize, Side)| {
            self.witness(member).is_some_and(|(_, status)| status.has_neighbour(&self.site.switch.id))
        };
        self.findings.is_heard && self.site.members.iter().flatten().all(has_it)
    }

    /// A sentence for each tag, hold and fault that the members have on the switch's sections, or that it has itself.
    pub fn guards(&self) -> Vec<String> {
        let mut guards = Vec::new();
        for &(member, side) in self.site.members.iter().flatten() {
            let Some((Contact { id, .. }, status)) = self.witness(member) else { continue };
            let there = &status.sides[side];
            guards.extend(there.tag.map(|_| format!("A tag hangs on {:?} at {id:?}.", there.id)));
            guards.extend(status.reading.hold.map(|_| format!("{id:?} is held open.")));
            guards.extend(there.faulted.then(|| format!("{id:?} has located a fault in {:?}.", there.id)));
            let is_unsafe = there.why_dark.as_ref().is_some_and(|why| why.reason == Reason::Unsafe);
            let doubt =
                format!("{:?} may be faulted, and then stays dark until it is reported repaired.", there.id);
            if is_unsafe && !guards.contains(&doubt) {
                guards.push(doubt);
            }
        }
        if let Some(Status { sides, reading, .. }) = &self.own {
            let id = &self.site.switch.id;
            let tagged = sides.iter().filter(|side| !side.holders.is_empty());
            guards.extend(
                tagged.map(|side| format!("{id:?} still has a tag on {:?} from before its bypass.", side.id)),
            );
            guards.extend(reading.hold.map(|_| format!("{id:?} is held open.")));
        }
        guards
    }
}

impl Console {
    /// With its members, as indexes in the grid and as contacts.
    fn site<'g>(&self, grid: &'g Grid, id: &str) -> Result<(Site<'g>, BTreeSet<usize>, Vec<Contact>), Error> {
        let site = grid.site(id).ok_or_else(|| Error::Invalid(format!("the grid has no switch {id:?}")))?;
        let members = BTreeSet::from_iter(site.members.iter().flatten().map(|member| member.0));
        let contacts = members.iter().map(|&member| self.contact(Some(&grid.switches()[member].id)));
        let contacts = contacts.collect::<Result<_, _>>()?;
        Ok((site, members, contacts))
    }

    /// For each controller round the switch that answers, whether the grid that it runs on has the switch as manual.
    pub fn members_take_for_manual(&mut self, grid: &Grid, id: &str) -> Result<Vec<bool>, Error> {
        let (.., contacts) = self.site(grid, id)?;
        let statuses = self.client.statuses(&Vec::from_iter(&contacts));
        Ok(statuses.iter().flatten().map(|status| !status.has_neighbour(id)).collect())
    }

    /// `own` reaches the switch's own controller.
    pub fn inspect<'g>(
        &mut self,
        grid: &'g Grid,
        own: &Contact,
        is_made_safe: bool,
    ) -> Result<Inspection<'g>, Error> {
        let (site, members, contacts) = self.site(grid, &own.id)?;
        // Its silence takes the longest to show, so the members' voltages are read after it.
        let asked_at = Instant::now();
        let own_status = self.client.status(own).ok();
        if own_status.is_none() {
            let longest_move = Duration::from_secs_f64(site.longest_move_ms() / 1000.0);
            std::thread::sleep(longest_move.saturating_sub(asked_at.elapsed()));
        }
        let statuses = self.client.statuses(&Vec::from_iter(&contacts));
        let answers = members.into_iter().zip(contacts).zip(statuses);
        let witnesses = Vec::from_iter(
            answers.filter_map(|((member, contact), status)| Some((member, contact, status?))),
        );
        let shown =
            witnesses.iter().filter_map(|(_, contact, _)| self.client.view(contact).ok()?.of(own.key)?);
        let last_heard = shown.max_by_key(|entry| entry.version);
        let mut links = witnesses.iter().flat_map(|(.., status)| &status.neighbours);
        let findings = Findings {
            is_heard: own_status.is_some() || links.any(|link| link.id == own.id && link.is_up()),
            position: match own_status.as_ref().map(|status| status.reading.contacts) {
                Some(Contacts::At(position)) => Some(position),
                Some(_) => None,
                None => last_heard.map(|entry| entry.position),
            },
            is_live_on_both_sides: false,
            has_fault_current: witnesses
                .iter()
                .flat_map(|(.., it)| it.reading.sides)
                .any(|side| side.record.flowing),
            is_made_safe,
        };
        let mut found = Inspection { grid, site, findings, witnesses, own: own_status };
        let shows_voltage =
            |member, side: Side| found.witness(member).is_some_and(|(_, it)| it.reading.sides[side].live);
        found.findings.is_live_on_both_sides = found.site.is_live(shows_voltage);
        Ok(found)
    }

    /// Has the members hail each other across the switch. One that is silent itself has no link to lose.
    pub fn try_radios(&mut self, found: &Inspection) -> Result<(), Objection> {
        let of = Key::of(&found.site.switch.id);
        let hail = |link: [usize; 2]| {
            Some((link, found.witness(link[0])?.0, found.witness(link[1])?.0, random::number()))
        };
        let mut unheard = Vec::from_iter(found.site.links_across().into_iter().filter_map(hail));
        for _ in 0..HAILS {
            let calls = unheard.iter().flat_map(|&(_, from, to, number)| {
                [
                    (from, Request::Survey(of, Some(Hail { to: to.address, number }))),
                    (to, Request::Survey(of, None)),
                ]
            });
            for answer in self.client.ask_each_within(&Vec::from_iter(calls), HAIL_PATIENCE) {
                if let Some(Answer::Survey(survey)) = answer {
                    unheard.retain(|(.., number)| !survey.hails.contains(number));
                }
            }
            if !unheard.is_empty() {
                std::thread::sleep(HAIL_GAP);
            }
        }
        found.site.check_radios(|from, to| unheard.iter().all(|(link, ..)| *link != [from, to]))
    }

    /// `folder` is the newest that the fleet has for the switch.
    pub fn legacy<'g>(&mut self, found: &Inspection<'g>, folder: &Folder) -> Legacy<'g> {
        let switch = found.site.switch;
        let contacts = Vec::from_iter(found.witnesses.iter().map(|witness| &witness.1));
        let section = |side: Side| {
            Some(Key::of(&found.grid.sections()[found.grid.section_holding(&switch.ends[side])?].id))
        };
        let (mut is_guarded, mut vouching, mut reached) = ([false; 2], Vec::new(), 0);
        let answers = self.client.ask_all(&contacts, Request::Survey(Key::of(&switch.id), None));
        for ((member, _, status), answer) in found.witnesses.iter().zip(answers) {
            let Some(Answer::Survey(survey)) = answer else { continue };
            let (tags, is_held) = survey.latched.unwrap_or_default();
            Side::BOTH
                .into_iter()
                .for_each(|side| is_guarded[side] |= is_held || tags.contains(&section(side)));
            let has_met =
                status.neighbours.iter().any(|it| it.id == switch.id && it.health.quiet_for.is_some());
            vouching.extend(has_met.then_some(*member));
            reached = reached.max(survey.reached);
        }
        // The members vouch only for what it had latched. With a folder that it never took, it would have inherited more.
        for side in Side::BOTH.into_iter().filter(|&side| found.site.members[side].is_empty()) {
            is_guarded[side] |= folder.inherits_at(side) > reached;
        }
        let sides = found.site.sides_to_tag(is_guarded, |member| vouching.contains(&member));
        Legacy { ends_to_tag: sides.into_iter().map(|side| switch.ends[side].as_str()).collect(), reached }
    }
}

//! An operator's close ends or overrules only the holds that are older than its first asking.

use super::{Hold, Holds, is_too_new};
use crate::docket::Finding;
use crate::report::Excuse;
use crate::rules::request::Asked;
use crate::rules::{HEARING_MS, HOP_MS};
use crate::world::World;
use crate::world::causes::SENSING_MS;
use crate::world::history::{NEVER, STILL};
use larkspur_grid::End;

impl Holds {
    /// Judges the close that was commanded for this order. Call it before [`Holds::circuit_changed`].
    pub fn judge_age(&self, world: &World, asked: &Asked, commanded_at: f64) -> Finding {
        let (switch, id) = (asked.controller, world.switch_id(asked.controller));
        let closed = format!("{id:?} closed on an order that was first asked at {:.0} ms", asked.first_at);
        let stood = self.binds(switch) && !self.is_forced_since(switch, commanded_at);
        let own = (stood && self.is_newer_than(switch, asked))
            .then(|| format!("{closed}, and ended a newer hold."));
        let mut findings = vec![Finding::broken_by(own)];
        for (&section, holds) in self.held_by.iter().filter(|(section, _)| world.is_live(**section)) {
            for &held in holds.iter().filter(|&&held| held != switch && self.is_newer_than(held, asked)) {
                let Some(excuse) = self.excuse_for_feeding(world, held, section, false, commanded_at) else {
                    continue;
                };
                let excuse =
                    excuse.or_else(|| self.holds[&held].renewal_on_its_way(asked, section, commanded_at));
                findings.push(Finding::miss(excuse, || {
                    let (name, held) = (world.section_id(section), world.switch_id(held));
                    format!("{closed}, and energized {name:?}, which is behind the newer hold on {held:?}.")
                }));
            }
        }
        Finding::worst(findings)
    }

    /// The switches whose holds on this dark island are newer than the close, or may be for all that the controllers know.
    pub fn may_be_newer(&self, world: &World, asked: &Asked, island: &[usize]) -> Vec<usize> {
        let members = Vec::from_iter(island.iter().flat_map(|&section| world.boundary(section)));
        let above = island.iter().flat_map(|section| self.held_by.get(section)).flatten();
        let since = asked.first_at - SENSING_MS - world.skew_ms;
        // A controller dates what came while it was down or frozen from when it runs again.
        let was_down = |&switch: &usize| world.down(switch).until > since;
        let is_newer_outage = island.iter().any(|&section| world.circuit.supply[section].since > since);
        let is_unheard = |section| may_hide_a_renewal(world, asked, section);
        let is_in_doubt = |held: &&usize| {
            let Some(hold) = self.holds.get(held) else { return false };
            let delay_ms = HEARING_MS.min(HOP_MS * (island.len() + hold.behind.len()) as f64);
            let is_joined = island.iter().any(|section| hold.joined.contains(section));
            is_newer_outage
                || (is_joined && hold.opening.as_ref().is_some_and(|opening| opening.at > since - delay_ms))
                || hold.set_in_the_dark_at() > since - delay_ms
                || members.iter().chain([*held]).any(was_down)
                || island.iter().flat_map(|&section| hold.way_up(world, section)).any(is_unheard)
        };
        members
            .iter()
            .chain(above)
            .filter(|&&held| held != asked.controller)
            .filter(is_in_doubt)
            .copied()
            .collect()
    }
}

impl Hold {
    /// When it was last set with no fall of the voltage to show that to others, so that only a message can date it.
    fn set_in_the_dark_at(&self) -> f64 {
        let darkened_at = self.opening.as_ref().map_or(NEVER, |opening| opening.at);
        let served_at = self.served_at.filter(|_| self.ordered_at > Some(darkened_at));
        let forced_at = self.forced_at.filter(|&at| at > darkened_at);
        let is_being_set = self.since.is_none() && self.opening.is_none();
        served_at.into_iter().chain(forced_at).fold(if is_being_set { STILL } else { NEVER }, f64::max)
    }

    /// A hold that is given again darkens nothing, and nor did any hold darken the line that has been joined to its own.
    /// Only a message can tell that line of it, and that takes time.
    fn renewal_on_its_way(&self, asked: &Asked, section: usize, commanded_at: f64) -> Option<Excuse> {
        let set_at = match self.opening.as_ref().filter(|opening| opening.at >= asked.first_at) {
            None => self.set_in_the_dark_at(),
            Some(opening) if self.joined.contains(&section) => opening.at,
            Some(_) => return None,
        };
        is_too_new(set_at, commanded_at).then_some(Excuse::NewHold)
    }
}

/// The close was so old, when it could first be commanded, that a later hold would bind it, and no word has had time to
/// cross this section above it. A controller can't earn that by waiting.
pub fn may_hide_a_renewal(world: &World, asked: &Asked, section: usize) -> bool {
    let ends = world.grid.ends(asked.controller);
    let is_slowed = world.harsh_network().is_some();
    let held_up_until = ends.map(|end| world.hindered(end).until).into_iter().fold(asked.at, f64::max);
    let could_begin_at = if is_slowed { world.now } else { held_up_until.min(world.now) };
    let apart_until = world.hindered(End::Section(section)).until;
    could_begin_at - asked.first_at >= HEARING_MS
        && apart_until > asked.at
        && (is_slowed || apart_until + HEARING_MS > could_begin_at)
}

//! Restore: a healthy dark section is live again once one path to it has lasted 5 s.

use super::HEARING_MS;
use super::routes::{self, Route, step_excuse};
use crate::docket::{Docket, Due, Finding, ROUNDING_MS};
use crate::report::{Excuse, Promise};
use crate::world::World;
use crate::world::causes::Origin;
use crate::world::history::{NEVER, Obstacle, STILL, State};
use crate::world::loads::Sight;
use crate::world::protection::may_be_tagged_itself;
use larkspur_grid::End;

use rustc_hash::FxHashMap;

const RESTORE_MS: f64 = 5_000.0;

/// One stretch in which a section is both healthy and dark.
struct Spell {
    number: u64,
    /// Whether its case has been counted. It can still be broken afterwards.
    counted: bool,
}

#[derive(Default)]
pub struct Restore {
    spells: FxHashMap<usize, Spell>,
    begun: u64,
    /// Deadlines that can't bind until something changes.
    dormant: Vec<Due>,
}

impl Restore {
    /// Call it when a section has gone live or dark, or has been faulted or repaired.
    pub fn update(&mut self, world: &World, docket: &mut Docket, section: usize) {
        if world.is_live(section) || world.counts_as_faulted(section) {
            let had_stood = || !world.is_live(section) || world.causes.restored_at(section) == world.now;
            if self.spells.remove(&section).is_some_and(|spell| !spell.counted) && had_stood() {
                let finding =
                    if world.is_live(section) { Finding::Held } else { Finding::Excused(Excuse::Superseded) };
                docket.record(Promise::Restore, world.now, finding);
            }
        } else if !self.spells.contains_key(&section) {
            self.begun += 1;
            self.spells.insert(section, Spell { number: self.begun, counted: false });
            docket.schedule(world.now + RESTORE_MS, Due::Restore { section, spell: self.begun });
        }
    }

    /// Call it when anything may have opened a path. One that opens from now on can't be owed sooner.
    pub fn wake(&mut self, world: &World, docket: &mut Docket) {
        self.dormant.drain(..).for_each(|due| docket.schedule(world.now + RESTORE_MS, due));
    }

    /// Returns whether a path to the section has lasted 5 s, whatever the network was like.
    pub fn due(&mut self, world: &World, docket: &mut Docket, section: usize, number: u64) -> bool {
        let Some(spell) = self.spells.get_mut(&section).filter(|spell| spell.number == number) else {
            return false;
        };
        let (from, due) = (world.now - RESTORE_MS, Due::Restore { section, spell: number });
        let starts_at = world.waiting(section).until;
        if starts_at > from + ROUNDING_MS {
            docket.schedule(starts_at.min(world.now) + RESTORE_MS, due);
            return false;
        }
        let counted = std::mem::replace(&mut spell.counted, true);
        let limits = world.limits.with_margin();
        let mut usable = routes::search_up_to(
            routes::PATHS_BEFORE_A_VERDICT,
            world,
            section,
            STILL,
            |switch, section, kw| {
                kw <= limits.rating_kw(switch) && !step_excuse(world, section, switch).stands()
            },
        );
        usable.routes.iter_mut().for_each(|route| route.sight = Sight::Hind);
        let mut oldest: Option<(Obstacle, &Route)> = None;
        for route in usable.routes.iter().filter(|route| route.too_slow(world).is_none()) {
            let obstacle = route.excuse(world);
            if obstacle.until < oldest.map_or(STILL, |(oldest, _)| oldest.until) {
                let obstacle = obstacle
                    .or(Obstacle { until: route.short_until(world, from), excuse: Excuse::PathCameLate });
                let obstacle =
                    if obstacle.stands() { obstacle } else { obstacle.or(route.reserved(world, from).1) };
                oldest = [oldest, Some((obstacle, route))]
                    .into_iter()
                    .flatten()
                    .filter(|one| !one.0.stands())
                    .min_by(|a, b| a.0.until.total_cmp(&b.0.until));
            }
        }
        let excuse = match oldest {
            Some((obstacle, route)) if obstacle.until <= from + ROUNDING_MS => {
                let (id, entry) = (world.section_id(section), world.switch_id(route.entry(world)));
                let source = &world.grid.sources()[route.source].id;
                let dark = route.sections().filter(|&section| !world.is_live(section));
                let way: Vec<&str> = dark.map(|section| world.section_id(section)).collect();
                let sentence = format!(
                    "{id:?} is still dark, though since {from:.0} ms it could have been fed from {source:?} through {entry:?}, \
                     over {way:?}. {}",
                    world.outage_sentence(section)
                );
                let finding = Finding::overdue(world.harsh_network(), || sentence);
                if !counted || finding.is_broken() {
                    docket.record(Promise::Restore, world.now, finding);
                }
                return true;
            }
            Some((obstacle, _)) => {
                docket.schedule(obstacle.until + RESTORE_MS, due);
                if obstacle.excuse == Excuse::NoPath { Excuse::PathCameLate } else { obstacle.excuse }
            }
            None => {
                self.dormant.push(due);
                // A heavier path can't do better than one whose live part is blocked or full.
                let has_room = |route: &Route| {
                    !route.excuse(world).stands()
                        && route.shortfall_before(world, STILL).is_some_and(|short| !short.capacity)
                };
                match (counted, usable.gave_up && usable.routes.iter().any(has_room)) {
                    (true, _) => return false,
                    (false, true) => Excuse::SearchGaveUp,
                    (false, false) => why_no_path(world, section),
                }
            }
        };
        if !counted {
            docket.excuse(Promise::Restore, excuse);
        }
        false
    }

    pub fn finish(&self, docket: &mut Docket) {
        let open = self.spells.values().filter(|spell| !spell.counted);
        open.for_each(|_| docket.excuse(Promise::Restore, Excuse::RunEnded));
    }
}

/// A device has locked out with dead times left. If only its block did that, a tag must have hung on something that it fed.
pub fn judge_block(world: &World, docket: &mut Docket, device: usize, tripped_at: f64) {
    let (grid, history) = (world.grid, &world.history);
    let block = history.within(State::RecloseBlock(device), [tripped_at, world.now]).next();
    let Some([blocked_at, _]) = block.filter(|_| !may_be_tagged_itself(grid, history, device, tripped_at))
    else {
        return;
    };
    let outage = world.causes.since(tripped_at).find(|outage| outage.origin == Origin::Trip(device));
    let fed = outage.into_iter().flat_map(|outage| &outage.feeds).flat_map(|&feed| world.sections_at(feed));
    let domain = grid.domain_feeders(device);
    let domain = domain.iter().flat_map(|&feeder| grid.feeders()[feeder].sections.iter().copied());
    let tagged_until = history.obstacle(fed.clone().chain(domain).map(State::Tagged)).until;
    let from = tripped_at - HEARING_MS;
    if tagged_until > from {
        return;
    }
    let kept_away = Obstacle::latest(fed.map(|section| world.hindered(End::Section(section)))).after(from);
    let excuse = kept_away.or(world.harsh_network()).filter(|_| tagged_until > NEVER);
    let finding = Finding::overdue(excuse, || {
        let id = world.switch_id(device);
        format!(
            "{id:?} locked out, since its reclosing has been blocked from {blocked_at:.0} ms, though no tag hangs."
        )
    });
    docket.record(Promise::Restore, world.now, finding);
}

/// The excuse of the path that came nearest to being owed.
fn why_no_path(world: &World, section: usize) -> Excuse {
    let mut excuse = Excuse::NoPath;
    let routes = routes::search_past(world, section, STILL, |section| world.is_faulted(section)).routes;
    for route in routes.iter().filter(|route| world.circuit.source_on[route.source]) {
        match route.shortfall_before(world, STILL).filter(|short| !short.wiring) {
            Some(short) if short.capacity && excuse == Excuse::NoPath => excuse = Excuse::NoCapacity,
            Some(short) if short.capacity => {}
            Some(short) if short.voltage => excuse = Excuse::LowVoltage,
            Some(_) => {
                let obstacle = || route.excuse(world).or(route.reserved(world, world.now).1);
                return route.too_slow(world).unwrap_or_else(|| obstacle().excuse);
            }
            None => {}
        }
    }
    excuse
}

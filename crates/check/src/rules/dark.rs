//! Restore and Refuse: what is owed to a healthy section that is dark.

use super::faults::Faults;
use super::reasons::{may_be_late, reason_holds};
use super::routes::{self, Route, step_obstacle};
use crate::docket::{Docket, Due, Finding, ROUNDING_MS};
use crate::world::World;
use crate::world::history::{Obstacle, STILL};
use crate::{Excuse, Promise};
use larkspur_grid::{End, Reason};
use larkspur_scenario::Refusal;
use rustc_hash::FxHashMap;

const RESTORE_MS: f64 = 5_000.0;
const REFUSE_MS: f64 = 6_000.0;

/// One stretch in which a section is both healthy and dark.
struct Spell {
    number: u64,
    since: f64,
    /// Whether its case of each promise has been counted. It can still be broken afterwards.
    restore_counted: bool,
    refuse_counted: bool,
    /// A reason held when it was given.
    truly_refused: bool,
}

#[derive(Default)]
pub struct Dark {
    spells: FxHashMap<usize, Spell>,
    /// For each dark section, the reasons given since it went dark, while it was faulted too.
    reasons: FxHashMap<usize, Vec<Reason>>,
    begun: u64,
    /// Deadlines that can't bind until something changes.
    dormant: Vec<Due>,
}

impl Dark {
    /// Call it when a section has gone live or dark, or has been faulted or repaired.
    pub fn update(&mut self, world: &World, docket: &mut Docket, section: usize) {
        if world.is_live(section) {
            self.reasons.remove(&section);
        }
        if world.is_live(section) || world.is_faulted(section) {
            if self.spells.remove(&section).is_some_and(|spell| !spell.restore_counted) {
                let finding =
                    if world.is_live(section) { Finding::Held } else { Finding::Excused(Excuse::Superseded) };
                docket.record(Promise::Restore, world.now, finding);
            }
        } else if !self.spells.contains_key(&section) {
            self.begun += 1;
            let (spell, since) = (self.begun, world.now);
            let fresh = Spell {
                number: spell,
                since,
                restore_counted: false,
                refuse_counted: false,
                truly_refused: false,
            };
            self.spells.insert(section, fresh);
            docket.schedule(since + RESTORE_MS, Due::Restore { section, spell });
            docket.schedule(since + REFUSE_MS, Due::Refuse { section, spell });
        }
    }

    /// Call it when anything may have opened a path. One that opens from now on can't be owed sooner.
    pub fn wake(&mut self, world: &World, docket: &mut Docket) {
        self.dormant.drain(..).for_each(|due| docket.schedule(world.now + RESTORE_MS, due));
    }

    pub fn restore_due(&mut self, world: &World, docket: &mut Docket, section: usize, number: u64) {
        let Some(spell) = self.spells.get_mut(&section).filter(|spell| spell.number == number) else {
            return;
        };
        let counted = std::mem::replace(&mut spell.restore_counted, true);
        let (from, due) = (world.now - RESTORE_MS, Due::Restore { section, spell: number });
        let limits = world.limits.with_margin();
        let usable = routes::search(world, section, |switch, section, kw| {
            kw <= limits.rating_kw(switch) && !step_obstacle(world, section, switch).stands()
        });
        let mut oldest: Option<(Obstacle, &Route)> = None;
        for route in usable.routes.iter().filter(|route| route.too_slow(world).is_none()) {
            let obstacle = route.obstacle(world);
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
            Some(_) if world.harsh_network().is_some() => Excuse::HarshNetwork,
            Some((obstacle, route)) if obstacle.until <= from + ROUNDING_MS => {
                let (id, entry) = (world.section_id(section), world.switch_id(route.entry(world)));
                let source = &world.grid.sources()[route.source].id;
                let sentence = format!(
                    "{id:?} is still dark, though since {from:.0} ms it could have been fed from {source:?} through {entry:?}."
                );
                return docket.record(Promise::Restore, world.now, Finding::Late(sentence));
            }
            Some((obstacle, _)) => {
                docket.schedule(obstacle.until + RESTORE_MS, due);
                if obstacle.excuse == Excuse::NoPath { Excuse::PathCameLate } else { obstacle.excuse }
            }
            None => {
                self.dormant.push(due);
                // A heavier path can't do better than one whose live part is blocked or full.
                let has_room = |route: &Route| {
                    !route.obstacle(world).stands()
                        && route.shortfall_before(world, STILL).is_some_and(|short| !short.capacity)
                };
                match (counted, usable.gave_up && usable.routes.iter().any(has_room)) {
                    (true, _) => return,
                    (false, true) => Excuse::SearchGaveUp,
                    (false, false) => why_no_path(world, section),
                }
            }
        };
        if !counted {
            docket.excuse(Promise::Restore, excuse);
        }
    }

    pub fn refused(&mut self, world: &World, faults: &Faults, refusal: &Refusal) {
        for &section in refusal.sections.iter().filter(|&&section| !world.is_live(section)) {
            let reasons = self.reasons.entry(section).or_default();
            reasons.extend((!reasons.contains(&refusal.reason)).then_some(refusal.reason));
            if let Some(spell) = self.spells.get_mut(&section).filter(|spell| !spell.truly_refused) {
                spell.truly_refused = reason_holds(world, faults, section, refusal.reason);
            }
        }
    }

    pub fn refuse_due(
        &mut self,
        world: &World,
        faults: &Faults,
        docket: &mut Docket,
        section: usize,
        number: u64,
    ) {
        let Some(spell) = self.spells.get_mut(&section).filter(|spell| spell.number == number) else {
            return;
        };
        let counted = std::mem::replace(&mut spell.refuse_counted, true);
        let reasons = self.reasons.get(&section).map_or(&[][..], Vec::as_slice);
        if spell.truly_refused || reasons.iter().any(|&reason| reason_holds(world, faults, section, reason)) {
            if !counted {
                docket.held(Promise::Refuse);
            }
            return;
        }
        let due = Due::Refuse { section, spell: number };
        let longest_up = world
            .boundary(section)
            .map(|member| world.down(member))
            .min_by(|a, b| a.until.total_cmp(&b.until));
        let obstacle = longest_up.unwrap_or(Obstacle::NONE).or(world.delayed(End::Section(section)));
        let excuse = obstacle.after(world.now - REFUSE_MS + ROUNDING_MS);
        match excuse {
            Some(_) if obstacle.stands() => self.dormant.push(due),
            Some(_) => docket.schedule(obstacle.until + REFUSE_MS, due),
            None => {}
        }
        let finding = Finding::miss(
            excuse.or(world.harsh_network()).or_else(|| slow_way(world, section, reasons)),
            || {
                let (id, since) = (world.section_id(section), spell.since);
                match reasons {
                    [] => format!("{id:?} has been dark since {since:.0} ms, and no refusal names it."),
                    reasons => {
                        let reasons: Vec<_> = reasons.iter().map(Reason::to_string).collect();
                        format!(
                            "{id:?} has been dark since {since:.0} ms, and was refused as {}, which does not hold.",
                            reasons.join(" and ")
                        )
                    }
                }
            },
        );
        if !counted || finding.is_broken() {
            let is_late = finding.is_broken()
                && reasons.iter().all(|&reason| may_be_late(world, faults, section, reason));
            docket.record(Promise::Refuse, world.now, finding.late_if(is_late));
        }
    }

    pub fn finish(&self, docket: &mut Docket) {
        for spell in self.spells.values() {
            if !spell.restore_counted {
                docket.excuse(Promise::Restore, Excuse::RunEnded);
            }
            match (spell.refuse_counted, spell.truly_refused) {
                (true, _) => {}
                (false, true) => docket.held(Promise::Refuse),
                (false, false) => docket.excuse(Promise::Refuse, Excuse::RunEnded),
            }
        }
    }
}

/// The excuse of the path that came nearest to being owed.
fn why_no_path(world: &World, section: usize) -> Excuse {
    let mut excuse = Excuse::NoPath;
    for route in routes::search_past(world, section, |section| world.is_faulted(section)).routes {
        match route.shortfall_before(world, STILL).filter(|short| !short.phases) {
            Some(short) if short.capacity && excuse == Excuse::NoPath => excuse = Excuse::NoCapacity,
            Some(short) if short.capacity => {}
            Some(short) if short.voltage => excuse = Excuse::LowVoltage,
            Some(_) => {
                let obstacle = || route.obstacle(world).or(route.reserved(world, world.now).1);
                return route.too_slow(world).unwrap_or_else(|| obstacle().excuse);
            }
            None => {}
        }
    }
    excuse
}

/// Why a restoration may rightly be still under way, with no true reason to give.
fn slow_way(world: &World, section: usize, reasons: &[Reason]) -> Option<Excuse> {
    let search = routes::search_past(world, section, |section| world.is_faulted(section));
    let slow_switch = world.slow_switch(search.area.iter().flat_map(|&section| world.boundary(section)));
    let is_open = |route: &&Route| {
        !route.obstacle(world).stands()
            && route.shortfall_before(world, STILL).is_some_and(|short| !short.any())
    };
    let mut open = search.routes.iter().filter(is_open).peekable();
    let is_too_far = open.peek().is_some() && open.all(|route| route.too_slow(world).is_some());
    slow_switch.or((is_too_far && reasons.contains(&Reason::Unreachable)).then_some(Excuse::PathTooLong))
}

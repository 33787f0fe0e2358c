//! Right verdicts: which sections stand located, and whether they should.

mod closes;
mod deadlines;
mod suspects;

pub use suspects::suspects;

use super::HEARING_MS;
use super::flags::has_wrong_flag;
use crate::docket::{Docket, Finding};
use crate::report::{Excuse, Promise};
use crate::world::World;
use crate::world::causes::SENSING_MS;
use crate::world::circuit::Change;
use crate::world::history::{STILL, State};
use larkspur_grid::End;
use rustc_hash::FxHashMap;

#[derive(Default)]
struct Standing {
    located_at: Option<f64>,
    /// When it was last cleared, or suspected with an excuse.
    doubted_at: Option<f64>,
    /// When it was last named as a suspect, unless it has been cleared since.
    suspected_at: Option<f64>,
    /// The controllers that have located it and not cleared it, and when each did.
    locators: Vec<(usize, f64)>,
    repair: Option<Repair>,
    /// Each time that a returning source made it live.
    lit_by_source_at: Vec<f64>,
    /// The first current of the fault that is still to be located, and of the one still to be isolated.
    unlocated: Option<f64>,
    unisolated: Option<f64>,
    /// The Locate deadline has passed and been counted, so only the figure is left.
    locate_is_late: bool,
    /// A wrong flag caused a verdict on it, which stood until the section was back in service.
    misjudged_until: Option<f64>,
    /// The closes onto its present fault that wrong flags have excused.
    misled_closes: usize,
    /// A client has reported its present fault as repaired, and it has drawn no current since.
    is_falsely_reported: bool,
    /// A nearer fault took its current, and it has neither drawn current nor been in service since.
    is_taken_over: bool,
}

struct Repair {
    made_at: f64,
    /// When the section was first cleared or live.
    heard_at: Option<f64>,
    cleared_by: Vec<usize>,
    /// When a new fault first drew current since.
    overtaken_at: Option<f64>,
    /// A temporary fault went by itself. Each controller sees the voltage that proves it, with no word to wait for.
    is_burnt_clear: bool,
    /// It was heard before a bypass gave the section more parts, so it says nothing of those.
    predates_merge: bool,
}

#[derive(Default)]
pub struct Faults(FxHashMap<usize, Standing>);

impl Faults {
    pub fn is_located(&self, section: usize) -> bool {
        self.located_at(section).is_some()
    }

    /// Whether the verdict has stood at any time after `t`.
    pub fn was_located_after(&self, section: usize, t: f64) -> bool {
        self.is_located(section)
            || self.0.get(&section).and_then(|standing| standing.doubted_at).is_some_and(|at| at > t)
    }

    pub fn located_at(&self, section: usize) -> Option<f64> {
        self.0.get(&section)?.located_at
    }

    /// Whether a report of this part, made after `t`, counts for its whole merged section.
    pub fn was_repaired_after(&self, section: usize, t: f64) -> bool {
        let repair = self.0.get(&section).and_then(|standing| standing.repair.as_ref());
        repair.is_some_and(|it| it.made_at > t && !it.predates_merge)
    }

    pub fn merged(&mut self, part: usize) {
        if let Some(repair) = self.0.get_mut(&part).and_then(|standing| standing.repair.as_mut()) {
            repair.predates_merge = repair.heard_at.is_some();
        }
    }

    pub fn circuit_changed(
        &mut self,
        world: &mut World,
        docket: &mut Docket,
        change: &Change,
        by_source: bool,
    ) {
        // A fault on live line that draws nothing has lost its current to a nearer one.
        let is_taken_over = |section: &&usize| {
            let fault = world.circuit.faults.get(section);
            world.is_live(**section)
                && fault.is_some_and(|it| it.first_current.is_some() && it.drawing_since.is_none())
        };
        for &section in change.stopped.iter().chain(&change.lit).filter(is_taken_over) {
            self.0.entry(section).or_default().is_taken_over = true;
        }
        for &section in &change.drawing {
            let standing = self.0.entry(section).or_default();
            standing.is_taken_over = false;
            standing.repair.iter_mut().for_each(|repair| _ = repair.overtaken_at.get_or_insert(world.now));
            standing.is_falsely_reported = false;
            if world.circuit.faults[&section].first_current == Some(world.now)
                && standing.unisolated != Some(world.now)
            {
                standing.misled_closes = 0;
                standing.open_cases(docket, section, world.now);
            }
        }
        for &section in &change.lit {
            let Some(standing) = self.0.get_mut(&section) else { continue };
            standing.lit_by_source_at.extend(by_source.then_some(world.now));
        }
        for &(section, _) in change.live.iter().flat_map(|island| &island.sections) {
            if let Some(standing) = self.0.get_mut(&section).filter(|_| world.is_in_service(section)) {
                (standing.located_at, standing.is_taken_over) = (None, false);
                world.history.set(State::Misjudged(section), false, world.now);
                standing.repair.iter_mut().for_each(|repair| _ = repair.heard_at.get_or_insert(world.now));
                standing.misjudged_until = standing.misjudged_until.map(|until| until.min(world.now));
            }
        }
    }

    pub fn repaired(&mut self, world: &World, docket: &mut Docket, section: usize, is_burnt_clear: bool) {
        let standing = self.0.entry(section).or_default();
        let heard_at = world.is_in_service(section).then_some(world.now);
        // The crew reports a repair until the section is cleared or live.
        standing.located_at.take_if(|_| heard_at.is_some());
        standing.repair = Some(Repair {
            made_at: world.now,
            heard_at,
            cleared_by: Vec::new(),
            overtaken_at: None,
            is_burnt_clear,
            predates_merge: false,
        });
        standing.is_falsely_reported = false;
        standing.close_cases(docket, Excuse::Superseded);
    }

    /// The controllers can only believe a report. One that is older than the fault excuses nothing.
    pub fn reported(&mut self, world: &World, section: usize, age_ms: f64) {
        let shown_at = world.circuit.faults.get(&section).and_then(|fault| fault.first_current);
        if shown_at.is_some_and(|at| at < world.now - age_ms) {
            self.0.entry(section).or_default().is_falsely_reported = true;
        }
    }

    pub fn located(&mut self, world: &mut World, docket: &mut Docket, by: usize, section: usize) {
        let standing = self.0.entry(section).or_default();
        let finding = if world.is_faulted(section) {
            standing.rightly_named(world, docket, by, section);
            Finding::Held
        } else {
            Finding::miss(standing.wrongly_named(world, by, section), || {
                format!(
                    "{:?} located a fault in {:?}, which is healthy.",
                    world.switch_id(by),
                    world.section_id(section)
                )
            })
        };
        docket.record(Promise::RightVerdicts, world.now, finding);
    }

    /// The controller decided so `age_ms` ago, which counts only if it has been frozen since.
    pub fn cleared(
        &mut self,
        world: &mut World,
        docket: &mut Docket,
        by: usize,
        section: usize,
        age_ms: f64,
    ) {
        let freezes = [State::Paused(by), State::Starved(by)];
        let was_frozen = world.history.longest_free(&freezes, [world.now - age_ms, world.now]) <= SENSING_MS;
        let decided_at = if was_frozen { world.now - age_ms } else { world.now };
        let standing = self.0.entry(section).or_default();
        (standing.doubted_at, standing.suspected_at) = (Some(world.now), None);
        let own_verdict = standing.locators.extract_if(.., |(locator, _)| *locator == by).last();
        // A verdict that follows its fault's own current is no wrong flag's doing.
        let shown_at = world.circuit.faults.get(&section).and_then(|fault| fault.first_current);
        let is_founded = own_verdict.zip(shown_at).is_some_and(|((_, at), shown_at)| at > shown_at);
        let was_misled = !is_founded
            && standing
                .misjudged_until
                .is_some_and(|until| own_verdict.map_or(world.now - HEARING_MS, |(_, at)| at) <= until);
        let finding = match &mut standing.repair {
            Some(repair) if repair.overtaken_at.is_none() => {
                repair.heard_at.get_or_insert(world.now);
                repair.cleared_by.push(by);
                standing.located_at = None;
                Finding::Held
            }
            // The new fault stands as it did.
            Some(repair) if repair.made_at <= decided_at && repair.overtaken_at > Some(decided_at) => {
                Finding::Held
            }
            // It takes back its verdict on the earlier fault, which was repaired.
            Some(_) if own_verdict.is_some() && !is_founded => Finding::Excused(Excuse::Superseded),
            _ if standing.is_falsely_reported => {
                standing.located_at = None;
                Finding::Excused(Excuse::FalseReport)
            }
            _ if was_misled => Finding::Excused(Excuse::WrongFlag),
            _ => Finding::Broken(format!(
                "{:?} cleared {:?}, which has not been repaired.",
                world.switch_id(by),
                world.section_id(section)
            )),
        };
        if was_misled && !finding.is_broken() {
            standing.located_at.take_if(|_| !world.has_shown_fault(section));
            standing.misjudged_until.take_if(|_| standing.locators.is_empty());
            world.history.set(State::Misjudged(section), false, world.now);
        }
        docket.record(Promise::RightVerdicts, world.now, finding);
    }
}

impl Standing {
    fn add_locator(&mut self, by: usize, now: f64) {
        self.locators.retain(|(locator, _)| *locator != by);
        self.locators.push((by, now));
    }

    /// A controller has named the section, which is faulted.
    fn rightly_named(&mut self, world: &World, docket: &mut Docket, by: usize, section: usize) {
        self.add_locator(by, world.now);
        // A fault that has drawn no current can't have caused the verdict, so that is right only by chance.
        if !world.has_shown_fault(section) && has_wrong_flag(world, section) {
            self.misjudged_until = Some(STILL);
        }
        self.located_at.get_or_insert(world.now);
        self.close_locate(world, docket, section);
    }

    /// A controller has named the section, which is healthy. Returns its excuse.
    fn wrongly_named(&mut self, world: &mut World, by: usize, section: usize) -> Option<Excuse> {
        self.add_locator(by, world.now);
        let was_faulted = !world.history.spans(State::Faulted(section)).is_empty();
        let could_hear = |at: f64| at.max(world.hindered(End::Section(section)).until) + HEARING_MS;
        let unheard = self.repair.as_ref().filter(|repair| {
            was_faulted
                && !repair.cleared_by.contains(&by)
                && repair.heard_at.is_none_or(|at| {
                    world.now
                        <= if repair.is_burnt_clear && !world.history.holds(State::DeadSensor(section)) {
                            at.max(world.down(by).until) + SENSING_MS
                        } else {
                            could_hear(at)
                        }
                })
        });
        if unheard.is_some_and(|repair| repair.heard_at.is_none()) {
            self.located_at.get_or_insert(world.now);
        }
        let is_misled = self.misjudged_until.is_some_and(|until| world.now <= could_hear(until))
            || has_wrong_flag(world, section);
        let excuse = unheard.map(|_| Excuse::RepairNotHeard).or(is_misled.then_some(Excuse::WrongFlag));
        if excuse == Some(Excuse::WrongFlag) {
            self.misjudged_until = Some(if world.is_in_service(section) { world.now } else { STILL });
            if !world.is_live(section) {
                self.located_at.get_or_insert(world.now);
                world.history.set(State::Misjudged(section), true, world.now);
            }
        }
        excuse
    }
}

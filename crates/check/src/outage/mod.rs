//! Each fault's story, and the figures that are measured on it.

mod area;
mod blinks;
mod case;
mod darkness;
mod layout;
mod planner;
mod scoring;
mod timing;

use crate::docket::{Docket, Due, ROUNDING_MS};
use crate::report::{FaultStory, Move};
use crate::world::World;
use crate::world::circuit::Change;
use blinks::Blinks;
use case::{Case, Cases, Claim, ON_TIME_MS, Supply};
use darkness::Darkness;
use larkspur_grid::{End, Position};
use larkspur_scenario::{Cause, Refusal};
use rustc_hash::FxHashMap;

const STORM_MS: f64 = 10_000.0;
/// A section that is live only until the next trip was closed onto a fault, and was not restored.
const FLICKER_MS: f64 = 150.0;

#[derive(Default)]
pub struct Outages {
    book: Cases,
    /// For each section, its unrepaired fault.
    case_of: FxHashMap<usize, usize>,
    /// For each device, the case that last tripped it.
    tripped_by: FxHashMap<usize, usize>,
    /// The cases not yet gathered into a group, by what they compete for.
    rivals: FxHashMap<Supply, Vec<usize>>,
    /// Cases to be planned together. A group is emptied once it has been.
    groups: Vec<Vec<usize>>,
    /// The case whose trip is being worked out.
    tripping: Option<usize>,
    darkness: Darkness,
    blinks: Blinks,
}

impl Outages {
    pub fn struck(&mut self, world: &World, section: usize) {
        let story = FaultStory {
            section: world.section_id(section).to_owned(),
            at_ms: world.now,
            exact: true,
            ..Default::default()
        };
        self.case_of.insert(section, self.book.cases.len());
        self.book.cases.push(Case { section, story, ..Case::default() });
    }

    fn story(&mut self, section: usize) -> Option<&mut FaultStory> {
        Some(&mut self.book.cases[*self.case_of.get(&section)?].story)
    }

    pub fn located(&mut self, world: &World, section: usize) {
        if let Some(story) = self.story(section) {
            story.located_ms.get_or_insert(world.now);
        }
    }

    pub fn repaired(&mut self, world: &World, section: usize) {
        if let Some(case) = self.case_of.remove(&section) {
            self.book.cases[case].story.repaired_ms = Some(world.now);
        }
        if let Some(claim) = self.book.open_claim(section) {
            claim.refusal = None;
        }
    }

    pub fn burnt_clear(&mut self, section: usize) {
        if let Some(&case) = self.case_of.get(&section) {
            self.book.cases[case].is_temporary = true;
        }
    }

    pub fn refused(&mut self, refusal: &Refusal) {
        for &section in &refusal.sections {
            if let Some(claim) = self.book.open_claim(section) {
                claim.refusal = Some((refusal.reason, refusal.detail.clone()));
            }
        }
    }

    /// One path to the dark section has lasted 5 s. A path that its fault's repair opened is not that fault's.
    pub fn had_a_path(&mut self, section: usize) {
        if let Some(claim) = self.book.claim_of.get(&section).map(|&claim| &mut self.book.claims[claim]) {
            claim.had_a_path |=
                claim.back.is_none() && self.book.cases[claim.case].story.repaired_ms.is_none();
        }
    }

    /// Call it before the contacts move. `unprompted` says that the controllers chose the move themselves.
    pub fn will_move(&mut self, world: &World, switch: usize, to: Position, cause: Cause, unprompted: bool) {
        self.book.score.positions += 1;
        self.book.score.storm_positions +=
            u64::from(self.book.cases.first().is_some_and(|first| world.now <= first.story.at_ms + STORM_MS));
        let case = if cause == Cause::Trip {
            let faults = world.circuit.tripping_faults(switch);
            self.tripping = faults.iter().filter_map(|section| self.case_of.get(section).copied()).min();
            self.tripped_by.extend(self.tripping.map(|case| (switch, case)));
            self.tripping
        } else if cause == Cause::Reclose {
            self.tripped_by.get(&switch).copied()
        } else {
            let drew = |case: &usize| self.book.cases[*case].story.first_current_ms.is_some();
            let own = world
                .sections_at(switch)
                .filter_map(|section| self.case_of.get(&section).copied())
                .find(drew);
            let claims = world.sections_at(switch).filter_map(|section| self.book.claim_of.get(&section));
            let dark = || {
                claims
                    .map(|&claim| &self.book.claims[claim])
                    .find(|claim| claim.back.is_none())
                    .map(|claim| claim.case)
            };
            own.or_else(dark).filter(|&case| unprompted && self.book.cases[case].story.repaired_ms.is_none())
        };
        if let Some(case) = case {
            let switch = world.switch_id(switch).to_owned();
            self.book.cases[case].story.moves.push(Move { t_ms: world.now, switch, to, cause });
        }
    }

    pub fn opened(
        &mut self,
        world: &World,
        docket: &mut Docket,
        switch: usize,
        unprompted: bool,
        change: &Change,
    ) {
        for section in world.sections_at(switch).filter(|&section| world.is_isolated(section)) {
            if let Some(story) = self.story(section).filter(|story| story.first_current_ms.is_some()) {
                story.isolated_ms.get_or_insert(world.now);
            }
        }
        if unprompted {
            for &section in change.darkened.iter().filter(|&&section| !world.is_faulted(section)) {
                self.blinks.darkened(world, docket, &mut self.book, section, switch);
            }
        }
        if let Some(case) = self.tripping.take() {
            let newly_dark: Vec<usize> = change
                .darkened
                .iter()
                .copied()
                .filter(|&section| !self.only_flickered(world, case, section))
                .collect();
            // Until lockout, that load counts as live.
            if !self.book.cases[case].is_gathered && !world.circuit.reclosing.contains(&switch) {
                self.claim(world, case, &newly_dark);
                let retried = change
                    .darkened
                    .first()
                    .and_then(|&dark| world.causes.of(dark))
                    .is_some_and(|outage| outage.retried);
                self.book.cases[case].locked_out_at =
                    retried.then_some(world.now).or(self.book.cases[case].locked_out_at);
            }
        }
    }

    /// Takes back the return of a section that the close onto this case's fault had only just made live.
    fn only_flickered(&mut self, world: &World, case: usize, section: usize) -> bool {
        let Some(claim) = self.book.claim_of.get(&section).map(|&claim| &mut self.book.claims[claim]) else {
            return false;
        };
        let flickered = claim.back.take_if(|(at, _)| world.now - *at <= FLICKER_MS).is_some();
        if flickered {
            claim.waited_for = self.book.cases[case].story.first_current_ms;
        }
        flickered
    }

    fn claim(&mut self, world: &World, case: usize, darkened: &[usize]) {
        let mut supplies = Vec::new();
        for &section in darkened {
            self.book.claim_of.insert(section, self.book.claims.len());
            self.book.cases[case].claims.push(self.book.claims.len());
            self.book.claims.push(Claim { case, section, ..Claim::default() });
            for switch in world.boundary(section) {
                let across = world.grid.across(switch, End::Section(section)).section();
                let breaker = across.map_or(switch, |across| world.circuit.supply[across].breaker);
                let source = world.circuit.flow(breaker).source;
                let limited = world.grid.sources()[source].capacity_kw.is_some();
                supplies.push(if limited { Supply::Source(source) } else { Supply::Breaker(breaker) });
            }
        }
        supplies.sort_unstable();
        supplies.dedup();
        supplies.iter().for_each(|&supply| self.rivals.entry(supply).or_default().push(case));
        self.book.cases[case].supplies.extend(supplies);
    }

    /// `through` is the switch whose move made the change.
    pub fn circuit_changed(
        &mut self,
        world: &World,
        docket: &mut Docket,
        change: &Change,
        through: Option<usize>,
    ) {
        for section in &change.drawing {
            if let Some(&fault) = self
                .case_of
                .get(section)
                .filter(|&&case| self.book.cases[case].story.first_current_ms.is_none())
            {
                self.book.cases[fault].story.first_current_ms = Some(world.now);
                docket.schedule(world.now + ON_TIME_MS, Due::Gather { fault });
            }
        }
        for &section in &change.lit {
            self.blinks.lit(world, &mut self.book, section);
            let Cases { cases, claims, claim_of, .. } = &self.book;
            let on_its_way = world.circuit.upstream(section).filter_map(|above| claim_of.get(&above));
            let latest = on_its_way.map(|&claim| cases[claims[claim].case].window()[0]).reduce(f64::max);
            if let Some(claim) = self.book.open_claim(section) {
                claim.back = Some((world.now, through));
                claim.waited_for = claim.waited_for.into_iter().chain(latest).reduce(f64::max);
            }
        }
        self.darkness.plot(world, &mut docket.report.dark, change);
    }

    pub fn moved_due(&mut self, world: &World, section: usize, since: f64) {
        self.blinks.due(world, &mut self.book, section, since);
    }

    /// Gathers a fault at its deadline, which protection's recloses put off.
    pub fn gather_due(&mut self, world: &World, docket: &mut Docket, fault: usize) {
        let case = &self.book.cases[fault];
        let is_drawing =
            world.circuit.faults.get(&case.section).is_some_and(|fault| fault.drawing_since.is_some());
        let is_retried = world.causes.of(case.section).is_some_and(|outage| outage.retried);
        let is_waiting = is_retried
            && case.claims.is_empty()
            && (is_drawing || world.causes.stands_from(case.section) > world.now);
        match if is_waiting { world.now + ON_TIME_MS } else { case.window()[1] } {
            at if at > world.now + ROUNDING_MS => docket.schedule(at, Due::Gather { fault }),
            _ => self.gather(docket, fault),
        }
    }

    /// Groups a fault with those that it competes with, to be planned at the last of their deadlines.
    fn gather(&mut self, docket: &mut Docket, fault: usize) {
        let (mut group, mut queue) = (Vec::new(), vec![fault]);
        while let Some(case) = queue.pop() {
            if !std::mem::replace(&mut self.book.cases[case].is_gathered, true) {
                group.push(case);
                queue.extend(
                    self.book.cases[case]
                        .supplies
                        .iter()
                        .filter_map(|supply| self.rivals.remove(supply))
                        .flatten(),
                );
            }
        }
        group.sort_unstable();
        if let Some(last) = group.iter().map(|&case| self.book.cases[case].window()[1]).reduce(f64::max) {
            docket.schedule(last, Due::Plan { group: self.groups.len() });
            self.groups.push(group);
        }
    }

    pub fn plan(&mut self, world: &World, group: usize) {
        self.book.plan(world, &std::mem::take(&mut self.groups[group]));
    }

    pub fn finish(mut self, world: &World, docket: &mut Docket) {
        (0..self.book.cases.len()).for_each(|fault| self.gather(docket, fault));
        (0..self.groups.len()).for_each(|group| self.plan(world, group));
        let figures = &mut docket.report.figures;
        figures.pool(&self.book.score);
        figures.controllers = world.grid.switches().len() as u64;
        figures.controller_seconds = figures.controllers as f64 * world.now / 1000.0;
        for case in &mut self.book.cases {
            let claims: Vec<&Claim> = case.claims.iter().map(|&claim| &self.book.claims[claim]).collect();
            timing::measure(world, case, &claims, figures);
            case.story.sections = claims.iter().map(|claim| claim.tell(world, case)).collect();
        }
        docket.report.faults = self.book.cases.into_iter().map(|case| case.story).collect();
        darkness::finish(world, &mut docket.report.dark);
    }
}

//! Locate and Isolate.

use super::{Faults, Standing};
use crate::docket::{Docket, Due, Finding, ROUNDING_MS};
use crate::report::{Excuse, Promise};
use crate::rules::flags::{clock_start, misread, unisolable};
use crate::world::World;
use crate::world::history::Obstacle;
use larkspur_grid::End;

const LOCATE_MS: f64 = 1_000.0;
const ISOLATE_MS: f64 = 5_000.0;

impl Faults {
    pub fn opened(&mut self, world: &World, docket: &mut Docket, switch: usize) {
        for section in world.sections_at(switch).filter(|&section| world.is_isolated(section)) {
            if self.0.get_mut(&section).and_then(|standing| standing.unisolated.take()).is_some() {
                docket.held(Promise::Isolate);
            }
        }
    }

    pub fn locate_due(&mut self, world: &World, docket: &mut Docket, section: usize, since: f64) {
        let Some(standing) = self.0.get_mut(&section).filter(|standing| standing.unlocated == Some(since))
        else {
            return;
        };
        let from = clock_start(world, section, since);
        if from + LOCATE_MS + world.flag_ms(section) > world.now + ROUNDING_MS {
            let at = from.min(world.now) + LOCATE_MS + world.flag_ms(section);
            return docket.schedule(at, Due::Locate { section, since });
        }
        let end = End::Section(section);
        let apart = world.apart(end).or(misread(world, section, since)).after(from);
        standing.locate_is_late = true;
        if standing.located_at.is_some() {
            // The verdict on an earlier fault there was never taken back.
            standing.unlocated = None;
            return docket.held(Promise::Locate);
        }
        standing.unlocated.take_if(|_| apart.is_some());
        let excuse = apart.or(world.harsh_network()).or(world.delayed(end).after(from));
        let finding = Finding::overdue(excuse, || {
            format!(
                "The fault in {:?} drew current at {since:.0} ms and was not located in 1 s from {from:.0} ms.",
                world.section_id(section)
            )
        });
        docket.record(Promise::Locate, world.now, finding);
    }

    pub fn isolate_due(&mut self, world: &World, docket: &mut Docket, section: usize, since: f64) {
        let Some(standing) = self.0.get_mut(&section).filter(|standing| standing.unisolated == Some(since))
        else {
            return;
        };
        let from = clock_start(world, section, since);
        if from + ISOLATE_MS + world.flag_ms(section) > world.now + ROUNDING_MS {
            let at = from.min(world.now) + ISOLATE_MS + world.flag_ms(section);
            return docket.schedule(at, Due::Isolate { section, since });
        }
        standing.unisolated = None;
        let stuck = Obstacle::latest(world.boundary(section).map(|switch| world.open_barred(switch)));
        let excuse = (world
            .cut_off(End::Section(section))
            .or(stuck)
            .or(unisolable(world, section, since))
            .after(from))
        .or(world.harsh_network())
        .or(world.slow_switch(world.boundary(section)));
        let finding = Finding::overdue(excuse, || {
            let closed = world.boundary(section).filter(|&switch| world.circuit.closed[switch]);
            let (id, closed) =
                (world.section_id(section), closed.map(|switch| world.switch_id(switch)).collect::<Vec<_>>());
            format!("5 s after the fault in {id:?} drew current, its boundary is still closed at {closed:?}.")
        });
        docket.record(Promise::Isolate, world.now, finding);
    }

    pub fn finish(&mut self, docket: &mut Docket) {
        for standing in self.0.values_mut() {
            if standing.unlocated.is_some() && standing.locate_is_late {
                docket.report.figures.time_to_locate_ms.0.push(f64::INFINITY);
            }
            standing.close_cases(docket, Excuse::RunEnded);
        }
    }
}

impl Standing {
    pub(super) fn open_cases(&mut self, docket: &mut Docket, section: usize, since: f64) {
        (self.unlocated, self.unisolated, self.locate_is_late) = (Some(since), Some(since), false);
        docket.schedule(since + LOCATE_MS, Due::Locate { section, since });
        docket.schedule(since + ISOLATE_MS, Due::Isolate { section, since });
    }

    pub(super) fn close_locate(&mut self, world: &World, docket: &mut Docket, section: usize) {
        let Some(since) = self.unlocated.take() else { return };
        let from = clock_start(world, section, since).min(world.now);
        docket.report.figures.time_to_locate_ms.0.push(world.now - from);
        if !self.locate_is_late {
            docket.held(Promise::Locate);
        }
    }

    pub(super) fn close_cases(&mut self, docket: &mut Docket, excuse: Excuse) {
        if self.unlocated.take().is_some() && !self.locate_is_late {
            docket.excuse(Promise::Locate, excuse);
        }
        if self.unisolated.take().is_some() {
            docket.excuse(Promise::Isolate, excuse);
        }
    }
}

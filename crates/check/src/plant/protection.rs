//! Follows what protection does: trips, recloses and lockouts.

use super::Plant;
use crate::docket::Due;
use crate::report::Promise;
use crate::rules::harness::Harness;
use crate::rules::restore;
use crate::world::causes::Origin;
use crate::world::circuit::Change;
use crate::world::history::State;
use crate::world::protection::may_be_tagged;
use crate::world::{MOVE_MS, temporary};

impl Plant<'_> {
    pub(super) fn trip(&mut self, device: usize) -> Change {
        let Plant { world, docket, operator, .. } = self;
        self.harness.trip(world, docket, device);
        temporary::count_trip(&mut world.circuit, device);
        let shot =
            world.protection.next_shot(world.grid, &world.circuit, device, world.is_travelling(device));
        if let Some(dead_ms) = shot.dead_ms {
            world.circuit.reclosing.insert(device);
            docket.schedule(world.now + dead_ms + MOVE_MS[1], Due::Reclose { device, since: world.now });
        }
        let change = world.place(device, false);
        if let Some(outage) = world.note_outage(Origin::Trip(device), &change) {
            world.protection.tripped(&mut world.causes, device, &shot, outage, world.now);
        }
        operator.holds.opened(world, device, &change, false);
        operator.holds.tripped(world, &change);
        change
    }

    /// A temporary fault goes with its last trip, unless the device locks out.
    pub(super) fn after_trip(&mut self, device: usize) {
        let world = &mut self.world;
        if !world.circuit.reclosing.contains(&device) {
            temporary::make_lasting(&mut world.circuit, device, true);
        } else if !may_be_tagged(world.grid, &world.history, device, world.now) {
            self.burn_spent_faults(device);
        }
    }

    /// The device's last trip did not lock out. Where a hold or a tag was on its way, only its latch or its reclose shows that.
    pub fn burn_spent_faults(&mut self, device: usize) {
        temporary::spent(&self.world.circuit, device)
            .into_iter()
            .for_each(|section| self.burn_clear(section));
    }

    pub(super) fn reclose(&mut self, device: usize) -> Change {
        Harness::reclose(&self.world, &mut self.docket, device);
        let is_tagged =
            self.world.sections_at(device).any(|side| self.operator.bans.binds(State::Tagged(side)));
        if is_tagged || self.operator.holds.binds(device) {
            let id = self.world.switch_id(device);
            let sentence =
                format!("{id:?} reclosed, though a hold or a hot-line tag on it should have locked it out.");
            self.docket.broken(Promise::Holds, self.world.now, sentence);
        }
        if self.operator.bans.forbids_reclose(&self.world, device) {
            let id = self.world.switch_id(device);
            let sentence = format!("{id:?} reclosed, though a stop of its feeder forbids that.");
            self.docket.broken(Promise::Holds, self.world.now, sentence);
        }
        self.burn_spent_faults(device);
        let world = &mut self.world;
        temporary::note_reclose(&mut world.circuit, device);
        let is_dark_above = |&side: &usize| !world.is_live(side) && world.circuit.supply[side].feed != device;
        let above = world.sections_at(device).find(is_dark_above).and_then(|side| world.causes.index(side));
        let has_supply = world.grid.ends(device).into_iter().any(|end| world.circuit.is_live(end));
        world.protection.reclosed(&mut world.causes, device, has_supply, above, world.now);
        world.circuit.reclosing.remove(&device);
        let change = self.make_contact(device);
        if let Some(&tagged) =
            change.lit.iter().find(|&&it| self.operator.bans.binds(State::Tagged(it)) && !is_tagged)
        {
            let (id, section) = (self.world.switch_id(device), self.world.section_id(tagged));
            let sentence = format!("{id:?} reclosed into {section:?}, which has a hot-line tag.");
            self.docket.broken(Promise::Holds, self.world.now, sentence);
        }
        if self.world.circuit.tripping_faults(device).is_empty() {
            self.world.protection.held(device);
        }
        change
    }

    pub fn lock_out(&mut self, device: usize) {
        let world = &mut self.world;
        if world.protection.lock_out(&mut world.causes, device, world.now) {
            world.circuit.reclosing.remove(&device);
            for side in world.sections_at(device) {
                world.circuit.solve(world.circuit.supply[side].breaker, world.now);
            }
            temporary::make_lasting(&mut world.circuit, device, false);
        }
    }

    pub fn reclose_due(&mut self, device: usize, since: f64) {
        if self.world.protection.dead_times.get(&device).is_some_and(|dead| dead.tripped_at == since) {
            // The trace shows a stop's block as the store has it, and the relay keeps it when that is lost.
            if !self.operator.bans.may_block(&self.world, device, since) {
                Harness::no_reclose(&self.world, &mut self.docket, device, since);
                restore::judge_block(&self.world, &mut self.docket, device, since);
            }
            self.lock_out(device);
            self.wake();
        }
    }

    pub fn trip_due(&mut self, section: usize, since: f64) {
        let fault = self.world.circuit.faults.get(&section);
        if fault.is_some_and(|fault| (fault.trips_left, fault.drawing_since) == (Some(0), Some(since))) {
            return self.burn_clear(section);
        }
        self.harness.trip_due(&self.world, &mut self.docket, section, since);
    }

    /// A temporary fault has gone by itself. Nobody can know that until its section has been live.
    fn burn_clear(&mut self, section: usize) {
        self.outages.burnt_clear(section);
        self.remove_fault(section, true);
        self.unproven.push(section);
        self.fault_changed(section, true);
    }
}

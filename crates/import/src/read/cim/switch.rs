//! Switches, with their poles and dead times, and earths.

use super::rdf::Object;
use super::{Reader, phases_named};
use crate::network::{Branch, Duty, Earth, Switch};
use crate::{Error, Report};
use larkspur_grid::Phases;

impl Reader<'_> {
    pub(super) fn read_switch(
        &mut self,
        object: &Object,
        duty: Duty,
        report: &mut Report,
    ) -> Result<(), Error> {
        let mut branch = self.branch(object, "SwitchPhase", "phaseSide1", report)?;
        let (own, open_now) = (object.flag("normalOpen")?, object.flag("open")?);
        let (mut open_poles, mut closed_poles, mut open_phases) = (0, 0, Phases::NONE);
        for pole in self.graph.parts(object, "SwitchPhase").filter(|it| it.choice("phaseSide1") != Some("N"))
        {
            let at_present = pole.flag("closed")?.map(|closed| !closed).filter(|_| own.is_none());
            if pole.flag("normalOpen")?.or(at_present).or(own).or(open_now) == Some(true) {
                open_poles += 1;
                open_phases = open_phases.union(pole.choice("phaseSide1").map_or(Phases::ABC, phases_named));
            } else {
                closed_poles += 1;
            }
        }
        if own == Some(true) && closed_poles > 0 {
            return Err(object
                .place
                .error(format!("{} is normally open, but one of its poles is not", object.name())));
        }
        let left = Phases(branch.phases.0 & !open_phases.0);
        let is_open = match (open_poles, closed_poles) {
            (0, 0) => own.or(open_now).unwrap_or(false),
            (0, _) => false,
            _ => closed_poles == 0 || left == Phases::NONE,
        };
        if !is_open && open_poles > 0 {
            report.open_poles(&object.place, object.name());
            branch.phases = left;
        }
        let closed = !is_open && branch.closed;
        if open_now == Some(closed) {
            report.not_in_normal_state(&object.place, object.name(), closed);
        }
        let reclose_ms = self.dead_times_ms(object)?;
        let duty = if reclose_ms.is_empty() { duty } else { Duty::FaultBreak };
        let switch = Switch { duty, locked: object.flag("locked")? == Some(true), ..Switch::default() };
        let closed_now = open_now == Some(false);
        self.network.branches.push(Branch { switch: Some(switch), closed, closed_now, reclose_ms, ..branch });
        Ok(())
    }

    fn dead_times_ms(&self, switch: &Object) -> Result<Vec<f64>, Error> {
        let mut steps = self.graph.related(switch, "RecloseSequences", "RecloseSequence");
        steps.sort_by_key(|step| (step.text("recloseStep").and_then(|it| it.parse::<u32>().ok()), &step.id));
        steps.dedup_by_key(|step| &step.id);
        let dead_ms = |step: &Object| {
            let missing = || step.place.error(format!("{} has no `recloseDelay`", step.name()));
            Ok((step.number("recloseDelay")?.ok_or_else(missing)? * 1e3).round().max(1.0))
        };
        steps.into_iter().map(dead_ms).collect()
    }

    /// A `Ground`, or a `GroundDisconnector`. One that doesn't say that it is open may be closed.
    pub(super) fn read_earth(&mut self, object: &Object) -> Result<(), Error> {
        let (normal, now) = (object.flag("normalOpen")?, object.flag("open")?);
        let is_open = [normal.or(now), now.or(normal)] == [Some(true); 2];
        if is_open || self.is_on_neutral(object) || !self.is_connected(object)? {
            return Ok(());
        }
        let is_normal = object.class == "Ground" || normal == Some(false);
        for terminal in self.graph.parts(object, "Terminal") {
            // The earth's own side is often joined to nothing.
            let Ok(bus) = self.bus_at(terminal) else { continue };
            let (id, place) = (object.name().into(), object.place.clone());
            self.network.earths.push(Earth { id, place, bus, is_normal });
        }
        Ok(())
    }
}

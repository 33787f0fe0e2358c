//! Where a fault may be that a silent controller keeps from being located.

use super::{Condition, Kind, Subject, Survey};
use crate::inquiry::text;
use larkspur_grid::{End, Kind as SwitchKind, Position, Side};
use larkspur_mesh::{Cause, Flag};
use std::collections::BTreeSet;

impl Survey<'_> {
    pub(super) fn possible_fault(&self, section: usize) -> Option<Condition> {
        let end = End::Section(section);
        let has_silent_member = self.grid.members(end).iter().any(|&switch| self.statuses[switch].is_none());
        if !has_silent_member || !self.is_dark(end) {
            return None;
        }
        let breaker = self.grid.feeders()[self.grid.feeder_of(section)].breaker;
        for &switch in &self.grid.domain_switches(breaker) {
            let Some(first) = self.darkened_by_fault_past(switch) else { continue };
            let stretch = self.stretch_of_fault(switch, first);
            if !stretch.contains(&end) {
                continue;
            }
            let members =
                BTreeSet::from_iter(stretch.iter().flat_map(|&end| self.grid.members(end)).copied());
            let silent = Vec::from_iter(members.into_iter().filter(|&it| self.statuses[it].is_none()));
            let detail = format!(
                "Fault current {} passed {}, and the fault can't be located while {} is silent. Have {} patrolled before you close anything there.",
                if self.statuses[switch].is_some() { "has" } else { "may have" },
                self.grid.switches()[switch].id,
                self.list(&silent[..1]),
                text::list(&Vec::from_iter(stretch.iter().map(|&end| self.grid.end_id(end).to_owned()))),
            );
            let condition = Condition::new(self.grid, Kind::PossibleFault, Subject::Section(section), detail);
            return Some(Condition { switches: self.ids(&silent), ..condition });
        }
        None
    }

    fn is_dark(&self, end: End) -> bool {
        self.testimony(self.grid.end_id(end)).live() == Some(false)
    }

    /// The first section beyond a switch that has carried fault current and stands open, or may have if it is silent.
    fn darkened_by_fault_past(&self, switch: usize) -> Option<End> {
        let ends = self.grid.ends(switch);
        let Some(status) = self.statuses[switch] else {
            let may_trip = self.grid.switches()[switch].kind != SwitchKind::Switch
                && self.grid.is_normally_closed(switch);
            let is_first = |&end: &End| self.is_dark(end) && !self.is_dark(self.grid.across(switch, end));
            return ends.into_iter().filter(|end| may_trip && end.section().is_some()).find(is_first);
        };
        let reading = &status.reading;
        let trip = reading.interruption.filter(|it| it.cause == Cause::Protection);
        // The controllers may have opened it since, to bring back the line above.
        let flagged = Side::BOTH.into_iter().find(|&side| reading.sides[side].flag == Some(Flag::Into));
        let is_locked_out = self.position(switch) == Some(Position::Open) && !reading.reclosing;
        Some(ends[flagged.or(trip.and_then(|it| it.fed))?]).filter(|&end| is_locked_out && self.is_dark(end))
    }

    /// Follows the current from that open switch, to the last stretch of line between controllers that answer.
    /// It is empty if they have named a section there themselves.
    fn stretch_of_fault(&self, open: usize, first: End) -> Vec<End> {
        let (mut stretch, mut passed) = (vec![first], BTreeSet::from([open]));
        let mut walked = 0;
        while let Some(&end) = stretch.get(walked) {
            walked += 1;
            for &switch in self.grid.members(end) {
                let next = self.grid.across(switch, end);
                if !self.is_dark_or_unknown(next) || !passed.insert(switch) {
                    continue;
                }
                match self.witness(switch, end) {
                    Some(it) if it.status.reading.sides[it.side].flag == Some(Flag::OutOf) => {
                        (stretch, walked) = (vec![next], 0);
                        break;
                    }
                    None if !stretch.contains(&next) => stretch.push(next),
                    _ => {}
                }
            }
        }
        let is_named = |&end: &End| {
            let testimony = self.testimony(self.grid.end_id(end));
            testimony.faulted() == Some(true) || testimony.suspect() == Some(true)
        };
        if stretch.iter().any(is_named) { Vec::new() } else { stretch }
    }

    fn is_dark_or_unknown(&self, end: End) -> bool {
        end.section().is_some() && self.testimony(self.grid.end_id(end)).live() != Some(true)
    }
}

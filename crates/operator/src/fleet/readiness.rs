//! What would keep a feeder from healing its next fault by itself.

use super::{Condition, Kind, Subject, Survey};
use larkspur_grid::Side;
use larkspur_mesh::{Automation, GroupState};
use std::collections::{BTreeMap, BTreeSet};

impl Survey<'_> {
    pub(super) fn unreadiness(&self, breaker: usize) -> Option<Condition> {
        let feeder = self.grid.feeders_of(breaker)[0];
        let members = &self.grid.feeders()[feeder].switches;
        let mut causes: BTreeMap<&str, Vec<usize>> = BTreeMap::new();
        for &switch in members {
            self.hindrances(feeder, switch)
                .into_iter()
                .for_each(|cause| causes.entry(cause).or_default().push(switch));
        }
        let sentences = Vec::from_iter(causes.iter().map(|(cause, at)| match at == members {
            true => format!("{cause} at every switch."),
            false => format!("{cause} at {}.", self.list(at)),
        }));
        let at = Vec::from_iter(BTreeSet::from_iter(causes.into_values().flatten()));
        let condition =
            Condition::new(self.grid, Kind::NotReady, Subject::Feeder(breaker), sentences.join(" "));
        (!at.is_empty()).then(|| Condition { switches: self.ids(&at), ..condition })
    }

    fn hindrances(&self, feeder: usize, switch: usize) -> Vec<&'static str> {
        let Some(status) = self.statuses[switch] else { return vec!["The controller is silent"] };
        let reading = &status.reading;
        // A silent neighbour is named for itself.
        let answers =
            |id: &str| self.grid.switch_index(id).is_some_and(|other| self.statuses[other].is_some());
        let is_cut = status
            .neighbours
            .iter()
            .any(|link| !link.is_up() && !link.health.other_revision && answers(&link.id));
        let is_group_fixed = reading.group.is_some_and(|group| group.state == GroupState::Fixed);
        // A tie's other side is another feeder's.
        let is_tagged = |side: Side| {
            let section = self.grid.end(&status.sides[side].id).and_then(|end| end.section());
            status.sides[side].tag.is_some() && section.is_none_or(|it| self.grid.feeder_of(it) == feeder)
        };
        let has_wrong_sensor = !self.failed_sensors(switch).is_empty();
        let is_contradicted = status.sides.iter().any(|side| side.is_contradicted);
        let candidates = [
            (Side::BOTH.into_iter().any(is_tagged), "A hot-line tag hangs"),
            (status.move_ignored, "The switch has ignored a command"),
            (!status.ready, "The controller has not caught up since its start"),
            (reading.automation.in_effect() == Automation::Off, "Automation is off"),
            (reading.automation.in_effect() == Automation::AdviseOnly, "Automation only advises"),
            (reading.automation == Automation::Unset, "Automation has not been set"),
            (reading.battery_low, "The battery is low"),
            (reading.read_only, "The driver only reads its relay"),
            (reading.local, "The switchgear is in local mode"),
            // A read-only driver reports every relay as unfit.
            (reading.unfit_to_close && !reading.read_only, "The relay is not fit for unattended closing"),
            (reading.move_refused || reading.overdue.is_some(), "The last move failed"),
            (is_group_fixed && !reading.read_only && !reading.local, "The settings group can't be changed"),
            (reading.hold.is_some(), "A hold stands"),
            (reading.store.is_count_stuck, "The relay's `store_count` has stopped counting"),
            (reading.store.is_unwritable, "The disk is full or takes no writes"),
            (status.log_failed, "The log can't be written"),
            (has_wrong_sensor && !is_contradicted, "A sensor has failed"),
            (has_wrong_sensor && is_contradicted, "A sensor has failed or the line is open"),
            (
                status.neighbours.iter().any(|link| link.health.other_revision),
                "A neighbour runs another revision of the grid",
            ),
            (is_cut, "A link to a neighbour is down"),
            (
                status.neighbours.iter().any(|link| link.is_up() && link.health.is_poor),
                "A link to a neighbour is poor",
            ),
        ];
        candidates.into_iter().filter_map(|(holds, cause)| holds.then_some(cause)).collect()
    }
}

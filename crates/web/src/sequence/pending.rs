//! What may yet energize something with no further order: lifts that a controller has taken, and crews' reports.

use super::entry::{Entry, State};
use super::layout::Layout;
use crate::chart::Item;
use larkspur_grid::Grid;
use larkspur_scenario::{Action, Ev, Refusal, Request};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Pending {
    /// Each with the controller that has it, and the switch or section whose hold or tag it ends. Oldest first.
    lifts: Vec<(usize, Request, Item)>,
    /// The dark sections whose repair no controller has yet confirmed.
    repairs: BTreeSet<usize>,
}

impl Pending {
    /// `layout` has followed this record already. `is_dead` says that of a controller.
    pub fn follow(
        &mut self,
        grid: &Grid,
        layout: &Layout,
        is_dead: impl Fn(usize) -> bool,
        ev: &Ev,
        entry: &mut Entry,
    ) {
        match *ev {
            Ev::Event(ref event) => match (event.action, event.action.request(grid)) {
                (
                    Action::Close { .. } | Action::Release { .. } | Action::Untag { .. },
                    Some((request, by)),
                ) if !is_dead(by) => {
                    self.lifts.push((by, request, entry.line.item));
                    entry.change(lift_state(entry.line.item), entry.line.item, true, Vec::new());
                }
                (Action::Kill { switch, .. }, _) => while self.end_lift(switch, None, entry) {},
                (Action::Repair { section }, _) if !layout.is_fed(grid, section) => {
                    self.repairs.insert(section);
                    entry.change(State::Reported, entry.line.item, true, Vec::new());
                }
                _ => {}
            },
            Ev::Served { by, request, .. } => _ = self.end_lift(by, Some(request), entry),
            Ev::Refused(ref refusal) => {
                if let Refusal { by, request: Some(request), .. } = **refusal {
                    self.end_lift(by, Some(request), entry);
                }
            }
            Ev::Cleared { section, .. } => self.end_repairs(grid, entry, |other| other == section),
            Ev::Position { .. } | Ev::End(_) => {
                self.end_repairs(grid, entry, |section| layout.is_fed(grid, section))
            }
            _ => {}
        }
    }

    /// Ends that controller's oldest lift of this kind, or of any. Returns whether it had one.
    fn end_lift(&mut self, at: usize, kind: Option<Request>, entry: &mut Entry) -> bool {
        let is_meant =
            |&(by, request, _): &(usize, Request, Item)| by == at && kind.is_none_or(|kind| kind == request);
        let Some(place) = self.lifts.iter().position(is_meant) else { return false };
        let (.., item) = self.lifts.remove(place);
        if self.lifts.iter().all(|&(.., other)| other != item) {
            entry.change(lift_state(item), item, false, Vec::new());
        }
        true
    }

    fn end_repairs(&mut self, grid: &Grid, entry: &mut Entry, is_over: impl Fn(usize) -> bool) {
        for section in self.repairs.extract_if(.., |&section| is_over(section)) {
            entry.change(State::Reported, Item::section(grid, section), false, Vec::new());
        }
    }
}

fn lift_state(item: Item) -> State {
    if matches!(item, Item::Switch(_)) { State::Releasing } else { State::Untagging }
}

//! Which faults stand. A trace has no record of a temporary fault's end, so this follows the plant's rule for it.

use super::layout::Layout;
use larkspur_grid::{End, Grid, Kind};
use std::collections::BTreeMap;

/// By section. None is a permanent fault.
#[derive(Default)]
pub struct Faults(BTreeMap<usize, Option<Temporary>>);

#[derive(Clone, Copy)]
struct Temporary {
    trips_left: u32,
    /// The device that last tripped for it.
    tripped: Option<usize>,
}

impl Faults {
    /// A second fault on a section shortens no other.
    pub fn strike(&mut self, section: usize, trips: Option<u32>) {
        let new = trips.map(|trips| Temporary { trips_left: trips.max(1), tripped: None });
        let longer = |(old, new): (Temporary, Temporary)| Temporary {
            trips_left: old.trips_left.max(new.trips_left),
            ..old
        };
        self.0.entry(section).and_modify(|old| *old = old.zip(new).map(longer)).or_insert(new);
    }

    pub fn repair(&mut self, section: usize) {
        self.0.remove(&section);
    }

    /// A trip counts only for the faults that drew the current: those behind no other fault, and no nearer protection.
    pub fn trip(&mut self, grid: &Grid, layout: &Layout, device: usize, cut_off: &[usize]) {
        let is_cut_off = |end: &End| end.section().is_some_and(|section| cut_off.contains(&section));
        let mut pending: Vec<End> = grid.ends(device).into_iter().filter(is_cut_off).collect();
        let mut seen = vec![device];
        while let Some(end) = pending.pop() {
            if let Some(fault) = end.section().and_then(|section| self.0.get_mut(&section)) {
                *fault = fault.map(|it| Temporary {
                    trips_left: it.trips_left.saturating_sub(1),
                    tripped: Some(device),
                });
                continue;
            }
            for &switch in grid.members(end) {
                if grid.switches()[switch].kind == Kind::Switch
                    && layout.is_closed(grid, switch)
                    && !seen.contains(&switch)
                {
                    seen.push(switch);
                    pending.push(grid.across(switch, end));
                }
            }
        }
    }

    /// The device's dead time is over. Returns the sections whose faults went in it.
    pub fn end_dead_time(&mut self, device: usize) -> Vec<usize> {
        let is_spent = |fault: &Temporary| fault.trips_left == 0 && fault.tripped == Some(device);
        self.0
            .extract_if(.., |_, fault| fault.as_ref().is_some_and(is_spent))
            .map(|(section, _)| section)
            .collect()
    }

    /// The faults that it last tripped for now last until a repair.
    pub fn lock_out(&mut self, device: usize) {
        for fault in self.0.values_mut() {
            fault.take_if(|fault| fault.tripped == Some(device));
        }
    }
}

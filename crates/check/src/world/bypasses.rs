//! Which switches an operator has made manual, and the sections that the controllers therefore take as one.

use super::World;
use super::history::State;
use larkspur_grid::End;
use rustc_hash::{FxHashMap, FxHashSet};

/// How long a change of grid may take to reach the controllers.
pub const SETTLING_MS: f64 = 10_000.0;

#[derive(Default)]
pub struct Bypasses {
    /// For each switch that has been manual, until when.
    pub manual_until: FxHashMap<usize, f64>,
    /// The controllers one of whose sections has been given a new boundary.
    pub renewing: FxHashSet<usize>,
    /// Those of them that have not started since. One that is busy with an outage puts that off.
    pub unrenewed: FxHashSet<usize>,
    /// The sections where the members may have been unable to vouch for a bypassed switch's tags and holds.
    pub unvouched: FxHashSet<usize>,
}

impl World<'_> {
    pub fn is_manual(&self, switch: usize) -> bool {
        self.bypasses.manual_until.get(&switch).is_some_and(|&until| until > self.now)
    }

    /// Whether the controller may have yet to begin its incarnation on a new boundary.
    pub fn is_renewing(&self, controller: usize) -> bool {
        self.bypasses.renewing.contains(&controller)
            && self.history.obstacle(self.sections_at(controller).map(State::DataDiffers)).until + SETTLING_MS
                > self.now
    }

    /// The same, however late it is.
    pub fn may_renew(&self, controller: usize) -> bool {
        self.is_renewing(controller) || self.bypasses.unrenewed.contains(&controller)
    }

    /// The section, and all that a controller may mean by its id.
    pub fn parts(&self, section: usize) -> Vec<usize> {
        let until = |switch: usize| self.bypasses.manual_until.get(&switch);
        let ever = self.grid.joined(section, |switch| until(switch).is_some());
        let differed_until = self.history.obstacle(ever.iter().copied().map(State::DataDiffers)).until;
        let is_lately = |&until: &f64| until.max(differed_until) + SETTLING_MS > self.now;
        self.grid.joined(section, |switch| until(switch).is_some_and(is_lately))
    }

    /// The section, and the other parts of its merged section once all their controllers know of that.
    pub fn settled_parts(&self, section: usize) -> Vec<usize> {
        let parts = self.grid.joined(section, |switch| self.is_manual(switch));
        let mut members = parts.iter().flat_map(|&part| self.grid.members(End::Section(part)));
        if members.any(|member| self.is_renewing(*member)) { vec![section] } else { parts }
    }
}

//! Settings groups in the reclosers' relays. They need drivers, and change nothing in how protection trips.

use super::Plant;
use crate::time::millis;
use larkspur_driver::Groups;
use larkspur_grid::{Grid, Kind, Side};
use larkspur_mesh::Time;

/// Side B is each relay's load terminal.
pub const GROUPS: Groups =
    Groups { towards_load: 1, towards_source: 2, fast_towards_load: None, fast_towards_source: None };

/// How the reclosers' relays treat their groups in a run.
#[derive(Clone, Debug, Default)]
pub struct Grouping {
    /// From a write until the new group is in force, and shows.
    pub takes_ms: f64,
    /// From each time on, that switch's relay answers a write and does nothing.
    pub deaf_from: Vec<(f64, usize)>,
    pub at_panels: Vec<GroupChange>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct GroupChange {
    pub at_ms: f64,
    pub switch: usize,
    pub number: u8,
}

/// One relay's group.
#[derive(Clone)]
pub(super) struct ActiveGroup {
    takes_ms: f64,
    deaf_from: Option<Time>,
    /// The number from each time on, past and coming, in order.
    schedule: Vec<(Time, u8)>,
}

impl ActiveGroup {
    /// It begins in the group for the normal layout.
    pub fn new(grid: &Grid, switch: usize, grouping: &Grouping) -> Option<ActiveGroup> {
        let feeds_first =
            grid.ends(switch)[Side::A].section().is_some_and(|it| grid.normal_branch(it).switch == switch);
        let schedule = vec![(Time(0), GROUPS.number(if feeds_first { Side::A } else { Side::B }))];
        (grid.switches()[switch].kind == Kind::Recloser).then_some(ActiveGroup {
            takes_ms: grouping.takes_ms,
            deaf_from: None,
            schedule,
        })
    }

    pub fn number(&self, now: Time) -> u8 {
        self.schedule[self.changes_by(now) - 1].1
    }

    pub fn select(&mut self, now: Time, fed: Side) {
        if self.deaf_from.is_none_or(|from| now < from) {
            self.set(now + millis(self.takes_ms), GROUPS.number(fed));
        }
    }

    fn set(&mut self, at: Time, number: u8) {
        self.schedule.insert(self.changes_by(at), (at, number));
    }

    fn changes_by(&self, time: Time) -> usize {
        self.schedule.partition_point(|&(at, _)| at <= time)
    }
}

impl Plant<'_> {
    pub(crate) fn schedule_groups(&mut self, zero: Time, grouping: &Grouping) {
        for &(at_ms, switch) in &grouping.deaf_from {
            self.drivers[switch]
                .group
                .iter_mut()
                .for_each(|group| group.deaf_from = Some(zero + millis(at_ms)));
        }
        for &GroupChange { at_ms, switch, number } in &grouping.at_panels {
            self.drivers[switch].group.iter_mut().for_each(|group| group.set(zero + millis(at_ms), number));
        }
    }

    /// Each relay's groups in turn. Its first is dated at time 0.
    pub(crate) fn group_changes(&self, zero: Time) -> impl Iterator<Item = GroupChange> {
        self.drivers.iter().enumerate().flat_map(move |(switch, driver)| {
            let schedule = driver.group.iter().flat_map(|group| &group.schedule);
            schedule.map(move |&(at, number)| GroupChange {
                at_ms: at.0.saturating_sub(zero.0) as f64 / 1e3,
                switch,
                number,
            })
        })
    }
}

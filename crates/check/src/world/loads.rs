//! What sections really draw, where `load` events have set that apart from the plan.

mod cold;

use cold::Cold;
pub use cold::Sight;
use larkspur_grid::Grid;
use rustc_hash::FxHashMap;

pub struct Loads<'a> {
    grid: &'a Grid,
    pub cold: Cold,
    /// For each section that has had one, its `load` events as times and kW.
    changes: FxHashMap<usize, Vec<(f64, f64)>>,
    /// What a dark section drew when it was last live, if its load has changed since.
    last_measured_kw: FxHashMap<usize, f64>,
}

impl<'a> Loads<'a> {
    pub fn new(grid: &'a Grid) -> Self {
        Loads {
            grid,
            cold: Cold::default(),
            changes: FxHashMap::default(),
            last_measured_kw: FxHashMap::default(),
        }
    }

    pub fn are_as_planned(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn set(&mut self, section: usize, kw: f64, is_live: bool, now: f64) {
        if !is_live {
            let before_kw = self.real_kw(section);
            self.last_measured_kw.entry(section).or_insert(before_kw);
        }
        self.changes.entry(section).or_default().push((now, kw));
    }

    pub fn lit(&mut self, section: usize) {
        self.last_measured_kw.remove(&section);
    }

    fn planned_kw(&self, section: usize) -> f64 {
        self.grid.sections()[section].load_kw
    }

    fn real_kw_before(&self, section: usize, t: f64) -> f64 {
        let change = self.changes.get(&section).and_then(|all| all.iter().rfind(|(at, _)| *at < t));
        change.map_or(self.planned_kw(section), |&(_, kw)| kw)
    }

    pub fn real_kw(&self, section: usize) -> f64 {
        self.real_kw_before(section, f64::INFINITY)
    }

    /// The same, with its cold load.
    pub fn drawn_kw(&self, section: usize) -> f64 {
        self.real_kw(section) * self.cold.real_factor(section)
    }

    /// The part of its load that the controllers must always have room for.
    pub fn within_plan_kw(&self, section: usize) -> f64 {
        self.real_kw(section).min(self.planned_kw(section))
    }

    /// The least that it has drawn from `t` on.
    pub fn least_kw_since(&self, section: usize, t: f64) -> f64 {
        let later = self.changes.get(&section).into_iter().flatten().filter(|(at, _)| *at >= t);
        later.map(|&(_, kw)| kw).fold(self.real_kw_before(section, t), f64::min)
    }

    /// The sections that have drawn more than their plan at some time from `t` on.
    pub fn above_plan_since(&self, t: f64) -> impl Iterator<Item = usize> {
        self.changes.iter().filter_map(move |(&section, changes)| {
            let later = changes.iter().filter(|(at, _)| *at >= t).map(|&(_, kw)| kw);
            (later.fold(self.real_kw_before(section, t), f64::max) > self.planned_kw(section))
                .then_some(section)
        })
    }

    /// The room that the controllers may keep for it: the greatest of the plan and what they could have measured.
    pub fn booked_kw(&self, section: usize) -> f64 {
        self.booked_kw_before(section, f64::INFINITY, Sight::Fore)
    }

    pub fn booked_kw_before(&self, section: usize, t: f64, sight: Sight) -> f64 {
        let measured_kw = self.last_measured_kw.get(&section).copied().unwrap_or(0.0);
        self.real_kw_before(section, t).max(self.planned_kw(section)).max(measured_kw)
            * self.cold.booked_factor_before(section, t, sight)
    }
}

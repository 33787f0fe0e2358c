//! Whether a breaker's tree keeps to its ratings, voltages and phases.

use larkspur_grid::{Branch, End, Flow, Grid, Heat, Phases, SharedRating, Switch};

/// Sums of decimal loads are inexact, and a flow exactly at its rating is allowed.
pub const ROUNDING_KW: f64 = 1e-6;
const ROUNDING_PU: f64 = 1e-9;

#[derive(Clone, Copy)]
pub struct Limits<'a> {
    grid: &'a Grid,
    /// Or ratings in kVA or amperes. Either way, only a solved flow shows what fits.
    pub has_impedances: bool,
    has_generation: bool,
    /// The share of each rating that may be used.
    rating_share: f64,
    margin_pu: f64,
}

/// What a spur that stands open beyond a manual switch takes of that switch's rating.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OpenSpurs {
    /// A close leaves it the room to come back.
    Planned,
    /// Only what flows is an overload.
    Nothing,
}

/// What a tree is short of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shortfall {
    pub capacity: bool,
    pub voltage: bool,
    /// It lacks a phase or feeds a one-way switch backwards, which no load elsewhere can change.
    pub wiring: bool,
}

impl Shortfall {
    pub fn any(self) -> bool {
        self != Shortfall::default()
    }
}

impl<'a> Limits<'a> {
    pub fn new(grid: &'a Grid) -> Self {
        let has_generation = grid.sections().iter().any(|section| section.der_kw > 0.0);
        Limits {
            grid,
            has_impedances: grid.has_impedances() || grid.switches().iter().any(Switch::limits_kva),
            has_generation,
            rating_share: 1.0,
            margin_pu: 0.0,
        }
    }

    /// With the margins that the deadlines leave to the controllers.
    pub fn with_margin(self) -> Self {
        if self.grid.has_impedances() { Limits { rating_share: 0.9, margin_pu: 0.01, ..self } } else { self }
    }

    pub fn with_voltage_margin(self) -> Self {
        Limits { rating_share: self.rating_share, ..self.with_margin() }
    }

    pub fn rating_kw(&self, switch: usize) -> f64 {
        self.grid.switches()[switch].rating_kw.unwrap_or(f64::INFINITY) * self.rating_share + ROUNDING_KW
    }

    fn export_kw(&self, switch: usize) -> f64 {
        let limit = self.grid.switches()[switch].export_limit(self.grid.kv(switch));
        limit.map_or(f64::INFINITY, |(kw, _)| kw) * self.rating_share + ROUNDING_KW
    }

    /// The first of the switches that count whose `rating_kva` or `rating_amps` the tree passes.
    pub fn overheated(&self, flow: &Flow, counts: impl Fn(usize) -> bool) -> Option<(usize, Heat)> {
        flow.branches.iter().find_map(|branch| {
            let heat = self.grid.heats(flow, branch).find(|heat| heat.is_above(self.rating_share))?;
            counts(branch.switch).then_some((branch.switch, heat))
        })
    }

    /// The same, as words.
    pub fn overheating(&self, flow: &Flow, counts: impl Fn(usize) -> bool) -> Option<String> {
        let (switch, Heat { unit, carried, rating, .. }) = self.overheated(flow, counts)?;
        let id = &self.grid.switches()[switch].id;
        Some(format!("{id:?} carries {carried:.1} {unit}, above its rating of {rating:.1} {unit}"))
    }

    /// What a branch can carry before it overloads itself or a manual switch, beside the rest of its tree. `load_kw` is
    /// what each section draws. Nobody can tell where a merged section's load above its plan lies, so it counts as crossing.
    pub fn real_limit_kw(
        &self,
        flow: &Flow,
        branch: &Branch,
        open_spurs: OpenSpurs,
        load_kw: impl Fn(usize) -> f64,
    ) -> f64 {
        let grid = self.grid;
        let limit = |(section, shared): &(usize, SharedRating<usize>)| {
            let Some(feed) = branch.parent.map(|it| &flow.branches[it]).filter(|it| it.section == *section)
            else {
                return shared.rating_kw * self.rating_share;
            };
            if !shared.before.contains(&feed.switch) {
                return f64::INFINITY;
            }
            let (planned, drawn_kw) = (&grid.sections()[*section], load_kw(*section));
            let crossing_kw =
                shared.other_load_kw - shared.spur_load_kw + (drawn_kw - planned.load_kw).max(0.0);
            let mut other_kw = crossing_kw.min(drawn_kw + planned.der_kw);
            let mut open_spurs_kw = shared.spur_load_kw;
            for other in
                flow.branches.iter().filter(|it| it.parent == branch.parent && it.switch != branch.switch)
            {
                if shared.shares.iter().any(|share| share.0 == other.switch) {
                    other_kw += other.kw;
                } else if !shared.before.contains(&other.switch) {
                    other_kw += other.kw;
                    open_spurs_kw -= grid.normal_branch(other.section).kw;
                }
            }
            if open_spurs == OpenSpurs::Planned {
                other_kw += open_spurs_kw;
            }
            shared.rating_kw * self.rating_share - other_kw
        };
        let Some(limit_kw) = grid.ratings_shared_by(branch.switch).map(limit).reduce(f64::min) else {
            return self.rating_kw(branch.switch);
        };
        let own_kw = grid.own_rating_kw(branch.switch).unwrap_or(f64::INFINITY) * self.rating_share;
        limit_kw.clamp(0.0, own_kw) + ROUNDING_KW
    }

    pub fn capacity_kw(&self, source: usize) -> f64 {
        self.grid.sources()[source].capacity_kw.unwrap_or(f64::INFINITY) * self.rating_share + ROUNDING_KW
    }

    pub fn is_low(&self, branch: &Branch) -> bool {
        self.has_impedances
            && branch.voltage_pu + ROUNDING_PU < self.grid.floor_pu(branch.section) + self.margin_pu
    }

    /// The first switch on the way to the branch at `index` that lacks one of its section's phases.
    pub fn lacks_phase(&self, flow: &Flow, index: usize) -> Option<usize> {
        let needed = self.grid.sections()[flow.branches[index].section].phases;
        flow.path_up(index)
            .map(|up| up.switch)
            .filter(|&up| !self.grid.phases_through(up).contains(needed))
            .last()
    }

    pub fn is_backwards(&self, switch: usize, fed: usize) -> bool {
        self.grid.switches()[switch].one_way && self.grid.ends(switch)[0] == End::Section(fed)
    }

    /// The switch that is furthest above its rating, and by how much, if each section gives its `der_kw` and draws nothing.
    pub fn export_excess(&self, flow: &Flow) -> Option<(usize, f64)> {
        if !self.has_generation {
            return None;
        }
        let export_kw = flow.exports_kw(self.grid);
        let excesses =
            flow.branches.iter().zip(export_kw).map(|(it, kw)| (it.switch, kw - self.export_kw(it.switch)));
        excesses.filter(|&(_, kw)| kw > 0.0).max_by(|a, b| a.1.total_cmp(&b.1))
    }

    /// How much more room the tree needs at its tightest limit.
    pub fn excess_kw(&self, flow: &Flow, others_kw: f64) -> f64 {
        let at_source = flow.kw() + others_kw - self.capacity_kw(flow.source);
        let at_switches = flow.branches.iter().map(|branch| branch.kw - self.rating_kw(branch.switch));
        at_switches.chain(self.export_excess(flow).map(|(_, kw)| kw)).fold(at_source, f64::max)
    }

    /// Judges a breaker's tree, beside what the source's other breakers draw.
    pub fn shortfall(&self, flow: &Flow, others_kw: f64) -> Shortfall {
        let is_overloaded = |branch: &Branch| {
            let real_kw =
                self.real_limit_kw(flow, branch, OpenSpurs::Planned, |section| kept_kw(flow, section));
            branch.kw > self.rating_kw(branch.switch).min(real_kw)
        };
        // Most trees are three-phase throughout, which spares a walk up from each section.
        let is_narrow = |branch: &Branch| self.grid.phases_through(branch.switch) != Phases::ABC;
        Shortfall {
            capacity: flow.kw() + others_kw > self.capacity_kw(flow.source)
                || flow.branches.iter().any(is_overloaded)
                || self.overheated(flow, |_| true).is_some()
                || self.export_excess(flow).is_some(),
            voltage: flow.branches.iter().any(|branch| self.is_low(branch)),
            wiring: flow.branches.iter().any(|branch| self.is_backwards(branch.switch, branch.section))
                || (flow.branches.iter().any(is_narrow)
                    && (0..flow.branches.len()).any(|index| self.lacks_phase(flow, index).is_some())),
        }
    }
}

/// What goes into a section of the tree, and no further.
fn kept_kw(flow: &Flow, section: usize) -> f64 {
    let net_kw = |branch: &Branch| match branch.parent {
        _ if branch.section == section => branch.kw,
        Some(parent) if flow.branches[parent].section == section => -branch.kw,
        _ => 0.0,
    };
    flow.branches.iter().map(net_kw).sum()
}

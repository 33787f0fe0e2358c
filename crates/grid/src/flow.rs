//! Balanced radial power flow with constant-power loads.
//!
//! A source holds its voltage, so each closed breaker's tree is solved alone. A line of impedance r + jx that
//! delivers P + jQ at a squared voltage U loses (r + jx)(P² + Q²) / U. If it is sent P + jQ at U, its far end is
//! at U - 2(rP + xQ) + (r² + x²)(P² + Q²) / U. Both are exact on a tree. The backward sweep adds up power with
//! the first, the forward sweep sets voltages with the second, and they alternate until the voltages settle.
//! A switch's ratio is an ideal transformer at the end of its line that is being fed.

use crate::{End, Grid, Switch};
use rustc_hash::FxHashMap;

const MAX_SWEEPS: usize = 500;
const SETTLED_PU: f64 = 1e-11;

/// A closed switch and the section that it feeds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Branch {
    pub switch: usize,
    pub section: usize,
    /// The branch that feeds this one, as an index into [`Flow::branches`]. None for the breaker.
    pub parent: Option<usize>,
    /// Measured at the feeding end, so its own line's losses are included.
    pub kw: f64,
    pub kvar: f64,
    /// The section's voltage.
    pub voltage_pu: f64,
}

/// What every sweep reads of a branch.
struct Line {
    load_kw: f64,
    load_kvar: f64,
    r_ohm: f64,
    x_ohm: f64,
    /// The switch's ratio, in the direction that it feeds.
    gain: f64,
}

impl Line {
    fn of(grid: &Grid, &Branch { switch, section, .. }: &Branch, load_kw: f64) -> Line {
        let Switch { r_ohm, x_ohm, .. } = grid.switches()[switch];
        let gain = grid.gain_into(switch, section);
        Line { load_kw, load_kvar: grid.sections()[section].load_kvar, r_ohm, x_ohm, gain }
    }
}

/// All that one breaker feeds.
#[derive(Clone, Debug, PartialEq)]
pub struct Flow {
    pub source: usize,
    /// The breaker first, and every branch after its parent. Empty if the breaker is open.
    pub branches: Vec<Branch>,
    /// The lines can't carry the load at any voltage. Then every voltage is 0 and the flows have no losses.
    pub collapsed: bool,
}

/// A layout that has no radial flow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NotRadial {
    /// These closed switches form a ring.
    Loop(Vec<usize>),
    /// These closed switches lead from one breaker to another.
    TwoFeeds(Vec<usize>),
}

impl Flow {
    /// The flow through the breaker.
    pub fn kw(&self) -> f64 {
        self.branches.first().map_or(0.0, |breaker| breaker.kw)
    }

    pub fn losses_kw(&self, grid: &Grid) -> f64 {
        self.kw() - self.branches.iter().map(|branch| grid.sections()[branch.section].load_kw).sum::<f64>()
    }

    /// For each branch, all the `der_kw` beyond it.
    pub fn exports_kw(&self, grid: &Grid) -> Vec<f64> {
        let mut exports_kw = vec![0.0; self.branches.len()];
        for (index, branch) in self.branches.iter().enumerate().rev() {
            exports_kw[index] += grid.sections()[branch.section].der_kw;
            branch.parent.into_iter().for_each(|parent| exports_kw[parent] += exports_kw[index]);
        }
        exports_kw
    }

    /// The branch at `index`, its parent, and so on up to the breaker.
    pub fn path_up(&self, index: usize) -> impl Iterator<Item = &Branch> {
        std::iter::successors(self.branches.get(index), |branch| Some(&self.branches[branch.parent?]))
    }

    fn add_up_power(&mut self, grid: &Grid, lines: &[Line], with_losses: bool) {
        let kv = grid.sources()[self.source].kv;
        for (branch, line) in self.branches.iter_mut().zip(lines) {
            (branch.kw, branch.kvar) = (line.load_kw, line.load_kvar);
        }
        for (index, line) in lines.iter().enumerate().rev() {
            let branch = &mut self.branches[index];
            if with_losses {
                let line_kv = branch.voltage_pu / line.gain * kv;
                let kw_per_ohm = (branch.kw.powi(2) + branch.kvar.powi(2)) / line_kv.powi(2) / 1e3;
                branch.kw += line.r_ohm * kw_per_ohm;
                branch.kvar += line.x_ohm * kw_per_ohm;
            }
            if let Branch { parent: Some(parent), kw, kvar, .. } = *branch {
                self.branches[parent].kw += kw;
                self.branches[parent].kvar += kvar;
            }
        }
    }

    /// Returns the largest change, or None if a line's drop is more than its voltage.
    fn set_voltages(&mut self, grid: &Grid, lines: &[Line]) -> Option<f64> {
        let source = &grid.sources()[self.source];
        let mut largest_change: f64 = 0.0;
        for (index, line) in lines.iter().enumerate() {
            let branch = self.branches[index];
            let sent_pu = branch.parent.map_or(source.voltage_pu, |parent| self.branches[parent].voltage_pu);
            let per_unit = 1e3 * source.kv.powi(2) * sent_pu;
            let in_phase = sent_pu - (line.r_ohm * branch.kw + line.x_ohm * branch.kvar) / per_unit;
            let quadrature = (line.x_ohm * branch.kw - line.r_ohm * branch.kvar) / per_unit;
            if in_phase <= 0.0 || !in_phase.is_finite() {
                return None;
            }
            let voltage_pu = (in_phase.powi(2) + quadrature.powi(2)).sqrt() * line.gain;
            largest_change = largest_change.max((voltage_pu - branch.voltage_pu).abs());
            self.branches[index].voltage_pu = voltage_pu;
        }
        Some(largest_change)
    }

    fn solve(&mut self, grid: &Grid, load_kw: &impl Fn(usize) -> f64) {
        let lines: Vec<Line> =
            self.branches.iter().map(|branch| Line::of(grid, branch, load_kw(branch.section))).collect();
        for _ in 0..MAX_SWEEPS {
            self.add_up_power(grid, &lines, true);
            match self.set_voltages(grid, &lines) {
                Some(change) if change < SETTLED_PU => return,
                Some(_) => {}
                None => break,
            }
        }
        self.collapsed = true;
        self.add_up_power(grid, &lines, false);
        self.branches.iter_mut().for_each(|branch| branch.voltage_pu = 0.0);
    }

    /// The ring that `switch` makes between the sections of two branches.
    fn ring(&self, [a, b]: [usize; 2], switch: usize) -> Vec<usize> {
        let [mut a, mut b] =
            [a, b].map(|at| self.path_up(at).map(|branch| branch.switch).collect::<Vec<_>>());
        while !a.is_empty() && a.last() == b.last() {
            a.pop();
            b.pop();
        }
        a.into_iter().rev().chain([switch]).chain(b).collect()
    }
}

impl Grid {
    /// Solves the tree that `breaker` feeds in the layout given by `is_closed`, in time that depends only on
    /// that tree. Panics if the switch is not a breaker.
    pub fn flow(&self, breaker: usize, is_closed: impl Fn(usize) -> bool) -> Result<Flow, NotRadial> {
        self.flow_with_loads(breaker, is_closed, |section| self.sections()[section].load_kw)
    }

    /// The same, with each section drawing the real power that `load_kw` gives.
    pub fn flow_with_loads(
        &self,
        breaker: usize,
        is_closed: impl Fn(usize) -> bool,
        load_kw: impl Fn(usize) -> f64,
    ) -> Result<Flow, NotRadial> {
        let ([End::Source(source), End::Section(section)] | [End::Section(section), End::Source(source)]) =
            self.ends(breaker)
        else {
            panic!("a flow starts at a breaker");
        };
        let mut flow = Flow { source, branches: Vec::new(), collapsed: false };
        if is_closed(breaker) {
            let voltage_pu = self.sources()[source].voltage_pu;
            flow.branches.push(Branch {
                switch: breaker,
                section,
                parent: None,
                kw: 0.0,
                kvar: 0.0,
                voltage_pu,
            });
            self.grow(&mut flow, is_closed)?;
            flow.solve(self, &load_kw);
        }
        Ok(flow)
    }

    /// A switch's ratio when it feeds this one of its sections.
    pub(crate) fn gain_into(&self, switch: usize, section: usize) -> f64 {
        let ratio = self.switches()[switch].ratio;
        if self.ends(switch)[1] == End::Section(section) { ratio } else { 1.0 / ratio }
    }

    fn grow(&self, flow: &mut Flow, is_closed: impl Fn(usize) -> bool) -> Result<(), NotRadial> {
        let mut branch_of = FxHashMap::with_capacity_and_hasher(32, Default::default());
        branch_of.insert(flow.branches[0].section, 0);
        let mut next = 0;
        while let Some(&branch) = flow.branches.get(next) {
            let here = End::Section(branch.section);
            for &switch in
                self.members(here).iter().filter(|&&switch| switch != branch.switch && is_closed(switch))
            {
                let End::Section(section) = self.across(switch, here) else {
                    let path = flow.path_up(next).map(|branch| branch.switch);
                    return Err(NotRadial::TwoFeeds([switch].into_iter().chain(path).collect()));
                };
                if let Some(reached) = branch_of.insert(section, flow.branches.len()) {
                    return Err(NotRadial::Loop(flow.ring([next, reached], switch)));
                }
                flow.branches.push(Branch { switch, section, parent: Some(next), ..branch });
            }
            next += 1;
        }
        Ok(())
    }
}

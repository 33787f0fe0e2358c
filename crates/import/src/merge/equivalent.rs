//! Turns a section's lines into a star, with one leg for each switch, that never reads higher than the real lines.
//!
//! A leg has an impedance, for the flows that change, and a ratio, for taps and for the drop that the section's own
//! load always causes. Whichever switch feeds the section, and whatever leaves by the others:
//!
//! 1. The two legs between any two switches have at least the impedance of the path between them.
//! 2. The feeding leg has at least that of the path which a transfer shares with anything else that leaves.
//! 3. With the ratios, the section's own load and its spurs lower each switch at least as far as they really do.
//! 4. The centre is no higher than any load. A transfer can pull a load down further than it does the centre, if
//!    that load lies beyond the feeding leg. Then the next section reads low enough to stand for it, or, if that
//!    would take much, the leg is made to reach it.
//!
//! Within that, the entry's leg ends at the centre of the load on the main line, and keeps the normal losses.

use super::circuit::Circuit;
use super::interior::{Interior, Step};
use super::link::Leg;
use super::parallel::larger;
use num_complex::Complex64;
use std::collections::HashMap;

/// The higher the voltage, the less a load lowers it. No feeder runs above this.
pub const HIGHEST_PU: f64 = 1.1;
/// The furthest that a section may be made to read low for a load in the next.
const MOST_DEBT: f64 = 0.03;
/// Impedances that differ by less are the same, but for rounding.
const ROUNDING: f64 = 1e-12;

pub struct Section<'a> {
    pub interior: &'a Interior,
    /// For each terminal, whether it can feed the section.
    pub feeds: Vec<bool>,
    /// The lowest voltage that the section can be left at.
    pub lowest_pu: f64,
    /// What its voltage is multiplied by, so that the floor stops it sooner.
    pub margin: f64,
}

/// For each link, the way to each of its ends from the centre of the section there.
pub fn legs(circuit: &Circuit, sections: &[Section]) -> Vec<[Leg; 2]> {
    let stars: Vec<Star> = sections.iter().map(Star::new).collect();
    let mut debts = HashMap::new();
    for star in &stars {
        for (index, terminal) in star.interior.terminals.iter().enumerate() {
            let link = &circuit.links[terminal.link];
            let raised = link.leg_from(terminal.bus).gain.ln();
            debts.extend(
                star.debt(index).map(|debt| ((terminal.link, link.across(terminal.bus)), debt + raised)),
            );
        }
    }
    let mut outwards = vec![[Leg::NONE; 2]; circuit.links.len()];
    for (star, section) in stars.iter().zip(sections) {
        let centre = (-star.depth(&debts)).exp() * section.margin;
        for (terminal, arm) in star.interior.terminals.iter().zip(&star.arms) {
            let gain = star.interior.points[terminal.point].gain * arm.rise.exp() / centre;
            let side = usize::from(circuit.links[terminal.link].ends[1] == terminal.bus);
            outwards[terminal.link][side] = Leg { z: arm.z * centre.powi(2), gain };
        }
    }
    outwards
}

/// What a flow in kW and kvar takes from the square of a voltage in per unit, halved.
fn drop_of(z: Complex64, flow: Complex64) -> f64 {
    (z * flow.conj()).re / 1e3
}

/// The least impedance in which a load makes this drop. Zero if it draws nothing.
pub fn z_for_drop(drop: f64, load: Complex64) -> Complex64 {
    let drawn = larger(load, Complex64::ZERO);
    if drawn == Complex64::ZERO { drawn } else { drawn * drop / drop_of(drawn, drawn) }
}

/// A leg. Its `rise` is the logarithm of its ratio from the centre outwards, less the entry's, and without taps.
#[derive(Clone, Copy, Default)]
struct Arm {
    z: Complex64,
    rise: f64,
}

/// The section as one of its terminals feeds it. Each list has a value for each point.
struct View {
    terminal: usize,
    steps: Vec<Step>,
    paths: Vec<Complex64>,
    own_loads: Vec<Complex64>,
    /// How much further the real lines fall than the feeding leg does, at worst, with no transfer.
    excess: Vec<f64>,
}

struct Star<'a> {
    interior: &'a Interior,
    load: Complex64,
    lowest_pu: f64,
    arms: Vec<Arm>,
    views: Vec<View>,
}

impl<'a> Star<'a> {
    fn new(section: &Section<'a>) -> Star<'a> {
        let Section { interior, lowest_pu, .. } = *section;
        let (load, count) = (interior.loads().map(|(_, load)| load).sum(), interior.terminals.len());
        let mut star = Star { interior, load, lowest_pu, arms: vec![Arm::default(); count], views: vec![] };
        (0..count).filter(|&terminal| section.feeds[terminal]).for_each(|terminal| star.add_feed(terminal));
        for terminal in (0..count).filter(|&terminal| !section.feeds[terminal]) {
            star.arms[terminal] = star.as_exit(terminal);
        }
        star
    }

    /// The most that a drop can lower the logarithm of a voltage. A negative drop raises it.
    fn fall(&self, drop: f64) -> f64 {
        drop / if drop > 0.0 { self.lowest_pu } else { HIGHEST_PU }.powi(2)
    }

    fn drop_for(&self, fall: f64) -> f64 {
        fall * if fall > 0.0 { self.lowest_pu } else { HIGHEST_PU }.powi(2)
    }

    /// The least impedance, and the most rise, that hold with each of the feeds so far.
    fn as_exit(&self, index: usize) -> Arm {
        let terminal = &self.interior.terminals[index];
        let mut arm = Arm { z: Complex64::ZERO, rise: f64::INFINITY };
        for view in &self.views {
            let feed = self.arms[view.terminal];
            let rest = larger(view.paths[terminal.point] - feed.z, Complex64::ZERO);
            // A spur's own flow meets its leg, and needs no place in its ratio.
            let own =
                if terminal.passes_on { 0.0 } else { drop_of(rest, larger(terminal.flow, Complex64::ZERO)) };
            arm.z = larger(arm.z, rest);
            arm.rise = arm.rise.min(feed.rise - self.fall(view.excess[terminal.point] - own));
        }
        arm
    }

    fn add_feed(&mut self, index: usize) {
        let interior = self.interior;
        let steps = interior.steps_from(interior.terminals[index].point);
        let (paths, own_loads) =
            (interior.along(&steps, |step| step.z), interior.beyond(&steps, interior.loads()));
        let mut view = View { terminal: index, steps, paths, own_loads, excess: vec![] };
        let mut arm =
            if index == 0 { Arm { z: self.entry_z(&view), rise: 0.0 } } else { self.as_exit(index) };
        arm.z = larger(arm.z, self.shared_z(&view));
        view.excess = self.excess(&view, arm.z);
        let dips = (0..interior.terminals.len()).flat_map(|exit| self.dips(&view, exit));
        arm.z = dips.filter(|&(dip, _)| dip > MOST_DEBT).map(|(_, shared)| shared).fold(arm.z, larger);
        arm.z = larger(arm.z, self.losses_z(&view, arm.z));
        view.excess = self.excess(&view, arm.z);
        // A rise on the way out is a fall on the way in, so it takes no more than the way in needs.
        let depth =
            self.views.iter().filter_map(|it| Some(self.own_depth(it)? - self.arms[it.terminal].rise));
        let depth = depth.reduce(f64::max);
        let needed = self.own_depth(&view).zip(depth).map_or(0.0, |(own, depth)| own - depth);
        arm.rise = arm.rise.min(needed.max(self.fall(view.excess.iter().copied().fold(0.0, f64::max))));
        if interior.terminals[index].is_tie && needed > arm.rise {
            // The rest would lower the centre in the normal layout too. A tie's impedance does not.
            let farthest = self.loaded().map(|point| view.paths[point]).fold(Complex64::ZERO, larger);
            let z = arm.z + z_for_drop(self.drop_for(needed - arm.rise), self.load);
            arm.z = larger(arm.z, Complex64::new(z.re.min(farthest.re), z.im.min(farthest.im)));
            view.excess = self.excess(&view, arm.z);
        }

        let mut short = 0.0_f64;
        for earlier in self.views.iter().map(|it| it.terminal).filter(|&it| interior.terminals[it].passes_on)
        {
            let allowed = self.drop_for(arm.rise - self.arms[earlier].rise);
            short = short.max(view.excess[interior.terminals[earlier].point] - allowed);
        }
        if short > ROUNDING {
            arm.z += z_for_drop(short, self.load);
            view.excess = self.excess(&view, arm.z);
        }
        self.arms[index] = arm;
        self.views.push(view);
    }

    /// As far as the centre of the load along the way to the first exit.
    fn entry_z(&self, view: &View) -> Complex64 {
        let is_main =
            self.interior.beyond(&view.steps, self.interior.terminals.get(1).map(|exit| (exit.point, 1)));
        let kva = self
            .interior
            .beyond(&view.steps, self.interior.loads().map(|(point, load)| (point, load.norm())));
        let share = |step: &Step| if kva[0] > 0.0 { kva[step.to] / kva[0] } else { 0.0 };
        view.steps.iter().filter(|step| is_main[step.to] > 0).map(|step| step.z * share(step)).sum()
    }

    /// What a feeding leg of at least `leg_z` needs, if the star is to lose as much as the lines do under normal load.
    fn losses_z(&self, view: &View, leg_z: Complex64) -> Complex64 {
        let exits =
            || self.interior.terminals.iter().enumerate().filter(|&(index, _)| index != view.terminal);
        let leaving = exits().map(|(_, exit)| (exit.point, exit.flow));
        let flows = self.interior.beyond(&view.steps, self.interior.loads().chain(leaving));
        let mut lost: Complex64 = view.steps.iter().map(|step| step.z * flows[step.to].norm_sqr()).sum();
        // A tie takes on the way to each spur, so that the spur's leg and the normal layout need not.
        let is_tie = self.interior.terminals[view.terminal].is_tie;
        for (_, exit) in exits().filter(|(_, exit)| exit.passes_on || !is_tie) {
            lost -= larger(view.paths[exit.point] - leg_z, Complex64::ZERO) * exit.flow.norm_sqr();
        }
        // A long branch with a light load must not stand in the way of a heavy flow.
        let kva = self.interior.points[0].flow.norm();
        if kva > 0.0 { lost / kva.powi(2) } else { Complex64::ZERO }
    }

    /// The longest path that a transfer shares with another flow that leaves.
    fn shared_z(&self, view: &View) -> Complex64 {
        let others =
            || self.interior.terminals.iter().enumerate().filter(|&(index, _)| index != view.terminal);
        let count = |spurs_count: bool| {
            let leaving =
                others().filter(|(_, it)| it.passes_on || (spurs_count && it.flow != Complex64::ZERO));
            self.interior.beyond(&view.steps, leaving.map(|(_, it)| (it.point, 1)))
        };
        let (transfers, flows) = (count(false), count(true));
        let shared = view.steps.iter().filter(|step| transfers[step.to] > 0 && flows[step.to] > 1);
        shared.map(|step| view.paths[step.to]).fold(Complex64::ZERO, larger)
    }

    fn excess(&self, view: &View, leg_z: Complex64) -> Vec<f64> {
        let spurs = self.interior.terminals.iter().filter(|it| !it.passes_on);
        let spurs =
            self.interior.beyond(&view.steps, spurs.map(|it| (it.point, larger(it.flow, Complex64::ZERO))));
        let real = self.interior.along(&view.steps, |step| {
            let past_leg =
                larger(view.paths[step.to] - larger(view.paths[step.from], leg_z), Complex64::ZERO);
            drop_of(step.z, view.own_loads[step.to]) + drop_of(past_leg, spurs[step.to])
        });
        real.into_iter().map(|drop| drop - drop_of(leg_z, self.load)).collect()
    }

    fn loaded(&self) -> impl Iterator<Item = usize> {
        self.interior.loads().filter(|&(_, load)| load != Complex64::ZERO).map(|(point, _)| point)
    }

    /// For each load, if a transfer can leave by this terminal: how far below the terminal the load can be, and the
    /// path that it shares with the transfer.
    fn dips(&self, view: &View, index: usize) -> Vec<(f64, Complex64)> {
        let (points, exit) = (&self.interior.points, &self.interior.terminals[index]);
        if !exit.passes_on || index == view.terminal {
            return vec![];
        }
        let is_on_way = self.interior.beyond(&view.steps, [(exit.point, 1)]);
        let shared = self.interior.along(&view.steps, |step| step.z * f64::from(is_on_way[step.to]));
        let dip = |point: usize| {
            let taps = (points[exit.point].gain / points[point].gain).ln();
            (self.fall(view.excess[point] - view.excess[exit.point]) + taps, shared[point])
        };
        self.loaded().map(dip).collect()
    }

    /// The deepest of those dips that the centre doesn't stand for.
    fn debt(&self, index: usize) -> Option<f64> {
        let mut debts = vec![];
        for view in &self.views {
            for (dip, shared) in self.dips(view, index) {
                let past_leg = shared - self.arms[view.terminal].z;
                debts.extend((past_leg.re.max(past_leg.im) > ROUNDING).then_some(dip));
            }
        }
        debts.into_iter().reduce(f64::max)
    }

    /// How far below the end of its leg, as a logarithm, a feed leaves a point.
    fn depth_at(&self, view: &View, point: usize) -> f64 {
        self.fall(view.excess[point]) - self.interior.points[point].gain.ln()
    }

    fn own_depth(&self, view: &View) -> Option<f64> {
        self.loaded().map(|point| self.depth_at(view, point)).reduce(f64::max)
    }

    /// How far the entry's ratio lowers the centre, as a logarithm. `debts` are its neighbours', by link and bus.
    fn depth(&self, debts: &HashMap<(usize, usize), f64>) -> f64 {
        let mut depths = vec![];
        for view in &self.views {
            let (feed, rise) = (&self.interior.terminals[view.terminal], self.arms[view.terminal].rise);
            let owed = debts.get(&(feed.link, feed.bus)).map(|debt| self.depth_at(view, feed.point) + debt);
            depths.extend(self.own_depth(view).into_iter().chain(owed).map(|depth| depth - rise));
        }
        depths.into_iter().reduce(f64::max).unwrap_or(0.0)
    }
}

//! Turns a rating in kVA at nominal voltage into kW. What heats a line is current, and the same current carries less
//! power at a lower voltage or power factor.

use super::Model;
use super::capacitors::kw_beside;
use super::circuit::Node;
use super::parallel::larger;
use num_complex::Complex64;

pub struct Heating {
    /// None if the model's ratings hold at any voltage.
    lowest_pu: Option<f64>,
    /// Running totals of the loads, from the worst power factor to the best. The first is 0.
    worst_first: Vec<Complex64>,
    /// A second bound on the kvar, if generation absorbs any: see [`with_absorbers`].
    with_absorbers: Option<Vec<Complex64>>,
    /// The running totals with generation off, and each unit's kW with the kvar that it can absorb.
    alone_first: Vec<Complex64>,
    absorbers: Vec<Complex64>,
    total: Complex64,
    /// The angle of the impedance of all the feeders' lines together.
    line_angle: f64,
    /// From the highest voltage to the lowest, as a share of that.
    most_fall: f64,
}

/// Losses turn a feeder's current by no more than this many radians before it collapses or reaches its floor.
const MOST_TURN: f64 = 0.3;

fn power_factor(load: Complex64) -> Option<f64> {
    (load.re > 0.0).then(|| load.re / load.norm())
}

impl Heating {
    pub fn new(model: &Model) -> Heating {
        let buses = || model.tree.outwards().map(|(bus, _)| bus);
        let loaded = || buses().filter(|&bus| model.circuit.nodes[bus].load != Complex64::ZERO);
        let nodes = || loaded().map(|bus| &model.circuit.nodes[bus]);
        let worst_first = |load: fn(&Node) -> Complex64| {
            running_totals(nodes().map(load).map(|load| Complex64::new(load.re, load.im.abs())).collect())
        };
        let lowest_pu = loaded().map(|bus| model.voltages[bus]).fold(model.floor_pu, f64::min);
        let lines = model.interiors.iter().flat_map(|it| &it.points).map(|point| point.z);
        let entries = model.tree.parts.iter().map(|part| model.circuit.links[part.entry].z);
        let line_angle = lines.chain(entries).sum::<Complex64>().arg();
        Heating {
            line_angle,
            most_fall: buses().map(|bus| model.voltages[bus]).fold(1.0, f64::max) / lowest_pu - 1.0,
            lowest_pu: (!model.circuit.rates_power).then_some(lowest_pu),
            worst_first: worst_first(|node| larger(node.load, node.load_alone().conj())),
            with_absorbers: with_absorbers(model, &worst_first(Node::load_alone)),
            alone_first: worst_first(Node::load_alone),
            absorbers: absorbers(model),
            total: nodes().map(|node| node.load).sum(),
        }
    }

    /// At this voltage, and at the power factor of `flow`.
    pub fn normal_kw(&self, kva: f64, voltage_pu: f64, flow: Complex64) -> f64 {
        let kva = kva * voltage_pu.min(1.0);
        let kw = kva * power_factor(flow).or(power_factor(self.total)).unwrap_or(1.0);
        // What generation absorbs doesn't grow with the load.
        if self.with_absorbers.is_some() { kw.max(kw_beside(kva, flow.im)) } else { kw }
    }

    /// With the loads of the worst power factor, each at the lowest voltage. Losses then add no current.
    pub fn worst_kw(&self, kva: f64, voltage_pu: f64) -> f64 {
        self.fill_kw(self.at_lowest_kva(kva, voltage_pu))
    }

    pub fn at_lowest_kva(&self, kva: f64, voltage_pu: f64) -> f64 {
        kva * self.lowest_pu.unwrap_or(voltage_pu).min(1.0)
    }

    /// The same, for a flow that is measured at a busbar, whose voltage is known. There the flow holds the lines'
    /// losses, which worsen its power factor.
    pub fn worst_at_busbar_kw(&self, kva: f64, voltage_pu: f64, sag_pu: f64) -> f64 {
        let (at_floor_kw, busbar_kva) =
            (self.worst_kw(kva, voltage_pu), kva * (voltage_pu - sag_pu).min(1.0));
        let Some(lowest_pu) = self.lowest_pu.filter(|_| busbar_kva.is_finite() && busbar_kva > 0.0) else {
            return at_floor_kw;
        };
        let angle = (self.fill_kw(busbar_kva) / busbar_kva).min(1.0).acos();
        let fall = (voltage_pu / lowest_pu - 1.0).max(0.0);
        let turn = (fall * (self.line_angle - angle).tan()).clamp(0.0, MOST_TURN);
        (busbar_kva * (angle + turn).cos()).max(at_floor_kw)
    }

    /// No close leaves a load lower. 0 if the model's ratings say nothing of current.
    pub fn lowest_pu(&self) -> f64 {
        self.lowest_pu.unwrap_or(0.0)
    }

    /// This many kW of the loads with the worst power factor, or all of them.
    pub fn worst_load(&self, kw: f64) -> Complex64 {
        first_kw(&self.worst_first, kw)
    }

    /// The most that lines can lose in carrying this much, before its voltage reaches the floor.
    pub fn most_lost_kw(&self, kw: f64) -> f64 {
        kw * self.most_fall * self.line_angle.cos()
    }

    /// As [`Heating::worst_load`], but what lines lose in carrying `carried_kw` can be part of it.
    pub fn worst_with_losses(&self, kw: f64, carried_kw: f64) -> Complex64 {
        let lost_kw = self.most_lost_kw(carried_kw).min(kw);
        let lost = Complex64::new(lost_kw, lost_kw * self.line_angle.tan());
        larger(self.worst_load(kw), self.worst_load(kw - lost_kw) + lost)
    }

    /// As [`Heating::worst_with_losses`], beyond a switch of this rating. That keeps out each unit that exports more.
    pub fn worst_beyond(&self, kw: f64, rating_kw: f64) -> Complex64 {
        let worst = self.worst_with_losses(kw, kw);
        let kvar: f64 = self.absorbers.iter().filter(|unit| unit.re <= rating_kw).map(|unit| unit.im).sum();
        let lost_kw = self.most_lost_kw(kw).min(kw);
        let with_losses_kvar = first_kw(&self.alone_first, kw - lost_kw).im + lost_kw * self.line_angle.tan();
        Complex64::new(
            worst.re,
            worst.im.min(first_kw(&self.alone_first, kw).im.max(with_losses_kvar) + kvar),
        )
    }

    /// The least kW that the loads can make this many kVA with.
    fn fill_kw(&self, kva: f64) -> f64 {
        let fill_kw = |sums: &[Complex64]| {
            let all = sums[sums.len() - 1];
            let beyond_all_kw = power_factor(all).map_or(kw_beside(kva, all.im), |factor| kva * factor);
            filled_kw(sums, kva).unwrap_or(beyond_all_kw)
        };
        match &self.with_absorbers {
            None => fill_kw(&self.worst_first),
            Some(sums) => {
                let beside_all_kw = kw_beside(kva, sums[sums.len() - 1].im);
                fill_kw(&self.worst_first).max(fill_kw(sums)).max(beside_all_kw)
            }
        }
    }
}

/// `kw` fill `kva` with their lagging kvar. This many of the same power factor do, if lines give `given_kvar` of those.
pub fn filled_beside_kw(kw: f64, kva: f64, given_kvar: f64) -> f64 {
    let full = Complex64::new(kw, kw_beside(kva, kw));
    if !kva.is_finite() || kw <= 0.0 || kw >= kva || given_kvar <= 0.0 {
        return kw;
    }
    let start = Complex64::I * -given_kvar.min(full.im);
    filled_kw(&[start, start + 2.0 * full], kva).map_or(kw, |filled_kw| filled_kw.max(kw))
}

fn absorbers(model: &Model) -> Vec<Complex64> {
    let units = model.circuit.generators.iter().filter(|unit| model.tree.home[unit.bus].is_some());
    let units = units.map(|unit| Complex64::new(unit.output.kw, unit.output.absorbed_kvar));
    units.filter(|unit| unit.im > 0.0).collect()
}

/// A rating bounds export as well as load, so only units of that many kW can absorb kvar through it. This adds theirs
/// to the running totals of the loads.
fn with_absorbers(model: &Model, loads: &[Complex64]) -> Option<Vec<Complex64>> {
    let units = running_totals(absorbers(model));
    let mut kws: Vec<f64> = loads.iter().chain(&units).map(|sum| sum.re).collect();
    kws.sort_by(f64::total_cmp);
    let both = kws.into_iter().map(|kw| Complex64::new(kw, first_kw(loads, kw).im + first_kw(&units, kw).im));
    (units.len() > 1).then(|| [Complex64::ZERO].into_iter().chain(both).collect())
}

/// Running totals at this many kW, or at their end.
pub fn first_kw(sums: &[Complex64], kw: f64) -> Complex64 {
    let fitting = sums.partition_point(|sum| sum.re <= kw).max(1);
    let sum = sums[fitting - 1];
    sums.get(fitting).map_or(sum, |next| sum + (next - sum) * (kw - sum.re) / (next - sum).re)
}

/// From the worst power factor to the best. The first is 0.
pub fn running_totals(mut loads: Vec<Complex64>) -> Vec<Complex64> {
    loads.sort_by(|a, b| b.arg().total_cmp(&a.arg()));
    let mut sums = vec![Complex64::ZERO];
    loads.into_iter().for_each(|load| sums.push(sums[sums.len() - 1] + load));
    sums
}

/// Where running totals reach this many kVA, if they do.
pub fn filled_kw(sums: &[Complex64], kva: f64) -> Option<f64> {
    let fitting = sums.partition_point(|sum| sum.norm() <= kva);
    let next = *sums.get(fitting)?;
    let Some(&sum) = sums[..fitting].last() else { return Some(0.0) };
    // The part of the next load that fills the rating.
    let (load, along) = (next - sum, (sum * (next - sum).conj()).re);
    let part =
        ((along * along + load.norm_sqr() * (kva * kva - sum.norm_sqr())).sqrt() - along) / load.norm_sqr();
    Some(sum.re + part * load.re)
}

//! A grid has one ratio for a regulator, so what lies beyond it reads too high when its supply is better than normal.
//! The real voltage is then that of its set point. So each tie that can bring load beyond a regulator is rated for
//! what fits at the set point, wherever that load lies.

use super::Model;
use super::capacitors::{CAPACITOR_PU, Capacitors};
use super::draft::turn_round;
use super::floors::lowest_loads_pu;
use super::heating::Heating;
use super::impedances;
use super::link::{Leg, Link};
use super::regulators::{SWEEPS, add_up, voltage_at};
use super::sag::most_that_fits;
use crate::Report;
use larkspur_grid::{End, Grid, GridFile};
use num_complex::Complex64;
use std::collections::{BTreeMap, HashMap};

/// Stands in for a supply that no regulator holds. The controllers judge that one for themselves.
const AMPLE_PU: f64 = 100.0;
/// A transfer with more ways to go than this is taken not to fit.
const MOST_STEPS: usize = 20_000;

/// A tie, in one direction.
#[derive(Clone, Copy)]
struct Outlet {
    tie: usize,
    /// The end that feeds.
    side: usize,
    kw: f64,
}

struct Finder<'a> {
    model: &'a Model,
    grid: &'a Grid,
    /// The link behind each switch.
    links: &'a [usize],
    heating: Heating,
    halves: Vec<[Leg; 2]>,
    /// For each section. One that only reads low doesn't lower its own.
    floors_pu: Vec<f64>,
    /// For each bus beyond a regulator, the bus that the first on its way holds.
    first_held: Vec<Option<usize>>,
    /// For each such held bus, it and all beyond it, as in [`super::sections::Tree::outwards`].
    beyond: HashMap<usize, Vec<(usize, usize)>>,
    /// For each bus, what the regulators above it add for a line's drop. They take that back when load goes, and
    /// more if the current then leads.
    lifts_pu: Vec<f64>,
    /// By switch and feeding side, the voltage there above which a regulator that it feeds backwards holds its set point.
    ceilings_pu: HashMap<(usize, usize), f64>,
}

/// `is_stated` tells the switches whose rating the user gave.
pub fn limit_ties(
    grid: Grid,
    model: &Model,
    links: &[usize],
    is_stated: impl Fn(usize) -> bool,
    report: &mut Report,
) -> GridFile {
    if !model.tree.outwards().any(|(bus, by)| holds(&model.circuit.links[by], bus)) {
        return grid.into_file();
    }
    let limits = Finder::new(model, &grid, links).limits();
    let mut file = grid.into_file();
    for (tie, (kw, only_from)) in limits {
        let (switch, place) = (&mut file.switches[tie], &model.circuit.links[links[tie]].place);
        if is_stated(tie) {
            report
                .assume(
                    "These ties keep their --rating, though less is sure to fit at a regulator's set point:",
                )
                .about(place, &switch.id);
            continue;
        }
        if only_from == Some(1) {
            turn_round(switch);
        }
        switch.one_way |= only_from.is_some();
        switch.rating_kw = kw.map(f64::floor).or(switch.rating_kw);
        let limit = kw.map(|kw| format!("{} kW", kw.floor()));
        let what: Vec<String> = limit.into_iter().chain(only_from.map(|_| "one way".into())).collect();
        report
            .assume(
                "These ties carry only what fits with a regulator at its set point, wherever the load lies:",
            )
            .about(place, format_args!("{}: {}", switch.id, what.join(", ")));
    }
    file
}

/// Its taps move, and hold the voltage at `bus`.
fn holds(link: &Link, bus: usize) -> bool {
    link.regulator.is_some_and(|it| it.gains[0] < it.gains[1]) && bus == link.ends[1]
}

impl<'a> Finder<'a> {
    fn new(model: &'a Model, grid: &'a Grid, links: &'a [usize]) -> Finder<'a> {
        let Model { circuit, tree, voltages, .. } = model;
        let (mut first_held, mut lifts_pu) = (vec![None; voltages.len()], vec![0.0; voltages.len()]);
        let mut beyond: HashMap<usize, Vec<_>> = HashMap::new();
        let capacitors = Capacitors::new(model);
        // The set point of any regulator in the bus's own section that it would feed backwards, as seen from the bus.
        let mut reverse_pu = vec![f64::INFINITY; voltages.len()];
        for (bus, by) in tree.outwards() {
            let (link, from) = (&circuit.links[by], circuit.links[by].across(bus));
            (first_held[bus], lifts_pu[bus]) = (first_held[from], lifts_pu[from]);
            let mut held_pu =
                if tree.home[bus] == tree.home[from] { reverse_pu[from] } else { f64::INFINITY };
            if let Some(regulator) = link.regulator.filter(|_| holds(link, bus)) {
                first_held[bus] = first_held[bus].or(Some(bus));
                lifts_pu[bus] += (voltages[bus] - regulator.foot_pu(regulator.target_pu)).max(0.0);
                let is_elsewhere =
                    |&it: &usize| grid.ancestry(it).all(|above| tree.home[bus] != Some(End::Section(above)));
                let elsewhere = (0..tree.parts.len()).filter(is_elsewhere).map(End::Section);
                let kvar =
                    model.leading_kvar[bus] * CAPACITOR_PU.powi(2) + capacitors.leading_kvar(elsewhere);
                lifts_pu[bus] += regulator.compensation.im.max(0.0) * kvar / 1e3;
                let reverse = regulator.reverse_pu.filter(|_| regulator.may_reverse);
                held_pu = reverse.map_or(held_pu, |pu| held_pu.min(regulator.foot_pu(pu)));
            }
            first_held[bus].into_iter().for_each(|held| beyond.entry(held).or_default().push((bus, by)));
            reverse_pu[bus] = held_pu * link.leg_from(from).gain;
        }
        let (heating, halves) = (Heating::new(model), impedances::halves(model));
        let floor_pu = |(section, lowest_pu): (usize, f64)| {
            lowest_pu.min(grid.file().min_voltage_pu).max(grid.floor_pu(section))
        };
        let floors_pu = lowest_loads_pu(model).into_iter().enumerate().map(floor_pu).collect();
        let mut finder = Finder {
            model,
            grid,
            links,
            heating,
            halves,
            floors_pu,
            first_held,
            beyond,
            lifts_pu,
            ceilings_pu: HashMap::new(),
        };
        for (switch, side) in (0..links.len()).flat_map(|switch| [(switch, 0), (switch, 1)]) {
            let (link, near) = (&circuit.links[links[switch]], finder.bus(switch, side));
            // The switch may be the regulator itself.
            let behind = if holds(link, near) { near } else { link.across(near) };
            if reverse_pu[behind].is_finite() && !holds(link, link.across(near)) {
                finder.ceilings_pu.insert((switch, side), reverse_pu[behind]);
            }
        }
        finder
    }

    /// Where a switch meets one of its ends.
    fn bus(&self, switch: usize, side: usize) -> usize {
        let ([a, b], home) = (self.model.circuit.links[self.links[switch]].ends, &self.model.tree.home);
        let is_there = match self.grid.ends(switch)[side] {
            End::Source(_) => home[a].and_then(End::source).is_some(),
            section => home[a] == Some(section),
        };
        if is_there { a } else { b }
    }

    /// What the section that a switch feeds from this side reads, if the bus on this side is at `pu`.
    fn reading_pu(&self, switch: usize, side: usize, pu: f64, flow: Complex64) -> f64 {
        let (link, near) = (&self.model.circuit.links[self.links[switch]], self.bus(switch, side));
        let far_half = self.halves[self.links[switch]][usize::from(link.ends[0] == near)];
        link.leg_from(near).then(far_half.reversed()).deliver(pu, flow)
    }

    fn leg(&self, switch: usize, fed: usize) -> Leg {
        let line = &self.grid.switches()[switch];
        let gain = if self.grid.ends(switch)[1] == End::Section(fed) { line.ratio } else { 1.0 / line.ratio };
        Leg { z: Complex64::new(line.r_ohm, line.x_ohm) / self.grid.kv(switch).powi(2), gain }
    }

    /// The most that a switch can carry from one of its ends.
    fn most_kw(&self, switch: usize, side: usize) -> f64 {
        let line = &self.grid.switches()[switch];
        match self.grid.ends(switch)[1 - side].section().filter(|_| !line.one_way || side == 0) {
            None => 0.0,
            Some(_) if self.model.routes[self.links[switch]] => line.rating_kw.unwrap_or(f64::INFINITY),
            Some(fed) => self.grid.normal_branch(fed).kw,
        }
    }

    /// For each tie that needs them: a lower rating, and the only side that may feed.
    fn limits(&self) -> BTreeMap<usize, (Option<f64>, Option<usize>)> {
        let total_kw: f64 = (0..self.grid.feeders().len()).map(|it| self.grid.normal_flow(it).kw()).sum();
        let is_tie = |&switch: &usize| !self.grid.is_normally_closed(switch);
        let ties: Vec<usize> = (0..self.links.len()).filter(is_tie).collect();
        let unlimited_kw = |tie, side| self.most_kw(tie, side).min(total_kw);
        let mut by_held: BTreeMap<Option<usize>, Vec<Outlet>> = BTreeMap::new();
        for (tie, side) in ties.iter().flat_map(|&tie| [(tie, 0), (tie, 1)]) {
            let [near, far] = [side, 1 - side].map(|side| self.first_held[self.bus(tie, side)]);
            if near.is_some() || (far.is_some() && !self.ceilings_pu.is_empty()) {
                let fits = |kw| self.fit(near, &[Outlet { tie, side, kw }]);
                let kw = most_that_fits(unlimited_kw(tie, side), fits);
                by_held.entry(near).or_default().push(Outlet { tie, side, kw });
            }
        }
        let mut fitting_kw = HashMap::new();
        for (held, outlets) in by_held {
            // Those beyond one regulator could all be used at once.
            let scaled = |share: f64| -> Vec<Outlet> {
                outlets.iter().map(|it| Outlet { kw: it.kw * share, ..*it }).collect()
            };
            let share = most_that_fits(1.0, |share| self.fit(held, &scaled(share)));
            let is_limited = |it: &Outlet| it.kw < unlimited_kw(it.tie, it.side);
            fitting_kw
                .extend(scaled(share).into_iter().filter(is_limited).map(|it| ((it.tie, it.side), it.kw)));
        }
        let limited =
            ties.into_iter().map(|tie| (tie, [0, 1].map(|side| fitting_kw.get(&(tie, side)).copied())));
        limited.filter(|(_, kw)| *kw != [None; 2]).map(|(tie, kw)| (tie, self.choose(tie, kw))).collect()
    }

    /// A rating holds both ways. So the weaker way is given up, if that frees more than it carries.
    fn choose(&self, tie: usize, limits_kw: [Option<f64>; 2]) -> (Option<f64>, Option<usize>) {
        let lowest_kw = limits_kw.into_iter().flatten().reduce(f64::min);
        let useful_kw = |side: usize, limit_kw: Option<f64>| {
            let Some(fed) = self.grid.ends(tie)[1 - side].section() else { return 0.0 };
            let is_last = |&it: &usize| self.grid.switches()[self.grid.normal_branch(it).switch].one_way;
            let head =
                self.grid.ancestry(fed).find(is_last).or(self.grid.ancestry(fed).last()).unwrap_or(fed);
            let kw = self.most_kw(tie, side).min(limit_kw.unwrap_or(f64::INFINITY));
            if kw < self.grid.sections()[fed].load_kw {
                0.0
            } else {
                kw.min(self.grid.normal_branch(head).kw)
            }
        };
        let both_kw = useful_kw(0, lowest_kw) + useful_kw(1, lowest_kw);
        match (0..2).find(|&side| useful_kw(side, limits_kw[side]) > both_kw) {
            Some(side) => (limits_kw[side], Some(side)),
            None => (lowest_kw, None),
        }
    }

    /// Whether these transfers leave all above its floor, with the regulator that feeds `held` at its set point.
    fn fit(&self, held: Option<usize>, outlets: &[Outlet]) -> bool {
        let Some(held) = held else { return outlets.iter().all(|&it| self.fits_beyond(it, AMPLE_PU)) };
        let Model { circuit, voltages: normal, .. } = self.model;
        let voltages = self.solve(held, outlets);
        let least_pu = |bus: usize| voltages[bus] - self.lifts_pu[bus];
        let is_above_floor = |&(bus, _): &(usize, usize)| {
            circuit.nodes[bus].load == Complex64::ZERO
                || least_pu(bus) >= self.grid.file().min_voltage_pu.min(normal[bus])
        };
        let fits = |it: &Outlet| self.fits_beyond(*it, least_pu(self.bus(it.tie, it.side)));
        self.beyond[&held].iter().all(is_above_floor) && outlets.iter().all(fits)
    }

    /// Each bus's voltage with these transfers, if `held` keeps its normal one.
    fn solve(&self, held: usize, outlets: &[Outlet]) -> Vec<f64> {
        let (circuit, mut voltages) = (&self.model.circuit, self.model.voltages.clone());
        let mut loads: Vec<Complex64> = circuit.nodes.iter().map(|node| node.load).collect();
        for outlet in outlets {
            loads[self.bus(outlet.tie, outlet.side)] += self.heating.worst_beyond(outlet.kw, outlet.kw);
        }
        let lines = &self.beyond[&held][1..];
        for _ in 0..SWEEPS {
            let flows = add_up(circuit, lines.iter().copied(), loads.clone(), &voltages);
            for &(bus, by) in lines {
                voltages[bus] = voltage_at(bus, &circuit.links[by], &voltages, flows[bus]);
            }
        }
        voltages
    }

    /// Tries every way that a transfer can go from a bus at `sent_pu`. All of it goes on from each section, but for that section's own load.
    fn fits_beyond(&self, Outlet { tie, side, kw }: Outlet, sent_pu: f64) -> bool {
        let (grid, rating_kw) = (self.grid, kw);
        // It can't turn back into the sections that feed it.
        let near = grid.ends(tie)[side].section();
        let holder = self.first_held[self.bus(tie, side)]
            .and_then(|bus| self.model.tree.home[bus]?.section())
            .or(near);
        let feeding = near.into_iter().flat_map(|it| grid.ancestry(it));
        let mut path: Vec<usize> = feeding.filter(|&it| Some(it) >= holder).collect();
        let mut waiting = vec![(tie, side, kw, sent_pu, path.len())];
        for _ in 0..MOST_STEPS {
            let Some((switch, side, kw, sent_pu, depth)) = waiting.pop() else { return true };
            path.truncate(depth);
            let kw = kw.min(self.most_kw(switch, side));
            let is_fed = |it: &usize| kw > 0.0 && grid.sections()[*it].load_kw <= kw && !path.contains(it);
            let Some(section) = grid.ends(switch)[1 - side].section().filter(is_fed) else { continue };
            let flow = self.heating.worst_beyond(kw, rating_kw);
            let from_bus = |pu| self.reading_pu(switch, side, pu, flow);
            let pu = if switch == tie {
                from_bus(sent_pu)
            } else {
                self.leg(switch, section).deliver(sent_pu, flow)
            };
            let pu =
                self.ceilings_pu.get(&(switch, side)).map_or(pu, |&ceiling_pu| from_bus(ceiling_pu).min(pu));
            if pu < self.floors_pu[section] {
                return false;
            }
            path.push(section);
            let (here, rest_kw) = (End::Section(section), kw - grid.sections()[section].load_kw);
            for &next in grid.members(here).iter().filter(|&&next| next != switch) {
                waiting.push((next, usize::from(grid.ends(next)[1] == here), rest_kw, pu, path.len()));
            }
        }
        false
    }
}

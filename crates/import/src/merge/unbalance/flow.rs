//! A three-phase power flow of one breaker's tree, on the model's own primary lines.
//!
//! Loads draw constant power.
//! A backward sweep adds up each phase's current, and a forward sweep takes each
//! line's impedance matrix times that from the voltages. All is per unit on 1 MVA.

use super::busbar::Busbar;
use super::hours::{self, Draws, Each, Hour};
use crate::merge::equivalent::HIGHEST_PU;
use crate::merge::link::{Leg, Link, phase_count};
use crate::merge::{Model, floors, impedances};
use crate::network::{Matrix, ROTATION, is_uneven};
use larkspur_grid::{Branch, End, Grid, Phases};
use num_complex::Complex64;
use std::array::from_fn;
use std::cell::LazyCell;
use std::collections::HashMap;

/// What is kept in hand for the layouts that the search misses, and for what the model's reduction leaves out.
const SLACK_PU: f64 = 0.003;
const USABLE_SHARE: f64 = 0.99;
/// A line or a bus may be this much worse than in the normal layout, where that already passes its limit.
const ROUNDING: f64 = 1e-4;
/// Any transfer moves the voltage, and so every current. This is half of what the import allows overloaded equipment.
const OVERLOADED_MORE: f64 = 0.01;
/// A bus that is normally near or above the ceiling may rise by this much.
const OVER_NORMAL_PU: f64 = 0.01;
/// As a multiple of the positive sequence, which is on the high side for overhead line with a neutral.
const ASSUMED_ZERO_SEQUENCE: f64 = 4.0;
const SETTLED_PU: f64 = 2e-5;
const MOST_SWEEPS: usize = 40;

/// A link, and the bus that it feeds.
struct Hop {
    /// The hop that feeds it within its section. None for the switch that feeds the section.
    from: Option<usize>,
    bus: usize,
    link: Option<usize>,
    z: Matrix,
    gain: f64,
    taps: Option<Taps>,
    draws: Draws,
}

/// A regulator, in the direction that it is fed.
#[derive(Clone, Copy)]
struct Taps {
    /// The foot of its band.
    target_pu: f64,
    band_pu: f64,
    compensation: Complex64,
    gains: [f64; 2],
    move_together: bool,
}

/// A section as one of its switches feeds it.
struct Walk {
    hops: Vec<Hop>,
    /// The hop that each other switch leaves from.
    exits: HashMap<usize, usize>,
}

struct Head {
    source_pu: f64,
    /// What lies between that voltage and the busbar.
    hop: Hop,
    busbar: Busbar,
}

pub struct Lines {
    /// By the feeding switch and the section.
    walks: HashMap<(usize, usize), Walk>,
    /// For each breaker.
    heads: HashMap<usize, Head>,
    /// Those in which the model differs from the hours before.
    hours: Vec<(Hour, Limits)>,
    /// For each section, the kW on each phase of it and of all that it normally feeds.
    loads_kw: Vec<Each<f64>>,
}

struct Limits {
    /// For each bus and phase: where it is fed as normal, and where it is not.
    floors_pu: Vec<[Each<f64>; 2]>,
    ceilings_pu: Vec<Each<f64>>,
    /// The grid's own figures keep all the rest.
    is_ceiling_alone: bool,
    /// The floor with nothing kept in hand.
    lowest_pu: f64,
    /// For each link.
    currents: Vec<Each<f64>>,
    rated_currents: Vec<f64>,
    /// For each breaker, its share of each phase of its station.
    busbar_currents: HashMap<usize, Each<f64>>,
}

/// A hop in a whole tree.
struct Solved<'a> {
    hop: &'a Hop,
    from: Option<usize>,
    is_moved: bool,
    gains: Each<f64>,
    voltages: Each<Complex64>,
    /// What they are multiplied by when the busbar is at its highest.
    lift: f64,
    /// What the bus takes, for itself and for all beyond it.
    currents: Each<Complex64>,
}

fn symmetric(own: Complex64, mutual: Complex64) -> Matrix {
    from_fn(|row| from_fn(|column| if row == column { own } else { mutual }))
}

impl Hop {
    fn new(model: &Model, draws: &[Draws], index: usize, bus: usize, from: Option<usize>) -> Hop {
        let link = &model.circuit.links[index];
        let leg = link.leg_from(link.across(bus));
        // The link's own figure is that of a balanced branch that carries the same power.
        let own = leg.z * phase_count(link.phases) / 3.0;
        let is_unknown =
            !model.circuit.has_coupling && !link.is_transformer && phase_count(link.phases) > 1.0;
        let mutual = if is_unknown { own * (ASSUMED_ZERO_SEQUENCE - 1.0) / 3.0 } else { Complex64::ZERO };
        let z = link.coupling.as_deref().copied().unwrap_or_else(|| symmetric(own + mutual, mutual));
        Hop { from, bus, link: Some(index), z, gain: leg.gain, taps: Taps::of(link, bus), draws: draws[bus] }
    }

    /// A busbar sags under balanced load as the grid has it. The rest of a current meets all that lies behind the busbar.
    fn behind_busbar(bus: usize, sag: Leg, feed_z: Complex64) -> Hop {
        let entry = |row: usize, column: usize| {
            let balanced = ROTATION[row] * ROTATION[column].conj() / 3.0;
            sag.z * balanced + feed_z * (f64::from(row == column) - balanced)
        };
        let z = from_fn(|row| from_fn(|column| entry(row, column)));
        Hop { from: None, bus, link: None, z, gain: sag.gain, taps: None, draws: Draws::default() }
    }
}

impl Taps {
    fn of(link: &Link, fed: usize) -> Option<Taps> {
        let regulator = link.regulator.filter(|it| it.gains[0] < it.gains[1])?;
        let (gains, band_pu, move_together) = (regulator.gains, regulator.band_pu, regulator.is_ganged);
        if fed == link.ends[1] {
            let (target_pu, compensation) = (regulator.foot_pu(regulator.target_pu), regulator.compensation);
            return Some(Taps { target_pu, band_pu, compensation, gains, move_together });
        }
        let target_pu = regulator.foot_pu(regulator.reverse_pu.filter(|_| regulator.may_reverse)?);
        Some(Taps {
            target_pu,
            band_pu,
            compensation: Complex64::ZERO,
            gains: [1.0 / gains[1], 1.0 / gains[0]],
            move_together,
        })
    }

    /// They are at their highest in an hour that leads, and otherwise at their lowest. The one control of a three-phase
    /// unit may sense any phase.
    fn gains(&self, arriving: Each<Complex64>, currents: Each<Complex64>, hour: Hour) -> Each<f64> {
        let target_pu = self.target_pu + if hour.leads { self.band_pu } else { 0.0 };
        let gains: Each<f64> = from_fn(|phase| {
            let along = arriving[phase].conj() / arriving[phase].norm();
            let wanted_pu = target_pu + (self.compensation * currents[phase] * along).re;
            (wanted_pu / arriving[phase].norm()).clamp(self.gains[0], self.gains[1])
        });
        let extreme = if hour.leads { f64::max } else { f64::min };
        if self.move_together { [gains.into_iter().fold(gains[0], extreme); 3] } else { gains }
    }
}

impl Walk {
    /// It leaves out the secondaries, whose load the primary already has.
    fn new(
        model: &Model,
        draws: &[Draws],
        section: usize,
        terminal: usize,
        switches: &HashMap<usize, usize>,
    ) -> Walk {
        let (interior, buses) = (&model.interiors[section], &model.tree.parts[section].buses);
        let entry = &interior.terminals[terminal];
        let steps = interior.steps_from(entry.point);
        let loaded = interior.loads().filter(|(_, load)| *load != Complex64::ZERO).map(|(point, _)| point);
        let in_use = interior
            .beyond(&steps, loaded.chain(interior.terminals.iter().map(|it| it.point)).map(|it| (it, 1)));
        let mut hops = vec![Hop::new(model, draws, entry.link, entry.bus, None)];
        let mut hop_at = HashMap::from([(entry.point, 0)]);
        for step in &steps {
            let (bus, Some(&from)) = (buses[step.to].0, hop_at.get(&step.from)) else { continue };
            if in_use[step.to] > 0 || !model.stations.is_secondary(&model.circuit, bus) {
                // Of two joined points, the later one holds the line between them.
                let (_, link) =
                    interior.points[step.from.max(step.to)].line.expect("only the first point has no line");
                hop_at.insert(step.to, hops.len());
                hops.push(Hop::new(model, draws, link, bus, Some(from)));
            }
        }
        let exits =
            interior.terminals.iter().filter_map(|it| Some((*switches.get(&it.link)?, hop_at[&it.point])));
        Walk { hops, exits: exits.collect() }
    }
}

impl Lines {
    /// `links` has the link behind each switch.
    pub fn new(model: &Model, grid: &Grid, links: &[usize], stations_kva: &[f64]) -> Lines {
        let switches: HashMap<usize, usize> = links.iter().copied().zip(0..).collect();
        let (draws, mut walks) = (hours::draws(model), HashMap::new());
        for (section, interior) in model.interiors.iter().enumerate() {
            let feeding =
                interior.terminals.iter().enumerate().filter(|(at, it)| *at == 0 || model.routes[it.link]);
            for (at, &switch) in feeding.filter_map(|(at, it)| Some((at, switches.get(&it.link)?))) {
                walks.insert((switch, section), Walk::new(model, &draws, section, at, &switches));
            }
        }
        let mut loads_kw = vec![[0.0; 3]; model.tree.parts.len()];
        for (section, part) in model.tree.parts.iter().enumerate().rev() {
            for load in part.buses.iter().map(|&(bus, _)| draws[bus].loads[Hour::PEAK.index()]) {
                loads_kw[section] = from_fn(|phase| loads_kw[section][phase] + load[phase].re);
            }
            if let Some(parent) = part.parent.section() {
                loads_kw[parent] = from_fn(|phase| loads_kw[parent][phase] + loads_kw[section][phase]);
            }
        }
        let heads = heads(model, grid, links, &draws);
        let mut lines = Lines { walks, heads, hours: vec![], loads_kw };
        let has_generation = !model.circuit.generators.is_empty();
        let can_rise = model.circuit.nodes.iter().any(|node| node.leading_kvar > 0.0)
            || model.circuit.links.iter().any(|link| link.regulator.is_some());
        let matters = |hour: &Hour| match model.is_unbalanced {
            true => has_generation || (!hour.exports && (can_rise || !hour.leads)),
            false => hour.leads && !hour.exports,
        };
        lines.hours = Hour::all()
            .filter(matters)
            .map(|hour| (hour, lines.limits(model, grid, stations_kva, hour)))
            .collect();
        lines
    }

    /// What the normal layout already passes may get no worse.
    fn limits(&self, model: &Model, grid: &Grid, stations_kva: &[f64], hour: Hour) -> Limits {
        let (circuit, rises_pu, floor_pu) =
            (&model.circuit, floors::rises_pu(model), model.floor_pu + SLACK_PU);
        let rated = |link: &Link| link.kva / 1e3 * 3.0 / phase_count(link.phases);
        let is_owed = |bus: usize, phase: usize| {
            model.phases[bus].contains(Phases(1 << phase)) && !model.stations.is_secondary(circuit, bus)
        };
        let each = |bus: usize, pu: f64, otherwise: f64| {
            from_fn(|phase| if is_owed(bus, phase) { pu } else { otherwise })
        };
        let buses = || 0..circuit.nodes.len();
        let mut limits = Limits {
            floors_pu: buses().map(|bus| [each(bus, floor_pu, 0.0); 2]).collect(),
            ceilings_pu: buses().map(|bus| each(bus, HIGHEST_PU - SLACK_PU, f64::INFINITY)).collect(),
            is_ceiling_alone: !model.is_unbalanced,
            lowest_pu: model.floor_pu,
            currents: circuit.links.iter().map(|link| [rated(link) * USABLE_SHARE; 3]).collect(),
            rated_currents: circuit.links.iter().map(rated).collect(),
            busbar_currents: self.busbar_shares(model, grid, stations_kva, hour),
        };
        let trees =
            (0..grid.feeders().len()).filter_map(|it| self.solve(grid, &grid.normal_flow(it).branches, hour));
        for solved in trees.flatten() {
            let (bus, currents, pu) = (
                solved.hop.bus,
                solved.line_currents_squared().map(f64::sqrt),
                solved.voltages.map(Complex64::norm),
            );
            if let Some(link) = solved.hop.link {
                let is_overloaded = |phase: usize| currents[phase] > rated(&circuit.links[link]);
                let more = |phase| if is_overloaded(phase) { OVERLOADED_MORE } else { ROUNDING };
                limits.currents[link] =
                    from_fn(|phase| limits.currents[link][phase].max(currents[phase] * (1.0 + more(phase))));
            }
            // A section that is moved may leave its capacitors behind.
            for (floors_pu, rise_pu) in limits.floors_pu[bus].iter_mut().zip([-ROUNDING, rises_pu[bus]]) {
                *floors_pu = from_fn(|phase| floors_pu[phase].min(pu[phase] + rise_pu));
            }
            limits.ceilings_pu[bus] =
                from_fn(|phase| limits.ceilings_pu[bus][phase].max(pu[phase] * solved.lift + OVER_NORMAL_PU));
        }
        limits
    }

    /// Each feeder may draw its normal current, and those with ties share what their station has spare.
    fn busbar_shares(
        &self,
        model: &Model,
        grid: &Grid,
        stations_kva: &[f64],
        hour: Hour,
    ) -> HashMap<usize, Each<f64>> {
        let station_of = |breaker: usize| model.tree.home[self.heads[&breaker].hop.bus].and_then(End::source);
        let mut shares = HashMap::new();
        for (station, kva) in stations_kva.iter().enumerate() {
            let feeders =
                grid.feeders().iter().enumerate().filter(|(_, it)| station_of(it.breaker) == Some(station));
            let normal = |feeder: usize| {
                let tree = self.solve(grid, &grid.normal_flow(feeder).branches, hour);
                tree.map_or([0.0; 3], |tree| tree[0].currents.map(|it| it.norm() * (1.0 + ROUNDING)))
            };
            let drawn: Vec<(usize, Each<f64>)> =
                feeders.clone().map(|(number, it)| (it.breaker, normal(number))).collect();
            let mut tied = feeders.clone().flat_map(|(_, it)| &it.tied).map(|&it| grid.feeders()[it].breaker);
            let is_tied_elsewhere = tied.any(|breaker| station_of(breaker) != Some(station));
            let ways =
                feeders.filter(|(_, it)| it.switches.iter().any(|&it| !grid.is_normally_closed(it))).count();
            let on_busbar = |&bus: &usize| {
                let node = &model.circuit.nodes[bus];
                let units =
                    model.circuit.generators.iter().filter(|it| it.bus == bus && is_uneven(it.shares));
                let given_kw = node.der_kw + 2.0 * units.map(|unit| unit.output.kw).sum::<f64>();
                (node.load.norm() + 2.0 * node.unbalanced_kw).max(given_kw) / model.floor_pu / 1e3
            };
            let left = kva / 1e3 * USABLE_SHARE
                - model.stations.sources[station].buses.iter().map(on_busbar).sum::<f64>();
            let spare: Each<f64> =
                from_fn(|phase| (left - drawn.iter().map(|it| it.1[phase]).sum::<f64>()).max(0.0));
            // Load that only moves among its own feeders leaves their sum as it is, but for the losses.
            let all: Each<f64> = from_fn(|phase| drawn.iter().map(|it| it.1[phase]).sum());
            let share = |own: Each<f64>| {
                let base = if is_tied_elsewhere { own } else { all };
                from_fn(|phase| base[phase] + spare[phase] / ways.max(1) as f64)
            };
            shares.extend(drawn.iter().map(|&(breaker, own)| (breaker, share(own))));
        }
        shares
    }

    /// The section, with all that it normally feeds, draws less on this phase than on the others.
    pub fn spares(&self, section: usize, phase: usize) -> bool {
        3.0 * self.loads_kw[section][phase] < self.loads_kw[section].iter().sum()
    }

    /// The first hour in which a phase of this tree passes its floor, its ceiling or a rating. `before` is the part of
    /// it that no transfer has brought.
    pub fn failing_hour(&self, grid: &Grid, branches: &[Branch], before: &[Branch]) -> Option<Hour> {
        let holds = |hour: Hour, limits: &Limits| {
            let Some(tree) = self.solve(grid, branches, hour) else { return false };
            let before = LazyCell::new(|| {
                let tree = self.solve(grid, before, hour).unwrap_or_default();
                HashMap::<usize, Solved>::from_iter(tree.into_iter().map(|it| (it.hop.bus, it)))
            });
            let most = limits.busbar_currents[&branches[0].switch];
            (limits.is_ceiling_alone || (0..3).all(|phase| tree[0].currents[phase].norm() <= most[phase]))
                && tree.iter().all(|it| limits.admit(it, None) || limits.admit(it, before.get(&it.hop.bus)))
        };
        self.hours.iter().find(|(hour, limits)| !holds(*hour, limits)).map(|&(hour, _)| hour)
    }

    /// None if it has no branches, or if its voltage collapses. A machine that holds a voltage absorbs only as much as
    /// brings its bus down to that. Where there are several, all absorb as large a share as any of them must.
    fn solve(&self, grid: &Grid, branches: &[Branch], hour: Hour) -> Option<Vec<Solved<'_>>> {
        let excess_pu = |it: &Solved| {
            Some(
                it.voltages.iter().map(|voltage| voltage.norm()).sum::<f64>() / 3.0
                    - it.hop.draws.holding?.pu,
            )
        };
        let idle = self.solve_absorbing(grid, branches, hour, 0.0)?;
        if hour.leads || idle.iter().filter_map(excess_pu).all(|pu| pu <= 0.0) {
            return Some(idle);
        }
        let full = self.solve_absorbing(grid, branches, hour, 1.0)?;
        let excesses_pu = idle.iter().filter_map(excess_pu).zip(full.iter().filter_map(excess_pu));
        let share =
            |(idle_pu, full_pu): (f64, f64)| idle_pu / (idle_pu - full_pu.min(0.0)).max(f64::MIN_POSITIVE);
        match excesses_pu.map(share).fold(0.0, f64::max) {
            1.0.. => Some(full),
            share => self.solve_absorbing(grid, branches, hour, share),
        }
    }

    /// With the machines that hold a voltage at this share of what they can absorb.
    fn solve_absorbing(
        &self,
        grid: &Grid,
        branches: &[Branch],
        hour: Hour,
        share: f64,
    ) -> Option<Vec<Solved<'_>>> {
        let Head { source_pu, hop: head, busbar } = &self.heads[&branches.first()?.switch];
        let sent = ROTATION.map(|turn| turn * source_pu);
        let start = |hop, from, is_moved| {
            let currents = [Complex64::ZERO; 3];
            Solved { hop, from, is_moved, gains: [1.0; 3], voltages: sent, lift: 1.0, currents }
        };
        let (mut tree, mut placed) = (vec![start(head, None, false)], Vec::<(usize, &Walk)>::new());
        for branch in branches {
            let feeding =
                branch.parent.map_or(0, |parent| placed[parent].0 + placed[parent].1.exits[&branch.switch]);
            let is_moved =
                tree[feeding].is_moved || grid.normal_branch(branch.section).switch != branch.switch;
            let (first, walk) = (tree.len(), &self.walks[&(branch.switch, branch.section)]);
            tree.extend(
                walk.hops
                    .iter()
                    .map(|hop| start(hop, Some(hop.from.map_or(feeding, |it| first + it)), is_moved)),
            );
            placed.push((first, walk));
        }
        for _ in 0..MOST_SWEEPS {
            add_up_currents(&mut tree, hour, share);
            if set_voltages(&mut tree, sent, hour) < SETTLED_PU.powi(2) {
                // Generation leaves the line by itself above the ceiling, which a capacitor need not.
                if !hour.exports {
                    set_lifts(&mut tree, busbar);
                }
                return Some(tree);
            }
        }
        None
    }
}

impl Limits {
    /// Faults alone can take a phase to the very edge of these limits, and then the least transfer would pass them.
    /// So where the bus was live `before` the transfer, that may use what is kept in hand, and change it by no more.
    fn admit(&self, solved: &Solved, before: Option<&Solved>) -> bool {
        let (bus, currents_squared) = (solved.hop.bus, solved.line_currents_squared());
        (0..3).all(|phase| {
            let mut floor_pu = self.floors_pu[bus][usize::from(solved.is_moved)][phase];
            let mut ceiling_pu = self.ceilings_pu[bus][phase];
            let mut most = solved.hop.link.map_or(f64::INFINITY, |link| self.currents[link][phase]);
            if let Some(before) = before {
                let (pu, current) =
                    (before.voltages[phase].norm(), before.line_currents_squared()[phase].sqrt());
                floor_pu = floor_pu.min((pu - SLACK_PU).max(self.lowest_pu));
                ceiling_pu = ceiling_pu.max((pu * before.lift + SLACK_PU).min(HIGHEST_PU));
                let rated = solved.hop.link.map_or(f64::INFINITY, |link| self.rated_currents[link]);
                let hard = if most > rated { most * (1.0 + OVERLOADED_MORE) } else { rated };
                most = most.max(hard.min(current / USABLE_SHARE));
            }
            let pu_squared = solved.voltages[phase].norm_sqr();
            let keeps_the_rest = pu_squared >= floor_pu.powi(2) && currents_squared[phase] <= most * most;
            pu_squared <= (ceiling_pu / solved.lift).powi(2) && (self.is_ceiling_alone || keeps_the_rest)
        })
    }
}

impl Solved<'_> {
    /// On the side of any taps where they are more.
    fn line_currents_squared(&self) -> Each<f64> {
        from_fn(|phase| (self.currents[phase] * self.gains[phase].max(1.0)).norm_sqr())
    }
}

fn add_up_currents(tree: &mut [Solved], hour: Hour, absorbing_share: f64) {
    // From kW on one phase to per unit.
    let scale = 3.0 / 1e3;
    let capacitors = f64::from(hour.leads);
    for it in tree.iter_mut() {
        let absorbed = it.hop.draws.holding.map_or(0.0, |it| it.kvar * absorbing_share / 3.0) * Complex64::I;
        it.currents = from_fn(|phase| {
            let (draws, voltage) = (&it.hop.draws, it.voltages[phase]);
            (((draws.loads[hour.index()][phase] + absorbed) / voltage).conj()
                + capacitors * draws.capacitors[phase].conj() * voltage)
                * scale
        });
    }
    for index in (0..tree.len()).rev() {
        let Solved { from: Some(from), gains, currents, .. } = tree[index] else { continue };
        tree[from].currents = from_fn(|phase| tree[from].currents[phase] + currents[phase] * gains[phase]);
    }
}

/// A higher busbar raises all in proportion, as far as a regulator whose taps can take that back.
fn set_lifts(tree: &mut [Solved], busbar: &Busbar) {
    let Solved { voltages, currents, .. } = tree[0];
    let drawn: Complex64 = (0..3).map(|phase| voltages[phase] * currents[phase].conj() * 1e3 / 3.0).sum();
    let mean_pu = voltages.iter().map(|voltage| voltage.norm()).sum::<f64>() / 3.0;
    for index in 0..tree.len() {
        let above =
            tree[index].from.map_or_else(|| busbar.highest_pu(drawn) / mean_pu, |from| tree[from].lift);
        let least_gain = tree[index].gains.into_iter().fold(f64::INFINITY, f64::min);
        let taken_back = tree[index].hop.taps.map_or(1.0, |taps| taps.gains[0] / least_gain);
        tree[index].lift = (above * taken_back).max(1.0);
    }
}

/// Returns the square of the largest change, which is infinite once a voltage is no number.
fn set_voltages(tree: &mut [Solved], sent: Each<Complex64>, hour: Hour) -> f64 {
    let mut largest: f64 = 0.0;
    for index in 0..tree.len() {
        let before = tree[index].from.map_or(sent, |from| tree[from].voltages);
        let it = &mut tree[index];
        let drawn: Each<Complex64> = from_fn(|phase| it.currents[phase] * it.gains[phase]);
        let fall = |row: &Each<Complex64>| row[0] * drawn[0] + row[1] * drawn[1] + row[2] * drawn[2];
        let arriving: Each<Complex64> = from_fn(|phase| before[phase] - fall(&it.hop.z[phase]));
        it.gains = it.hop.taps.map_or([it.hop.gain; 3], |taps| taps.gains(arriving, it.currents, hour));
        let voltages: Each<Complex64> = from_fn(|phase| arriving[phase] * it.gains[phase]);
        let change: f64 = (0..3).map(|phase| (voltages[phase] - it.voltages[phase]).norm_sqr()).sum();
        (largest, it.voltages) =
            (if change.is_nan() { f64::INFINITY } else { largest.max(change) }, voltages);
    }
    largest
}

fn heads(model: &Model, grid: &Grid, links: &[usize], draws: &[Draws]) -> HashMap<usize, Head> {
    let sags = impedances::sags(model);
    let head = |feeder: &larkspur_grid::Feeder| {
        let (index, link) = (links[feeder.breaker], &model.circuit.links[links[feeder.breaker]]);
        let at_source = |&bus: &usize| Some((bus, model.tree.home[bus]?.source()?));
        let (bus, station) = link.ends.iter().find_map(at_source).expect("a breaker has a source at one end");
        let busbar = Busbar::new(model, grid, draws, station, feeder.breaker);
        let sag = if bus == link.ends[0] { sags[index] } else { sags[index].reversed() };
        let hop = Hop::behind_busbar(bus, sag, model.stations.sources[station].feed.z());
        (feeder.breaker, Head { source_pu: model.voltages[bus] - busbar.others_lower_pu, hop, busbar })
    };
    grid.feeders().iter().map(head).collect()
}

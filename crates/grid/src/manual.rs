//! Folds manual switches away, which gives the grid that the controllers know.
//!
//! An open one is dropped. Closed ones join their sections, the **parts**, into one section that has the id of the part
//! nearest the source. Nobody senses or books the flow between parts, so the limits there move to the controlled switches
//! round the merged section, and always on the safe side:
//!
//! - **Phases.** A switch keeps only the phases that reach it from the first part.
//! - **Ratio.** The section has the voltage of the part that the ratios leave lowest. Each switch takes the ratio between
//!   that part and its own.
//! - **Impedance.** Whichever switch feeds the section, all its flow may cross a manual switch that has another controlled
//!   switch beyond it. So each takes that line's whole impedance, and a dead end's in proportion to its load.
//!   A capacitor offsets no kvar that must cross such a line to reach it, unless the normal layout is valid only if it does.
//! - **Rating.** The switches beyond a manual switch that lead to a tie share its spare capacity. That also bounds what any
//!   of them can send back through it. Each is told of the whole, as a [`SharedRating`].
//!   Where a lower voltage would take its losses past its rating, the section gets a higher floor.

use crate::{Branch, ColdLoad, End, Grid, GridFile, InputError, Section, SharedRating, Switch};
use std::collections::BTreeMap;

/// A line's losses at its rating are bounded with this power factor and this voltage.
const WORST_POWER_FACTOR: f64 = 0.8;
const WORST_VOLTAGE_PU: f64 = 0.85;
/// Loads draw more as their voltage falls, so a line's far end falls further than its near end, by up to this many times.
const FAR_END_FALLS: f64 = 1.1;
const ROUNDING: f64 = 1e-9;
/// The most that a grid file allows.
const MOST_PU: f64 = 1.5;
const MOST_KW: f64 = 1e9;

/// The grid with its manual switches, and where its objects are in the controllers' grid.
#[derive(Clone, Debug)]
pub struct Built {
    pub grid: Grid,
    /// For each of its sections, the one that it is part of.
    pub sections: Vec<usize>,
    /// For each of its switches. None for a manual one.
    pub switches: Vec<Option<usize>>,
    /// Each with the merged section that it lies in, and in order of that. The indexes are those of the controllers' grid.
    pub shared_ratings: Vec<(usize, SharedRating<usize>)>,
    /// The merged sections whose capacitors offset the kvar of all their parts, each with what would be wrong otherwise.
    credited: BTreeMap<usize, InputError>,
}

type SharedRatings = Vec<(usize, SharedRating<usize>)>;

pub(crate) fn fold(grid: Grid) -> Result<Grid, InputError> {
    let merged = Merged::all(&grid);
    let mut built = Built::new(grid, &merged);
    let mut sections = Vec::from_iter(merged.iter().map(|merged| merged.section(&built.grid)));
    let (mut folded, mut shared_ratings) = fold_into(&sections, &built, &merged)?;
    let hidden = Vec::from_iter(merged.iter().enumerate().filter_map(|(section, merged)| {
        let kvar = merged.crossing_kvar(&built.grid).reduce(f64::max)?;
        (kvar > sections[section].load_kvar).then_some((section, kvar))
    }));
    // Halving finds the few sections that can't do without the credit, with no fold for each of the rest.
    let mut groups = vec![hidden.as_slice()];
    while let Some(group) = groups.pop().filter(|group| !group.is_empty()) {
        let mut stricter = sections.clone();
        group.iter().for_each(|&(section, kvar)| stricter[section].load_kvar = kvar);
        match (fold_into(&stricter, &built, &merged), group) {
            (Ok(valid), _) => ((folded, shared_ratings), sections) = (valid, stricter),
            (Err(error), &[(section, _)]) => {
                built.credited.insert(section, error);
            }
            (Err(_), _) => groups.extend(group.chunks(group.len().div_ceil(2)).rev()),
        }
    }
    // Every slice holds this, and one bypass is not to change them all.
    folded.longest_dead_ms = built.grid.longest_dead_ms;
    folded.built = Some(Box::new(Built { shared_ratings, ..built }));
    Ok(folded)
}

/// `sections` has one for each of `merged`.
fn fold_into(
    sections: &[Section],
    built: &Built,
    merged: &[Merged],
) -> Result<(Grid, SharedRatings), InputError> {
    let real = &built.grid;
    let mut file = GridFile {
        name: real.file().name.clone(),
        sources: real.sources().to_vec(),
        sections: sections.to_vec(),
        switches: real.switches().iter().filter(|switch| !switch.manual).cloned().collect(),
        ..*real.file()
    };
    let joined = || merged.iter().filter(|merged| merged.parts.len() > 1);
    joined().try_for_each(|merged| merged.move_lines(built, &mut file.switches))?;
    let unrated = Grid::unfolded(file.clone()).map_err(once_folded)?;
    let leads_to_tie = leads_to_tie(&unrated);
    let mut shared_ratings = Vec::new();
    for merged in joined() {
        let moved = merged.move_ratings(built, &unrated, &leads_to_tie, &mut file.switches)?;
        let section = &mut file.sections[built.sections[merged.parts[0]]];
        let least_pu = merged.least_voltage_pu(real);
        if least_pu > section.min_voltage_pu.unwrap_or(file.min_voltage_pu) {
            section.min_voltage_pu = Some(least_pu);
        }
        shared_ratings.extend(moved.into_iter().map(|shared| (built.sections[merged.parts[0]], shared)));
    }
    let folded = Grid::unfolded(file).map_err(once_folded)?;
    check_floors(built, &folded)?;
    Ok((folded, shared_ratings))
}

/// The place's index is left out, since it is not the file's.
fn once_folded(error: InputError) -> InputError {
    let id = error.place.split_once(']').map_or("", |(_, id)| id.trim());
    InputError::new(id, format!("with the sections that manual switches join taken as one: {}", error.cause))
}

/// The folded lines drop more voltage than the real ones. That must lower no floor.
fn check_floors(built: &Built, folded: &Grid) -> Result<(), InputError> {
    for (part, &section) in built.sections.iter().enumerate() {
        let (real, assured) = (built.grid.floor_pu(part), folded.floor_pu(section));
        if assured + ROUNDING < real {
            let cause = format!(
                "with the manual switches on its feeder, the controllers can be sure of only {assured:.4} p.u. here in the \
                 normal layout, and its floor is {real:.4}; lower min_voltage_pu"
            );
            return Err(built.grid.file().end_error(End::Section(part), cause));
        }
    }
    Ok(())
}

/// For each switch, whether it can ever carry more than in the normal layout.
pub(crate) fn leads_to_tie(grid: &Grid) -> Vec<bool> {
    let mut leads: Vec<bool> = (0..grid.switches().len()).map(|it| !grid.is_normally_closed(it)).collect();
    for tie in (0..leads.len()).filter(|&switch| !grid.is_normally_closed(switch)) {
        let ends = grid.ends(tie).into_iter().filter_map(End::section);
        for section in ends.flat_map(|end| grid.ancestry(end)) {
            leads[grid.normal_branch(section).switch] = true;
        }
    }
    leads
}

impl Built {
    fn new(grid: Grid, merged: &[Merged]) -> Built {
        let mut sections = vec![0; grid.sections().len()];
        for (index, merged) in merged.iter().enumerate() {
            merged.parts.iter().for_each(|&part| sections[part] = index);
        }
        let mut indexes = 0..;
        let switches =
            grid.switches().iter().map(|it| if it.manual { None } else { indexes.next() }).collect();
        Built { grid, sections, switches, shared_ratings: Vec::new(), credited: BTreeMap::new() }
    }

    /// Why this part's section can't do without its capacitors' credit, if it can't.
    pub(crate) fn need_of_credit(&self, part: usize) -> Option<&InputError> {
        self.credited.get(&self.sections[part])
    }

    /// The controlled switches on these parts: the part, the switch, and its index in the controllers' grid.
    fn boundary<'a>(&'a self, parts: &'a [usize]) -> impl Iterator<Item = (usize, usize, usize)> + 'a {
        parts.iter().flat_map(move |&part| {
            let members = self.grid.members(End::Section(part)).iter();
            members.filter_map(move |&switch| Some((part, switch, self.switches[switch]?)))
        })
    }
}

/// One of the controllers' sections. Each part comes after the one that normally feeds it.
struct Merged {
    parts: Vec<usize>,
}

impl Merged {
    fn all(grid: &Grid) -> Vec<Merged> {
        let is_first = |&section: &usize| !grid.switches()[grid.normal_branch(section).switch].manual;
        (0..grid.sections().len()).filter(is_first).map(|it| Merged { parts: parts_from(grid, it) }).collect()
    }

    fn section(&self, grid: &Grid) -> Section {
        let mut whole = grid.sections()[self.parts[0]].clone();
        let either = |a: Option<f64>, b: Option<f64>| a.into_iter().chain(b);
        for part in self.parts[1..].iter().map(|&part| &grid.sections()[part]) {
            whole.load_kw += part.load_kw;
            whole.load_kvar += part.load_kvar;
            whole.der_kw += part.der_kw;
            whole.customers = whole.customers.saturating_add(part.customers);
            whole.priority = whole.priority.max(part.priority);
            whole.phases = whole.phases.union(part.phases);
            whole.faults_per_year = either(whole.faults_per_year, part.faults_per_year).reduce(|a, b| a + b);
            whole.repair_hours = either(whole.repair_hours, part.repair_hours).reduce(f64::max);
        }
        let floors_pu = || self.parts.iter().map(|&part| grid.sections()[part].min_voltage_pu);
        if floors_pu().any(|pu| pu.is_some()) {
            whole.min_voltage_pu =
                floors_pu().map(|pu| pu.unwrap_or(grid.file().min_voltage_pu)).reduce(f64::max);
        }
        if self.parts.len() > 1 {
            whole.cold_load = self
                .parts
                .iter()
                .filter_map(|&part| grid.cold_load(part))
                .reduce(ColdLoad::or)
                .or(whole.cold_load);
        }
        whole
    }

    /// The parts on the two sides of the manual switch that feeds this one: those above it, and those below.
    fn split_at(&self, grid: &Grid, fed: usize) -> [Vec<usize>; 2] {
        let below = parts_from(grid, fed);
        [self.parts.iter().copied().filter(|part| !below.contains(part)).collect(), below]
    }

    /// The lagging kvar that its own loads draw through each line between its parts, each way that the line can be fed.
    fn crossing_kvar(&self, grid: &Grid) -> impl Iterator<Item = f64> {
        let has_controller = |&part: &usize| {
            grid.members(End::Section(part)).iter().any(|&member| !grid.switches()[member].manual)
        };
        let mut flows = Vec::<f64>::new();
        for &fed in &self.parts[1..] {
            let line = &grid.switches()[grid.normal_branch(fed).switch];
            let [above, below] = self.split_at(grid, fed);
            for (near, far) in [(&above, &below), (&below, &above)] {
                if (line.r_ohm > 0.0 || line.x_ohm > 0.0) && near.iter().any(has_controller) {
                    flows.push(far.iter().map(|&part| grid.sections()[part].load_kvar).sum());
                }
            }
        }
        flows.into_iter().filter(|&kvar| kvar > 0.0)
    }

    fn move_lines(&self, built: &Built, switches: &mut [Switch]) -> Result<(), InputError> {
        let grid = &built.grid;
        let id = &grid.sections()[self.parts[0]].id;
        let levels = self.levels(grid);
        for (part, real, folded) in built.boundary(&self.parts) {
            let (switch, side) = (&mut switches[folded], grid.side_at(real, End::Section(part)));
            switch.ends[side].clone_from(id);
            switch.ratio *= [levels[&part], 1.0 / levels[&part]][side];
            switch.phases = switch.phases.intersection(grid.phases_through(real));
            if switch.ends[0] == switch.ends[1] {
                let cause = "closed manual switches join its two ends, so it could only close a loop";
                return Err(grid.file().switch_error(real, cause));
            }
        }
        for &fed in &self.parts[1..] {
            let manual = grid.normal_branch(fed).switch;
            let [above, below] = self.split_at(grid, fed);
            let level_above = levels[&fed] / grid.gain_into(manual, fed);
            for (near, far, sent_at) in [(&above, &below, level_above), (&below, &above, levels[&fed])] {
                let share =
                    if built.boundary(far).next().is_some() { 1.0 } else { self.load_share(grid, far) };
                for (part, real, folded) in built.boundary(near) {
                    // The line moves ahead of the ratios on the way to it. Where they lower the voltage, it drops more.
                    let gain = grid.gain_into(real, part) * sent_at / levels[&part];
                    let share = share / gain.min(1.0).powi(2);
                    switches[folded].r_ohm += share * grid.switches()[manual].r_ohm;
                    switches[folded].x_ohm += share * grid.switches()[manual].x_ohm;
                }
            }
            for (_, _, folded) in built.boundary(&below) {
                switches[folded].phases = switches[folded].phases.intersection(grid.phases_through(manual));
            }
        }
        Ok(())
    }

    /// Each part's voltage over the lowest part's, with no load.
    fn levels(&self, grid: &Grid) -> BTreeMap<usize, f64> {
        let from_first = |&part: &usize| -> f64 {
            let way = grid.ancestry(part).take_while(|&fed| fed != self.parts[0]);
            way.map(|fed| grid.gain_into(grid.normal_branch(fed).switch, fed)).product()
        };
        let lowest = self.parts.iter().map(from_first).fold(1.0, f64::min);
        self.parts.iter().map(|part| (*part, from_first(part) / lowest)).collect()
    }

    /// Some parts' share of the kW or of the kvar, whichever is more.
    fn load_share(&self, grid: &Grid, some: &[usize]) -> f64 {
        let share = |load: fn(&Section) -> f64| {
            let sum = |parts: &[usize]| parts.iter().map(|&part| load(&grid.sections()[part])).sum::<f64>();
            if sum(some) > 0.0 { sum(some) / sum(&self.parts).max(sum(some)) } else { 0.0 }
        };
        share(|part| part.load_kw).max(share(|part| part.load_kvar))
    }

    /// The voltage below which the losses beyond one of its manual switches could take that past its `rating_kw`. Losses rise
    /// as the squared voltage falls, and a transfer to any part of the feeder lowers that.
    fn least_voltage_pu(&self, grid: &Grid) -> f64 {
        let least_pu = |&fed: &usize| {
            let (flow, manual) = (grid.normal_flow(grid.feeder_of(fed)), grid.normal_branch(fed));
            let beyond =
                || flow.branches.iter().filter(|it| grid.ancestry(it.section).any(|above| above == fed));
            let spare_kw = grid.switches()[manual.switch].rating_kw? - manual.kw;
            let lost_kw = manual.kw - beyond().map(|it| grid.sections()[it.section].load_kw).sum::<f64>();
            let lowest_pu = beyond().map(|it| it.voltage_pu).fold(f64::INFINITY, f64::min);
            let may_fall = lowest_pu.powi(2) * spare_kw / (lost_kw + spare_kw) / FAR_END_FALLS;
            (lost_kw > ROUNDING * manual.kw).then(|| (manual.voltage_pu.powi(2) - may_fall).max(0.0).sqrt())
        };
        self.parts[1..].iter().filter_map(least_pu).fold(0.0, f64::max).min(MOST_PU)
    }

    /// One figure for a manual switch's load and export alike. Its limits in kVA and amperes go to every switch round the
    /// section where they can, since the one that feeds the section carries all that the manual switch does.
    fn rating_to_share_kw(
        &self,
        built: &Built,
        unrated: &Grid,
        manual: usize,
        switches: &mut [Switch],
    ) -> Result<Option<f64>, InputError> {
        let grid = &built.grid;
        let (own, kv) = (&grid.switches()[manual], grid.kv(manual));
        let export_kw = own.export_limit(kv).map(|(kw, _)| kw).filter(|_| grid.has_generation);
        let [load_kw, exported_kw] = normal_kw(grid, manual);
        // Each of the two fits its own limit, so the lower limit gives way to the normal layout, with nothing to spare.
        let both_kw = least(own.rating_kw, export_kw).map(|kw| kw.max(load_kw).max(exported_kw));
        if !own.limits_kva() {
            return Ok(if own.export_kw.is_some() { both_kw } else { own.rating_kw });
        }
        let section = built.sections[self.parts[0]];
        let (flow, entry) = (unrated.normal_flow(unrated.feeder_of(section)), unrated.normal_branch(section));
        let leaving = flow
            .branches
            .iter()
            .filter(|it| it.parent.is_some_and(|at| flow.branches[at].section == section));
        let fits = |branch: &Branch| {
            own.rating_kva.is_none_or(|kva| branch.kw.hypot(branch.kvar) <= kva)
                && own.rating_amps.is_none_or(|amps| unrated.amps(flow, branch) <= amps)
        };
        let has_capacitor = self.parts.iter().any(|&part| grid.sections()[part].load_kvar < 0.0);
        if !has_capacitor && leaving.chain([entry]).all(fits) {
            for (_, _, folded) in built.boundary(&self.parts) {
                let switch = &mut switches[folded];
                // Its export keeps the limit that it had.
                switch.export_kw = switch.export_limit(kv).map(|(kw, _)| kw).or(Some(MOST_KW));
                switch.rating_kva = least(switch.rating_kva, own.rating_kva);
                switch.rating_amps = least(switch.rating_amps, own.rating_amps);
            }
            return Ok(both_kw);
        }
        let kva = least(own.rating_kva, own.nominal_kva(kv).map(|kva| kva * WORST_VOLTAGE_PU));
        let sure_kw = kva.map(|kva| kva * WORST_POWER_FACTOR);
        if sure_kw.is_some_and(|kw| kw < load_kw) {
            let cause = "is manual, and too near its rating_kva or rating_amps for other switches to keep it within that; give it a rating_kw in their place";
            return Err(grid.file().switch_error(manual, cause));
        }
        Ok(least(both_kw, sure_kw.map(|kw| kw.max(exported_kw))))
    }

    /// `unrated` is the controllers' grid, but for this step.
    fn move_ratings(
        &self,
        built: &Built,
        unrated: &Grid,
        leads_to_tie: &[bool],
        switches: &mut [Switch],
    ) -> Result<Vec<SharedRating<usize>>, InputError> {
        let (grid, mut moved) = (&built.grid, Vec::new());
        for &fed in &self.parts[1..] {
            let manual = grid.normal_branch(fed).switch;
            let Some(rating_kw) = self.rating_to_share_kw(built, unrated, manual, switches)? else {
                continue;
            };
            let rating_assumed = grid.switches()[manual].rating_assumed;
            let [above, below] = self.split_at(grid, fed);
            let beyond = built.boundary(&below).map(|(_, _, folded)| folded);
            // One rating bounds both load and export, so each switch needs the greater of the two.
            let (mut needs, mut used_kw) = (Vec::new(), normal_kw(grid, manual));
            for switch in beyond.filter(|&switch| leads_to_tie[switch]) {
                let [load_kw, export_kw] = normal_kw(unrated, switch);
                let need_kw = load_kw.max(export_kw);
                used_kw = [used_kw[0] + need_kw - load_kw, used_kw[1] + need_kw - export_kw];
                needs.push((switch, need_kw));
            }
            // No controller limits the rest of its load, so that must fit even when it is cold.
            let is_limited =
                |switch: usize| built.switches[switch].is_some_and(|folded| leads_to_tie[folded]);
            let rest = grid.joined(fed, |switch| {
                switch != manual && grid.is_normally_closed(switch) && !is_limited(switch)
            });
            let more_kw =
                |&part: &usize| Some((grid.cold_load(part)?.factor - 1.0) * grid.sections()[part].load_kw);
            let cold_kw: f64 = rest.iter().filter_map(more_kw).sum();
            used_kw[0] += cold_kw;
            if cold_kw > 0.0 && used_kw[0] + most_losses_kw(grid, &rest, used_kw[0]) > rating_kw {
                let cause = "is manual, and its rating_kw can't cover the cold load beyond it";
                return Err(grid.file().switch_error(manual, cause));
            }
            let spare_kw = rating_kw - used_kw[0].max(used_kw[1]);
            if spare_kw < -ROUNDING * rating_kw {
                let cause = "is manual, and its rating_kw can't cover both the load of some switches beyond it and the export of others";
                return Err(grid.file().switch_error(manual, cause));
            }
            let share_kw = (spare_kw - most_losses_kw(grid, &below, rating_kw)).max(0.0) / needs.len() as f64;
            let limited_kw: f64 = needs.iter().map(|&(switch, _)| normal_kw(unrated, switch)[0]).sum();
            let spurs = built.boundary(&below).filter(|&(_, _, folded)| !leads_to_tie[folded]);
            moved.push(SharedRating {
                rating_kw,
                other_load_kw: (normal_kw(grid, manual)[0] - limited_kw).max(0.0),
                spur_load_kw: spurs.map(|(_, real, _)| normal_kw(grid, real)[0]).sum(),
                cold_kw: below.iter().filter_map(more_kw).sum(),
                shares: needs.iter().map(|&(switch, need_kw)| (switch, need_kw + share_kw)).collect(),
                before: built.boundary(&above).map(|(_, _, folded)| folded).collect(),
            });
            for (switch, need_kw) in needs {
                let switch = &mut switches[switch];
                switch.export_kw = switch.export_kw.map(|own_kw| own_kw.min(need_kw + share_kw));
                if switch.rating_kw.is_none_or(|own_kw| own_kw > need_kw + share_kw) {
                    (switch.rating_kw, switch.rating_assumed) = (Some(need_kw + share_kw), rating_assumed);
                }
            }
        }
        Ok(moved)
    }
}

fn least(a: Option<f64>, b: Option<f64>) -> Option<f64> {
    a.into_iter().chain(b).reduce(f64::min)
}

/// The section, and all that it normally feeds through manual switches alone.
fn parts_from(grid: &Grid, first: usize) -> Vec<usize> {
    grid.joined(first, |switch| grid.switches()[switch].manual && switch != grid.normal_branch(first).switch)
}

/// A switch's load and its export in the normal layout.
fn normal_kw(grid: &Grid, switch: usize) -> [f64; 2] {
    let mut sections = grid.ends(switch).into_iter().filter_map(End::section);
    let fed = sections.find(|&section| grid.normal_branch(section).switch == switch);
    fed.map_or([0.0; 2], |fed| [grid.normal_branch(fed).kw, grid.normal_export_kw(fed)])
}

/// What the lines that feed these parts can lose, if each carries `kw`.
fn most_losses_kw(grid: &Grid, parts: &[usize], kw: f64) -> f64 {
    let lose = |&part: &usize| {
        let line = grid.normal_branch(part).switch;
        grid.switches()[line].r_ohm * (kw / WORST_POWER_FACTOR / WORST_VOLTAGE_PU / grid.kv(line)).powi(2)
            / 1e3
    };
    parts.iter().map(lose).sum()
}

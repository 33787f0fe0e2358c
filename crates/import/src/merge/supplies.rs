//! A line is full only near a source, since each section on the way takes its own load first. There the voltage is far
//! above the floor, so the same current carries more. This finds, for each switch, how much any path from a source can
//! bring to it, and the lowest voltage that it can arrive at.

use super::Model;
use super::heating::{Heating, first_kw, running_totals};
use super::link::Leg;
use super::reach::can_feed;
use larkspur_grid::{End, Grid};
use num_complex::Complex64;
use std::collections::{HashMap, VecDeque};

/// A grid with more paths than this for each switch keeps the ratings that hold at the floor.
const MOST_STEPS_EACH: usize = 500;

#[derive(Clone, Copy)]
pub struct Supply {
    /// The most load that it can bring, and the most that so much load can export.
    pub kw: f64,
    pub export_kw: f64,
    /// Of the worst phase, anywhere in the section that it enters. 0 if only the floor holds it up.
    pub voltage_pu: f64,
}

/// By a switch and the end that feeds it.
pub type Supplies = HashMap<(usize, End), Vec<Supply>>;

/// `most_kw` is, for each switch, no less than its rating will be. None if there are too many paths.
pub fn find(model: &Model, grid: &Grid, heating: &Heating, most_kw: &[f64]) -> Option<Supplies> {
    let sections = grid.sections().iter();
    let exporting_first = running_totals(sections.map(|it| Complex64::new(it.load_kw, it.der_kw)).collect());
    let has_taps = |section: usize| {
        let part = &model.tree.parts[section];
        let mut links = part.buses.iter().flat_map(|&(bus, _)| model.circuit.links_at(bus));
        links.any(|(_, link)| {
            link.is_transformer
                && link.ends.iter().all(|&bus| !model.stations.is_secondary(&model.circuit, bus))
                && link.ends.iter().all(|&bus| model.tree.home[bus].is_some())
        })
    };
    let has_taps: Vec<bool> = (0..grid.sections().len()).map(has_taps).collect();
    // A ratio above 1 earns nothing, and a transformer on the way ends all that is known of the voltage.
    let deliver = |switch: usize, fed: usize, sent_pu: f64, kw: f64| {
        let line = &grid.switches()[switch];
        let gain = if grid.ends(switch)[1] == End::Section(fed) { line.ratio } else { 1.0 / line.ratio };
        let leg = Leg { z: Complex64::new(line.r_ohm, line.x_ohm) / grid.kv(switch).powi(2), gain };
        let pu = leg.deliver(sent_pu, heating.worst_with_losses(kw, kw)).min(sent_pu);
        if has_taps[fed] || sent_pu == 0.0 || pu <= model.floor_pu { 0.0 } else { pu }
    };
    let all_kw = model.total_load().re + heating.most_lost_kw(model.total_load().re);
    let mut waiting = VecDeque::new();
    for (number, source) in grid.sources().iter().enumerate() {
        for &breaker in grid.members(End::Source(number)) {
            let Some(fed) = can_feed(grid, breaker, End::Source(number)) else { continue };
            let kw = most_kw[breaker].min(source.capacity_kw.unwrap_or(all_kw));
            waiting.push_back((breaker, fed, kw, deliver(breaker, fed, source.voltage_pu, kw)));
        }
    }
    let highest_pu = grid.sources().iter().map(|it| it.voltage_pu).fold(0.0, f64::max);
    let mut arrivals: HashMap<(usize, usize), Vec<[f64; 3]>> = HashMap::new();
    for _ in 0..MOST_STEPS_EACH * grid.switches().len() {
        let Some((switch, section, kw, pu)) = waiting.pop_front() else {
            let supply = |[kw, _, pu]: [f64; 3]| Supply {
                kw,
                export_kw: first_kw(&exporting_first, kw).im,
                voltage_pu: (highest_pu - (highest_pu - pu) * (1.0 + model.unbalanced_share)).max(0.0),
            };
            let by_feeding_end = |((switch, section), all): ((usize, usize), Vec<[f64; 3]>)| {
                ((switch, grid.across(switch, End::Section(section))), all.into_iter().map(supply).collect())
            };
            return Some(arrivals.into_iter().map(by_feeding_end).collect());
        };
        let (here, known) = (End::Section(section), arrivals.entry((switch, section)).or_default());
        let rest_kw = kw - grid.sections()[section].load_kw;
        if rest_kw < 0.0 || known.iter().any(|it| it[0] >= kw && it[1] <= pu) {
            continue;
        }
        // The section reads as its lowest load, and the lines to its other switches can end lower.
        let mut lowest_pu = pu;
        for &next in grid.members(here).iter().filter(|&&next| next != switch) {
            let Some(fed) = can_feed(grid, next, here) else { continue };
            let kw = rest_kw.min(most_kw[next]);
            let pu = deliver(next, fed, pu, kw);
            lowest_pu = lowest_pu.min(pu);
            waiting.push_back((next, fed, kw, pu));
        }
        known.retain(|it| it[0] > kw || it[1] < pu);
        known.push([kw, pu, lowest_pu]);
    }
    None
}

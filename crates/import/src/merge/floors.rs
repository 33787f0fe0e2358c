//! A grid lets a close leave a section as low as its normal voltage, where that is below the floor. A merged section
//! can read lower than it is, as can one that capacitors or taps hold up, and would so lower its own floor. The ties
//! that can feed it make up the difference.

use super::Model;
use super::draft::round;
use super::equivalent::{HIGHEST_PU, z_for_drop};
use super::sections::Part;
use crate::Report;
use larkspur_grid::{End, Grid, GridFile};
use num_complex::Complex64;

const LEAST_GAP_PU: f64 = 0.0005;

/// Each section's lowest load in the normal layout, with every capacitor on and every regulator at the top of its band.
/// 0 if it has no load.
pub fn lowest_loads_pu(model: &Model) -> Vec<f64> {
    let rises_pu = rises_pu(model);
    let lowest_pu = |part: &Part| {
        let loaded = part.buses.iter().filter(|&&(bus, _)| model.circuit.nodes[bus].load != Complex64::ZERO);
        loaded.map(|&(bus, _)| model.voltages[bus] + rises_pu[bus]).reduce(f64::min).unwrap_or(0.0)
    };
    model.tree.parts.iter().map(lowest_pu).collect()
}

/// For each bus, the most that capacitors and taps add to the voltage that it was solved at.
pub fn rises_pu(model: &Model) -> Vec<f64> {
    let Model { circuit, stations, tree, voltages, .. } = model;
    let kvar = &model.leading_kvar;
    let rise_pu = |z: Complex64, kvar: f64, bus: usize| z.im.max(0.0) * kvar / 1e3 / voltages[bus];
    let mut rises_pu = vec![0.0; voltages.len()];
    for (number, station) in stations.sources.iter().enumerate() {
        let kvar: f64 = station.buses.iter().map(|&bus| kvar[bus]).sum();
        let top_pu = station.feed.top_pu(model.station_load(number));
        for &bus in &station.buses {
            rises_pu[bus] = rise_pu(station.feed.z(), kvar, bus).max(top_pu - voltages[bus]);
        }
    }
    for (bus, by) in tree.outwards() {
        let (link, from) = (&circuit.links[by], circuit.links[by].across(bus));
        rises_pu[bus] = rises_pu[from] + rise_pu(link.leg_from(from).reversed().z, kvar[bus], bus);
        if let Some(regulator) = link.regulator.filter(|_| bus == link.ends[1]) {
            rises_pu[bus] = rises_pu[bus].max(regulator.top_pu(model.flows_with_losses[bus]) - voltages[bus]);
        }
    }
    rises_pu
}

pub fn make_up(grid: Grid, model: &Model, report: &mut Report) -> GridFile {
    let mut gaps_pu = vec![];
    for (section, lowest_pu) in lowest_loads_pu(model).into_iter().enumerate() {
        let gap_pu = lowest_pu.min(model.floor_pu) - grid.normal_branch(section).voltage_pu;
        gaps_pu.push(if gap_pu > LEAST_GAP_PU { gap_pu } else { 0.0 });
    }
    let mut added = vec![];
    if gaps_pu.iter().any(|&gap_pu| gap_pu > 0.0) {
        for tie in (0..grid.switches().len()).filter(|&switch| !grid.is_normally_closed(switch)) {
            let ends = grid.ends(tie).into_iter().filter_map(End::section);
            let z =
                ends.flat_map(|end| needs(&grid, end, &gaps_pu)).max_by(|a, b| a.norm().total_cmp(&b.norm()));
            added.extend(z.map(|z| (tie, z * grid.kv(tie).powi(2))));
        }
    }
    let mut file = grid.into_file();
    for (tie, ohms) in added {
        let switch = &mut file.switches[tie];
        (switch.r_ohm, switch.x_ohm) = (round(switch.r_ohm + ohms.re, 9), round(switch.x_ohm + ohms.im, 9));
        report
            .assume("These ties have more impedance, since they can feed a section that reads below the floor and below its real voltage (see --controllers):")
            .items
            .push(switch.id.clone());
    }
    file
}

/// For each section with a gap on the feeder of `start`, the impedance in which the load on the way there makes it up.
fn needs(grid: &Grid, start: usize, gaps_pu: &[f64]) -> Vec<Complex64> {
    let (mut needs, mut waiting) = (vec![], vec![(start, None, Complex64::ZERO)]);
    while let Some((section, by, before)) = waiting.pop() {
        let (here, own) = (End::Section(section), &grid.sections()[section]);
        let load = before + Complex64::new(own.load_kw, own.load_kvar);
        if gaps_pu[section] > 0.0 {
            needs.push(z_for_drop(gaps_pu[section] * HIGHEST_PU, load));
        }
        for &switch in grid.members(here).iter().filter(|&&it| Some(it) != by && grid.is_normally_closed(it))
        {
            waiting.extend(grid.across(switch, here).section().map(|next| (next, Some(switch), load)));
        }
    }
    needs
}

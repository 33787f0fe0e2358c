//! A grid lets a close leave a section as low as its normal voltage, where that is below the floor. A merged section
//! can read lower than it is, and would so lower its own floor. The ties that can feed it make up the difference.

use super::Model;
use super::draft::round;
use super::equivalent::{HIGHEST_PU, z_for_drop};
use super::sections::Part;
use crate::Report;
use larkspur_grid::{End, Grid, GridFile};
use num_complex::Complex64;

const LEAST_GAP_PU: f64 = 0.0005;

/// In the normal layout. 0 if it has no load.
pub fn lowest_load_pu(model: &Model, part: &Part) -> f64 {
    let loaded = part.buses.iter().filter(|&&(bus, _)| model.circuit.nodes[bus].load != Complex64::ZERO);
    loaded.map(|&(bus, _)| model.voltages[bus]).reduce(f64::min).unwrap_or(0.0)
}

pub fn make_up(grid: Grid, model: &Model, report: &mut Report) -> GridFile {
    let mut gaps_pu = vec![];
    for (section, part) in model.tree.parts.iter().enumerate() {
        let gap_pu = lowest_load_pu(model, part).min(model.floor_pu) - grid.normal_branch(section).voltage_pu;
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

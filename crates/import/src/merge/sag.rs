//! A transfer lowers its busbar, and so every feeder on it. A close is judged only on its own feeder, so the source's
//! capacity has to stand for the others.

use super::Model;
use super::heating::Heating;
use num_complex::Complex64;

const HALVINGS: usize = 40;

/// How many more kW the station can take before a load on it reaches its floor, or a line its rating. None if all would fit.
pub fn spare_kw(model: &Model, heating: &Heating, station: usize, floor_pu: f64) -> Option<f64> {
    let (feed, buses) = (&model.stations.sources[station].feed, &model.stations.sources[station].buses);
    let load: Complex64 = buses.iter().map(|&bus| model.flows_with_losses[bus]).sum();
    let allowed_pu = allowed_sag_pu(model, station, floor_pu);
    let fits = |kw: f64| feed.sag_pu(load, heating.worst_load(kw)) <= allowed_pu;
    let others = model.tree.parts.iter().filter(|part| part.source != station);
    let (mut low_kw, mut high_kw) = (0.0, others.map(|part| part.load.re).sum());
    if high_kw <= 0.0 || fits(high_kw) {
        return None;
    }
    for _ in 0..HALVINGS {
        let kw = (low_kw + high_kw) / 2.0;
        *if fits(kw) { &mut low_kw } else { &mut high_kw } = kw;
    }
    Some(low_kw)
}

fn allowed_sag_pu(model: &Model, station: usize, floor_pu: f64) -> f64 {
    let Model { circuit, stations, tree, voltages, .. } = model;
    let busbar_pu = voltages[stations.sources[station].buses[0]];
    let mut allowed_pu = f64::INFINITY;
    for part in tree.parts.iter().filter(|part| part.source == station) {
        for &(bus, by) in part.buses.iter().filter(|&&(bus, _)| !stations.is_secondary(circuit, bus)) {
            let full_at_pu =
                model.flows_with_losses[bus].norm() / circuit.links[by.unwrap_or(part.entry)].kva;
            let can_fill = !circuit.rates_power && full_at_pu <= voltages[bus];
            let least_pu = if can_fill { floor_pu.max(full_at_pu) } else { floor_pu };
            // Loads draw more as they fall, so the far end falls further than the busbar.
            let share = (least_pu / busbar_pu).min(1.0).powi(3);
            allowed_pu = allowed_pu.min((voltages[bus] - least_pu) * share);
        }
    }
    allowed_pu.max(super::impedances::LEAST_SAG_PU)
}

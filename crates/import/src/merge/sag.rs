//! A transfer lowers its busbar, and so every feeder on it. A close is judged only on its own feeder, so the source's
//! capacity has to stand for the others.

use super::Model;
use super::feed::Shared;
use super::heating::Heating;
use num_complex::Complex64;
use std::collections::BTreeMap;

const HALVINGS: usize = 24;

/// `most` itself, if that fits.
pub fn most_that_fits(most: f64, fits: impl Fn(f64) -> bool) -> f64 {
    if fits(most) {
        return most;
    }
    let (mut low, mut high) = (0.0, most);
    for _ in 0..HALVINGS {
        let middle = (low + high) / 2.0;
        *if fits(middle) { &mut low } else { &mut high } = middle;
    }
    low
}

/// What a station and the parts above it can take before a load on it reaches its floor, or a line its rating.
pub struct Room {
    /// These three are None if all would fit.
    pub own_kw: Option<f64>,
    /// The most that it can carry in all, if other stations' load with a worse power factor takes the place of its own.
    pub replaced_kw: Option<f64>,
    /// Of each part that it shares with another station.
    pub shared_kw: Option<f64>,
    /// How far other stations can lower its busbar within that.
    pub shared_pu: f64,
}

/// For each station.
pub fn rooms(model: &Model, heating: &Heating, floor_pu: f64) -> Vec<Room> {
    let (stations, shared) = (&model.stations.sources, model.shared_loads());
    let mut loads_kw = vec![0.0; stations.len()];
    model.tree.parts.iter().for_each(|part| loads_kw[part.source] += part.load.re);
    let total_kw: f64 = loads_kw.iter().sum();
    let mut below: BTreeMap<&Shared, Vec<f64>> = BTreeMap::new();
    for (station, &kw) in stations.iter().zip(&loads_kw) {
        station.feed.upstream.iter().for_each(|it| below.entry(&it.part).or_default().push(kw));
    }
    let outside_kw =
        |loads_kw: &[f64]| if loads_kw.len() > 1 { total_kw - loads_kw.iter().sum::<f64>() } else { 0.0 };
    let outside_kw: BTreeMap<&Shared, f64> =
        below.iter().map(|(&part, it)| (part, outside_kw(it).max(0.0))).collect();
    let room = |number: usize| {
        let (feed, load) = (&stations[number].feed, model.station_load(number));
        let sections = allowed_sags_pu(model, number, floor_pu);
        let allowed_pu = sections.iter().map(|&(_, pu)| pu).fold(f64::INFINITY, f64::min);
        let voltage_pu =
            |more: &dyn Fn(&Shared) -> Complex64| feed.voltage_pu(load, |part| shared[part] + more(part));
        let by_others_pu = |kw: f64| {
            let more = |part: &Shared| {
                let kw = kw.min(outside_kw[part]);
                heating.worst_with_losses(kw, kw)
            };
            voltage_pu(&|_| Complex64::ZERO) - voltage_pu(&more)
        };
        let shared_kw = most_that_fits(total_kw, |kw| by_others_pu(kw) <= allowed_pu / 2.0);
        let shared_pu = by_others_pu(shared_kw).max(0.0);
        // Load that moves among its own feeders adds only losses.
        let most_kw = total_kw - loads_kw[number] + heating.most_lost_kw(total_kw);
        let own_kw = most_that_fits(most_kw, |kw| {
            feed.sag_pu(load, heating.worst_with_losses(kw, load.re + kw)) <= allowed_pu - shared_pu
        });
        let (foreign_kw, whole_kw) = (total_kw - loads_kw[number], load.re + own_kw);
        // A section matters only while it is live, so its own load is never the one that is replaced.
        let most_beside_kw = |&(live, allowed_pu): &(Complex64, f64)| {
            let rest = load - live;
            most_that_fits(whole_kw, |kw| {
                let picked_up_kw = (kw - live.re).clamp(0.0, foreign_kw + heating.most_lost_kw(kw));
                let kept_share = (kw - live.re - picked_up_kw) / rest.re.max(f64::MIN_POSITIVE);
                let then =
                    live + rest * kept_share.clamp(0.0, 1.0) + heating.worst_with_losses(picked_up_kw, kw);
                feed.sag_pu(load, then - load) <= allowed_pu - shared_pu
            })
        };
        let replaced_kw = sections.iter().filter(|_| foreign_kw > 0.0).map(most_beside_kw).reduce(f64::min);
        Room {
            replaced_kw: replaced_kw.filter(|&kw| kw < whole_kw),
            own_kw: (own_kw < most_kw).then_some(own_kw),
            shared_kw: (shared_kw < total_kw).then_some(shared_kw),
            shared_pu,
        }
    };
    (0..stations.len()).map(room).collect()
}

/// Each of the station's sections' load, and how far the busbar may sag for its sake.
fn allowed_sags_pu(model: &Model, station: usize, floor_pu: f64) -> Vec<(Complex64, f64)> {
    let Model { circuit, stations, tree, voltages, .. } = model;
    let busbar_pu = voltages[stations.sources[station].buses[0]];
    let mut sections = Vec::new();
    for part in tree.parts.iter().filter(|part| part.source == station) {
        let mut allowed_pu = f64::INFINITY;
        for &(bus, by) in part.buses.iter().filter(|&&(bus, _)| !stations.is_secondary(circuit, bus)) {
            let loading = model.loading(bus, by.unwrap_or(part.entry)).filter(|_| !circuit.rates_power);
            let least_pu = loading.map_or(floor_pu, |loading| floor_pu.max(loading * voltages[bus]));
            // Loads draw more as they fall, so the far end falls further than the busbar.
            let share = (least_pu / busbar_pu).min(1.0).powi(3);
            allowed_pu = allowed_pu.min((voltages[bus] - least_pu) * share);
        }
        sections.push((part.load, allowed_pu.max(super::impedances::LEAST_SAG_PU)));
    }
    sections
}

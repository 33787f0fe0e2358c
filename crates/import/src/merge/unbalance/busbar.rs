//! The two extremes of the busbar that a feeder leaves. The flow is solved at the lower, which floors and ratings need.

use super::hours::{Draws, Each, Hour};
use crate::merge::Model;
use crate::merge::feed::Feed;
use larkspur_grid::{End, Grid};
use num_complex::Complex64;
use std::array::from_fn;

pub struct Busbar {
    feed: Feed,
    /// The most kvar that the station's other feeders and its busbar can give, as a draw.
    others_give: Complex64,
    /// How far the unbalance of the other feeders can take one phase from the mean.
    pub others_lower_pu: f64,
    others_raise_pu: f64,
}

/// How much more a balanced draw would be, if each phase drew what the one that draws most does.
fn excess(parts: Each<f64>) -> f64 {
    3.0 * parts.into_iter().fold(0.0, f64::max) - parts.into_iter().sum::<f64>()
}

impl Busbar {
    /// As the feeder of the breaker `own` sees it. The other feeders are taken as they normally are.
    pub fn new(model: &Model, grid: &Grid, draws: &[Draws], station: usize, own: usize) -> Busbar {
        let feed = model.stations.sources[station].feed.clone();
        let (mut others_give, mut lower_kva, mut raise_kva) = (Complex64::ZERO, 0.0, 0.0);
        for feeder in grid.feeders().iter().filter(|it| it.breaker != own) {
            let parts = feeder.sections.iter().map(|&section| &model.tree.parts[section]);
            if !parts.clone().any(|part| part.parent == End::Source(station)) {
                continue;
            }
            let sum = |of: &dyn Fn(&Draws) -> Each<Complex64>| -> Each<Complex64> {
                let buses = || parts.clone().flat_map(|part| &part.buses);
                from_fn(|phase| buses().map(|&(bus, _)| of(&draws[bus])[phase]).sum())
            };
            let loads = sum(&|it| it.loads[Hour::PEAK.index()]);
            let given = sum(&|it| {
                from_fn(|phase| it.loads[Hour::LEADING_NIGHT.index()][phase] + it.capacitors[phase])
            });
            others_give += given.iter().sum::<Complex64>();
            lower_kva += excess(loads.map(|it| it.re));
            raise_kva += excess(given.map(|it| -it.im));
        }
        for node in model.stations.sources[station].buses.iter().map(|&bus| &model.circuit.nodes[bus]) {
            others_give -= Complex64::I * (node.leading_kvar + node.given_kvar);
        }
        let [others_lower_pu, others_raise_pu] =
            [lower_kva, raise_kva].map(|kva| kva * feed.z().norm() / 1e3);
        Busbar { feed, others_give, others_lower_pu, others_raise_pu }
    }

    /// While the feeder draws this, the other feeders have no load, and any taps are at the top of their band.
    pub fn highest_pu(&self, drawn: Complex64) -> f64 {
        let load = drawn + self.others_give;
        self.feed.voltage_pu(load, |_| load).max(self.feed.top_pu(drawn)) + self.others_raise_pu
    }
}

//! What a bus sees when it looks towards the supply.

use super::link::{Link, Regulator};
use super::parallel::{Path, larger, side_by_side};
use crate::network::Supply;
use num_complex::Complex64;

#[derive(Clone)]
pub struct Feed {
    /// With the last regulator at its lowest tap, at the foot of its band and at its highest tap. The last is on the
    /// rating of the winding that fills first, which no tap raises.
    voltages: [Thevenin; 4],
    /// The last on each way to this bus, with the gain from there.
    regulators: Vec<(Regulator, f64)>,
    /// These two are of the part that serves this bus alone.
    pub kva: f64,
    own_z: Complex64,
    /// The parts before that, which may serve others too.
    pub upstream: Vec<Upstream>,
    pub stated_kw: Option<f64>,
    pub is_transformed: bool,
}

#[derive(Clone)]
pub struct Upstream {
    pub part: Shared,
    pub kva: f64,
    pub z: Complex64,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shared {
    /// All that feeds a bus.
    Bus(usize),
    /// The first winding of a transformer that has three, by its id and key.
    Winding(String, String),
}

#[derive(Clone, Copy)]
struct Thevenin {
    no_load_pu: f64,
    /// Per unit on 1 MVA.
    z: Complex64,
}

impl Thevenin {
    fn through(self, gain: f64, z_after: Complex64) -> Thevenin {
        Thevenin { no_load_pu: self.no_load_pu * gain, z: self.z * gain * gain + z_after }
    }
}

/// The voltage beyond an impedance that delivers kW and kvar: the upper root of |V|⁴ - (E² - 2(RP + XQ))|V|² + |ZS|² = 0.
pub fn voltage_beyond(sent_pu: f64, z: Complex64, load: Complex64) -> f64 {
    let drop = z * load.conj() / 1e3;
    let half = sent_pu.powi(2) / 2.0 - drop.re;
    (half + (half * half - drop.norm_sqr()).max(0.0).sqrt()).max(0.0).sqrt()
}

impl Feed {
    pub fn new(supply: &Supply, kv: f64) -> Feed {
        let voltage = Thevenin { no_load_pu: supply.voltage_pu, z: supply.ohms / (kv * kv) };
        Feed {
            voltages: [voltage; 4],
            regulators: vec![],
            kva: supply.kva,
            own_z: voltage.z,
            upstream: vec![],
            stated_kw: supply.capacity_kw,
            is_transformed: false,
        }
    }

    pub fn through(&self, link: &Link, from: usize) -> Feed {
        let [lowest, _, highest, winding] = self.voltages;
        let (leg, winding_pu) = (link.leg_from(from), link.winding_pu(from));
        let winding = winding.through(winding_pu, leg.z * winding_pu.powi(2));
        let voltages = match link.regulator {
            Some(regulator) if from == link.ends[0] => [
                lowest.through(regulator.gains[0], link.z),
                Thevenin { no_load_pu: regulator.foot_pu(regulator.target_pu), z: -regulator.compensation },
                highest.through(regulator.gains[1], link.z),
                winding,
            ],
            _ => {
                let [lowest, set, highest, _] =
                    self.voltages.map(|it| it.through(leg.gain, leg.reversed().z));
                [lowest, set, highest, winding]
            }
        };
        let mut feed =
            Feed { voltages, is_transformed: self.is_transformed || link.is_transformer, ..self.clone() };
        match link.regulator {
            Some(regulator) if from == link.ends[0] => feed.regulators = vec![(regulator, 1.0)],
            _ => feed.regulators.iter_mut().for_each(|(_, gain)| *gain *= leg.gain),
        }
        feed.kva = self.kva.min(link.kva);
        feed.own_z += link.z;
        if let Some(kva) = link.shared_kva {
            let part = Shared::Winding(link.id.clone(), link.key.clone());
            // Most of the impedance from the first winding to either other can lie in the first.
            feed.upstream.push(Upstream { part, kva, z: link.z });
        }
        feed
    }

    /// As each of several that leave `bus` sees it.
    pub fn shared(mut self, bus: usize) -> Feed {
        self.upstream.push(Upstream { part: Shared::Bus(bus), kva: self.kva, z: self.own_z });
        self.unrated()
    }

    /// Without the rating of its own part.
    pub fn unrated(self) -> Feed {
        Feed { kva: f64::INFINITY, own_z: Complex64::ZERO, ..self }
    }

    pub fn beside(mut self, other: Feed) -> Feed {
        let [own, others] = [&self, &other].map(|feed| Path { z: feed.own_z, pu: 0.0, kva: feed.kva });
        let both = |tap: usize| {
            let [a, b] = [self.voltages[tap], other.voltages[tap]];
            let joined =
                side_by_side(&[Path { pu: a.no_load_pu, ..own }, Path { pu: b.no_load_pu, ..others }]);
            // What lies before their own parts carries the load of both.
            let z = joined.z + larger(a.z - own.z, b.z - others.z);
            (Thevenin { no_load_pu: joined.pu, z }, joined)
        };
        let (voltages, joined) = ([0, 1, 2, 3].map(|tap| both(tap).0), both(1).1);
        for upstream in other.upstream {
            if self.upstream.iter().all(|it| it.part != upstream.part) {
                self.upstream.push(upstream);
            }
        }
        Feed {
            voltages,
            regulators: [self.regulators, other.regulators].concat(),
            kva: joined.kva,
            own_z: joined.z,
            upstream: self.upstream,
            stated_kw: self.stated_kw.zip(other.stated_kw).map(|(a, b)| a + b),
            is_transformed: self.is_transformed || other.is_transformed,
        }
    }

    /// Under a load in kW and kvar. `whole_load` gives all that an upstream part carries.
    pub fn voltage_pu(&self, load: Complex64, whole_load: impl Fn(&Shared) -> Complex64) -> f64 {
        let left = self.left_by_others(load, whole_load);
        let [lowest, set, highest, _] = self.voltages;
        let [lowest, highest] = [lowest, highest].map(|it| voltage_beyond(it.no_load_pu * left, it.z, load));
        voltage_beyond(set.no_load_pu, set.z, load).max(lowest).min(highest)
    }

    /// The same, on the rating of the winding that fills first.
    pub fn winding_pu(&self, load: Complex64, whole_load: impl Fn(&Shared) -> Complex64) -> f64 {
        let [.., winding] = self.voltages;
        voltage_beyond(winding.no_load_pu * self.left_by_others(load, whole_load), winding.z, load)
    }

    /// As [`Regulator::top_pu`].
    pub fn top_pu(&self, load: Complex64) -> f64 {
        self.regulators.iter().map(|(regulator, gain)| regulator.top_pu(load) * gain).fold(0.0, f64::max)
    }

    /// The part of its supply's voltage that the other load on the upstream parts leaves.
    fn left_by_others(&self, load: Complex64, whole_load: impl Fn(&Shared) -> Complex64) -> f64 {
        let fall = |sent_pu: f64, it: &Upstream| voltage_beyond(sent_pu, it.z, whole_load(&it.part) - load);
        self.upstream.iter().fold(1.0, fall)
    }

    /// How far its voltage falls if it goes from `load` to taking as much of `more` as its rating allows.
    pub fn sag_pu(&self, load: Complex64, more: Complex64) -> f64 {
        let most = load + more * ((self.kva - load.norm()).max(0.0) / more.norm()).min(1.0);
        let [now, then] = [load, most].map(|load| self.voltage_pu(load, |_| load));
        now - then
    }

    /// What more load meets, once any regulator has run out of taps.
    pub fn z(&self) -> Complex64 {
        self.voltages[2].z
    }
}

//! A branch, or several in parallel, in per unit on 1 MVA and its buses' nominal voltages.

use super::feed::voltage_beyond;
use super::levels::to_line;
use crate::Place;
use crate::network::{Branch, Duty, Impedance, Matrix, Rating, SQRT_3, Switch};
use larkspur_grid::Phases;
use num_complex::Complex64;

#[derive(Clone)]
pub struct Link {
    pub id: String,
    pub key: String,
    pub place: Place,
    pub ends: [usize; 2],
    pub phases: Phases,
    /// As seen from the second end.
    pub z: Complex64,
    /// Only a line has this.
    pub coupling: Option<Box<Matrix>>,
    /// The second end's voltage over the first's, with no load.
    pub gain: f64,
    /// What a line gives at nominal voltage.
    pub charging_kvar: f64,
    pub is_transformer: bool,
    /// The rated voltage of each end's winding. 1 for a line.
    pub wound_pu: [f64; 2],
    /// These three are as in [`crate::network::Transformer`].
    pub spans_phases: bool,
    pub no_load: Complex64,
    pub shared_kva: Option<f64>,
    pub regulator: Option<Regulator>,
    /// Infinite if it has no rating.
    pub kva: f64,
    /// As the model gives them.
    pub ratings: Vec<Rating>,
    pub stated_kw: Option<f64>,
    pub switch: Option<Switch>,
    pub reclose_ms: Vec<f64>,
    pub closed: bool,
    /// The user named it as a tie.
    pub named: bool,
}

/// Holds the voltage at the second end.
#[derive(Clone, Copy)]
pub struct Regulator {
    pub target_pu: f64,
    pub band_pu: f64,
    /// The line whose drop it makes up for.
    pub compensation: Complex64,
    /// The least and the most that the link's gain can be.
    pub gains: [f64; 2],
    pub reverse_pu: Option<f64>,
    /// On each phase.
    pub turning_kw: f64,
    pub may_reverse: bool,
    pub side_is_known: bool,
    /// One control moves the taps of several phases.
    pub is_ganged: bool,
}

impl Regulator {
    /// Taps stop anywhere in the band round a target, so its foot is the safe guess.
    pub fn foot_pu(&self, target_pu: f64) -> f64 {
        target_pu - self.band_pu / 2.0
    }

    /// The most that its control can hold under this load. 0 if its taps don't move.
    pub fn top_pu(&self, load: Complex64) -> f64 {
        let top_pu = voltage_beyond(self.target_pu + self.band_pu / 2.0, -self.compensation, load);
        if self.gains[0] < self.gains[1] { top_pu } else { 0.0 }
    }
}

/// A gain, with the impedance that lies before it.
#[derive(Clone, Copy)]
pub struct Leg {
    pub z: Complex64,
    pub gain: f64,
}

impl Leg {
    pub const NONE: Leg = Leg { z: Complex64::ZERO, gain: 1.0 };

    pub fn then(self, next: Leg) -> Leg {
        Leg { z: self.z + next.z / self.gain.powi(2), gain: self.gain * next.gain }
    }

    /// The voltage at its end, where it delivers `flow`.
    pub fn deliver(self, sent_pu: f64, flow: Complex64) -> f64 {
        voltage_beyond(sent_pu, self.z, flow) * self.gain
    }

    pub fn reversed(self) -> Leg {
        Leg { z: self.z * self.gain.powi(2), gain: 1.0 / self.gain }
    }
}

impl Link {
    pub fn new(branch: Branch, kv: [f64; 2]) -> Link {
        let Branch {
            id,
            key,
            place,
            ends,
            phases,
            impedance,
            coupling,
            charging_siemens,
            ratings,
            transformer,
            switch,
            reclose_ms,
            closed,
            named,
            ..
        } = branch;
        let wound_pu = |side: usize| {
            transformer.map_or(1.0, |it| it.rated_kv[side] * to_line(it.rated_kv[side], kv[side]) / kv[side])
        };
        let untapped = wound_pu(1) / wound_pu(0);
        let z = match impedance {
            Impedance::Ohms(ohms) => ohms / (kv[0] * kv[0]),
            Impedance::PerUnit(z) => z * wound_pu(1).powi(2),
        };
        let regulator = transformer.and_then(|it| it.regulation).map(|setting| Regulator {
            target_pu: setting.target_pu * wound_pu(1),
            band_pu: setting.band_pu * wound_pu(1),
            compensation: setting.compensation_ohms / (kv[1] * kv[1]),
            gains: setting.taps.map(|tap| tap * untapped),
            reverse_pu: setting.reverse_pu.map(|pu| pu * wound_pu(0)),
            turning_kw: setting.turning_kw / phase_count(phases),
            may_reverse: setting.may_reverse,
            side_is_known: setting.side_is_known,
            is_ganged: phase_count(phases) > 1.0,
        });
        let (mut kva, mut stated_kw) = (f64::INFINITY, None);
        for &rating in &ratings {
            match rating {
                Rating::Amps(amps) => kva = kva.min(amps * kv[0] / SQRT_3 * phase_count(phases)),
                Rating::Kva(limit) => kva = kva.min(limit),
                Rating::Kw(kw) => stated_kw = Some(stated_kw.map_or(kw, |other: f64| other.min(kw))),
            }
        }
        let (gain, is_transformer) = (transformer.map_or(1.0, |it| it.tap) * untapped, transformer.is_some());
        Link {
            id,
            key,
            place,
            ends,
            phases,
            z,
            coupling: coupling.map(|ohms| Box::new(ohms.map(|row| row.map(|it| it / (kv[0] * kv[0]))))),
            gain,
            charging_kvar: charging_siemens.max(0.0) * kv[0].min(kv[1]).powi(2) * 1e3,
            is_transformer,
            wound_pu: [0, 1].map(wound_pu),
            spans_phases: transformer.is_some_and(|it| it.spans_phases),
            no_load: transformer.map_or(Complex64::ZERO, |it| it.no_load),
            shared_kva: transformer.and_then(|it| it.shared_kva),
            regulator,
            kva,
            ratings,
            stated_kw,
            switch,
            reclose_ms,
            closed,
            named,
        }
    }

    pub fn is_kept(&self) -> bool {
        self.switch.is_some_and(|switch| switch.kept)
    }

    pub fn is_controlled(&self) -> bool {
        self.switch.is_some_and(|switch| switch.duty != Duty::Manual)
    }

    pub fn breaks_faults(&self) -> bool {
        self.switch.is_some_and(|switch| switch.duty == Duty::FaultBreak)
    }

    pub fn across(&self, bus: usize) -> usize {
        self.ends[usize::from(self.ends[0] == bus)]
    }

    pub fn leg_from(&self, bus: usize) -> Leg {
        let backwards = Leg { z: self.z, gain: 1.0 / self.gain };
        if bus == self.ends[0] { Leg { z: self.z / self.gain.powi(2), gain: self.gain } } else { backwards }
    }

    /// With 1 p.u. at this end, the voltage of the winding that is lower for its rating. That one fills first.
    pub fn winding_pu(&self, bus: usize) -> f64 {
        let near = usize::from(bus == self.ends[1]);
        (1.0 / self.wound_pu[near]).min(self.leg_from(bus).gain / self.wound_pu[1 - near])
    }

    /// Its rating for a flow at this end at nominal voltage.
    pub fn kva_at(&self, bus: usize) -> f64 {
        self.kva * self.winding_pu(bus).min(1.0)
    }

    /// Lines and transformers work side by side. Real switches do only as the poles of one switch.
    pub fn works_with(&self, other: &Link) -> bool {
        let are_lines = [self, other].iter().all(|link| link.switch.is_some_and(|switch| switch.implied));
        match (self.is_controlled(), other.is_controlled()) {
            (false, false) => self.closed && other.closed,
            (true, true) => {
                self.closed == other.closed
                    && (are_lines || self.phases.intersection(other.phases) == Phases::NONE)
            }
            _ => false,
        }
    }

    /// Describes a regulator as it works when it is fed from its second end, if it then holds its first.
    pub fn turn_round(&mut self, notices: bool) {
        let Some(mut regulator) = self.regulator else { return };
        if let Some(target_pu) = regulator.reverse_pu.filter(|_| notices) {
            // What is now its second end is the one that it was built to be fed from.
            let (reverse_pu, compensation) = (Some(regulator.target_pu), Complex64::ZERO);
            regulator = Regulator { target_pu, reverse_pu, compensation, may_reverse: true, ..regulator };
        } else if regulator.side_is_known {
            return;
        }
        (self.ends, self.z, self.gain) =
            ([self.ends[1], self.ends[0]], self.z / self.gain.powi(2), 1.0 / self.gain);
        self.wound_pu.reverse();
        regulator.gains = [1.0 / regulator.gains[1], 1.0 / regulator.gains[0]];
        self.regulator = Some(regulator);
    }
}

pub fn phase_count(phases: Phases) -> f64 {
    f64::from(phases.0.count_ones().max(1))
}

/// The dead times of the one that takes longest to lock out.
pub fn slowest<'a>(links: impl Iterator<Item = &'a Link>) -> Vec<f64> {
    let total_ms = |link: &Link| link.reclose_ms.iter().sum::<f64>();
    links
        .max_by(|a, b| total_ms(a).total_cmp(&total_ms(b)))
        .map(|link| link.reclose_ms.clone())
        .unwrap_or_default()
}

//! A switch's limits other than `rating_kw`: in kVA, in amperes, and for export.

use crate::{Branch, Flow, Grid, Switch};
use serde::{Deserialize, Serialize};

const SQRT_3: f64 = 1.732_050_807_568_877_2;
/// No plan knows the voltage under export, so amperes are turned into exported kW at this one.
const EXPORT_PU: f64 = 0.9;

/// What a controller is told of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Ratings {
    /// The import guessed `rating_kw`.
    pub assumed: bool,
    pub kva: Option<f64>,
    /// What `rating_amps` carries at nominal voltage.
    pub nominal_kva: Option<f64>,
    /// None if export has only `rating_kw` to fit.
    pub export_kw: Option<f64>,
}

impl Ratings {
    /// As [`Switch::limits_kva`].
    pub fn limit_kva(&self) -> bool {
        self.kva.is_some() || self.nominal_kva.is_some()
    }
}

/// The first two have the bytes of a flag, which is all that slices held here until 0.7.0. So those still open, and a
/// grid with no such limits keeps its slices' digests.
#[derive(Serialize, Deserialize)]
enum Stored {
    Stated,
    Assumed,
    More { assumed: bool, kva: Option<f64>, nominal_kva: Option<f64>, export_kw: Option<f64> },
}

impl From<Stored> for Ratings {
    fn from(stored: Stored) -> Ratings {
        match stored {
            Stored::Stated => Ratings::default(),
            Stored::Assumed => Ratings { assumed: true, ..Ratings::default() },
            Stored::More { assumed, kva, nominal_kva, export_kw } => {
                Ratings { assumed, kva, nominal_kva, export_kw }
            }
        }
    }
}

impl From<Ratings> for Stored {
    fn from(Ratings { assumed, kva, nominal_kva, export_kw }: Ratings) -> Stored {
        match (assumed, kva.or(nominal_kva).or(export_kw)) {
            (false, None) => Stored::Stated,
            (true, None) => Stored::Assumed,
            (_, Some(_)) => Stored::More { assumed, kva, nominal_kva, export_kw },
        }
    }
}

impl Switch {
    /// What its `rating_amps` carries at this voltage.
    pub fn nominal_kva(&self, kv: f64) -> Option<f64> {
        self.rating_amps.map(|amps| amps * SQRT_3 * kv)
    }

    /// The most export that it may carry, and the field that says so.
    pub fn export_limit(&self, kv: f64) -> Option<(f64, &'static str)> {
        let by_amps = self.nominal_kva(kv).map(|kva| kva * EXPORT_PU);
        let limits =
            [(self.rating_kw, "rating_kw"), (self.rating_kva, "rating_kva"), (by_amps, "rating_amps")];
        let least = limits
            .into_iter()
            .filter_map(|(kw, field)| Some((kw?, field)))
            .min_by(|a, b| a.0.total_cmp(&b.0));
        self.export_kw.map(|kw| (kw, "export_kw")).or(least)
    }

    /// It has a limit that kvar count against.
    pub fn limits_kva(&self) -> bool {
        self.rating_kva.is_some() || self.rating_amps.is_some()
    }
}

/// A branch against its switch's `rating_kva` or `rating_amps`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Heat {
    pub field: &'static str,
    pub unit: &'static str,
    pub carried: f64,
    pub rating: f64,
}

impl Heat {
    /// The slack is for rounding, since a flow exactly at its rating is allowed.
    pub fn is_above(&self, share: f64) -> bool {
        self.carried > self.rating * share + 1e-6
    }
}

impl Grid {
    pub(crate) fn ratings(&self, switch: usize) -> Ratings {
        let (own, kv) = (&self.switches()[switch], self.kv(switch));
        let export_kw = own.export_limit(kv).map(|(kw, _)| kw).filter(|&kw| Some(kw) != own.rating_kw);
        Ratings {
            assumed: own.rating_assumed,
            kva: own.rating_kva,
            nominal_kva: own.nominal_kva(kv),
            export_kw,
        }
    }

    /// The current in a branch's line, on the side of its ratio where that is more. Infinite if the flow has collapsed.
    pub fn amps(&self, flow: &Flow, branch: &Branch) -> f64 {
        let source = &self.sources()[flow.source];
        let sent_pu = branch.parent.map_or(source.voltage_pu, |parent| flow.branches[parent].voltage_pu);
        let gain = self.gain_into(branch.switch, branch.section).min(1.0);
        let amps = branch.kw.hypot(branch.kvar) / (SQRT_3 * source.kv * sent_pu * gain);
        if flow.collapsed { f64::INFINITY } else { amps }
    }

    /// One for each of the two limits that the branch's switch has.
    pub fn heats(&self, flow: &Flow, branch: &Branch) -> impl Iterator<Item = Heat> + use<> {
        let switch = &self.switches()[branch.switch];
        let heat = |field, unit, carried, rating| Heat { field, unit, carried, rating };
        let kva = switch.rating_kva.map(|kva| heat("rating_kva", "kVA", branch.kw.hypot(branch.kvar), kva));
        let amps = switch.rating_amps.map(|amps| heat("rating_amps", "A", self.amps(flow, branch), amps));
        kva.into_iter().chain(amps)
    }
}
